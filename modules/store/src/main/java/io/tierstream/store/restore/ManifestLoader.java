package io.tierstream.store.restore;

import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.store.catalog.CatalogManifest;
import io.tierstream.store.index.BucketClient;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.state.ContainerState;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a container the state of its newest manifest, when it first runs in a restored generation. Confined to its loop. */
public final class ManifestLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ManifestLoader.class);
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final BucketClient bucket;
    private final Ownership ownership;
    private final ContainerState state;

    public ManifestLoader(EventLoop loop, BucketClient bucket, Ownership ownership, ContainerState state) {
        this.loop = loop;
        this.bucket = bucket;
        this.ownership = ownership;
        this.state = state;
    }

    /** Returns whether the recovered state still lacks the manifest. */
    public boolean isLoadNeeded() {
        return state.getRetention().getRestorePoint().generation() < getGeneration();
    }

    /** Loads until it succeeds or is closed. {@code callback} must log a checkpoint before any other record. */
    public void loadManifest(Runnable callback) {
        Tasks.handleOutcome(
                loop,
                CatalogManifest.readNewest(bucket, ownership.containerId()),
                manifest -> {
                    manifest.ifPresent(found -> state.applyRecord(found.createTieredCheckpoint(), 0, loop.getNanos()));
                    state.getRetention()
                            .setRestorePoint(
                                    getGeneration(),
                                    manifest.map(CatalogManifest::completeBeforeMicros)
                                            .orElse(null));
                    callback.run();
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

    private long getGeneration() {
        return Generations.getGeneration(ownership.epoch());
    }
}
