package io.tierstream.checker.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.checker.history.Delivery;
import io.tierstream.checker.history.History;
import io.tierstream.checker.history.Interval;
import io.tierstream.checker.history.KeyHistory;
import io.tierstream.checker.history.Position;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.ReadHistory;
import io.tierstream.checker.history.Retention;
import io.tierstream.checker.history.Selection;
import io.tierstream.checker.history.StreamHistory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test has a valid history, and a nearly equal one that violates exactly the named promises. */
class HistoryCheckerTest {
    private static final int EVENT_COUNT = 4;
    private static final Interval AFTER_APPENDS = new Interval(1_000, 1_010);

    private final History history = new History();
    private final StreamHistory stream = history.addStream("fleet", Retention.NONE);

    /** Event N of key "a" is sent at 100 N, appended at 100 N + 5 with offset N of segment 1, and confirmed at 100 N + 10. */
    @BeforeEach
    void appendEvents() {
        appendEvents(stream);
    }

    private static void appendEvents(StreamHistory target) {
        KeyHistory key = target.getOrAddKey("a");
        for (int index = 0; index < EVENT_COUNT; index++) {
            key.recordSend(100L * index);
            key.recordPosition(index, getPosition(index));
            key.recordConfirmation(index, 100L * index + 10);
        }
    }

    private static Position getPosition(int index) {
        return new Position.Native(1, index, 100L * index + 5);
    }

    private ReadHistory addRead(ReadHistory.Kind kind, Selection selection, Interval opening, int... indexes) {
        ReadHistory read = stream.addRead("reader", kind, selection, opening);
        deliverEvents(read, opening, indexes);
        read.recordEnd(opening);
        return read;
    }

    private ReadHistory addRead(Selection selection, int... indexes) {
        return addRead(ReadHistory.Kind.READER, selection, AFTER_APPENDS, indexes);
    }

    private static void deliverEvents(ReadHistory read, Interval poll, int... indexes) {
        for (int index : indexes) {
            read.recordDelivery(new Delivery("a", index, getPosition(index)), poll);
        }
    }

    /** Adds an event that is not confirmed. */
    private Delivery addEvent(String keyText, long sendMicros, Position position) {
        KeyHistory key = stream.getOrAddKey(keyText);
        int index = key.recordSend(sendMicros);
        key.recordPosition(index, position);
        return new Delivery(keyText, index, position);
    }

    private void assertViolations(Promise... expected) {
        assertThat(HistoryChecker.findViolations(history))
                .extracting(Violation::promise)
                .containsExactlyInAnyOrder(expected);
    }

    @Test
    void detectsTheLossOfAnAcknowledgedEventButNotOfAnUnacknowledgedOne() {
        stream.getOrAddKey("a").recordSend(400);
        addRead(ReadHistory.Kind.FINAL, Selection.ALL, AFTER_APPENDS, 0, 1, 2, 3);
        assertViolations();
        addRead(ReadHistory.Kind.FINAL, Selection.ALL, AFTER_APPENDS, 0, 1, 2);
        addRead(ReadHistory.Kind.FINAL, Selection.ALL, AFTER_APPENDS, 1, 2, 3);
        addRead(ReadHistory.Kind.FINAL, Selection.ALL, AFTER_APPENDS);
        assertViolations(Promise.DURABILITY, Promise.DURABILITY, Promise.DURABILITY);
    }

    @Test
    void detectsTheLossOfAnUnacknowledgedEventThatWasRead() {
        stream.getOrAddKey("a").recordSend(400);
        addRead(ReadHistory.Kind.READER, Selection.ALL, new Interval(500, 510), 0, 1, 2, 3, 4);
        assertViolations();
        addRead(ReadHistory.Kind.FINAL, Selection.ALL, AFTER_APPENDS, 0, 1, 2, 3);
        assertViolations(Promise.DURABILITY);
    }

    @Test
    void detectsAStaleOrMissingLatestEvent() {
        addRead(ReadHistory.Kind.LATEST, Selection.ALL, AFTER_APPENDS, 3);
        addRead(ReadHistory.Kind.LATEST, Selection.ALL, new Interval(305, 320), 2);
        assertViolations();
        addRead(ReadHistory.Kind.LATEST, Selection.ALL, AFTER_APPENDS, 2);
        addRead(ReadHistory.Kind.LATEST, Selection.ALL, AFTER_APPENDS);
        assertViolations(Promise.COMPLETE_READ, Promise.COMPLETE_READ);
    }

    @Test
    void detectsAnExpiredLatestEvent() {
        stream.recordTruncation(400, new Interval(500, 510));
        addRead(ReadHistory.Kind.LATEST, Selection.ALL, AFTER_APPENDS);
        assertViolations();
        addRead(ReadHistory.Kind.LATEST, Selection.ALL, AFTER_APPENDS, 3);
        assertViolations(Promise.EXPIRY);
    }

    @Test
    void detectsALatestEventInItsGracePeriod() {
        stream.recordStartAdvance(400, new Interval(500, 510));
        addRead(ReadHistory.Kind.LATEST, Selection.ALL, AFTER_APPENDS, 3);
        assertViolations(Promise.EXPIRY);
    }

    @Test
    void detectsAReadOfAnEventInItsGracePeriod() {
        stream.recordStartAdvance(400, new Interval(500, 510));
        addRead(Selection.ALL, 3);
        assertViolations(Promise.EXPIRY);
    }

    @Test
    void detectsAGap() {
        addRead(Selection.ALL, 0, 1, 3);
        assertViolations(Promise.KEY_ORDER);
    }

    @Test
    void detectsReordering() {
        addRead(Selection.ALL, 0, 2, 1, 3);
        assertViolations(Promise.KEY_ORDER, Promise.EXACTLY_ONCE);
    }

    @Test
    void detectsADuplicate() {
        addRead(Selection.ALL, 0, 1, 2, 3, 3);
        assertViolations(Promise.EXACTLY_ONCE);
    }

    @Test
    void detectsCorruptUnsentAndForeignEvents() {
        addRead(Selection.ALL, 0, 1, 2, 3, Delivery.CORRUPT);
        addRead(Selection.ALL, 0, 1, 2, 3, 4);
        addRead(Selection.ALL, 0, 1, 2, 3).recordDelivery(new Delivery("other", 0, getPosition(4)), AFTER_APPENDS);
        assertViolations(Promise.SAME_BYTES, Promise.SAME_BYTES, Promise.SAME_BYTES);
    }

    @Test
    void detectsAStaleTailButPermitsAConcurrentAppendToBeAbsent() {
        addRead(ReadHistory.Kind.READER, Selection.ALL, new Interval(309, 320), 0, 1, 2);
        addRead(ReadHistory.Kind.READER, Selection.ALL, new Interval(309, 320), 0, 1, 2, 3);
        assertViolations();
        addRead(ReadHistory.Kind.READER, Selection.ALL, new Interval(311, 320), 0, 1, 2);
        assertViolations(Promise.COMPLETE_READ);
    }

    @Test
    void detectsABoundedReadThatPassesItsTail() {
        addRead(ReadHistory.Kind.READER, Selection.ALL, new Interval(250, 299), 0, 1, 2, 3);
        assertViolations(Promise.EXACT_SELECTION);
    }

    @Test
    void detectsEachWrongEndOfATimeRange() {
        Selection selection = Selection.ALL.withTimes(105, 305);
        addRead(selection, 1, 2);
        assertViolations();
        addRead(selection, 0, 1, 2);
        addRead(selection, 1, 2, 3);
        addRead(selection, 2);
        addRead(selection, 1);
        assertViolations(
                Promise.EXACT_SELECTION, Promise.EXACT_SELECTION, Promise.COMPLETE_READ, Promise.COMPLETE_READ);
    }

    @Test
    void detectsAKeyOutsideTheFilter() {
        addRead(Selection.ALL.withKeys("b", false));
        assertViolations();
        addRead(Selection.ALL.withKeys("b", false), 0);
        assertViolations(Promise.EXACT_SELECTION);
    }

    @Test
    void detectsAWrongStartAtTheTail() {
        Supplier<ReadHistory> tailRead = () ->
                stream.addRead("reader", ReadHistory.Kind.READER, Selection.ALL.withFromTail(), new Interval(150, 160));
        deliverEvents(tailRead.get(), AFTER_APPENDS, 2, 3);
        assertViolations();
        deliverEvents(tailRead.get(), AFTER_APPENDS, 1, 2, 3);
        deliverEvents(tailRead.get(), AFTER_APPENDS, 3);
        assertViolations(Promise.EXACT_SELECTION, Promise.COMPLETE_READ);
    }

    @Test
    void detectsAChangedAppendTime() {
        stream.getOrAddKey("a").recordPosition(0, new Position.Native(1, 0, 6));
        assertViolations(Promise.SAME_POSITION);
    }

    @Test
    void detectsASharedAndASkippedOffset() {
        addEvent("b", 400, getPosition(3));
        addEvent("c", 400, getPosition(5));
        assertViolations(Promise.SAME_POSITION, Promise.SAME_POSITION);
    }

    @Test
    void detectsChangedSharedAndSkippedKafkaOffsets() {
        addEvent("b", 400, new Position.Kafka(2, 0));
        assertViolations();
        stream.getOrAddKey("b").recordPosition(0, new Position.Kafka(2, 1));
        addEvent("c", 400, new Position.Kafka(2, 0));
        addEvent("d", 400, new Position.Kafka(2, 2));
        assertViolations(Promise.SAME_POSITION, Promise.SAME_POSITION, Promise.SAME_POSITION);
    }

    @Test
    void reportsUnfinishedFinalReadsInsteadOfUnobservedOffsets() {
        addEvent("b", 400, getPosition(5));
        addEvent("c", 400, new Position.Kafka(2, 1));
        history.setFinalReadsPending(true);
        assertViolations(Promise.PROGRESS);
        addEvent("d", 400, new Position.Kafka(2, 1));
        assertViolations(Promise.PROGRESS, Promise.SAME_POSITION);
        history.setFinalReadsPending(false);
        assertViolations(Promise.SAME_POSITION, Promise.SAME_POSITION, Promise.SAME_POSITION);
    }

    @Test
    void detectsPositionsThatContradictTheOrderOfAKey() {
        addEvent("a", 400, new Position.Native(2, 0, 305));
        addEvent("b", 400, new Position.Kafka(0, 0));
        assertViolations();
        addEvent("a", 500, new Position.Native(2, 1, 304));
        addEvent("a", 600, new Position.Native(1, 4, 605));
        addEvent("b", 500, new Position.Kafka(1, 0));
        assertViolations(Promise.KEY_ORDER, Promise.KEY_ORDER, Promise.KEY_ORDER);
    }

    @Test
    void detectsAnAppendToASealedSegment() {
        stream.recordSeal(1, 350);
        assertViolations();
        addEvent("a", 351, getPosition(4));
        assertViolations(Promise.SEALED_SEGMENT);
    }

    @Test
    void detectsASuccessorBeforeTheEndOfItsPredecessor() {
        Delivery inPredecessor = addEvent("b", 400, getPosition(4));
        Delivery inSuccessor = addEvent("a", 500, new Position.Native(2, 0, 505));
        ReadHistory valid = addRead(Selection.ALL, 0, 1, 2, 3);
        List.of(inPredecessor, inSuccessor).forEach(delivery -> valid.recordDelivery(delivery, AFTER_APPENDS));
        assertViolations();
        ReadHistory invalid = addRead(Selection.ALL, 0, 1, 2, 3);
        List.of(inSuccessor, inPredecessor).forEach(delivery -> invalid.recordDelivery(delivery, AFTER_APPENDS));
        assertViolations(Promise.PREDECESSORS_FIRST);
    }

    @Test
    void permitsARepetitionInAGroupOnlyAfterAMemberFailure() {
        ReadHistory group = addRead(ReadHistory.Kind.GROUP, Selection.ALL, AFTER_APPENDS, 0, 1, 2, 1, 2, 3);
        assertViolations(Promise.GROUP_DELIVERY);
        group.recordMemberFailure();
        assertViolations();
    }

    @Test
    void permitsOnlyTheRepetitionOfAFailedMembersUncommittedEvents() {
        Map<String, ReadHistory.IndexRange> uncommitted = Map.of("a", new ReadHistory.IndexRange(1, 3));
        addGroupRead(0, 1, 2, 1, 2, 3).recordUncommittedEvents(uncommitted);
        assertViolations();
        addGroupRead(0, 1, 2, 0, 1, 2, 3).recordUncommittedEvents(uncommitted);
        addGroupRead(0, 1, 2, 3, 1, 2, 3).recordUncommittedEvents(uncommitted);
        addGroupRead(0, 1, 2, 1, 2, 3).recordUncommittedEvents(Map.of("b", new ReadHistory.IndexRange(1, 3)));
        assertViolations(Promise.GROUP_DELIVERY, Promise.GROUP_DELIVERY, Promise.GROUP_DELIVERY);
    }

    private ReadHistory addGroupRead(int... indexes) {
        return addRead(ReadHistory.Kind.GROUP, Selection.ALL, AFTER_APPENDS, indexes);
    }

    @Test
    void detectsAnEarlySuccessorAfterAMemberFailure() {
        Delivery inPredecessor = addEvent("b", 400, getPosition(4));
        Delivery inSuccessor = addEvent("a", 500, new Position.Native(2, 0, 505));
        ReadHistory valid = addGroupRead(0, 1, 2, 3);
        valid.recordMemberFailure();
        recordDeliveries(valid, inPredecessor, inSuccessor, inPredecessor);
        assertViolations();
        ReadHistory invalid = addGroupRead(0, 1, 2, 3);
        invalid.recordMemberFailure();
        recordDeliveries(invalid, inSuccessor, inPredecessor);
        assertViolations(Promise.PREDECESSORS_FIRST);
    }

    @Test
    void detectsAnEarlySuccessorInAFilteredReadOnlyThroughASelectedKey() {
        Delivery inPredecessor = addEvent("b1", 400, getPosition(4));
        addEvent("a", 500, new Position.Native(2, 0, 505));
        Delivery inSuccessor = addEvent("b2", 600, new Position.Native(2, 1, 605));
        recordDeliveries(addRead(Selection.ALL.withKeys("b", false)), inSuccessor, inPredecessor);
        assertViolations();
        addEvent("b1", 700, new Position.Native(2, 2, 705));
        assertViolations(Promise.PREDECESSORS_FIRST);
    }

    private static void recordDeliveries(ReadHistory read, Delivery... deliveries) {
        for (Delivery delivery : deliveries) {
            read.recordDelivery(delivery, AFTER_APPENDS);
        }
    }

    /** Adds a read that begins at 1,000, receives {@code indexes}, and fails with DATA_EXPIRED at 2,000. */
    private void addExpiredRead(Selection selection, int... indexes) {
        ReadHistory read = stream.addRead("reader", ReadHistory.Kind.READER, selection, AFTER_APPENDS);
        deliverEvents(read, AFTER_APPENDS, indexes);
        stream.recordExpiryError(
                new StreamHistory.ExpiryError("reader", selection, new Interval(1_000, 2_000), read, ""));
    }

    @Test
    void permitsAnExpiryErrorOnlyForAnUnreadExpiredEvent() {
        stream.recordTruncation(205, new Interval(1_500, Interval.NEVER));
        stream.recordTruncation(400, new Interval(2_001, 2_010));
        addExpiredRead(Selection.ALL, 0);
        addExpiredRead(Selection.ALL.withKeys("b", false));
        assertViolations();
        addExpiredRead(Selection.ALL, 0, 1);
        addExpiredRead(Selection.ALL.withTimes(106, Long.MAX_VALUE));
        addExpiredRead(Selection.ALL.withFromTail());
        assertViolations(Promise.EXPIRY, Promise.EXPIRY, Promise.EXPIRY);
    }

    @Test
    void detectsAnExpiryErrorForEventsThatExpiredBeforeTheRead() {
        stream.recordTruncation(205, new Interval(500, Interval.NEVER));
        addExpiredRead(Selection.ALL);
        assertViolations();
        stream.recordTruncation(205, new Interval(500, 510));
        assertViolations(Promise.EXPIRY);
    }

    @Test
    void permitsAnExpiryErrorForAnEventWithAnUnknownAppendTime() {
        stream.recordTruncation(500, new Interval(1_500, 1_510));
        addExpiredRead(Selection.ALL, 0, 1, 2, 3);
        assertViolations(Promise.EXPIRY);
        stream.getOrAddKey("a").recordSend(400);
        assertViolations();
    }

    @Test
    void reportsPromisesWithoutRecordsAndDisabledChecks() {
        List<Promise> promises = List.of(Promise.ACCESS, Promise.DURABILITY, Promise.GROUP_DELIVERY);
        assertThat(promises).noneMatch(promise -> CheckCoverage.isChecked(history, promise));
        assertThat(CheckCoverage.listSkippedChecks(history)).isEmpty();

        history.recordObservation(Promise.ACCESS, "refusal", true, true);
        addRead(ReadHistory.Kind.FINAL, Selection.ALL, AFTER_APPENDS, 0, 1, 2, 3);
        addGroupRead(0, 1, 2, 3).recordMemberFailure();
        history.recordSkippedCheck("hung_disk");
        stream.recordTruncation(5, AFTER_APPENDS);

        assertThat(promises).allMatch(promise -> CheckCoverage.isChecked(history, promise));
        assertThat(String.join("\n", CheckCoverage.listSkippedChecks(history)))
                .contains("hung_disk", "offsets of stream=fleet", "group=reader");
    }

    @Test
    void detectsTheRepetitionOfACommittedEvent() {
        ReadHistory group = addRead(ReadHistory.Kind.GROUP, Selection.ALL, AFTER_APPENDS, 0, 1, 2, 3);
        group.recordMemberFailure();
        group.recordCommit(new ReadHistory.Commit(2_000, Map.of("a", 2)));
        deliverEvents(group, new Interval(2_001, 2_010), 2, 3);
        assertViolations();
        deliverEvents(group, new Interval(2_001, 2_010), 1, 2, 3);
        assertViolations(Promise.GROUP_DELIVERY);
    }

    @Test
    void reportsWhetherARepeatedEventWasCommittedOrAnEarlierMemberIsRunning() {
        ReadHistory group = addGroupRead(0, 1, 2, 3);
        group.recordMemberStart(900);
        group.recordMemberStart(4_000);
        deliverEvents(group, new Interval(2_000, 2_010), 2, 3);
        deliverEvents(group, new Interval(3_000, 3_010), 1, 2, 3);
        assertViolationContains("index=2", "earlierMembersStillRunning=1", "committed=0 uncommitted=2");
        group.recordMemberExit(900);
        assertViolationContains("earlierMembersStillRunning=0");
        group.recordCommit(new ReadHistory.Commit(2_500, Map.of("a", 4)));
        assertViolationContains("index=1", ", committed at ", "committed=1 uncommitted=1");
    }

    private void assertViolationContains(String... expected) {
        assertThat(HistoryChecker.findViolations(history))
                .singleElement()
                .satisfies(violation -> assertThat(violation.description()).contains(expected));
    }

    @Test
    void detectsAnEventThatAGroupNeverReceives() {
        addRead(ReadHistory.Kind.GROUP, Selection.ALL, AFTER_APPENDS, 0, 1, 2);
        assertViolations(Promise.GROUP_DELIVERY);
    }

    @Test
    void requiresExactlyTheEventsAfterAConfirmedTruncation() {
        stream.recordTruncation(205, new Interval(500, Interval.NEVER));
        addRead(Selection.ALL, 2, 3);
        addRead(Selection.ALL, 1, 2, 3);
        assertViolations();
        stream.recordTruncation(205, new Interval(500, 510));
        addRead(Selection.ALL, 3);
        assertViolations(Promise.EXPIRY, Promise.COMPLETE_READ);
    }

    @Test
    void detectsEventsThatExpireBeforeTheirRetention() {
        StreamHistory retained = history.addStream("retained", new Retention(Duration.ofSeconds(10), 0));
        appendEvents(retained);
        var afterRetention = new Interval(11_000_000, 11_000_010);
        retained.addRead("reader", ReadHistory.Kind.FINAL, Selection.ALL, afterRetention)
                .recordEnd(afterRetention);
        assertViolations();
        var withinRetention = new Interval(7_000_000, 7_000_010);
        retained.addRead("reader", ReadHistory.Kind.FINAL, Selection.ALL, withinRetention)
                .recordEnd(withinRetention);
        assertViolations(Promise.DURABILITY);
    }

    @Test
    void detectsEventsThatExpireWithinTheRetainedSize() {
        var retention = new Retention(Duration.ZERO, 1_000);
        StreamHistory sized = history.addStream("sized", retention);
        appendEvents(sized);
        retention.recordSend(300, 400);
        retention.recordAcknowledgement(310, 400);
        retention.recordSend(5_000_000, 599);
        retention.recordSend(9_000_000, 401);
        var beyondSize = new Interval(10_000_000, 10_000_010);
        sized.addRead("reader", ReadHistory.Kind.FINAL, Selection.ALL, beyondSize)
                .recordEnd(beyondSize);
        assertViolations();
        var withinSize = new Interval(7_000_000, 7_000_010);
        sized.addRead("reader", ReadHistory.Kind.FINAL, Selection.ALL, withinSize)
                .recordEnd(withinSize);
        assertViolations(Promise.DURABILITY);
    }

    @Test
    void detectsAnUnexpectedErrorAndAnUnexpectedResult() {
        history.recordFailure(new History.Failure("writer", "THROTTLED", true, ""));
        history.recordObservation(Promise.METADATA, "eventCount", 4L, 4L);
        assertViolations();
        history.recordFailure(new History.Failure("writer", "INTERNAL", false, ""));
        history.recordObservation(Promise.METADATA, "eventCount", 4L, 5L);
        history.recordObservation(Promise.PROGRESS, "cluster status", "healthy", "no leader");
        assertViolations(Promise.RETRYABLE_ERRORS, Promise.METADATA, Promise.PROGRESS);
    }
}
