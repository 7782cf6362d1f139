package io.tierstream.store.restore;

import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.protocol.runtime.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * The object {@code revoked/HASH}, which holds the id of the cluster that revoked the token 0 with that hash. Every new
 * cluster accepts the token 0 of its security directory, so one with that token must not get the bucket. Thread-safe.
 */
final class RevocationMarker {
    private final ObjectStore bucket;
    private final String key;
    private volatile boolean created;

    RevocationMarker(ObjectStore bucket, Bytes secretHash) {
        this.bucket = bucket;
        this.key = "revoked/" + HexFormat.of().formatHex(secretHash.getArray());
    }

    /** Returns the id of the cluster that has revoked the token, if any. */
    private CompletableFuture<Optional<String>> fetchClusterId() {
        return bucket.getObject(key).handle((content, error) -> {
            if (error == null) {
                String clusterId = content.toString(StandardCharsets.UTF_8);
                content.release();
                return Optional.of(clusterId);
            }
            if (Completions.hasCode(error, ErrorCode.OBJECT_NOT_FOUND)) {
                return Optional.empty();
            }
            throw new CompletionException(Completions.unwrapFailure(error));
        });
    }

    /** Creates the object unless it exists. */
    CompletableFuture<Void> createMarker(String clusterId) {
        return created ? CompletableFuture.completedFuture(null) : storeMarker(clusterId);
    }

    /** Creates the object again if the bucket lacks it, since the first one may have reached an old copy of the bucket. */
    CompletableFuture<Void> repairMarker(String clusterId) {
        return created ? storeMarker(clusterId) : CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<Void> storeMarker(String clusterId) {
        return fetchClusterId()
                .thenCompose(existing -> existing.isPresent()
                        ? CompletableFuture.completedFuture(false)
                        : bucket.createObject(key, Unpooled.copiedBuffer(clusterId, StandardCharsets.UTF_8)))
                .thenRun(() -> created = true);
    }

    /** Fails with {@code FOREIGN_BUCKET} if a cluster other than {@code clusterId} has revoked the token. */
    CompletableFuture<Void> checkCluster(String clusterId) {
        return fetchClusterId().thenAccept(revokerId -> {
            if (!revokerId.orElse(clusterId).equals(clusterId)) {
                throw new TierstreamException(
                        ErrorCode.FOREIGN_BUCKET,
                        ("clusterId=%s revoked token 0 of this security.directory, which a restore from bucket %s would make valid again."
                                        + " Run `tierstream security init` with --new-admin-token, copy the nodes' directories, and start"
                                        + " all nodes with new, empty data directories. Keep any that have untiered events")
                                .formatted(revokerId.orElseThrow(), bucket.getUrl("")));
            }
        });
    }
}
