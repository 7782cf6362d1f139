package io.tierstream.store.throttle;

import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate at which a container starts to read new connections. Each may bring a backlog, which the {@link InputGate} sees
 * only once it has been read. Confined to the container's loop.
 */
public final class ConnectionStarter {
    private static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** A loop needs about one interval for this many connections without a backlog. */
    private static final int STARTS_PER_INTERVAL = 8;

    private final EventLoop loop;
    private final Deque<Runnable> startTasks = new ArrayDeque<>();
    private int startedCount;

    public ConnectionStarter(EventLoop loop) {
        this.loop = loop;
    }

    /** Runs {@code startTask} now, or after those that are waiting. */
    public void startConnection(Runnable startTask) {
        startTasks.addLast(startTask);
        runAllowedTasks();
    }

    boolean hasWaitingConnections() {
        return !startTasks.isEmpty();
    }

    private void runAllowedTasks() {
        while (startedCount < STARTS_PER_INTERVAL && !startTasks.isEmpty()) {
            if (startedCount++ == 0) {
                loop.schedule(INTERVAL_NANOS, this::finishInterval);
            }
            startTasks.removeFirst().run();
        }
    }

    private void finishInterval() {
        startedCount = 0;
        runAllowedTasks();
    }
}
