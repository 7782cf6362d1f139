package io.tierstream.client.reader;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.cluster.SegmentMap;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.SegmentMessage.GetSegmentTails;
import io.tierstream.protocol.message.SegmentMessage.GetTailsAfterTime;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.message.SegmentMessage.SegmentTails;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.StreamInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The tail of a range of a stream: one position for each key, at or after every event that was acknowledged before the
 * resolution began. No member is an ancestor of another. Immutable.
 *
 * @param tails the position of each member, by segment id
 */
public record StreamCut(SegmentMap segments, KeyRange range, Map<Long, SegmentTail> tails) {
    /** Resolves the tail, starting from {@code segments}, which may be stale. It needs no controller. */
    static CompletableFuture<StreamCut> resolveTail(ClusterClient cluster, SegmentMap segments, KeyRange range) {
        return new StreamCut(segments, range, Map.of()).resolveMissingTails(missing -> fetchTails(cluster, missing));
    }

    /** Resolves a tail after which no event will have an append time before {@code timeMicros}, whatever the clocks do. */
    static CompletableFuture<StreamCut> resolveTailAfterTime(
            ClusterClient cluster, SegmentMap segments, KeyRange range, long timeMicros) {
        return new StreamCut(segments, range, Map.of())
                .resolveMissingTails(missing ->
                        fetchTails(cluster, missing, segmentIds -> new GetTailsAfterTime(segmentIds, timeMicros)));
    }

    /** Resolves the tail of all keys of a stream. */
    public static CompletableFuture<StreamCut> resolveTail(ClusterClient cluster, StreamInfo stream) {
        return resolveTail(cluster, stream, KeyRange.ALL);
    }

    static CompletableFuture<StreamCut> resolveTail(ClusterClient cluster, StreamInfo stream, KeyRange range) {
        return cluster.fetchLayout(stream, false)
                .thenCompose(latest -> resolveTail(cluster, SegmentMap.of(latest.segments()), range));
    }

    /** Returns the tails of {@code segments}, in any order, with one request to each of their containers. */
    public static CompletableFuture<List<SegmentTail>> fetchTails(ClusterClient cluster, List<SegmentInfo> segments) {
        return fetchTails(cluster, segments, GetSegmentTails::new);
    }

    private static CompletableFuture<List<SegmentTail>> fetchTails(
            ClusterClient cluster, List<SegmentInfo> segments, Function<List<Long>, Message> requestFactory) {
        Map<Integer, List<Long>> segmentIdsByContainer = new TreeMap<>();
        for (SegmentInfo segment : segments) {
            segmentIdsByContainer
                    .computeIfAbsent(segment.containerId(), containerId -> new ArrayList<>())
                    .add(segment.segmentId());
        }
        List<CompletableFuture<SegmentTails>> calls = new ArrayList<>();
        segmentIdsByContainer.forEach((containerId, segmentIds) ->
                calls.add(cluster.callContainer(containerId, requestFactory.apply(segmentIds), SegmentTails.class)));
        return Futures.collectResults(calls)
                .thenApply(results -> results.stream()
                        .flatMap(result -> result.tails().stream())
                        .toList());
    }

    /** Returns whether no event of the cut is at or after {@code position} in its segment or that segment's descendants. */
    public boolean isReachedBy(SegmentPosition position) {
        SegmentTail tail = findTail(position.segment());
        return tail == null ? !isAfter(position.segment()) : position.offset() >= tail.endOffset();
    }

    public List<SegmentInfo> getMembers() {
        return segments.findSegments(range);
    }

    public List<SegmentPosition> getPositions() {
        return getMembers().stream()
                .map(segment -> new SegmentPosition(
                        segment, Objects.requireNonNull(findTail(segment)).endOffset()))
                .toList();
    }

    /** Returns the position of a member, or null for any other segment. */
    public @Nullable SegmentTail findTail(SegmentInfo segment) {
        return segments.isCurrent(segment) ? tails.get(segment.segmentId()) : null;
    }

    /** Returns whether {@code segment}, which overlaps the range, is an ancestor of a member. */
    boolean isAfter(SegmentInfo segment) {
        KeyRange overlap = Objects.requireNonNull(segment.range().intersect(range));
        return segments.findSegment(overlap.start()).segmentId() > segment.segmentId();
    }

    /** Asks for the members that have no tail yet, and again for those that a descendant has shown to be sealed since. */
    private CompletableFuture<StreamCut> resolveMissingTails(
            Function<List<SegmentInfo>, CompletableFuture<List<SegmentTail>>> tailFetcher) {
        List<SegmentInfo> missing = getMembers().stream()
                .filter(segment -> findTail(segment) == null)
                .toList();
        if (missing.isEmpty()) {
            return CompletableFuture.completedFuture(this);
        }
        return tailFetcher
                .apply(missing)
                .thenCompose(results -> addResults(results).resolveMissingTails(tailFetcher));
    }

    private StreamCut addResults(List<SegmentTail> results) {
        Map<Long, SegmentTail> newTails = new HashMap<>(tails);
        Set<SegmentInfo> successors = new LinkedHashSet<>();
        for (SegmentTail tail : results) {
            newTails.put(tail.segmentId(), tail);
            successors.addAll(tail.successors());
        }
        return new StreamCut(segments.overlaySegments(List.copyOf(successors)), range, newTails);
    }
}
