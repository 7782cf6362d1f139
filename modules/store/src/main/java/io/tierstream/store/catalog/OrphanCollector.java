package io.tierstream.store.catalog;

import io.tierstream.protocol.model.Generations;
import io.tierstream.store.index.IndexEntry.ObjectEntry;
import io.tierstream.store.index.IndexKey;
import io.tierstream.store.index.LostObjects;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.CatalogState;
import io.tierstream.store.state.Incarnations.Incarnation;
import io.tierstream.store.state.StoreRecord.IncarnationsCollected;
import io.tierstream.store.state.Window;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the chunks and packs of incarnations that ended at least the orphan delay ago, a page at a time, and deletes those that
 * the state does not know: uploads that were never committed, and late repetitions of uploads that have been deleted. Objects
 * of any incarnation that this log has not recorded are left alone, unless an obsolete manifest shows it to be an offline tiering of this log.
 *
 * <p>An earlier owner can commit nothing more. This owner's objects are judged only when every upload that had started before
 * the listing has been added to the log or abandoned, or is a pending merge or compaction. The state includes records whose commit is still unknown, so an object
 * that is absent from it is absent from every later owner's too.
 */
final class OrphanCollector {
    private static final Logger LOGGER = LoggerFactory.getLogger(OrphanCollector.class);
    private static final int PAGES_PER_INTERVAL = 30;

    private final CatalogContext context;
    private final IndexUpdater updater;
    private final ContainerFence fence;
    private final GarbageCollector garbageCollector;
    private final IncarnationManager incarnations;
    private @Nullable Pass pass;
    private List<String> listedKeys = List.of();
    private boolean deletionRefused;
    /** The end of the windows that may have been uploading when {@link #listedKeys} were listed. */
    private long uploadEndIndex;

    private record Pass(ObjectScan scan, int incarnationCount, List<String> obsoleteManifestKeys) {}

    OrphanCollector(
            CatalogContext context,
            IndexUpdater updater,
            ContainerFence fence,
            GarbageCollector garbageCollector,
            IncarnationManager incarnations) {
        this.context = context;
        this.updater = updater;
        this.fence = fence;
        this.garbageCollector = garbageCollector;
        this.incarnations = incarnations;
    }

    /** Starts or ends a pass, lists a page, or judges the listed one. Returns the delay until the next step. */
    CompletableFuture<Long> advanceCollection() {
        long intervalNanos = context.getConfig().intervalNanos();
        Pass current = pass;
        if (current == null) {
            return incarnations.renewIncarnation().thenCompose(_ -> startPass()).thenApply(_ -> intervalNanos);
        }
        if (listedKeys.isEmpty() && current.scan.isFinished()) {
            // The pause bounds the mean request rate, whatever the size of the bucket.
            return abortUploads(current.scan)
                    .thenCompose(_ -> finishPass(current))
                    .thenApply(_ -> current.scan.getPageCount() * intervalNanos);
        }
        CompletableFuture<Void> step = listedKeys.isEmpty() ? listPage(current.scan) : deleteOrphans();
        return step.thenApply(_ -> intervalNanos / PAGES_PER_INTERVAL);
    }

    private CompletableFuture<Void> startPass() {
        List<Long> loggedIds = incarnations.findCollectableIncarnations().stream()
                .map(Incarnation::id)
                .toList();
        if (loggedIds.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return fence.getManifests()
                .listObsoleteKeys()
                .thenCompose(manifestKeys -> Tasks.mapInParallel(manifestKeys, this::readOfflineIncarnationIds)
                        .thenAccept(offlineIds -> {
                            List<String> paths = Stream.concat(
                                            loggedIds.stream(),
                                            offlineIds.stream().flatMap(List::stream))
                                    .map(context.keys()::getIncarnationPath)
                                    .toList();
                            pass = new Pass(new ObjectScan(context.bucket(), paths), loggedIds.size(), manifestKeys);
                            deletionRefused = false;
                        }));
    }

    /**
     * This log has continued without the result of such a tiering, so only obsolete manifests refer to its objects. A restore
     * continues that result instead, in a later generation, and has its incarnations.
     */
    private CompletableFuture<List<Long>> readOfflineIncarnationIds(String manifestKey) {
        ManifestKey key = ManifestKey.parseKey(manifestKey).orElse(null);
        long generation = Generations.getGeneration(context.keys().getOwnerEpoch());
        if (key == null || key.incarnationId() == null || Generations.getGeneration(key.ownerEpoch()) != generation) {
            return CompletableFuture.completedFuture(List.of());
        }
        return key.isInLog(context.getCatalogState(), generation, context.bucket())
                .thenCompose(contained -> contained
                        ? context.bucket()
                                .readObject(
                                        manifestKey,
                                        content -> LogSnapshot.listIncarnationsAfter(
                                                        CatalogManifest.decodeManifest(manifestKey, content)
                                                                .checkpoint()
                                                                .catalog()
                                                                .incarnations(),
                                                        key.incarnationId())
                                                .stream()
                                                .map(Incarnation::id)
                                                .toList())
                        : CompletableFuture.completedFuture(List.<Long>of()))
                .exceptionallyCompose(failure -> LostObjects.indicatesDamage(failure)
                        ? CompletableFuture.completedFuture(List.of())
                        : CompletableFuture.failedFuture(failure));
    }

    /** A credential without the rights for this must not keep the incarnations forever, so a failure is only logged. */
    private CompletableFuture<Void> abortUploads(ObjectScan scan) {
        return context.bucket().abortUploads(scan::isMatch).exceptionally(failure -> {
            LOGGER.warn(
                    "Cannot abort the incomplete uploads of containerId={}: {}",
                    context.keys().getContainerId(),
                    failure.getMessage());
            return null;
        });
    }

    /** The incarnations stay for the next pass if one of their orphans could not or must not be deleted. */
    private CompletableFuture<Void> finishPass(Pass finished) {
        return fence.extendAllChains().thenCompose(_ -> {
            pass = null;
            String manifestKey = fence.getManifests().findLoggedKey();
            if (deletionRefused || manifestKey == null) {
                return CompletableFuture.completedFuture(null);
            }
            context.container()
                    .writer()
                    .appendRecord(new IncarnationsCollected(finished.incarnationCount, manifestKey));
            return garbageCollector.deleteLeftoverObjects(finished.obsoleteManifestKeys);
        });
    }

    private CompletableFuture<Void> listPage(ObjectScan scan) {
        return scan.listNextPage().thenAccept(keys -> {
            listedKeys = keys;
            uploadEndIndex = context.getState().getWindows().stream()
                    .filter(Window::isClosed)
                    .mapToLong(Window::getEndIndex)
                    .reduce(0, Math::max);
        });
    }

    private CompletableFuture<Void> deleteOrphans() {
        if (context.getState().getFirstUntieredIndex() < uploadEndIndex) {
            return CompletableFuture.completedFuture(null);
        }
        return updater.runExclusively(this::findOrphans)
                .thenCompose(keys -> keys.isEmpty()
                        ? CompletableFuture.completedFuture(keys)
                        : fence.checkAllBuckets()
                                .thenCompose(_ -> fence.isDataDeletionAllowed()
                                        ? context.bucket().deleteObjects(keys)
                                        : CompletableFuture.completedFuture(keys)))
                .thenAccept(remainingKeys -> {
                    deletionRefused |= !remainingKeys.isEmpty();
                    listedKeys = List.of();
                });
    }

    private CompletableFuture<List<String>> findOrphans() {
        CatalogState state = context.getCatalogState();
        Set<String> knownKeys = new HashSet<>(state.getGarbageKeys());
        knownKeys.addAll(updater.getPendingChunkKeys());
        knownKeys.addAll(state.getLastExtraKeys().values());
        state.getPackChanges().stream().map(ObjectEntry::objectKey).forEach(knownKeys::add);
        for (var entry : state.getRecentEntries().values()) {
            Stream.ofNullable(entry.getReferencedKey()).forEach(knownKeys::add);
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
