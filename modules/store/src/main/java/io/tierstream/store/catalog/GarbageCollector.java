package io.tierstream.store.catalog;

import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.index.FrameCodec;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.log.LogWriter;
import io.tierstream.store.log.StreamEncoder;
import io.tierstream.store.state.FenceRecord;
import io.tierstream.store.state.StoreRecord.Checkpoint;
import io.tierstream.store.state.StoreRecord.ObjectsDeleted;
import io.tierstream.store.state.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the container's manifest, and deletes the objects that have lost their last reference. The order is: commit the
 * state without the reference, store it as a manifest, delete, and log the deletion. A new owner repeats what was not
 * logged, and a fenced one can delete only what its successors also regard as garbage.
 */
final class GarbageCollector {
    private static final Logger LOGGER = LoggerFactory.getLogger(GarbageCollector.class);

    private final CatalogContext context;
    private final ContainerFence fence;
    private final Function<String, Integer> bucketIndexResolver;

    /** The buckets in which a deletion is running. */
    private final Set<Integer> busyBucketIndexes = new HashSet<>();

    /** For each garbage object, when this owner had first stored a manifest without a reference to it. */
    private final Map<String, Long> releaseNanosByKey = new HashMap<>();

    private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
    private boolean writeQueued;

    /** The state's record count in the last manifest that this owner stored, or -1. */
    private long storedRecordCount = -1;

    /** The fence records that the last manifest of this owner names, which a container that is restored from it requires. */
    private List<FenceRecord.Head> storedHeads = List.of();

    GarbageCollector(CatalogContext context, ContainerFence fence, Function<String, Integer> bucketIndexResolver) {
        this.context = context;
        this.fence = fence;
        this.bucketIndexResolver = bucketIndexResolver;
    }

    /** Stores a manifest and starts the due deletions. It does not await them, so that they cannot delay the next manifest. */
    CompletableFuture<Void> collectGarbage() {
        return requestManifest().thenCompose(_ -> {
            List<String> manifestKeys = fence.getManifests().takeObsoleteKeys();
            return context.awaitCommit().thenRun(() -> startDueDeletions(manifestKeys));
        });
    }

    /** Deletes the old {@code manifestKeys} of a listing, and the fence records that only a listing finds. */
    CompletableFuture<Void> deleteLeftoverObjects(List<String> manifestKeys) {
        return Tasks.mapInParallel(storedHeads, head -> getChain(head).listOrphanKeys(head.sequence()))
                .thenApply(recordKeys -> Stream.concat(
                                manifestKeys.stream(), recordKeys.stream().flatMap(List::stream))
                        .toList())
                .thenCompose(keys -> context.awaitCommit()
                        .thenCompose(_ -> fence.checkAllBuckets())
                        .thenCompose(_ -> deleteUnloggedObjects(keys)));
    }

    /** Completes when a stored manifest reflects every record so far. Writes one only if none does. */
    CompletableFuture<Void> awaitCurrentManifest() {
        return awaitManifest(context.getState().getRecordCount());
    }

    /** Like {@link #awaitCurrentManifest}, for the state with {@code recordCount} records. */
    CompletableFuture<Void> awaitManifest(long recordCount) {
        return lastWrite
                .exceptionally(_ -> null)
                .thenCompose(_ -> storedRecordCount >= recordCount ? context.confirmOwnership() : requestManifest());
    }

    /** Manifests are written one at a time, and the requests that arrive during one share the next. */
    private CompletableFuture<Void> requestManifest() {
        if (!writeQueued) {
            writeQueued = true;
            lastWrite = lastWrite
                    .exceptionally(_ -> null)
                    .thenCompose(_ -> fence.checkBeforeManifest())
                    .thenCompose(_ -> StreamEncoder.encodeChangedStreams(context.container(), context.bucket()))
                    .whenComplete((_, _) -> writeQueued = false)
                    .thenCompose(_ -> writeManifest());
        }
        return lastWrite;
    }

    private CompletableFuture<Void> writeManifest() {
        if (context.hasJournalSpace()) {
            fence.logConfirmations();
        }
        long completeBeforeMicros = context.getState().getWindows().stream()
                .mapToLong(Window::getMinAppendTimeMicros)
                .reduce(context.container().clock().getTimeMicros(), Math::min);
        Checkpoint checkpoint =
                context.getState().createCheckpoint(context.getLoop().getNanos());
        var manifest = new CatalogManifest(
                context.keys().getContainerId(), completeBeforeMicros, checkpoint, fence.getContainerCount());
        // A container that is restored from this manifest requires these objects.
        Set<String> lastExtraKeys =
                Set.copyOf(context.getCatalogState().getLastExtraKeys().values());
        LogWriter writer = context.container().writer();
        if (context.hasJournalSpace()) {
            writer.runAfterOwnershipCheck(() -> {}); // Adds an entry, so that an idle container detects a rollback too.
        }
        long incarnationId =
                context.getCatalogState().getIncarnations().getAll().getLast().id();
        String key = context.keys().createManifestKey(incarnationId, writer.getEndIndex(), completeBeforeMicros);
        long recordCount = context.getState().getRecordCount();
        // Without this check, an idle owner that has been replaced would go on to claim that its manifests are
        // complete.
        return context.confirmOwnership()
                .thenCompose(_ ->
                        context.bucket().runOnWorker(() -> FrameCodec.encodeFrame(CatalogManifest.class, manifest)))
                .thenCompose(
                        content -> fence.confirmManifest(key, context.bucket().writeObject(key, content)))
                .thenRun(() -> {
                    long nowNanos = context.getLoop().getNanos();
                    checkpoint.catalog().garbageKeys().stream()
                            // A deletion may have finished during the write.
                            .filter(context.getCatalogState().getGarbageKeys()::contains)
                            .filter(garbageKey -> !lastExtraKeys.contains(garbageKey))
                            .forEach(garbageKey -> releaseNanosByKey.putIfAbsent(garbageKey, nowNanos));
                    storedRecordCount = recordCount;
                    storedHeads = checkpoint.catalog().fenceHeads();
                });
    }

    /** Makes the deletion delay of a chunk that a table has just dropped begin with the next manifest. */
    void restartDeletionDelay(String objectKey) {
        releaseNanosByKey.remove(objectKey);
    }

    /** Each bucket has its own deletion, so that one which hangs or fails does not delay the others. */
    private void startDueDeletions(List<String> manifestKeys) {
        for (FenceRecord.Head head : storedHeads) {
            List<String> recordKeys = getChain(head).takeObsoleteKeys(head.sequence());
            Tasks.handleOutcome(
                    context.getLoop(),
                    deleteUnloggedObjects(
                            head.bucketIndex() == 0
                                    ? Stream.concat(manifestKeys.stream(), recordKeys.stream())
                                            .toList()
                                    : recordKeys),
                    _ -> {},
                    error -> logFailure(head.bucketIndex(), error));
        }
        if (!fence.isDataDeletionAllowed()) {
            return;
        }
        long nowNanos = context.getLoop().getNanos();
        Set<String> heldKeys = context.getState().getChangeLog().collectHeldKeys();
        Map<Integer, List<String>> keysByBucketIndex = context.getCatalogState().getGarbageKeys().stream()
                .filter(key -> !heldKeys.contains(key)
                        && releaseNanosByKey.containsKey(key)
                        && nowNanos - releaseNanosByKey.get(key)
                                >= context.getConfig().deletionDelayNanos())
                .collect(Collectors.groupingBy(bucketIndexResolver, TreeMap::new, Collectors.toList()));
        keysByBucketIndex.forEach(this::startDeletion);
    }

    /** Tries each object once, so that those which the object store refuses to delete do not delay the others. */
    private void startDeletion(int bucketIndex, List<String> keys) {
        if (!busyBucketIndexes.add(bucketIndex)) {
            return;
        }
        Iterator<List<String>> batches = keys.stream()
                .gather(Gatherers.windowFixed(ObjectStore.MAX_DELETE_KEYS))
                .toList()
                .iterator();
        Tasks.handleOutcome(
                context.getLoop(),
                // The manifest's confirmation has just checked the first bucket.
                (bucketIndex == 0
                                ? CompletableFuture.<Void>completedFuture(null)
                                : fence.getBuckets().get(bucketIndex).checkBucket())
                        .thenCompose(_ -> Tasks.repeatWhileTrue(() -> batches.hasNext()
                                ? deleteBatch(batches.next())
                                : CompletableFuture.completedFuture(false))),
                _ -> busyBucketIndexes.remove(bucketIndex),
                error -> {
                    busyBucketIndexes.remove(bucketIndex);
                    logFailure(bucketIndex, error);
                });
    }

    private void logFailure(int bucketIndex, TierstreamException error) {
        LOGGER.warn(
                "The garbage collection of containerId={} in bucketIndex={} failed and will be repeated: {}",
                context.keys().getContainerId(),
                bucketIndex,
                error.getMessage());
    }

    private FenceChain getChain(FenceRecord.Head head) {
        return fence.getBuckets().get(head.bucketIndex()).getChain();
    }

    /** Those that remain are left to {@link #deleteLeftoverObjects}. */
    private CompletableFuture<Void> deleteUnloggedObjects(List<String> keys) {
        return Tasks.mapInParallel(
                        keys.stream()
                                .gather(Gatherers.windowFixed(ObjectStore.MAX_DELETE_KEYS))
                                .toList(),
                        context.bucket()::deleteObjects)
                .thenAccept(_ -> {});
    }

    /** Returns whether the journal had space to log the deletions. */
    private CompletableFuture<Boolean> deleteBatch(List<String> keys) {
        return context.bucket().deleteObjects(keys).thenApply(remainingKeys -> {
            List<String> deletedKeys = new ArrayList<>(keys);
            deletedKeys.removeAll(new HashSet<>(remainingKeys));
            if (!context.hasJournalSpace()) {
                return false;
            }
            if (!deletedKeys.isEmpty()) {
                context.container().writer().appendRecord(new ObjectsDeleted(deletedKeys));
            }
            deletedKeys.forEach(releaseNanosByKey::remove);
            return true;
        });
    }
}
