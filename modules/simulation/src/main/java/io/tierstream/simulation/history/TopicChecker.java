package io.tierstream.simulation.history;

import io.tierstream.client.Event;
import io.tierstream.simulation.history.TopicRead.Seek;
import io.tierstream.simulation.history.Violation.Kind;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks the readers of Kafka partitions against the last read of a {@link History}, which {@link HistoryChecker} has accepted. Each must
 * have received consecutive events of its partition, in the order of append time, segment id and offset, from the position of its seek.
 */
public final class TopicChecker {
    private final History history;
    private final List<Event> sortedEvents;
    private final Map<Position, Integer> eventIdsByPosition = new HashMap<>();
    private final Map<Position, Long> offsetsByEvent = new HashMap<>();

    /** {@code number} is an offset or an event id. */
    private record Position(long originOffset, int partition, long number) {}

    private TopicChecker(History history) {
        this.history = history;
        this.sortedEvents = history.getReads().getLast().events.stream()
                .sorted(Comparator.comparingLong(Event::appendTimeMicros)
                        .thenComparingLong(Event::segmentId)
                        .thenComparingLong(Event::offset))
                .toList();
    }

    /** {@code dense} is true if no segment has spanned partitions, so that an event's offset is its index. */
    public static void checkHistory(History history, boolean dense) {
        var checker = new TopicChecker(history);
        history.getTopicReads().stream()
                .filter(read -> read.openedTick != History.NEVER)
                .forEach(read -> checker.checkRead(read, dense));
    }

    private void checkRead(TopicRead read, boolean dense) {
        List<Event> events = sortedEvents.stream()
                .filter(event -> read.selectsKey(getAppend(event).getContent().getOrderingKey()))
                .toList();
        List<Integer> eventIds = events.stream().map(EventContent::parseEventId).toList();
        if (read.eventsByOffset.isEmpty()) {
            if (read.seek == Seek.TIMESTAMP) {
                checkSkippedEvents(
                        read,
                        events.stream()
                                .filter(event -> getAppend(event).getConfirmedTick() < read.startTick)
                                .toList());
            }
            return;
        }
        Map.Entry<Long, Event> first = read.eventsByOffset.firstEntry();
        int index = eventIds.indexOf(EventContent.parseEventId(first.getValue()));
        if (index < 0 || (read.seek == Seek.OFFSET && first.getKey() != read.argument)) {
            throw new Violation(
                    Kind.UNSTABLE_POSITION,
                    "%s started with offset=%d, %s".formatted(read, first.getKey(), getAppend(first.getValue())));
        }
        checkSkippedEvents(read, events.subList(0, index));
        for (Map.Entry<Long, Event> entry : read.eventsByOffset.entrySet()) {
            AppendOperation append = getAppend(entry.getValue());
            if (index == events.size()
                    || append.eventId != eventIds.get(index)
                    || !Arrays.equals(
                            entry.getValue().value(), events.get(index).value())) {
                throw new Violation(
                        Kind.WRONG_ORDER, "%s received %s at index=%d of %s".formatted(read, append, index, eventIds));
            }
            if (isExcluded(read, entry.getValue())) {
                throw new Violation(Kind.EXCLUDED_EVENT, "%s received %s".formatted(read, append));
            }
            if (dense && entry.getKey() != index) {
                throw new Violation(
                        Kind.OFFSET_GAP, "%s received index=%d with offset=%d".formatted(read, index, entry.getKey()));
            }
            checkOffsetIsStable(read, entry.getKey(), append);
            index++;
        }
    }

    private void checkOffsetIsStable(TopicRead read, long offset, AppendOperation append) {
        long originOffset = read.stream.getTopic().getLastNumbering().originOffset();
        if (eventIdsByPosition.computeIfAbsent(new Position(0, read.partition, offset), _ -> append.eventId)
                        != append.eventId
                || offsetsByEvent.computeIfAbsent(
                                new Position(originOffset, read.partition, append.eventId), _ -> offset)
                        != offset) {
            throw new Violation(
                    Kind.UNSTABLE_POSITION,
                    "%s received %s with offset=%d, unlike another".formatted(read, append, offset));
        }
    }

    private void checkSkippedEvents(TopicRead read, List<Event> skipped) {
        for (Event event : skipped) {
            AppendOperation append = getAppend(event);
            boolean later = append.startTick > read.openedTick;
            boolean required = switch (read.seek) {
                case START -> true;
                case END -> later;
                case TIME ->
                    event.appendTimeMicros() >= read.argument && (later || append.getConfirmedTick() < read.startTick);
                case OFFSET -> false;
                case TIMESTAMP -> event.getTimestampMicros() >= read.argument;
            };
            if (required) {
                throw new Violation(Kind.SKIPPED_EVENT, "%s skipped %s".formatted(read, append));
            }
        }
    }

    private boolean isExcluded(TopicRead read, Event event) {
        boolean earlier = getAppend(event).getConfirmedTick() < read.startTick;
        return switch (read.seek) {
            case START, OFFSET -> false;
            case END -> earlier;
            case TIME -> earlier && event.appendTimeMicros() < read.argument;
            case TIMESTAMP -> event.getTimestampMicros() < read.argument;
        };
    }

    private AppendOperation getAppend(Event event) {
        return history.getAppends().get(EventContent.parseEventId(event));
    }
}
