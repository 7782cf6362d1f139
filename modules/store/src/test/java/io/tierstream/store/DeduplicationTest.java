package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.message.SegmentMessage.ActivateSegment;
import io.tierstream.protocol.message.SegmentMessage.SealSegment;
import io.tierstream.protocol.message.SegmentMessage.SegmentSealed;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.EventDigest;
import io.tierstream.protocol.model.Handoff;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.protocol.model.WriterSession;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeduplicationTest extends StoreFixture {
    private static final SegmentInfo UPGRADED = new SegmentInfo(5, KeyRange.ALL, 0);

    @ParameterizedTest
    @ValueSource(strings = {"none", "checkpoint", "split", "merge"})
    void refusesACounterThatStartsAgainAndAcceptsAResend(String change) {
        inheritDigestOfFormat3();
        connect().openWriter(new WriterSession("import", 2, true)).append(UPGRADED.segmentId(), "k:2");
        long segmentId = UPGRADED.segmentId();
        if (change.equals("checkpoint")) {
            journal.requestTruncation(1);
            world.runFor(Duration.ofSeconds(1));
            startNextEpoch();
        } else if (!change.equals("none")) {
            scale(List.of(segmentId), LEFT, RIGHT);
            segmentId = LEFT.segmentId();
        }
        if (change.equals("merge")) {
            scale(List.of(LEFT.segmentId(), RIGHT.segmentId()), MERGED);
            segmentId = MERGED.segmentId();
        }
        TestConnection otherKey = connect().openWriter(new WriterSession("import", 3, true));
        TestConnection resend = connect().openWriter(new WriterSession("import", 4, true));
        resend.eventTimeFunction = sequence -> 1000 + sequence;

        assertThat(otherKey.append(segmentId, "d:0", "d:1")).isEqualTo(ErrorCode.SEQUENCE_REUSED);
        assertThat(otherKey.append(segmentId, "a:00")).as("another value").isEqualTo(ErrorCode.SEQUENCE_REUSED);
        assertThat(resend.append(segmentId, "a:0", "k:1", "k:2", "d:3")).isNull();

        assertThat(resend.getDuplicateCount()).isEqualTo(3);
        assertThat(readEvents(segmentId)).containsOnlyOnce("d:3").doesNotContain("d:0", "d:1");
    }

    @Test
    void acceptsARestartedCounterAndItsResendAfterTheEntriesHaveExpired() {
        long windowMillis = Limits.DEDUPLICATION_WINDOW.toMillis();
        var expiring = new WriterEntry(
                new WriterSession("import", 1, true), KeyRange.ALL, 5, windowMillis - 1000, 0, new EventDigest(0, 1));
        var generated = new WriterEntry(new WriterSession("import", 2, false), KeyRange.ALL, 5, 0);
        createSegments(STREAM, false, MERGED);
        connect()
                .sendRequest(new ActivateSegment(
                        MERGED.segmentId(), List.of(new Handoff(ROOT, 0, List.of(expiring, generated)))));
        world.runFor(Duration.ofSeconds(2));
        TestConnection writer = openFingerprintedWriter(3);

        assertThat(writer.append(MERGED.segmentId(), "a:0")).isNull();
        assertThat(writer.append(MERGED.segmentId(), "a:0")).isNull();

        assertThat(readEvents(MERGED.segmentId())).containsExactly("a:0");
    }

    @Test
    void refusesOnlyThePassedSequencesOfABatchUnverifiedAndSupersedesNoSession() {
        TestConnection live = openFingerprintedWriter(1);
        live.append(ROOT, "b:1", "k:3");
        TestConnection later = openFingerprintedWriter(2);

        assertThat(later.append(ROOT, "a:0", "b:1", "d:2", "z:3", "d:4")).isEqualTo(ErrorCode.DUPLICATE_UNVERIFIED);

        assertThat(later.getRefusals().getFirst().unverifiedSequences()).containsExactly(1L, 2L);
        assertThat(live.append(ROOT, "k:3", "k:4")).as("its own retry").isNull();
        assertThat(readEvents(ROOT)).containsExactly("b:1", "k:3", "k:4");
    }

    @Test
    void verifiesAKeyThatOnlyTheMergedEntryOfTheSupersededSessionCovers() {
        scale(List.of(ROOT), LEFT, RIGHT);
        openFingerprintedWriter(1).append(RIGHT.segmentId(), "z:1");
        TestConnection second = openFingerprintedWriter(2);
        scale(List.of(LEFT.segmentId(), RIGHT.segmentId()), MERGED);
        second.sendBatch(MERGED.segmentId(), 1, 0, 0, "a:0");
        second.sendBatch(MERGED.segmentId(), 1, 1, 0, "a:5");

        assertThat(openFingerprintedWriter(3).append(MERGED.segmentId(), "k:3"))
                .isEqualTo(ErrorCode.DUPLICATE_UNVERIFIED);
    }

    @Test
    void refusesEventsFromBeforeFingerprintsUnverifiedAfterLaterSessions() {
        inheritDigestOfFormat3();
        openFingerprintedWriter(2).append(UPGRADED.segmentId(), "a:2");
        openFingerprintedWriter(3).append(UPGRADED.segmentId(), "a:3");
        scale(List.of(UPGRADED.segmentId()), LEFT, RIGHT);
        TestConnection resend = openFingerprintedWriter(4);

        assertThat(resend.append(LEFT.segmentId(), "a:00")).isEqualTo(ErrorCode.SEQUENCE_REUSED);
        assertThat(resend.append(LEFT.segmentId(), "a:0", "a:1", "a:2")).isEqualTo(ErrorCode.DUPLICATE_UNVERIFIED);
        assertThat(resend.getRefusals().getLast().unverifiedSequences()).containsExactly(0L, 1L);
        assertThat(resend.getRefusals().getLast().fingerprinted()).isFalse();
        assertThat(resend.append(LEFT.segmentId(), "a:2")).isEqualTo(ErrorCode.DUPLICATE_UNVERIFIED);
        assertThat(resend.getRefusals().getLast().fingerprinted()).isTrue();
    }

    /** Activates {@link #UPGRADED} with an entry up to sequence 1, and the digest that format 3 took of the event {@code a:0}. */
    private void inheritDigestOfFormat3() {
        int checksum = 31 * Checksums.computeChecksum(Bytes.ofUtf8("a").getArray())
                + Checksums.computeChecksum(
                        Bytes.ofUtf8("a:0" + " ".repeat(200)).getArray());
        var entry = new WriterEntry(
                new WriterSession("import", 1, true), KeyRange.ALL, 1, 0, 0, new EventDigest(0, checksum));
        createSegments(STREAM, false, UPGRADED);
        connect().sendRequest(new ActivateSegment(UPGRADED.segmentId(), List.of(new Handoff(ROOT, 0, List.of(entry)))));
    }

    private TestConnection openFingerprintedWriter(long epoch) {
        return connect().openWriter(WriterSession.createFingerprinted("import", epoch));
    }

    @Test
    void storesOrRefusesANewEventThatReusesALaterSequence() {
        openFingerprintedWriter(1).append(ROOT, "a:0", "a:1", "k:2");

        ErrorCode refusal = openFingerprintedWriter(2).append(ROOT, "d:1");

        assertThat(refusal != null || readEvents(ROOT).contains("d:1"))
                .as("d:1 was acknowledged and not stored")
                .isTrue();
    }

    @Test
    void acceptsOnlyTheNextBatchOfAnAttempt() {
        TestConnection writer = connect().openWriter(SESSION);

        assertThat(writer.sendBatch(ROOT, 1, 1, 0, "a:5")).isEqualTo(ErrorCode.OUT_OF_ORDER);
        assertThat(writer.sendBatch(ROOT, 2, 0, 0, "a:1")).isNull();
        assertThat(writer.sendBatch(ROOT, 2, 2, 0, "a:9")).isEqualTo(ErrorCode.OUT_OF_ORDER);
        assertThat(writer.sendBatch(ROOT, 1, 0, 0, "a:1")).isEqualTo(ErrorCode.OUT_OF_ORDER);
        assertThat(writer.sendBatch(ROOT, 2, 1, 0, "a:5")).isNull();
        startNextEpoch();
        assertThat(connect().openWriter(SESSION).sendBatch(ROOT, 2, 2, 0, "a:9"))
                .isEqualTo(ErrorCode.OUT_OF_ORDER);

        assertThat(readEvents(ROOT)).containsExactly("a:1", "a:5");
    }

    @Test
    void storesResentEventsOnceAcrossFailoverAndCheckpoint() {
        connect().openWriter(SESSION).append(ROOT, "a:1", "b:2");
        startNextEpoch();
        connect().openWriter(SESSION).append(ROOT, "a:1", "b:2", "c:3");
        journal.requestTruncation(1);
        world.runFor(Duration.ofSeconds(1));
        startNextEpoch();
        TestConnection writer = connect().openWriter(SESSION);

        assertThat(writer.append(ROOT, "b:2", "c:3", "a:4")).isNull();
        assertThat(writer.getDuplicateCount()).isZero();
        assertThat(journal.truncationIndex).isPositive();
        assertThat(readEvents(ROOT)).containsExactly("a:1", "b:2", "c:3", "a:4");
    }

    @Test
    void reopenedWriterLeavesTwoEntriesThatFenceItsEarlierKeys() {
        var first = new WriterSession("named", 1, false);
        connect().openWriter(first).append(ROOT, "z:1");
        for (int epoch = 2; epoch < 20; epoch++) {
            connect().openWriter(new WriterSession("named", epoch, false)).append(ROOT, "a:1");
        }
        var sealed = (SegmentSealed) connect().sendRequest(new SealSegment(ROOT, List.of(LEFT, RIGHT)));
        scale(List.of(ROOT), LEFT, RIGHT);

        assertThat(sealed.handoff().writerEntries()).hasSizeLessThanOrEqualTo(2);
        assertThat(connect().openWriter(first).append(RIGHT.segmentId(), "z:1"))
                .isEqualTo(ErrorCode.SESSION_SUPERSEDED);
    }

    @Test
    void successorsOfASplitRecognizeTheParentsEvents() {
        TestConnection writer = connect().openWriter(SESSION);
        writer.append(ROOT, "a:1", "z:2");
        scale(List.of(ROOT), LEFT, RIGHT);

        writer.append(LEFT.segmentId(), "a:1", "a:3");
        writer.append(RIGHT.segmentId(), "z:2", "n:4");

        assertThat(readEvents(LEFT.segmentId())).containsExactly("a:3");
        assertThat(readEvents(RIGHT.segmentId())).containsExactly("n:4");
    }

    @Test
    void mergeKeepsTheSequenceOfEachParent() {
        scale(List.of(ROOT), LEFT, RIGHT);
        TestConnection writer = connect().openWriter(SESSION);
        writer.append(LEFT.segmentId(), "a:1");
        writer.append(RIGHT.segmentId(), "z:2", "z:4", "z:6");
        scale(List.of(LEFT.segmentId(), RIGHT.segmentId()), MERGED);
        startNextEpoch();

        connect().openWriter(SESSION).append(MERGED.segmentId(), "a:1", "z:2", "a:3", "z:4", "a:5", "z:6", "z:7");

        assertThat(readEvents(MERGED.segmentId())).containsExactly("a:3", "a:5", "z:7");
    }

    @Test
    void inheritedEntryDoesNotCoverTheKeysOfASibling() {
        TestConnection writer = connect().openWriter(SESSION);
        writer.append(ROOT, "a:1", "z:2");
        scale(List.of(ROOT), LEFT, RIGHT);
        writer.append(RIGHT.segmentId(), "z:9");
        scale(List.of(LEFT.segmentId(), RIGHT.segmentId()), MERGED);

        writer.append(MERGED.segmentId(), "a:3", "z:9");

        assertThat(readEvents(MERGED.segmentId())).containsExactly("a:3");
    }

    @Test
    void restartedWriterWithCallerSequencesLearnsItsDuplicates() {
        connect().openWriter(new WriterSession("gateway", 1, true)).append(ROOT, "a:1", "b:2");
        TestConnection restarted = connect().openWriter(new WriterSession("gateway", 2, true));

        restarted.append(ROOT, "a:1", "b:2", "a:3");

        assertThat(restarted.getDuplicateCount()).isEqualTo(2);
        assertThat(readEvents(ROOT)).containsExactly("a:1", "b:2", "a:3");
    }

    @Test
    void laterSessionSupersedesOnlyWithANewEvent() {
        TestConnection live = connect().openWriter(new WriterSession("gateway", 1, true));
        live.append(ROOT, "a:1", "b:2");
        TestConnection later = connect().openWriter(new WriterSession("gateway", 2, true));

        assertThat(later.sendBatch(ROOT, 1, 0, 0, "a:1")).isNull();
        assertThat(later.sendBatch(ROOT, 1, 2, 0, "b:9")).isEqualTo(ErrorCode.OUT_OF_ORDER);
        assertThat(later.sendBatch(ROOT, 1, 1, 0, "b:2")).isNull();
        assertThat(live.append(ROOT, "a:3")).isNull();
        assertThat(later.sendBatch(ROOT, 1, 2, 0, "a:3", "a:4")).isNull();
        assertThat(later.sendBatch(ROOT, 1, 3, 0, "a:5")).isNull();

        assertThat(live.append(ROOT, "a:6")).isEqualTo(ErrorCode.SESSION_SUPERSEDED);
        assertThat(later.getDuplicateCount()).isEqualTo(3);
        assertThat(readEvents(ROOT)).containsExactly("a:1", "b:2", "a:3", "a:4", "a:5");
    }

    @Test
    void refusedBatchSupersedesNoSession() {
        scale(List.of(ROOT), LEFT, RIGHT);
        TestConnection live = connect().openWriter(SESSION);
        live.append(LEFT.segmentId(), "a:1");
        TestConnection later = connect().openWriter(new WriterSession("gateway", 2, false));
        int ageSeconds = (int) Limits.DEDUPLICATION_WINDOW.toSeconds();

        assertThat(later.sendBatch(LEFT.segmentId(), 1, 1, 0, "a:1")).isEqualTo(ErrorCode.OUT_OF_ORDER);
        assertThat(later.sendBatch(LEFT.segmentId(), 2, 0, ageSeconds, "a:1")).isEqualTo(ErrorCode.BATCH_EXPIRED);
        assertThat(later.append(LEFT.segmentId(), "z:1")).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        assertThat(later.sendBatch(RIGHT.segmentId(), 4, 1, 0, "z:1")).isEqualTo(ErrorCode.OUT_OF_ORDER);

        assertThat(live.append(LEFT.segmentId(), "a:2")).isNull();
        assertThat(live.append(RIGHT.segmentId(), "z:3")).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsTheDuplicatesOfARetryAfterAHandoffOrACheckpoint(boolean split) {
        var session = new WriterSession("gateway", 2, true);
        connect().openWriter(new WriterSession("gateway", 1, true)).append(ROOT, "a:1", "b:2");
        connect().openWriter(session).append(ROOT, "a:1", "b:2", "a:3");
        if (split) {
            scale(List.of(ROOT), LEFT, RIGHT);
        } else {
            journal.requestTruncation(1);
            world.runFor(Duration.ofSeconds(1));
            startNextEpoch();
            assertThat(journal.truncationIndex).isPositive();
        }
        TestConnection retry = connect().openWriter(session);

        assertThat(retry.append(split ? LEFT.segmentId() : ROOT, "a:1", "b:2", "a:3"))
                .isNull();
        assertThat(retry.getDuplicateCount()).isEqualTo(2);
    }

    @Test
    void keepsNoEntryOfASessionWhoseSequencesTheNextOneDidNotResend() {
        for (int epoch = 1; epoch < 20; epoch++) {
            connect().openWriter(new WriterSession("gateway", epoch, true)).append(ROOT, "a:" + epoch);
        }

        assertThat(seal(ROOT, LEFT, RIGHT).writerEntries()).hasSize(1);
    }

    @Test
    void keepsTwoEntriesOfSessionsThatEachResend() {
        for (int epoch = 1; epoch < 20; epoch++) {
            connect()
                    .openWriter(new WriterSession("gateway", epoch, true))
                    .append(ROOT, "a:0", "k" + epoch + ":" + epoch);
        }

        assertThat(seal(ROOT, LEFT, RIGHT).writerEntries()).hasSizeLessThanOrEqualTo(2);
    }

    @Test
    void reopenedWriterWithGeneratedSequencesSupersedesTheOldOneAndLosesNothing() {
        TestConnection first = connect().openWriter(SESSION);
        first.append(ROOT, "a:1", "a:2");

        connect().openWriter(new WriterSession("gateway", 2, false)).append(ROOT, "a:1");
        connect().openWriter(new WriterSession("gateway", 3, true)).append(ROOT, "a:0");

        assertThat(first.append(ROOT, "a:3")).isEqualTo(ErrorCode.SESSION_SUPERSEDED);
        assertThat(readEvents(ROOT)).containsExactly("a:1", "a:2", "a:1", "a:0");
    }

    @Test
    void refusesABatchOlderThanTheWindow() {
        int ageSeconds = (int) Limits.DEDUPLICATION_WINDOW.toSeconds();

        assertThat(connect().openWriter(SESSION).sendBatch(ROOT, 1, 0, ageSeconds, "a:1"))
                .isEqualTo(ErrorCode.BATCH_EXPIRED);
    }

    @Test
    void entriesExpireByIdleTimeAndNotByTheWallClock() {
        long windowMillis = Limits.DEDUPLICATION_WINDOW.toMillis();
        var recent = new WriterEntry(SESSION, KeyRange.ALL, 5, windowMillis - 60_000);
        var expiring = new WriterEntry(new WriterSession("other", 1, false), KeyRange.ALL, 5, windowMillis - 1000);
        createSegments(STREAM, false, MERGED);
        connect()
                .sendRequest(new ActivateSegment(
                        MERGED.segmentId(), List.of(new Handoff(ROOT, 0, List.of(recent, expiring)))));

        node.jumpWallClock(Duration.ofDays(30));
        world.runFor(Duration.ofSeconds(2));

        assertThat(seal(MERGED.segmentId(), LEFT, RIGHT).writerEntries())
                .extracting(WriterEntry::session)
                .containsExactly(SESSION);
    }
}
