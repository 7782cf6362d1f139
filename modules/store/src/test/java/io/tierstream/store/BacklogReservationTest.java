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
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The chunk commits that follow an outage of the object store fit in the journal space that was kept free for them. */
class BacklogReservationTest extends StoreFixture {
    private static final int SEGMENT_COUNT = 500;

    /** Has no periodic checkpoints. */
    @Override
    StoreConfig getConfig() {
        return new StoreConfig(
                8 << 20, 64 << 10, 1 << 20, 1 << 20, 1 << 20, WINDOW_AGE.toNanos(), 8 << 10, 1 << 30, CONFIG.catalog());
    }

    @BeforeEach
    void startOutage() {
        journal.capacityBytes = 16 << 20;
        journal.freeBytes = journal.capacityBytes;
        createSegments(
                STREAM,
                true,
                LongStream.rangeClosed(2, SEGMENT_COUNT)
                        .mapToObj(segmentId -> new SegmentInfo(segmentId, KeyRange.ALL, 0))
                        .toArray(SegmentInfo[]::new));
        bucket.setOutage(true);
    }

    @Test
    void refusesAppendsAtTheReservationLimitUntilTheBacklogIsTiered() {
        int windowCount = 0;
        List<Refusal> refusals = List.of();
        while (refusals.isEmpty()) {
            refusals = appendWindow(windowCount++, SEGMENT_COUNT);
            assertThat(journal.ownReservedBytes).isLessThan(journal.capacityBytes / 3);
        }

        assertThat(journal.ownReservedBytes).isGreaterThan(journal.capacityBytes / 4);
        assertThat(refusals).allMatch(refusal -> refusal.failure().code() == ErrorCode.THROTTLED);
        world.runFor(Duration.ofSeconds(4));
        assertThat(listThrottlingMessages()).singleElement().asString().contains("journal.capacity");

        bucket.setOutage(false);
        flushStream();
        world.runFor(Duration.ofSeconds(3));

        assertThat(listThrottlingMessages()).isEmpty();
        assertThat(appendWindow(windowCount, SEGMENT_COUNT)).isEmpty();
    }

    @Test
    void admitsABacklogOfFewSlicesWhileCheckpointsAreAtTheirLimit() {
        journal.otherReservedBytes = journal.capacityBytes / 3;

        for (int sequence = 0; sequence < 20; sequence++) {
            assertThat(appendWindow(sequence, 5)).isEmpty();
        }
    }

    @Test
    void commitsSlicesWithScatteredEventTimesWithinTheReservation() {
        TestConnection writer = connect().openWriter(SESSION);
        writer.eventTimeFunction = sequence -> TimeUnit.DAYS.toMicros(20_000 + sequence);
        String[] events = IntStream.range(0, 32).mapToObj(index -> "a:" + index).toArray(String[]::new);
        for (long segmentId = 1; segmentId <= SEGMENT_COUNT; segmentId++) {
            assertThat(writer.append(segmentId, events)).isNull();
        }
        long reservedBytes = journal.ownReservedBytes;
        long writtenBytes = journal.getWrittenBytes();
        journal.freeBytes = reservedBytes + journal.capacityBytes / 100 * 8;

        bucket.setOutage(false);
        flushStream();

        assertThat(journal.getWrittenBytes() - writtenBytes + journal.ownReservedBytes)
                .as("the chunk commits and the next checkpoint")
                .isLessThanOrEqualTo(reservedBytes + journal.capacityBytes / 100);
    }

    /** Appends one event to each of {@code segmentCount} segments, closes the window, and returns the refusals. */
    private List<Refusal> appendWindow(int sequence, int segmentCount) {
        TestConnection writer = connect().openWriter(SESSION);
        for (long segmentId = 1; segmentId <= segmentCount; segmentId++) {
            writer.send(
                    new Append(TestConnection.encodeBatch(segmentId, sequence + 1, 0, 0, "a:" + sequence)),
                    Duration.ZERO);
        }
        world.runUntil(() -> writer.getAnsweredBatchCount() == segmentCount, Duration.ofSeconds(10));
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
