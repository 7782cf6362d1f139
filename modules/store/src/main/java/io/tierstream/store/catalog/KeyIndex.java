package io.tierstream.store.catalog;

import io.tierstream.protocol.message.LatestMessage.LatestEvent;
import io.tierstream.protocol.message.SegmentMessage;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocolserver.runtime.CoalescingRunner;
import io.tierstream.store.index.IndexEntry;
import io.tierstream.store.index.IndexRange;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.StoredStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The position of each key's last tiered event in this container, as entries of its index. A stream has none until its first
 * {@link #updateStream}. From then on, a background pass adds the keys of new slices. Confined to the container's loop.
 */
public final class KeyIndex {
    private static final Logger LOGGER = LoggerFactory.getLogger(KeyIndex.class);

    /** For one stream in one container. It keeps a stream of unique keys from outgrowing the container's other entries. */
    static final int MAX_KEY_COUNT = 1_000_000;

    /** The background pass finds the indexed streams again after this many intervals. */
    private static final int INTERVALS_PER_LISTING = 20;

    private final CatalogContext context;
    private final IndexUpdater updater;
    private final Catalog catalog;
    private final CoalescingRunner<Long, Void> passes = new CoalescingRunner<>(this::runPass);

    /** The passes take turns at reading and committing a batch, which bounds their memory. */
    private final TaskQueue turns = new TaskQueue();

    private final Map<Long, KeyIndexPass> runningPasses = new HashMap<>();

    /** By stream id, the result of {@link #getVersion} before its last successful pass, or an empty list. */
    private final Map<Long, List<Long>> indexedVersions = new TreeMap<>();

    private int intervalCount;

    KeyIndex(CatalogContext context, IndexUpdater updater, Catalog catalog) {
        this.context = context;
        this.updater = updater;
        this.catalog = catalog;
    }

    /** Completes when the index covers every event of the stream that is tiered now. */
    public CompletableFuture<Void> updateStream(long streamId) {
        indexedVersions.putIfAbsent(streamId, List.of());
        return passes.requestRun(streamId);
    }

    /** Returns the first {@code maxCount} entries of {@code keys}, which include expired ones. */
    public CompletableFuture<List<LatestEvent>> findEvents(long streamId, KeyRange keys, int maxCount) {
        return context.index()
                .findEntries(IndexRange.ofLatestKeys(streamId, keys), _ -> true, maxCount)
                .thenApply(entries -> entries.stream()
                        .map(entry -> ((IndexEntry.LatestKey) entry).toEvent())
                        .filter(event -> keys.contains(event.key()))
                        .toList());
    }

    public String describeProgress(long streamId) {
        KeyIndexPass pass = runningPasses.get(streamId);
        return pass == null ? "it is starting" : pass.describeProgress();
    }

    /** Updates each indexed stream, and removes the entries of deleted ones. */
    CompletableFuture<Void> updateAllStreams() {
        CompletableFuture<Void> listing =
                intervalCount++ % INTERVALS_PER_LISTING == 0 ? listStreams() : CompletableFuture.completedFuture(null);
        return listing.thenCompose(
                        _ -> Tasks.mapInParallel(List.copyOf(indexedVersions.keySet()), this::updateInBackground))
                .thenAccept(_ -> {});
    }

    /** A first pass can take hours, and must not delay those of other streams. */
    private CompletableFuture<Void> updateInBackground(long streamId) {
        if (runningPasses.containsKey(streamId)) {
            return CompletableFuture.completedFuture(null);
        }
        return passes.requestRun(streamId).exceptionally(failure -> {
            LOGGER.warn(
                    "The key index of streamId={} was not updated: {}",
                    streamId,
                    Completions.unwrapFailure(failure).toString());
            return null;
        });
    }

    private CompletableFuture<Void> listStreams() {
        var nextStreamId = new AtomicLong();
        return Tasks.repeatWhileTrue(() -> context.index()
                .findEntries(IndexRange.ofKeyIndexes(nextStreamId.get(), Long.MAX_VALUE), _ -> true, 1)
                .thenApply(first -> {
                    for (IndexEntry entry : first) {
                        indexedVersions.putIfAbsent(entry.getKey().streamId(), List.of());
                        nextStreamId.set(entry.getKey().streamId() + 1);
                    }
                    return !first.isEmpty();
                }));
    }

    private CompletableFuture<Void> runPass(long streamId) {
        if (getVersion(streamId).equals(indexedVersions.get(streamId))) {
            return CompletableFuture.completedFuture(null);
        }
        List<Long> version = getVersion(streamId);
        boolean deleted = context.getState().findLiveStream(streamId) == null;
        var pass = new KeyIndexPass(context, updater, catalog, turns, streamId);
        runningPasses.put(streamId, pass);
        return pass.run().whenComplete((_, failure) -> {
            runningPasses.remove(streamId);
            if (failure == null && deleted) {
                indexedVersions.remove(streamId);
            } else if (failure == null) {
                indexedVersions.put(streamId, version);
            }
        });
    }

    /** Returns numbers of which one changes whenever the stream's entries must. */
    private List<Long> getVersion(long streamId) {
        StoredStream stream = context.getState().findLiveStream(streamId);
        if (stream == null) {
            return List.of(-1L);
        }
        SegmentMessage.StreamTotals totals = stream.getTotals();
        return List.of(
                totals.appendedBytes() - totals.untieredBytes(), stream.getStartMicros(), (long) context.getState()
                        .getRetention()
                        .getDiscardedSegmentIds(streamId)
                        .size());
    }
}
