package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.SegmentMessage.ActivateSegment;
import io.tierstream.protocol.message.SegmentMessage.GetHandoffPage;
import io.tierstream.protocol.message.SegmentMessage.SealSegment;
import io.tierstream.protocol.message.SegmentMessage.SegmentSealed;
import io.tierstream.protocol.message.SegmentMessage.WriteCheckpoint;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Handoff;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.store.config.StoreConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checkpoints and handoffs of a segment whose writer entries take many pages. */
class ManyWritersTest extends StoreFixture {
    private static final int WRITER_COUNT = 20_000;
    private static final long SEGMENT_ID = MERGED.segmentId();

    @Override
    StoreConfig getConfig() {
        return StoreConfig.createDefault(256 << 20);
    }

    @Test
    void checkpointEntersTheLogInSmallSteps() {
        activateSegment(0, 0);
        appendEvents(connect().openWriter(SESSION), 0, 4);
        long startBytes = journal.getWrittenBytes();
        long[] writtenBytes = {startBytes};
        List<Long> stepBytes = new ArrayList<>();

        TestConnection connection = connect();
        connection.send(new Request(1, new WriteCheckpoint()), Duration.ZERO);
        world.runUntil(
                () -> {
                    stepBytes.add(journal.getWrittenBytes() - writtenBytes[0]);
                    writtenBytes[0] = journal.getWrittenBytes();
                    return connection.findResult() != null;
                },
                Duration.ofSeconds(1));

        assertThat(connection.findResult()).isEqualTo(new Success());
        assertThat(writtenBytes[0] - startBytes).isGreaterThan(20L * WRITER_COUNT);
        assertThat(stepBytes).allMatch(byteCount -> byteCount < 64 << 10);
    }

    /** The checkpoint takes about as long as the first 180 appends. */
    @ParameterizedTest
    @ValueSource(ints = {1, 60, 120, 178, 181})
    void storesResentEventsOnceAfterAFailoverDuringACheckpoint(int appendCount) {
        activateSegment(0, 0);
        List<TestConnection> writers = IntStream.range(0, appendCount)
                .mapToObj(index -> connect().openWriter(createSession(index, 0)))
                .toList();
        List<String> events = IntStream.range(0, appendCount)
                .mapToObj(index -> "new-" + index + ":6")
                .toList();
        journal.requestTruncation(journal.getEndIndex());
        for (int index = 0; index < appendCount; index++) {
            var append = new Append(TestConnection.encodeBatch(SEGMENT_ID, 1, 0, 0, events.get(index)));
            writers.get(index).send(append, Duration.ofNanos(250_000));
        }

        startNextEpoch();

        for (int index = 0; index < appendCount; index++) {
            TestConnection writer = connect().openWriter(createSession(index, 0));
            assertThat(writer.append(SEGMENT_ID, "key-" + index + ":5", events.get(index)))
                    .isNull();
        }
        assertThat(readEvents(SEGMENT_ID)).containsExactlyInAnyOrderElementsOf(events);
        assertThat(collectWriterIds(false)).hasSize(WRITER_COUNT).doesNotHaveDuplicates();
    }

    @Test
    void recoversWritersThatAppendedWhileTheCheckpointWasWritten() {
        activateSegment(0, 0);
        int firstIndex = journal.getEndIndex();
        List<TestConnection> writers = IntStream.range(0, 200)
                .mapToObj(index -> connect().openWriter(createSession(index, 0)))
                .toList();
        List<String> events = new ArrayList<>();

        journal.requestTruncation(firstIndex);
        for (int index = 0; index < writers.size(); index++) {
            events.add("new-" + index + ":6");
            var append = new Append(TestConnection.encodeBatch(SEGMENT_ID, 1, 0, 0, events.getLast()));
            writers.get(index).send(append, Duration.ofNanos(250_000));
        }
        world.runFor(Duration.ofSeconds(1));
        assertThat(journal.truncationIndex).isGreaterThanOrEqualTo(firstIndex);
        startNextEpoch();

        for (int index = 0; index < writers.size(); index++) {
            assertThat(connect()
                            .openWriter(createSession(index, 0))
                            .append(SEGMENT_ID, "key-" + index + ":5", events.get(index)))
                    .isNull();
        }
        assertThat(readEvents(SEGMENT_ID)).containsExactlyInAnyOrderElementsOf(events);
        assertThat(collectWriterIds(false)).hasSize(WRITER_COUNT).doesNotHaveDuplicates();
    }

    @Test
    void recoversTheHorizonOfEntriesThatExpiredBeforeTheirPageWasWritten() {
        // The entries are not due yet when the checkpoint takes its snapshot.
        activateSegment(10, 10_000 - 200);
        int firstIndex = journal.getEndIndex();
        journal.requestTruncation(firstIndex);
        world.runFor(Duration.ofNanos(200_000));
        node.pause();
        world.runFor(Duration.ofSeconds(3));
        node.resume();
        world.runFor(Duration.ofSeconds(1));
        assertThat(journal.truncationIndex).isGreaterThanOrEqualTo(firstIndex);

        startNextEpoch();

        assertThat(connect()
                        .openWriter(createSession(WRITER_COUNT, 10))
                        .useStamp(7)
                        .append(SEGMENT_ID, "a:5"))
                .isEqualTo(ErrorCode.BATCH_EXPIRED);
    }

    @Test
    void recoversAllWritersAfterAnIncompleteCheckpoint() {
        activateSegment(0, 0);
        int firstIndex = journal.getEndIndex();
        journal.requestTruncation(firstIndex);
        world.runUntil(() -> journal.getEndIndex() > firstIndex + 3, Duration.ofSeconds(1));

        startNextEpoch();

        assertThat(journal.truncationIndex).isLessThan(firstIndex);
        assertThat(collectWriterIds(false)).hasSize(WRITER_COUNT).doesNotHaveDuplicates();
    }

    @Test
    void anotherOwnerContinuesAHandoffAtAnyPage() {
        activateSegment(0, 0);

        assertThat(collectWriterIds(true)).hasSize(WRITER_COUNT).doesNotHaveDuplicates();
    }

    private void activateSegment(int windowSeconds, long idleMillis) {
        List<WriterEntry> entries = IntStream.range(0, WRITER_COUNT)
                .mapToObj(index -> new WriterEntry(
                        createSession(index, windowSeconds),
                        KeyRange.ofKey(Bytes.ofUtf8("key-" + index)),
                        5,
                        idleMillis,
                        windowSeconds == 0 ? 0 : 7))
                .toList();
        createSegments(STREAM, false, MERGED);
        connect().sendRequest(new ActivateSegment(SEGMENT_ID, List.of(new Handoff(ROOT, 0, entries))));
    }

    /** Seals the segment, and returns the writer id of each entry of its handoff. */
    private List<String> collectWriterIds(boolean failsOverBetweenPages) {
        List<String> writerIds = new ArrayList<>();
        var page = (SegmentSealed) connect().sendRequest(new SealSegment(SEGMENT_ID, List.of(LEFT, RIGHT)));
        while (true) {
            assertThat(page.handoff().writerEntries()).hasSizeLessThan(WRITER_COUNT / 4);
            page.handoff()
                    .writerEntries()
                    .forEach(entry -> writerIds.add(entry.session().writerId()));
            if (page.nextHash() == null) {
                return writerIds;
            }
            if (failsOverBetweenPages) {
                startNextEpoch();
            }
            page = (SegmentSealed) connect().sendRequest(new GetHandoffPage(SEGMENT_ID, page.nextHash()));
        }
    }

    private static WriterSession createSession(int index, int windowSeconds) {
        return new WriterSession("writer-" + index, windowSeconds == 0 ? 1 : 0, false, windowSeconds);
    }
}
