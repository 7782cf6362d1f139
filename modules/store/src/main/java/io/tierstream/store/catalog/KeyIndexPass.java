package io.tierstream.store.catalog;

import io.tierstream.chunk.KeyReader;
import io.tierstream.chunk.PageIndex;
import io.tierstream.chunk.SliceReader;
import io.tierstream.protocol.message.LatestMessage.LatestEvent;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.store.index.IndexEntry;
import io.tierstream.store.index.IndexEntry.KeyIndexState;
import io.tierstream.store.index.IndexEntry.KeyProgress;
import io.tierstream.store.index.IndexEntry.LatestKey;
import io.tierstream.store.index.IndexKey;
import io.tierstream.store.index.IndexRange;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.StoredStream;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One update of a stream's {@link KeyIndex}: removes the entries that no longer apply, and reads the keys of the slices that
 * follow each segment's {@link KeyProgress}. Keys commit together with that progress, so any owner can continue.
 */
final class KeyIndexPass {
    /** The limit on the stored bytes of the slices that are read at once. */
    private static final long MAX_READ_BYTES = 16 << 20;

    /** A commit holds the index exclusively, and tiering can wait for it. */
    private static final int MAX_BATCH_KEYS = 32 << 10;

    private final CatalogContext context;
    private final IndexUpdater updater;
    private final Catalog catalog;
    private final TaskQueue readQueue;
    private final long streamId;
    private final int maxBatchCount;

    /** Not committed yet. A worker uses it while the loop does not. */
    private final Map<Bytes, LatestEvent> batchEvents = new HashMap<>();

    private final Map<Long, Long> batchOffsets = new TreeMap<>();
    private KeyIndexState state;
    private int batchSliceCount;
    private long readSliceCount;
    private long removedEntryCount;

    /** Negative until the segments have been listed. */
    private int remainingSegmentCount = -1;

    KeyIndexPass(CatalogContext context, IndexUpdater updater, Catalog catalog, TaskQueue readQueue, long streamId) {
        this.readQueue = readQueue;
        this.context = context;
        this.updater = updater;
        this.catalog = catalog;
        this.streamId = streamId;
        this.maxBatchCount = context.getConfig().maxBatchSlices();
        this.state = new KeyIndexState(streamId, 0, getStartMicros(), countDiscardedSegments());
    }

    CompletableFuture<Void> run() {
        return context.index()
                .findEntry(state.getKey())
                .thenCompose(found -> removeOutdatedEntries((KeyIndexState) found.orElse(null)))
                .thenCompose(_ ->
                        context.index().findEntries(IndexRange.ofKeyProgress(streamId), _ -> true, Integer.MAX_VALUE))
                .thenCompose(this::readSegments);
    }

    String describeProgress() {
        return remainingSegmentCount < 0
                ? "it has removed %d outdated entries of streamId=%d".formatted(removedEntryCount, streamId)
                : "it has read %d slices of streamId=%d, and %d segments remain"
                        .formatted(readSliceCount, streamId, remainingSegmentCount);
    }

    private CompletableFuture<Void> removeOutdatedEntries(@Nullable KeyIndexState stored) {
        if (context.getState().findLiveStream(streamId) == null) {
            return removeEntries(IndexRange.ofKeyIndexes(streamId, streamId), _ -> true);
        } else if (stored == null) {
            return commitBatch(); // From now on, every owner continues the index.
        } else if (stored.discardedSegmentCount() != state.discardedSegmentCount()) {
            // The event that a discarded one had replaced is unknown. The state sorts last, so an interrupted removal
            // repeats.
            return removeEntries(IndexRange.ofKeyIndexes(streamId, streamId), _ -> true)
                    .thenCompose(_ -> commitBatch());
        }
        long startMicros = state.startMicros();
        state = stored;
        if (stored.startMicros() >= startMicros) {
            return CompletableFuture.completedFuture(null);
        }
        return removeEntries(
                        IndexRange.ofLatestKeys(streamId, KeyRange.ALL),
                        entry -> ((LatestKey) entry).appendTimeMicros() < startMicros)
                .thenCompose(_ -> {
                    state = new KeyIndexState(streamId, state.keyCount(), startMicros, state.discardedSegmentCount());
                    return commitBatch();
                });
    }

    private CompletableFuture<Void> removeEntries(IndexRange range, Predicate<IndexEntry> isOutdated) {
        var firstKey = new AtomicReference<>(range.firstKey());
        int maxCount = maxBatchCount + 1; // A page repeats the last entry of the previous one if that was kept.
        return Tasks.repeatWhileTrue(() -> context.index()
                .findEntries(
                        new IndexRange(Objects.requireNonNull(firstKey.get()), range.lastKey()), _ -> true, maxCount)
                .thenCompose(entries -> {
                    var changes = new IndexChanges();
                    List<IndexEntry> removed =
                            entries.stream().filter(isOutdated).toList();
                    removedEntryCount += removed.size();
                    removed.forEach(entry -> changes.removeEntry(entry.getKey()));
                    if (!removed.isEmpty() && state.keyCount() > 0) {
                        state = state.withKeyCount(state.keyCount() - removed.size());
                        changes.putEntry(state);
                    }
                    if (!entries.isEmpty()) {
                        firstKey.set(entries.getLast().getKey());
                    }
                    return commitChanges(changes).thenApply(_ -> entries.size() == maxCount);
                }));
    }

    private CompletableFuture<Void> readSegments(List<IndexEntry> progressEntries) {
        Map<Long, Long> offsets = new HashMap<>();
        progressEntries.forEach(entry -> offsets.put(entry.getKey().segmentId(), ((KeyProgress) entry).endOffset()));
        return catalog.listSegmentIds(streamId, 0).thenCompose(segmentIds -> {
            Deque<Long> remainingIds = new ArrayDeque<>(segmentIds);
            remainingIds.removeIf(id -> offsets.getOrDefault(id, 0L) == KeyProgress.COMPLETE);
            return Tasks.repeatWhileTrue(() -> {
                remainingSegmentCount = remainingIds.size();
                Long segmentId = remainingIds.pollFirst();
                if (segmentId == null) {
                    return (batchOffsets.isEmpty() ? CompletableFuture.completedFuture(null) : commitBatch())
                            .thenApply(_ -> false);
                }
                return catalog.loadSegment(segmentId)
                        .thenCompose(found -> found.isPresent() && isReadable(found.get())
                                ? readSegment(found.get(), offsets.getOrDefault(segmentId, 0L))
                                : CompletableFuture.completedFuture(null))
                        .thenApply(_ -> true);
            });
        });
    }

    private boolean isReadable(Segment segment) {
        StoredStream stream = context.getState().findLiveStream(streamId);
        return stream != null
                && stream.getPendingRemovals().stream().noneMatch(removal -> removal.containsSegment(segment.getId()));
    }

    private CompletableFuture<Void> readSegment(Segment segment, long firstOffset) {
        long endOffset = segment.getTieredPrefix().endOffset();
        boolean complete = segment.getStatus() == Segment.Status.SEALED && endOffset == segment.getEndOffset();
        var offset = new AtomicLong(firstOffset);
        return Tasks.repeatWhileTrue(() -> offset.get() >= endOffset
                        ? CompletableFuture.completedFuture(false)
                        : catalog.findSlices(segment, offset.get(), getStartMicros(), Tasks.MAX_PARALLEL_TASKS)
                                .thenCompose(found -> {
                                    List<Slice> slices = selectFirstSlices(found);
                                    offset.set(
                                            slices.isEmpty()
                                                    ? endOffset
                                                    : slices.getLast().getEndOffset());
                                    return readSlices(segment, slices, offset.get());
                                })
                                .thenApply(_ -> true))
                .thenRun(() -> {
                    if (complete) {
                        batchOffsets.put(segment.getId(), KeyProgress.COMPLETE);
                    }
                });
    }

    private static List<Slice> selectFirstSlices(List<Slice> slices) {
        int count = 0;
        for (long byteCount = 0; count < slices.size() && byteCount < MAX_READ_BYTES; count++) {
            byteCount += slices.get(count).byteLength();
        }
        return slices.subList(0, count);
    }

    private CompletableFuture<Void> readSlices(Segment segment, List<Slice> slices, long endOffset) {
        if (state.keyCount() > KeyIndex.MAX_KEY_COUNT && !slices.isEmpty()) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "stream='%s' has keyCount=%d in one container, and the index of latest events is limited to %d"
                            .formatted(segment.getStream().name(), state.keyCount(), KeyIndex.MAX_KEY_COUNT));
        }
        return readQueue
                .submitTask(() -> Tasks.mapInParallel(
                        slices, slice -> catalog.checkSliceRead(segment, slice, readKeys(segment.getId(), slice))))
                .thenCompose(results -> context.bucket().runOnWorker(() -> {
                    results.forEach(events ->
                            events.forEach(event -> batchEvents.merge(event.key(), event, LatestEvent::selectLater)));
                    return batchEvents.size();
                }))
                .thenCompose(keyCount -> {
                    batchOffsets.put(segment.getId(), endOffset);
                    batchSliceCount += slices.size();
                    readSliceCount += slices.size();
                    return keyCount >= MAX_BATCH_KEYS || batchSliceCount >= maxBatchCount
                            ? commitBatch()
                            : CompletableFuture.completedFuture(null);
                });
    }

    private CompletableFuture<Collection<LatestEvent>> readKeys(long segmentId, Slice slice) {
        Slice indexRange = PageIndex.locateIndex(slice);
        CompletableFuture<Slice> columns = indexRange == null
                ? CompletableFuture.completedFuture(slice)
                : context.bucket()
                        .readSlice(indexRange, SliceReader::decodePageIndex)
                        .thenApply(index -> index.locateLeadingColumns(slice));
        return columns.thenCompose(range ->
                context.bucket().readSlice(range, (_, bytes) -> KeyReader.readLatestEvents(segmentId, range, bytes)));
    }

    private CompletableFuture<Void> commitBatch() {
        KeyIndexState previous = state;
        var keyCount = new AtomicInteger(previous.keyCount());
        return context.bucket()
                .runOnWorker(() -> {
                    var changes = new IndexChanges();
                    batchOffsets.forEach(
                            (segmentId, offset) -> changes.putEntry(new KeyProgress(streamId, segmentId, offset)));
                    for (LatestEvent event : batchEvents.values()) {
                        changes.changeEntry(IndexKey.ofLatestKey(streamId, event.key()), stored -> {
                            keyCount.addAndGet(stored.isEmpty() ? 1 : 0);
                            return Optional.of(LatestKey.of(
                                    streamId,
                                    stored.map(old ->
                                                    ((LatestKey) old).toEvent().selectLater(event))
                                            .orElse(event)));
                        });
                    }
                    // Changes are applied in key order, in which this one is the last.
                    changes.changeEntry(previous.getKey(), _ -> Optional.of(previous.withKeyCount(keyCount.get())));
                    return changes;
                })
                .thenCompose(this::commitChanges)
                .thenRun(() -> {
                    state = previous.withKeyCount(keyCount.get());
                    batchEvents.clear();
                    batchOffsets.clear();
                    batchSliceCount = 0;
                });
    }

    private CompletableFuture<Void> commitChanges(IndexChanges changes) {
        if (changes.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return catalog.awaitWritable()
                .thenCompose(_ -> updater.runExclusively(() -> {
                    if (!context.hasJournalSpace()) {
                        throw new TierstreamException(
                                ErrorCode.THROTTLED, "the journal is too full to update the key index");
                    }
                    return updater.commitChanges(changes);
                }));
    }

    private long getStartMicros() {
        StoredStream stream = context.getState().findStream(streamId);
        return stream == null ? Long.MAX_VALUE : stream.getStartMicros();
    }

    private int countDiscardedSegments() {
        return context.getState()
                .getRetention()
                .getDiscardedSegmentIds(streamId)
                .size();
    }
}
