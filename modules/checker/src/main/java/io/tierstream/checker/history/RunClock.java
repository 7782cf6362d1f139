package io.tierstream.checker.history;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The monotonic clock of all recorded times, in microseconds since the Unix epoch. */
public final class RunClock {
    @SuppressWarnings("TimeInStaticInitializer") // Any instant serves as the origin.
    private static final long START_MICROS = toMicros(Instant.now());

    private static final long START_NANOS = System.nanoTime();

    private RunClock() {}

    public static long getMicros() {
        return START_MICROS + (System.nanoTime() - START_NANOS) / 1_000;
    }

    public static long getMicrosAfter(Duration duration) {
        return getMicros() + TimeUnit.MICROSECONDS.convert(duration);
    }

    /** Returns whether {@code micros}, from this machine's wall clock, is between the start of the run and now. */
    public static boolean isWithinRun(long micros) {
        return micros >= START_MICROS && micros <= toMicros(Instant.now());
    }

    public static Interval getIntervalSince(long requestMicros) {
        return new Interval(requestMicros, getMicros());
    }

    public static long toMicros(Instant time) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, time);
    }

    public static Instant toInstant(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }

    public static void sleepMillis(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted in a sleep of millis=" + millis, exception);
        }
    }

    /** Returns whether {@code condition} became true within {@code timeout}. */
    public static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineMicros = getMicrosAfter(timeout);
        while (!condition.getAsBoolean()) {
            if (getMicros() > deadlineMicros) {
                return false;
            }
            sleepMillis(100);
        }
        return true;
    }
}
