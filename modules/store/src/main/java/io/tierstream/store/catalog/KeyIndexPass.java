package io.tierstream.store.catalog;

import io.netty.buffer.ByteBuf;
import io.tierstream.chunk.KeyReader;
import io.tierstream.protocol.message.LatestMessage.LatestEvent;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.store.catalog.UnindexedSlices.Step;
import io.tierstream.store.index.IndexEntry;
import io.tierstream.store.index.IndexEntry.KeyIndexState;
import io.tierstream.store.index.IndexEntry.KeyProgress;
import io.tierstream.store.index.IndexEntry.LatestKey;
import io.tierstream.store.index.IndexKey;
import io.tierstream.store.index.IndexRange;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.StoredStream;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One update of a stream's {@link KeyIndex}: removes the entries that no longer apply, and reads the keys of the slices that
 * follow each segment's {@link KeyProgress}. Keys commit together with that progress, so any owner can continue.
 */
final class KeyIndexPass {
    /** A batch may take this part of the container's heap, and so may the fetched key columns. */
    private static final int HEAP_DIVISOR = 8;

    private static final long MIN_BATCH_BYTES = 1 << 20;

    /** A commit holds the index exclusively, and tiering can wait for it. */
    private static final long MAX_BATCH_BYTES = 20 << 20;

    private final CatalogContext context;
    private final IndexUpdater updater;
    private final Catalog catalog;
    private final TaskQueue turns;
    private final long streamId;
    private final int maxBatchCount;

    /** Not committed yet. A worker uses it while the loop does not. */
    private final KeyBatch batch = new KeyBatch();

    private final Map<Long, Long> batchOffsets = new TreeMap<>();
    private KeyIndexState state;
    private int turnStepCount;
    private boolean committedInTurn;
    private long readSliceCount;
    private long removedEntryCount;

    /** Null until the segments have been listed. */
    private @Nullable UnindexedSlices slices;

    KeyIndexPass(CatalogContext context, IndexUpdater updater, Catalog catalog, TaskQueue turns, long streamId) {
        this.turns = turns;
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
        return slices == null
                ? "it has removed %d outdated entries of streamId=%d".formatted(removedEntryCount, streamId)
                : "it has read %d slices of streamId=%d, and %d segments remain"
                        .formatted(readSliceCount, streamId, slices.countRemainingSegments());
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
            var remaining = new UnindexedSlices(context, catalog, streamId, segmentIds, offsets, this::checkKeyCount);
            slices = remaining;
            return Tasks.repeatWhileTrue(
                    () -> turns.submitTask(() -> runTurn(remaining)).thenApply(_ -> remaining.hasRemainingSteps()));
        });
    }

    /** Reads about one batch. It ends with a commit, so a pass that awaits its turn holds no keys. */
    private CompletableFuture<Void> runTurn(UnindexedSlices remaining) {
        turnStepCount = 0;
        committedInTurn = false;
        long maxBytes = Math.clamp(
                context.container().budget().getEqualHeapBytes() / HEAP_DIVISOR, MIN_BATCH_BYTES, MAX_BATCH_BYTES);
        return Tasks.repeatWhileTrue(() -> remaining
                        .fetchSteps(maxBytes)
                        .thenCompose(steps -> addSteps(steps.iterator(), maxBytes))
                        .thenApply(_ ->
                                remaining.hasRemainingSteps() && !committedInTurn && turnStepCount < maxBatchCount))
                .thenCompose(_ -> batchOffsets.isEmpty() ? CompletableFuture.completedFuture(null) : commitBatch());
    }

    private CompletableFuture<Void> addSteps(Iterator<Step> steps, long maxBytes) {
        return Tasks.repeatWhileTrue(() -> {
            if (!steps.hasNext()) {
                return CompletableFuture.completedFuture(false);
            }
            Step step = steps.next();
            return addKeys(step, maxBytes).thenApply(_ -> {
                batchOffsets.put(step.segment().getId(), step.progressOffset());
                turnStepCount++;
                readSliceCount += step.slice() == null ? 0 : 1;
                return true;
            });
        });
    }

    private CompletableFuture<Void> addKeys(Step step, long maxBytes) {
        Slice range = step.range();
        ByteBuf bytes = step.bytes();
        if (range == null || bytes == null) {
            return CompletableFuture.completedFuture(null);
        }
        long segmentId = step.segment().getId();
        return context.bucket()
                .runOnWorker(() -> KeyReader.readLatestEvents(segmentId, range, bytes))
                .thenCompose(events -> Tasks.repeatWhileTrue(() -> {
                    checkKeyCount(step.segment());
                    return context.bucket()
                            .runOnWorker(() -> batch.addEvents(events, maxBytes))
                            .thenCompose(full -> full
                                    ? commitBatch().thenApply(_ -> true)
                                    : CompletableFuture.completedFuture(false));
                }));
    }

    private void checkKeyCount(Segment segment) {
        if (state.keyCount() > KeyIndex.MAX_KEY_COUNT) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "stream='%s' has keyCount=%d in one container, and the index of latest events is limited to %d"
                            .formatted(segment.getStream().name(), state.keyCount(), KeyIndex.MAX_KEY_COUNT));
        }
    }

    private CompletableFuture<Void> commitBatch() {
        KeyIndexState previous = state;
        var keyCount = new AtomicInteger(previous.keyCount());
        return context.bucket()
                .runOnWorker(() -> {
                    var changes = new IndexChanges();
                    batchOffsets.forEach(
                            (segmentId, offset) -> changes.putEntry(new KeyProgress(streamId, segmentId, offset)));
                    for (LatestEvent event : batch.getEvents()) {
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
                    batch.clear();
                    batchOffsets.clear();
                    committedInTurn = true;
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
