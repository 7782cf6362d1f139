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
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Counts the events after the positions of one group, by following the lineage from them to the tail. It keeps no tail, and
 * only those segment ids that it can meet again.
 */
final class LagCounter {
    private final ClusterClient cluster;
    private final GroupSnapshot snapshot;
    private final Runnable roundListener;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();

    /** Of the segments with a position. */
    private final Map<Long, Long> endOffsets = new HashMap<>();

    /** The segments whose tails are still to be fetched, by id. */
    private final NavigableMap<Long, SegmentInfo> pendingSegments = new TreeMap<>();

    /** A successor has a greater id than its parents, so ids below all pending ones cannot occur again, and are removed. */
    private final NavigableSet<Long> knownIds = new TreeSet<>();

    private long eventCount;

    private LagCounter(ClusterClient cluster, GroupSnapshot snapshot, Runnable roundListener) {
        this.roundListener = roundListener;
        this.cluster = cluster;
        this.snapshot = snapshot;
        for (SegmentState state : snapshot.segments()) {
            addSegment(state.position().segment());
            endOffsets.put(state.position().getSegmentId(), 0L);
        }
    }

    /** {@code roundListener} runs after each fetch of tails, which advances by one generation of successors. */
    static CompletableFuture<GroupDescription> describeGroup(
            ClusterClient cluster, GroupSnapshot snapshot, @Nullable Long streamNonce, Runnable roundListener) {
        var counter = new LagCounter(cluster, snapshot, roundListener);
        counter.fetchPendingTails();
        return counter.completion.thenApply(ignored -> counter.createDescription(streamNonce));
    }

    private void addSegment(SegmentInfo segment) {
        if (knownIds.add(segment.segmentId())) {
            pendingSegments.put(segment.segmentId(), segment);
        }
    }

    private void fetchPendingTails() {
        if (pendingSegments.isEmpty()) {
            completion.complete(null);
            return;
        }
        knownIds.headSet(pendingSegments.firstKey()).clear();
        Futures.handleOutcome(
                cluster.getLoop(),
                StreamCut.fetchTails(cluster, List.copyOf(pendingSegments.values())),
                tails -> {
                    tails.forEach(this::addTail);
                    roundListener.run();
                    fetchPendingTails();
                },
                completion::completeExceptionally);
    }

    /** A successor that does not overlap its sealed segment may be finished already. */
    private void addTail(SegmentTail tail) {
        KeyRange range =
                Objects.requireNonNull(pendingSegments.remove(tail.segmentId())).range();
        eventCount += tail.endOffset();
        endOffsets.replace(tail.segmentId(), tail.endOffset());
        tail.successors().stream()
                .filter(successor -> successor.range().overlaps(range))
                .forEach(this::addSegment);
    }

    private GroupDescription createDescription(@Nullable Long streamNonce) {
        long lagEventCount = eventCount;
        List<GroupDescription.Segment> segments = new ArrayList<>();
        for (SegmentState state : snapshot.segments()) {
            SegmentPosition position = state.position();
            long endOffset = Objects.requireNonNull(endOffsets.get(position.getSegmentId()));
            segments.add(new GroupDescription.Segment(position, state.memberId(), endOffset - position.offset()));
            lagEventCount -= position.offset();
        }
        long fromMicros = lagEventCount == 0 ? Long.MIN_VALUE : snapshot.findFromMicros();
        return new GroupDescription(
                snapshot.group(),
                snapshot.members(),
                List.copyOf(segments),
                lagEventCount,
                fromMicros,
                streamNonce,
                snapshot.findWidestFilter());
    }
}
