package io.tierstream.simulation.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.Event;
import io.tierstream.client.ReaderOptions;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.simulation.history.Violation.Kind;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HistoryCheckerTest {
    private static final ReaderOptions BOUNDED = ReaderOptions.DEFAULT;
    private static final ReaderOptions FOLLOWING = BOUNDED.withFollow(true);

    private final History history = new History();
    private final SplittableRandom random = new SplittableRandom(1);

    private AppendOperation sendEvent(String key, String writerName) {
        int eventId = history.getNextEventId();
        return history.startAppend(
                eventId, EventContent.create(eventId, Bytes.ofUtf8(key).getArray(), 4, random), writerName, 0);
    }

    private AppendOperation appendEvent(String key) {
        AppendOperation append = sendEvent(key, "writer");
        append.recordAcknowledgement();
        return append;
    }

    private static Event createEvent(AppendOperation append, long segmentId, long offset) {
        return createEvent(append, segmentId, offset, 100);
    }

    private static Event createEvent(AppendOperation append, long segmentId, long offset, long appendTimeMicros) {
        EventContent content = append.getContent();
        return new Event(
                content.key(),
                content.value().clone(),
                content.headers(),
                content.eventTimeMicros(),
                appendTimeMicros,
                segmentId,
                offset);
    }

    private ReadOperation openReader(ReaderOptions options) {
        ReadOperation read = history.startRead("reader", options);
        read.recordOpened();
        return read;
    }

    private void readEvents(ReaderOptions options, Event... events) {
        ReadOperation read = openReader(options);
        List.of(events).forEach(read::recordEvent);
        if (!options.follow()) {
            read.recordEnd();
        }
    }

    private void assertViolation(Kind expectedKind, Event... finalEvents) {
        readEvents(BOUNDED, finalEvents);
        assertThatThrownBy(() -> HistoryChecker.checkHistory(history))
                .isInstanceOfSatisfying(
                        Violation.class,
                        violation -> assertThat(violation.getKind()).isEqualTo(expectedKind));
    }

    @Test
    void acceptsUnknownOutcomesFiltersAndUnfinishedReaders() {
        Event first = createEvent(appendEvent("a"), 1, 0, 10);
        Event second = createEvent(appendEvent("b"), 1, 1, 20);
        ReadOperation tailRead = openReader(FOLLOWING.withFromTail());
        Event unacknowledged = createEvent(sendEvent("a", "other"), 2, 0, 30);
        sendEvent("a", "other");
        tailRead.recordEvent(unacknowledged);
        readEvents(FOLLOWING, first);
        readEvents(BOUNDED.withKeyPrefix("a"), first, unacknowledged);
        readEvents(
                BOUNDED.withFromTime(Instant.EPOCH.plusNanos(20_000)).withToTime(Instant.EPOCH.plusNanos(30_000)),
                second);
        readEvents(BOUNDED, first, second, unacknowledged);
        assertThatCode(() -> HistoryChecker.checkHistory(history)).doesNotThrowAnyException();
    }

    @Test
    void rejectsLostAcknowledgedEvent() {
        appendEvent("a");
        assertViolation(Kind.LOST_EVENT);
    }

    @Test
    void rejectsEventThatWasReadAndThenLost() {
        readEvents(FOLLOWING, createEvent(sendEvent("a", "writer"), 1, 0));
        assertViolation(Kind.LOST_EVENT);
    }

    @Test
    void rejectsEventStoredTwice() {
        AppendOperation append = appendEvent("a");
        assertViolation(Kind.DUPLICATE_EVENT, createEvent(append, 1, 0), createEvent(append, 2, 0));
    }

    @Test
    void rejectsChangedByte() {
        Event event = createEvent(appendEvent("a"), 1, 0);
        event.value()[5] ^= 1;
        assertViolation(Kind.UNKNOWN_EVENT, event);
    }

    @Test
    void rejectsInventedEvent() {
        assertViolation(Kind.UNKNOWN_EVENT, new Event(null, new byte[8], List.of(), 0, 0, 1, 0));
    }

    @Test
    void rejectsReorderedEventsOfOneWriter() {
        AppendOperation first = sendEvent("a", "writer");
        AppendOperation second = sendEvent("a", "writer");
        assertViolation(Kind.WRONG_ORDER, createEvent(second, 1, 0), createEvent(first, 1, 1));
    }

    @Test
    void rejectsEventStoredBeforeAnAcknowledgedOneOfAnotherWriter() {
        AppendOperation first = appendEvent("a");
        AppendOperation second = sendEvent("a", "other");
        assertViolation(Kind.WRONG_ORDER, createEvent(second, 1, 0), createEvent(first, 1, 1));
    }

    @Test
    void rejectsReaderThatReordersASegment() {
        Event first = createEvent(appendEvent("a"), 1, 0);
        Event second = createEvent(appendEvent("a"), 1, 1);
        assertViolation(Kind.WRONG_ORDER, second, first);
    }

    @Test
    void rejectsGapInTheEventsOfASession() {
        sendEvent("a", "writer");
        assertViolation(Kind.WRITER_GAP, createEvent(appendEvent("a"), 1, 0));
    }

    @Test
    void rejectsPositionThatDiffersBetweenReaders() {
        AppendOperation append = appendEvent("a");
        readEvents(BOUNDED, createEvent(append, 2, 0));
        assertViolation(Kind.UNSTABLE_POSITION, createEvent(append, 1, 0));
    }

    @Test
    void rejectsAppendTimeThatDiffersBetweenReaders() {
        AppendOperation append = appendEvent("a");
        readEvents(BOUNDED, createEvent(append, 1, 0, 5));
        assertViolation(Kind.UNSTABLE_POSITION, createEvent(append, 1, 0, 6));
    }

    @Test
    void rejectsOffsetGap() {
        assertViolation(Kind.OFFSET_GAP, createEvent(appendEvent("a"), 1, 0), createEvent(appendEvent("a"), 1, 2));
    }

    @Test
    void rejectsAppendTimeThatDecreasesWithinASegment() {
        assertViolation(
                Kind.DECREASING_APPEND_TIME,
                createEvent(appendEvent("a"), 1, 0, 6),
                createEvent(appendEvent("b"), 1, 1, 5));
    }

    @Test
    void rejectsAppendTimeThatDecreasesAcrossASplit() {
        assertViolation(
                Kind.DECREASING_APPEND_TIME,
                createEvent(appendEvent("a"), 1, 0, 6),
                createEvent(appendEvent("a"), 2, 0, 5));
    }

    @Test
    void rejectsAppendToASealedSegment() {
        Event inParent = createEvent(appendEvent("a"), 1, 0);
        Event inSuccessor = createEvent(appendEvent("a"), 2, 0);
        assertViolation(Kind.APPEND_AFTER_SEAL, inParent, createEvent(appendEvent("b"), 1, 1), inSuccessor);
    }

    @Test
    void rejectsSuccessorReadBeforeItsParentIsDrained() {
        Event first = createEvent(appendEvent("a"), 1, 0);
        Event second = createEvent(appendEvent("b"), 1, 1);
        assertViolation(Kind.EARLY_SUCCESSOR, first, createEvent(appendEvent("a"), 2, 0), second);
    }

    @Test
    void rejectsStaleEndOfStream() {
        Event event = createEvent(appendEvent("a"), 1, 0);
        readEvents(BOUNDED);
        assertViolation(Kind.SKIPPED_EVENT, event);
    }

    @Test
    void rejectsGapInAnUnfinishedTailReader() {
        ReadOperation read = openReader(FOLLOWING.withFromTail());
        Event first = createEvent(appendEvent("a"), 1, 0);
        Event second = createEvent(appendEvent("a"), 1, 1);
        read.recordEvent(second);
        assertThat(read.hasReadAllAcknowledgedEvents()).isFalse();
        assertViolation(Kind.SKIPPED_EVENT, first, second);
    }

    @Test
    void rejectsEventOutsideTheKeyPrefix() {
        Event event = createEvent(appendEvent("a"), 1, 0);
        readEvents(BOUNDED.withKeyPrefix("b"), event);
        assertViolation(Kind.EXCLUDED_EVENT, event);
    }

    @Test
    void rejectsEventBeforeTheStartTime() {
        Event event = createEvent(appendEvent("a"), 1, 0, 5);
        readEvents(BOUNDED.withFromTime(Instant.EPOCH.plusNanos(6000)), event);
        assertViolation(Kind.EXCLUDED_EVENT, event);
    }

    @Test
    void rejectsOldEventInATailReader() {
        Event event = createEvent(appendEvent("a"), 1, 0);
        readEvents(FOLLOWING.withFromTail(), event);
        assertViolation(Kind.EXCLUDED_EVENT, event);
    }

    @Test
    void rejectsNewEventInABoundedReader() {
        ReadOperation read = openReader(BOUNDED);
        Event event = createEvent(appendEvent("a"), 1, 0);
        read.recordEvent(event);
        assertViolation(Kind.EXCLUDED_EVENT, event);
    }
}
