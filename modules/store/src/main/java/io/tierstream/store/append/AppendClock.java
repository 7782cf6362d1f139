package io.tierstream.store.append;

import io.tierstream.protocol.runtime.EventLoop;

/**
 * Wall time for stamping appends. It follows a forward jump at no more than twice the rate of monotonic time, because
 * append time never decreases: one wrong reading would otherwise stamp a segment and its successors far in the future.
 */
final class AppendClock {
    private final EventLoop loop;
    private long lastMicros;
    private long lastNanos;

    AppendClock(EventLoop loop) {
        this.loop = loop;
        this.lastMicros = loop.getWallTimeMicros();
        this.lastNanos = loop.getNanos();
    }

    long getTimeMicros(long nowNanos) {
        long elapsedMicros = (nowNanos - lastNanos) / 1000;
        lastNanos += elapsedMicros * 1000;
        lastMicros = Math.min(loop.getWallTimeMicros(), lastMicros + 2 * elapsedMicros);
        return lastMicros;
    }
}
