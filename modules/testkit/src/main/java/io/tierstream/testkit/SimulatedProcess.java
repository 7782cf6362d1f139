package io.tierstream.testkit;

import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.MetricRegistry;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.ServiceRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of an operating system process: its threads, clocks, buffers and listening port. Nothing in it runs
 * while it is paused or after it has terminated. Its monotonic clock has a seeded offset and may be negative.
 */
public final class SimulatedProcess {
    static final long INITIAL_WALL_TIME_MICROS = 1_800_000_000_000_000L;
    private static final long MAX_MONOTONIC_OFFSET_NANOS = 1L << 60;

    /** How a process ended. */
    public enum Termination {
        /** The machine stays up: it closes the process's connections, and keeps writes that were not synced. */
        KILL,
        /** The machine is silent until a process starts at its address, and loses writes that were not synced. */
        POWER_LOSS
    }

    /** A registered service. Compared by identity, so that a stale registration cannot cancel its replacement. */
    static final class Listener {
        final SimulatedEventLoop loop;
        final Function<Connection, ConnectionHandler> acceptor;

        Listener(SimulatedEventLoop loop, Function<Connection, ConnectionHandler> acceptor) {
            this.loop = loop;
            this.acceptor = acceptor;
        }
    }

    private final SimulatedWorld world;
    private final Address address;
    private final RandomGenerator random;
    private final SimulatedAllocator allocator;
    private final ProblemRegistry problemRegistry = new ProblemRegistry();
    private final MetricRegistry metricRegistry = new MetricRegistry();
    private final long monotonicOffsetNanos;
    private final List<SimulatedEventLoop> loops = new ArrayList<>();
    private final SimulatedEventLoop backgroundLoop;
    private final Map<Service, Listener> listeners = new HashMap<>();
    private final List<Consumer<Termination>> terminationListeners = new ArrayList<>();
    private Executor iterationRunner = Runnable::run;
    private final List<Runnable> pausedWorkerTasks = new ArrayList<>();
    private boolean workersPaused;
    private long wallClockOffsetMicros = INITIAL_WALL_TIME_MICROS;
    private long maxWorkerDelayNanos = Duration.ofMillis(2).toNanos();
    private int cpuPercent;
    private boolean paused;
    private @Nullable Termination termination;

    SimulatedProcess(SimulatedWorld world, Address address) {
        this.world = world;
        this.address = address;
        this.random = world.createRandom();
        this.allocator = new SimulatedAllocator(world);
        this.monotonicOffsetNanos = random.nextLong(-MAX_MONOTONIC_OFFSET_NANOS, MAX_MONOTONIC_OFFSET_NANOS);
        this.backgroundLoop = new SimulatedEventLoop(this, address.host() + "/worker");
        loops.add(backgroundLoop);
    }

    public SimulatedWorld getWorld() {
        return world;
    }

    public Address getAddress() {
        return address;
    }

    public SimulatedAllocator getAllocator() {
        return allocator;
    }

    public ProblemRegistry getProblemRegistry() {
        return problemRegistry;
    }

    public MetricRegistry getMetricRegistry() {
        return metricRegistry;
    }

    /** Adds a thread. Its confined operations throw when another thread of this process calls them. */
    public EventLoop createEventLoop() {
        var loop = new SimulatedEventLoop(this, address.host() + "/" + loops.size());
        loops.add(loop);
        return loop;
    }

    /** Returns the registry of this process's port. It accepts only loops from {@link #createEventLoop}. */
    public ServiceRegistry getServiceRegistry() {
        return (service, loop, acceptor) -> {
            var listener = new Listener((SimulatedEventLoop) loop, acceptor);
            listeners.put(service, listener);
            return () -> listeners.remove(service, listener);
        };
    }

    /** Returns a thread pool that runs each task after a seeded delay, so tasks finish in any order. */
    public Executor getWorkers() {
        return task -> {
            if (workersPaused) {
                pausedWorkerTasks.add(task);
            } else {
                schedule(random.nextLong(maxWorkerDelayNanos + 1), task);
            }
        };
    }

    /** Holds new tasks of {@link #getWorkers}, as if their threads of low priority got no CPU. */
    public void pauseWorkers() {
        workersPaused = true;
    }

    public void resumeWorkers() {
        workersPaused = false;
        pausedWorkerTasks.forEach(getWorkers()::execute);
        pausedWorkerTasks.clear();
    }

    public void setMaxWorkerDelayNanos(long delayNanos) {
        maxWorkerDelayNanos = delayNanos;
    }

    /** Runs {@code task} on a background thread of this process after {@code delayNanos}, as an I/O completion does. */
    public void schedule(long delayNanos, Runnable task) {
        backgroundLoop.scheduleFromAnyThread(delayNanos, task);
    }

    /** Sets the use of a core that the process's loops report. It does not slow them. */
    public void setCpuPercent(int percent) {
        cpuPercent = percent;
    }

    int getCpuPercent() {
        return cpuPercent;
    }

    /** Makes {@code runner} run each iteration of the process's loops, so that a benchmark can time them. */
    public void setIterationRunner(Executor runner) {
        iterationRunner = runner;
    }

    void runIteration(Runnable iteration) {
        iterationRunner.execute(iteration);
    }

    /** Registers a device that must react when the process ends. {@code listener} runs inside the terminating call. */
    public void addTerminationListener(Consumer<Termination> listener) {
        terminationListeners.add(listener);
    }

    /** Ends the process as {@link Termination#KILL} describes. Has no effect on a terminated process. */
    public void kill() {
        terminate(Termination.KILL);
    }

    /** Ends the process as {@link Termination#POWER_LOSS} describes. Has no effect on a terminated process. */
    public void losePower() {
        terminate(Termination.POWER_LOSS);
    }

    /** Freezes every thread. Clocks keep running, connections stay open and new ones are established. */
    public void pause() {
        world.trace(() -> "pause " + address);
        paused = true;
    }

    public void resume() {
        world.trace(() -> "resume " + address);
        paused = false;
        loops.forEach(SimulatedEventLoop::scheduleIteration);
    }

    /** Moves the wall clock by {@code delta}, which may be negative. */
    public void jumpWallClock(Duration delta) {
        world.trace(() -> "wall clock of %s jumps by %s".formatted(address, delta));
        wallClockOffsetMicros += delta.toNanos() / 1000;
    }

    /** Undoes every jump of the wall clock. */
    public void correctWallClock() {
        wallClockOffsetMicros = INITIAL_WALL_TIME_MICROS;
    }

    public boolean isAlive() {
        return termination == null;
    }

    /** Returns whether the process is alive and not paused. */
    public boolean isRunning() {
        return termination == null && !paused;
    }

    @Override
    public String toString() {
        return address.toString();
    }

    long getNanos() {
        return monotonicOffsetNanos + world.getNanos();
    }

    long getWallTimeMicros() {
        return wallClockOffsetMicros + world.getNanos() / 1000;
    }

    boolean isPoweredOff() {
        return termination == Termination.POWER_LOSS;
    }

    @Nullable
    Listener findListener(Service service) {
        return isAlive() ? listeners.get(service) : null;
    }

    private void terminate(Termination cause) {
        if (termination != null) {
            return;
        }
        world.trace(() -> cause + " of " + address);
        termination = cause;
        world.getNetwork().detachProcess(this);
        List.copyOf(terminationListeners).forEach(listener -> listener.accept(cause));
    }
}
