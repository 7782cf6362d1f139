package io.tierstream.client.reader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadMemoryTest {
    private static final long TARGET_BYTES = 100;

    private final Deque<Runnable> loopTasks = new ArrayDeque<>();
    private final ReadMemory memory = new ReadMemory(TARGET_BYTES);
    private final List<String> startedSlices = new ArrayList<>();
    private final ReadMemory.Share first = openShare();
    private final ReadMemory.Share second = openShare();
    private final ReadMemory.Share third = openShare();

    @Test
    void delaysDecodingUntilAnotherReaderFreesItsEvents() {
        first.addQueuedBytes(TARGET_BYTES);
        decodeSlice(second, "second");
        runLoopTasks();
        assertThat(startedSlices).isEmpty();
        assertThat(first.isDelayingOthers()).isTrue();
        assertThat(second.isDelayingOthers()).isFalse();
        assertThat(third.isDelayingOthers()).isFalse();

        first.addQueuedBytes(-1);
        runLoopTasks();
        assertThat(startedSlices).containsExactly("second");
    }

    @Test
    void startsFetchesInArrivalOrder() {
        fetchSlice(first, "first");
        fetchSlice(second, "second");
        first.releaseReader();
        fetchSlice(third, "third");
        runLoopTasks();
        assertThat(startedSlices).containsExactly("first", "second");

        assertThat(second.tryStartDecoding(TARGET_BYTES, 1, () -> {})).isTrue();
        runLoopTasks();
        assertThat(startedSlices).endsWith("third");
    }

    @Test
    void passesTheTurnOfAClosedReaderOn() {
        fetchSlice(first, "first");
        assertThat(second.tryStartFetch(TARGET_BYTES, () -> {})).isFalse();
        fetchSlice(third, "third");
        first.releaseReader();
        second.releaseReader();
        runLoopTasks();
        assertThat(startedSlices).containsExactly("first", "third");
        assertThat(memory.countWaitingSlices()).isZero();
    }

    @Test
    void reportsTheLimitOfAllReadersTogether() {
        first.addQueuedBytes(TARGET_BYTES);
        second.addQueuedBytes(TARGET_BYTES);
        assertThat(memory.isOverLimit()).isFalse();
        third.addQueuedBytes(1);
        assertThat(memory.isOverLimit()).isTrue();
    }

    @Test
    void dividesTheTailWindowAmongOpenReaders() {
        var large = new ReadMemory(64 << 20);
        ReadMemory.Share earlier = large.openShare(loopTasks::add, Runnable::run);
        ReadMemory.Share later = large.openShare(loopTasks::add, Runnable::run);
        assertThat(earlier.computeTailWindowBytes()).isEqualTo(16 << 20);
        assertThat(later.computeTailWindowBytes()).isEqualTo(8 << 20);
        assertThat(earlier.computeTailWindowBytes()).isEqualTo(8 << 20);
        later.releaseReader();
        assertThat(earlier.computeTailWindowBytes()).isEqualTo(16 << 20);
    }

    @Test
    void stopsTheWorkersUntilTheLoopHasReceivedTheirResults() {
        for (int index = 0; index < 100; index++) {
            (index % 2 == 0 ? first : second).execute(() -> startedSlices.add("task"));
        }
        assertThat(startedSlices).hasSize(32);
        runLoopTasks();
        assertThat(startedSlices).hasSize(100);
    }

    private ReadMemory.Share openShare() {
        return memory.openShare(loopTasks::add, Runnable::run);
    }

    private void fetchSlice(ReadMemory.Share share, String name) {
        if (share.tryStartFetch(TARGET_BYTES, () -> fetchSlice(share, name))) {
            startedSlices.add(name);
        }
    }

    private void decodeSlice(ReadMemory.Share share, String name) {
        if (share.tryStartDecoding(0, TARGET_BYTES, () -> decodeSlice(share, name))) {
            startedSlices.add(name);
        }
    }

    private void runLoopTasks() {
        while (!loopTasks.isEmpty()) {
            loopTasks.remove().run();
        }
    }
}
