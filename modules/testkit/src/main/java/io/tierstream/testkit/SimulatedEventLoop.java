package io.tierstream.testkit;

import io.netty.buffer.ByteBufAllocator;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.MetricRegistry;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.Timer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One thread of a {@link SimulatedProcess}. An iteration handles all readable input, then the tasks and timers that are
 * due by then. A task that one of those tasks submits waits for the next iteration.
 */
final class SimulatedEventLoop implements EventLoop {
    private final SimulatedWorld world;
    private final SimulatedProcess process;
    private final String name;
    private final RandomGenerator random;
    private final Queue<Runnable> inputs = new ArrayDeque<>();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private boolean iterationScheduled;

    SimulatedEventLoop(SimulatedProcess process, String name) {
        this.world = process.getWorld();
        this.process = process;
        this.name = name;
        this.random = world.createRandom();
    }

    @Override
    public long getNanos() {
        return process.getNanos();
    }

    @Override
    public long getWallTimeMicros() {
        return process.getWallTimeMicros();
    }

    @Override
    public void execute(Runnable task) {
        submit(tasks, task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        checkThread();
        return scheduleFromAnyThread(delayNanos, task);
    }

    @Override
    public RandomGenerator getRandom() {
        checkThread();
        return random;
    }

    @Override
    public int getCpuPercent() {
        return process.getCpuPercent();
    }

    /** Offers the process's workers at random, so that a run has both ways of doing the work. */
    @Override
    public @Nullable Executor findSideThread() {
        return random.nextBoolean() ? process.getWorkers() : null;
    }

    @Override
    public ProblemRegistry getProblemRegistry() {
        return process.getProblemRegistry();
    }

    @Override
    public MetricRegistry getMetricRegistry() {
        return process.getMetricRegistry();
    }

    @Override
    public ByteBufAllocator getAllocator() {
        return process.getAllocator();
    }

    @Override
    public Connection connect(Address address, Service service, ConnectionHandler handler) {
        checkThread();
        return SimulatedConnection.connect(this, address, service, handler);
    }

    @Override
    public String toString() {
        return name;
    }

    SimulatedProcess getProcess() {
        return process;
    }

    Timer scheduleFromAnyThread(long delayNanos, Runnable task) {
        var timer = new ScheduledTask(task);
        world.schedule(delayNanos, timer::expire);
        return timer;
    }

    void submitInput(Runnable input) {
        submit(inputs, input);
    }

    /** Fails when another thread of the same process is running. The test's own thread may call any loop. */
    void checkThread() {
        SimulatedEventLoop currentLoop = world.getCurrentLoop();
        if (currentLoop != null && currentLoop != this && currentLoop.process == process) {
            throw new IllegalStateException(
                    "an operation confined to loop=%s was called on loop=%s".formatted(name, currentLoop));
        }
    }

    /** Schedules an iteration if work is queued and the process is running. */
    void scheduleIteration() {
        if (iterationScheduled || !process.isRunning() || (inputs.isEmpty() && tasks.isEmpty())) {
            return;
        }
        iterationScheduled = true;
        long maxDelayNanos = world.getMaxSchedulingDelayNanos();
        world.schedule(
                maxDelayNanos == 0 ? 0 : random.nextLong(maxDelayNanos + 1),
                () -> process.runIteration(this::runIteration));
    }

    private void submit(Queue<Runnable> queue, Runnable task) {
        if (process.isAlive()) {
            queue.add(task);
            scheduleIteration();
        }
    }

    private void runIteration() {
        world.enterLoop(this);
        try {
            runQueued(inputs);
            runQueued(tasks);
        } finally {
            iterationScheduled = false;
            scheduleIteration();
        }
    }

    private void runQueued(Queue<Runnable> queue) {
        for (int remaining = queue.size(); remaining > 0 && process.isRunning(); remaining--) {
            queue.remove().run();
        }
    }

    private final class ScheduledTask implements Timer, Runnable {
        private @Nullable Runnable task;

        ScheduledTask(Runnable task) {
            this.task = task;
        }

        void expire() {
            if (task != null) {
                execute(this);
            }
        }

        @Override
        public void run() {
            if (task != null) {
                task.run();
            }
        }

        @Override
        public void cancel() {
            task = null;
        }
    }
}
