package io.tierstream.client.group;

import io.tierstream.client.GroupDescription;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.reader.StreamCut;
import io.tierstream.protocol.message.GroupMessage.GroupSnapshot;
import io.tierstream.protocol.message.GroupMessage.SegmentState;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Counts the events after the positions of one group, by following the lineage from them to the tail, level by level. */
final class LagCounter {
    private final ClusterClient cluster;
    private final Map<Long, SegmentInfo> visitedSegments = new HashMap<>();
    private final Map<Long, Long> endOffsets = new HashMap<>();

    LagCounter(ClusterClient cluster) {
        this.cluster = cluster;
    }

    CompletableFuture<GroupDescription> describeGroup(GroupSnapshot snapshot) {
        List<SegmentInfo> segments = snapshot.segments().stream()
                .map(state -> state.position().segment())
                .toList();
        segments.forEach(segment -> visitedSegments.put(segment.segmentId(), segment));
        var walk = new CompletableFuture<Void>();
        visitSegments(segments, walk);
        return walk.thenApply(ignored -> createDescription(snapshot));
    }

    private void visitSegments(List<SegmentInfo> segments, CompletableFuture<Void> walk) {
        if (segments.isEmpty()) {
            walk.complete(null);
            return;
        }
        Futures.handleOutcome(
                cluster.getLoop(),
                StreamCut.fetchTails(cluster, segments),
                tails -> visitSegments(recordTails(tails), walk),
                walk::completeExceptionally);
    }

    /** Returns the successors that are new. One that does not overlap its sealed segment may be finished already. */
    private List<SegmentInfo> recordTails(List<SegmentTail> tails) {
        List<SegmentInfo> successors = new ArrayList<>();
        for (SegmentTail tail : tails) {
            endOffsets.put(tail.segmentId(), tail.endOffset());
            KeyRange range = Objects.requireNonNull(visitedSegments.get(tail.segmentId()))
                    .range();
            for (SegmentInfo successor : tail.successors()) {
                if (successor.range().overlaps(range)
                        && visitedSegments.putIfAbsent(successor.segmentId(), successor) == null) {
                    successors.add(successor);
                }
            }
        }
        return successors;
    }

    private GroupDescription createDescription(GroupSnapshot snapshot) {
        long lagEventCount =
                endOffsets.values().stream().mapToLong(Long::longValue).sum();
        List<GroupDescription.Segment> segments = new ArrayList<>();
        for (SegmentState state : snapshot.segments()) {
            SegmentPosition position = state.position();
            long endOffset = Objects.requireNonNull(endOffsets.get(position.getSegmentId()));
            segments.add(new GroupDescription.Segment(position, state.memberId(), endOffset - position.offset()));
            lagEventCount -= position.offset();
        }
        return new GroupDescription(snapshot.group(), snapshot.members(), List.copyOf(segments), lagEventCount);
    }
}
