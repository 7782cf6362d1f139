package io.tierstream.protocolserver.runtime;

import java.util.concurrent.TimeUnit;

/** Measures a rate over windows of at least 100 ms. Not thread-safe. */
public final class RateMeter {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private long windowStartNanos;
    private long windowCount;
    private long countPerSecond;

    public RateMeter(long nowNanos) {
        this.windowStartNanos = nowNanos;
    }

    /** Returns the rate of the last window that a {@link #recordCount} has ended. */
    public long getCountPerSecond() {
        return countPerSecond;
    }

    /** Returns whether this call has ended a window. */
    public boolean recordCount(int count, long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        boolean ended = elapsedNanos >= WINDOW_NANOS;
        if (ended) {
            countPerSecond = windowCount * TimeUnit.SECONDS.toNanos(1) / elapsedNanos;
            windowStartNanos = nowNanos;
            windowCount = 0;
        }
        windowCount += count;
        return ended;
    }
}
