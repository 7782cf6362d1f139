package io.tierstream.store.catalog;

import io.netty.buffer.ByteBuf;
import io.tierstream.chunk.ChunkConcatenation;
import io.tierstream.chunk.ChunkLimits;
import io.tierstream.chunk.ChunkMetadata.Bounds;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocolserver.runtime.ObjectRange;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.index.BucketClient;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.StoredStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Concatenates a stream's new chunks into large ones, so that years of history are few enough files for a table. Slices are
 * moved as they are, and at most once. The object store copies those of a busy stream by itself. The chunks that wait are known
 * only to this owner, and stay small if it fails.
 */
final class ChunkMerger {
    /** Bounds the footer, which a query reads whole, to about 3 MiB without declared columns. */
    private static final int MAX_SLICE_COUNT = 4096;

    /** A chunk is deleted when all its slices have expired, so it spans at most this part of the retention. */
    private static final int RETENTION_DIVISOR = 64;

    /**
     * A chunk that did not compress to half is merged only below this part of the target size. A larger one comes from a
     * window of a busy stream, and merging those would write every appended byte twice to halve the number of files.
     */
    private static final int INCOMPRESSIBLE_DIVISOR = 16;

    /** The bucket index of the chunks that are too small for the object store to copy. */
    private static final int ANY_BUCKET = -1;

    /** A chunk that spans less time is of a busy stream, and is merged only within its hour. */
    private static final long MAX_BUSY_SPAN_MICROS = TimeUnit.MINUTES.toMicros(1);

    private static final int CHECKS_PER_INTERVAL = 30;

    private final CatalogContext context;
    private final IndexUpdater updater;
    private final ChunkCompactor compactor;
    private final ObjectStore objectStore;
    private final Map<MergeGroup, Deque<WaitingChunk>> chunksByGroup = new LinkedHashMap<>();

    /** The chunks that may be merged with each other. The object store copies only within a bucket. */
    private record MergeGroup(long streamId, int bucketIndex, boolean busy) {}

    /**
     * All slices of a chunk, in stored order.
     *
     * @param hours the first and the last hour of its append times
     */
    private record WaitingChunk(List<SliceEntry> slices, long storedBytes, long addedNanos, Bounds<Long> hours) {
        String getObjectKey() {
            return slices.getFirst().slice().objectKey();
        }
    }

    private record Source(WaitingChunk chunk, ByteBuf footer) {}

    private record MergePlan(List<ObjectRange> ranges, byte[] footer, IndexChanges changes) {}

    ChunkMerger(CatalogContext context, IndexUpdater updater, ChunkCompactor compactor, ObjectStore objectStore) {
        this.context = context;
        this.updater = updater;
        this.compactor = compactor;
        this.objectStore = objectStore;
    }

    /** Makes one merged chunk, if any is due. Returns the delay until the next step. */
    CompletableFuture<Long> mergeNextChunks() {
        context.getCatalogState().takeFinalChunks().forEach(this::addChunk);
        long idleNanos = context.getConfig().intervalNanos() / CHECKS_PER_INTERVAL;
        for (var iterator = chunksByGroup.entrySet().iterator(); iterator.hasNext(); ) {
            var waiting = iterator.next();
            MergeGroup group = waiting.getKey();
            StoredStream stream = context.getState().findLiveStream(group.streamId);
            List<WaitingChunk> sources = stream == null ? List.of() : takeDueChunks(stream, group, waiting.getValue());
            if (stream == null || waiting.getValue().isEmpty()) {
                iterator.remove();
            }
            if (stream != null && sources.size() > 1) {
                return mergeChunks(stream, group, sources).thenApply(_ -> idleNanos / 4);
            }
        }
        return CompletableFuture.completedFuture(idleNanos);
    }

    private void addChunk(List<SliceEntry> slices) {
        long storedBytes =
                slices.stream().mapToLong(entry -> entry.slice().byteLength()).sum();
        LongSummaryStatistics times = slices.stream()
                .flatMapToLong(entry -> LongStream.of(
                        entry.slice().firstAppendTimeMicros(), entry.slice().lastAppendTimeMicros()))
                .summaryStatistics();
        var hours = new Bounds<>(
                TimeUnit.MICROSECONDS.toHours(times.getMin()), TimeUnit.MICROSECONDS.toHours(times.getMax()));
        var chunk = new WaitingChunk(slices, storedBytes, context.getLoop().getNanos(), hours);
        var group = new MergeGroup(
                slices.getFirst().streamId(),
                storedBytes < objectStore.getMinCopyBytes()
                        ? ANY_BUCKET
                        : objectStore.getBucketIndex(chunk.getObjectKey()),
                times.getMax() - times.getMin() < MAX_BUSY_SPAN_MICROS);
        StoredStream stream = context.getState().findLiveStream(group.streamId);
        long recordBytes =
                slices.stream().mapToLong(entry -> entry.slice().recordBytes()).sum();
        int divisor = storedBytes < recordBytes / 2 ? 2 : INCOMPRESSIBLE_DIVISOR;
        // Without space for removals, the waiting chunks would accumulate for as long as the table is behind.
        if (stream != null
                && storedBytes < getTargetBytes(stream, group) / divisor
                && new ChangeLogLimit(context).admitsRemovals(stream)) {
            chunksByGroup.computeIfAbsent(group, _ -> new ArrayDeque<>(1)).addLast(chunk);
        }
    }

    /** Removes the oldest chunks, if no more fit into one merged chunk or the first has waited long enough. */
    private List<WaitingChunk> takeDueChunks(StoredStream stream, MergeGroup group, Deque<WaitingChunk> waiting) {
        String firstKey = waiting.getFirst().getObjectKey();
        boolean slowBucket = !objectStore.chooseChunkKey(firstKey).equals(firstKey);
        if (slowBucket || !compactor.mayRewrite(stream)) {
            return List.of();
        }
        long endNanos = waiting.getFirst().addedNanos + getMaxSpanNanos(stream);
        long freeBytes = getTargetBytes(stream, group);
        int freeSliceCount = Math.min(
                MAX_SLICE_COUNT,
                ChunkLimits.computeLimits(stream.getInfo().config()).maxSliceCount());
        int count = 0;
        for (WaitingChunk chunk : waiting) {
            freeBytes -= chunk.storedBytes;
            freeSliceCount -= chunk.slices.size();
            // A chunk that spans two hours is in a coarse partition of the table, whose every file a query evaluates.
            boolean later =
                    chunk.addedNanos - endNanos > 0 || (group.busy && !chunk.hours.equals(waiting.getFirst().hours));
            if (count > 0 && (freeBytes < 0 || freeSliceCount < 0 || later)) {
                break;
            }
            count++;
        }
        return count < waiting.size() || context.getLoop().getNanos() - endNanos >= 0
                ? Stream.generate(waiting::removeFirst).limit(count).toList()
                : List.of();
    }

    /** Sources that the object store cannot copy are in memory during a merge, beside the windows that are being tiered. */
    private long getTargetBytes(StoredStream stream, MergeGroup group) {
        long retentionBytes = stream.getInfo().config().retentionBytes();
        long targetBytes = Math.min(
                context.getConfig().mergedChunkBytes(),
                group.bucketIndex == ANY_BUCKET ? context.container().budget().getMemoryBytes() / 2 : Long.MAX_VALUE);
        return retentionBytes == 0 ? targetBytes : Math.min(targetBytes, retentionBytes / RETENTION_DIVISOR);
    }

    private long getMaxSpanNanos(StoredStream stream) {
        long retentionNanos =
                TimeUnit.MILLISECONDS.toNanos(stream.getInfo().config().retentionMillis());
        long ageNanos = context.getConfig().compactionAgeNanos();
        return retentionNanos == 0 ? ageNanos : Math.min(ageNanos, retentionNanos / RETENTION_DIVISOR);
    }

    /** Only the commit is exclusive, so that a copy in a slow bucket delays no flush, compaction or retention. */
    private CompletableFuture<Void> mergeChunks(StoredStream stream, MergeGroup group, List<WaitingChunk> candidates) {
        BucketClient bucket = context.bucket();
        return Tasks.mapInParallel(candidates, this::readIfLive).thenCompose(results -> {
            List<Source> sources = results.stream().flatMap(Optional::stream).toList();
            if (sources.size() < 2) {
                return CompletableFuture.completedFuture(null);
            }
            String objectKey = createChunkKey(group);
            updater.getPendingChunkKeys().add(objectKey);
            return bucket.runOnWorker(() -> planMerge(stream, objectKey, sources))
                    .thenCompose(plan -> bucket.sendRequest(() -> updater.runChunkUpload(
                                    objectKey, () -> objectStore.composeObject(objectKey, plan.ranges, plan.footer)))
                            .thenCompose(_ -> updater.runExclusively(() -> commitIfLive(sources, plan.changes))))
                    .whenComplete((_, _) -> updater.getPendingChunkKeys().remove(objectKey));
        });
    }

    /** If a slice has expired during the copy, the merged chunk is an orphan. */
    private CompletableFuture<Void> commitIfLive(List<Source> sources, IndexChanges changes) {
        return Tasks.mapInParallel(
                        sources, source -> context.bucket().awaitDelay(0).thenCompose(_ -> isLive(source.chunk)))
                .thenCompose(results -> results.contains(false)
                        ? CompletableFuture.completedFuture(null)
                        : updater.commitChanges(changes));
    }

    private String createChunkKey(MergeGroup group) {
        String key = context.keys().createChunkKey(group.streamId);
        if (group.bucketIndex == ANY_BUCKET) {
            return objectStore.chooseChunkKey(key);
        }
        while (objectStore.getBucketIndex(key) != group.bucketIndex) {
            key = context.keys().createChunkKey(group.streamId);
        }
        return key;
    }

    /**
     * Returns {@code chunk} with its footer, unless one of its slices has expired or, before a recovery, been merged. The index
     * is searched after the read, so that the searches for all chunks do not delay appends in one step.
     */
    private CompletableFuture<Optional<Source>> readIfLive(WaitingChunk chunk) {
        return readFooter(chunk)
                .handle((footer, failure) -> isLive(chunk).thenApply(live -> {
                    if (live && failure != null) {
                        throw new CompletionException(Completions.unwrapFailure(failure));
                    }
                    return live ? Optional.of(new Source(chunk, footer)) : Optional.<Source>empty();
                }))
                .thenCompose(Function.identity());
    }

    private CompletableFuture<Boolean> isLive(WaitingChunk chunk) {
        return Tasks.mapInParallel(chunk.slices, entry -> context.index().findEntry(entry.getKey()))
                .thenApply(entries -> entries.stream()
                        .allMatch(entry -> entry.orElse(null) instanceof SliceEntry live
                                && live.slice().objectKey().equals(chunk.getObjectKey())));
    }

    private CompletableFuture<ByteBuf> readFooter(WaitingChunk chunk) {
        String key = chunk.getObjectKey();
        Slice lastSlice = chunk.slices.getLast().slice();
        long offset = lastSlice.byteOffset() + lastSlice.byteLength();
        return context.bucket()
                .sendRequest(() -> objectStore.getObjectSize(key))
                .thenCompose(sizeBytes -> context.bucket()
                        .readRange(
                                key, offset, Math.clamp(sizeBytes - offset, 1, Integer.MAX_VALUE), footer -> footer));
    }

    /** Runs on a worker, and uses only the identity of {@code stream}. */
    private static MergePlan planMerge(StoredStream stream, String objectKey, List<Source> sources) {
        var concatenation = new ChunkConcatenation(objectKey);
        List<ObjectRange> ranges = new ArrayList<>();
        List<SliceEntry> entries = new ArrayList<>();
        for (Source source : sources) {
            var range = concatenation.addChunk(
                    source.chunk.slices.stream().map(SliceEntry::slice).toList(), source.footer);
            if (range != null) { // Otherwise a column was declared after the first source, and this one stays as it is.
                ranges.add(
                        new ObjectRange(source.chunk.getObjectKey(), range.offset(), range.length(), range.checksum()));
                entries.addAll(source.chunk.slices);
            }
        }
        var changes = new IndexChanges();
        Iterator<Slice> movedSlices = concatenation.getSlices().iterator();
        for (SliceEntry entry : entries) {
            changes.removeSlice(stream, entry);
            changes.addSlice(
                    stream, new SliceEntry(entry.streamId(), entry.segmentId(), movedSlices.next(), SliceEntry.FINAL));
        }
        // Counts as a compaction for paged listings, without postponing that of the stream's small chunks.
        changes.editStream(stream).compactedUntilMicros = Long.MIN_VALUE + 1;
        return new MergePlan(ranges, concatenation.encodeFooter(), changes);
    }
}
