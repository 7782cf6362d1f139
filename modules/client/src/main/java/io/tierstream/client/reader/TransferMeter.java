package io.tierstream.client.reader;

import java.util.concurrent.TimeUnit;

/** Measures the rate at which one node delivers slices while it has requests. Confined to its event loop. */
final class TransferMeter {
    /** The time in transfer after which the link, and not the node's queue, is taken to limit the rate. */
    private static final long MIN_TRANSFER_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private static final long SAMPLE_NANOS = 2 * MIN_TRANSFER_NANOS;
    private static final int OUTLIER_FACTOR = 4;

    private boolean measured;
    private double bytesPerNano;
    private long sampleStartNanos;
    private long sampleBytes;
    private long transferNanos;

    /** Excludes an interval without requests from the sample. The first one starts at time 0. */
    void skipIdleTime(long idleNanos) {
        sampleStartNanos += idleNanos;
    }

    /** Notes an interval in which a part of a slice has arrived. */
    void recordTransfer(long intervalNanos) {
        transferNanos += intervalNanos;
    }

    void recordSlice(int byteCount, long nowNanos) {
        sampleBytes += byteCount;
        bytesPerNano = (double) sampleBytes / Math.max(nowNanos - sampleStartNanos, 1);
        measured = true;
        if (nowNanos - sampleStartNanos >= SAMPLE_NANOS) {
            sampleStartNanos = nowNanos;
            sampleBytes = 0;
            transferNanos = 0;
        }
    }

    /** The node is then faster than no other until it has delivered a slice, so requests cannot move in a cycle. */
    void recordFailure() {
        measured = true;
        bytesPerNano = 0;
    }

    boolean isMeasured() {
        return measured;
    }

    boolean isLimitedByLink() {
        return transferNanos >= MIN_TRANSFER_NANOS;
    }

    /** Returns whether {@code other} has been several times as fast, even if {@code maxPartialBytes} have arrived here too. */
    boolean isMuchSlowerThan(TransferMeter other, int maxPartialBytes, long nowNanos) {
        return other.bytesPerNano * (nowNanos - sampleStartNanos) > OUTLIER_FACTOR * (sampleBytes + maxPartialBytes);
    }
}
