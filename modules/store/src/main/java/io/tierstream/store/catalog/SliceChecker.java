package io.tierstream.store.catalog;

import io.tierstream.chunk.SliceReader;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.store.index.BucketClient;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.index.IndexKey;
import io.tierstream.store.index.IndexRange;
import io.tierstream.store.index.IndexReader;
import io.tierstream.store.index.PageCache;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.state.StoredStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Answers {@code CheckSlice}. The request only selects an index entry, whose byte range and checksum are verified. */
public final class SliceChecker {
    private static final int MAX_CACHED_KEY_COUNT = 1024;
    private static final IndexRange ALL_SLICES = new IndexRange(
            IndexRange.ofStream(Long.MIN_VALUE).firstKey(),
            IndexRange.ofStream(Long.MAX_VALUE).lastKey());

    private final ContainerContext context;
    private final BucketClient bucket;

    /** A request that is repeated after a timeout shares the check in progress. */
    private final Map<Slice, CompletableFuture<Void>> pendingChecks = new HashMap<>();

    /** Saves the search when a damaged slice is checked again. */
    private final Map<Slice, IndexKey> cachedKeys = new HashMap<>();

    public SliceChecker(ContainerContext context, BucketClient bucket) {
        this.bucket = bucket;
        this.context = context;
    }

    public static boolean indicatesDamage(ErrorCode code) {
        return code == ErrorCode.OBJECT_NOT_FOUND || code == ErrorCode.DATA_CORRUPT;
    }

    public CompletableFuture<Void> checkSlice(Slice slice) {
        pendingChecks.values().removeIf(CompletableFuture::isDone);
        return pendingChecks.computeIfAbsent(
                slice,
                _ -> findLiveEntries(slice)
                        .thenCompose(entries -> entries.isEmpty()
                                ? CompletableFuture.completedFuture(null)
                                : verifyEntry(slice, entries.getLast())));
    }

    private CompletableFuture<Void> verifyEntry(Slice requested, SliceEntry entry) {
        Slice stored = entry.slice();
        return bucket.readRange(stored.objectKey(), stored.byteOffset(), stored.byteLength(), content -> content)
                .thenAccept(content -> SliceReader.verifyChecksum(stored, content))
                .exceptionallyCompose(failure -> {
                    if (cachedKeys.size() >= MAX_CACHED_KEY_COUNT) {
                        cachedKeys.clear();
                    }
                    cachedKeys.put(requested, entry.getKey());
                    // Compaction or retention may have deleted the chunk during the read.
                    return findLiveEntries(requested)
                            .thenCompose(entries -> entries.isEmpty()
                                    ? CompletableFuture.completedFuture(null)
                                    : CompletableFuture.failedFuture(describeFailure(entry, failure)));
                });
    }

    private Throwable describeFailure(SliceEntry entry, Throwable failure) {
        StoredStream stream = context.state().findStream(entry.streamId());
        if (stream == null
                || !(Completions.unwrapFailure(failure) instanceof TierstreamException cause)
                || !indicatesDamage(cause.getCode())) {
            return failure;
        }
        return new TierstreamException(
                cause.getCode(),
                "the chunk with key=%s of stream '%s' is %s"
                        .formatted(
                                entry.slice().objectKey(),
                                stream.getInfo().name(),
                                cause.getCode() == ErrorCode.DATA_CORRUPT ? "corrupt" : "missing"),
                cause);
    }

    /** Returns the unexpired entry with the first byte of {@code slice}, or an empty list. */
    private CompletableFuture<List<SliceEntry>> findLiveEntries(Slice slice) {
        List<SliceEntry> entries = new ArrayList<>();
        // The search has its own cache, so that it evicts no page of the readers.
        long cacheBytes =
                PageCache.getMinCapacityBytes(context.config().catalog().pageCapacity());
        return new IndexReader(context.state().getCatalog(), new PageCache(bucket, () -> cacheBytes))
                .containsSlice(
                        selectRange(slice),
                        summary -> summary.minLastTimeMicros() <= slice.lastAppendTimeMicros()
                                && summary.maxLastTimeMicros() >= slice.lastAppendTimeMicros(),
                        entry -> containsFirstByte(entry.slice(), slice) && isLive(entry) && entries.add(entry))
                .thenApply(found -> found ? List.of(entries.getLast()) : List.of());
    }

    private IndexRange selectRange(Slice slice) {
        IndexKey key = cachedKeys.get(slice);
        if (key != null) {
            return IndexRange.ofKey(key);
        }
        long streamId = ObjectKeys.parseStreamId(slice.objectKey());
        return streamId < 0 ? ALL_SLICES : IndexRange.ofStream(streamId);
    }

    private static boolean containsFirstByte(Slice stored, Slice requested) {
        return stored.objectKey().equals(requested.objectKey())
                && requested.byteOffset() >= stored.byteOffset()
                && requested.byteOffset() < stored.byteOffset() + stored.byteLength();
    }

    private boolean isLive(SliceEntry entry) {
        StoredStream stream = context.state().findStream(entry.streamId());
        return stream != null && !stream.isDropped() && entry.slice().lastAppendTimeMicros() >= stream.getStartMicros();
    }
}
