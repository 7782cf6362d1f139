package io.tierstream.protocol.model;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Where the events in the ancestors of a {@link LineageMark} end, for each of its segments. It outlasts those ancestors.
 *
 * @param segmentIdLimit that of the mark
 * @param entries in the order of their {@code segmentId}; nothing is known about a segment without one
 */
public record AncestorEnds(long segmentIdLimit, List<Entry> entries) {
    /**
     * No event in an ancestor that overlaps {@code segmentId} has a segment id and offset at or after
     * ({@code ancestorId}, {@code endOffset}).
     *
     * @param lastAppendTimeMicros no such event has a later append time; {@link Long#MAX_VALUE} if that is unknown
     * @param intervals partition the segment's range in key order; empty if all keys have the same end, or to limit the size
     */
    public record Entry(
            long segmentId, long ancestorId, long endOffset, long lastAppendTimeMicros, List<Interval> intervals) {
        public Entry(long segmentId, long ancestorId, long endOffset) {
            this(segmentId, ancestorId, endOffset, Long.MAX_VALUE, List.of());
        }

        /** Returns the ends of {@code keys}, which lie in the segment's range, in key order. */
        public List<Interval> findIntervals(KeyRange keys) {
            if (intervals.isEmpty()
                    || !intervals
                            .get(0)
                            .range()
                            .span(intervals.get(intervals.size() - 1).range())
                            .encloses(keys)) {
                return List.of(new Interval(keys, ancestorId, endOffset, lastAppendTimeMicros));
            }
            return intervals.stream()
                    .filter(interval -> interval.range().overlaps(keys))
                    .map(interval -> new Interval(
                            Objects.requireNonNull(interval.range().intersect(keys)),
                            interval.ancestorId(),
                            interval.endOffset(),
                            interval.lastAppendTimeMicros()))
                    .toList();
        }
    }

    /** Like {@link Entry}, for the ancestors that overlap {@code range}. */
    public record Interval(KeyRange range, long ancestorId, long endOffset, long lastAppendTimeMicros) {}

    /**
     * Returns whether {@code position} is in an ancestor of each of {@code markSegments}, and no ancestor that overlaps
     * {@code keys} has an event after it, at or after {@code fromMicros}.
     * That is unknown for a segment of an earlier generation, which a restore may have lost.
     */
    public boolean isCaughtUp(
            SegmentPosition position, KeyRange keys, long fromMicros, List<SegmentInfo> markSegments) {
        return Generations.getGeneration(position.getSegmentId()) == Generations.getGeneration(segmentIdLimit - 1)
                && markSegments.stream().allMatch(segment -> followsLastEvent(position, keys, fromMicros, segment));
    }

    private boolean followsLastEvent(
            SegmentPosition position, KeyRange keys, long fromMicros, SegmentInfo markSegment) {
        long markSegmentId = markSegment.segmentId();
        int index = Collections.binarySearch(
                entries, new Entry(markSegmentId, 0, 0), Comparator.comparingLong(Entry::segmentId));
        if (index < 0 || position.getSegmentId() >= markSegmentId) {
            return false;
        }
        KeyRange sharedKeys = markSegment.range().intersect(keys);
        return sharedKeys == null
                || entries.get(index).findIntervals(sharedKeys).stream()
                        .allMatch(end -> end.lastAppendTimeMicros() < fromMicros
                                || position.getSegmentId() > end.ancestorId()
                                || (position.getSegmentId() == end.ancestorId()
                                        && position.offset() == end.endOffset()));
    }
}
