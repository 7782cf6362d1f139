package io.tierstream.client.group;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.tierstream.client.Event;
import io.tierstream.client.GroupOptions;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.cluster.TimeBounds;
import io.tierstream.client.group.AssignmentChange.Kind;
import io.tierstream.client.group.UnprocessedEvents.EventPosition;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.EventFilter;
import io.tierstream.client.reader.SegmentReader;
import io.tierstream.protocol.message.GroupMessage.Assignment;
import io.tierstream.protocol.message.GroupMessage.Grant;
import io.tierstream.protocol.message.GroupMessage.GroupFilter;
import io.tierstream.protocol.message.GroupMessage.GroupSnapshot;
import io.tierstream.protocol.message.GroupMessage.PendingSkip;
import io.tierstream.protocol.message.GroupMessage.Progress;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The segments of one member: reads them into a queue, and tracks which events are polled, processed and saved. Queued
 * events of a segment that is revoked or lost are dropped when they reach the head. Confined to its event loop.
 */
final class MemberAssignment implements SegmentReader.Listener {
    /** One poll merges queued batches until it has this many bytes. */
    private static final int POLL_TARGET_BYTES = 1 << 20;

    private static final long BACKLOG_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final Supplier<SegmentReader> readerFactory;
    private final Listener listener;
    private final SegmentSkipper skipper;
    private final KeyRange routingRange;
    private final long toMicros;
    private final int maxPollEventCount;
    private final boolean announcing;
    private final boolean paced;
    private final GroupFilter groupFilter;
    private final LongObjectMap<AssignedSegment> segments = new LongObjectHashMap<>();
    private final Deque<Entry> queue = new ArrayDeque<>();
    private final UnprocessedEvents unprocessedEvents = new UnprocessedEvents();
    private final UncommittedRanges uncommittedRanges = new UncommittedRanges();
    private final AssignmentChanges changes = new AssignmentChanges(this::reportIfReleasable);
    /** The segments whose first event from the group's start time on has not arrived. */
    private final LongObjectMap<AssignedSegment> seekingSegments = new LongObjectHashMap<>();
    /** The segments whose progress is neither saved nor being reported. */
    private final Set<AssignedSegment> changedSegments = new LinkedHashSet<>();

    /** By segment id, the queued {@link SkipEntry} that no event of its segment follows, and that takes its later positions. */
    private final LongObjectMap<SkipEntry> trailingSkips = new LongObjectHashMap<>();

    /** The ends of the events left uncommitted by the expiries since the last polled event. Replaced, never modified. */
    private Map<Long, Long> expiredEndOffsets = Map.of();

    private SegmentReader reader;

    /** The {@link GroupSnapshot#skipBeforeMicros} for which the reader was last replaced. */
    private long restartMicros = Long.MIN_VALUE;

    private long nextEntryNumber;
    /** How many events of the queue's first entry earlier polls have consumed. */
    private int headEventIndex;

    private boolean stopped;

    /** The owner of the assignment. Called on the loop. */
    interface Listener {
        /** There are events, or a change for the application's listener. */
        void onEventsQueued();

        /** A segment can be released, and other members may be waiting for the report. */
        void onSegmentReleasable();

        /** Reading has stopped. The queued events remain. */
        void onReadFailure(TierstreamException error);

        CompletableFuture<GroupSnapshot> fetchSnapshot();
    }

    private sealed interface Entry {}

    private record EventsEntry(long number, long arrivalNanos, EventBatch batch) implements Entry {}

    /** The events before {@code offset} that are not in an earlier entry are outside the filter. */
    private static final class SkipEntry implements Entry {
        final AssignedSegment segment;
        long offset;

        SkipEntry(AssignedSegment segment) {
            this.segment = segment;
        }
    }

    /** {@code successors} is empty at the end time. */
    private record EndEntry(AssignedSegment segment, List<SegmentInfo> successors) implements Entry {}

    MemberAssignment(StreamGroups stream, Executor workers, GroupOptions options, Listener listener) {
        this.loop = stream.cluster().getLoop();
        this.listener = listener;
        ReaderOptions selection = options.selection();
        this.toMicros = TimeBounds.of(null, selection.toTime()).toMicros();
        this.maxPollEventCount = options.maxPollEventCount();
        this.announcing = options.listener() != null;
        this.paced = selection.speed() != null;
        var filter = new EventFilter(selection, stream.getStream().config().routing());
        this.groupFilter = filter.createGroupFilter();
        this.routingRange = filter.getRoutingRange();
        this.skipper = new SegmentSkipper(stream.cluster(), this::skipToTail, this::failReading);
        this.readerFactory = () -> {
            var created = new SegmentReader(stream.cluster(), workers, filter, options.bufferBytes(), this);
            created.setStartTime(stream.initialLayout().expiryTimeMicros());
            created.setSpeed(selection.speed());
            return created;
        };
        this.reader = readerFactory.get();
    }

    GroupFilter getFilter() {
        return groupFilter;
    }

    /** Starts new assignments, and continues those whose generation is unchanged. */
    void applyAssignment(Assignment assignment) {
        if (assignment.complete()) {
            Map<Long, Long> generations = assignment.grants().stream()
                    .collect(Collectors.toMap(grant -> grant.position().getSegmentId(), Grant::generation));
            List.copyOf(segments.values()).stream()
                    .filter(segment -> !Objects.equals(generations.get(segment.segmentId), segment.generation))
                    .forEach(this::removeSegment);
            restartPaceIfUnassigned();
        }
        assignment.grants().forEach(this::applyGrant);
        for (long segmentId : assignment.revokedSegmentIds()) {
            AssignedSegment segment = segments.get(segmentId);
            if (segment != null) {
                segment.revoked = true;
                stopSegment(segment);
                recordChange(segment, Kind.REVOKED);
                reportIfReleasable(segment);
            }
        }
    }

    /** Drops all segments after an expiry, and returns whether a polled event of theirs may not have been saved. */
    boolean removeAllSegments() {
        List<AssignedSegment> lostSegments = List.copyOf(segments.values());
        lostSegments.forEach(uncommittedRanges::recordExpiry);
        Map<Long, Long> endOffsets = new HashMap<>(expiredEndOffsets);
        lostSegments.stream()
                .filter(segment -> segment.savedOffset < segment.polledEventsEndOffset)
                .forEach(segment -> endOffsets.merge(segment.segmentId, segment.polledEventsEndOffset, Math::max));
        expiredEndOffsets = endOffsets;
        lostSegments.forEach(this::endAssignment);
        return lostSegments.stream().anyMatch(segment -> segment.polledOffset > segment.savedOffset);
    }

    /** Removes the next events from the queue, and counts them as polled. There are none while a change is pending. */
    List<Event> takeEvents() {
        List<Event> events = new ArrayList<>();
        long byteCount = 0;
        while (byteCount < POLL_TARGET_BYTES && changes.isEmpty() && queue.peek() instanceof EventsEntry entry) {
            int previousCount = events.size();
            selectEvents(entry, events);
            if (headEventIndex < entry.batch().events().size()) {
                break;
            }
            queue.remove();
            headEventIndex = 0;
            byteCount += events.size() > previousCount ? entry.batch().byteCount() : 0;
            entry.batch().releaseAction().run();
            applyLeadingMarkers();
        }
        if (!events.isEmpty()) {
            expiredEndOffsets = Map.of();
        }
        return events;
    }

    /** Returns the end of the events that expiries left uncommitted, by segment id. It is empty once a later event is polled. */
    Map<Long, Long> getExpiredEndOffsets() {
        return expiredEndOffsets;
    }

    /** Records that the group has reached {@code endOffsets}, a result of {@link #getExpiredEndOffsets}. */
    void confirmExpiredOffsets(Map<Long, Long> endOffsets) {
        endOffsets.forEach(uncommittedRanges::removeOffsetsBefore);
        if (endOffsets.equals(expiredEndOffsets)) {
            expiredEndOffsets = Map.of();
        }
    }

    boolean hasSegmentBefore(GroupEnd end) {
        return segments.values().stream().anyMatch(end::isAheadOf);
    }

    boolean hasQueuedEvents() {
        return !queue.isEmpty();
    }

    boolean hasChanges() {
        return !changes.isEmpty();
    }

    @Nullable
    AssignmentChange takeChange() {
        return changes.takeChange();
    }

    /** Counts all polled events as processed. Returns whether an expiry prevents the commit of the last unprocessed one. */
    boolean markProcessed() {
        EventPosition lastPosition = unprocessedEvents.findLastPosition();
        unprocessedEvents.processAll(this::recordProgress);
        return lastPosition != null && isLostByExpiry(lastPosition.segmentId(), lastPosition.offset());
    }

    /**
     * Counts the polled events up to and including {@code event} as processed, or throws if no poll has returned it. Returns
     * whether an expiry prevents its commit.
     */
    boolean markProcessed(Event event) {
        AssignedSegment segment = segments.get(event.segmentId());
        if (!unprocessedEvents.processThrough(event, this::recordProgress)
                && segment != null
                && event.offset() >= Math.max(segment.polledOffset, segment.redeliveryEndOffset)) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "the event with offset=%d of segmentId=%d has not been polled by this member, whose next offset is %d"
                            .formatted(event.offset(), event.segmentId(), segment.polledOffset));
        }
        return isLostByExpiry(event.segmentId(), event.offset());
    }

    /** Returns whether an expiry left {@code offset} uncommitted, and the current assignment has not passed it. */
    private boolean isLostByExpiry(long segmentId, long offset) {
        AssignedSegment segment = segments.get(segmentId);
        return (segment == null || offset >= segment.processedOffset)
                && uncommittedRanges.containsOffset(segmentId, offset);
    }

    /** Returns whether progress depends on the application. */
    boolean isAwaitingApplication() {
        return !queue.isEmpty() || !unprocessedEvents.isEmpty() || !changes.isEmpty();
    }

    boolean isBacklogged() {
        return queue.peek() instanceof EventsEntry entry && loop.getNanos() - entry.arrivalNanos() > BACKLOG_AGE_NANOS;
    }

    /** Returns the progress since the last call. The caller passes it to {@link #finishReport}. */
    List<Progress> startReport() {
        if (!groupFilter.equals(GroupFilter.ALL)) {
            reader.reportPositions();
        }
        List<Progress> report = changedSegments.stream()
                .filter(this::isCurrent)
                .map(AssignedSegment::createProgress)
                .toList();
        changedSegments.clear();
        return report;
    }

    /** Forgets the released segments of a saved report, or includes the segments of another one in the next. */
    void finishReport(List<Progress> report, boolean saved) {
        for (Progress progress : report) {
            AssignedSegment segment = segments.get(progress.segmentId());
            if (segment == null || segment.generation != progress.generation()) {
                continue;
            }
            if (!saved) {
                changedSegments.add(segment);
            } else if (progress.released()) {
                removeSegment(segment);
                if (progress.successors().isEmpty()) {
                    restartPaceIfUnassigned();
                }
            } else {
                segment.savedOffset = progress.offset();
            }
        }
    }

    /** Stops reading and drops the queue. Progress can still be reported. */
    void stopReading() {
        closeReaders();
        queue.clear();
        trailingSkips.clear();
    }

    @Override
    public void onEvents(EventBatch batch) {
        if (!seekingSegments.isEmpty()) {
            batch.events().forEach(this::finishSeek);
        }
        if (!trailingSkips.isEmpty()) {
            batch.events().forEach(event -> trailingSkips.remove(event.segmentId()));
        }
        queue.add(new EventsEntry(nextEntryNumber++, loop.getNanos(), batch));
        listener.onEventsQueued();
    }

    @Override
    public void onSegmentEnd(SegmentInfo segment, List<SegmentInfo> successors) {
        queue.add(new EndEntry(Objects.requireNonNull(segments.get(segment.segmentId())), successors));
        applyLeadingMarkers();
    }

    @Override
    public void onPosition(SegmentPosition position) {
        long segmentId = position.getSegmentId();
        SkipEntry skip = trailingSkips.get(segmentId);
        if (skip == null) {
            skip = new SkipEntry(Objects.requireNonNull(segments.get(segmentId)));
            trailingSkips.put(segmentId, skip);
            queue.add(skip);
        }
        skip.offset = position.offset();
        applyLeadingMarkers();
    }

    /** The events that have expired may all be excluded ones, which the coordinator has learned since the last grant. */
    @Override
    public void onFailure(TierstreamException error) {
        if (stopped || error.getCode() != ErrorCode.DATA_EXPIRED || groupFilter.equals(GroupFilter.ALL)) {
            failReading(error);
            return;
        }
        Futures.handleOutcome(loop, listener.fetchSnapshot(), group -> restartReading(group, error), this::failReading);
    }

    /** Replaces the failed reader by one that continues after the polled events, or fails with {@code error} if it would too. */
    private void restartReading(GroupSnapshot group, TierstreamException error) {
        long skipBeforeMicros = findSkipBeforeMicros(group);
        boolean advancesSegment = segments.values().stream()
                .anyMatch(segment ->
                        segment.generation > group.startGeneration() && segment.fromMicros < skipBeforeMicros);
        if (stopped || (skipBeforeMicros <= restartMicros && !advancesSegment)) {
            failReading(error);
            return;
        }
        restartMicros = skipBeforeMicros;
        reader.close();
        reader = readerFactory.get();
        queue.clear();
        headEventIndex = 0;
        trailingSkips.clear();
        for (AssignedSegment segment : segments.values()) {
            if (segment.generation > group.startGeneration()) {
                segment.fromMicros = Math.max(segment.fromMicros, skipBeforeMicros);
            }
            if (segment.isReading()
                    && !segment.isEnding()
                    && segment.info.range().overlaps(routingRange)) {
                reader.paceAssignedSegment(segment.segmentId, segment.watermark.getProcessedMicros());
                reader.startSegment(segment.info, segment.polledOffset, segment.fromMicros);
                skipper.startSegment(segment);
            }
        }
    }

    /** A pending skip already holds for a member that has polled all the selected events of its own segments. */
    private long findSkipBeforeMicros(GroupSnapshot group) {
        long skipBeforeMicros = Objects.requireNonNullElse(group.skipBeforeMicros(), Long.MIN_VALUE);
        PendingSkip pending = group.pendingSkip();
        return pending != null && pending.requiredPositions().stream().noneMatch(this::hasUnpolledEventsBefore)
                ? Math.max(skipBeforeMicros, pending.timeMicros())
                : skipBeforeMicros;
    }

    private boolean hasUnpolledEventsBefore(SegmentPosition position) {
        AssignedSegment segment = segments.get(position.getSegmentId());
        return segment != null && segment.polledOffset < position.offset();
    }

    private void failReading(TierstreamException error) {
        if (!stopped) {
            closeReaders();
            listener.onReadFailure(error);
        }
    }

    private void closeReaders() {
        reader.close();
        skipper.close();
        stopped = true;
    }

    /** The positions of the next segments have no relation to the time that the member has reached. */
    private void restartPaceIfUnassigned() {
        if (segments.isEmpty()) {
            reader.restartPace();
        }
    }

    private void applyGrant(Grant grant) {
        AssignedSegment previous = segments.get(grant.position().getSegmentId());
        if (previous != null && previous.generation == grant.generation()) {
            return;
        }
        if (previous != null) {
            removeSegment(previous);
        }
        var segment = new AssignedSegment(
                grant,
                nextEntryNumber,
                unprocessedEvents.getDeliveredEndOffset(grant.position().getSegmentId()));
        segments.put(segment.segmentId, segment);
        if (stopped) {
            return;
        }
        if (!segment.info.range().overlaps(routingRange)) {
            skipper.startSegment(segment);
            return;
        }
        if (grant.fromMicros() != null) {
            seekingSegments.put(segment.segmentId, segment);
        }
        reader.paceAssignedSegment(segment.segmentId, grant.maxEventTimeMicros());
        reader.startSegment(segment.info, segment.polledOffset, segment.fromMicros);
        if (grant.skipBeforeMicros() != null) {
            skipper.startSegment(segment);
        }
        recordChange(segment, Kind.ASSIGNED);
    }

    /** Removes a segment whose polled events are committed, or whose position a reset has replaced. */
    private void removeSegment(AssignedSegment segment) {
        uncommittedRanges.removeOffsetsBefore(segment.segmentId, segment.polledOffset);
        endAssignment(segment);
    }

    private void endAssignment(AssignedSegment segment) {
        segments.remove(segment.segmentId);
        unprocessedEvents.recordLoss(segment);
        segment.revoked = true;
        stopSegment(segment);
        recordChange(segment, Kind.LOST);
    }

    private void stopSegment(AssignedSegment segment) {
        seekingSegments.remove(segment.segmentId);
        trailingSkips.remove(segment.segmentId);
        reader.stopSegment(segment.segmentId);
        skipper.stopSegment(segment);
    }

    private void recordChange(AssignedSegment segment, Kind kind) {
        if (announcing) {
            changes.recordChange(segment, kind);
            listener.onEventsQueued();
        }
    }

    /** Saves the offset of the start time without waiting for the application, which makes the lag exact. */
    private void finishSeek(Event event) {
        AssignedSegment segment = seekingSegments.remove(event.segmentId());
        if (segment != null) {
            skipEvents(segment, event.offset());
        }
    }

    private void selectEvents(EventsEntry entry, List<Event> selected) {
        List<Event> events = entry.batch().events();
        for (; headEventIndex < events.size() && selected.size() < maxPollEventCount; headEventIndex++) {
            Event event = events.get(headEventIndex);
            AssignedSegment segment = segments.get(event.segmentId());
            if (segment != null && segment.isReading() && entry.number() >= segment.firstEntryNumber) {
                unprocessedEvents.addEvent(segment, event);
                selected.add(event);
                // A future event time that no member has waited for would make all following events late.
                if (groupFilter.eventTimes() != null
                        && (paced || event.eventTimeMicros() <= event.appendTimeMicros())) {
                    segment.watermark.addPolledEvent(event);
                }
            }
        }
    }

    private void skipToTail(AssignedSegment segment, SegmentTail tail) {
        if (segment.info.range().overlaps(routingRange)) {
            // A container skips the events before the from time silently if no later one follows.
            skipper.stopSegment(segment);
            if (tail.lastAppendTimeMicros() < segment.fromMicros) {
                skipEvents(segment, tail.endOffset());
            }
            return;
        }
        skipEvents(segment, tail.endOffset());
        boolean atEndTime = tail.endOffset() > 0 && tail.lastAppendTimeMicros() >= toMicros;
        if (atEndTime || !tail.successors().isEmpty()) {
            skipper.stopSegment(segment);
            endSegment(segment, atEndTime ? List.of() : tail.successors());
        }
    }

    private void endSegment(AssignedSegment segment, List<SegmentInfo> successors) {
        if (successors.isEmpty()) {
            segment.reachedMicros = toMicros;
            changedSegments.add(segment);
        } else {
            segment.successors = successors;
            recordChange(segment, Kind.REVOKED);
            reportIfReleasable(segment);
        }
    }

    private void recordProgress(AssignedSegment segment) {
        changedSegments.add(segment);
        reportIfReleasable(segment);
    }

    /** Skipped events count as processed together with the polled events before them. */
    private void skipEvents(AssignedSegment segment, long offset) {
        if (offset > segment.polledOffset) {
            if (segment.processedOffset == segment.polledOffset) {
                segment.processedOffset = offset;
                changedSegments.add(segment);
            }
            segment.polledOffset = offset;
        }
    }

    /** A segment that is no longer read neither advances nor ends here, since some of its events may have been dropped. */
    private void applyLeadingMarkers() {
        while (!queue.isEmpty() && !(queue.element() instanceof EventsEntry)) {
            Entry entry = queue.remove();
            if (entry instanceof SkipEntry skip) {
                trailingSkips.remove(skip.segment.segmentId, skip);
                if (skip.segment.isReading()) {
                    skipEvents(skip.segment, skip.offset);
                }
            } else if (entry instanceof EndEntry end && end.segment().isReading()) {
                endSegment(end.segment(), end.successors());
            }
        }
    }

    private void reportIfReleasable(AssignedSegment segment) {
        if (segment.isReleasable()) {
            changedSegments.add(segment);
            listener.onSegmentReleasable();
        }
    }

    private boolean isCurrent(AssignedSegment segment) {
        return segment.equals(segments.get(segment.segmentId));
    }
}
