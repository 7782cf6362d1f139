package io.tierstream.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.netty.util.internal.CleanableDirectBuffer;
import io.netty.util.internal.PlatformDependent;
import io.tierstream.protocol.codec.FlatBuffer;

/**
 * Netty's pooled allocator for small buffers, and a {@link LargeBufferPool} for the others. Netty unmaps a chunk as soon as it
 * is empty, so buffers that come and go in bulk would pay page faults on every use (see {@code journal/transport.md}).
 * Thread-safe.
 */
final class BufferAllocator extends PooledByteBufAllocator {
    /** The largest buffer that Netty caches for each thread. */
    static final int MAX_ARENA_BUFFER_BYTES = 32 << 10;

    private final LargeBufferPool largeBufferPool;

    BufferAllocator(LargeBufferPool largeBufferPool) {
        super(true);
        this.largeBufferPool = largeBufferPool;
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
        if (initialCapacity <= MAX_ARENA_BUFFER_BYTES) {
            return super.newDirectBuffer(initialCapacity, maxCapacity);
        }
        // Netty calls allocateDirectBuffer when the capacity changes, but not from a constructor.
        return toLeakAwareBuffer(createEmptyBuffer(maxCapacity).capacity(initialCapacity));
    }

    private ByteBuf createEmptyBuffer(int maxCapacity) {
        if (PlatformDependent.hasUnsafe()) {
            return new FlatBuffer(this, maxCapacity, largeBufferPool::leaseMemory);
        }
        return new UnpooledDirectByteBuf(this, 0, maxCapacity) {
            @Override
            protected CleanableDirectBuffer allocateDirectBuffer(int capacity) {
                return largeBufferPool.leaseMemory(capacity);
            }
        };
    }
}
