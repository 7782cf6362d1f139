package io.tierstream.client.admin;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.message.RestoreMessage.FindSegmentTails;
import io.tierstream.protocol.message.RestoreMessage.GetDiscardedSegments;
import io.tierstream.protocol.message.RestoreMessage.SegmentIds;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.message.SegmentMessage.SegmentTails;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.TopicCounts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Finds the latest layout of a stream whose whole ancestry is in the manifests, which were written at different times. It
 * passes a scaling operation only if every parent is sealed and tiered, and some successor was activated. A segment of
 * the start or of such an operation that no manifest has as activated counts as empty. Confined to its cluster client's loop.
 */
final class FrontierSearch {
    private final ClusterClient cluster;
    private final long streamId;
    private final LineageMark start;
    private final Map<Integer, Long> timesByContainer;
    private final Map<Integer, Long> generationsByContainer;
    private final NavigableMap<Bytes, SegmentInfo> frontier = new TreeMap<>();
    private final Map<Long, SegmentTail> tails = new HashMap<>();
    private final Set<Long> requestedIds = new HashSet<>();
    private final Set<Long> keptIds = new HashSet<>();
    private final Set<Integer> containerIds = new TreeSet<>();
    private final Set<Long> discardedIds = new HashSet<>();

    /** For each successor that has no tail, a time that follows its parents' events and precedes its own. */
    private final Map<Long, Long> startTimesByMissingId = new HashMap<>();

    private final Map<Long, Long> parentOriginsByMissingId = new HashMap<>();
    private final NavigableMap<Long, List<SegmentPosition>> earlierEndsByGeneration = new TreeMap<>();
    private long operationCount;

    /** {@code timesByContainer} has the time before which each manifest is complete, and omits containers without one. */
    FrontierSearch(
            ClusterClient cluster,
            long streamId,
            LineageMark start,
            Map<Integer, Long> timesByContainer,
            Map<Integer, Long> generationsByContainer) {
        this.streamId = streamId;
        this.cluster = cluster;
        this.start = start;
        this.timesByContainer = timesByContainer;
        this.generationsByContainer = generationsByContainer;
    }

    /** Returns false if a manifest proves that the stream has been deleted. */
    CompletableFuture<Boolean> findFrontier() {
        addSegments(start.segments());
        var result = new CompletableFuture<Boolean>();
        fetchTails(start.segments(), result);
        return result;
    }

    /** Returns the segments of the frontier that no manifest has as activated. */
    List<SegmentInfo> getMissingSegments() {
        return frontier.values().stream()
                .filter(segment -> !tails.containsKey(segment.segmentId()))
                .toList();
    }

    /** Returns an upper bound on the append times in the ancestors of {@link #getMissingSegments}. */
    long getMissingStartMicros() {
        return startTimesByMissingId.values().stream().reduce(start.timeMicros(), Math::max);
    }

    List<SegmentInfo> getFrontier() {
        return List.copyOf(frontier.values());
    }

    List<SegmentPosition> getEndPositions() {
        return frontier.values().stream().map(this::getEndPosition).toList();
    }

    /** Returns the ends of the passed segments that earlier restores have continued, by the generation of each restore. */
    NavigableMap<Long, List<SegmentPosition>> getEarlierEndPositions() {
        return earlierEndsByGeneration;
    }

    /** Returns whether a segment is in the frontier or precedes it. */
    boolean isKept(long segmentId) {
        return keptIds.contains(segmentId);
    }

    long getOperationCount() {
        return operationCount;
    }

    /**
     * Returns a time before which the frontier lacks no event. A successor that has events
     * although another parent's seal is missing can be older than every manifest.
     */
    long computeCompleteTime() {
        long timeMicros = containerIds.stream()
                .mapToLong(id -> timesByContainer.getOrDefault(id, Long.MAX_VALUE))
                .min()
                .orElseThrow();
        for (SegmentInfo segment : frontier.values()) {
            if (!timesByContainer.containsKey(segment.containerId())) {
                long startMicros = startTimesByMissingId.getOrDefault(segment.segmentId(), start.timeMicros());
                timeMicros = Math.min(timeMicros, Math.max(startMicros, 0));
            }
            for (SegmentInfo successor : getSuccessors(segment)) {
                SegmentTail tail = Objects.requireNonNull(tails.get(segment.segmentId()));
                SegmentTail next = tails.get(successor.segmentId());
                boolean independent =
                        tail.successors().size() > 1 && !segment.range().encloses(getRange(tail.successors()));
                if (!timesByContainer.containsKey(successor.containerId())
                        || (independent
                                && (next == null
                                        || next.endOffset() > 0
                                        || !next.successors().isEmpty()))) {
                    timeMicros = Math.min(timeMicros, tail.lastAppendTimeMicros());
                }
            }
        }
        return timeMicros;
    }

    /** Returns the time after the last event that the frontier and its ancestors have. */
    long computeEndTime() {
        return tails.values().stream()
                        .mapToLong(SegmentTail::lastAppendTimeMicros)
                        .reduce(0, Math::max)
                + 1;
    }

    /** Returns the least {@link TopicCounts#getOrigin} of the frontier. A missing segment has at least that of its parents. */
    long findOldestOrigin() {
        long fallbackOrigin = findLeastOrigin(tails.values().stream()); // The parents of the start are unknown.
        return frontier.values().stream()
                .map(SegmentInfo::segmentId)
                .mapToLong(id -> tails.containsKey(id)
                        ? TopicCounts.getOrigin(tails.get(id).topicCounts())
                        : parentOriginsByMissingId.getOrDefault(id, fallbackOrigin))
                .min()
                .orElseThrow();
    }

    private static long findLeastOrigin(Stream<SegmentTail> candidates) {
        return candidates
                .mapToLong(tail -> TopicCounts.getOrigin(tail.topicCounts()))
                .min()
                .orElse(-1);
    }

    private void fetchTails(List<SegmentInfo> segments, CompletableFuture<Boolean> result) {
        Map<Integer, List<Long>> idsByContainer = new TreeMap<>();
        for (SegmentInfo segment : segments) {
            if (requestedIds.add(segment.segmentId()) && timesByContainer.containsKey(segment.containerId())) {
                idsByContainer
                        .computeIfAbsent(segment.containerId(), id -> new ArrayList<>())
                        .add(segment.segmentId());
            }
        }
        // Every restore keeps the start. A manifest that follows a restore names only successors which that has kept.
        long keptUntilGeneration = containerIds.stream()
                .mapToLong(id -> generationsByContainer.getOrDefault(id, 0L))
                .min()
                .orElse(Long.MAX_VALUE);
        containerIds.addAll(idsByContainer.keySet());
        List<CompletableFuture<Void>> calls = new ArrayList<>();
        idsByContainer.forEach(
                (containerId, ids) -> calls.add(fetchContainerTails(containerId, ids, keptUntilGeneration)));
        Futures.handleOutcome(
                cluster.getLoop(), Futures.collectResults(calls), ignored -> advanceFrontier(result), error -> {
                    if (error.getCode() == ErrorCode.DATA_EXPIRED) {
                        result.complete(false);
                    } else {
                        result.completeExceptionally(error);
                    }
                });
    }

    private CompletableFuture<Void> fetchContainerTails(
            int containerId, List<Long> segmentIds, long keptUntilGeneration) {
        return cluster.callContainer(
                        containerId,
                        new FindSegmentTails(streamId, segmentIds, keptUntilGeneration),
                        SegmentTails.class)
                .thenCompose(answer -> {
                    answer.tails().forEach(tail -> tails.put(tail.segmentId(), tail));
                    return answer.tails().size() == segmentIds.size()
                            ? CompletableFuture.completedFuture(null)
                            : cluster.callContainer(containerId, new GetDiscardedSegments(streamId), SegmentIds.class)
                                    .thenAccept(discarded -> discardedIds.addAll(discarded.segmentIds()));
                });
    }

    private void advanceFrontier(CompletableFuture<Boolean> result) {
        long previousCount = operationCount;
        getOperations().forEach(this::passOperation);
        List<SegmentInfo> unknown = getOperations().stream()
                .flatMap(List::stream)
                .filter(successor -> !requestedIds.contains(successor.segmentId()))
                .toList();
        if (unknown.isEmpty() && operationCount == previousCount) {
            result.complete(true);
        } else {
            fetchTails(unknown, result);
        }
    }

    /** Returns the successors of each operation that has sealed a segment of the frontier. */
    private List<List<SegmentInfo>> getOperations() {
        return frontier.values().stream()
                .map(this::getSuccessors)
                .filter(successors -> !successors.isEmpty())
                .distinct()
                .toList();
    }

    private void passOperation(List<SegmentInfo> successors) {
        KeyRange range = getRange(successors);
        Collection<SegmentInfo> parents = selectFrontier(range);
        if (coversRange(range)
                && parents.stream().allMatch(parent -> getSuccessors(parent).equals(successors))
                && isContinued(successors)) {
            recordHandoff(parents, successors);
            parents.clear();
            addSegments(successors);
            operationCount++;
        }
    }

    /** Writers continue on an active successor while others are pending. What a restore has discarded is never recreated. */
    private boolean isContinued(List<SegmentInfo> successors) {
        List<Long> ids = successors.stream().map(SegmentInfo::segmentId).toList();
        return requestedIds.containsAll(ids)
                && ids.stream().anyMatch(tails::containsKey)
                && ids.stream().noneMatch(discardedIds::contains);
    }

    private void recordHandoff(Collection<SegmentInfo> parents, List<SegmentInfo> successors) {
        long generation = Generations.getGeneration(successors.get(0).segmentId());
        for (SegmentInfo parent : parents) {
            if (Generations.getGeneration(parent.segmentId()) < generation) {
                earlierEndsByGeneration
                        .computeIfAbsent(generation, ignored -> new ArrayList<>())
                        .add(getEndPosition(parent));
            }
        }
        for (SegmentInfo successor : successors) {
            if (!tails.containsKey(successor.segmentId())) {
                List<SegmentTail> parentTails = parents.stream()
                        .filter(parent -> parent.range().overlaps(successor.range()))
                        .map(parent -> Objects.requireNonNull(tails.get(parent.segmentId())))
                        .toList();
                startTimesByMissingId.put(
                        successor.segmentId(),
                        parentTails.stream()
                                .mapToLong(SegmentTail::lastAppendTimeMicros)
                                .max()
                                .orElseThrow());
                parentOriginsByMissingId.put(successor.segmentId(), findLeastOrigin(parentTails.stream()));
            }
        }
    }

    private SegmentPosition getEndPosition(SegmentInfo segment) {
        SegmentTail tail = tails.get(segment.segmentId());
        return new SegmentPosition(segment, tail == null ? 0 : tail.endOffset());
    }

    private boolean coversRange(KeyRange range) {
        Bytes nextStart = range.start();
        for (SegmentInfo segment : selectFrontier(range)) {
            if (!Objects.equals(segment.range().start(), nextStart)) {
                return false;
            }
            nextStart = segment.range().end();
        }
        return Objects.equals(nextStart, range.end());
    }

    private Collection<SegmentInfo> selectFrontier(KeyRange range) {
        Bytes end = range.end();
        return (end == null ? frontier.tailMap(range.start()) : frontier.subMap(range.start(), end)).values();
    }

    private void addSegments(List<SegmentInfo> segments) {
        for (SegmentInfo segment : segments) {
            frontier.put(segment.range().start(), segment);
            keptIds.add(segment.segmentId());
        }
    }

    private List<SegmentInfo> getSuccessors(SegmentInfo segment) {
        SegmentTail tail = tails.get(segment.segmentId());
        return tail == null ? List.of() : tail.successors();
    }

    private static KeyRange getRange(List<SegmentInfo> successors) {
        return new KeyRange(
                successors.get(0).range().start(),
                successors.get(successors.size() - 1).range().end());
    }
}
