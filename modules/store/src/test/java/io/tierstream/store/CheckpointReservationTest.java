package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.RestoreMessage.ListManifestStreams;
import io.tierstream.protocol.message.RestoreMessage.ManifestStreams;
import io.tierstream.protocol.message.RetentionMessage.ExpireStream;
import io.tierstream.protocol.message.SegmentMessage.ActivateSegment;
import io.tierstream.protocol.message.SegmentMessage.ReleaseHandoff;
import io.tierstream.protocol.message.SegmentMessage.SealSegment;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.CheckpointSpace;
import io.tierstream.protocol.model.Handoff;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.config.StoreConfig;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The journal space that an idle container reserves for its next checkpoint follows the growth and the removal of state. */
class CheckpointReservationTest extends StoreFixture {
    @Override
    StoreConfig getConfig() {
        return CONFIG.withCatalog(CatalogConfig.create(Duration.ofSeconds(1).toNanos(), 0, 0, 0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lowersTheReservationAfterTheRemovalOfWriterEntries(boolean streamDeleted) {
        List<WriterEntry> entries = IntStream.range(0, 5000)
                .mapToObj(index ->
                        new WriterEntry(new WriterSession("w".repeat(200) + index, 1, true), KeyRange.ALL, 1, 0))
                .toList();
        createSegments(STREAM, false, MERGED);
        connect().sendRequest(new SealSegment(ROOT, List.of(MERGED)));
        connect().sendRequest(new ActivateSegment(MERGED.segmentId(), List.of(new Handoff(ROOT, 0, entries))));
        journal.otherReservedBytes = journal.capacityBytes / 3;
        world.runFor(Duration.ofSeconds(5));
        assertThat(journal.ownReservedBytes).isGreaterThan(1_000_000);

        if (streamDeleted) {
            connect().sendRequest(new ExpireStream(STREAM.streamId(), null, MERGED.segmentId() + 1));
        } else {
            var successor = new SegmentInfo(MERGED.segmentId() + 1, KeyRange.ALL, 1);
            connect().sendRequest(new SealSegment(MERGED.segmentId(), List.of(successor)));
            connect().sendRequest(new ReleaseHandoff(MERGED.segmentId()));
        }
        world.runFor(Duration.ofSeconds(5));

        assertThat(journal.ownReservedBytes).isLessThan(10_000);
    }

    /** Each writer id and key is in the next checkpoint at least once. */
    @ParameterizedTest
    @CsvSource({"200, 0", "0, 500"})
    void reservesSpaceForTheWriterEntriesOfAppends(int writerIdLength, int keyLength) {
        int writerCount = 200;
        for (int index = 0; index < writerCount; index++) {
            var session = new WriterSession("w".repeat(writerIdLength) + index, 1, true);
            assertThat(connect().openWriter(session).append(ROOT, "k".repeat(keyLength) + "a:1"))
                    .isNull();
            assertThat(journal.ownReservedBytes).isGreaterThan((index + 1L) * (writerIdLength + keyLength));
        }

        startNextEpoch();
        flushStream();

        assertThat(journal.ownReservedBytes).isGreaterThan((long) writerCount * (writerIdLength + keyLength));
    }

    @Test
    void reservesSpaceForTheRecordsOfAnEarlierOwner() {
        createSegmentsWithLongBoundaries(100, 300);
        world.runFor(Duration.ofSeconds(1));
        createSegmentsWithLongBoundaries(300, 500);

        startNextEpoch();
        connect().openWriter(SESSION).append(ROOT, "a:1");

        assertThat(journal.ownReservedBytes).isGreaterThan(400_000);
    }

    /**
     * A page states the session once, while the estimate counts it for each entry. With the larger state, the new entries
     * are less than an eighth of the checkpoint, but their estimate alone exceeds the limit.
     */
    @ParameterizedTest
    @CsvSource({"400, false", "2000, true"})
    void lowersTheReservationToTheMeasuredSizeOfNewWriterEntries(int otherSegmentCount, boolean nearLimit) {
        SegmentInfo[] segments = IntStream.range(100, 500)
                .mapToObj(index -> new SegmentInfo(index, KeyRange.ALL, 0))
                .toArray(SegmentInfo[]::new);
        // A large checkpoint defers the next periodic one.
        createSegmentsWithLongBoundaries(500, 500 + otherSegmentCount);
        createSegments(STREAM, true, segments);
        TestConnection writer = connect().openWriter(new WriterSession("w".repeat(200), 1, true));
        for (SegmentInfo segment : segments) {
            assertThat(writer.append(segment.segmentId(), "a:1")).isNull();
        }
        flushStream();
        long estimatedBytes = journal.ownReservedBytes;

        long limitBytes = journal.capacityBytes / 100 * CheckpointSpace.MAX_PERCENT;
        journal.otherReservedBytes = nearLimit ? limitBytes - estimatedBytes + 10_000 : journal.capacityBytes / 3;
        world.runFor(Duration.ofSeconds(5));

        assertThat(journal.ownReservedBytes).isLessThan(estimatedBytes - 50_000);
    }

    private void createSegmentsWithLongBoundaries(int firstId, int endId) {
        createSegments(
                STREAM,
                false,
                IntStream.range(firstId, endId)
                        .mapToObj(index ->
                                new SegmentInfo(index, new KeyRange(Bytes.ofUtf8(index + "x".repeat(1000)), null), 0))
                        .toArray(SegmentInfo[]::new));
    }

    @Test
    void refusesTheStepsOfARestoreWhoseCheckpointsFillTheJournal() {
        var request = new ListManifestStreams(0, 0);
        journal.capacityBytes = 128 << 20;
        journal.freeBytes = journal.capacityBytes / 20;
        assertThat(connect().sendRequest(request)).isInstanceOf(ManifestStreams.class);

        journal.freeBytes = journal.capacityBytes / 4;
        journal.otherReservedBytes = journal.capacityBytes - journal.freeBytes;

        assertThat(connect().sendRequest(request).toString()).contains("INVALID_ARGUMENT", "journal.capacity");
    }

    @Test
    void lowersTheReservationAfterTheDeletionOfAStreamWithLongBoundaries() {
        createSegmentsWithLongBoundaries(100, 300);
        journal.otherReservedBytes = journal.capacityBytes / 3;
        world.runFor(Duration.ofSeconds(5));
        assertThat(journal.ownReservedBytes).isGreaterThan(200_000);

        connect().sendRequest(new ExpireStream(STREAM.streamId(), null, 300));
        world.runFor(Duration.ofSeconds(5));

        assertThat(journal.ownReservedBytes).isLessThan(10_000);
    }
}
