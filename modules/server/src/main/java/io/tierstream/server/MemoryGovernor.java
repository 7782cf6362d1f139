package io.tierstream.server;

import io.tierstream.protocol.netty.NettyRuntime;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Keeps a node's resident memory within {@code memory.budget}. As the heap grows, it shrinks first the pool of idle buffers,
 * then the containers' caches and uploads, and then the heap. The measurements are in {@code journal/memory-budget.md}. Thread-safe.
 */
final class MemoryGovernor implements AutoCloseable {
    /** Code, class metadata, the collector's tables, thread stacks and the buffers of libraries. */
    static final long JVM_NATIVE_BYTES = 384 << 20;

    /** A budget that the JVM alone exceeds still leaves this much for buffers, so that the node keeps serving. */
    private static final long MIN_BUFFER_BYTES = 512 << 20;

    /** Nor is the heap shrunk below this, which would only make collections more frequent. */
    private static final long MIN_HEAP_LIMIT_BYTES = 512 << 20;

    /** This part of the budget absorbs the growth of the heap until the uploads in progress have ended. */
    private static final int MARGIN_DIVISOR = 16;

    /** This part of the budget is for history reads, the journal and connections. */
    private static final int OTHER_BUFFERS_DIVISOR = 4;

    private static final long INTERVAL_MILLIS = 100;

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("memory-governor").daemon().factory());

    /**
     * The division of the budget at one time.
     *
     * @param bufferBytes for all large buffers, leased or idle
     * @param storeBytes the part of that which the containers may use
     */
    record Shares(long bufferBytes, long storeBytes) {}

    /** {@code storeLimitListener} is called on this object's thread with each {@link Shares#storeBytes}. */
    MemoryGovernor(long budgetBytes, LongConsumer storeLimitListener) {
        var heapShrinker = new HeapShrinker();
        var _ = thread.scheduleWithFixedDelay(
                () -> {
                    Shares shares = divideBudget(
                            budgetBytes, Runtime.getRuntime().totalMemory() + NettyRuntime.getArenaBytes());
                    storeLimitListener.accept(shares.storeBytes);
                    NettyRuntime.getLargeBufferPool().setMaxTotalBytes(shares.bufferBytes);
                    heapShrinker.shrinkHeap(computeHeapLimitBytes(budgetBytes, NettyRuntime.getArenaBytes()));
                },
                0,
                INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /** {@code committedBytes} is the present size of the heap and of the arenas of small buffers. */
    static Shares divideBudget(long budgetBytes, long committedBytes) {
        long minBufferBytes = Math.min(budgetBytes, MIN_BUFFER_BYTES);
        long bufferBytes = Math.max(computeDivisibleBytes(budgetBytes) - committedBytes, minBufferBytes);
        return new Shares(bufferBytes, Math.max(bufferBytes - budgetBytes / OTHER_BUFFERS_DIVISOR, minBufferBytes / 2));
    }

    /** Returns the size of the heap beyond which buffers cannot shrink any further. */
    static long computeHeapLimitBytes(long budgetBytes, long arenaBytes) {
        return Math.max(computeDivisibleBytes(budgetBytes) - MIN_BUFFER_BYTES - arenaBytes, MIN_HEAP_LIMIT_BYTES);
    }

    private static long computeDivisibleBytes(long budgetBytes) {
        return budgetBytes - budgetBytes / MARGIN_DIVISOR - JVM_NATIVE_BYTES;
    }

    @Override
    public void close() {
        thread.close();
    }
}
