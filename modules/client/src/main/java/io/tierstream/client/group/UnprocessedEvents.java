package io.tierstream.client.group;

import io.tierstream.client.Event;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The positions of the events that are polled and not processed, in the order of their delivery. */
final class UnprocessedEvents {
    static final int MAX_ENDED_SEGMENT_COUNT = 16_384;

    private final Deque<Run> runs = new ArrayDeque<>();

    /** By segment id, the offset that follows the polled events of its ended assignments. */
    private final NavigableMap<Long, Long> deliveredEndOffsets = new TreeMap<>();

    /** The highest id evicted from {@code deliveredEndOffsets}. Any event of a segment up to it may be a redelivery. */
    private long maxEvictedSegmentId = Long.MIN_VALUE;

    record EventPosition(long segmentId, long offset) {}

    private static final class EventReference extends WeakReference<Event> {
        final long offset;

        EventReference(Event event) {
            super(event);
            this.offset = event.offset();
        }
    }

    /** Events of one assignment that were polled in succession. */
    private static final class Run {
        final AssignedSegment segment;
        long firstOffset;
        long endOffset;

        /** The events in offset order, if an ended assignment may have delivered the same positions. Otherwise null. */
        final @Nullable Deque<EventReference> redeliveredEvents;

        Run(AssignedSegment segment, long firstOffset, boolean redelivered) {
            this.redeliveredEvents = redelivered ? new ArrayDeque<>() : null;
            this.segment = segment;
            this.firstOffset = firstOffset;
        }

        boolean contains(Event event) {
            return segment.segmentId == event.segmentId()
                    && event.offset() >= firstOffset
                    && event.offset() < endOffset;
        }

        @SuppressWarnings("ReferenceEquality") // The instance identifies the delivery.
        boolean hasRedelivered(Event event) {
            return redeliveredEvents != null
                    && redeliveredEvents.stream()
                            .takeWhile(reference -> reference.offset <= event.offset())
                            .anyMatch(reference -> reference.get() == event);
        }

        void removeEventsBefore(long offset) {
            firstOffset = offset;
            while (redeliveredEvents != null
                    && !redeliveredEvents.isEmpty()
                    && redeliveredEvents.element().offset < offset) {
                redeliveredEvents.remove();
            }
        }
    }

    boolean isEmpty() {
        return runs.isEmpty();
    }

    /** Returns the position of the last polled event, or null if it is processed. */
    @Nullable
    EventPosition findLastPosition() {
        Run run = runs.peekLast();
        return run == null ? null : new EventPosition(run.segment.segmentId, run.endOffset - 1);
    }

    /** Returns the offset before which an ended assignment of {@code segmentId} may have delivered events. */
    long getDeliveredEndOffset(long segmentId) {
        return segmentId <= maxEvictedSegmentId ? Long.MAX_VALUE : deliveredEndOffsets.getOrDefault(segmentId, 0L);
    }

    /**
     * Records the end of an assignment. A later one may deliver its events again, after a reset also the committed ones, and
     * the application may still pass their first instances to a commit.
     */
    void recordLoss(AssignedSegment segment) {
        if (segment.polledEventsEndOffset > 0) {
            deliveredEndOffsets.merge(segment.segmentId, segment.polledEventsEndOffset, Math::max);
        }
        if (deliveredEndOffsets.size() > MAX_ENDED_SEGMENT_COUNT) {
            maxEvictedSegmentId = Math.max(
                    maxEvictedSegmentId, deliveredEndOffsets.pollFirstEntry().getKey());
        }
    }

    /** Counts {@code event} as polled. */
    void addEvent(AssignedSegment segment, Event event) {
        long offset = event.offset();
        boolean redelivered = offset < segment.redeliveryEndOffset;
        Run run = runs.peekLast();
        if (run == null || !run.segment.equals(segment) || redelivered != (run.redeliveredEvents != null)) {
            run = new Run(segment, offset, redelivered);
            runs.add(run);
        }
        if (run.redeliveredEvents != null) {
            run.redeliveredEvents.add(new EventReference(event));
        }
        run.endOffset = offset + 1;
        segment.polledOffset = offset + 1;
        segment.polledEventsEndOffset = offset + 1;
    }

    /** Counts all events as processed, and passes {@code listener} their segments. */
    void processAll(Consumer<AssignedSegment> listener) {
        while (!runs.isEmpty()) {
            processFirstRun(runs.element().endOffset, listener);
        }
    }

    /**
     * Like {@link #processAll}, but only up to and including {@code event}. If its position was delivered twice, only the
     * instance of the second delivery counts as that, since the events between the two may not be processed. Returns whether
     * the event was found.
     */
    boolean processThrough(Event event, Consumer<AssignedSegment> listener) {
        Run lastRun = runs.stream()
                .filter(run -> run.contains(event) && (run.redeliveredEvents == null || run.hasRedelivered(event)))
                .max(Comparator.comparing(run -> run.redeliveredEvents != null))
                .orElse(null);
        if (lastRun == null) {
            return false;
        }
        while (!runs.element().equals(lastRun)) {
            processFirstRun(runs.element().endOffset, listener);
        }
        processFirstRun(event.offset() + 1, listener);
        return true;
    }

    private void processFirstRun(long endOffset, Consumer<AssignedSegment> listener) {
        Run run = runs.element();
        run.removeEventsBefore(endOffset);
        if (endOffset == run.endOffset) {
            runs.remove();
        }
        run.segment.markProcessed(endOffset);
        listener.accept(run.segment);
    }
}
