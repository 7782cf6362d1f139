package io.tierstream.checker.history;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The limits of a stream on age and size, and the events that they may expire. 0 is no limit. Thread-safe. */
public final class Retention {
    public static final Retention NONE = new Retention(Duration.ZERO, 0);

    /** How far the stores' clocks may be ahead of the checker's. */
    public static final long CLOCK_TOLERANCE_MICROS = 2_000_000;

    private static final long BUCKET_MICROS = 100_000;

    private final Duration maxAge;
    private final long retainedBytes;
    private final NavigableMap<Long, Long> sentBytesByBucket = new TreeMap<>();
    private final NavigableMap<Long, Long> acknowledgedBytesByBucket = new TreeMap<>();

    public Retention(Duration maxAge, long retainedBytes) {
        this.maxAge = maxAge;
        this.retainedBytes = retainedBytes;
    }

    boolean hasLimit() {
        return !maxAge.isZero() || hasSizeLimit();
    }

    public boolean hasSizeLimit() {
        return retainedBytes > 0;
    }

    /** {@code byteCount} must be at least the stored size of the event. */
    public void recordSend(long nowMicros, long byteCount) {
        addBytes(sentBytesByBucket, nowMicros, byteCount);
    }

    /** Must be called at most once for an event, with the {@code byteCount} of its send. */
    public void recordAcknowledgement(long nowMicros, long byteCount) {
        addBytes(acknowledgedBytesByBucket, nowMicros, byteCount);
    }

    private void addBytes(Map<Long, Long> bytesByBucket, long nowMicros, long byteCount) {
        if (hasSizeLimit()) {
            synchronized (this) {
                bytesByBucket.merge(nowMicros / BUCKET_MICROS, byteCount, Long::sum);
            }
        }
    }

    /** Returns the latest start time that the limits permit at {@code nowMicros}, or {@code Long.MIN_VALUE}. */
    public synchronized long getMaxStartMicros(long nowMicros) {
        long startMicros = maxAge.isZero()
                ? Long.MIN_VALUE
                : nowMicros - TimeUnit.MICROSECONDS.convert(maxAge) + CLOCK_TOLERANCE_MICROS;
        // The events after a start time are at most those that were sent, without those acknowledged before it.
        long remainingBytes = sentBytesByBucket.headMap(nowMicros / BUCKET_MICROS, true).values().stream()
                .mapToLong(Long::longValue)
                .sum();
        for (Map.Entry<Long, Long> bucket : acknowledgedBytesByBucket.entrySet()) {
            if (remainingBytes < retainedBytes) {
                break;
            }
            startMicros = Math.max(startMicros, (bucket.getKey() + 1) * BUCKET_MICROS + CLOCK_TOLERANCE_MICROS);
            remainingBytes -= bucket.getValue();
        }
        return startMicros;
    }
}
