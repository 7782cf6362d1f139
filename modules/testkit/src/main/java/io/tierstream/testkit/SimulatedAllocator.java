package io.tierstream.testkit;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Allocates heap buffers, also when a direct one is requested, and tracks those that have not been released. Like pooled
 * memory, a new buffer is not zeroed and a released one is overwritten, so a stale view of it gives wrong bytes.
 */
public final class SimulatedAllocator extends AbstractByteBufAllocator {
    private static final byte UNINITIALIZED_BYTE = (byte) 0xa5;
    private static final byte RELEASED_BYTE = (byte) 0xdd;

    private final SimulatedWorld world;
    private final Map<Long, TrackedBuffer> liveBuffers = new LinkedHashMap<>();
    private long allocationCount;

    SimulatedAllocator(SimulatedWorld world) {
        this.world = world;
    }

    /** Returns the total capacity of the buffers that have not been released. */
    public long getLiveBytes() {
        return liveBuffers.values().stream().mapToLong(ByteBuf::capacity).sum();
    }

    /**
     * Requires that every buffer has been released.
     *
     * @throws AssertionError otherwise, caused by the oldest one's allocation if the world records allocation stacks
     */
    public void checkNoLeaks() {
        if (!liveBuffers.isEmpty()) {
            throw new AssertionError(
                    "%d buffers with %d bytes were not released (seed=%d)"
                            .formatted(liveBuffers.size(), getLiveBytes(), world.getSeed()),
                    liveBuffers.values().iterator().next().allocationStack);
        }
    }

    @Override
    public boolean isDirectBufferPooled() {
        return false;
    }

    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
        var buffer = new TrackedBuffer(initialCapacity, maxCapacity);
        liveBuffers.put(buffer.id, buffer);
        return buffer;
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
        return newHeapBuffer(initialCapacity, maxCapacity);
    }

    private final class TrackedBuffer extends UnpooledHeapByteBuf {
        private final long id = allocationCount++;
        private final @Nullable Throwable allocationStack = world.isAllocationStacksEnabled()
                ? new Throwable(
                        "allocated on loop=%s at timeNanos=%d".formatted(world.getCurrentLoop(), world.getNanos()))
                : null;

        TrackedBuffer(int initialCapacity, int maxCapacity) {
            super(SimulatedAllocator.this, initialCapacity, maxCapacity);
        }

        @Override
        protected byte[] allocateArray(int capacity) {
            byte[] array = new byte[capacity];
            Arrays.fill(array, UNINITIALIZED_BYTE);
            return array;
        }

        @Override
        protected void freeArray(byte[] array) {
            Arrays.fill(array, RELEASED_BYTE);
        }

        @Override
        protected void deallocate() {
            liveBuffers.remove(id);
            super.deallocate();
        }
    }
}
