package io.tierstream.testkit;

import io.tierstream.protocol.model.Address;
import java.io.PrintStream;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic scheduler with virtual time, on which simulated processes, networks and devices run. One seed and one
 * sequence of calls give one execution. Events of equal time run in the order in which they were scheduled.
 *
 * <p>A world and everything in it is confined to one thread. Separate worlds share nothing.
 */
public final class SimulatedWorld {
    private static final int MAX_EVENTS_PER_INSTANT = 5_000_000;

    private final long seed;
    private final SplittableRandom random;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SimulatedNetwork network;
    private long nowNanos;
    private long scheduledEventCount;
    private int instantEventCount;
    private long traceHash;
    private long maxSchedulingDelayNanos;
    private boolean allocationStacksEnabled;
    private @Nullable PrintStream traceOutput;
    private @Nullable SimulatedEventLoop currentLoop;

    private record Event(long timeNanos, long sequence, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            int order = Long.compare(timeNanos, other.timeNanos);
            return order != 0 ? order : Long.compare(sequence, other.sequence);
        }
    }

    public SimulatedWorld(long seed) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.network = new SimulatedNetwork(this, random.split());
    }

    public long getSeed() {
        return seed;
    }

    /** Returns the virtual time since the creation of the world. */
    public long getNanos() {
        return nowNanos;
    }

    /** Returns the generator for the test's own choices. */
    public RandomGenerator getRandom() {
        return random;
    }

    /** Returns a new, independent generator that is derived from the seed. */
    public RandomGenerator createRandom() {
        return random.split();
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    /** Starts a process at the address {@code host:7400}. */
    public SimulatedProcess startProcess(String host) {
        return startProcess(new Address(host, 7400));
    }

    /** Starts a process. Each address is one machine; a restart is a new process at the address of a terminated one. */
    public SimulatedProcess startProcess(Address address) {
        var process = new SimulatedProcess(this, address);
        network.attachProcess(process);
        return process;
    }

    /** Runs {@code task} after {@code delayNanos}, outside every process. */
    public void schedule(long delayNanos, Runnable task) {
        events.add(new Event(addDelay(delayNanos), scheduledEventCount++, task));
    }

    /** Runs every event that is due within {@code duration}, and advances the time by exactly that much. */
    public void runFor(Duration duration) {
        tryRunUntil(() -> false, duration);
    }

    /**
     * Runs events until {@code condition} holds, which is tested after each one.
     *
     * @throws AssertionError when {@code timeout} of virtual time passes first, or a task throws
     */
    public void runUntil(BooleanSupplier condition, Duration timeout) {
        if (!tryRunUntil(condition, timeout)) {
            throw new AssertionError(
                    "the condition did not hold within timeout=%s of virtual time (seed=%d)".formatted(timeout, seed));
        }
    }

    /** Like {@link #runUntil}, but returns false after {@code timeout}. */
    public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = addDelay(timeout.toNanos());
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.element().timeNanos > deadlineNanos) {
                nowNanos = deadlineNanos;
                return condition.getAsBoolean();
            }
            runEvent(events.remove());
        }
        return true;
    }

    /** Delays each event loop iteration by a seeded time of up to {@code delayNanos}. The default is 0. */
    public void setMaxSchedulingDelayNanos(long delayNanos) {
        maxSchedulingDelayNanos = delayNanos;
    }

    /** Records where each buffer is allocated, for {@link SimulatedAllocator#checkNoLeaks}. Slow, so off by default. */
    public void setAllocationStacksEnabled(boolean enabled) {
        allocationStacksEnabled = enabled;
    }

    /** Prints messages, faults and {@link #trace} lines to {@code output}. Printing does not change the execution. */
    public void setTraceOutput(@Nullable PrintStream output) {
        traceOutput = output;
    }

    /** Prints a line with the time and the current event loop, if a trace output is set. */
    public void trace(Supplier<String> line) {
        if (traceOutput != null) {
            traceOutput.printf(
                    "%12.6f %-16s %s%n", nowNanos / 1e9, currentLoop == null ? "-" : currentLoop, line.get());
        }
    }

    /** Returns a hash of the time and order of all events so far, and of the bytes of all delivered messages. */
    public long getTraceHash() {
        return traceHash;
    }

    public void addToTraceHash(long value) {
        traceHash = Long.rotateLeft(traceHash ^ value, 23) * 0x9e3779b97f4a7c15L;
    }

    long getMaxSchedulingDelayNanos() {
        return maxSchedulingDelayNanos;
    }

    boolean isAllocationStacksEnabled() {
        return allocationStacksEnabled;
    }

    @Nullable
    SimulatedEventLoop getCurrentLoop() {
        return currentLoop;
    }

    /** Marks the rest of the current event as running on {@code loop}. */
    void enterLoop(SimulatedEventLoop loop) {
        currentLoop = loop;
    }

    private long addDelay(long delayNanos) {
        return nowNanos + Math.min(Math.max(delayNanos, 0), Long.MAX_VALUE - nowNanos);
    }

    private void runEvent(Event event) {
        instantEventCount = event.timeNanos == nowNanos ? instantEventCount + 1 : 0;
        if (instantEventCount > MAX_EVENTS_PER_INSTANT) {
            throw new AssertionError("livelock: more than %d events ran at timeNanos=%d (seed=%d)"
                    .formatted(MAX_EVENTS_PER_INSTANT, nowNanos, seed));
        }
        nowNanos = event.timeNanos;
        addToTraceHash(nowNanos + event.sequence);
        try {
            event.task.run();
        } catch (RuntimeException exception) {
            throw new AssertionError(
                    "%s on loop=%s at timeNanos=%d (seed=%d)".formatted(exception, currentLoop, nowNanos, seed),
                    exception);
        } finally {
            currentLoop = null;
        }
    }
}
