package io.tierstream.protocol.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.List;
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
    void keepsTheContentOfABufferThatGrows() {
        ByteBuf buffer = allocator.directBuffer(2 * MIB).writeLong(42);

        buffer.ensureWritable(6 * MIB);

        assertThat(buffer.readLong()).isEqualTo(42);
        assertThat(pool.getIdleBytes()).isEqualTo(2 * MIB);
        buffer.release();
    }
}
