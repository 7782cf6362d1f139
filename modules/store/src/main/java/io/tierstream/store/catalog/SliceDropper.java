package io.tierstream.store.catalog;

import io.tierstream.store.index.IndexEntry.SegmentLink;
import io.tierstream.store.index.IndexKey;
import io.tierstream.store.index.IndexRange;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.StoreRecord.SegmentRemoval;
import io.tierstream.store.state.StoredStream;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes expired slices and removed segments out of the index, a bounded number in each update. */
final class SliceDropper {
    private final CatalogContext context;
    private final IndexUpdater updater;
    private final int maxSliceCount;

    SliceDropper(CatalogContext context, IndexUpdater updater) {
        this.context = context;
        this.updater = updater;
        this.maxSliceCount = context.getConfig().maxBatchSlices();
    }

    /** Makes one update, if any stream needs it. Returns whether that left work which is already due. */
    CompletableFuture<Boolean> dropSlices() {
        return updater.runExclusively(() -> {
            Iterator<StoredStream> streams = context.getState().getStreams().stream()
                    .filter(stream -> isRemovalDue(stream) || hasExpiredSlices(stream))
                    .limit(maxSliceCount)
                    .toList()
                    .iterator();
            if (!streams.hasNext()) {
                return CompletableFuture.completedFuture(false);
            }
            var changes = new IndexChanges();
            return Tasks.repeatWhileTrue(() -> {
                        StoredStream stream = streams.next();
                        return (isRemovalDue(stream)
                                        ? removeSegments(stream, changes)
                                        : dropExpiredSlices(stream, changes))
                                .thenApply(_ -> streams.hasNext() && changes.getRemovedSliceCount() < maxSliceCount);
                    })
                    .thenCompose(_ -> updater.commitChanges(changes))
                    .thenApply(_ -> changes.getRemovedSliceCount() >= maxSliceCount
                            || context.getState().getStreams().stream().anyMatch(SliceDropper::isRemovalDue));
        });
    }

    private static boolean hasExpiredSlices(StoredStream stream) {
        return stream.getSliceTotals().minLastTimeMicros() < stream.getStartMicros();
    }

    /** A removal waits until its segments are tiered, and are therefore all in the index. */
    private static boolean isRemovalDue(StoredStream stream) {
        List<SegmentRemoval> removals = stream.getPendingRemovals();
        return !removals.isEmpty()
                && stream.getUnfinishedSegments().stream()
                        .noneMatch(segment -> removals.getFirst().containsSegment(segment.getId()));
    }

    private CompletableFuture<Void> dropExpiredSlices(StoredStream stream, IndexChanges changes) {
        var range = IndexRange.ofStream(stream.getInfo().streamId());
        long startMicros = stream.getStartMicros();
        stream.takeMinAddedTimeMicros();
        return context.index()
                .findSlices(range, summary -> summary.minLastTimeMicros() < startMicros, maxSliceCount)
                .thenCompose(slices -> {
                    slices.forEach(slice -> changes.removeSlice(stream, slice));
                    return slices.size() == maxSliceCount
                            ? CompletableFuture.completedFuture(null)
                            : context.index()
                                    .summarizeSlices(range, startMicros)
                                    .thenAccept(remaining -> changes.editStream(stream).minLastTimeMicros =
                                            remaining.minLastTimeMicros());
                });
    }

    private CompletableFuture<Void> removeSegments(StoredStream stream, IndexChanges changes) {
        long streamId = stream.getInfo().streamId();
        SegmentRemoval removal = stream.getPendingRemovals().getFirst();
        var range = new IndexRange(
                IndexKey.ofSegmentLink(streamId, removal.fromSegmentId()),
                IndexKey.ofSegmentLink(streamId, Math.max(removal.fromSegmentId(), removal.toSegmentId())));
        int maxLinkCount = maxSliceCount + removal.keptIds().size() + 1;
        return context.index().findEntries(range, _ -> true, maxLinkCount).thenCompose(links -> {
            Iterator<SegmentLink> segments = links.stream()
                    .map(SegmentLink.class::cast)
                    .filter(link -> removal.containsSegment(link.segmentId()))
                    .iterator();
            return Tasks.repeatWhileTrue(() -> {
                if (segments.hasNext()) {
                    return removeSegment(stream, segments.next(), changes);
                }
                changes.editStream(stream).removalCompleted = links.size() < maxLinkCount;
                return CompletableFuture.completedFuture(false);
            });
        });
    }

    /** Returns whether the update has room for another segment, in which case this one is gone. */
    private CompletableFuture<Boolean> removeSegment(StoredStream stream, SegmentLink link, IndexChanges changes) {
        int maxCount = maxSliceCount - changes.getRemovedSliceCount();
        return context.index()
                .findSlices(IndexRange.ofSegmentFrom(link.streamId(), link.segmentId(), 0), _ -> true, maxCount)
                .thenApply(slices -> {
                    slices.forEach(slice -> changes.removeSlice(stream, slice));
                    if (slices.size() < maxCount) {
                        changes.removeEntry(link.getKey());
                        changes.removeEntry(IndexKey.ofSegment(link.segmentId()));
                    }
                    return slices.size() < maxCount;
                });
    }
}
