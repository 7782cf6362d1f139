package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.RestoreMessage.ListManifestStreams;
import io.tierstream.protocol.message.RestoreMessage.ManifestStreams;
import io.tierstream.protocol.message.RetentionMessage.ExpireStream;
import io.tierstream.protocol.message.SegmentMessage.ActivateSegment;
import io.tierstream.protocol.message.SegmentMessage.ReleaseHandoff;
import io.tierstream.protocol.message.SegmentMessage.SealSegment;
import io.tierstream.protocol.model.Bytes;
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
import org.junit.jupiter.params.provider.ValueSource;

/** The journal space that an idle container reserves for its next checkpoint follows the removal of state. */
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
        createSegments(
                STREAM,
                false,
                IntStream.range(100, 300)
                        .mapToObj(index ->
                                new SegmentInfo(index, new KeyRange(Bytes.ofUtf8(index + "x".repeat(1000)), null), 0))
                        .toArray(SegmentInfo[]::new));
        journal.otherReservedBytes = journal.capacityBytes / 3;
        world.runFor(Duration.ofSeconds(5));
        assertThat(journal.ownReservedBytes).isGreaterThan(200_000);

        connect().sendRequest(new ExpireStream(STREAM.streamId(), null, 300));
        world.runFor(Duration.ofSeconds(5));

        assertThat(journal.ownReservedBytes).isLessThan(10_000);
    }
}
