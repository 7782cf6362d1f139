package io.tierstream.client.writer;

import io.tierstream.client.cluster.SegmentMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The events that pass from the {@link EventIntake} to the loop together, in sequence order. They are in an array, because following
 * links that another core has written would cost one cache miss after another.
 */
public final class EventList {
    /** A longer list, which only a stalled loop causes, is not reused. */
    private static final int MAX_REUSED_CAPACITY = 4096;

    PendingEvent[] events = new PendingEvent[1];

    /** The interval of each event in {@link #segments}. */
    int[] intervalIndexes = new int[1];

    /** The map by which all the events were routed, or null if there is no such map. */
    @Nullable
    SegmentMap segments;

    /** When the first event was accepted. */
    long startNanos;

    private int eventCount;
    private long recordBytes;

    EventList() {}

    public int getEventCount() {
        return eventCount;
    }

    /** Returns the length of the records as they are sent. */
    long getRecordBytes() {
        return recordBytes;
    }

    /** Adds an event, which is in {@code intervalIndex} of {@code eventSegments} unless that is null. */
    @SuppressWarnings("ReferenceEquality") // A changed map is a new instance.
    void addEvent(PendingEvent event, @Nullable SegmentMap eventSegments, int intervalIndex) {
        if (eventCount == events.length) {
            events = Arrays.copyOf(events, 2 * eventCount);
            intervalIndexes = Arrays.copyOf(intervalIndexes, 2 * eventCount);
        }
        if (segments != eventSegments) {
            segments = eventCount == 0 ? eventSegments : null;
        }
        events[eventCount] = event;
        intervalIndexes[eventCount++] = intervalIndex;
        recordBytes += event.getRecordLength();
    }

    /** Removes all events, and returns whether the list is small enough for reuse. */
    boolean clear() {
        Arrays.fill(events, 0, eventCount, null);
        eventCount = 0;
        recordBytes = 0;
        return events.length <= MAX_REUSED_CAPACITY;
    }
}
