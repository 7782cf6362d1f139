package io.tierstream.simulation.history;

import io.tierstream.client.Event;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.simulation.history.Violation.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The content of a stream according to its final read, and the guarantees that this content gives to writers. Lineage is
 * inferred from keys: of two segments that hold the same key, the one with the smaller id is an ancestor of the other.
 */
final class StoredStream {
    private record KeyOfSession(Bytes key, String writerName, int sessionIndex) {}

    private final List<AppendOperation> appends;
    private final Map<Integer, StoredEvent> eventsById = new HashMap<>();
    private final Map<Bytes, List<StoredEvent>> eventsByKey = new TreeMap<>();
    private final Map<Long, List<StoredEvent>> eventsBySegment = new TreeMap<>();
    private final Map<Long, Set<Long>> ancestorsBySegment = new TreeMap<>();

    /** Indexes {@code finalEvents}, each of which is a distinct element of {@code appends}. */
    StoredStream(List<AppendOperation> appends, List<Event> finalEvents) {
        this.appends = appends;
        List<Event> sortedEvents = finalEvents.stream()
                .sorted(Comparator.comparingLong(Event::segmentId).thenComparingLong(Event::offset))
                .toList();
        for (Event event : sortedEvents) {
            AppendOperation append = appends.get(EventContent.parseEventId(event));
            var stored = new StoredEvent(append, event.segmentId(), event.offset(), event.appendTimeMicros());
            List<StoredEvent> eventsOfKey =
                    eventsByKey.computeIfAbsent(append.getContent().getOrderingKey(), key -> new ArrayList<>());
            Set<Long> ancestors = ancestorsBySegment.computeIfAbsent(event.segmentId(), id -> new TreeSet<>());
            long previousSegmentId = eventsOfKey.isEmpty()
                    ? event.segmentId()
                    : eventsOfKey.getLast().segmentId();
            if (previousSegmentId != event.segmentId() && ancestors.add(previousSegmentId)) {
                ancestors.addAll(getAncestors(previousSegmentId));
            }
            eventsOfKey.add(stored);
            eventsById.put(append.eventId, stored);
            eventsBySegment
                    .computeIfAbsent(event.segmentId(), id -> new ArrayList<>())
                    .add(stored);
        }
    }

    /** Returns a confirmed event. Valid after {@link #checkGuarantees}. */
    StoredEvent getEvent(int eventId) {
        return Objects.requireNonNull(eventsById.get(eventId));
    }

    /** Returns the events of each key in stored order. */
    Map<Bytes, List<StoredEvent>> getEventsByKey() {
        return eventsByKey;
    }

    Set<Long> getAncestors(long segmentId) {
        return Objects.requireNonNull(ancestorsBySegment.get(segmentId));
    }

    void checkGuarantees() {
        checkNothingLost();
        eventsBySegment.values().forEach(StoredStream::checkSegment);
        eventsByKey.values().forEach(StoredStream::checkKeyOrder);
        eventsBySegment.forEach(this::checkAncestorsWereSealed);
    }

    private void checkNothingLost() {
        for (AppendOperation append : appends) {
            if (append.getConfirmedTick() != History.NEVER && !eventsById.containsKey(append.eventId)) {
                throw new Violation(Kind.LOST_EVENT, "the final read lacks " + append);
            }
        }
        Map<KeyOfSession, AppendOperation> absentAppends = new HashMap<>();
        for (AppendOperation append : appends) {
            var key = new KeyOfSession(append.getContent().getOrderingKey(), append.writerName, append.sessionIndex);
            if (!eventsById.containsKey(append.eventId)) {
                absentAppends.putIfAbsent(key, append);
            } else if (absentAppends.containsKey(key)) {
                throw new Violation(
                        Kind.WRITER_GAP,
                        "%s is stored without the earlier %s".formatted(append, absentAppends.get(key)));
            }
        }
    }

    private static void checkSegment(List<StoredEvent> events) {
        for (int index = 0; index < events.size(); index++) {
            if (events.get(index).offset() != index) {
                throw new Violation(Kind.OFFSET_GAP, "expected offset=%d for %s".formatted(index, events.get(index)));
            }
            if (index > 0) {
                checkAppendTimes(events.get(index - 1), events.get(index));
            }
        }
    }

    /** One writer's events keep their call order, and any event follows those that were confirmed before it was sent. */
    private static void checkKeyOrder(List<StoredEvent> events) {
        Map<String, StoredEvent> previousByWriter = new HashMap<>();
        StoredEvent latestSent = events.getFirst();
        for (StoredEvent event : events) {
            StoredEvent previous = previousByWriter.put(event.append().writerName, event);
            if (previous != null && previous.append().startTick > event.append().startTick) {
                throw new Violation(Kind.WRONG_ORDER, "%s is stored before the earlier %s".formatted(previous, event));
            }
            if (latestSent.append().startTick > event.append().getConfirmedTick()) {
                throw new Violation(
                        Kind.WRONG_ORDER, "%s is stored before the already confirmed %s".formatted(latestSent, event));
            }
            if (event.append().startTick > latestSent.append().startTick) {
                latestSent = event;
            }
        }
    }

    private void checkAncestorsWereSealed(long segmentId, List<StoredEvent> events) {
        long firstConfirmedTick = events.stream()
                .mapToLong(event -> event.append().getConfirmedTick())
                .min()
                .orElseThrow();
        for (long ancestorId : getAncestors(segmentId)) {
            List<StoredEvent> ancestorEvents = Objects.requireNonNull(eventsBySegment.get(ancestorId));
            checkAppendTimes(ancestorEvents.getLast(), events.getFirst());
            for (StoredEvent event : ancestorEvents) {
                if (event.append().startTick > firstConfirmedTick) {
                    throw new Violation(
                            Kind.APPEND_AFTER_SEAL,
                            "%s was sent after the successor segmentId=%d was active".formatted(event, segmentId));
                }
            }
        }
    }

    private static void checkAppendTimes(StoredEvent earlier, StoredEvent later) {
        if (earlier.appendTimeMicros() > later.appendTimeMicros()) {
            throw new Violation(Kind.DECREASING_APPEND_TIME, "%s precedes %s".formatted(earlier, later));
        }
    }
}
