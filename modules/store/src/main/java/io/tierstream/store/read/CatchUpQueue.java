package io.tierstream.store.read;

import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Runs the scans and index lookups of a container's lagging readers in order, in short time slices with equally long pauses. However many readers
 * lag, an append then waits for one slice at most. Confined to the container's loop.
 */
final class CatchUpQueue {
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Also bounds the socket writes that follow a slice, which its duration does not include. */
    private static final int MAX_SLICE_TASK_COUNT = 8;

    private final EventLoop loop;
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private boolean scheduled;

    CatchUpQueue(EventLoop loop) {
        this.loop = loop;
    }

    void addTask(Runnable task) {
        tasks.addLast(task);
        if (!scheduled) {
            scheduled = true;
            loop.schedule(0, this::runSlice);
        }
    }

    private void runSlice() {
        long startNanos = loop.getNanos();
        for (int count = 0;
                count < MAX_SLICE_TASK_COUNT && !tasks.isEmpty() && loop.getNanos() - startNanos < SLICE_NANOS;
                count++) {
            tasks.removeFirst().run();
        }
        scheduled = !tasks.isEmpty();
        if (scheduled) {
            // A slice that was preempted or paused has not used the time that it took.
            loop.schedule(Math.min(loop.getNanos() - startNanos, SLICE_NANOS), this::runSlice);
        }
    }
}
