package io.tierstream.store.restore;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RestoreMessage;
import io.tierstream.protocol.message.RestoreMessage.BucketClaimed;
import io.tierstream.protocol.message.RestoreMessage.ClaimBucket;
import io.tierstream.protocol.message.RestoreMessage.FinishRestore;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.catalog.CatalogManifest;
import io.tierstream.store.catalog.ObjectKeys;
import io.tierstream.store.index.BucketClient;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.tiering.TieringTarget;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The first and the last step of a restore, which change the bucket's owner. On a slow bucket, a step outlasts its request,
 * so a repeat of the request gets the result of the same attempt. Confined to its container's loop.
 */
final class BucketTakeover {
    private final EventLoop loop;
    private final ObjectStore objectStore;
    private final BucketClient bucket;
    private final String clusterId;
    private final long generation;

    /** The latest attempt of each request. An operator's runs of a restore are few. */
    private final Map<RestoreMessage, CompletableFuture<Message>> attemptsByRequest = new HashMap<>();

    /** The scan of a large bucket can outlast a run of the restore, whose repeat then waits for the same one. */
    private final Map<List<Integer>, CompletableFuture<Void>> scansByContainerIds = new HashMap<>();

    BucketTakeover(EventLoop loop, TieringTarget target, String clusterId) {
        this.loop = loop;
        this.objectStore = target.objectStore();
        this.bucket = new BucketClient(loop, objectStore, target.workers());
        this.clusterId = clusterId;
        this.generation = Generations.getGeneration(target.keys().getOwnerEpoch());
    }

    CompletableFuture<Message> claimBucket(ClaimBucket request) {
        return joinAttempt(request, owner -> claimBucket(owner, request.restorePending()));
    }

    CompletableFuture<Message> openBucket(FinishRestore request) {
        return joinAttempt(request, owner -> openBucket(owner, request.generation()));
    }

    void close() {
        bucket.close();
    }

    /** Starts an attempt unless one is running or has succeeded. */
    private CompletableFuture<Message> joinAttempt(
            RestoreMessage request, Function<BucketOwner, CompletableFuture<Message>> step) {
        attemptsByRequest.values().removeIf(CompletableFuture::isCompletedExceptionally);
        return attemptsByRequest.computeIfAbsent(request, _ -> fetchOwner().thenCompose(step));
    }

    private CompletableFuture<BucketOwner> fetchOwner() {
        return returnToLoop(BucketOwner.NONE.fetchLatest(objectStore));
    }

    private CompletableFuture<BucketOwner> createOwner(BucketOwner previous, boolean restoring) {
        return returnToLoop(previous.createNext(objectStore, clusterId, restoring));
    }

    private <T> CompletableFuture<T> returnToLoop(CompletableFuture<T> future) {
        return future.whenCompleteAsync((_, _) -> {}, loop);
    }

    /** Reads the manifests first, so that a bucket which cannot be restored stays with its owner. */
    private CompletableFuture<Message> claimBucket(BucketOwner owner, boolean restorePending) {
        boolean resumed = owner.clusterId().equals(clusterId);
        if (generation > 0 && owner.equals(new BucketOwner(generation + 1, clusterId, false))) {
            return CompletableFuture.completedFuture(new BucketClaimed(generation, List.of(), 0, true));
        } else if (owner.equals(BucketOwner.NONE) || owner.allowsChangesBy(clusterId)) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "bucket %s has no other cluster's history to restore; start a new cluster on the lost cluster's bucket, with restore.cluster-id"
                            .formatted(objectStore.getUrl("")));
        } else if (!resumed && !restorePending) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "a restore needs a cluster that has never had a stream; start one from empty data directories, with restore.cluster-id");
        }
        return checkOwnerRecords(owner)
                .thenCompose(_ -> checkExtraBuckets())
                .thenCompose(_ -> CatalogManifest.readAllNewest(bucket))
                .thenCompose(manifests -> {
                    int containerCount = manifests.stream()
                            .mapToInt(CatalogManifest::containerCount)
                            .reduce(0, Math::max);
                    return checkContainers(manifests.stream().map(CatalogManifest::containerId))
                            .thenCompose(containerIds -> SecuredMarker.migrateBucket(bucket, manifests)
                                    .thenApply(_ -> containerIds))
                            .thenCompose(containerIds -> (resumed
                                            ? CompletableFuture.completedFuture(owner)
                                            : createOwner(owner, true))
                                    .thenCompose(claim ->
                                            completeClaim(checkOwnership(claim), containerIds, containerCount)));
                });
    }

    /** The first bucket may be a copy, whose takeover does not stop the cluster that uses the extra ones. */
    private CompletableFuture<?> checkExtraBuckets() {
        return Tasks.mapInParallel(
                IntStream.range(1, objectStore.getBucketCount()).boxed().toList(),
                index -> returnToLoop(ExtraBucketClaim.NONE.verifyLatest(objectStore, index, clusterId)));
    }

    /** The previous owner may have added containers until the claim. */
    private CompletableFuture<Message> completeClaim(BucketOwner claim, List<Integer> earlierIds, int containerCount) {
        return CatalogManifest.listContainerIds(bucket)
                .thenCompose(listedIds -> checkContainers(Stream.concat(earlierIds.stream(), listedIds.stream())))
                .thenApply(containerIds -> new BucketClaimed(claim.generation(), containerIds, containerCount, false));
    }

    /** A copy that lacks its last owner records would make the restored cluster repeat a generation. */
    private CompletableFuture<Void> checkOwnerRecords(BucketOwner owner) {
        return CatalogManifest.fetchMaxEpoch(bucket).thenAccept(epoch -> {
            if (Generations.getGeneration(epoch) > owner.generation()) {
                throw new TierstreamException(
                        ErrorCode.DATA_CORRUPT,
                        "the bucket is incomplete: it has manifests of generation=%d, but no key='%s'"
                                .formatted(
                                        Generations.getGeneration(epoch),
                                        BucketOwner.PREFIX + (owner.generation() + 1)));
            }
        });
    }

    /** Returns the ids, distinct and in order. Fails if another container has objects, all of whose events would be lost. */
    private CompletableFuture<List<Integer>> checkContainers(Stream<Integer> manifestContainerIds) {
        List<Integer> containerIds = manifestContainerIds.distinct().sorted().toList();
        scansByContainerIds.values().removeIf(CompletableFuture::isCompletedExceptionally);
        return scansByContainerIds
                .computeIfAbsent(
                        containerIds, ids -> checkObjects("index/", ids).thenCompose(_ -> checkObjects("data/", ids)))
                .thenApply(_ -> containerIds);
    }

    /** After each page, the listing skips the remaining objects of that page's last container and stream. */
    private CompletableFuture<Void> checkObjects(String prefix, List<Integer> containerIds) {
        var startAfter = new AtomicReference<>("");
        return Tasks.repeatWhileTrue(() -> bucket.listKeys(prefix, Objects.requireNonNull(startAfter.get()))
                .thenApply(keys -> {
                    keys.forEach(key -> checkContainer(key, containerIds));
                    if (!keys.isEmpty()) {
                        startAfter.set(ObjectKeys.getEndOfContainer(keys.getLast()));
                    }
                    return !keys.isEmpty();
                }));
    }

    private static void checkContainer(String key, List<Integer> containerIds) {
        int containerId = ObjectKeys.parseContainerId(key);
        if (containerId >= 0 && !containerIds.contains(containerId)) {
            throw new TierstreamException(
                    ErrorCode.DATA_CORRUPT, "the container of key='%s' has no manifest".formatted(key));
        }
    }

    private CompletableFuture<Message> openBucket(BucketOwner owner, long claimedGeneration) {
        return (owner.equals(new BucketOwner(claimedGeneration, clusterId, true))
                        ? createOwner(owner, false)
                        : CompletableFuture.completedFuture(owner))
                .thenApply(this::checkOwnership)
                .thenApply(_ -> new Success());
    }

    private BucketOwner checkOwnership(BucketOwner owner) {
        if (!owner.clusterId().equals(clusterId)) {
            throw new TierstreamException(
                    ErrorCode.FOREIGN_BUCKET, "clusterId=%s has taken the bucket over".formatted(owner.clusterId()));
        }
        return owner;
    }
}
