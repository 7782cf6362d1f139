package io.tierstream.controller;

import io.tierstream.controller.state.Command.ResumeActivation;
import io.tierstream.protocol.message.RestoreMessage.UnfinishedSegment;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** The unfinished segments of one stream in all its containers. They include its latest layout, so no index is read. */
record StoredLayout(long streamId, List<UnfinishedSegment> segments) {
    /** The result is in key order, and covers the key space unless an activation was interrupted or a container lacks a segment. */
    List<SegmentInfo> listActiveSegments() {
        return selectSegments(UnfinishedSegment::isActive);
    }

    boolean coversKeySpace() {
        Bytes expectedStart = Bytes.EMPTY;
        for (SegmentInfo segment : listActiveSegments()) {
            if (expectedStart == null || !segment.range().start().equals(expectedStart)) {
                return false;
            }
            expectedStart = segment.range().end();
        }
        return expectedStart == null;
    }

    Optional<UnfinishedSegment> findSegment(long segmentId) {
        return segments.stream()
                .filter(segment -> segment.info().segmentId() == segmentId)
                .findFirst();
    }

    /**
     * Returns the operations that have sealed a parent, but have not activated all successors. It omits one with a missing
     * successor, whose second creation would hide the loss of its events.
     */
    List<ResumeActivation> findInterruptedActivations() {
        Set<SegmentInfo> allSegments = Set.copyOf(selectSegments(_ -> true));
        Set<SegmentInfo> pendingSegments = Set.copyOf(selectSegments(UnfinishedSegment::pending));
        return segments.stream()
                .map(UnfinishedSegment::successors)
                .distinct()
                .filter(successors -> successors.stream().anyMatch(pendingSegments::contains))
                .filter(allSegments::containsAll)
                .map(successors -> new ResumeActivation(streamId, findParents(successors), successors))
                .toList();
    }

    /** Some parents of a merge can still be active. */
    private List<SegmentInfo> findParents(List<SegmentInfo> successors) {
        KeyRange range = ResumeActivation.computeRange(successors);
        return selectSegments(segment -> segment.successors().equals(successors)
                || (segment.isActive()
                        && segment.info().segmentId() < successors.getFirst().segmentId()
                        && segment.info().range().overlaps(range)));
    }

    private List<SegmentInfo> selectSegments(Predicate<UnfinishedSegment> isSelected) {
        return segments.stream()
                .filter(isSelected)
                .map(UnfinishedSegment::info)
                .sorted(Comparator.comparing(info -> info.range().start()))
                .toList();
    }
}
