package io.tierstream.protocol.rpc;

import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Timer;

/** Schedules retries with exponentially increasing, jittered delays. Confined to its event loop. */
public final class Backoff {
    private final EventLoop loop;
    private final long initialDelayNanos;
    private final long maxDelayNanos;
    private long delayNanos;

    public Backoff(EventLoop loop, long initialDelayNanos, long maxDelayNanos) {
        this.loop = loop;
        this.initialDelayNanos = initialDelayNanos;
        this.maxDelayNanos = maxDelayNanos;
        this.delayNanos = initialDelayNanos;
    }

    /** Runs {@code task} after between half and all of the current delay, and doubles that delay. */
    public Timer scheduleRetry(Runnable task) {
        long jitteredDelayNanos = loop.getRandom().nextLong(delayNanos / 2, delayNanos + 1);
        delayNanos = Math.min(delayNanos * 2, maxDelayNanos);
        return loop.schedule(jitteredDelayNanos, task);
    }

    public void reset() {
        delayNanos = initialDelayNanos;
    }
}
