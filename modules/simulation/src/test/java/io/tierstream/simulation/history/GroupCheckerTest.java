package io.tierstream.simulation.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.Event;
import io.tierstream.client.ReaderOptions;
import io.tierstream.simulation.history.GroupHistory.Delivery;
import io.tierstream.simulation.history.Violation.Kind;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupCheckerTest {
    private final History history = new History();
    private final GroupHistory group = history.getGroup();
    private final Event first = storeEvent(1, 0);
    private final Event second = storeEvent(1, 1);
    private final Event inSuccessor = storeEvent(2, 0);

    @Test
    void acceptsRedeliveryOfWhatAFailedMemberDidNotCommit() {
        commitEvents(1, first);
        group.recordProcessed(deliverEvents(1, second));
        commitEvents(2, second, inSuccessor);
        assertThatCode(this::checkHistory).doesNotThrowAnyException();
    }

    @Test
    void rejectsRedeliveryOfACommittedEvent() {
        commitEvents(1, first, second);
        commitEvents(2, second, inSuccessor);
        assertViolation(Kind.DUPLICATE_EVENT);
    }

    @Test
    void rejectsRedeliveryToOneMember() {
        deliverEvents(1, first, first);
        assertViolation(Kind.DUPLICATE_EVENT);
    }

    @Test
    void rejectsHandoverAtAnOffsetThatWasOnlyReceived() {
        deliverEvents(1, first);
        deliverEvents(2, second);
        assertViolation(Kind.WRONG_ORDER);
    }

    @Test
    void rejectsSuccessorOfASegmentThatWasOnlyReceived() {
        List<Delivery> parentDeliveries = deliverEvents(1, first, second);
        deliverEvents(2, inSuccessor);
        group.recordProcessed(parentDeliveries);
        assertViolation(Kind.EARLY_SUCCESSOR);
    }

    @Test
    void rejectsEventThatNoMemberProcessed() {
        commitEvents(1, first, second);
        deliverEvents(1, inSuccessor);
        assertViolation(Kind.SKIPPED_EVENT);
    }

    private Event storeEvent(long segmentId, long offset) {
        int eventId = history.getNextEventId();
        EventContent content = EventContent.create(eventId, null, 4, new SplittableRandom(eventId));
        history.startAppend(eventId, content, "writer", 0).recordAcknowledgement();
        return new Event(null, content.value(), content.headers(), content.eventTimeMicros(), 100, segmentId, offset);
    }

    private List<Delivery> deliverEvents(long memberId, Event... events) {
        return Stream.of(events)
                .map(event -> group.recordDelivery(memberId, event))
                .toList();
    }

    /** Delivers, processes and commits one event after another. */
    private void commitEvents(long memberId, Event... events) {
        for (Event event : events) {
            List<Delivery> deliveries = deliverEvents(memberId, event);
            group.recordProcessed(deliveries);
            group.recordCommitted(memberId, deliveries);
        }
    }

    private void checkHistory() {
        ReadOperation read = history.startRead("final", ReaderOptions.DEFAULT);
        read.recordOpened();
        List.of(first, second, inSuccessor).forEach(read::recordEvent);
        read.recordEnd();
        HistoryChecker.checkHistory(history);
    }

    private void assertViolation(Kind kind) {
        assertThatThrownBy(this::checkHistory)
                .isInstanceOfSatisfying(
                        Violation.class,
                        violation -> assertThat(violation.getKind()).isEqualTo(kind));
    }
}
