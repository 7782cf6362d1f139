package io.tierstream.store.catalog;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.schema.Since;
import io.tierstream.store.index.BucketClient;
import io.tierstream.store.index.FrameCodec;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.StoreRecord.Checkpoint;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A committed state of a container, stored in the bucket. Every object to which a container's newest manifest refers
 * exists, so the bucket alone holds the tiered history.
 *
 * @param completeBeforeMicros every event that the container had accepted with an earlier append time is tiered
 * @param containerCount that of the cluster, by which a restore notices a container without any object; 0 if unknown
 */
public record CatalogManifest(
        int containerId,
        long completeBeforeMicros,
        Checkpoint checkpoint,
        @Since(4) int containerCount) {
    private static final int MAX_READ_ATTEMPTS = 5;

    /** Format version 3 has stored such objects beside the manifests. */
    private static final String HOLD_SUFFIX = ".hold";

    public static CompletableFuture<Optional<CatalogManifest>> readNewest(BucketClient bucket, int containerId) {
        return readNewest(bucket, ManifestKey.getPrefix(containerId), MAX_READ_ATTEMPTS)
                .thenApply(manifests -> manifests.stream().findFirst());
    }

    /** Returns the newest manifest of every container that has one. */
    public static CompletableFuture<List<CatalogManifest>> readAllNewest(BucketClient bucket) {
        return readNewest(bucket, ManifestKey.PREFIX, MAX_READ_ATTEMPTS);
    }

    /** Returns the containers that have a manifest, without reading any. */
    public static CompletableFuture<List<Integer>> listContainerIds(BucketClient bucket) {
        return bucket.listAllKeys(ManifestKey.PREFIX, "")
                .thenApply(keys -> keys.stream()
                        .filter(key -> ManifestKey.parseKey(key).isPresent())
                        .map(key -> Integer.valueOf(key.substring(ManifestKey.PREFIX.length(), key.lastIndexOf('/'))))
                        .distinct()
                        .toList());
    }

    /** Returns the greatest owner epoch of all manifests, or 0. */
    public static CompletableFuture<Long> fetchMaxEpoch(BucketClient bucket) {
        return bucket.listAllKeys(ManifestKey.PREFIX, "")
                .thenApply(keys -> keys.stream()
                        .flatMap(key -> ManifestKey.parseKey(key).stream())
                        .mapToLong(ManifestKey::ownerEpoch)
                        .reduce(0, Math::max));
    }

    public static CatalogManifest decodeManifest(String objectKey, ByteBuf content) {
        return FrameCodec.decodeFrame(CatalogManifest.class, content, "the manifest with objectKey=" + objectKey);
    }

    /** Returns the state without its untiered events and writer entries, to be the first record of an empty log. */
    public Checkpoint createTieredCheckpoint() {
        var state = new ContainerState();
        state.applyRecord(checkpoint, 0, 0);
        state.discardUntieredState();
        return state.createCheckpoint(0);
    }

    /** A running owner may replace a manifest between the listing and the read. */
    private static CompletableFuture<List<CatalogManifest>> readNewest(
            BucketClient bucket, String prefix, int attemptCount) {
        return bucket.listAllKeys(prefix, "")
                .thenCompose(keys -> {
                    Map<String, String> newestKeys = new TreeMap<>();
                    keys.stream()
                            .filter(key -> !key.endsWith(HOLD_SUFFIX))
                            .forEach(key -> newestKeys.put(key.substring(0, key.lastIndexOf('/')), key));
                    return Tasks.mapInParallel(
                            List.copyOf(newestKeys.values()),
                            key -> bucket.readObject(key, content -> decodeManifest(key, content)));
                })
                .exceptionallyCompose(
                        failure -> attemptCount > 1 && Completions.hasCode(failure, ErrorCode.OBJECT_NOT_FOUND)
                                ? readNewest(bucket, prefix, attemptCount - 1)
                                : CompletableFuture.failedFuture(failure));
    }
}
