package io.tierstream.protocol.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.MetricRegistry;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.Timer;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An {@link EventLoop} on a thread of its own. Timers are entries of Netty's indexed heap, removed on cancellation. */
final class NettyEventLoop implements EventLoop {
    private static final long TERMINATION_TIMEOUT_SECONDS = 5;
    private static final long SIDE_THREAD_IDLE_SECONDS = 10;
    private static final SecureRandom SEED_SOURCE = new SecureRandom();

    private final NettyRuntime runtime;
    private final CpuMeter cpuMeter = new CpuMeter();
    private final LoopExecutor executor;
    private final RandomGenerator random = new SplittableRandom(SEED_SOURCE.nextLong());
    private final LoopBuffers buffers = new LoopBuffers(NettyRuntime.getAllocator());
    private final PendingHandshakes pendingHandshakes = new PendingHandshakes();

    private final StallMonitor stallMonitor;
    private final ExecutorService sideThread;

    NettyEventLoop(NettyRuntime runtime, String threadName) {
        this.runtime = runtime;
        this.stallMonitor = new StallMonitor(this, runtime.getBacklogBudget());
        this.sideThread = new ThreadPoolExecutor(
                0,
                1,
                SIDE_THREAD_IDLE_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("side-" + threadName, true));
        this.executor = new LoopExecutor(
                threadName,
                runtime.getSocketProvider().createIoHandlerFactory(),
                runtime::reportFatalError,
                runtime::getOutlierLog);
        executor.terminationFuture().addListener(future -> buffers.release());
        executor.start();
    }

    @Override
    public int getCpuPercent() {
        return cpuMeter.getCpuPercent();
    }

    @Override
    public @Nullable Executor findSideThread() {
        return getCpuPercent() >= runtime.getSideThreadCpuPercent() ? sideThread : null;
    }

    @Override
    public void allowPollDelay(long delayNanos) {
        executor.getModerator().allowPollDelay(delayNanos);
    }

    @Override
    public long getInputDelayNanos() {
        return executor.getActivity().getInputDelayNanos();
    }

    @Override
    public String describeActivity(long durationNanos) {
        return executor.getActivity().describeActivity(durationNanos, System.nanoTime());
    }

    @Override
    public void startStep(Class<?> type) {
        executor.getActivity().startStep(type, System.nanoTime());
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public long getWallTimeMicros() {
        Instant now = Instant.now();
        return TimeUnit.SECONDS.toMicros(now.getEpochSecond()) + TimeUnit.NANOSECONDS.toMicros(now.getNano());
    }

    @Override
    public void execute(Runnable task) {
        executor.submitTask(task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        checkThread();
        Future<?> future = executor.schedule(() -> executor.runTaskGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public ProblemRegistry getProblemRegistry() {
        return runtime.getProblemRegistry();
    }

    @Override
    public MetricRegistry getMetricRegistry() {
        return runtime.getMetricRegistry();
    }

    @Override
    public ByteBufAllocator getAllocator() {
        return NettyRuntime.getAllocator();
    }

    @Override
    public Connection connect(Address address, Service service, ConnectionHandler handler) {
        checkThread();
        NettyServer localServer = runtime.findLocalServer(address);
        return localServer == null
                ? SocketConnection.connect(this, runtime.translateAddress(address), service, handler)
                : LocalConnection.connect(this, localServer.findBinding(service), handler);
    }

    /** Turns a call from another thread, which would be a data race, into an immediate failure. */
    void checkThread() {
        if (!executor.inEventLoop()) {
            throw new IllegalStateException("thread=%s called a method that is confined to another event loop"
                    .formatted(Thread.currentThread().getName()));
        }
    }

    NettyRuntime getRuntime() {
        return runtime;
    }

    LoopExecutor getExecutor() {
        return executor;
    }

    LoopBuffers getBuffers() {
        return buffers;
    }

    PendingHandshakes getPendingHandshakes() {
        return pendingHandshakes;
    }

    StallMonitor getStallMonitor() {
        return stallMonitor;
    }

    void stop() {
        executor.stop();
    }

    void awaitTermination() {
        executor.terminationFuture().awaitUninterruptibly(TERMINATION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
}
