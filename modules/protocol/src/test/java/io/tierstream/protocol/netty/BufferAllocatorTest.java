package io.tierstream.protocol.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.util.internal.CleanableDirectBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BufferAllocatorTest {
    private static final int MIB = 1 << 20;

    private final LargeBufferPool pool = new LargeBufferPool(20 * MIB);
    private final BufferAllocator allocator = new BufferAllocator(pool);

    @Test
    void reusesTheMemoryOfAReleasedBufferForASimilarSize() {
        allocator.directBuffer(8 * MIB).writeLong(42).release();
        assertThat(pool.getIdleBytes()).isEqualTo(8 * MIB);

        ByteBuf buffer = allocator.directBuffer(8 * MIB - 1_000);

        assertThat(pool.getIdleBytes()).isZero();
        assertThat(buffer.capacity()).isEqualTo(8 * MIB - 1_000);
        assertThat(buffer.getLong(0)).isEqualTo(42);
        buffer.release();
    }

    @Test
    void freesIdleMemoryBeyondTheLimit() {
        List<ByteBuf> buffers =
                Stream.generate(() -> allocator.directBuffer(8 * MIB)).limit(4).toList();

        buffers.forEach(ByteBuf::release);

        assertThat(pool.getIdleBytes()).isEqualTo(16 * MIB);
    }

    @Test
    void keepsIdleMemoryOnlyWithinTheTotalLimit() {
        List<ByteBuf> buffers =
                Stream.generate(() -> allocator.directBuffer(4 * MIB)).limit(4).toList();
        buffers.forEach(ByteBuf::release);

        pool.setMaxTotalBytes(12 * MIB);
        assertThat(pool.getIdleBytes()).isEqualTo(12 * MIB);

        ByteBuf withinLimit = allocator.directBuffer(8 * MIB);
        assertThat(pool.getIdleBytes()).isEqualTo(4 * MIB);

        allocator.directBuffer(8 * MIB).release();
        assertThat(pool.getIdleBytes()).isZero();

        withinLimit.release();
        assertThat(pool.getIdleBytes()).isEqualTo(8 * MIB);
    }

    @Test
    void neverLeasesABlockOfAnotherSize() {
        var largePool = new LargeBufferPool(1L << 30);
        for (int capacity = 0; capacity < 4 * MIB; capacity += capacity / 16 + 1) {
            CleanableDirectBuffer memory = largePool.leaseMemory(capacity);
            assertThat(memory.buffer().capacity()).isEqualTo(capacity);
            memory.clean();
        }
        largePool.setMaxTotalBytes(0);
        assertThat(largePool.getIdleBytes()).isZero();
    }

    @Test
    void mapsAReserveOfSmallBlocksWithinTheTotalLimit() {
        pool.enableReserve(Runnable::run);

        ByteBuf large = allocator.directBuffer(2 * LargeBufferPool.MAX_RESERVED_BLOCK_BYTES);
        assertThat(pool.getIdleBytes()).isZero();

        ByteBuf first = allocator.directBuffer(MIB);
        ByteBuf second = allocator.directBuffer(MIB);
        assertThat(pool.getIdleBytes()).isEqualTo(LargeBufferPool.RESERVE_BLOCK_COUNT * MIB);

        pool.setMaxTotalBytes(large.capacity() + 4 * MIB);
        ByteBuf third = allocator.directBuffer(MIB);
        assertThat(pool.getIdleBytes()).isEqualTo(MIB);
        Stream.of(large, first, second, third).forEach(ByteBuf::release);
    }

    @Test
    void givesEachBlockToOneThreadAtATime() {
        pool.setMaxTotalBytes(MIB);

        IntStream.range(0, 20_000).parallel().forEach(number -> {
            ByteBuf buffer =
                    allocator.directBuffer((64 << 10) + (number % 7 << 14)).writeInt(number);
            Thread.onSpinWait();
            assertThat(buffer.readInt()).isEqualTo(number);
            buffer.release();
        });

        pool.setMaxTotalBytes(0);
        assertThat(pool.getIdleBytes()).isZero();
    }

    @Test
    void keepsTheContentOfABufferThatGrows() {
        ByteBuf buffer = allocator.directBuffer(2 * MIB).writeLong(42);

        buffer.ensureWritable(6 * MIB);

        assertThat(buffer.readLong()).isEqualTo(42);
        assertThat(pool.getIdleBytes()).isEqualTo(2 * MIB);
        buffer.release();
    }
}
