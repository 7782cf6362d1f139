package io.tierstream.store.catalog;

import io.tierstream.protocol.message.SegmentMessage.ChunkCursor;
import io.tierstream.protocol.message.SegmentMessage.ChunkUrls;
import io.tierstream.protocol.message.SegmentMessage.ListChunks;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.index.IndexRange;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.StoredStream;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;

/** Answers one page of a {@link ListChunks} request from the index. */
final class ChunkLister {
    private final CatalogContext context;
    private final ChunkCompactor compactor;
    private final LongFunction<CompletableFuture<Optional<Segment>>> segmentLoader;
    private final UnaryOperator<String> urlResolver;

    ChunkLister(
            CatalogContext context,
            ChunkCompactor compactor,
            LongFunction<CompletableFuture<Optional<Segment>>> segmentLoader,
            UnaryOperator<String> urlResolver) {
        this.context = context;
        this.compactor = compactor;
        this.segmentLoader = segmentLoader;
        this.urlResolver = urlResolver;
    }

    CompletableFuture<ChunkUrls> listChunks(ListChunks request) {
        StoredStream stream = context.getState().findStream(request.streamId());
        if (stream == null) {
            return CompletableFuture.completedFuture(new ChunkUrls(List.of(), null, 0));
        }
        long initialCompactionCount = stream.getSliceTotals().compactionCount();
        long fromMicros = Math.max(request.fromMicros(), stream.getStartMicros());
        int maxCount = context.getConfig().maxBatchSlices();
        ChunkCursor cursor = request.cursor();
        return context.index()
                .findSlices(
                        IndexRange.ofStreamFrom(request.streamId(), cursor.segmentId(), cursor.offset()),
                        summary -> summary.maxLastTimeMicros() >= fromMicros
                                && summary.minFirstTimeMicros() < request.toMicros(),
                        maxCount)
                .thenCompose(slices -> selectSegments(request, stream, slices).thenApply(segmentIds -> {
                    List<String> urls = slices.stream()
                            .filter(entry -> segmentIds.contains(entry.segmentId()))
                            .map(entry -> entry.slice().objectKey())
                            .distinct()
                            .map(urlResolver)
                            .toList();
                    // A search can start again on a later index. The counts must span the searches of all pages.
                    long compactionCount = cursor.equals(ChunkCursor.START)
                            ? initialCompactionCount
                            : stream.getSliceTotals().compactionCount();
                    if (slices.size() < maxCount) {
                        return new ChunkUrls(urls, null, compactionCount);
                    }
                    compactor.pauseForListing(request.streamId());
                    SliceEntry last = slices.getLast();
                    var nextCursor = segmentIds.contains(last.segmentId())
                            ? new ChunkCursor(last.segmentId(), last.slice().getEndOffset())
                            : new ChunkCursor(last.segmentId() + 1, 0);
                    return new ChunkUrls(urls, nextCursor, compactionCount);
                }));
    }

    /** Returns the ids of the segments of {@code slices} that overlap the requested keys and are not being removed. */
    private CompletableFuture<Set<Long>> selectSegments(
            ListChunks request, StoredStream stream, List<SliceEntry> slices) {
        List<Long> segmentIds = slices.stream()
                .map(SliceEntry::segmentId)
                .distinct()
                .filter(id -> stream.getPendingRemovals().stream().noneMatch(removal -> removal.containsSegment(id)))
                .toList();
        return Tasks.mapInParallel(segmentIds, segmentLoader::apply).thenApply(segments -> {
            Set<Long> selectedIds = new HashSet<>();
            segments.stream()
                    .flatMap(Optional::stream)
                    .filter(segment -> segment.getRange().overlaps(request.range()))
                    .forEach(segment -> selectedIds.add(segment.getId()));
            return selectedIds;
        });
    }
}
