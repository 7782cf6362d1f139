package io.tierstream.store.retention;

import io.tierstream.protocol.message.RetentionMessage.CheckLineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.store.catalog.Catalog;
import io.tierstream.store.index.IndexKey;
import io.tierstream.store.index.IndexRange;
import io.tierstream.store.index.IndexReader;
import io.tierstream.store.index.PageCache;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.StoredStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Compares a stored lineage mark with a container's segments and events. Confined to the container's loop. */
final class LineageMarkChecker {
    private final ContainerState state;
    private final Catalog catalog;
    private final IndexReader index;

    LineageMarkChecker(ContainerContext context, Catalog catalog) {
        this.state = context.state();
        this.catalog = catalog;
        long cacheBytes =
                PageCache.getMinCapacityBytes(context.config().catalog().pageCapacity());
        this.index = new IndexReader(state.getCatalog(), new PageCache(catalog.getBucket(), () -> cacheBytes));
    }

    CompletableFuture<Boolean> checkMark(CheckLineageMark mark) {
        StoredStream stream = state.findLiveStream(mark.streamId());
        if (stream == null) {
            return CompletableFuture.completedFuture(mark.segments().isEmpty());
        }
        return Tasks.mapInParallel(mark.segments(), segment -> isInLayout(mark, segment))
                .thenCombine(hasLateAncestor(mark, stream), (results, late) -> !results.contains(false) && !late);
    }

    /** A segment that has no successor below the limit makes every other overlapping segment below it an ancestor. */
    private CompletableFuture<Boolean> isInLayout(CheckLineageMark mark, SegmentInfo expected) {
        return catalog.loadSegment(expected.segmentId())
                .thenApply(found -> found.stream()
                        .anyMatch(segment -> segment.getStream().streamId() == mark.streamId()
                                && segment.getInfo().equals(expected)
                                && segment.getStatus() != Segment.Status.PENDING
                                && segment.getSuccessors().stream()
                                        .allMatch(successor -> successor.segmentId() >= mark.segmentIdLimit())));
    }

    /** Returns whether a segment that the mark skips has, or can still get, an event at or after the mark's time. */
    private CompletableFuture<Boolean> hasLateAncestor(CheckLineageMark mark, StoredStream stream) {
        SortedSet<Long> boundaryIds = new TreeSet<>(List.of(mark.segmentIdLimit()));
        mark.segments().forEach(segment -> boundaryIds.add(segment.segmentId()));
        if (stream.getUnfinishedSegments().stream()
                .filter(segment -> segment.getId() < mark.segmentIdLimit() && !boundaryIds.contains(segment.getId()))
                .anyMatch(segment -> segment.getStatus() != Segment.Status.SEALED
                        || (segment.getEndOffset() > 0 && segment.getLastAppendTimeMicros() >= mark.timeMicros()))) {
            return CompletableFuture.completedFuture(true);
        }
        List<IndexRange> ancestorRanges = new ArrayList<>();
        long firstId = 0;
        for (long endId : boundaryIds) {
            if (firstId < endId) {
                ancestorRanges.add(new IndexRange(
                        IndexKey.ofSlice(mark.streamId(), firstId, 0),
                        IndexKey.ofSlice(mark.streamId(), endId - 1, Long.MAX_VALUE)));
            }
            firstId = endId + 1;
        }
        return Tasks.mapInParallel(
                        ancestorRanges,
                        range ->
                                index.findSlices(range, summary -> summary.maxLastTimeMicros() >= mark.timeMicros(), 1))
                .thenApply(results -> !results.stream().allMatch(List::isEmpty));
    }
}
