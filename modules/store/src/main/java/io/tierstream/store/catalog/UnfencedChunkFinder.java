package io.tierstream.store.catalog;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.index.IndexRange;
import io.tierstream.store.index.IndexSummary;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells an old copy of a bucket by the container's last chunk, while the log names no fence record there: after an upgrade from
 * format version 3 or earlier, and after a restore. Confined to the container's loop.
 */
final class UnfencedChunkFinder {
    private static final int SEARCH_GROWTH_FACTOR = 8;
    private static final IndexRange ALL_SLICES = new IndexRange(
            IndexRange.ofStream(Long.MIN_VALUE).firstKey(),
            IndexRange.ofStream(Long.MAX_VALUE).lastKey());

    private final CatalogContext context;
    private final ObjectStore objectStore;
    private final int bucketIndex;

    /** The result of the last search of the index. Nothing is stored in the bucket or deleted there until it has a record. */
    private @Nullable CompletableFuture<Optional<String>> search;

    UnfencedChunkFinder(CatalogContext context, ObjectStore objectStore, int bucketIndex) {
        this.context = context;
        this.objectStore = objectStore;
        this.bucketIndex = bucketIndex;
    }

    /** Returns the key of the last chunk if the bucket lacks it. */
    CompletableFuture<Optional<String>> findMissingKey() {
        long windowCount = context.getCatalogState().getWindowCount();
        return (bucketIndex == 0 ? CompletableFuture.completedFuture(findRecentKey()) : findExtraKey())
                .thenCompose(key -> key.isEmpty()
                        ? CompletableFuture.completedFuture(key)
                        : context.isStored(key.get())
                                .thenCompose(stored -> stored || bucketIndex > 0
                                        ? CompletableFuture.completedFuture(stored)
                                        : hasManifestOf(windowCount))
                                .thenApply(current -> key.filter(_ -> !current)));
    }

    /** The index root stands for the chunks that are not recent. */
    private Optional<String> findRecentKey() {
        return context.getCatalogState().copyRecentEntries().reversed().stream()
                .filter(SliceEntry.class::isInstance)
                .map(entry -> ((SliceEntry) entry).slice().objectKey())
                .filter(key -> objectStore.getBucketIndex(key) == 0)
                .findFirst();
    }

    /** A bucket that lacks the chunk is no old copy if its manifest has the chunk's window. Only reads of that chunk fail. */
    private CompletableFuture<Boolean> hasManifestOf(long windowCount) {
        String loggedKey = context.getCatalogState().getConfirmedManifestKey();
        return (loggedKey == null
                        ? CatalogManifest.readNewest(
                                context.bucket(), context.keys().getContainerId())
                        : context.bucket()
                                .readObject(
                                        loggedKey,
                                        content -> Optional.of(CatalogManifest.decodeManifest(loggedKey, content))))
                .thenApply(manifest -> manifest.filter(
                                found -> found.checkpoint().catalog().windowCount() >= windowCount)
                        .isPresent());
    }

    /** Format version 3 has logged the key. Otherwise it is that of the bucket's newest event. A lost index page is no error. */
    private CompletableFuture<Optional<String>> findExtraKey() {
        String loggedKey = context.getCatalogState().getLastExtraKeys().get(bucketIndex);
        if (loggedKey != null) {
            return CompletableFuture.completedFuture(Optional.of(loggedKey));
        }
        if (search == null || search.isCompletedExceptionally()) {
            search = context.index()
                    .summarizeSlices(ALL_SLICES, Long.MIN_VALUE)
                    .thenCompose(summary -> summary.storedBytes() == 0
                            ? CompletableFuture.completedFuture(Optional.<Slice>empty())
                            : findNewestSlice(summary, TimeUnit.SECONDS.toMicros(1)))
                    .thenApply(slice -> slice.map(Slice::objectKey))
                    .exceptionallyCompose(failure -> Completions.hasCode(failure, ErrorCode.OBJECT_NOT_FOUND)
                                    || Completions.hasCode(failure, ErrorCode.DATA_CORRUPT)
                            ? CompletableFuture.completedFuture(Optional.empty())
                            : CompletableFuture.failedFuture(failure));
        }
        return search;
    }

    /** Searches the last {@code spanMicros} of the history {@code total}, and then ever longer parts of it. */
    private CompletableFuture<Optional<Slice>> findNewestSlice(IndexSummary total, long spanMicros) {
        long sinceMicros = total.maxLastTimeMicros() - spanMicros;
        return context.index()
                .collectSlices(
                        ALL_SLICES,
                        summary -> summary.maxLastTimeMicros() >= sinceMicros,
                        Collectors.mapping(
                                SliceEntry::slice,
                                Collectors.filtering(
                                        slice -> objectStore.getBucketIndex(slice.objectKey()) == bucketIndex,
                                        Collectors.maxBy(Comparator.comparingLong(Slice::lastAppendTimeMicros)))))
                .thenCompose(slice -> slice.isPresent() || sinceMicros <= total.minLastTimeMicros()
                        ? CompletableFuture.completedFuture(slice)
                        : findNewestSlice(total, spanMicros * SEARCH_GROWTH_FACTOR));
    }
}
