package io.tierstream.client.group;

import java.util.HashMap;
import java.util.Map;

/** The polled offsets that a session expiry left uncommitted, and that no assignment which ended later has passed. */
final class UncommittedRanges {
    private final Map<Long, OffsetRange> rangesBySegmentId = new HashMap<>();

    private record OffsetRange(long firstOffset, long endOffset) {}

    /** Adds the polled events of {@code segment} that are not saved. */
    void recordExpiry(AssignedSegment segment) {
        removeOffsetsBefore(segment.segmentId, segment.savedOffset);
        if (segment.savedOffset < segment.polledEventsEndOffset) {
            rangesBySegmentId.merge(
                    segment.segmentId,
                    new OffsetRange(segment.savedOffset, segment.polledEventsEndOffset),
                    (previous, added) ->
                            new OffsetRange(added.firstOffset(), Math.max(previous.endOffset(), added.endOffset())));
        }
    }

    void removeOffsetsBefore(long segmentId, long offset) {
        rangesBySegmentId.computeIfPresent(
                segmentId,
                (id, range) -> offset >= range.endOffset()
                        ? null
                        : new OffsetRange(Math.max(range.firstOffset(), offset), range.endOffset()));
    }

    boolean containsOffset(long segmentId, long offset) {
        OffsetRange range = rangesBySegmentId.get(segmentId);
        return range != null && offset >= range.firstOffset() && offset < range.endOffset();
    }
}
