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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a container the state of its newest manifest, when it first runs in a restored generation. Confined to its loop. */
public final class ManifestLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ManifestLoader.class);

    /** A cluster has this level only once all nodes have left the releases whose restores no view shows. */
    private static final int TRACKED_RESTORE_LEVEL = 4;

    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final BucketClient bucket;
    private final Ownership ownership;
    private final boolean manifestRequired;

    /** Whether the container was added after the restore had finished, so that it has no manifest and needs no bucket. */
    private final boolean addedAfterRestore;

    private boolean loading;

    public ManifestLoader(EventLoop loop, BucketClient bucket, Ownership ownership, ClusterView view) {
        this.loop = loop;
        this.bucket = bucket;
        this.ownership = ownership;
        PendingRestore restore = view.pendingRestore();
        this.manifestRequired =
                restore != null && restore.manifestContainerIds().contains(ownership.containerId());
        // An added container starts with this epoch. One of an untracked restore has it before the upgrade is
        // finalized.
        this.addedAfterRestore = restore == null
                && view.featureLevel() >= TRACKED_RESTORE_LEVEL
                && ownership.epoch() % Generations.LOST_ID_COUNT == 1;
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
        loading = true;
        Tasks.handleOutcome(
                loop,
                addedAfterRestore
                        ? CompletableFuture.completedFuture(Optional.<CatalogManifest>empty())
                        : CatalogManifest.readNewest(bucket, ownership.containerId())
                                .thenApply(this::checkPresence),
                manifest -> {
                    loading = false;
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

    /** Returns what the container awaits, or an empty string. */
    public String getAwaitedCondition() {
        return loading ? "the load of the manifest from the object store, after a restore" : "";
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
