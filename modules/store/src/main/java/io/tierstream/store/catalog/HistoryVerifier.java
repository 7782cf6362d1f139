package io.tierstream.store.catalog;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.FenceRecord;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Decides whether the container's log contains the position that a fence record or a manifest names. It does not after a rollback
 * of the data directories, or once another copy of them has run. Confined to the container's loop.
 */
final class HistoryVerifier {
    private final CatalogContext context;
    private final BucketAccess access;
    private boolean diverged;

    HistoryVerifier(CatalogContext context, BucketAccess access) {
        this.context = context;
        this.access = access;
    }

    boolean isDiverged() {
        return diverged;
    }

    /** A restore continues the history of all earlier generations. */
    boolean isInLog(FenceRecord record) {
        return Generations.getGeneration(record.ownerEpoch()) < getGeneration()
                || context.getCatalogState()
                        .getIncarnations()
                        .containsLog(record.incarnationId(), record.logEndIndex());
    }

    /**
     * Fails unless this cluster owns the bucket, and the log contains all manifests after the logged one. Returns their keys. The
     * listing starts there, since a versioned bucket has a delete marker for each earlier one.
     */
    CompletableFuture<List<String>> verifyManifests() {
        String loggedKey = Objects.requireNonNullElse(context.getCatalogState().getConfirmedManifestKey(), "");
        return context.bucket()
                .listAllKeys(ManifestKey.getPrefix(context.keys().getContainerId()), loggedKey)
                .thenCompose(keys -> Tasks.mapInParallel(
                        keys.stream()
                                .flatMap(key -> ManifestKey.parseKey(key).stream())
                                .toList(),
                        this::verifyManifest))
                .thenCompose(keys -> checkOwner(context.keys().getOwnerEpoch()).thenApply(_ -> keys));
    }

    /**
     * Runs {@code lastTask}, and stops the node's containers because of the object {@code foreignKey}. The result always fails. A
     * replaced owner finds such objects too, but cannot confirm its ownership. Those of a cluster that has taken the bucket over fail
     * the owner check instead. Those of this cluster's own restore pass it, since it is made for {@code foreignEpoch}.
     */
    CompletableFuture<Void> stopContainers(
            String foreignKey, long foreignEpoch, Supplier<CompletableFuture<?>> lastTask) {
        return checkOwner(Math.max(foreignEpoch, context.keys().getOwnerEpoch()))
                .thenCompose(_ -> context.confirmOwnership())
                .thenCompose(_ -> lastTask.get())
                .thenRun(() -> {
                    diverged = true;
                    access.onHistoryDiverged(foreignKey);
                    throw new TierstreamException(
                            ErrorCode.FOREIGN_BUCKET,
                            "the container's log does not contain key='%s'".formatted(foreignKey));
                });
    }

    private CompletableFuture<Void> checkOwner(long ownerEpoch) {
        return context.bucket().sendRequest(() -> access.checkOwner(ownerEpoch, context.bucket()::reportAnswer));
    }

    private CompletableFuture<String> verifyManifest(ManifestKey key) {
        return key.isInLog(context.getCatalogState(), getGeneration(), context.bucket())
                .thenCompose(contained -> contained
                        ? CompletableFuture.completedFuture(null)
                        : stopContainers(
                                key.objectKey(), key.ownerEpoch(), () -> CompletableFuture.completedFuture(null)))
                .thenApply(_ -> key.objectKey());
    }

    private long getGeneration() {
        return Generations.getGeneration(context.keys().getOwnerEpoch());
    }
}
