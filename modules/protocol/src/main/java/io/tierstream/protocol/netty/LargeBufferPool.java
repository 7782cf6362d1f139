package io.tierstream.protocol.netty;

import io.netty.util.internal.CleanableDirectBuffer;
import io.netty.util.internal.PlatformDependent;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reuses large blocks of direct memory, whose first use costs one page fault per 4 KiB. Thread-safe.
 *
 * <p>Block sizes are rounded up to one of four steps per power of two. Idle blocks total at most {@code maxIdleBytes},
 * and are kept only while they and the leased ones are within {@link #setMaxTotalBytes}. The least recently used one is freed first.
 */
public final class LargeBufferPool {
    private final long maxIdleBytes;
    /** The idle blocks of each size, the most recently used one first. */
    private final Map<Integer, Deque<IdleBlock>> idleBlocksBySize = new HashMap<>();

    private long maxTotalBytes = Long.MAX_VALUE;
    private long leasedBytes;
    private long idleBytes;
    private long returnCount;

    private record IdleBlock(CleanableDirectBuffer memory, long returnNumber) {}

    LargeBufferPool(long maxIdleBytes) {
        this.maxIdleBytes = maxIdleBytes;
    }

    /** Returns exactly {@code capacity} bytes with undefined content. Cleaning the result returns them to this pool. */
    CleanableDirectBuffer leaseMemory(int capacity) {
        int blockBytes = computeBlockBytes(capacity);
        CleanableDirectBuffer idleBlock = takeIdleBlock(blockBytes);
        if (idleBlock == null) {
            freeExcessBlocks(blockBytes);
        }
        CleanableDirectBuffer block = idleBlock != null ? idleBlock : PlatformDependent.allocateDirect(blockBytes);
        ByteBuffer buffer = block.buffer().slice(0, capacity);
        return new CleanableDirectBuffer() {
            @Override
            public ByteBuffer buffer() {
                return buffer;
            }

            @Override
            public void clean() {
                returnBlock(block);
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
        synchronized (this) {
            maxTotalBytes = byteCount;
        }
        freeExcessBlocks(Long.MAX_VALUE);
    }

    synchronized long getIdleBytes() {
        return idleBytes;
    }

    private static int computeBlockBytes(int capacity) {
        long stepBytes = Math.max(1, Integer.highestOneBit(capacity) / 4);
        return (int) Math.min((capacity + stepBytes - 1) / stepBytes * stepBytes, Integer.MAX_VALUE);
    }

    /** Counts {@code blockBytes} as leased, even if no block is idle. */
    private synchronized @Nullable CleanableDirectBuffer takeIdleBlock(int blockBytes) {
        leasedBytes += blockBytes;
        Deque<IdleBlock> blocks = idleBlocksBySize.get(blockBytes);
        if (blocks == null || blocks.isEmpty()) {
            return null;
        }
        idleBytes -= blockBytes;
        return blocks.removeFirst().memory;
    }

    private void returnBlock(CleanableDirectBuffer block) {
        int blockBytes = block.buffer().capacity();
        synchronized (this) {
            idleBlocksBySize
                    .computeIfAbsent(blockBytes, size -> new ArrayDeque<>())
                    .addFirst(new IdleBlock(block, returnCount++));
            idleBytes += blockBytes;
            leasedBytes -= blockBytes;
            if (!hasExcessBlock()) {
                return;
            }
        }
        freeExcessBlocks(blockBytes);
    }

    /** Unmapping a block takes milliseconds, so it is done outside the lock, and ends after {@code maxBytes}. */
    private void freeExcessBlocks(long maxBytes) {
        long freedBytes = 0;
        while (freedBytes < maxBytes) {
            CleanableDirectBuffer block = takeExcessBlock();
            if (block == null) {
                return;
            }
            freedBytes += block.buffer().capacity();
            block.clean();
        }
    }

    private boolean hasExcessBlock() {
        return idleBytes > Math.max(0, Math.min(maxIdleBytes, maxTotalBytes - leasedBytes));
    }

    private synchronized @Nullable CleanableDirectBuffer takeExcessBlock() {
        if (!hasExcessBlock()) {
            return null;
        }
        CleanableDirectBuffer block = idleBlocksBySize.values().stream()
                .filter(blocks -> !blocks.isEmpty())
                .min(Comparator.comparingLong(blocks -> blocks.getLast().returnNumber))
                .orElseThrow()
                .removeLast()
                .memory;
        idleBytes -= block.buffer().capacity();
        return block;
    }
}
