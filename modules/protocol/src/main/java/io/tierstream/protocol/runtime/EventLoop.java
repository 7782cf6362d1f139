package io.tierstream.protocol.runtime;

import io.netty.buffer.ByteBufAllocator;
import io.tierstream.protocol.model.Address;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One thread of execution, and a state machine's only source of time, randomness, buffers and connections.
 *
 * <p>{@link #execute}, the clocks and the allocator may be used from any thread. Everything else must be called on the
 * loop. Callbacks run on the loop, and never inside the call that registered them.
 */
public interface EventLoop extends Executor {
    /** Returns monotonic time. Only differences between values of one process are meaningful. */
    long getNanos();

    /** Returns the recent CPU use of this loop's thread. A simulated loop uses none. */
    default int getCpuPercent() {
        return 0;
    }

    /**
     * Returns a thread of this loop's priority for short work that needs none of its state, or null while the loop is idle enough to
     * do that work itself. Tasks may finish in any order.
     */
    default @Nullable Executor findSideThread() {
        return null;
    }

    /**
     * States that the caller's present traffic tolerates polls {@code delayNanos} apart, which saves wake-ups. A busy loop uses the
     * shortest delay that was allowed in the last few milliseconds, so callers repeat this with their traffic.
     */
    default void allowPollDelay(long delayNanos) {}

    /** Returns how long the present input may have waited while the loop did other work, or 0 if that was brief. */
    default long getInputDelayNanos() {
        return 0;
    }

    /** Names the work that the loop does from now on, for {@link #describeActivity}. A wrapper of tasks calls it. */
    default void startStep(Class<?> type) {}

    /** Describes, for a log line, what the loop's thread did during the last {@code durationNanos}. */
    default String describeActivity(long durationNanos) {
        return "loop=unknown";
    }

    /** Returns microseconds since the Unix epoch. This clock can jump in either direction. */
    long getWallTimeMicros();

    /**
     * Runs {@code task} on the loop, in submission order. A task submitted from the loop runs after the input that is
     * already readable has been handled, which is how state machines batch their output.
     */
    @Override
    void execute(Runnable task);

    /** Runs {@code task} once, no sooner than {@code delayNanos} from now. */
    Timer schedule(long delayNanos, Runnable task);

    RandomGenerator getRandom();

    ByteBufAllocator getAllocator();

    /** Returns the registry that all loops of this node share. May be called from any thread. */
    ProblemRegistry getProblemRegistry();

    /** Returns the registry that all loops of this node share. May be called from any thread. */
    MetricRegistry getMetricRegistry();

    /**
     * Opens a connection. Messages may be sent at once and are queued until it is established. An unreachable address
     * or an unregistered service is reported through {@link ConnectionHandler#onClosed}.
     */
    Connection connect(Address address, Service service, ConnectionHandler handler);
}
