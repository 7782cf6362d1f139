package io.tierstream.protocolserver.runtime;

import io.netty.buffer.ByteBufAllocator;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.MetricRegistry;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.Timer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An event loop as seen by a component that ends before the loop does. Closing it cancels the component's timers, any one
 * of which would keep the whole component in the heap until it fired.
 */
public final class ScopedEventLoop implements EventLoop {
    private final EventLoop loop;
    private final Set<ScopedTimer> timers = new LinkedHashSet<>();
    private boolean closed;

    public ScopedEventLoop(EventLoop loop) {
        this.loop = loop;
    }

    /** Cancels all timers, also those that are scheduled later. Tasks of {@link #execute} still run. */
    public void close() {
        closed = true;
        List.copyOf(timers).forEach(Timer::cancel);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        var timer = new ScopedTimer();
        if (!closed) {
            timers.add(timer);
            timer.delegate = loop.schedule(delayNanos, () -> {
                timers.remove(timer);
                loop.startStep(task.getClass());
                task.run();
            });
        }
        return timer;
    }

    @Override
    public long getInputDelayNanos() {
        return loop.getInputDelayNanos();
    }

    @Override
    public String describeActivity(long durationNanos) {
        return loop.describeActivity(durationNanos);
    }

    @Override
    public long getNanos() {
        return loop.getNanos();
    }

    @Override
    public int getCpuPercent() {
        return loop.getCpuPercent();
    }

    @Override
    public @Nullable Executor findSideThread() {
        return loop.findSideThread();
    }

    @Override
    public void allowPollDelay(long delayNanos) {
        loop.allowPollDelay(delayNanos);
    }

    @Override
    public long getWallTimeMicros() {
        return loop.getWallTimeMicros();
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public RandomGenerator getRandom() {
        return loop.getRandom();
    }

    @Override
    public ByteBufAllocator getAllocator() {
        return loop.getAllocator();
    }

    @Override
    public ProblemRegistry getProblemRegistry() {
        return loop.getProblemRegistry();
    }

    @Override
    public MetricRegistry getMetricRegistry() {
        return loop.getMetricRegistry();
    }

    @Override
    public Connection connect(Address address, Service service, ConnectionHandler handler) {
        return loop.connect(address, service, handler);
    }

    private final class ScopedTimer implements Timer {
        private @Nullable Timer delegate;

        @Override
        public void cancel() {
            if (timers.remove(this) && delegate != null) {
                delegate.cancel();
            }
        }
    }
}
