package io.tierstream.client.reader;

import io.tierstream.client.GroupStart;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.cluster.SegmentMap;
import io.tierstream.client.cluster.StreamStarts;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.RetentionMessage.FindAncestorEnds;
import io.tierstream.protocol.message.RetentionMessage.FoundAncestorEnds;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.model.AncestorEnds;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentFrontier;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Timer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;

/** Checks a cut that an application has supplied against the stream. */
public final class CutVerifier {
    /** Limits the delay of {@code DATA_EXPIRED} while the start passes a mark during every attempt to move a position. */
    public static final int MAX_START_RETRY_COUNT = 8;

    /** Limits the delay of {@code DATA_EXPIRED} for a position of all keys while the object store does not answer. */
    private static final long UNFILTERED_ENDS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private CutVerifier() {}

    /**
     * Returns {@code cut} or, if segments with only events before its {@code fromMicros} have been removed, an equivalent
     * cut without them. Fails with {@code INVALID_ARGUMENT} if it is of another stream or cluster, does not cover {@code range}, or is beyond the end of a
     * segment in {@code range}.
     */
    public static CompletableFuture<GroupStart.Cut> verifyCut(
            ClusterClient cluster, StreamInfo stream, GroupStart.Cut cut, KeyRange range) {
        if (cut.streamId() != stream.streamId()) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "the cut belongs to streamId=%d, but stream='%s' has streamId=%d"
                            .formatted(cut.streamId(), stream.name(), stream.streamId()));
        }
        if (cut.streamNonce() != null && !stream.matchesNonce(cut.streamNonce())) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "the cut belongs to a stream of another cluster, with nonce=%d, but stream='%s' has nonce=%d"
                            .formatted(cut.streamNonce(), stream.name(), stream.nonce()));
        }
        // Moving the cut to merged segments would hide that it lacks a part of the range.
        new SegmentFrontier(range, cut.getSegments());
        return checkContainers(cluster, stream, cut)
                .thenCompose(ignored -> checkSegmentIds(cluster, stream, cut))
                .thenCompose(ignored -> checkPositions(cluster, stream, cut, range))
                .exceptionallyCompose(failure -> {
                    TierstreamException error = Failures.unwrapError(failure);
                    if (error.getCode() != ErrorCode.DATA_EXPIRED || cut.fromMicros() == Long.MIN_VALUE) {
                        throw error;
                    }
                    return StreamStarts.findMarkBefore(cluster, stream, cut.fromMicros())
                            .thenApply(mark -> skipAncestors(
                                    cut, mark.orElseThrow(() -> error), range, (position, segments) -> true))
                            .thenCompose(advanced -> checkPositions(cluster, stream, advanced, range));
                })
                .exceptionallyCompose(failure ->
                        skipCaughtUpSegments(cluster, stream, cut, range, range, Failures.unwrapError(failure)))
                .exceptionallyCompose(failure -> Failures.unwrapError(failure).getCode() == ErrorCode.DATA_EXPIRED
                                && range.equals(KeyRange.ALL)
                                && cut.fromMicros() == Long.MIN_VALUE
                        ? checkOffsets(cluster, cut, range) // Without the object store, the segments are not removed.
                        : CompletableFuture.failedFuture(failure));
    }

    /**
     * Returns the ends of the segments that precede {@code start}, the layout at a stream's start. If {@code selectedRange} is
     * all keys, a failure or timeout gives ends without entries, which move no position.
     */
    public static CompletableFuture<AncestorEnds> fetchAncestorEnds(
            ClusterClient cluster, Layout start, KeyRange selectedRange) {
        var request = new FindAncestorEnds(start.stream().streamId(), getSegmentIdLimit(start));
        CompletableFuture<AncestorEnds> ends = cluster.callContainer(
                        start.homeContainerId(), request, FoundAncestorEnds.class)
                .thenApply(FoundAncestorEnds::ends);
        if (!selectedRange.equals(KeyRange.ALL)) {
            return ends;
        }
        var emptyEnds = new AncestorEnds(request.segmentIdLimit(), List.of());
        CompletableFuture<AncestorEnds> result = ends.exceptionally(ignored -> emptyEnds);
        Timer timer = cluster.getLoop().schedule(UNFILTERED_ENDS_TIMEOUT_NANOS, () -> result.complete(emptyEnds));
        return result.whenComplete((ignoredEnds, ignoredError) -> timer.cancel());
    }

    /**
     * Moves {@code cut}, in {@code range}, past the removed segments without an unread event in {@code selectedRange}, if
     * they caused {@code error} in {@link #verifyCut}. The result is equivalent only for the keys of {@code selectedRange}.
     */
    public static CompletableFuture<GroupStart.Cut> skipCaughtUpSegments(
            ClusterClient cluster,
            StreamInfo stream,
            GroupStart.Cut cut,
            KeyRange range,
            KeyRange selectedRange,
            TierstreamException error) {
        if (error.getCode() != ErrorCode.DATA_EXPIRED) {
            throw error;
        }
        Supplier<CompletableFuture<Layout>> startFetcher = () -> cluster.fetchCurrentLayout(stream.name(), true)
                .thenApply(start -> StreamStarts.checkSameStream(stream, start));
        Function<Layout, CompletableFuture<GroupStart.Cut>> attempt =
                start -> fetchAncestorEnds(cluster, start, selectedRange)
                        .thenApply(ends -> skipAncestors(
                                cut,
                                new LineageMark(start.startTimeMicros(), start.segments()),
                                range,
                                (position, segments) -> {
                                    KeyRange keys = position.segment().range().intersect(selectedRange);
                                    return keys == null || ends.isCaughtUp(position, keys, cut.fromMicros(), segments);
                                }))
                        .thenCompose(advanced -> selectedRange.equals(KeyRange.ALL)
                                ? checkUnreadEvents(cluster, advanced, start.startTimeMicros(), error)
                                : CompletableFuture.completedFuture(advanced))
                        .thenCompose(advanced -> checkPositions(cluster, stream, advanced, range));
        return startFetcher
                .get()
                .thenCompose(start -> retryWithLaterStart(start, startFetcher, attempt, MAX_START_RETRY_COUNT));
    }

    /** Returns whether {@code later} has passed a mark since {@code start}, which deletes the ends and the segments of {@code start}. */
    public static boolean hasPassedMark(Layout start, Layout later) {
        return getSegmentIdLimit(later) > getSegmentIdLimit(start);
    }

    private static long getSegmentIdLimit(Layout start) {
        return new LineageMark(start.startTimeMicros(), start.segments()).getSegmentIdLimit();
    }

    /** Runs {@code attempt} with {@code start}, and again after {@code DATA_EXPIRED} if the start has meanwhile passed a mark. */
    private static CompletableFuture<GroupStart.Cut> retryWithLaterStart(
            Layout start,
            Supplier<CompletableFuture<Layout>> startFetcher,
            Function<Layout, CompletableFuture<GroupStart.Cut>> attempt,
            int retryCount) {
        return attempt.apply(start).exceptionallyCompose(failure -> {
            TierstreamException error = Failures.unwrapError(failure);
            if (error.getCode() != ErrorCode.DATA_EXPIRED || retryCount == 0) {
                throw error;
            }
            return startFetcher
                    .get()
                    .thenCompose(later -> hasPassedMark(start, later)
                            ? retryWithLaterStart(later, startFetcher, attempt, retryCount - 1)
                            : CompletableFuture.failedFuture(error));
        });
    }

    /**
     * Returns {@code cut}, or throws {@code DATA_EXPIRED} if it has a segment in {@code range} that precedes {@code start}, the
     * layout at a stream's start. Each container removes such segments at its own time, so one may outlast its successors.
     */
    public static GroupStart.Cut checkAgainstStart(Layout start, GroupStart.Cut cut, KeyRange range) {
        if (start.startTimeMicros() == Long.MIN_VALUE) {
            return cut;
        }
        var frontier = new SegmentFrontier(KeyRange.ALL, start.segments());
        for (SegmentInfo segment : cut.getSegments()) {
            if (segment.range().overlaps(range) && frontier.hasFinished(segment)) {
                throw new TierstreamException(
                        ErrorCode.DATA_EXPIRED,
                        "the cut has segmentId=%d, which has expired from stream='%s'"
                                .formatted(segment.segmentId(), start.stream().name()));
            }
        }
        return cut;
    }

    /**
     * Replaces the ancestors of {@code mark} in {@code range} by the segments of the mark that overlap them, at the cut's
     * offset or 0. A segment of an earlier generation stays, since a restore may have lost it and its events.
     * So does a first segment that a restored mark omits or widens, which is not older than all that overlap it.
     * So does a position that {@code canSkip} rejects, given its replacements.
     */
    private static GroupStart.Cut skipAncestors(
            GroupStart.Cut cut,
            LineageMark mark,
            KeyRange range,
            BiPredicate<SegmentPosition, List<SegmentInfo>> canSkip) {
        long idLimit = mark.getSegmentIdLimit();
        long firstId = Generations.getFirstId(Generations.getGeneration(idLimit - 1));
        SegmentMap marked = SegmentMap.of(mark.segments());
        Map<Long, Long> offsets = cut.getOffsets();
        Set<SegmentPosition> positions = new LinkedHashSet<>();
        for (SegmentPosition position : cut.positions()) {
            SegmentInfo segment = position.segment();
            KeyRange keys = segment.range().intersect(range);
            if (keys != null
                    && segment.segmentId() >= firstId
                    && segment.segmentId() < idLimit
                    && marked.findSegments(keys).stream().allMatch(later -> later.segmentId() > segment.segmentId())
                    && canSkip.test(position, marked.findSegments(keys))) {
                marked.findSegments(keys)
                        .forEach(descendant -> positions.add(
                                new SegmentPosition(descendant, offsets.getOrDefault(descendant.segmentId(), 0L))));
            } else {
                positions.add(position);
            }
        }
        return new GroupStart.Cut(cut.streamId(), List.copyOf(positions), cut.fromMicros(), cut.streamNonce());
    }

    /**
     * Returns {@code cut}, or fails with {@code error} if a tail shows an unread event before {@code startMicros}. The containers
     * detect any other expired event when it is read.
     */
    private static CompletableFuture<GroupStart.Cut> checkUnreadEvents(
            ClusterClient cluster, GroupStart.Cut cut, long startMicros, TierstreamException error) {
        Map<Long, Long> offsets = cut.getOffsets();
        return StreamCut.fetchTails(cluster, cut.getSegments()).thenApply(tails -> {
            for (SegmentTail tail : tails) {
                long offset = offsets.getOrDefault(tail.segmentId(), 0L);
                long firstMicros = tail.usage().firstAppendTimeMicros();
                long unreadMicros = offset == 0 && firstMicros > 0 ? firstMicros : tail.lastAppendTimeMicros();
                if (offset < tail.endOffset() && unreadMicros >= cut.fromMicros() && unreadMicros < startMicros) {
                    throw error;
                }
            }
            return cut;
        });
    }

    /** Returns {@code cut} if its positions in {@code range} exist, and are not about to be removed. */
    private static CompletableFuture<GroupStart.Cut> checkPositions(
            ClusterClient cluster, StreamInfo stream, GroupStart.Cut cut, KeyRange range) {
        return checkOffsets(cluster, cut, range)
                .thenCompose(ignored -> cluster.fetchCurrentLayout(stream.name(), true))
                .thenApply(start -> checkAgainstStart(StreamStarts.checkSameStream(stream, start), cut, range));
    }

    /** Returns {@code cut} if its positions in {@code range} exist. */
    private static CompletableFuture<GroupStart.Cut> checkOffsets(
            ClusterClient cluster, GroupStart.Cut cut, KeyRange range) {
        Map<Long, Long> offsets = cut.getOffsets();
        return StreamCut.fetchTails(
                        cluster,
                        cut.getSegments().stream()
                                .filter(segment -> segment.range().overlaps(range))
                                .toList())
                .thenApply(tails -> {
                    for (SegmentTail tail : tails) {
                        long offset = offsets.getOrDefault(tail.segmentId(), 0L);
                        if (offset > tail.endOffset()) {
                            throw new TierstreamException(
                                    ErrorCode.INVALID_ARGUMENT,
                                    "the cut has offset=%d in segmentId=%d, beyond its endOffset=%d"
                                            .formatted(offset, tail.segmentId(), tail.endOffset()));
                        }
                    }
                    return cut;
                });
    }

    /**
     * Refuses the segment ids of a cluster that has restored another copy of the bucket. Only ids outside the blocks in which
     * this cluster's restore can have started need the current layout.
     */
    private static CompletableFuture<Void> checkSegmentIds(
            ClusterClient cluster, StreamInfo stream, GroupStart.Cut cut) {
        ClusterView view = cluster.getViewTracker().getView();
        long segmentId = cut.positions().stream()
                .mapToLong(SegmentPosition::getSegmentId)
                .max()
                .orElse(0);
        long generation = Generations.getGeneration(segmentId);
        if (generation == 0
                || segmentId - Generations.getFirstId(generation) < Generations.LOST_ID_COUNT
                || (!view.containers().isEmpty()
                        && generation
                                < Generations.getGeneration(
                                        view.containers().get(0).epoch()))) {
            return CompletableFuture.completedFuture(null);
        }
        long firstId = Generations.computeFirstSegmentId(generation, view.clusterId());
        if (segmentId >= firstId && segmentId - firstId < Generations.LOST_ID_COUNT) {
            return CompletableFuture.completedFuture(null);
        }
        return cluster.fetchCurrentLayout(stream.name(), false).thenAccept(layout -> {
            long idLimit = new LineageMark(layout.startTimeMicros(), layout.segments()).getSegmentIdLimit();
            boolean precedesFirstId = !view.containers().isEmpty()
                    && segmentId < firstId
                    && firstId < idLimit
                    && Generations.getGeneration(idLimit) == generation;
            if (segmentId >= idLimit || precedesFirstId) {
                throw new TierstreamException(
                        ErrorCode.INVALID_ARGUMENT,
                        "the cut has segmentId=%d of another cluster, which has restored stream='%s' separately"
                                .formatted(segmentId, stream.name()));
            }
        });
    }

    /** No container would ever answer for a segment of one that the cluster lacks. The view may be stale, unlike the layout. */
    private static CompletableFuture<Void> checkContainers(
            ClusterClient cluster, StreamInfo stream, GroupStart.Cut cut) {
        int containerCount = cluster.getViewTracker().getView().containers().size();
        List<SegmentInfo> unknown = cut.getSegments().stream()
                .filter(segment -> segment.containerId() < 0 || segment.containerId() >= containerCount)
                .toList();
        if (unknown.isEmpty() || containerCount == 0) {
            return CompletableFuture.completedFuture(null);
        }
        return cluster.fetchCurrentLayout(stream.name(), false).thenAccept(layout -> {
            for (SegmentInfo segment : unknown) {
                if (!layout.containerIds().contains(segment.containerId())) {
                    throw new TierstreamException(
                            ErrorCode.INVALID_ARGUMENT,
                            "the cut has segmentId=%d in containerId=%d, which stream='%s' does not use; it may have been lost in a restore"
                                    .formatted(segment.segmentId(), segment.containerId(), stream.name()));
                }
            }
        });
    }
}
