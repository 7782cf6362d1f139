package io.tierstream.store.catalog;

import io.tierstream.chunk.ChunkMetadata;
import io.tierstream.protocol.model.Slice;
import io.tierstream.store.index.IndexEntry.DroppedPrefix;
import io.tierstream.store.index.IndexEntry.SegmentLink;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.index.IndexKey;
import io.tierstream.store.index.IndexRange;
import io.tierstream.store.index.IndexSummary;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.StoreRecord.SegmentRemoval;
import io.tierstream.store.state.StoredStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Takes expired slices and removed segments out of the index, a bounded number in each update. */
final class SliceDropper {
    private final CatalogContext context;
    private final IndexUpdater updater;
    private final ChunkCompactor compactor;
    private final int maxSliceCount;

    /** Whether the running update leaves slices that are already due. */
    private boolean behind;

    SliceDropper(CatalogContext context, IndexUpdater updater, ChunkCompactor compactor) {
        this.context = context;
        this.updater = updater;
        this.compactor = compactor;
        this.maxSliceCount = context.getConfig().maxBatchSlices();
    }

    /**
     * Makes one update, if any stream needs it. Returns whether that left work which is already due. Sparse packs are then
     * not copied, since the next updates supersede most of their pages. A stream is skipped during the upload of its
     * compacted chunk, which a removal would invalidate.
     */
    CompletableFuture<Boolean> dropSlices() {
        return updater.runExclusively(() -> {
            List<StoredStream> skippedStreams = compactor.getUploadingStreams().stream()
                    .filter(this::isDropDue)
                    .toList();
            Deque<StoredStream> streams = context.getState().getStreams().stream()
                    .filter(stream -> isDropDue(stream) && !skippedStreams.contains(stream))
                    .limit(maxSliceCount + 1L)
                    .collect(Collectors.toCollection(ArrayDeque::new));
            if (streams.isEmpty()) {
                return CompletableFuture.completedFuture(!skippedStreams.isEmpty());
            }
            behind = streams.size() > maxSliceCount;
            var changes = new IndexChanges();
            return Tasks.repeatWhileTrue(() -> searchNextStreams(streams, changes))
                    .thenCompose(_ -> {
                        behind |= !streams.isEmpty();
                        return behind ? updater.commitWithoutCopies(changes) : updater.commitChanges(changes);
                    })
                    .thenApply(_ -> behind
                            || !skippedStreams.isEmpty()
                            || context.getState().getStreams().stream().anyMatch(SliceDropper::isRemovalDue));
        });
    }

    /** Searches some streams concurrently, each for its share of the update. Returns whether more should follow. */
    private CompletableFuture<Boolean> searchNextStreams(Deque<StoredStream> streams, IndexChanges changes) {
        int freeCount = maxSliceCount - changes.getRemovedSliceCount();
        List<StoredStream> selected = Stream.generate(streams::removeFirst)
                .limit(Math.min(streams.size(), Math.min(freeCount, Tasks.MAX_PARALLEL_TASKS)))
                .toList();
        int maxCount = freeCount / selected.size();
        return Tasks.mapInParallel(
                        selected,
                        stream -> isRemovalDue(stream)
                                ? removeSegments(stream, maxCount, changes)
                                : dropExpiredSlices(stream, maxCount, changes))
                .thenApply(_ -> !streams.isEmpty() && changes.getRemovedSliceCount() < maxSliceCount);
    }

    private boolean isDropDue(StoredStream stream) {
        return isRemovalDue(stream) || (hasExpiredSlices(stream) && new ChangeLogLimit(context).admitsRemovals(stream));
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

    private CompletableFuture<Void> dropExpiredSlices(StoredStream stream, int maxCount, IndexChanges changes) {
        var range = IndexRange.ofStream(stream.getInfo().streamId());
        long startMicros = stream.getStartMicros();
        stream.takeMinAddedTimeMicros();
        return removeSlices(stream, range, summary -> summary.minLastTimeMicros() < startMicros, maxCount, changes)
                .thenCompose(freeCount -> freeCount < 0
                        ? CompletableFuture.completedFuture(null)
                        : context.index()
                                .summarizeSlices(range, startMicros)
                                .thenAccept(remaining ->
                                        changes.editStream(stream).minLastTimeMicros = remaining.minLastTimeMicros()));
    }

    private CompletableFuture<Void> removeSegments(StoredStream stream, int maxCount, IndexChanges changes) {
        long streamId = stream.getInfo().streamId();
        SegmentRemoval removal = stream.getPendingRemovals().getFirst();
        var range = new IndexRange(
                IndexKey.ofSegmentLink(streamId, removal.fromSegmentId()),
                IndexKey.ofSegmentLink(streamId, Math.max(removal.fromSegmentId(), removal.toSegmentId())));
        int maxLinkCount = maxSliceCount + removal.keptIds().size() + 1;
        var freeCount = new AtomicInteger(maxCount);
        return context.index().findEntries(range, _ -> true, maxLinkCount).thenCompose(links -> {
            Iterator<SegmentLink> segments = links.stream()
                    .map(SegmentLink.class::cast)
                    .filter(link -> removal.containsSegment(link.segmentId()))
                    .iterator();
            return Tasks.repeatWhileTrue(() -> {
                if (segments.hasNext()) {
                    return removeSegment(stream, segments.next(), freeCount, changes);
                }
                changes.editStream(stream).removalCompleted = links.size() < maxLinkCount;
                behind |= links.size() == maxLinkCount;
                return CompletableFuture.completedFuture(false);
            });
        });
    }

    /** Returns whether {@code freeCount}, which it reduces, sufficed for all slices, in which case the segment is gone. */
    private CompletableFuture<Boolean> removeSegment(
            StoredStream stream, SegmentLink link, AtomicInteger freeCount, IndexChanges changes) {
        var range = IndexRange.ofSegmentFrom(link.streamId(), link.segmentId(), 0);
        return removeSlices(stream, range, _ -> true, freeCount.get(), changes).thenApply(remainingCount -> {
            freeCount.set(remainingCount);
            if (remainingCount >= 0) {
                changes.removeEntry(link.getKey());
                changes.removeEntry(IndexKey.ofSegment(link.segmentId()));
                changes.removeEntry(IndexKey.ofDroppedPrefix(link.segmentId()));
            }
            return remainingCount >= 0;
        });
    }

    /** Removes up to {@code maxCount} slices. Returns the unused part of that count, or -1 if a matching slice remains. */
    private CompletableFuture<Integer> removeSlices(
            StoredStream stream, IndexRange range, Predicate<IndexSummary> filter, int maxCount, IndexChanges changes) {
        return context.index().findSlices(range, filter, maxCount + 1).thenApply(slices -> {
            slices.stream().limit(maxCount).forEach(entry -> removeSlice(stream, entry, changes));
            behind |= slices.size() > maxCount;
            return maxCount - slices.size();
        });
    }

    /** The slices of a segment are removed in offset order, so the last one determines its {@link DroppedPrefix}. */
    private static void removeSlice(StoredStream stream, SliceEntry entry, IndexChanges changes) {
        changes.removeSlice(stream, entry);
        Slice slice = entry.slice();
        changes.editStream(stream).sharedSlicesDropped |=
                !stream.isDropped() && ChunkMetadata.isShared(slice.objectKey());
        if (slice.previousAppendTimeMicros() == null) {
            changes.putEntry(new DroppedPrefix(entry.segmentId(), slice.getEndOffset(), slice.lastAppendTimeMicros()));
        }
    }
}
