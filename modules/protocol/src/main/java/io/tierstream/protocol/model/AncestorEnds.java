package io.tierstream.protocol.model;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;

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
     */
    public record Entry(long segmentId, long ancestorId, long endOffset) {}

    /**
     * Returns whether {@code position} is in an ancestor of each of {@code markSegments}, and no event of their keys lies
     * between it and them. That is unknown for a segment of an earlier generation, which a restore may have lost.
     */
    public boolean isCaughtUp(SegmentPosition position, List<SegmentInfo> markSegments) {
        return Generations.getGeneration(position.getSegmentId()) == Generations.getGeneration(segmentIdLimit - 1)
                && markSegments.stream().allMatch(segment -> followsLastEvent(position, segment.segmentId()));
    }

    private boolean followsLastEvent(SegmentPosition position, long markSegmentId) {
        int index = Collections.binarySearch(
                entries, new Entry(markSegmentId, 0, 0), Comparator.comparingLong(Entry::segmentId));
        if (index < 0 || position.getSegmentId() >= markSegmentId) {
            return false;
        }
        Entry entry = entries.get(index);
        return position.getSegmentId() > entry.ancestorId()
                || (position.getSegmentId() == entry.ancestorId() && position.offset() == entry.endOffset());
    }
}
