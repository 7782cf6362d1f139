package io.tierstream.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.netty.NettyRuntime;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReadMemoryTest {
    private static final long SLICE_BYTES = 30 << 20;

    private final List<Throwable> fatalErrors = new ArrayList<>();
    private final NettyRuntime runtime = new NettyRuntime(fatalErrors::add);
    private final EventLoop loop = runtime.createLoop("test");
    private final List<Runnable> startedTasks = new ArrayList<>();
    private final ReadMemory memory = new ReadMemory(loop, startedTasks::add, 2 * SLICE_BYTES - 1);
    private final List<TierstreamException> refusals = new ArrayList<>();

    @AfterEach
    void closeRuntime() {
        runtime.close();
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void delaysASliceUntilAnotherReaderFreesMemory() {
        var stalled = memory.openShare(true, false, refusals::add);
        var waiting = memory.openShare(true, false, refusals::add);
        assertThat(waiting.getBufferBytes()).isLessThan(stalled.getBufferBytes());
        stalled.addQueuedBytes(2 * SLICE_BYTES);
        waiting.executeSlice(() -> {}, SLICE_BYTES);
        assertThat(startedTasks).isEmpty();
        stalled.close();
        assertThat(startedTasks).hasSize(1);
    }

    @Test
    void refusesReadersBeyondTheQueueAndStillRunsTheirTasks() {
        List<ReadMemory.Share> shares = Stream.generate(() -> memory.openShare(true, false, refusals::add))
                .limit(12)
                .toList();
        shares.forEach(share -> share.executeSlice(() -> {}, SLICE_BYTES));
        CompletableFuture.runAsync(() -> {}, loop).join();
        assertThat(startedTasks).hasSize(2);
        assertThat(refusals).hasSize(2).allMatch(error -> error.getCode() == ErrorCode.THROTTLED);
        shares.forEach(ReadMemory.Share::close);
        assertThat(startedTasks).hasSize(12);
    }
}
