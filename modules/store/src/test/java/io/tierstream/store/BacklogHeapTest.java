package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.AppendMessage.Refusal;
import io.tierstream.protocol.message.SegmentMessage.FlushStream;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.store.config.StoreConfig;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The object store is down and the journal never fills. The limit on the heap of the windows is 4 MiB. */
class BacklogHeapTest extends StoreFixture {
    private static final int SEGMENT_COUNT = 500;

    @Override
    StoreConfig getConfig() {
        return new StoreConfig(
                8 << 20, 64 << 10, 1 << 20, 1 << 20, 1 << 20, WINDOW_AGE.toNanos(), 8 << 10, 1 << 30, CONFIG.catalog());
    }

    @BeforeEach
    void startOutage() {
        createSegments(
                STREAM,
                true,
                LongStream.rangeClosed(2, SEGMENT_COUNT)
                        .mapToObj(segmentId -> new SegmentInfo(segmentId, KeyRange.ALL, 0))
                        .toArray(SegmentInfo[]::new));
        bucket.setOutage(true);
    }

    @Test
    void refusesAppendsAtTheHeapLimitUntilTheBacklogIsTiered() {
        int windowCount = 0;
        List<Refusal> refusals = List.of();
        while (refusals.isEmpty() && windowCount < 200) {
            refusals = appendWindow(windowCount++);
        }

        assertThat(refusals).isNotEmpty().allSatisfy(refusal -> {
            assertThat(refusal.failure().code()).isEqualTo(ErrorCode.THROTTLED);
            assertThat(refusal.failure().message()).contains("heap");
        });
        assertThat(windowCount)
                .as("unpacked runs reach the limit in 38 windows")
                .isGreaterThan(100);
        world.runFor(Duration.ofSeconds(4));
        assertThat(listThrottlingMessages()).singleElement().asString().contains("heap");

        bucket.setOutage(false);
        flushStream();
        world.runFor(Duration.ofSeconds(3));

        assertThat(listThrottlingMessages()).isEmpty();
        assertThat(getTotals().untieredBytes()).isZero();
        assertThat(appendWindow(windowCount)).isEmpty();
    }

    @Test
    void readsPackedWindowsBeforeAndAfterRecoveriesAndChargesThemOnce() {
        int windowCount = 60;
        for (int sequence = 0; sequence < windowCount; sequence++) {
            assertThat(appendWindow(sequence)).isEmpty();
        }
        List<String> expectedEvents = IntStream.range(0, windowCount)
                .mapToObj(sequence -> "a:" + sequence)
                .toList();
        var expectedTotals = getTotals();
        assertThat(expectedTotals.untieredBytes()).isEqualTo(expectedTotals.appendedBytes());

        for (int recoveryCount = 0; recoveryCount < 4; recoveryCount++) {
            for (int offset : List.of(0, 17, 50, windowCount - 1)) {
                TestConnection reader = connect().subscribe(SEGMENT_COUNT, offset, UNLIMITED_CREDIT);
                world.runFor(Duration.ofSeconds(1));
                assertThat(reader.getEvents()).isEqualTo(expectedEvents.subList(offset, windowCount));
            }
            assertThat(getTotals()).isEqualTo(expectedTotals);
            startNextEpoch();
            world.runFor(Duration.ofSeconds(1));
        }

        assertThat(appendWindow(windowCount)).isEmpty();
    }

    /** The periodic flush of the index is days away. */
    @Test
    void flushesTheIndexWhileItTiersABacklog() {
        for (int sequence = 0; sequence < 100; sequence++) {
            assertThat(appendWindow(sequence)).isEmpty();
        }

        bucket.setOutage(false);
        flushStream();

        assertThat(bucket.getKeys()).anyMatch(key -> key.startsWith("index/"));
    }

    /** Appends one event to each segment, closes the window, and returns the refusals. */
    private List<Refusal> appendWindow(int sequence) {
        TestConnection writer = connect().openWriter(SESSION);
        for (long segmentId = 1; segmentId <= SEGMENT_COUNT; segmentId++) {
            writer.send(
                    new Append(TestConnection.encodeBatch(segmentId, sequence + 1, 0, 0, "a:" + sequence)),
                    Duration.ZERO);
        }
        world.runUntil(() -> writer.getAnsweredBatchCount() == SEGMENT_COUNT, Duration.ofSeconds(10));
        writer.sendRequest(new FlushStream(STREAM.streamId()));
        return writer.getRefusals();
    }

    private List<String> listThrottlingMessages() {
        return node.getProblemRegistry().listProblems(1).stream()
                .filter(problem -> problem.code() == ProblemCode.APPENDS_THROTTLED)
                .map(Problem::message)
                .toList();
    }
}
