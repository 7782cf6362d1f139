package io.tierstream.journal.replica;

import java.util.concurrent.TimeUnit;

/**
 * The bytes that a replica may be reading at once. It has one write in flight, which waits behind all of them on a saturated
 * disk. So the window grows while writes are nearly as fast as beside one small read, and shrinks once they are slower. See
 * journal/bugs/backlog-reads-delay-appends.md. Not thread-safe.
 */
final class ReadWindow {
    static final int MIN_BYTES = 512 << 10;

    private static final int GROWTH_BYTES = MIN_BYTES / 8;
    private static final double SHRINK_FACTOR = 0.7;
    private static final double TOLERATED_DELAY_NANOS = 2e6;
    private static final double TOLERATED_DURATION_FACTOR = 1.25;
    private static final double BASE_SAMPLE_WEIGHT = 1 / 16.0;

    /** Without a write for this long, there are no appends to protect. */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long windowBytes = MIN_BYTES;
    private double baseWriteNanos;
    private long idleStartNanos;

    ReadWindow(long nowNanos) {
        idleStartNanos = nowNanos;
    }

    long getBytes(long nowNanos) {
        return nowNanos - idleStartNanos >= 0 ? Long.MAX_VALUE : windowBytes;
    }

    /** Adapts to a write that took {@code durationNanos}, beside reads of {@code activeBytes}. */
    void recordWrite(long durationNanos, long activeBytes, long nowNanos) {
        idleStartNanos = nowNanos + IDLE_TIMEOUT_NANOS;
        boolean slow = durationNanos > baseWriteNanos * TOLERATED_DURATION_FACTOR + TOLERATED_DELAY_NANOS;
        if (activeBytes <= MIN_BYTES) {
            baseWriteNanos += (durationNanos - baseWriteNanos) * BASE_SAMPLE_WEIGHT;
        }
        if (slow || activeBytes == 0) {
            windowBytes = Math.max(MIN_BYTES, (long) (windowBytes * SHRINK_FACTOR));
        } else if (2 * activeBytes > windowBytes) {
            windowBytes += GROWTH_BYTES;
        }
    }
}
