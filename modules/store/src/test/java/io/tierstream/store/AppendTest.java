package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.AppendMessage.Refusal;
import io.tierstream.protocol.message.AppendMessage.SegmentReady;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.ReadMessage.SegmentEnd;
import io.tierstream.protocol.message.SegmentMessage.ActivateSegment;
import io.tierstream.protocol.message.SegmentMessage.GetLoad;
import io.tierstream.protocol.message.SegmentMessage.GetSegmentTails;
import io.tierstream.protocol.message.SegmentMessage.LoadReport;
import io.tierstream.protocol.message.SegmentMessage.SealSegment;
import io.tierstream.protocol.message.SegmentMessage.SegmentLoad;
import io.tierstream.protocol.message.SegmentMessage.UpdateStream;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.WriterSession;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AppendTest extends StoreFixture {
    @Test
    void revealsNothingBeforeCommit() {
        TestConnection writer = connect().openWriter(SESSION);
        TestConnection reader = connect().subscribe(ROOT, 0, UNLIMITED_CREDIT);
        TestConnection admin = connect();
        journal.holdCommits();

        writer.append(ROOT, "a:1");
        writer.append(ROOT, "a:1");
        admin.sendRequest(new SealSegment(ROOT, List.of(MERGED)));
        writer.append(ROOT, "a:2");

        assertThat(writer.received.getMessages()).isEmpty();
        assertThat(reader.received.getMessages()).isEmpty();
        assertThat(admin.findResult()).isNull();
        journal.releaseCommits();
        world.runFor(Duration.ofSeconds(1));
        assertThat(writer.getAnsweredBatchCount()).isEqualTo(3);
        assertThat(writer.getRefusals()).extracting(Refusal::batchNumber).containsExactly(2L);
        assertThat(reader.getEvents()).containsExactly("a:1");
        assertThat(reader.received.getMessages().getLast()).isEqualTo(new SegmentEnd(ROOT, 1, List.of(MERGED)));
    }

    @Test
    void fencedOwnerReportsNoTail() {
        TestConnection admin = connect();
        journal.holdCommits();
        assertThat(admin.sendRequest(new GetSegmentTails(List.of(ROOT)))).isNull();

        journal.fenceOwner();
        world.runFor(Duration.ofSeconds(1));

        assertThat(admin.findResult()).isNull();
        assertThat(admin.received.isClosed()).isTrue();
    }

    @Test
    void sealedSegmentRefusesAppendsAndNamesSuccessors() {
        scale(List.of(ROOT), LEFT, RIGHT);
        createSegments(STREAM, true, new SegmentInfo(ROOT, KeyRange.ALL, 0));
        connect().sendRequest(new ActivateSegment(ROOT, List.of()));
        startNextEpoch();
        TestConnection writer = connect().openWriter(SESSION);

        assertThat(writer.append(ROOT, "a:1")).isEqualTo(ErrorCode.SEGMENT_SEALED);
        assertThat(writer.getRefusals().getFirst().successors()).containsExactly(LEFT, RIGHT);
    }

    @Test
    void pendingSegmentRefusesAppendsThenNotifiesTheWriter() {
        createSegments(STREAM, false, MERGED);
        TestConnection writer = connect().openWriter(SESSION);
        assertThat(writer.append(MERGED.segmentId(), "a:1")).isEqualTo(ErrorCode.SEGMENT_NOT_READY);

        scale(List.of(ROOT), MERGED);

        assertThat(writer.received.getMessages().getLast()).isEqualTo(new SegmentReady(MERGED.segmentId()));
        assertThat(writer.append(MERGED.segmentId(), "a:1")).isNull();
    }

    @Test
    void refusesKeyOutsideTheSegmentWithoutStoringPartOfTheBatch() {
        scale(List.of(ROOT), LEFT, RIGHT);

        assertThat(connect().openWriter(SESSION).append(LEFT.segmentId(), "a:1", "m:2"))
                .isEqualTo(ErrorCode.INVALID_ARGUMENT);
        assertThat(readEvents(LEFT.segmentId())).isEmpty();
    }

    @Test
    void malformedRequestClosesOnlyItsConnection() {
        TestConnection writer = connect().openWriter(SESSION);
        ByteBuf batches = TestConnection.encodeBatch(ROOT, 1, 0, 0, "a:1").writeBytes(new byte[5]);

        writer.send(new Append(batches));

        assertThat(writer.received.getMessages(Failure.class))
                .extracting(Failure::code)
                .containsExactly(ErrorCode.INVALID_ARGUMENT);
        assertThat(writer.received.isClosed()).isTrue();
        assertThat(connect().openWriter(SESSION).append(ROOT, "b:2")).isNull();
        assertThat(readEvents(ROOT)).containsExactly("b:2");
    }

    @Test
    void throttlesLowerPrioritiesFirstAndRecovers() {
        var dispatch = new StreamInfo(2, "dispatch", new StreamConfig(Routing.HASHED, 1000, 0, Priority.HIGH), 0);
        createSegments(dispatch, true, new SegmentInfo(9, KeyRange.ALL, 0));
        TestConnection writer = connect().openWriter(SESSION);

        journal.freeBytes = InMemoryJournal.CAPACITY_BYTES * 15 / 100;
        assertThat(writer.append(ROOT, "a:1")).isEqualTo(ErrorCode.THROTTLED);
        assertThat(writer.append(9, "a:1")).isNull();
        journal.freeBytes = InMemoryJournal.CAPACITY_BYTES * 5 / 100;
        assertThat(writer.append(9, "a:2")).isEqualTo(ErrorCode.THROTTLED);
        journal.freeBytes = InMemoryJournal.CAPACITY_BYTES;

        assertThat(writer.append(ROOT, "a:1")).isNull();
        assertThat(readEvents(ROOT)).containsExactly("a:1");
    }

    @Test
    void reportsNoLoadWhileScalingStepsAreThrottled() {
        assertThat(connect().openWriter(SESSION).append(ROOT, "a:1")).isNull();

        journal.freeBytes = InMemoryJournal.CAPACITY_BYTES * 5 / 100;
        assertThat(connect().sendRequest(new GetLoad())).isInstanceOf(Failure.class);
        journal.freeBytes = InMemoryJournal.CAPACITY_BYTES;

        assertThat(((LoadReport) connect().sendRequest(new GetLoad())).segments())
                .hasSize(1);
    }

    @Test
    void leavesTheSpaceThatOtherLogsHaveReserved() {
        TestConnection writer = connect().openWriter(SESSION);
        journal.freeBytes = InMemoryJournal.CAPACITY_BYTES * 30 / 100;
        assertThat(writer.append(ROOT, "a:1")).isNull();

        journal.otherReservedBytes = InMemoryJournal.CAPACITY_BYTES * 25 / 100;

        assertThat(writer.append(ROOT, "a:2")).isEqualTo(ErrorCode.THROTTLED);
    }

    @Test
    void declinesSplitsWhileCheckpointsTakeAnEighthOfTheJournal() {
        journal.otherReservedBytes = InMemoryJournal.CAPACITY_BYTES / 9;
        assertThat(((LoadReport) connect().sendRequest(new GetLoad())).acceptsSplits())
                .isTrue();

        journal.otherReservedBytes = InMemoryJournal.CAPACITY_BYTES / 8;
        assertThat(((LoadReport) connect().sendRequest(new GetLoad())).acceptsSplits())
                .isFalse();
    }

    @Test
    void reservesSpaceForTheChunkCommitsOfItsBacklog() {
        bucket.setOutage(true);
        appendEvents(connect().openWriter(SESSION), 0, 2000);
        long reservedBytes = journal.ownReservedBytes;
        long writtenBytes = journal.getWrittenBytes();

        bucket.setOutage(false);
        journal.requestTruncation(journal.getEndIndex());
        world.runFor(Duration.ofMinutes(1));

        // The rest stays reserved for a later checkpoint, whose time depends on the order of the retries.
        long releasedBytes = reservedBytes - journal.ownReservedBytes;
        assertThat(journal.getWrittenBytes() - writtenBytes).isBetween(releasedBytes / 2, reservedBytes);
        assertThat(releasedBytes).isGreaterThan(reservedBytes / 2);
    }

    @Test
    void stopsReadingWhileTooMuchIsUncommitted() {
        TestConnection writer = connect().openWriter(SESSION);
        bucket.setOutage(true);
        journal.holdCommits();
        List<String> events = appendEvents(writer, 0, 400);
        assertThat(journal.getUncommittedCount()).isLessThan(30);

        journal.releaseCommits();
        world.runFor(Duration.ofSeconds(1));

        assertThat(writer.getRefusals()).isEmpty();
        assertThat(readEvents(ROOT)).isEqualTo(events);
    }

    @Test
    void appendTimeNeverDecreasesAndIgnoresAForwardClockJump() {
        TestConnection writer = connect().openWriter(SESSION);
        writer.append(ROOT, "a:1");
        node.jumpWallClock(Duration.ofDays(400));
        writer.append(ROOT, "a:2");
        node.jumpWallClock(Duration.ofDays(-800));
        restartStore();
        TestConnection reader = connect().subscribe(ROOT, 0, UNLIMITED_CREDIT).subscribe(MERGED.segmentId(), 0, 0);
        scale(List.of(ROOT), MERGED);
        connect().openWriter(new WriterSession("other", 1, false)).append(MERGED.segmentId(), "a:3");

        List<Long> times = reader.getBlocks().stream()
                .map(block -> EventBlock.getAppendTimeMicros(block, 0))
                .toList();
        assertThat(times).hasSize(3).isSorted();
        assertThat(times.getLast() - times.getFirst()).isLessThan(1_000_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {-400, 400})
    void containerThatOpensAfterAClockJumpDoesNotTakeIt(int jumpDays) {
        long timeMicros = node.createEventLoop().getWallTimeMicros();
        node.jumpWallClock(Duration.ofDays(jumpDays));
        startNextEpoch();
        TestConnection reader = connect().subscribe(ROOT, 0, UNLIMITED_CREDIT);
        connect().openWriter(SESSION).append(ROOT, "a:1");

        assertThat(EventBlock.getAppendTimeMicros(reader.getBlocks().getFirst(), 0))
                .isBetween(timeMicros, timeMicros + 1_000_000);
    }

    @Test
    void reportsLoadWithAProportionalKeySample() {
        var stream = new StreamInfo(1, "fleet", new StreamConfig(Routing.ORDERED, 1000, 0, Priority.NORMAL), 1);
        connect().sendRequest(new UpdateStream(stream));
        TestConnection writer = connect().openWriter(SESSION);
        for (int sequence = 0; sequence < 2000; sequence += 4) {
            writer.append(ROOT, "a:" + sequence, "z:" + (sequence + 1), "z:" + (sequence + 2), "z:" + (sequence + 3));
        }

        SegmentLoad load =
                ((LoadReport) connect().sendRequest(new GetLoad())).segments().getFirst();

        assertThat(load.eventCount()).isEqualTo(2000);
        assertThat(load.keySample()).hasSizeBetween(512, 1024);
        assertThat(100
                        * Collections.frequency(load.keySample(), Bytes.ofUtf8("a"))
                        / load.keySample().size())
                .isBetween(20, 30);
        assertThat(((LoadReport) connect().sendRequest(new GetLoad())).segments())
                .isEmpty();
    }

    @Test
    void limitsTheSuccessorsThatOneResultRepeats() {
        seal(
                ROOT,
                IntStream.range(0, 200)
                        .mapToObj(index ->
                                new SegmentInfo(2L + index, KeyRange.ofKey(Bytes.ofUtf8(index + "k".repeat(1000))), 0))
                        .toArray(SegmentInfo[]::new));
        TestConnection writer = connect().openWriter(SESSION);
        ByteBuf batches = Unpooled.buffer();
        IntStream.range(0, 200)
                .forEach(counter ->
                        batches.writeBytes(TestConnection.encodeBatch(ROOT, 1, counter, 0, "key:" + counter)));

        writer.send(new Append(batches));

        assertThat(writer.getRefusals())
                .hasSize(200)
                .allMatch(refusal -> refusal.failure().code() == ErrorCode.SEGMENT_SEALED);
        assertThat(writer.getRefusals().getFirst().successors()).hasSize(200);
    }
}
