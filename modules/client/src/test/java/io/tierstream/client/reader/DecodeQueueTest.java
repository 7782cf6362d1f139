package io.tierstream.client.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.client.ReaderOptions;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.netty.NettyRuntime;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DecodeQueueTest {
    private final List<Object> handled = new ArrayList<>();
    private final List<Runnable> workerTasks = new ArrayList<>();
    private final NettyRuntime runtime = new NettyRuntime(handled::add);
    private final EventLoop loop = runtime.createLoop("test");
    private final DecodeQueue queue = new DecodeQueue(
            loop, workerTasks::add, new EventFilter(ReaderOptions.DEFAULT, Routing.ORDERED), () -> false);

    @AfterEach
    void closeRuntime() {
        runtime.close();
    }

    @Test
    void keepsTheOrderOfInputWhenWorkersFinishOutOfOrder() {
        addBlock(1, DecodeQueue.MAX_INLINE_BYTES);
        addBlock(2, DecodeQueue.MAX_INLINE_BYTES);
        addBlock(3, 10);
        runOnLoop(() -> queue.addTask(() -> handled.add("end")));

        runWorkerTask(1);
        assertThat(handled).isEmpty();
        runWorkerTask(0);

        assertThat(handled).containsExactly(1L, 2L, 3L, "end");
    }

    @Test
    void discardsAndReleasesTheInputOfALostConnection() {
        ByteBuf discarded = addBlock(1, DecodeQueue.MAX_INLINE_BYTES);
        runOnLoop(queue::clear);
        addBlock(2, 10);

        runWorkerTask(0);

        assertThat(handled).containsExactly(2L);
        assertThat(discarded.refCnt()).isZero();
    }

    private ByteBuf addBlock(long segmentId, int valueBytes) {
        byte[] record = EventRecord.encode(null, new byte[valueBytes], EventRecord.NO_EVENT_TIME, List.of());
        ByteBuf block = Unpooled.buffer();
        EventBlock.writeHeader(block, record.length, 1, segmentId, 0, 1, 0, 0);
        block.writeBytes(record);
        runOnLoop(() -> queue.addBlocks(
                block, false, decoded -> handled.add(decoded.getBlocks().get(0).segmentId())));
        return block;
    }

    private void runWorkerTask(int index) {
        workerTasks.get(index).run();
        runOnLoop(() -> {});
    }

    private void runOnLoop(Runnable task) {
        CompletableFuture.runAsync(task, loop).join();
    }
}
