package io.tierstream.store.offline;

import io.tierstream.protocolserver.runtime.ScopedEventLoop;
import io.tierstream.store.catalog.ObjectKeys;
import io.tierstream.store.catalog.OfflineCatalog;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.store.index.BucketClient;
import io.tierstream.store.log.AppendClock;
import io.tierstream.store.log.ContainerBudget;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.log.EntryCache;
import io.tierstream.store.log.LogRecovery;
import io.tierstream.store.log.LogWriter;
import io.tierstream.store.log.MergedLog;
import io.tierstream.store.log.OfflineLog;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.tiering.Tierer;
import io.tierstream.store.tiering.TieringTarget;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link Tierer} on a state that no container owns. Confined to the loop of its environment. */
final class BacklogUpload {
    private BacklogUpload() {}

    /** Tiers the windows of {@code state} below {@code endIndex}, which is inside none. All their entries are intact. */
    static CompletableFuture<Void> tierWindows(
            JournalTiering.Environment environment,
            MergedLog merged,
            ContainerState state,
            long endIndex,
            ObjectKeys keys) {
        var result = new CompletableFuture<Void>();
        var loop = new ScopedEventLoop(environment.loop());
        StoreConfig config = environment.config();
        var log = new OfflineLog(loop, merged, endIndex, result::completeExceptionally);
        var cache = new EntryCache();
        var writer = new LogWriter(
                loop, log, state, cache, config.entryBytes(), new LogRecovery.Result(endIndex, -1, 0, 0, 0));
        // The indexes of the appended entries are those of the windows that stay untiered, so the tierer gets no cached
        // entry.
        var context = new ContainerContext(
                loop,
                new AppendClock(loop),
                config,
                new ContainerBudget(config, config::memoryBytes, log),
                log,
                state,
                new EntryCache(),
                writer);
        var bucket = new BucketClient(loop, environment.objectStore(), environment.workers());
        var catalog = new OfflineCatalog(context, bucket, keys);
        var tierer =
                new Tierer(context, new TieringTarget(environment.objectStore(), environment.workers(), keys), catalog);
        log.setCommitListener(commitIndex -> {
            writer.onCommitted(commitIndex);
            cache.evictEntries(commitIndex, 0);
            tierer.advanceTiering();
        });
        tierer.closeWindowBelow(endIndex);
        tierer.runWhenTiered(result, endIndex, () -> writer.runAfterCommit(() -> result.complete(null)));
        // The manifest lists the entries that are not in the tree, so it stays valid if the flush fails.
        return result.thenCompose(
                        _ -> catalog.canFlushIndex() ? catalog.flushIndex() : CompletableFuture.completedFuture(true))
                .thenAccept(_ -> {})
                .whenCompleteAsync(
                        (_, _) -> {
                            tierer.close();
                            bucket.close();
                            log.close();
                            writer.close();
                            loop.close();
                            cache.evictEntries(Long.MAX_VALUE, 0);
                        },
                        environment.loop());
    }
}
