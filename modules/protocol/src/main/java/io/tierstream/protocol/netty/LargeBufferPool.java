package io.tierstream.protocol.netty;

import io.netty.util.internal.CleanableDirectBuffer;
import io.netty.util.internal.PlatformDependent;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reuses large blocks of direct memory, whose first use costs one page fault per 4 KiB. Thread-safe without a lock, which a preempted
 * background thread could hold against an event loop.
 *
 * <p>Block sizes are rounded up to one of four steps per power of two. Idle blocks total at most {@code maxIdleBytes},
 * and are kept only while they and the leased ones are within {@link #setMaxTotalBytes}. The least recently used one is freed first.
 */
public final class LargeBufferPool {
    /** The idle blocks of each size in use that {@link #enableReserve} maintains. */
    static final int RESERVE_BLOCK_COUNT = 3;

    /** The size of a slab of log entries. Larger blocks are mostly leased by background threads. */
    static final int MAX_RESERVED_BLOCK_BYTES = 1 << 20;

    private static final int STEP_BITS = 2;
    private static final int PAGE_BYTES = 4096;

    private final long maxIdleBytes;
    private final SizeClass[] sizeClasses =
            Stream.generate(SizeClass::new).limit(Integer.SIZE << STEP_BITS).toArray(SizeClass[]::new);
    private final AtomicLong leasedBytes = new AtomicLong();
    private final AtomicLong idleBytes = new AtomicLong();
    private final AtomicLong returnCount = new AtomicLong();
    private volatile long maxTotalBytes = Long.MAX_VALUE;
    private volatile @Nullable Executor reserveExecutor;

    private record IdleBlock(CleanableDirectBuffer memory, long returnNumber) {}

    private static final class SizeClass {
        /** The most recently used one first. */
        final Deque<IdleBlock> idleBlocks = new ConcurrentLinkedDeque<>();

        final AtomicInteger idleCount = new AtomicInteger();
        final AtomicBoolean refillPending = new AtomicBoolean();
    }

    LargeBufferPool(long maxIdleBytes) {
        this.maxIdleBytes = maxIdleBytes;
    }

    /** Lets {@code executor} map blocks ahead of their lease. Mapping 1 MiB takes up to 12 ms on a virtual machine. */
    public void enableReserve(Executor executor) {
        reserveExecutor = executor;
    }

    /** Returns exactly {@code capacity} bytes with undefined content. Cleaning the result returns them to this pool. */
    CleanableDirectBuffer leaseMemory(int capacity) {
        int blockBytes = computeBlockBytes(capacity);
        SizeClass sizeClass = getSizeClass(blockBytes);
        leasedBytes.addAndGet(blockBytes);
        CleanableDirectBuffer idleBlock = claimBlock(sizeClass, sizeClass.idleBlocks.pollFirst());
        if (idleBlock == null) {
            freeExcessBlocks(blockBytes);
        }
        requestRefill(sizeClass, blockBytes);
        CleanableDirectBuffer block = idleBlock != null ? idleBlock : PlatformDependent.allocateDirect(blockBytes);
        ByteBuffer buffer = block.buffer().slice(0, capacity);
        return new CleanableDirectBuffer() {
            @Override
            public ByteBuffer buffer() {
                return buffer;
            }

            @Override
            public void clean() {
                leasedBytes.addAndGet(-blockBytes);
                addIdleBlock(sizeClass, block);
            }

            @Override
            public boolean hasMemoryAddress() {
                return block.hasMemoryAddress();
            }

            @Override
            public long memoryAddress() {
                return block.memoryAddress();
            }
        };
    }

    /** Sets the limit on idle and leased bytes together, and frees the idle blocks beyond it. No lease is refused. */
    public void setMaxTotalBytes(long byteCount) {
        maxTotalBytes = byteCount;
        freeExcessBlocks(Long.MAX_VALUE);
    }

    long getIdleBytes() {
        return idleBytes.get();
    }

    private static int computeBlockBytes(int capacity) {
        long stepBytes = Math.max(1, Integer.highestOneBit(capacity) >> STEP_BITS);
        return (int) Math.min((capacity + stepBytes - 1) / stepBytes * stepBytes, Integer.MAX_VALUE);
    }

    /** The index is the exponent and the leading bits of the last offset, which also keeps the largest possible block apart. */
    private SizeClass getSizeClass(int blockBytes) {
        int lastOffset = blockBytes - 1;
        int shift = Math.max(0, Integer.SIZE - 1 - Integer.numberOfLeadingZeros(lastOffset) - STEP_BITS);
        return sizeClasses[blockBytes == 0 ? 0 : 1 + (shift << STEP_BITS) + (lastOffset >> shift)];
    }

    /** Accounts for the result of polling {@code sizeClass}. */
    private @Nullable CleanableDirectBuffer claimBlock(SizeClass sizeClass, @Nullable IdleBlock block) {
        if (block == null) {
            return null;
        }
        sizeClass.idleCount.decrementAndGet();
        idleBytes.addAndGet(-block.memory.buffer().capacity());
        return block.memory;
    }

    private void addIdleBlock(SizeClass sizeClass, CleanableDirectBuffer block) {
        int blockBytes = block.buffer().capacity();
        idleBytes.addAndGet(blockBytes);
        sizeClass.idleCount.incrementAndGet();
        sizeClass.idleBlocks.addFirst(new IdleBlock(block, returnCount.getAndIncrement()));
        freeExcessBlocks(blockBytes);
    }

    private void requestRefill(SizeClass sizeClass, int blockBytes) {
        Executor executor = reserveExecutor;
        if (executor != null
                && needsRefill(sizeClass, blockBytes)
                && sizeClass.refillPending.compareAndSet(false, true)) {
            executor.execute(() -> {
                sizeClass.refillPending.set(false);
                while (needsRefill(sizeClass, blockBytes)) {
                    addIdleBlock(sizeClass, allocateMappedBlock(blockBytes));
                }
            });
        }
    }

    private static CleanableDirectBuffer allocateMappedBlock(int blockBytes) {
        CleanableDirectBuffer block = PlatformDependent.allocateDirect(blockBytes);
        for (int index = 0; index < blockBytes; index += PAGE_BYTES) {
            block.buffer().put(index, (byte) 0);
        }
        return block;
    }

    private boolean needsRefill(SizeClass sizeClass, int blockBytes) {
        return sizeClass.idleCount.get() < RESERVE_BLOCK_COUNT
                && blockBytes > 0
                && blockBytes <= MAX_RESERVED_BLOCK_BYTES
                && computeExcessBytes() + blockBytes <= 0;
    }

    /** Unmapping a block takes milliseconds, so this ends after {@code maxBytes}. */
    private void freeExcessBlocks(long maxBytes) {
        long freedBytes = 0;
        while (freedBytes < maxBytes && computeExcessBytes() > 0) {
            SizeClass sizeClass = findLeastRecentlyUsed();
            if (sizeClass == null) {
                return;
            }
            CleanableDirectBuffer block = claimBlock(sizeClass, sizeClass.idleBlocks.pollLast());
            if (block != null) {
                freedBytes += block.buffer().capacity();
                block.clean();
            }
        }
    }

    private long computeExcessBytes() {
        return idleBytes.get() - Math.max(0, Math.min(maxIdleBytes, maxTotalBytes - leasedBytes.get()));
    }

    private @Nullable SizeClass findLeastRecentlyUsed() {
        SizeClass result = null;
        long minReturnNumber = Long.MAX_VALUE;
        for (SizeClass sizeClass : sizeClasses) {
            IdleBlock block = sizeClass.idleBlocks.peekLast();
            if (block != null && block.returnNumber < minReturnNumber) {
                minReturnNumber = block.returnNumber;
                result = sizeClass;
            }
        }
        return result;
    }
}
