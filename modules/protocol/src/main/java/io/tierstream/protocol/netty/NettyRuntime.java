package io.tierstream.protocol.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.util.internal.PlatformDependent;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.MetricRegistry;
import io.tierstream.protocol.runtime.OutlierLog;
import io.tierstream.protocol.runtime.ProblemRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;

/**
 * The real event loops, connections and listening socket of one node or client. Thread-safe.
 *
 * <p>Its threads are daemon threads. An exception that escapes a task, timer, acceptor or connection handler is passed
 * to the fatal error handler on the loop that ran it; the loop continues if that handler returns.
 */
public final class NettyRuntime implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
    private static final long MAX_IDLE_BUFFER_BYTES = Math.min(1 << 30, PlatformDependent.maxDirectMemory() / 6);
    private static final LargeBufferPool LARGE_BUFFER_POOL = new LargeBufferPool(MAX_IDLE_BUFFER_BYTES);
    private static final BufferAllocator ALLOCATOR = new BufferAllocator(LARGE_BUFFER_POOL);

    private static final OutlierLog SERVER_OUTLIERS = new OutlierLog("loop iteration", Level.INFO);
    private static final OutlierLog CLIENT_OUTLIERS = new OutlierLog("loop iteration", Level.DEBUG);

    private final Consumer<Throwable> fatalErrorHandler;
    private final SocketProvider socketProvider;
    private final HostResolver hostResolver;
    private final Duration connectTimeout;
    private final BacklogBudget backlogBudget = new BacklogBudget();
    private final ProblemRegistry problemRegistry = new ProblemRegistry();
    private final MetricRegistry metricRegistry = new MetricRegistry();
    private final List<NettyEventLoop> loops = new CopyOnWriteArrayList<>();
    private volatile Map<Address, Address> translations = Map.of();

    /** Cached, because asking a loop reads a cache line that it keeps writing. */
    @SuppressWarnings("ThreadLocalUsage")
    private final ThreadLocal<Boolean> loopThreadFlag = ThreadLocal.withInitial(
            () -> loops.stream().anyMatch(loop -> loop.getExecutor().inEventLoop()));

    private final @Nullable Tls tls;
    private volatile @Nullable NettyServer server;
    private volatile @Nullable IntUnaryOperator descriptorDuplicator;
    private volatile int sideThreadCpuPercent = Integer.MAX_VALUE;

    public NettyRuntime(Consumer<Throwable> fatalErrorHandler) {
        this(fatalErrorHandler, null);
    }

    /** Creates a runtime whose sockets all use {@code tls}, or plaintext if it is null. */
    public NettyRuntime(Consumer<Throwable> fatalErrorHandler, @Nullable Tls tls) {
        this(fatalErrorHandler, SocketProvider.getDefault(), InetAddress::getAllByName, CONNECT_TIMEOUT, tls);
    }

    NettyRuntime(
            Consumer<Throwable> fatalErrorHandler,
            SocketProvider socketProvider,
            HostResolver.Lookup hostLookup,
            Duration connectTimeout) {
        this(fatalErrorHandler, socketProvider, hostLookup, connectTimeout, null);
    }

    private NettyRuntime(
            Consumer<Throwable> fatalErrorHandler,
            SocketProvider socketProvider,
            HostResolver.Lookup hostLookup,
            Duration connectTimeout,
            @Nullable Tls tls) {
        this.tls = tls;
        this.fatalErrorHandler = fatalErrorHandler;
        this.socketProvider = socketProvider;
        this.hostResolver = new HostResolver(hostLookup);
        this.connectTimeout = connectTimeout;
    }

    /** Returns the allocator of all loops, which all runtimes of a JVM share. */
    public static ByteBufAllocator getAllocator() {
        return ALLOCATOR;
    }

    /** Returns the source of that allocator's large buffers. */
    public static LargeBufferPool getLargeBufferPool() {
        return LARGE_BUFFER_POOL;
    }

    /** Returns the direct memory that the allocator holds for small buffers. */
    public static long getArenaBytes() {
        return ALLOCATOR.metric().usedDirectMemory();
    }

    /** Makes later connections to a key of {@code newTranslations} go to its value, whose host name TLS then verifies. */
    public void setAddressTranslations(Map<Address, Address> newTranslations) {
        translations = Map.copyOf(newTranslations);
    }

    Address translateAddress(Address address) {
        return translations.getOrDefault(address, address);
    }

    public ProblemRegistry getProblemRegistry() {
        return problemRegistry;
    }

    public MetricRegistry getMetricRegistry() {
        return metricRegistry;
    }

    /** Limits the unread output and incomplete frames of all client connections. The longest stalled ones are closed. */
    public void setMaxBacklogBytes(long byteCount) {
        backlogBudget.setLimitBytes(byteCount);
    }

    /**
     * Lets a loop that uses {@code minCpuPercent} of its core hand work to a {@linkplain EventLoop#findSideThread side thread}, its
     * large socket writes and their encryption included.
     *
     * @param duplicator calls {@code dup}, which this module's Java version cannot
     */
    public void enableSideThreads(int minCpuPercent, IntUnaryOperator duplicator) {
        sideThreadCpuPercent = minCpuPercent;
        descriptorDuplicator = duplicator;
    }

    int getSideThreadCpuPercent() {
        return sideThreadCpuPercent;
    }

    BacklogBudget getBacklogBudget() {
        return backlogBudget;
    }

    /** Starts a loop on a new thread, which runs until {@link #close}. */
    public EventLoop createLoop(String threadName) {
        return startLoop(threadName);
    }

    /**
     * Binds this runtime's only listening socket. From then on, its loops connect to {@link NettyServer#getAddress} in
     * process.
     *
     * @param port the port to bind, or 0 for any free one
     * @param advertisedHost the host under which other processes reach this one
     * @throws IOException when the host is unknown or the port cannot be bound
     */
    public synchronized NettyServer listen(String listenHost, int port, String advertisedHost) throws IOException {
        if (server != null) {
            throw new IllegalStateException("the runtime already listens on address=" + server.getAddress());
        }
        var newServer = new NettyServer(startLoop("accept"), listenHost, port, advertisedHost);
        server = newServer;
        return newServer;
    }

    /** Returns whether the calling thread is one of this runtime's loops, on which a blocking call would deadlock. */
    public boolean isLoopThread() {
        return loopThreadFlag.get();
    }

    /**
     * Runs the tasks that were already submitted, flushes once, and closes all sockets without further callbacks. Later
     * tasks are discarded. Waits for the threads to end, unless called on one of them.
     */
    @Override
    public void close() {
        loops.forEach(NettyEventLoop::stop);
        hostResolver.close();
        if (!isLoopThread()) {
            loops.forEach(NettyEventLoop::awaitTermination);
        }
    }

    private NettyEventLoop startLoop(String threadName) {
        var loop = new NettyEventLoop(this, threadName);
        loops.add(loop);
        return loop;
    }

    @Nullable
    IntUnaryOperator getDescriptorDuplicator() {
        return descriptorDuplicator;
    }

    OutlierLog getOutlierLog() {
        return server == null ? CLIENT_OUTLIERS : SERVER_OUTLIERS;
    }

    void reportFatalError(Throwable error) {
        fatalErrorHandler.accept(error);
    }

    SocketProvider getSocketProvider() {
        return socketProvider;
    }

    @Nullable
    Tls getTls() {
        return tls;
    }

    HostResolver getHostResolver() {
        return hostResolver;
    }

    Duration getConnectTimeout() {
        return connectTimeout;
    }

    /** Returns this runtime's server if it has {@code address}. */
    @Nullable
    NettyServer findLocalServer(Address address) {
        NettyServer localServer = server;
        return localServer != null && localServer.getAddress().equals(address) ? localServer : null;
    }
}
