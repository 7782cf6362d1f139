package io.tierstream.journal.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BufferReserveTest {
    private final List<ByteBuf> allocatedBuffers = new ArrayList<>();
    private final List<Runnable> tasks = new ArrayList<>();
    private final BufferReserve reserve = new BufferReserve(this::allocateBuffer, tasks::add);

    @Test
    void allocatesOnlyInBackgroundAfterFirstBuffer() {
        reserve.takeBuffer().release();
        tasks.removeFirst().run();

        reserve.takeBuffer().release();
        assertThat(allocatedBuffers).hasSize(1 + BufferReserve.BUFFER_COUNT);

        reserve.close();
        tasks.removeFirst().run();
        assertThat(allocatedBuffers).allMatch(buffer -> buffer.refCnt() == 0);
    }

    private ByteBuf allocateBuffer() {
        allocatedBuffers.add(Unpooled.buffer(16));
        return allocatedBuffers.getLast();
    }
}
