package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.ExpectedFailure;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A page of writer entries ends after 128 items, so it holds three segments of 62 writers, but two of 63. */
class WriterPageReservationTest extends StoreFixture {
    private static final int SEGMENT_COUNT = 60;

    @Override
    StoreConfig getConfig() {
        return new StoreConfig(
                8 << 20, 64 << 10, 1 << 20, 1 << 20, 1 << 20, WINDOW_AGE.toNanos(), 8 << 10, 1 << 30, CONFIG.catalog());
    }

    @Test
    void reservesTheGrowthOfACheckpointBelowAPageBoundary() {
        checkReservationOfLastWriter(62);
    }

    @Test
    @ExpectedFailure(bug = "page-boundary-inflates-checkpoint", message = "the measured checkpoint")
    void reservesTheGrowthOfACheckpointAtAPageBoundary() {
        checkReservationOfLastWriter(63);
    }

    private void checkReservationOfLastWriter(int writerCount) {
        createSegments(
                STREAM,
                true,
                LongStream.rangeClosed(2, SEGMENT_COUNT)
                        .mapToObj(segmentId -> new SegmentInfo(segmentId, KeyRange.ALL, 0))
                        .toArray(SegmentInfo[]::new));
        for (int writerNumber = 1; writerNumber < writerCount; writerNumber++) {
            appendToAllSegments(writerNumber);
        }
        writeCheckpoint();

        appendToAllSegments(writerCount);
        long reservedBytes = journal.ownReservedBytes;
        writeCheckpoint();

        assertThat(journal.ownReservedBytes).as("the measured checkpoint").isLessThanOrEqualTo(reservedBytes);
    }

    private void appendToAllSegments(int writerNumber) {
        TestConnection writer = connect().openWriter(new WriterSession("w".repeat(240) + writerNumber, 1, true));
        for (long segmentId = 1; segmentId <= SEGMENT_COUNT; segmentId++) {
            writer.send(new Append(TestConnection.encodeBatch(segmentId, 1, 0, 0, "a:1")), Duration.ZERO);
        }
        world.runUntil(() -> writer.getAnsweredBatchCount() == SEGMENT_COUNT, Duration.ofSeconds(10));
        assertThat(writer.getRefusals()).isEmpty();
    }

    private void writeCheckpoint() {
        flushStream();
        long endIndex = journal.getEndIndex();
        journal.requestTruncation(endIndex);
        world.runUntil(() -> journal.truncationIndex >= endIndex, Duration.ofSeconds(10));
    }
}
