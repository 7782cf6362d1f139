package io.tierstream.client.reader;

import io.tierstream.client.Event;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delays events so that one second of their append or event time passes in {@code 1 / speed} seconds. No event is early; one
 * that arrives late, or follows a later one of its segment, is passed on at the next tick.
 * The origin is the oldest first event of the segments. An older append time moves it back, except after {@link #addAssignedSegment}.
 * Each segment has a queue, so its events and actions keep their order. Delayed events
 * count against the reader's buffer, until {@link #freeBuffer} moves them to a budget of their own or discards them. Confined to its event loop.
 */
final class Pacer {
    /** The least time that the first event waits for older ones, since a group assigns its segments in steps. */
    private static final long START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Ends the wait for older events once the buffer has been full, since a segment may have no selected event at all. */
    private static final long ORIGIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** How long before its time a slice is urgent, which covers its fetch. */
    private static final long URGENCY_LEAD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Replaces that lead for the events that are discarded while others are overdue. */
    private static final long SHORT_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long BUFFER_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Events of different segments whose append times are closer may have been sent in either order. */
    private static final long CONCURRENT_APPEND_MICROS = TimeUnit.SECONDS.toMicros(1);

    private final EventLoop loop;
    private final double speed;
    private final boolean byEventTime;
    private final PaceOrigin origin;
    private final Consumer<EventBatch> consumer;
    private final Input input;
    private final long budgetBytes;
    private final Map<Long, Pause> pausesBySegment = new LinkedHashMap<>();
    private final Map<Long, Deque<Entry>> queuesBySegment = new LinkedHashMap<>();
    private final Deque<Runnable> finalActions = new ArrayDeque<>();

    /** The segments that were assigned after the start, until their first event. */
    private final Set<Long> newSegmentIds = new HashSet<>();

    /**
     * For those of them whose first event preceded the origin, the time by which they trail the others. By event time, every
     * other segment has the value 0 from its first event on.
     */
    private final Map<Long, Double> lagMicrosBySegment = new HashMap<>();

    /** By event time, the lag of a segment's finished predecessor. An event that would need a longer one is late. */
    private final Map<Long, Double> maxLagMicrosBySegment = new HashMap<>();

    /** The segments with a lag in event time that have not reached the origin. Their first events may only be late ones. */
    private final Set<Long> earlySegmentIds = new HashSet<>();

    /** Those of them whose first event was appended after the origin's event, although its event time is older. */
    private final Set<Long> lateSegmentIds = new HashSet<>();

    /** The greatest event time before the position of an assigned segment. Its events up to that time are late. */
    private final Map<Long, Long> watermarkMicrosBySegment = new HashMap<>();

    /** The unreleased events whose batches no longer count against the reader's buffer. */
    private long detachedBytes;

    private long bufferCheckNanos;
    private boolean tickScheduled;
    private boolean started;

    /** Until {@code started}, the earliest start. */
    private long startNanos;

    /** The time that is due at {@code startNanos}. */
    private long startTimeMicros = Long.MAX_VALUE;

    /** The append time of the event that has set {@code startTimeMicros}. */
    private long startAppendTimeMicros;

    /** The reader that adds the batches. */
    interface Input {
        /** Returns whether events that may be due soon wait for the buffer. */
        boolean isBlocked();

        /** Returns whether events that are due already wait for the buffer. */
        boolean isOverdue();

        /** Stops the segment of {@code event}. The result reads it again from that event on. */
        Runnable rewindSegment(Event event);
    }

    private sealed interface Entry {}

    /** Replaces a segment's discarded events, of which the first is due at {@code timeMicros}. */
    private record Pause(long timeMicros, long leadNanos, Runnable resumeAction) implements Entry {}

    private record Action(Runnable task, boolean reportsPosition) implements Entry {}

    /** The undelivered events of one segment in one batch. */
    private record Events(Deque<Event> events, Source source) implements Entry {}

    /** A batch, which is released when each of its events has been released or discarded. */
    private final class Source {
        final Runnable releaseAction;
        final long meanEventBytes;
        int unreleasedCount;
        boolean detached;

        Source(EventBatch batch) {
            releaseAction = batch.releaseAction();
            unreleasedCount = batch.events().size();
            meanEventBytes = batch.byteCount() / unreleasedCount;
        }

        void releaseEvents(int eventCount) {
            unreleasedCount -= eventCount;
            if (detached) {
                detachedBytes -= eventCount * meanEventBytes;
            } else if (unreleasedCount == 0) {
                releaseAction.run();
            }
        }

        /** Releases the batch early, if the pacer's budget can take its events. */
        boolean tryDetach() {
            long byteCount = unreleasedCount * meanEventBytes;
            if (detached || detachedBytes + byteCount > budgetBytes) {
                return false;
            }
            detached = true;
            detachedBytes += byteCount;
            releaseAction.run();
            return true;
        }
    }

    /** {@code budgetBytes} limits the delayed events that are outside the reader's buffer. */
    Pacer(
            EventLoop loop,
            double speed,
            boolean byEventTime,
            PaceOrigin origin,
            Input input,
            long budgetBytes,
            Consumer<EventBatch> consumer) {
        this.loop = loop;
        this.speed = speed;
        this.byEventTime = byEventTime;
        this.origin = origin;
        this.input = input;
        this.budgetBytes = budgetBytes;
        this.consumer = consumer;
        this.bufferCheckNanos = loop.getNanos();
    }

    void addBatch(EventBatch batch) {
        if (!started && queuesBySegment.isEmpty()) {
            startTimeMicros = Long.MAX_VALUE;
            startNanos = loop.getNanos() + START_DELAY_NANOS;
        }
        var source = new Source(batch);
        Map<Long, Deque<Event>> eventsBySegment = new LinkedHashMap<>();
        for (Event event : batch.events()) {
            eventsBySegment
                    .computeIfAbsent(event.segmentId(), segmentId -> new ArrayDeque<>())
                    .add(event);
        }
        eventsBySegment.forEach((segmentId, events) -> {
            long timeMicros = getTimeMicros(events.element());
            boolean precedesOrigin = timeMicros < startTimeMicros;
            if (newSegmentIds.remove(segmentId) && precedesOrigin) {
                initializeLag(events.element());
            } else if (precedesOrigin && !(started && byEventTime) && !lagMicrosBySegment.containsKey(segmentId)) {
                startTimeMicros = timeMicros;
                startAppendTimeMicros = events.element().appendTimeMicros();
                startNanos = started ? loop.getNanos() : startNanos;
            }
            if (byEventTime) {
                lagMicrosBySegment.putIfAbsent(segmentId, 0.0);
            }
            if (lateSegmentIds.contains(segmentId)) {
                double elapsedMicros = computeElapsedMicros(0);
                events.forEach(event -> skipGapToOrigin(segmentId, getTimeMicros(event), elapsedMicros));
            }
            queuesBySegment.computeIfAbsent(segmentId, id -> new ArrayDeque<>()).add(new Events(events, source));
        });
        scheduleTick();
    }

    /** Makes {@code firstEvent} of an assigned segment, which precedes the origin, due no later than now. */
    private void initializeLag(Event firstEvent) {
        long segmentId = firstEvent.segmentId();
        double lagMicros = computeElapsedMicros(0) + ((double) startTimeMicros - (double) getTimeMicros(firstEvent));
        lagMicrosBySegment.put(
                segmentId, Math.min(lagMicros, maxLagMicrosBySegment.getOrDefault(segmentId, lagMicros)));
        if (byEventTime) {
            earlySegmentIds.add(segmentId);
            if (firstEvent.appendTimeMicros() - startAppendTimeMicros > CONCURRENT_APPEND_MICROS) {
                lateSegmentIds.add(segmentId);
            }
        }
    }

    /** Limits the lag of {@code successors} to that of a segment whose events have all been delivered. */
    void finishSegment(long segmentId, List<SegmentInfo> successors) {
        Double lagMicros = lagMicrosBySegment.getOrDefault(segmentId, maxLagMicrosBySegment.get(segmentId));
        if (byEventTime && lagMicros != null) {
            successors.forEach(successor -> maxLagMicrosBySegment.merge(successor.segmentId(), lagMicros, Math::min));
        }
        discardSegment(segmentId);
    }

    /** After the start, paces a segment from its own first event if that precedes the origin, until it is discarded. */
    void addAssignedSegment(long segmentId, @Nullable Long maxEventTimeMicros) {
        if (byEventTime && maxEventTimeMicros != null) {
            watermarkMicrosBySegment.put(segmentId, maxEventTimeMicros);
        }
        if (started) {
            newSegmentIds.add(segmentId);
        }
    }

    /** Forgets the origin. */
    void restart() {
        started = false;
        maxLagMicrosBySegment.clear();
    }

    /** Returns whether the events of a segment from {@code appendTimeMicros} on may be due before they can be fetched. */
    boolean isUrgent(long segmentId, long appendTimeMicros) {
        return !queuesBySegment.isEmpty()
                && (byEventTime
                        ? needsEvents(segmentId)
                        : isDue(appendTimeMicros, computeHorizonMicros(segmentId, started ? URGENCY_LEAD_NANOS : 0)));
    }

    /** Returns whether the segment has no delayed event, and its next slice, from {@code appendTimeMicros} on, is due. */
    boolean isOverdue(SegmentCursor cursor, long appendTimeMicros) {
        return !queuesBySegment.containsKey(cursor.getSegmentId())
                && (byEventTime
                        ? cursor.isRewound() || !cursor.hasAdvanced() // Otherwise the segment may only be sparse.
                        : isDue(appendTimeMicros, computeHorizonMicros(cursor.getSegmentId(), 0)));
    }

    /** Returns whether the segment's delayed events may all be due before further ones can be fetched. */
    boolean needsEvents(long segmentId) {
        Deque<Entry> queue = queuesBySegment.get(segmentId);
        if (queue == null || !started || pausesBySegment.containsKey(segmentId)) {
            return queue == null;
        }
        double horizonMicros = computeHorizonMicros(segmentId, URGENCY_LEAD_NANOS);
        for (Entry entry : queue) {
            if (entry instanceof Events delayed
                    && !(isEventDue(delayed.events().getFirst(), horizonMicros)
                            && isEventDue(delayed.events().getLast(), horizonMicros))) {
                return false;
            }
        }
        return true;
    }

    /** Runs {@code task} after the events of a segment that have been added, which may be inside this call. */
    void runAfterSegment(long segmentId, Runnable task) {
        addAction(segmentId, new Action(task, false));
    }

    /** Like {@link #runAfterSegment}, but {@code task} replaces an earlier position report that is the queue's last entry. */
    void addPositionReport(long segmentId, Runnable task) {
        addAction(segmentId, new Action(task, true));
    }

    private void addAction(long segmentId, Action action) {
        Deque<Entry> queue = queuesBySegment.get(segmentId);
        if (queue == null) {
            action.task().run();
            return;
        }
        if (action.reportsPosition() && queue.peekLast() instanceof Action last && last.reportsPosition()) {
            queue.removeLast();
        }
        queue.add(action);
    }

    /** Runs {@code task} when no event is delayed any more, which may be inside this call. */
    void runAfterAll(Runnable task) {
        if (queuesBySegment.isEmpty()) {
            task.run();
        } else {
            finalActions.add(task);
        }
    }

    /** Drops the events and actions of a segment. */
    void discardSegment(long segmentId) {
        newSegmentIds.remove(segmentId);
        watermarkMicrosBySegment.remove(segmentId);
        lagMicrosBySegment.remove(segmentId);
        maxLagMicrosBySegment.remove(segmentId);
        earlySegmentIds.remove(segmentId);
        lateSegmentIds.remove(segmentId);
        pausesBySegment.remove(segmentId);
        Deque<Entry> queue = queuesBySegment.remove(segmentId);
        while (queue != null && !queue.isEmpty()) {
            discardEntry(queue.remove());
        }
    }

    private static void discardEntry(Entry entry) {
        if (entry instanceof Events delayed) {
            delayed.source().releaseEvents(delayed.events().size());
        }
    }

    void close() {
        queuesBySegment.values().forEach(Deque::clear);
        queuesBySegment.clear();
        pausesBySegment.clear();
        finalActions.clear();
    }

    private void scheduleTick() {
        if (!tickScheduled && !queuesBySegment.isEmpty()) {
            tickScheduled = true;
            loop.schedule(TICK_NANOS, this::handleTick);
        }
    }

    private void handleTick() {
        if ((!started || loop.getNanos() - bufferCheckNanos >= 0) && input.isBlocked()) {
            boolean freed =
                    freeBuffer(URGENCY_LEAD_NANOS) || ((!started || input.isOverdue()) && freeBuffer(SHORT_LEAD_NANOS));
            bufferCheckNanos = loop.getNanos() + (freed ? 0 : BUFFER_CHECK_INTERVAL_NANOS);
        }
        if (!started
                && !queuesBySegment.isEmpty()
                && loop.getNanos() - startNanos >= 0
                && (origin.isKnown(this::mayHaveOlderEvent) || isStartOverdue())) {
            started = true;
            startNanos = loop.getNanos();
        }
        if (started) {
            deliverDueEvents();
            resumeSegments();
        }
        while (queuesBySegment.isEmpty() && !finalActions.isEmpty()) {
            finalActions.remove().run();
        }
        tickScheduled = false;
        scheduleTick();
    }

    /**
     * Moves delayed events out of the reader's buffer. If they exceed the pacer's budget, each segment first loses those beyond an equal
     * share of it. They are read again {@code leadNanos} before they are due. Returns whether anything has changed.
     */
    private boolean freeBuffer(long leadNanos) {
        boolean changed = false;
        long delayedBytes = listDelayedEvents().stream()
                .mapToLong(delayed -> delayed.events().size() * delayed.source().meanEventBytes)
                .sum();
        if (delayedBytes > budgetBytes) {
            for (Map.Entry<Long, Deque<Entry>> queue : queuesBySegment.entrySet()) {
                changed |= trimQueue(queue.getKey(), queue.getValue(), budgetBytes / queuesBySegment.size(), leadNanos);
            }
        }
        for (Events delayed : listDelayedEvents()) {
            changed |= delayed.source().tryDetach();
        }
        return changed;
    }

    private List<Events> listDelayedEvents() {
        return queuesBySegment.values().stream()
                .flatMap(Deque::stream)
                .filter(Events.class::isInstance)
                .map(Events.class::cast)
                .toList();
    }

    /**
     * Pauses the segment at its first event beyond {@code shareBytes}, and returns false if there is none. It keeps the events of two leads,
     * so that each read gains at least one.
     */
    private boolean trimQueue(long segmentId, Deque<Entry> queue, long shareBytes, long leadNanos) {
        double horizonMicros = computeHorizonMicros(segmentId, 2 * leadNanos);
        long byteCount = 0;
        long maxTimeMicros = Long.MIN_VALUE;
        for (Entry entry : queue) {
            if (entry instanceof Events delayed) {
                for (Event event : delayed.events()) {
                    byteCount += delayed.source().meanEventBytes;
                    if (!isEventDue(event, horizonMicros)) {
                        maxTimeMicros = Math.max(maxTimeMicros, getTimeMicros(event));
                    }
                    if (byteCount > shareBytes && maxTimeMicros != Long.MIN_VALUE) {
                        var pause = new Pause(maxTimeMicros, leadNanos, input.rewindSegment(event));
                        discardFrom(queue, event.offset());
                        queue.add(pause);
                        pausesBySegment.put(segmentId, pause);
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** Removes the event at {@code offset}, and all later events and actions. */
    private static void discardFrom(Deque<Entry> queue, long offset) {
        while (!(queue.getLast() instanceof Events delayed
                && delayed.events().getFirst().offset() <= offset)) {
            discardEntry(queue.removeLast());
        }
        int eventCount = 0;
        for (; !delayed.events().isEmpty() && delayed.events().getLast().offset() >= offset; eventCount++) {
            delayed.events().removeLast();
        }
        if (delayed.events().isEmpty()) {
            queue.removeLast();
        }
        delayed.source().releaseEvents(eventCount);
    }

    private void resumeSegments() {
        for (long segmentId : List.copyOf(pausesBySegment.keySet())) {
            Pause pause = Objects.requireNonNull(pausesBySegment.get(segmentId));
            if (isDue(pause.timeMicros(), computeHorizonMicros(segmentId, pause.leadNanos()))) {
                pausesBySegment.remove(segmentId);
                Objects.requireNonNull(queuesBySegment.get(segmentId)).remove(pause);
                pause.resumeAction().run();
            }
        }
    }

    private boolean isStartOverdue() {
        return (detachedBytes > 0 || !pausesBySegment.isEmpty()) && loop.getNanos() - startNanos > ORIGIN_TIMEOUT_NANOS;
    }

    private boolean mayHaveOlderEvent(SegmentCursor cursor) {
        return !queuesBySegment.containsKey(cursor.getSegmentId())
                && (byEventTime || cursor.getLastAppendTimeMicros() < startTimeMicros);
    }

    /** A late event has the time of its segment's watermark, so that it sets no earlier origin and no longer lag. */
    private long getTimeMicros(Event event) {
        return byEventTime ? Math.max(event.eventTimeMicros(), getWatermarkMicros(event)) : event.appendTimeMicros();
    }

    private long getWatermarkMicros(Event event) {
        return watermarkMicrosBySegment.getOrDefault(event.segmentId(), Long.MIN_VALUE);
    }

    private boolean isEventDue(Event event, double elapsedMicros) {
        long timeMicros = getTimeMicros(event);
        return isDue(timeMicros, elapsedMicros) || timeMicros == getWatermarkMicros(event);
    }

    private double computeElapsedMicros(long leadNanos) {
        return (loop.getNanos() + leadNanos - startNanos) / 1000.0 * speed;
    }

    /** Returns the time from the origin up to which the segment's events are due within {@code leadNanos}. */
    private double computeHorizonMicros(long segmentId, long leadNanos) {
        return started ? computeElapsedMicros(leadNanos) - getLagMicros(segmentId) : leadNanos / 1000.0 * speed;
    }

    private double getLagMicros(long segmentId) {
        return lagMicrosBySegment.getOrDefault(segmentId, 0.0);
    }

    private void deliverDueEvents() {
        double elapsedMicros = computeElapsedMicros(0);
        for (long segmentId : List.copyOf(queuesBySegment.keySet())) {
            Deque<Entry> queue = queuesBySegment.get(segmentId);
            if (queue != null && queue.peek() instanceof Events next) {
                skipGapToOrigin(segmentId, getTimeMicros(next.events().element()), elapsedMicros);
            } else if (queue != null && queue.peek() instanceof Pause pause) {
                skipGapToOrigin(segmentId, pause.timeMicros(), elapsedMicros);
            }
            if (queue != null && drainQueue(queue, elapsedMicros - getLagMicros(segmentId))) {
                queuesBySegment.remove(segmentId, queue);
            }
        }
    }

    /** Shortens a segment's lag once, so that its first event from the origin on is due no later than now or its own time. */
    private void skipGapToOrigin(long segmentId, long timeMicros, double elapsedMicros) {
        if (timeMicros >= startTimeMicros && earlySegmentIds.remove(segmentId)) {
            lateSegmentIds.remove(segmentId);
            double overdueMicros = elapsedMicros - ((double) timeMicros - (double) startTimeMicros);
            lagMicrosBySegment.merge(segmentId, Math.max(overdueMicros, 0), Math::min);
        }
    }

    /** The difference is a {@code double}, since that of two event times can overflow. */
    private boolean isDue(long timeMicros, double elapsedMicros) {
        return (double) timeMicros - (double) startTimeMicros <= elapsedMicros;
    }

    /** Returns whether the queue is empty afterwards. The consumer and the actions may change any queue. */
    private boolean drainQueue(Deque<Entry> queue, double elapsedMicros) {
        while (!queue.isEmpty()) {
            if (queue.element() instanceof Events entry) {
                Deque<Event> events = entry.events();
                List<Event> due = new ArrayList<>();
                while (!events.isEmpty() && isEventDue(events.element(), elapsedMicros)) {
                    due.add(events.remove());
                }
                if (events.isEmpty()) {
                    queue.remove();
                }
                int eventCount = due.size();
                if (eventCount == 0) {
                    return false;
                }
                Source source = entry.source();
                consumer.accept(new EventBatch(
                        due, eventCount * source.meanEventBytes, () -> source.releaseEvents(eventCount)));
            } else if (queue.element() instanceof Pause) {
                return false;
            } else {
                ((Action) queue.remove()).task().run();
            }
        }
        return true;
    }
}
