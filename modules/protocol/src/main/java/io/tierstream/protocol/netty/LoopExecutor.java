package io.tierstream.protocol.netty;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.internal.PlatformDependent;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * The thread of a {@link NettyEventLoop}. One iteration handles socket input, then the tasks queued so far, then due
 * timers, and then flushes the connections that have output.
 *
 * <p>Netty's own task queue would run a task that another task submits before it polls the sockets again, which defeats
 * batching and lets a chain of tasks starve input. State machine tasks therefore have a separate queue.
 */
final class LoopExecutor extends SingleThreadIoEventLoop {
    private final Queue<Runnable> tasks = PlatformDependent.newMpscQueue();
    private final Queue<Runnable> flushTasks = new ArrayDeque<>();
    private final Consumer<Throwable> fatalErrorHandler;
    private final PollModerator moderator = new PollModerator(System.nanoTime(), new CpuMeter()::getCpuPercent);
    private volatile boolean stopped;

    LoopExecutor(String threadName, IoHandlerFactory ioHandlerFactory, Consumer<Throwable> fatalErrorHandler) {
        super(null, createThreadFactory(threadName), ioHandlerFactory);
        this.fatalErrorHandler = fatalErrorHandler;
    }

    private static ThreadFactory createThreadFactory(String threadName) {
        return runnable -> {
            Thread thread = new FastThreadLocalThread(runnable, threadName);
            thread.setDaemon(true);
            return thread;
        };
    }

    /** Starts the thread, which Netty does on the first task. */
    void start() {
        execute(() -> {});
    }

    /** Queues {@code task} from any thread. */
    void submitTask(Runnable task) {
        if (!stopped) {
            tasks.add(task);
            wakeup(inEventLoop());
        }
    }

    /** Runs {@code flushTask} at the end of this iteration. Called on the loop. */
    void submitFlush(Runnable flushTask) {
        flushTasks.add(flushTask);
    }

    /** Runs state machine code now, unless the loop has stopped. Called on the loop. */
    void runTaskGuarded(Runnable task) {
        if (!stopped) {
            runReportingErrors(task);
        }
    }

    /** Ends the thread after the tasks that are already queued and one last flush. */
    void stop() {
        submitTask(() -> {
            stopped = true;
            shutdownGracefully(0, 0, TimeUnit.SECONDS);
        });
    }

    PollModerator getModerator() {
        return moderator;
    }

    boolean isStopped() {
        return stopped;
    }

    @Override
    protected boolean hasTasks() {
        return super.hasTasks() || !tasks.isEmpty() || !flushTasks.isEmpty();
    }

    @Override
    protected int runIo() {
        if (!hasTasks()) {
            LockSupport.parkNanos(moderator.getNextPollNanos() - System.nanoTime());
        }
        int eventCount = super.runIo();
        moderator.recordPoll(eventCount, System.nanoTime());
        for (int remainingCount = tasks.size(); remainingCount > 0; remainingCount--) {
            runTaskGuarded(tasks.remove());
        }
        runAllTasks();
        for (Runnable flushTask = flushTasks.poll(); flushTask != null; flushTask = flushTasks.poll()) {
            runReportingErrors(flushTask);
        }
        return eventCount;
    }

    private void runReportingErrors(Runnable task) {
        try {
            task.run();
        } catch (Throwable error) {
            fatalErrorHandler.accept(error);
        }
    }
}
