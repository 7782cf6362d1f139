package io.tierstream.client;

import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Brings the {@link AppendBuffer}s of one event loop to that loop. Thread-safe. A sporadic event wakes the loop at once.
 * While events arrive in quick succession, the loop polls instead, so that appending threads make no system call.
 */
final class DrainScheduler {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

    private final EventLoop loop;
    private final Runnable drainTask = this::drainBuffers;

    // Guarded by this.
    private List<AppendBuffer> readyBuffers = new ArrayList<>();
    private boolean drainScheduled;

    // Confined to the loop.
    private List<AppendBuffer> drainedBuffers = new ArrayList<>();
    private long lastDrainNanos;

    DrainScheduler(EventLoop loop) {
        this.loop = loop;
        this.lastDrainNanos = loop.getNanos() - POLL_INTERVAL_NANOS;
    }

    /** Called when {@code buffer} receives its first event since it was last drained. */
    void scheduleDrain(AppendBuffer buffer) {
        synchronized (this) {
            readyBuffers.add(buffer);
            if (drainScheduled) {
                return;
            }
            drainScheduled = true;
        }
        loop.execute(drainTask);
    }

    private void drainBuffers() {
        synchronized (this) {
            List<AppendBuffer> emptyList = drainedBuffers;
            drainedBuffers = readyBuffers;
            readyBuffers = emptyList;
        }
        long nowNanos = loop.getNanos();
        int eventCount = 0;
        for (AppendBuffer buffer : drainedBuffers) {
            eventCount += buffer.drainEvents(nowNanos);
        }
        drainedBuffers.clear();
        boolean busy = eventCount > 1 || (eventCount == 1 && nowNanos - lastDrainNanos < POLL_INTERVAL_NANOS);
        lastDrainNanos = nowNanos;
        synchronized (this) {
            drainScheduled = busy || !readyBuffers.isEmpty();
            if (!drainScheduled) {
                return;
            }
        }
        loop.schedule(POLL_INTERVAL_NANOS, drainTask);
    }
}
