package io.tierstream.store.log;

import io.tierstream.protocol.runtime.EventLoop;

/**
 * Wall time for stamping appends. It follows a jump of the wall clock gradually, because append time never decreases: one
 * wrong reading would otherwise stamp a segment and its successors far in the future. It lives as long as its store, so
 * that a container does not take the jump when it opens. Confined to its event loop.
 */
public final class AppendClock {
    /** The rate differs from that of monotonic time by at most one part in this many. */
    private static final int SLEW_DIVISOR = 10;

    private final EventLoop loop;
    private long timeNanos;
    private long lastReadNanos;

    public AppendClock(EventLoop loop) {
        this.loop = loop;
        this.timeNanos = loop.getWallTimeMicros() * 1000;
        this.lastReadNanos = loop.getNanos();
    }

    public long getTimeMicros() {
        long nowNanos = loop.getNanos();
        long elapsedNanos = nowNanos - lastReadNanos;
        long maxSlewNanos = elapsedNanos / SLEW_DIVISOR;
        lastReadNanos = nowNanos;
        timeNanos += elapsedNanos;
        timeNanos += Math.clamp(loop.getWallTimeMicros() * 1000 - timeNanos, -maxSlewNanos, maxSlewNanos);
        return timeNanos / 1000;
    }
}
