package io.tierstream.store.restore;

import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ObjectStore;
import io.tierstream.store.index.BucketClient;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the manifests with which a node's containers have only opened the bucket, once the node has found that its
 * cluster's history is not the bucket's. The containers have stopped by then, so it uses the node's loop. Thread-safe.
 */
final class ManifestWithdrawal {
    private static final Logger LOGGER = LoggerFactory.getLogger(ManifestWithdrawal.class);

    private final EventLoop loop;
    private final BucketClient bucket;
    private final Set<String> withdrawableKeys = new ConcurrentSkipListSet<>();
    private volatile boolean diverged;

    ManifestWithdrawal(EventLoop loop, ObjectStore objectStore) {
        this.loop = loop;
        this.bucket = new BucketClient(loop, objectStore, loop);
    }

    void setWithdrawable(String key, boolean withdrawable) {
        if (withdrawable) {
            withdrawableKeys.add(key);
        } else {
            withdrawableKeys.remove(key);
        }
    }

    void onHistoryDiverged() {
        diverged = true;
        withdrawableKeys.forEach(this::deleteManifest);
    }

    /** An upload can end after the divergence was found. */
    void onUploadEnded(String key) {
        if (diverged && withdrawableKeys.contains(key)) {
            deleteManifest(key);
        }
    }

    private void deleteManifest(String key) {
        loop.execute(() -> {
            var _ = bucket.deleteObjects(List.of(key)).whenComplete((remainingKeys, failure) -> {
                if (failure != null || !remainingKeys.isEmpty()) {
                    LOGGER.warn("Cannot delete key='{}'. Delete it before a start from newer data directories", key);
                }
            });
        });
    }
}
