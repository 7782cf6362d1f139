package io.tierstream.bench;

import io.tierstream.bench.payload.EventStamp;
import io.tierstream.bench.payload.PayloadFile;
import io.tierstream.bench.payload.PayloadFormat;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a benchmark run.
 *
 * @param rate the offered events per second
 * @param duration the measured time, which follows {@code warmup}
 * @param eventBytes the size of a random value, or the mean size of those of a file; a telemetry value has its own size, about 1 KB
 * @param skew the Zipf exponent of the key distribution
 * @param payloadFile the source of the values if the format is {@code FILE}
 */
public record BenchOptions(
        long rate,
        Duration duration,
        Duration warmup,
        long seed,
        PayloadFormat payloadFormat,
        int eventBytes,
        int keyCount,
        double skew,
        int writerCount,
        @Nullable PayloadFile payloadFile) {
    public static final long MAX_RATE = 100_000_000;

    private static final int TELEMETRY_BYTES = 1024;

    public BenchOptions {
        checkRange("rate", rate, 1, MAX_RATE);
        checkRange("duration in seconds", duration.toSeconds(), 1, 86_400);
        checkRange("warm-up in seconds", warmup.toSeconds(), 0, 3600);
        checkRange("event size", eventBytes, PayloadFormat.MIN_RANDOM_BYTES, Limits.MAX_EVENT_BYTES);
        checkRange("key count", keyCount, KeySpace.REGION_COUNT, KeySpace.MAX_KEY_COUNT);
        checkRange("skew", skew, 0, 4);
        checkRange("writer count", writerCount, 1, keyCount);
    }

    /** Creates options without a payload file. */
    public BenchOptions(
            long rate,
            Duration duration,
            Duration warmup,
            long seed,
            PayloadFormat payloadFormat,
            int eventBytes,
            int keyCount,
            double skew,
            int writerCount) {
        this(rate, duration, warmup, seed, payloadFormat, eventBytes, keyCount, skew, writerCount, null);
    }

    /** Returns an encoder of values for one thread. Its result is valid until its next call. */
    public Function<EventStamp, byte[]> createEncoder(KeySpace keySpace) {
        return payloadFile != null
                ? payloadFile.createEncoder(seed)
                : payloadFormat.createEncoder(seed, keySpace.getKeys(), eventBytes);
    }

    public BenchOptions withPayloadFile(PayloadFile file) {
        return new BenchOptions(
                rate,
                duration,
                warmup,
                seed,
                PayloadFormat.FILE,
                file.getMeanValueBytes(),
                keyCount,
                skew,
                writerCount,
                file);
    }

    public BenchOptions withDuration(Duration newDuration) {
        return new BenchOptions(
                rate, newDuration, warmup, seed, payloadFormat, eventBytes, keyCount, skew, writerCount, payloadFile);
    }

    public BenchOptions withSeed(long newSeed) {
        return new BenchOptions(
                rate, duration, warmup, newSeed, payloadFormat, eventBytes, keyCount, skew, writerCount, payloadFile);
    }

    public BenchOptions withWriterCount(int count) {
        return new BenchOptions(
                rate, duration, warmup, seed, payloadFormat, eventBytes, keyCount, skew, count, payloadFile);
    }

    /** Returns an estimate of the value bytes that the run appends. */
    public long estimateAppendedBytes() {
        return rate * estimateValueBytes() * warmup.plus(duration).toSeconds();
    }

    public int estimateValueBytes() {
        return payloadFormat == PayloadFormat.RANDOM || payloadFormat == PayloadFormat.FILE
                ? eventBytes
                : TELEMETRY_BYTES;
    }

    public BenchOptions withLoad(long newRate, Duration newDuration) {
        return new BenchOptions(
                newRate,
                newDuration,
                warmup,
                seed,
                payloadFormat,
                eventBytes,
                keyCount,
                skew,
                writerCount,
                payloadFile);
    }

    /** Throws {@code INVALID_ARGUMENT} unless {@code value} is in [{@code min}, {@code max}]. */
    public static void checkRange(String name, Number value, long min, long max) {
        if (!(value.doubleValue() >= min && value.doubleValue() <= max)) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT, "%s=%s is outside the range [%d, %d]".formatted(name, value, min, max));
        }
    }
}
