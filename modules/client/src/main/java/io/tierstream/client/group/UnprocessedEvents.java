package io.tierstream.client.group;

import io.tierstream.client.Event;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The positions of the events that are polled and not processed, in the order of their delivery. */
final class UnprocessedEvents {
    private final Deque<Run> runs = new ArrayDeque<>();

    /** By segment id, the offset that follows the unprocessed events of its lost assignments. */
    private final Map<Long, Long> lostEndOffsets = new HashMap<>();

    /** Events of one assignment that were polled in succession. */
    private static final class Run {
        final AssignedSegment segment;
        long firstOffset;
        long endOffset;

        /** The events by offset, if a lost assignment may have delivered the same positions. Otherwise null. */
        final @Nullable Map<Long, WeakReference<Event>> redeliveredEvents;

        Run(AssignedSegment segment, long firstOffset, boolean redelivered) {
            this.redeliveredEvents = redelivered ? new HashMap<>() : null;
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
            WeakReference<Event> reference = redeliveredEvents == null ? null : redeliveredEvents.get(event.offset());
            return reference != null && reference.get() == event;
        }
    }

    boolean isEmpty() {
        return runs.isEmpty();
    }

    /** Records the end of an assignment, whose unprocessed events a later one may deliver again. */
    void recordLoss(AssignedSegment segment) {
        if (segment.processedOffset < segment.polledEventsEndOffset) {
            lostEndOffsets.merge(segment.segmentId, segment.polledEventsEndOffset, Math::max);
        }
    }

    /** Counts {@code event} as polled. */
    void addEvent(AssignedSegment segment, Event event) {
        long offset = event.offset();
        boolean redelivered = !lostEndOffsets.isEmpty() && offset < lostEndOffsets.getOrDefault(segment.segmentId, 0L);
        Run run = runs.peekLast();
        if (run == null || !run.segment.equals(segment) || redelivered != (run.redeliveredEvents != null)) {
            run = new Run(segment, offset, redelivered);
            runs.add(run);
        }
        if (run.redeliveredEvents != null) {
            run.redeliveredEvents.put(offset, new WeakReference<>(event));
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
        run.firstOffset = endOffset;
        if (endOffset == run.endOffset) {
            runs.remove();
        }
        if (runs.isEmpty()) {
            lostEndOffsets.clear();
        }
        run.segment.markProcessed(endOffset);
        listener.accept(run.segment);
    }
}
