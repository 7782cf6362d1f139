package io.tierstream.store.restore;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.catalog.LogSnapshot;
import io.tierstream.store.index.BucketClient;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Decides whether the journals of a stopped cluster may change a bucket. Confined to the loop of its bucket client. */
public final class OfflineOwnerCheck {
    private final BucketClient bucket;
    private final ObjectStore objectStore;
    private final String clusterId;

    /** The owner record under which a log was last allowed to change the bucket. */
    private @Nullable BucketOwner permittingOwner;

    public OfflineOwnerCheck(BucketClient bucket, ObjectStore objectStore, String clusterId) {
        this.bucket = bucket;
        this.objectStore = objectStore;
        this.clusterId = clusterId;
    }

    /**
     * Returns why {@code log} must not change the bucket, or an empty string. The log of a cluster that has never reached a bucket
     * claims an empty one.
     */
    public CompletableFuture<String> findRefusal(LogSnapshot log) {
        return fetchOwner()
                .thenCompose(owner -> owner.equals(BucketOwner.NONE)
                                && log.state().getCatalog().isBucketClaimPending()
                        ? claimEmptyBucket()
                        : CompletableFuture.completedFuture(owner))
                .thenApply(owner -> {
                    String refusal = describeRefusal(owner, log.getGeneration());
                    if (refusal.isEmpty()) {
                        permittingOwner = owner;
                    }
                    return refusal;
                });
    }

    /** Fails if a restore has begun since a log was allowed to change the bucket, since it may have read earlier manifests. */
    public CompletableFuture<Void> checkOwnerUnchanged() {
        return fetchOwner().thenAccept(owner -> {
            if (permittingOwner != null && !owner.equals(permittingOwner)) {
                throw new TierstreamException(
                        ErrorCode.FOREIGN_BUCKET,
                        ("clusterId=%s took bucket %s over during this run, and may lack the tiered events; run the command"
                                        + " again to print them")
                                .formatted(owner.clusterId(), objectStore.getUrl("")));
            }
        });
    }

    private CompletableFuture<BucketOwner> fetchOwner() {
        return bucket.sendRequest(() -> BucketOwner.NONE.fetchLatest(objectStore));
    }

    private CompletableFuture<BucketOwner> claimEmptyBucket() {
        return bucket.listKeys("", "")
                .thenCompose(keys -> keys.isEmpty()
                        ? bucket.sendRequest(() -> BucketOwner.NONE.createNext(objectStore, clusterId, false))
                        : CompletableFuture.completedFuture(BucketOwner.NONE));
    }

    private String describeRefusal(BucketOwner owner, long logGeneration) {
        String url = objectStore.getUrl("");
        if (owner.equals(BucketOwner.NONE)) {
            return "bucket %s has no owner record owner/0, so it is not that of clusterId=%s".formatted(url, clusterId);
        } else if (!owner.clusterId().equals(clusterId)) {
            return "bucket %s belongs to clusterId=%s, not to clusterId=%s"
                    .formatted(url, owner.clusterId(), clusterId);
        } else if (owner.restoring() || owner.generation() > logGeneration + 1) {
            return "the log precedes the end of the restore from bucket %s".formatted(url);
        }
        return "";
    }
}
