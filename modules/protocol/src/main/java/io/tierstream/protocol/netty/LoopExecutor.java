package io.tierstream.protocol.netty;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.internal.PlatformDependent;
import io.tierstream.protocol.runtime.OutlierLog;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The thread of a {@link NettyEventLoop}. One iteration handles socket input, then the tasks queued so far, then due
 * timers, and then flushes the connections that have output.
 *
 * <p>Netty's own task queue would run a task that another task submits before it polls the sockets again, which defeats
 * batching and lets a chain of tasks starve input. State machine tasks therefore have a separate queue.
 */
final class LoopExecutor extends SingleThreadIoEventLoop {
    /** A short command ends before this, and so never loads the management classes. */
    private static final long FIRST_SAMPLE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Taking over or closing a socket costs its loop tens of microseconds, and thousands may arrive or end at once. */
    private static final int MAX_SOCKET_TASKS_PER_ITERATION = 16;

    private final Queue<Runnable> tasks = PlatformDependent.newMpscQueue();
    private final Queue<Runnable> socketTasks = PlatformDependent.newMpscQueue();
    private final Queue<Runnable> flushTasks = new ArrayDeque<>();
    private final Consumer<Throwable> fatalErrorHandler;
    private final PollModerator moderator = new PollModerator(System.nanoTime(), new CpuMeter()::getCpuPercent);
    private final LoopActivity activity =
            new LoopActivity(this::readCounters, System.nanoTime() + FIRST_SAMPLE_DELAY_NANOS);
    private final Supplier<OutlierLog> outlierLog;
    private @Nullable ThreadCounters counters;
    private volatile boolean stopped;

    LoopExecutor(
            String threadName,
            IoHandlerFactory ioHandlerFactory,
            Consumer<Throwable> fatalErrorHandler,
            Supplier<OutlierLog> outlierLog) {
        super(null, createThreadFactory(threadName), ioHandlerFactory);
        this.fatalErrorHandler = fatalErrorHandler;
        this.outlierLog = outlierLog;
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
        addTask(tasks, task);
    }

    /** Queues a task that takes over or closes an accepted socket, from any thread. An iteration runs only a few of them. */
    void submitSocketTask(Runnable task) {
        addTask(socketTasks, task);
    }

    private void addTask(Queue<Runnable> queue, Runnable task) {
        if (!stopped) {
            queue.add(task);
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
            terminationFuture().addListener(future -> closeCounters());
            shutdownGracefully(0, 0, TimeUnit.SECONDS);
        });
    }

    PollModerator getModerator() {
        return moderator;
    }

    LoopActivity getActivity() {
        return activity;
    }

    private void closeCounters() {
        if (counters != null) {
            counters.close();
        }
    }

    boolean isStopped() {
        return stopped;
    }

    @Override
    protected boolean hasTasks() {
        return super.hasTasks() || !tasks.isEmpty() || !socketTasks.isEmpty() || !flushTasks.isEmpty();
    }

    @Override
    protected int runIo() {
        if (activity.isBusy()) {
            finishIteration(); // Netty has run a timer since the previous call, and the wait is no part of that step.
        }
        if (!hasTasks()) {
            LockSupport.parkNanos(moderator.getNextPollNanos() - System.nanoTime());
        }
        int eventCount = super.runIo();
        moderator.recordPoll(eventCount, System.nanoTime());
        runTasks(socketTasks, MAX_SOCKET_TASKS_PER_ITERATION);
        runTasks(tasks, Integer.MAX_VALUE);
        runAllTasks();
        for (Runnable flushTask = flushTasks.poll(); flushTask != null; flushTask = flushTasks.poll()) {
            runReportingErrors(flushTask);
        }
        finishIteration();
        return eventCount;
    }

    private void runTasks(Queue<Runnable> queue, int maxCount) {
        for (int remainingCount = Math.min(queue.size(), maxCount); remainingCount > 0; remainingCount--) {
            runTaskGuarded(queue.remove());
        }
    }

    private void finishIteration() {
        long nowNanos = System.nanoTime();
        long busyNanos = activity.finishIteration(nowNanos);
        if (outlierLog.get().admitOutlier(busyNanos, nowNanos)) {
            outlierLog.get().logOutlier(busyNanos, activity.describeActivity(busyNanos, nowNanos));
        }
    }

    private ThreadCounters.Totals readCounters() {
        if (counters == null) {
            counters = new ThreadCounters();
        }
        return counters.readTotals();
    }

    private void runReportingErrors(Runnable task) {
        activity.startStep(task.getClass(), System.nanoTime());
        try {
            task.run();
        } catch (Throwable error) {
            fatalErrorHandler.accept(error);
        }
    }
}
