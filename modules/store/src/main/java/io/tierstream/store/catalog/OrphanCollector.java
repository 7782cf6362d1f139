package io.tierstream.store.catalog;

import io.tierstream.store.index.IndexEntry.ObjectEntry;
import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.index.IndexKey;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.CatalogState;
import io.tierstream.store.state.Window;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Lists the container's chunks and packs, a page at a time, and deletes those that its state does not know: uploads that
 * were never committed, and late repetitions of uploads that have been deleted.
 *
 * <p>An earlier owner can commit nothing more, and a later owner's objects are left alone. This owner's objects are judged
 * only when every upload that had started before the listing has been added to the log or abandoned. The state includes
 * records whose commit is still unknown, so an object that is absent from it is absent from every later owner's too.
 */
final class OrphanCollector {
    /** The pause after a pass, in catalog intervals, to which one is added for each page that the pass listed. */
    private static final int PASS_PAUSE_INTERVALS = 20;

    private static final int PAGES_PER_INTERVAL = 30;

    private final CatalogContext context;
    private final IndexUpdater updater;
    private final GarbageCollector garbageCollector;
    private int prefixIndex;
    private String lastKey = "";
    private long pageCount;
    private List<String> listedKeys = List.of();

    /** The end of the windows that may have been uploading when {@link #listedKeys} were listed. */
    private long uploadEndIndex;

    OrphanCollector(CatalogContext context, IndexUpdater updater, GarbageCollector garbageCollector) {
        this.context = context;
        this.updater = updater;
        this.garbageCollector = garbageCollector;
    }

    /** Lists a page, or judges the listed one. Returns the delay until the next step. */
    CompletableFuture<Long> advanceCollection() {
        long intervalNanos = context.getConfig().intervalNanos();
        List<String> prefixes = context.keys().getContainerPrefixes();
        if (prefixIndex == prefixes.size()) {
            long pauseNanos = (PASS_PAUSE_INTERVALS + pageCount) * intervalNanos;
            prefixIndex = 0;
            pageCount = 0;
            return garbageCollector.deleteOldManifests().thenApply(_ -> pauseNanos);
        }
        CompletableFuture<Void> step = listedKeys.isEmpty() ? listPage(prefixes.get(prefixIndex)) : deleteOrphans();
        return step.thenApply(_ -> intervalNanos / PAGES_PER_INTERVAL);
    }

    private CompletableFuture<Void> listPage(String prefix) {
        return context.bucket().listKeys(prefix, lastKey).thenAccept(keys -> {
            listedKeys = keys.stream().filter(context.keys()::hasKnownEpoch).toList();
            uploadEndIndex = context.getState().getWindows().stream()
                    .filter(Window::isClosed)
                    .mapToLong(Window::getEndIndex)
                    .reduce(0, Math::max);
            lastKey = keys.isEmpty() ? "" : keys.getLast();
            prefixIndex += keys.isEmpty() ? 1 : 0;
            pageCount++;
        });
    }

    /** An orphan that the object store refuses to delete is left to the next pass. */
    private CompletableFuture<Void> deleteOrphans() {
        if (context.getState().getFirstUntieredIndex() < uploadEndIndex) {
            return CompletableFuture.completedFuture(null);
        }
        return updater.runExclusively(this::findOrphans)
                .thenCompose(context.bucket()::deleteObjects)
                .thenAccept(_ -> listedKeys = List.of());
    }

    private CompletableFuture<List<String>> findOrphans() {
        CatalogState state = context.getCatalogState();
        Set<String> knownKeys = new HashSet<>(state.getGarbageKeys());
        state.getPackChanges().stream().map(ObjectEntry::objectKey).forEach(knownKeys::add);
        for (var entry : state.getRecentEntries().values()) {
            if (entry instanceof SliceEntry slice) {
                knownKeys.add(slice.slice().objectKey());
            }
        }
        List<String> orphanKeys = new ArrayList<>();
        return Tasks.mapInParallel(
                        listedKeys.stream()
                                .filter(key -> !knownKeys.contains(key))
                                .toList(),
                        key -> context.index()
                                .findEntry(IndexKey.ofObject(key))
                                .thenApply(entry -> entry.isEmpty() && orphanKeys.add(key)))
                .thenApply(_ -> orphanKeys);
    }
}
