package io.tierstream.store.catalog;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.tierstream.chunk.ChunkLimits;
import io.tierstream.chunk.ChunkMetadata;
import io.tierstream.chunk.ChunkWriter;
import io.tierstream.chunk.EncodedChunk;
import io.tierstream.chunk.SliceInput;
import io.tierstream.chunk.SliceReader;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocolserver.runtime.CoalescingRunner;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.index.IndexKey;
import io.tierstream.store.index.IndexRange;
import io.tierstream.store.index.IndexSummary;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.SharedSliceBounds;
import io.tierstream.store.state.SliceTotals;
import io.tierstream.store.state.StoreRecord.SegmentRemoval;
import io.tierstream.store.state.StoredStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a stream's slices in shared and small chunks as chunks of its own, with merged slices. Each byte is encoded
 * again at most once. It takes whole chunks, so a chunk never has both live and replaced slices of one stream, which SQL would
 * read twice. Only the index searches and the commit are exclusive, so that a hung bucket delays no index flush. Retention
 * continues during the reads, and skips the stream only during the upload, which avoids a hung bucket.
 */
final class ChunkCompactor {
    /** What one read request counts as, against the rate limit. */
    private static final long MIN_SLICE_COST_BYTES = 8 << 10;

    /** With more untiered windows, tiering is behind, and gets the object store to itself. */
    private static final int MAX_UNTIERED_WINDOWS = 4;

    private static final long LISTING_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int FAILURE_PAUSE_INTERVALS = 20;

    private final CatalogContext context;
    private final IndexUpdater updater;
    private final CatalogConfig config;
    private final Map<Long, Long> resumeNanosByStreamId = new HashMap<>();

    /** Bounds the heap. */
    private final TaskQueue compactions = new TaskQueue();

    /** The compactions with a source in an avoided bucket. If both queues select a slice, only the first commit replaces it. */
    private final TaskQueue slowCompactions = new TaskQueue();

    /** Has one element for each compaction between its reads and its commit. */
    private final List<StoredStream> uploadingStreams = new ArrayList<>();

    private final CoalescingRunner<Long, Map<Long, SharedRange>> sharedSearches =
            new CoalescingRunner<>(this::searchSharedSlices);

    /** A stream has one step in the queues, however often its flush is repeated, so other streams wait for only that. */
    private final CoalescingRunner<Long, Void> sharedCompactions = new CoalescingRunner<>(this::runSharedCompaction);

    /** The readable slices of one segment that are in shared chunks. */
    private record SharedRange(long firstOffset, SharedSliceBounds bounds) {
        static SharedRange ofSlice(SliceEntry entry) {
            return new SharedRange(entry.slice().firstOffset(), SharedSliceBounds.ofSlice(entry));
        }

        SharedRange combineWith(SharedRange other) {
            return new SharedRange(Math.min(firstOffset, other.firstOffset), bounds.combineWith(other.bounds));
        }
    }

    private record CompactedChunk(byte[] content, List<SliceEntry> slices) {}

    /** Moves a compaction to {@link #slowCompactions}. */
    private static final class SlowBucketException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    ChunkCompactor(CatalogContext context, IndexUpdater updater) {
        this.context = context;
        this.updater = updater;
        this.config = context.getConfig();
    }

    /** Starts no compaction of a stream for a while, since that would make a paged list of its chunks start again. */
    void pauseForListing(long streamId) {
        resumeNanosByStreamId.put(streamId, context.getLoop().getNanos() + LISTING_PAUSE_NANOS);
    }

    /** Compacts the stream that needs it most, if any does. Returns the delay that keeps the rate within its limit. */
    CompletableFuture<Long> compactNextStream() {
        return submitCompaction(slowBucketAllowed -> {
            long nowNanos = context.getLoop().getNanos();
            resumeNanosByStreamId.values().removeIf(resumeNanos -> nowNanos - resumeNanos >= 0);
            if (config.compactionBytesPerSecond() == 0) {
                return CompletableFuture.completedFuture(config.intervalNanos());
            }
            long nowMicros = context.container().clock().getTimeMicros();
            return context.getState().getStreams().stream()
                    .filter(stream -> isDue(stream, nowMicros))
                    .min(Comparator.comparingLong(
                            stream -> stream.getSliceTotals().compactableSinceMicros()))
                    .map(stream -> compactDueStream(stream, nowMicros, slowBucketAllowed)
                            .thenApply(this::computeDelayNanos))
                    .orElseGet(() -> CompletableFuture.completedFuture(config.intervalNanos()));
        });
    }

    /**
     * Searches first if only shared slices can make {@code stream} due, since its bounds may cover none. A compaction without
     * them would only merge slices that a limit could have freed one by one. The search narrows the bounds.
     */
    private CompletableFuture<List<SliceEntry>> compactDueStream(
            StoredStream stream, long nowMicros, boolean slowBucketAllowed) {
        if (exceedsSizeOrAge(stream, nowMicros)) {
            return compactStream(stream, slowBucketAllowed);
        }
        long streamId = stream.getInfo().streamId();
        return sharedSearches
                .requestRun(streamId)
                .whenComplete((_, failure) -> pauseAfterFailure(streamId, failure))
                .thenCompose(ranges -> ranges.isEmpty()
                        ? CompletableFuture.completedFuture(List.of())
                        : compactStream(stream, slowBucketAllowed));
    }

    /** Runs {@code task}, whose argument is whether it may read from an avoided bucket. */
    private <T> CompletableFuture<T> submitCompaction(Function<Boolean, CompletableFuture<T>> task) {
        return compactions
                .submitTask(() -> task.apply(false))
                .exceptionallyCompose(failure -> isSlowBucketFailure(failure)
                        ? slowCompactions.submitTask(() -> task.apply(true))
                        : CompletableFuture.failedFuture(failure));
    }

    private static boolean isSlowBucketFailure(Throwable failure) {
        return Completions.unwrapFailure(failure) instanceof SlowBucketException;
    }

    /** Returns the streams from which no slice should be removed now. One is added only within an exclusive task. */
    List<StoredStream> getUploadingStreams() {
        return uploadingStreams;
    }

    /** Returns whether background work should start to replace chunks of {@code stream}. Its commit is correct regardless. */
    boolean mayRewrite(StoredStream stream) {
        return context.getState().getWindows().size() <= MAX_UNTIERED_WINDOWS
                && stream.getPendingRemovals().isEmpty()
                && !resumeNanosByStreamId.containsKey(stream.getInfo().streamId())
                && new ChangeLogLimit(context).admitsRemovals(stream);
    }

    /** Compacts a stream, regardless of the rate limit, until none of its present slices is in a shared chunk. */
    CompletableFuture<Void> compactSharedSlices(long streamId) {
        return sharedCompactions.requestRun(streamId);
    }

    private CompletableFuture<Void> runSharedCompaction(long streamId) {
        return sharedSearches
                .requestRun(streamId)
                .thenCompose(ranges -> ranges.isEmpty()
                        ? CompletableFuture.completedFuture(null)
                        : compactWindows(streamId, combineBounds(ranges).maxWindowNumber()));
    }

    private CompletableFuture<Void> compactWindows(long streamId, long lastWindow) {
        Function<Boolean, CompletableFuture<Boolean>> step =
                slowBucketAllowed -> hasUncompactedSlices(streamId, lastWindow).thenCompose(found -> {
                    StoredStream stream = context.getState().findLiveStream(streamId);
                    return stream == null || !found
                            ? CompletableFuture.completedFuture(false)
                            : compactStream(stream, slowBucketAllowed).thenApply(_ -> true);
                });
        return Tasks.repeatWhileTrue(() -> submitCompaction(step));
    }

    /** Returns the offset of the first readable slice in a shared chunk, by segment id. */
    CompletableFuture<Map<Long, Long>> findFirstSharedOffsets(long streamId) {
        return sharedSearches.requestRun(streamId).thenApply(ranges -> {
            Map<Long, Long> offsets = new TreeMap<>();
            ranges.forEach((segmentId, range) -> offsets.put(segmentId, range.firstOffset));
            return offsets;
        });
    }

    /** Returns ranges by segment id. It narrows the stream's bounds, so even a search whose request has timed out shortens the next. */
    private CompletableFuture<Map<Long, SharedRange>> searchSharedSlices(long streamId) {
        StoredStream stream = context.getState().findLiveStream(streamId);
        if (stream == null) {
            return CompletableFuture.completedFuture(Map.of());
        }
        SharedSliceBounds bounds = stream.takeSharedBounds();
        if (stream.getSliceTotals().compactableBytes() == 0) {
            return CompletableFuture.completedFuture(Map.of());
        }
        CompletableFuture<Map<Long, SharedRange>> search = context.index()
                .collectSlices(
                        IndexRange.ofStream(streamId),
                        createUncompactedFilter(stream, SliceEntry.FINAL - 1).and(bounds::overlapsSummary),
                        Collectors.filtering(
                                createLiveSegmentFilter(stream).and(ChunkCompactor::isShared),
                                Collectors.toMap(
                                        SliceEntry::segmentId, SharedRange::ofSlice, SharedRange::combineWith)));
        return search.whenComplete(
                (ranges, failure) -> stream.addSharedBounds(failure == null ? combineBounds(ranges) : bounds));
    }

    private static SharedSliceBounds combineBounds(Map<Long, SharedRange> ranges) {
        return ranges.values().stream()
                .map(SharedRange::bounds)
                .reduce(SharedSliceBounds.EMPTY, SharedSliceBounds::combineWith);
    }

    /** Returns whether a stream has a readable, uncompacted slice in the windows up to {@code lastWindow}. */
    private CompletableFuture<Boolean> hasUncompactedSlices(long streamId, long lastWindow) {
        StoredStream stream = context.getState().findLiveStream(streamId);
        if (stream == null || stream.getSliceTotals().compactableBytes() == 0) {
            return CompletableFuture.completedFuture(false);
        }
        return context.index()
                .containsSlice(
                        IndexRange.ofStream(streamId),
                        createUncompactedFilter(stream, lastWindow),
                        createLiveSegmentFilter(stream));
    }

    private static Predicate<IndexSummary> createUncompactedFilter(StoredStream stream, long lastWindow) {
        long startMicros = stream.getStartMicros();
        return summary -> summary.minWindowNumber() <= lastWindow && summary.maxLastTimeMicros() >= startMicros;
    }

    private static Predicate<SliceEntry> createLiveSegmentFilter(StoredStream stream) {
        List<SegmentRemoval> removals = List.copyOf(stream.getPendingRemovals());
        return entry -> removals.stream().noneMatch(removal -> removal.containsSegment(entry.segmentId()));
    }

    private boolean isDue(StoredStream stream, long nowMicros) {
        return stream.getSliceTotals().compactableBytes() > 0
                && (exceedsSizeOrAge(stream, nowMicros)
                        || (config.tableEnabled() && stream.mayHaveSharedSlices() && isNearExpiry(stream, nowMicros)))
                && mayRewrite(stream);
    }

    private boolean exceedsSizeOrAge(StoredStream stream, long nowMicros) {
        long dueMicros = nowMicros - TimeUnit.NANOSECONDS.toMicros(config.compactionAgeNanos());
        SliceTotals totals = stream.getSliceTotals();
        return totals.compactableBytes() >= config.compactionBytes() || totals.compactableSinceMicros() <= dueMicros;
    }

    /**
     * Returns whether the uncompacted slices reach into the older half of the retained events. Only compaction brings shared slices
     * to the table, so it must precede their expiry. The stream's start also follows size limits and truncations.
     */
    private static boolean isNearExpiry(StoredStream stream, long nowMicros) {
        StreamConfig limits = stream.getInfo().config();
        SliceTotals totals = stream.getSliceTotals();
        if (totals.compactableSinceMicros() < stream.getStartMicros()) {
            return false; // Expired slices are dropped first, so that they are not written again.
        }
        long startMicros = Math.max(
                stream.getStartMicros(),
                limits.retentionMillis() == 0
                        ? 0
                        : nowMicros - TimeUnit.MILLISECONDS.toMicros(limits.retentionMillis()));
        return totals.compactableSinceMicros() <= startMicros / 2 + nowMicros / 2
                || (limits.retentionBytes() > 0 && totals.compactableBytes() >= limits.retentionBytes() / 2);
    }

    /** Returns the slices that it has read, which are none if retention has removed them first. */
    private CompletableFuture<List<SliceEntry>> compactStream(StoredStream stream, boolean slowBucketAllowed) {
        long streamId = stream.getInfo().streamId();
        var range = IndexRange.ofStream(streamId);
        return updater.runExclusively(() -> context.index()
                        .summarizeSlices(range, Long.MIN_VALUE)
                        .thenCompose(summary -> selectSlices(
                                range,
                                summary.minWindowNumber(),
                                context.getCatalogState().getWindowCount())))
                .thenCompose(sources -> sources.isEmpty()
                        ? CompletableFuture.completedFuture(sources)
                        : readSlices(sources, slowBucketAllowed)
                                .thenCompose(contents -> rewriteLiveSlices(stream, sources, contents, true)
                                        .thenCompose(_ -> rewriteLiveSlices(stream, sources, contents, false)))
                                .thenApply(_ -> sources))
                .whenComplete((_, failure) -> pauseAfterFailure(streamId, failure));
    }

    /** A damaged chunk or index page must not hold up the other streams. */
    private void pauseAfterFailure(long streamId, @Nullable Throwable failure) {
        if (failure != null && !isSlowBucketFailure(failure)) {
            resumeNanosByStreamId.put(
                    streamId, context.getLoop().getNanos() + FAILURE_PAUSE_INTERVALS * config.intervalNanos());
        }
    }

    /** Returns the slices of as many of the oldest windows as fit in one compaction, or else of some chunks of the oldest. */
    private CompletableFuture<List<SliceEntry>> selectSlices(IndexRange range, long firstWindow, long lastWindow) {
        if (lastWindow <= firstWindow) {
            return selectFirstChunks(range, lastWindow, config.maxBatchSlices());
        }
        return context.index()
                .findSlices(range, summary -> summary.minWindowNumber() <= lastWindow, config.maxBatchSlices())
                .thenCompose(slices -> {
                    long byteCount = slices.stream()
                            .mapToLong(SliceEntry::getCompactableBytes)
                            .sum();
                    return slices.size() < config.maxBatchSlices() && byteCount <= 2 * config.compactionBytes()
                            ? CompletableFuture.completedFuture(slices)
                            : selectSlices(range, firstWindow, firstWindow + (lastWindow - firstWindow) / 2);
                });
    }

    /** Returns the slices of as many chunks of {@code window} as fit, and of at least one. Those of one chunk are adjacent in the index. */
    private CompletableFuture<List<SliceEntry>> selectFirstChunks(IndexRange range, long window, int maxCount) {
        return context.index()
                .findSlices(range, summary -> summary.minWindowNumber() <= window, maxCount)
                .thenCompose(slices -> {
                    int selectedCount = 0;
                    long byteCount = 0;
                    for (int index = 0; index < slices.size(); index++) {
                        Slice slice = slices.get(index).slice();
                        byteCount += Math.max(slice.recordBytes(), slice.byteLength());
                        boolean endsChunk = index + 1 == slices.size()
                                ? slices.size() < maxCount
                                : !slices.get(index + 1).slice().objectKey().equals(slice.objectKey());
                        if (endsChunk && (selectedCount == 0 || byteCount <= 2 * config.compactionBytes())) {
                            selectedCount = index + 1;
                        }
                    }
                    return selectedCount > 0 || slices.isEmpty()
                            ? CompletableFuture.completedFuture(slices.subList(0, selectedCount))
                            : selectFirstChunks(range, window, 4 * maxCount);
                });
    }

    /** Unless {@code slowBucketAllowed}, fails with {@link SlowBucketException} once a source's bucket is avoided. */
    private CompletableFuture<List<ByteBuf>> readSlices(List<SliceEntry> sources, boolean slowBucketAllowed) {
        var result = new CompletableFuture<List<ByteBuf>>();
        if (!slowBucketAllowed) {
            watchBuckets(
                    sources.stream()
                            .map(source -> source.slice().objectKey())
                            .distinct()
                            .toList(),
                    result);
        }
        var _ = Tasks.mapInParallel(
                        sources,
                        source -> result.isDone()
                                ? CompletableFuture.<ByteBuf>failedFuture(result.exceptionNow())
                                : readSlice(source.slice()))
                .handle((contents, failure) ->
                        failure == null ? result.complete(contents) : result.completeExceptionally(failure));
        return result;
    }

    private void watchBuckets(List<String> keys, CompletableFuture<?> reads) {
        if (reads.isDone()) {
            return;
        }
        if (context.bucket().isAnyBucketAvoided(keys)) {
            reads.completeExceptionally(new SlowBucketException());
            return;
        }
        CompletableFuture<Void> delay = context.bucket().awaitDelay(ObjectStore.KEY_CHECK_INTERVAL_NANOS);
        var _ = delay.thenRun(() -> watchBuckets(keys, reads));
        var _ = reads.thenRun(() -> delay.complete(null)); // The timer must not retain the contents.
    }

    /**
     * Rewrites those of {@code sources} that were not removed during the reads of {@code contents}, and whose chunks are {@code shared}
     * or not. The two kinds stay apart, since only the first are new to an incremental reader of the table.
     */
    private CompletableFuture<Void> rewriteLiveSlices(
            StoredStream stream, List<SliceEntry> sources, List<ByteBuf> contents, boolean shared) {
        if (sources.stream().noneMatch(source -> isShared(source) == shared)) {
            return CompletableFuture.completedFuture(null);
        }
        return updater.runExclusively(() -> {
                    uploadingStreams.add(stream);
                    return findLiveKeys(sources, shared).thenApply(Set::copyOf);
                })
                .thenCompose(liveKeys -> {
                    List<SliceEntry> liveSources = new ArrayList<>();
                    List<ByteBuf> liveContents = new ArrayList<>();
                    for (int index = 0; index < sources.size(); index++) {
                        if (liveKeys.contains(sources.get(index).getKey())) {
                            liveSources.add(sources.get(index));
                            liveContents.add(contents.get(index));
                        }
                    }
                    return liveSources.isEmpty()
                            ? CompletableFuture.<Void>completedFuture(null)
                            : rewriteSlices(stream, liveSources, liveContents);
                })
                .whenComplete((_, _) -> uploadingStreams.remove(stream));
    }

    private CompletableFuture<Void> rewriteSlices(
            StoredStream stream, List<SliceEntry> sources, List<ByteBuf> contents) {
        StreamInfo info = stream.getInfo();
        int sliceBytes = context.container().config().sliceBytes();
        boolean shared = isShared(sources.getFirst());
        List<String> writtenKeys = new ArrayList<>();
        List<List<SliceEntry>> chunks = new ArrayList<>();
        return context.bucket()
                .runOnWorker(() -> ChunkLimits.computeLimits(info.config())
                        .planChunks(mergeSlices(info.name(), sliceBytes, sources, contents), Long.MAX_VALUE))
                .thenCompose(plan ->
                        Tasks.repeatWhileTrue(() -> writeChunk(info, shared, plan.get(chunks.size()), writtenKeys)
                                .thenApply(slices -> chunks.add(slices) && chunks.size() < plan.size())))
                .thenCompose(_ -> updater.runExclusively(() -> areLive(sources)
                        .thenCompose(live -> live
                                ? commitChunks(stream, sources, chunks)
                                : CompletableFuture.<Void>completedFuture(null))))
                .whenComplete((_, _) -> writtenKeys.forEach(updater.getPendingChunkKeys()::remove));
    }

    /** Encodes and stores one chunk, and returns its slices. It adds each key that it marks as pending to {@code writtenKeys}. */
    private CompletableFuture<List<SliceEntry>> writeChunk(
            StreamInfo stream, boolean sharedSources, List<SliceInput> inputs, List<String> writtenKeys) {
        String objectKey = sharedSources
                ? context.keys().createUnsharedChunkKey(stream.streamId())
                : context.keys().createChunkKey(stream.streamId());
        ByteBufAllocator allocator = context.getLoop().getAllocator();
        return context.bucket()
                .runOnWorker(() -> encodeChunk(allocator, objectKey, stream, inputs))
                .thenCompose(chunk -> context.bucket()
                        .writeChunk(
                                objectKey,
                                chunk.content,
                                key -> {
                                    writtenKeys.add(key);
                                    updater.getPendingChunkKeys().add(key);
                                },
                                updater::runChunkUpload)
                        .thenApply(storedKey -> chunk.slices.stream()
                                .map(entry -> new SliceEntry(
                                        entry.streamId(),
                                        entry.segmentId(),
                                        entry.slice().withObjectKey(storedKey),
                                        SliceEntry.FINAL))
                                .toList()));
    }

    /** Returns whether {@code sources} are still the stream's slices in their windows. If not, the new chunks are orphans. */
    private CompletableFuture<Boolean> areLive(List<SliceEntry> sources) {
        return findLiveKeys(sources, isShared(sources.getFirst()))
                .thenApply(keys -> keys.equals(listIndexKeys(sources)));
    }

    /** Returns the keys of the stream's uncompacted slices of one kind between the first and the last of {@code sources}, up to their last window. */
    private CompletableFuture<List<IndexKey>> findLiveKeys(List<SliceEntry> sources, boolean shared) {
        long lastWindow =
                sources.stream().mapToLong(SliceEntry::windowNumber).max().orElseThrow();
        return context.index()
                .findSlices(
                        new IndexRange(
                                sources.getFirst().getKey(), sources.getLast().getKey()),
                        summary -> summary.minWindowNumber() <= lastWindow,
                        Integer.MAX_VALUE)
                // A key identifies a slice here, since only a final slice can replace another.
                .thenApply(slices -> listIndexKeys(slices.stream()
                        .filter(slice -> isShared(slice) == shared)
                        .toList()));
    }

    private static boolean isShared(SliceEntry entry) {
        return ChunkMetadata.isShared(entry.slice().objectKey());
    }

    private static List<IndexKey> listIndexKeys(List<SliceEntry> slices) {
        return slices.stream().map(SliceEntry::getKey).toList();
    }

    private CompletableFuture<Void> commitChunks(
            StoredStream stream, List<SliceEntry> sources, List<List<SliceEntry>> chunks) {
        var changes = new IndexChanges();
        sources.forEach(source -> changes.removeSlice(stream, source));
        chunks.forEach(slices -> slices.forEach(slice -> changes.addSlice(stream, slice)));
        changes.editStream(stream).compactedUntilMicros = sources.stream()
                .mapToLong(source -> source.slice().lastAppendTimeMicros())
                .max()
                .orElseThrow();
        return updater.commitChanges(changes).thenRun(() -> offerForMerge(sources, chunks));
    }

    /** The daily chunks of nearly idle streams are too few to be worth more object writes. */
    private void offerForMerge(List<SliceEntry> sources, List<List<SliceEntry>> chunks) {
        if (sources.stream().mapToLong(SliceEntry::getCompactableBytes).sum() >= config.compactionBytes() / 2) {
            chunks.forEach(context.getCatalogState()::addFinalChunk);
        }
    }

    private CompletableFuture<ByteBuf> readSlice(Slice slice) {
        return context.bucket().readRange(slice.objectKey(), slice.byteOffset(), slice.byteLength(), content -> {
            SliceReader.verifyChecksum(slice, content);
            return content;
        });
    }

    private static List<SliceInput> mergeSlices(
            String streamName, int sliceBytes, List<SliceEntry> sources, List<ByteBuf> contents) {
        List<SliceInput> inputs = new ArrayList<>();
        for (int index = 0; index < sources.size(); index++) {
            SliceEntry source = sources.get(index);
            boolean continuesPrevious = index > 0
                    && sources.get(index - 1).segmentId() == source.segmentId()
                    && sources.get(index - 1).slice().getEndOffset()
                            == source.slice().firstOffset();
            if (!continuesPrevious
                    || inputs.getLast().isFull(sliceBytes)
                    || !inputs.getLast().hasSpaceFor(source.slice())) {
                inputs.add(new SliceInput(streamName, source.segmentId()));
            }
            inputs.getLast().addSlice(source.slice(), contents.get(index));
        }
        return inputs;
    }

    private static CompactedChunk encodeChunk(
            ByteBufAllocator allocator, String objectKey, StreamInfo stream, List<SliceInput> inputs) {
        EncodedChunk chunk = ChunkWriter.writeChunk(allocator, objectKey, stream.config(), inputs);
        byte[] content = ByteBufUtil.getBytes(chunk.content());
        chunk.content().release();
        List<SliceEntry> slices = new ArrayList<>();
        for (int index = 0; index < inputs.size(); index++) {
            slices.add(new SliceEntry(
                    stream.streamId(),
                    inputs.get(index).getSegmentId(),
                    chunk.slices().get(index),
                    SliceEntry.FINAL));
        }
        return new CompactedChunk(content, slices);
    }

    private long computeDelayNanos(List<SliceEntry> sources) {
        long costBytes = sources.stream()
                .mapToLong(source -> Math.max(source.getCompactableBytes(), MIN_SLICE_COST_BYTES))
                .sum();
        return Math.max(
                TimeUnit.SECONDS.toNanos(costBytes) / config.compactionBytesPerSecond(), config.intervalNanos() / 100);
    }
}
