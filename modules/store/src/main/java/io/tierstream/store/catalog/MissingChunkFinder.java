package io.tierstream.store.catalog;

import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.index.IndexEntry;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.index.IndexRange;
import io.tierstream.store.index.IndexSummary;
import io.tierstream.store.index.LostObjects;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.StoredStream;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds a copy of a bucket that has the fence records, but not the chunks that they have confirmed. A copy that is made key by key
 * lacks the uploads to each stream's prefix after it has passed that, so the newest chunks of every stream are required. Confined
 * to the container's loop.
 */
final class MissingChunkFinder {
    /** The container's streams share this number equally. */
    private static final int CHECKED_CHUNK_COUNT = 256;

    private static final int MIN_STREAM_CHUNK_COUNT = 2;
    private static final int SEARCH_GROWTH_FACTOR = 4;
    private static final long FIRST_SPAN_MICROS = TimeUnit.MINUTES.toMicros(1);
    private static final Comparator<SliceEntry> TIME_ORDER =
            Comparator.comparingLong(entry -> entry.slice().lastAppendTimeMicros());

    private final CatalogContext context;
    private final ObjectStore objectStore;
    private final int bucketIndex;

    /** The newest slice of each chunk that the bucket has lacked so far. A repeated check requests only the first. */
    private @Nullable CompletableFuture<Deque<SliceEntry>> search;

    MissingChunkFinder(CatalogContext context, ObjectStore objectStore, int bucketIndex) {
        this.context = context;
        this.objectStore = objectStore;
        this.bucketIndex = bucketIndex;
    }

    /** Returns the key of a chunk with unexpired events that the bucket lacks. */
    CompletableFuture<Optional<String>> findMissingKey() {
        if (search == null || search.isCompletedExceptionally()) {
            search = findNewestChunks().thenCompose(this::selectMissingChunks);
        }
        return search.thenCompose(missing -> Tasks.repeatWhileTrue(() -> removeFirstIfResolved(missing))
                .thenApply(_ -> Optional.ofNullable(missing.peekFirst()).map(SliceEntry::getReferencedKey)));
    }

    private CompletableFuture<Boolean> removeFirstIfResolved(Deque<SliceEntry> missing) {
        SliceEntry first = missing.peekFirst();
        if (first == null) {
            return CompletableFuture.completedFuture(false);
        }
        return context.isStored(first.getReferencedKey())
                .thenCompose(stored -> stored ? CompletableFuture.completedFuture(false) : isReferenced(first))
                .thenApply(required -> {
                    if (!required) {
                        missing.remove(first);
                    }
                    return !required;
                });
    }

    /** Truncation, retention or compaction can have ended the need for the chunk since the search. */
    private CompletableFuture<Boolean> isReferenced(SliceEntry entry) {
        StoredStream stream = context.getState().findLiveStream(entry.streamId());
        return stream == null || entry.slice().lastAppendTimeMicros() < stream.getStartMicros()
                ? CompletableFuture.completedFuture(false)
                : context.index()
                        .findEntry(entry.getKey())
                        .thenApply(current -> current.map(IndexEntry::getReferencedKey)
                                .equals(Optional.of(entry.getReferencedKey())));
    }

    private CompletableFuture<Deque<SliceEntry>> selectMissingChunks(List<SliceEntry> entries) {
        Map<String, List<SliceEntry>> entriesByKey = entries.stream()
                .filter(entry -> objectStore.getBucketIndex(entry.getReferencedKey()) == bucketIndex)
                .collect(Collectors.groupingBy(SliceEntry::getReferencedKey, TreeMap::new, Collectors.toList()));
        return Tasks.mapInParallel(
                        List.copyOf(entriesByKey.entrySet()),
                        chunk -> context.isStored(chunk.getKey())
                                .thenApply(stored -> stored ? List.<SliceEntry>of() : chunk.getValue()))
                .thenApply(missing ->
                        missing.stream().flatMap(List::stream).collect(Collectors.toCollection(ArrayDeque::new)));
    }

    private CompletableFuture<List<SliceEntry>> findNewestChunks() {
        List<Long> streamIds = context.getState().getStreams().stream()
                .map(stream -> stream.getInfo().streamId())
                .toList();
        int chunkCount = Math.max(MIN_STREAM_CHUNK_COUNT, CHECKED_CHUNK_COUNT / Math.max(1, streamIds.size()));
        return Tasks.mapInParallel(streamIds, streamId -> findNewestChunks(IndexRange.ofStream(streamId), chunkCount))
                .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
    }

    /** A lost index page has its own problem, and must not stop tiering. */
    private CompletableFuture<List<SliceEntry>> findNewestChunks(IndexRange range, int chunkCount) {
        return context.index()
                .summarizeSlices(range, Long.MIN_VALUE)
                .thenCompose(total -> total.storedBytes() == 0
                        ? CompletableFuture.completedFuture(List.<SliceEntry>of())
                        : searchSpan(range, chunkCount, total, FIRST_SPAN_MICROS))
                .exceptionallyCompose(failure -> LostObjects.indicatesDamage(failure)
                        ? CompletableFuture.completedFuture(List.of())
                        : CompletableFuture.failedFuture(failure));
    }

    /** Searches the last {@code spanMicros} of the history {@code total}, and then ever longer parts of it. */
    private CompletableFuture<List<SliceEntry>> searchSpan(
            IndexRange range, int chunkCount, IndexSummary total, long spanMicros) {
        long sinceMicros = total.maxLastTimeMicros() - spanMicros;
        return context.index()
                .collectSlices(
                        range,
                        summary -> summary.maxLastTimeMicros() >= sinceMicros,
                        Collectors.toMap(
                                SliceEntry::getReferencedKey,
                                Function.identity(),
                                BinaryOperator.maxBy(TIME_ORDER),
                                TreeMap::new))
                .thenCompose(chunks -> chunks.size() >= chunkCount || sinceMicros <= total.minLastTimeMicros()
                        ? CompletableFuture.completedFuture(chunks.values().stream()
                                .sorted(TIME_ORDER.reversed())
                                .limit(chunkCount)
                                .toList())
                        : searchSpan(range, chunkCount, total, spanMicros * SEARCH_GROWTH_FACTOR));
    }
}
