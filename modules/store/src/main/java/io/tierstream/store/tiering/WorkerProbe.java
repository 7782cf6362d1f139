package io.tierstream.store.tiering;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Measures how long a task waits for a tiering thread, which has a low priority and so starves first. Call it from one thread. */
public final class WorkerProbe {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Executor workers;
    private final LongSupplier clock;
    private long startNanos;
    private volatile boolean pending;
    private volatile long delayNanos;

    public WorkerProbe(Executor workers, LongSupplier clock) {
        this.workers = workers;
        this.clock = clock;
    }

    /** Returns the wait of the last task, or that of the pending one if it is longer. Submits the next task when it is due. */
    public long sampleDelayNanos() {
        long nowNanos = clock.getAsLong();
        if (pending) {
            return Math.max(delayNanos, nowNanos - startNanos);
        }
        if (Math.abs(nowNanos - startNanos) >= INTERVAL_NANOS) {
            startNanos = nowNanos;
            pending = true;
            workers.execute(() -> {
                delayNanos = clock.getAsLong() - nowNanos;
                pending = false;
            });
        }
        return delayNanos;
    }
}
