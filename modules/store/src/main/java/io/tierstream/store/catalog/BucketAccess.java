package io.tierstream.store.catalog;

import io.tierstream.protocolserver.runtime.ObjectStore;
import java.util.concurrent.CompletableFuture;

/** A node's bucket, as its containers see it. Thread-safe. */
public interface BucketAccess {
    /** Returns the bucket for the container owner with {@code ownerEpoch}. */
    ObjectStore openBucket(long ownerEpoch);

    /**
     * Reads the owner record, and fails unless the container owner with {@code ownerEpoch} may change the bucket.
     *
     * @param answerListener runs after each answered read, on any thread
     */
    CompletableFuture<Void> checkOwner(long ownerEpoch, Runnable answerListener);

    /** Fails unless this process has shown that the service accepts its requests to write, and honours their conditions. */
    CompletableFuture<Void> checkWrites();

    /**
     * Makes this cluster the owner of the bucket, if that has neither an owner nor a history. Fails unless it has had an owner,
     * of any cluster, afterwards. Only a cluster that has never used a bucket may call it.
     */
    CompletableFuture<Void> claimBucket();

    FenceRegistry getFenceRegistry();

    /** The bucket has the fence record or manifest {@code key}, which no log of this cluster contains. All containers must stop. */
    void onHistoryDiverged(String key);
}
