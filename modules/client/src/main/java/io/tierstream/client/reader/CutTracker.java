package io.tierstream.client.reader;

import io.tierstream.client.Event;
import io.tierstream.client.GroupStart;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentFrontier;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.StreamInfo;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The positions that follow the batches that a reader's consumer has released. They trail the reader's cursors by its
 * read-ahead. Confined to its event loop.
 */
final class CutTracker {
    private final StreamInfo stream;
    private final long fromMicros;
    private final KeyRange range;
    private final SegmentFrontier frontier;
    private final Long2LongOpenHashMap offsets;

    /** In delivery order. A step is applied when it and all earlier ones are complete. */
    private final Deque<Step> steps = new ArrayDeque<>();

    /** By segment id, the step with a position that no event of the segment follows. It takes the later positions. */
    private final Map<Long, Step> trailingSkipSteps = new HashMap<>();

    /** By segment id, an offset before which all unread events precede {@code fromMicros}. */
    private final Map<Long, Long> startOffsets = new HashMap<>();

    /** The last positions of the segments that have ended since {@link #startPoll}, in that order. Null before its first call. */
    private @Nullable List<SegmentPosition> endedPositions;

    private static final class Step {
        final Runnable update;
        /** The positions that {@link #skipEvents} has added. Applied after {@code update}. */
        final Map<Long, Long> endOffsets = new HashMap<>();

        boolean complete;

        Step(Runnable update) {
            this.update = update;
        }
    }

    CutTracker(StreamInfo stream, GroupStart.Cut start, KeyRange range) {
        this.stream = stream;
        this.range = range;
        this.fromMicros = start.fromMicros();
        this.frontier = new SegmentFrontier(range, start.getSegments());
        this.offsets = new Long2LongOpenHashMap(start.getOffsets());
    }

    /** Returns {@code batch} with a release action that also advances the cut. */
    EventBatch trackBatch(EventBatch batch) {
        List<Event> events = batch.events();
        long[] runEnds = findRunEnds(events);
        var step = new Step(() -> {
            for (int index = 0; index < runEnds.length; index += 2) {
                raiseOffset(runEnds[index], runEnds[index + 1]);
            }
        });
        for (int index = 0; index < runEnds.length && !trailingSkipSteps.isEmpty(); index += 2) {
            trailingSkipSteps.remove(runEnds[index]);
        }
        steps.add(step);
        return new EventBatch(events, batch.byteCount(), () -> {
            completeStep(step);
            batch.releaseAction().run();
        });
    }

    /** Advances the cut past the events outside the filter before {@code position}, after the segment's batches so far. */
    void skipEvents(SegmentPosition position) {
        long segmentId = position.getSegmentId();
        if (steps.isEmpty()) {
            raiseOffset(segmentId, position.offset());
        } else {
            Step step = trailingSkipSteps.computeIfAbsent(segmentId, id -> steps.getLast());
            step.endOffsets.merge(segmentId, position.offset(), Math::max);
        }
    }

    /** Advances the cut in the segments of {@code tail} that have only events before the start time. */
    void skipEarlierEvents(StreamCut tail) {
        tail.tails().values().stream()
                .filter(segment -> segment.lastAppendTimeMicros() < fromMicros)
                .forEach(segment -> skipEarlierEvents(segment.segmentId(), segment.endOffset()));
    }

    /** Advances the cut to {@code offset}, which no selected event precedes, without waiting for any batch. */
    void skipEarlierEvents(long segmentId, long offset) {
        startOffsets.merge(segmentId, offset, Math::max);
    }

    void finishSegment(SegmentInfo segment, List<SegmentInfo> successors) {
        var step = new Step(() -> {
            frontier.finishSegment(segment, successors);
            startOffsets.remove(segment.segmentId());
            long endOffset = offsets.remove(segment.segmentId());
            if (endedPositions != null) {
                endedPositions.add(new SegmentPosition(segment, endOffset));
            }
        });
        steps.add(step);
        completeStep(step);
    }

    GroupStart.Cut getCut() {
        List<SegmentPosition> positions = frontier.getSegments().stream()
                .map(segment -> new SegmentPosition(segment, getOffset(segment)))
                .toList();
        return GroupStart.Cut.ofStream(stream, positions, fromMicros);
    }

    void startPoll() {
        endedPositions = new ArrayList<>();
    }

    /** Undoes the first end of a segment of {@code remainingEvents} and all later ends, which precede no other event. */
    GroupStart.Cut getCutBefore(List<Event> remainingEvents) {
        Map<Long, Long> firstOffsets = new HashMap<>();
        remainingEvents.forEach(event -> firstOffsets.putIfAbsent(event.segmentId(), event.offset()));
        List<SegmentPosition> positions = new ArrayList<>(getCut().positions());
        if (endedPositions != null) {
            endedPositions.stream()
                    .dropWhile(position -> !firstOffsets.containsKey(position.getSegmentId()))
                    .forEach(positions::add);
        }
        var known = GroupStart.Cut.ofStream(stream, positions, fromMicros);
        Map<Long, Long> earlierOffsets = known.getOffsets();
        earlierOffsets.putAll(firstOffsets);
        var earlier = new SegmentFrontier(range, known.getSegments());
        List<SegmentPosition> earlierPositions = earlier.getSegments().stream()
                .map(segment -> new SegmentPosition(
                        segment,
                        earlier.isReadable(segment) ? earlierOffsets.getOrDefault(segment.segmentId(), 0L) : 0))
                .toList();
        return GroupStart.Cut.ofStream(stream, earlierPositions, fromMicros);
    }

    /** A segment that waits for a predecessor has no position yet. */
    private long getOffset(SegmentInfo segment) {
        long offset = offsets.get(segment.segmentId());
        long startOffset = startOffsets.getOrDefault(segment.segmentId(), 0L);
        return startOffset > offset && frontier.isReadable(segment) ? startOffset : offset;
    }

    /** Returns pairs of a segment id and the offset after a run of its events. The consumer may change the list later. */
    private static long[] findRunEnds(List<Event> events) {
        var runEnds = new long[2 * events.size()];
        int length = 0;
        EncodedEvents encoded = events instanceof EncodedEvents list ? list : null;
        for (int index = 0; index < events.size(); index++) {
            long segmentId = encoded == null ? events.get(index).segmentId() : encoded.getSegmentId(index);
            if (length == 0 || runEnds[length - 2] != segmentId) {
                runEnds[length] = segmentId;
                length += 2;
            }
            runEnds[length - 1] = 1 + (encoded == null ? events.get(index).offset() : encoded.getOffset(index));
        }
        return length == runEnds.length ? runEnds : Arrays.copyOf(runEnds, length);
    }

    private void raiseOffset(long segmentId, long offset) {
        offsets.put(segmentId, Math.max(offsets.get(segmentId), offset));
    }

    private void completeStep(Step step) {
        step.complete = true;
        while (!steps.isEmpty() && steps.element().complete) {
            Step first = steps.remove();
            first.update.run();
            first.endOffsets.forEach((segmentId, offset) -> {
                raiseOffset(segmentId, offset);
                trailingSkipSteps.remove(segmentId, first);
            });
        }
    }
}
