package io.tierstream.protocol.runtime;

import io.netty.buffer.ByteBufAllocator;
import java.util.random.RandomGenerator;

/** A view of another event loop that differs only in how it connects. */
public interface DelegatingLoop extends EventLoop {
    EventLoop loop();

    @Override
    default void allowPollDelay(long delayNanos) {
        loop().allowPollDelay(delayNanos);
    }

    @Override
    default long getInputDelayNanos() {
        return loop().getInputDelayNanos();
    }

    @Override
    default String describeActivity(long durationNanos) {
        return loop().describeActivity(durationNanos);
    }

    @Override
    default int getCpuPercent() {
        return loop().getCpuPercent();
    }

    @Override
    default long getNanos() {
        return loop().getNanos();
    }

    @Override
    default long getWallTimeMicros() {
        return loop().getWallTimeMicros();
    }

    @Override
    default void execute(Runnable task) {
        loop().execute(task);
    }

    @Override
    default Timer schedule(long delayNanos, Runnable task) {
        return loop().schedule(delayNanos, task);
    }

    @Override
    default RandomGenerator getRandom() {
        return loop().getRandom();
    }

    @Override
    default ProblemRegistry getProblemRegistry() {
        return loop().getProblemRegistry();
    }

    @Override
    default MetricRegistry getMetricRegistry() {
        return loop().getMetricRegistry();
    }

    @Override
    default ByteBufAllocator getAllocator() {
        return loop().getAllocator();
    }
}
