package io.tierstream.store.catalog;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.ObjectStore;
import io.tierstream.store.state.StoreRecord.BucketClaimChanged;
import java.util.concurrent.CompletableFuture;

/**
 * Claims the bucket once in a cluster's life. The log of one container records whether that is still to be done, so that no
 * restarted or new node takes an emptied bucket for an unused one. A log of format version 1 or 2 counts as having claimed it.
 */
final class BucketClaimer {
    private static final int CLAIMING_CONTAINER_ID = 0;

    private final CatalogContext context;
    private final BucketAccess access;

    /** Must precede this owner's first record. */
    BucketClaimer(CatalogContext context, BucketAccess access) {
        this.context = context;
        this.access = access;
        if (context.keys().getContainerId() == CLAIMING_CONTAINER_ID
                && context.getState().getRecordCount() == 0) {
            context.container().writer().appendRecord(new BucketClaimChanged(true));
        }
    }

    CompletableFuture<Void> claimIfPending() {
        return context.getCatalogState().isBucketClaimPending()
                ? context.confirmOwnership()
                        .thenCompose(_ -> context.bucket().sendRequest(access::claimBucket))
                        .thenRun(() -> context.container().writer().appendRecord(new BucketClaimChanged(false)))
                : CompletableFuture.completedFuture(null);
    }

    /**
     * Fails while the claim may yet be repeated in another bucket, so that nothing is tiered before. The claiming container writes
     * the bucket's first manifest, after its log has committed the claim.
     */
    CompletableFuture<Void> checkClaimLogged() {
        if (context.keys().getContainerId() == CLAIMING_CONTAINER_ID
                || context.getCatalogState().getConfirmedManifestKey() != null) {
            return CompletableFuture.completedFuture(null);
        }
        ObjectStore bucket = access.openBucket(context.keys().getOwnerEpoch());
        return context.bucket()
                .sendRequest(() -> bucket.listKeys(ManifestKey.PREFIX, "").thenAccept(keys -> {
                    if (keys.isEmpty()) {
                        throw new TierstreamException(
                                ErrorCode.UNAVAILABLE,
                                "containerId=%d has not stored the bucket's first manifest yet"
                                        .formatted(CLAIMING_CONTAINER_ID));
                    }
                }));
    }
}
