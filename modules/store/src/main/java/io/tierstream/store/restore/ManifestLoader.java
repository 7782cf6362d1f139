package io.tierstream.store.restore;

import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.ClusterView.PendingRestore;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.store.catalog.CatalogManifest;
import io.tierstream.store.index.BucketClient;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.ContainerState;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a container the state of its newest manifest, when it first runs in a restored generation. Confined to its loop. */
public final class ManifestLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ManifestLoader.class);
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final BucketClient bucket;
    private final Ownership ownership;
    private final boolean manifestRequired;

    public ManifestLoader(EventLoop loop, BucketClient bucket, Ownership ownership, ClusterView view) {
        this.loop = loop;
        this.bucket = bucket;
        this.ownership = ownership;
        PendingRestore restore = view.pendingRestore();
        this.manifestRequired =
                restore != null && restore.manifestContainerIds().contains(ownership.containerId());
    }

    /** Returns whether the recovered state still lacks the manifest. */
    public boolean isLoadNeeded(ContainerState state) {
        return state.getRetention().getRestorePoint().generation() < getGeneration();
    }

    /**
     * Loads until it succeeds or is closed. {@code callback} gets the state that replaces the recovered one, whose stream ids
     * and tables are not those of the bucket. It must log a checkpoint before any other record.
     */
    public void loadManifest(Consumer<ContainerState> callback) {
        Tasks.handleOutcome(
                loop,
                CatalogManifest.readNewest(bucket, ownership.containerId()).thenApply(this::checkPresence),
                manifest -> {
                    var state = new ContainerState();
                    manifest.ifPresent(found -> state.applyRecord(found.createTieredCheckpoint(), 0, loop.getNanos()));
                    state.getRetention()
                            .setRestorePoint(
                                    getGeneration(),
                                    manifest.map(CatalogManifest::completeBeforeMicros)
                                            .orElse(null));
                    callback.accept(state);
                },
                error -> {
                    LOGGER.warn(
                            "containerId={} cannot load its manifest yet: {}",
                            ownership.containerId(),
                            error.getMessage());
                    loop.schedule(RETRY_DELAY_NANOS, () -> loadManifest(callback));
                });
    }

    public void close() {
        bucket.close();
    }

    /** A container that started empty would delete its history as soon as the restore has finished. */
    private Optional<CatalogManifest> checkPresence(Optional<CatalogManifest> manifest) {
        if (manifestRequired && manifest.isEmpty()) {
            throw new TierstreamException(
                    ErrorCode.OBJECT_NOT_FOUND,
                    "the bucket lists no manifest, although it had one when it was claimed");
        }
        return manifest;
    }

    private long getGeneration() {
        return Generations.getGeneration(ownership.epoch());
    }
}
