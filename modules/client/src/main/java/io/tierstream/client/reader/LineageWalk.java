package io.tierstream.client.reader;

import static java.util.Objects.requireNonNull;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Follows segments to the tail of their stream, level by level, and collects the tail of each segment on the way. */
public final class LineageWalk {
    private final ClusterClient cluster;
    private final int maxSegmentCount;
    private final CompletableFuture<LineageWalk> result = new CompletableFuture<>();
    private final Map<Long, SegmentInfo> visitedSegments = new HashMap<>();
    private final List<SegmentTail> tails = new ArrayList<>();

    private LineageWalk(ClusterClient cluster, int maxSegmentCount) {
        this.cluster = cluster;
        this.maxSegmentCount = maxSegmentCount;
    }

    /** Walks from {@code segments}. It stops after the level with which it has {@code maxSegmentCount} tails. */
    public static CompletableFuture<LineageWalk> collectTails(
            ClusterClient cluster, List<SegmentInfo> segments, int maxSegmentCount) {
        var walk = new LineageWalk(cluster, maxSegmentCount);
        segments.forEach(segment -> walk.visitedSegments.put(segment.segmentId(), segment));
        walk.visitSegments(segments);
        return walk.result;
    }

    public List<SegmentTail> getTails() {
        return tails;
    }

    public SegmentInfo getSegment(SegmentTail tail) {
        return requireNonNull(visitedSegments.get(tail.segmentId()));
    }

    /** Returns whether the walk has reached the tail of the stream. */
    public boolean isComplete() {
        return tails.size() == visitedSegments.size();
    }

    private void visitSegments(List<SegmentInfo> segments) {
        if (segments.isEmpty() || tails.size() >= maxSegmentCount) {
            result.complete(this);
            return;
        }
        Futures.handleOutcome(
                cluster.getLoop(),
                StreamCut.fetchTails(cluster, segments),
                fetched -> visitSegments(recordTails(fetched)),
                result::completeExceptionally);
    }

    /** Returns the successors that are new. One that does not overlap its sealed segment may be finished already. */
    private List<SegmentInfo> recordTails(List<SegmentTail> fetched) {
        List<SegmentInfo> successors = new ArrayList<>();
        for (SegmentTail tail : fetched) {
            tails.add(tail);
            KeyRange range = getSegment(tail).range();
            for (SegmentInfo successor : tail.successors()) {
                if (successor.range().overlaps(range)
                        && visitedSegments.putIfAbsent(successor.segmentId(), successor) == null) {
                    successors.add(successor);
                }
            }
        }
        return successors;
    }
}
