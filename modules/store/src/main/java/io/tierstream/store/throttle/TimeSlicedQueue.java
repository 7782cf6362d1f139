package io.tierstream.store.throttle;

import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Runs a container's less urgent tasks in order, in short time slices with equally long pauses. However many there are, an append
 * then waits for one slice, or one long task, at most. Confined to the container's loop.
 */
public final class TimeSlicedQueue {
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** The socket write that follows a task. */
    private static final long MIN_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(20);

    /** Covers a commit. A task that took longer was probably preempted or paused, and has not used that time. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    /** Also bounds the socket writes that follow a slice, which its duration does not include. */
    private static final int MAX_SLICE_TASK_COUNT = 8;

    private final EventLoop loop;
    private final Deque<Runnable> tasks = new ArrayDeque<>();

    /** The end of the pause that the tasks so far require. Each idle nanosecond after it adds to the next slice. */
    private long pauseEndNanos;

    private boolean scheduled;

    public TimeSlicedQueue(EventLoop loop) {
        this.loop = loop;
        this.pauseEndNanos = loop.getNanos() - SLICE_NANOS;
    }

    /** Runs {@code task} in a later slice. */
    public void addTask(Runnable task) {
        tasks.addLast(task);
        if (!scheduled) {
            scheduleSlice();
        }
    }

    /** Runs {@code task} inside this call if it is its turn, and otherwise in a later slice. */
    public void runInTurn(Runnable task) {
        if (isIdle()) {
            runTask(task);
        } else {
            addTask(task);
        }
    }

    /** Returns whether {@link #runInTurn} would run a task at once. */
    public boolean isIdle() {
        return !scheduled && hasTime();
    }

    private boolean hasTime() {
        return loop.getNanos() - pauseEndNanos >= 0;
    }

    private void scheduleSlice() {
        scheduled = true;
        loop.schedule(hasTime() ? 0 : pauseEndNanos + SLICE_NANOS - loop.getNanos(), this::runSlice);
    }

    private void runSlice() {
        for (int count = 0; count < MAX_SLICE_TASK_COUNT && !tasks.isEmpty() && hasTime(); count++) {
            runTask(tasks.removeFirst());
        }
        scheduled = false;
        if (!tasks.isEmpty()) {
            scheduleSlice();
        }
    }

    private void runTask(Runnable task) {
        long startNanos = loop.getNanos();
        long creditNanos = Math.min(startNanos - pauseEndNanos, SLICE_NANOS);
        task.run();
        long endNanos = loop.getNanos();
        pauseEndNanos = endNanos + Math.clamp(endNanos - startNanos, MIN_PAUSE_NANOS, MAX_PAUSE_NANOS) - creditNanos;
    }
}
