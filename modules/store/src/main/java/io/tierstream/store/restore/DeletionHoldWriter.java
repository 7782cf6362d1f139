package io.tierstream.store.restore;

import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ObjectStore;
import io.tierstream.store.catalog.DeletionHolds;
import io.tierstream.store.index.BucketClient;
import io.tierstream.store.index.Tasks;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Keeps one of the {@link DeletionHolds} for each container in the bucket, once the node has found another log's manifest. An
 * original that restarts beside its copy cannot tell itself from an outdated copy, so it must not stop the other cluster, but
 * still needs its objects. Confined to the node's loop.
 */
final class DeletionHoldWriter {
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final EventLoop loop;
    private final BucketClient bucket;
    private boolean started;

    DeletionHoldWriter(EventLoop loop, ObjectStore objectStore) {
        this.loop = loop;
        this.bucket = new BucketClient(loop, objectStore, loop);
    }

    /** Only the first call has an effect. */
    void startRenewals(int containerCount) {
        if (started) {
            return;
        }
        started = true;
        long firstHoldId = loop.getRandom().nextLong(Long.MAX_VALUE);
        for (int containerId = 0; containerId < containerCount; containerId++) {
            renewHold(containerId, firstHoldId, firstHoldId);
        }
    }

    void close() {
        bucket.close();
    }

    /** The ids increase, so that a listing of several pages cannot miss both the old and the new hold. */
    private void renewHold(int containerId, long firstHoldId, long holdId) {
        Tasks.handleOutcome(
                loop,
                bucket.writeObject(DeletionHolds.formatKey(containerId, holdId), new byte[1]),
                _ -> {
                    if (holdId != firstHoldId) {
                        // After a failure, the container's next owner deletes it.
                        var _ = bucket.deleteObjects(List.of(DeletionHolds.formatKey(containerId, holdId - 1)));
                    }
                    loop.schedule(
                            DeletionHolds.RENEWAL_INTERVAL_NANOS,
                            () -> renewHold(containerId, firstHoldId, holdId + 1));
                },
                _ -> loop.schedule(RETRY_DELAY_NANOS, () -> renewHold(containerId, firstHoldId, holdId)));
    }
}
