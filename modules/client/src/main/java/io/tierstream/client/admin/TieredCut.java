package io.tierstream.client.admin;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.reader.StreamCut;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.IcebergMessage.FindSharedSlices;
import io.tierstream.protocol.message.IcebergMessage.SharedSlice;
import io.tierstream.protocol.message.IcebergMessage.SharedSlices;
import io.tierstream.protocol.message.SegmentMessage.GetUntieredSealedSegments;
import io.tierstream.protocol.message.SegmentMessage.SegmentList;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Finds positions that leave each key a gap-free prefix of tiered events. Containers tier independently, so a segment can be
 * in the bucket before the end of its predecessor is.
 */
public final class TieredCut {
    private final ClusterClient cluster;
    private final SortedMap<Long, Long> endOffsets = new TreeMap<>();
    private final Map<Long, KeyRange> visitedRanges = new HashMap<>();
    private final Map<Long, SegmentTail> tailsBySegmentId = new TreeMap<>();

    /** {@code laterTails} are those of the segments with events after {@code endOffsets}, in the journal or the bucket. */
    public record UnsharedCut(SortedMap<Long, Long> endOffsets, List<SegmentTail> laterTails) {}

    private TieredCut(ClusterClient cluster) {
        this.cluster = cluster;
    }

    /**
     * Returns end offsets by segment id. A segment without an entry precedes the cut if its id is below the last entry's, and
     * otherwise follows it.
     */
    static CompletableFuture<SortedMap<Long, Long>> resolveEndOffsets(ClusterClient cluster, Layout latest) {
        return resolveCut(cluster, latest).thenApply(cut -> cut.endOffsets);
    }

    /** Like {@link #resolveEndOffsets}, for the events in chunks that no other stream shares. Only nodes may call it. */
    public static CompletableFuture<UnsharedCut> resolveUnsharedEndOffsets(ClusterClient cluster, Layout latest) {
        var request = new FindSharedSlices(latest.stream().streamId());
        return resolveCut(cluster, latest)
                .thenCompose(cut -> Futures.collectResults(latest.containerIds().stream()
                                .map(containerId -> cluster.callContainer(containerId, request, SharedSlices.class))
                                .toList())
                        .thenCompose(results -> cut.excludeSlices(results.stream()
                                .flatMap(result -> result.slices().stream())
                                .toList()))
                        .thenApply(ignored -> new UnsharedCut(cut.endOffsets, cut.listLaterTails())));
    }

    private List<SegmentTail> listLaterTails() {
        return tailsBySegmentId.values().stream()
                .filter(tail -> tail.endOffset() > endOffsets.getOrDefault(tail.segmentId(), 0L))
                .toList();
    }

    private static CompletableFuture<TieredCut> resolveCut(ClusterClient cluster, Layout latest) {
        var cut = new TieredCut(cluster);
        var request = new GetUntieredSealedSegments(latest.stream().streamId());
        // A segment has a tail only after all its ancestors are sealed, so the second step misses none of them.
        return StreamCut.fetchTails(cluster, latest.segments())
                .thenAccept(tails -> tails.forEach(cut::addTieredEnd))
                .thenCompose(ignored -> Futures.collectResults(latest.containerIds().stream()
                        .map(containerId -> cluster.callContainer(containerId, request, SegmentList.class))
                        .toList()))
                .thenCompose(lists -> cut.excludeDescendants(
                        lists.stream().flatMap(list -> list.segments().stream()).toList()))
                .thenApply(ignored -> cut);
    }

    private CompletableFuture<Void> excludeSlices(List<SharedSlice> slices) {
        long maxSegmentId = endOffsets.lastKey();
        slices.stream()
                .filter(slice -> slice.segment().segmentId() <= maxSegmentId)
                .forEach(slice -> endOffsets.merge(slice.segment().segmentId(), slice.firstOffset(), Math::min));
        return excludeDescendants(slices.stream().map(SharedSlice::segment).toList());
    }

    private void addTieredEnd(SegmentTail tail) {
        tailsBySegmentId.putIfAbsent(tail.segmentId(), tail);
        endOffsets.putIfAbsent(tail.segmentId(), tail.usage().tieredEventCount());
    }

    private CompletableFuture<Void> excludeDescendants(List<SegmentInfo> segments) {
        long maxSegmentId = endOffsets.lastKey();
        List<SegmentInfo> unvisited = new ArrayList<>();
        for (SegmentInfo segment : segments) {
            if (segment.segmentId() <= maxSegmentId
                    && visitedRanges.put(segment.segmentId(), segment.range()) == null) {
                unvisited.add(segment);
            }
        }
        if (unvisited.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return StreamCut.fetchTails(cluster, unvisited).thenCompose(tails -> {
            List<SegmentInfo> successors = new ArrayList<>();
            for (SegmentTail tail : tails) {
                addTieredEnd(tail);
                KeyRange range = Objects.requireNonNull(visitedRanges.get(tail.segmentId()));
                tail.successors().stream()
                        .filter(successor -> successor.segmentId() <= maxSegmentId
                                && successor.range().overlaps(range))
                        .forEach(successors::add);
            }
            successors.forEach(successor -> endOffsets.put(successor.segmentId(), 0L));
            return excludeDescendants(successors);
        });
    }
}
