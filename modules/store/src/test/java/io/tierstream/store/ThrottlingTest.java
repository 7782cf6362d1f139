package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.AppendMessage.BatchPaced;
import io.tierstream.protocol.message.SegmentMessage.GetLoad;
import io.tierstream.protocol.message.SegmentMessage.GetSegmentTails;
import io.tierstream.protocol.message.SegmentMessage.GetTailsAfterTime;
import io.tierstream.protocol.message.SegmentMessage.LoadReport;
import io.tierstream.protocol.message.SegmentMessage.SegmentTails;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.testkit.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ThrottlingTest extends StoreFixture {
    /** About 220 KB. */
    private static final String[] LARGE_BATCH = IntStream.rangeClosed(1, 100)
            .mapToObj(sequence -> "a".repeat(1000) + ":" + sequence)
            .toArray(String[]::new);

    @Test
    void admitsAnOversizedBatchBesideSteadyAppendsOnceTheEarlierWindowsAreTiered() {
        TestConnection steady = connect().openWriter(new WriterSession("steady", 1, false));
        TestConnection writer = connect().openWriter(SESSION);
        journal.capacityBytes = 1_000_000;
        journal.freeBytes = 600_000;
        assertThat(steady.append(ROOT, "b:1")).isNull();
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(writer.append(ROOT, LARGE_BATCH)).isEqualTo(ErrorCode.THROTTLED);
        }

        flushStream();
        assertThat(steady.append(ROOT, "b:2")).isNull();

        assertThat(writer.append(ROOT, LARGE_BATCH)).isEqualTo(ErrorCode.THROTTLED);
        assertThat(writer.append(ROOT, LARGE_BATCH)).isNull();
    }

    @Test
    void reportsAFullLoopWhileItHoldsBackASurgeForLackOfCpu() {
        var other = new SegmentInfo(9, KeyRange.ALL, 0);
        createSegments(new StreamInfo(2, "other", StreamConfig.DEFAULT, 0), true, other);
        world.runFor(Duration.ofSeconds(6));
        assertThat(connect().openWriter(SESSION).append(other.segmentId(), "a:1"))
                .isNull();
        node.setCpuPercent(81);
        TestConnection writer = connect().openWriter(SESSION);

        appendEvents(writer, 0, 80);

        assertThat(fetchCpuPercent()).isEqualTo(100);
        world.runFor(Duration.ofSeconds(1));
        assertThat(fetchCpuPercent()).isEqualTo(81);
    }

    private int fetchCpuPercent() {
        return ((LoadReport) connect().sendRequest(new GetLoad())).cpuPercent();
    }

    @Test
    void fullJournalLogsBoundsOnAppendTimesAtDoublingIntervals() {
        appendEvents(connect().openWriter(SESSION), 0, 4);
        journal.capacityBytes = 1_000_000;
        journal.freeBytes = 10_000;
        EventLoop loop = world.startProcess("reader").createEventLoop();
        List<Integer> answeredSeconds = new ArrayList<>();
        for (int second = 0; second < 40; second++) {
            world.runFor(Duration.ofSeconds(1));
            if (connect().sendRequest(new GetTailsAfterTime(List.of(ROOT), loop.getWallTimeMicros()))
                    instanceof SegmentTails) {
                answeredSeconds.add(second);
            }
        }

        assertThat(answeredSeconds).startsWith(0, 1).hasSizeBetween(5, 7);
    }

    /** A Kafka partition delivers no later event until each of its idle segments has such a bound. */
    @Test
    @ExpectedFailure(bug = "full-journal-delays-kafka-partition", message = "the longest wait for a bound")
    void fullJournalBoundsAppendTimesWithinSeconds() {
        appendEvents(connect().openWriter(SESSION), 0, 4);
        journal.capacityBytes = 1_000_000;
        journal.freeBytes = 10_000;
        EventLoop loop = world.startProcess("reader").createEventLoop();
        int answeredSecond = 0;
        for (int second = 0; second < 40; second++) {
            world.runFor(Duration.ofSeconds(1));
            if (connect().sendRequest(new GetTailsAfterTime(List.of(ROOT), loop.getWallTimeMicros()))
                    instanceof SegmentTails) {
                answeredSecond = second;
            }
            assertThat(second - answeredSecond)
                    .as("the longest wait for a bound")
                    .isLessThanOrEqualTo(5);
        }
    }

    @Test
    void delaysWritersBeforeItRefusesThem() {
        TestConnection writer = connect().openWriter(SESSION);
        journal.capacityBytes = 1_000_000;
        journal.freeBytes = 400_000;
        appendEvents(writer, 0, 40);
        assertThat(writer.received.getMessages(BatchPaced.class)).isEmpty();

        // The share of 15 KB allows about 4 KB/s, and this writer ignores delays and sends 18 KB/s.
        journal.freeBytes = 250_000;
        appendEvents(writer, 40, 16);
        List<Integer> delays = writer.received.getMessages(BatchPaced.class).stream()
                .map(BatchPaced::delayMicros)
                .toList();
        assertThat(delays).hasSize(4).isSorted().allMatch(delay -> delay > 100_000 && delay <= 1_000_000);
        assertThat(IntStream.range(0, 8).mapToObj(index -> writer.append(ROOT, "a".repeat(400) + ":" + (100 + index))))
                .contains(ErrorCode.THROTTLED);

        world.runFor(Duration.ofSeconds(1));
        assertThat(writer.append(ROOT, "a:200")).isNull();
    }

    @Test
    void admitsABatchBeyondItsShareOnlyIfItLeavesTheFinalReserve() {
        TestConnection writer = connect().openWriter(SESSION);
        journal.capacityBytes = 1_000_000;

        journal.freeBytes = 250_000;
        for (int attempt = 0; attempt < 4; attempt++) {
            assertThat(writer.append(ROOT, LARGE_BATCH)).isEqualTo(ErrorCode.THROTTLED);
        }
        journal.freeBytes = 350_000;
        assertThat(writer.append(ROOT, LARGE_BATCH)).isEqualTo(ErrorCode.THROTTLED);
        assertThat(writer.append(ROOT, LARGE_BATCH)).isNull();
        assertThat(journal.ownReservedBytes).isLessThan(100_000);
    }

    @Test
    void refusesAnOversizedBatchWhoseSpaceAnotherLogHasReserved() {
        TestConnection writer = connect().openWriter(SESSION);
        journal.capacityBytes = 1_000_000;
        journal.freeBytes = 450_000;
        assertThat(writer.append(ROOT, LARGE_BATCH)).isEqualTo(ErrorCode.THROTTLED);
        assertThat(journal.ownReservedBytes).isGreaterThan(200_000);

        journal.otherReservedBytes = journal.ownReservedBytes;

        assertThat(writer.append(ROOT, LARGE_BATCH)).isEqualTo(ErrorCode.THROTTLED);
        assertThat(journal.ownReservedBytes).isLessThan(100_000);
    }

    @Test
    void releasesTheReservationOfABatchThatIsNotRetried() {
        journal.capacityBytes = 1_000_000;
        journal.freeBytes = 450_000;
        connect().openWriter(SESSION).append(ROOT, LARGE_BATCH);

        world.runFor(Duration.ofSeconds(3));

        assertThat(journal.ownReservedBytes).isLessThan(100_000);
    }

    @Test
    void reportsTailsWithoutAWriteWhenTheJournalIsFull() {
        connect().openWriter(SESSION).append(ROOT, "a:1");
        journal.freeBytes = 0;
        int endIndex = journal.getEndIndex();

        assertThat(connect().sendRequest(new GetSegmentTails(List.of(ROOT)))).isInstanceOf(SegmentTails.class);
        assertThat(journal.getEndIndex()).isEqualTo(endIndex);
    }
}
