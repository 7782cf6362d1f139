package io.tierstream.client.reader;

import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Decides when a reader may start a segment, without knowing parent ids. It holds the known unfinished segments, among
 * which is, for every key of the reader's range, the oldest unfinished segment of that key. A segment may therefore start
 * when no segment here with a smaller id overlaps it within the range.
 */
final class SegmentFrontier {
    private final KeyRange range;
    /** The part of each unfinished segment's range that is within the reader's range, by segment id. */
    private final NavigableMap<Long, KeyRange> unfinishedRanges = new TreeMap<>();

    private final Map<Long, SegmentInfo> waitingSegments = new TreeMap<>();

    /** Starts from {@code startedSegments}, which are disjoint, overlap {@code range} and cover it. */
    SegmentFrontier(KeyRange range, List<SegmentInfo> startedSegments) {
        this.range = range;
        for (SegmentInfo segment : startedSegments) {
            unfinishedRanges.put(segment.segmentId(), clipRange(segment));
        }
    }

    boolean isEmpty() {
        return unfinishedRanges.isEmpty();
    }

    /**
     * Removes a started segment, and returns those that may start now. Only successors that overlap it are added: another
     * one may have further parents that are not known yet, or may have been finished already.
     */
    List<SegmentInfo> finishSegment(long segmentId, List<SegmentInfo> successors) {
        KeyRange finishedRange = Objects.requireNonNull(unfinishedRanges.remove(segmentId));
        for (SegmentInfo successor : successors) {
            if (successor.range().overlaps(finishedRange) && !unfinishedRanges.containsKey(successor.segmentId())) {
                unfinishedRanges.put(successor.segmentId(), clipRange(successor));
                waitingSegments.put(successor.segmentId(), successor);
            }
        }
        List<SegmentInfo> startable = waitingSegments.values().stream()
                .filter(segment -> segment.range().overlaps(finishedRange) && !hasUnfinishedAncestor(segment))
                .toList();
        startable.forEach(segment -> waitingSegments.remove(segment.segmentId()));
        return startable;
    }

    private boolean hasUnfinishedAncestor(SegmentInfo segment) {
        return unfinishedRanges.headMap(segment.segmentId()).values().stream().anyMatch(segment.range()::overlaps);
    }

    private KeyRange clipRange(SegmentInfo segment) {
        return Objects.requireNonNull(segment.range().intersect(range));
    }
}
