package io.tierstream.s3emulator;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;

/** Holds the current {@link FaultSettings} and decides which requests fail. Thread-safe. */
final class FaultInjector {
    private final BandwidthLimiter writeLimiter = new BandwidthLimiter(System::nanoTime);
    private final LongAdder injectedErrorCount = new LongAdder();
    private volatile FaultSettings settings = FaultSettings.NONE;

    FaultSettings getSettings() {
        return settings;
    }

    synchronized FaultSettings updateSettings(UnaryOperator<FaultSettings> update) {
        settings = update.apply(settings);
        writeLimiter.setRate(settings.writeBytesPerSecond());
        return settings;
    }

    BandwidthLimiter getWriteLimiter() {
        return writeLimiter;
    }

    long getInjectedErrorCount() {
        return injectedErrorCount.sum();
    }

    /** Throws SlowDown or InternalError, with equal probability, for the configured fraction of the calls. */
    void injectError() {
        var random = ThreadLocalRandom.current();
        double errorRate = settings.errorRate();
        if (random.nextDouble() < errorRate) {
            injectedErrorCount.increment();
            throw new S3Exception(
                    random.nextBoolean() ? S3Error.SLOW_DOWN : S3Error.INTERNAL_ERROR,
                    "injected by the emulator with error_rate=" + errorRate);
        }
    }
}
