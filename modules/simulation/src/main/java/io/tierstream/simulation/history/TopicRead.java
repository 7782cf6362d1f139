package io.tierstream.simulation.history;

import io.tierstream.client.Event;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.simulation.history.Violation.Kind;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The lifetime of one reader of a Kafka partition in a {@link History}. */
public final class TopicRead {
    /** How the reader has found its position. */
    public enum Seek {
        START,
        END,
        /** To an append time. */
        TIME,
        /** To the offset of an event that a reader has received. */
        OFFSET,
        /** To the first event from a timestamp on. It receives only that event. */
        TIMESTAMP
    }

    final StreamInfo stream;
    final int partition;
    final Seek seek;
    final long argument;
    final long startTick;
    final NavigableMap<Long, Event> eventsByOffset = new TreeMap<>();
    long openedTick = History.NEVER;
    private final History history;

    TopicRead(History history, StreamInfo stream, int partition, Seek seek, long argument) {
        this.history = history;
        this.stream = stream;
        this.partition = partition;
        this.seek = seek;
        this.argument = argument;
        this.startTick = history.advanceTick();
    }

    public void recordOpened() {
        openedTick = history.advanceTick();
    }

    public void recordEvent(long offset, Event event) {
        if (eventsByOffset.ceilingKey(offset) != null) {
            throw new Violation(
                    Kind.WRONG_ORDER,
                    "%s received offset=%d after %d".formatted(this, offset, eventsByOffset.lastKey()));
        }
        eventsByOffset.put(offset, event);
    }

    /** Returns whether a reader from the start has received every acknowledged event of its partition. */
    public boolean hasReadAllAcknowledgedEvents() {
        Set<Integer> eventIds =
                eventsByOffset.values().stream().map(EventContent::parseEventId).collect(Collectors.toSet());
        return history.getAppends().stream()
                .filter(append -> append.isAcknowledged()
                        && selectsKey(append.getContent().getOrderingKey()))
                .allMatch(append -> eventIds.contains(append.eventId));
    }

    boolean selectsKey(Bytes key) {
        return stream.getTopic()
                .getRange(partition)
                .contains(stream.config().routing().getRoutingBytes(key.getArray()));
    }

    @Override
    public String toString() {
        return "the reader of partition=%d of %s with seek=%s(%d)".formatted(partition, stream, seek, argument);
    }
}
