package io.tierstream.store.offline;

import io.tierstream.protocolserver.log.StoredLog;
import io.tierstream.protocolserver.log.TieringResult;
import io.tierstream.store.catalog.OfflineManifests;
import io.tierstream.store.index.BucketClient;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.log.MergedLog;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Exports the untiered events of journals that hold two histories. It writes nothing for any container, since a log without a
 * fork can be of either history. Confined to the loop of its environment.
 */
public final class ForkExport {
    private ForkExport() {}

    /** Exports the last epoch of each of {@code ownerLogs}, and returns one result with {@code cause} for each container. */
    public static CompletableFuture<List<TieringResult>> exportLogs(
            JournalTiering.Environment environment, List<StoredLog> ownerLogs, String cause) {
        var bucket = new BucketClient(environment.loop(), environment.objectStore(), environment.workers());
        var remainingLogs = new ArrayDeque<>(ownerLogs);
        Map<Integer, Long> eventCounts = new TreeMap<>();
        return Tasks.repeatWhileTrue(() -> {
                    StoredLog log = remainingLogs.poll();
                    return log == null
                            ? CompletableFuture.completedFuture(false)
                            : exportLastEpoch(environment, bucket, log).thenApply(eventCount -> {
                                eventCounts.merge(log.getContainerId(), eventCount, Long::sum);
                                return true;
                            });
                })
                .thenApply(_ -> eventCounts.entrySet().stream()
                        .map(entry -> new TieringResult(
                                entry.getKey(), TieringResult.Outcome.UNUSED, 0, entry.getValue(), null, cause))
                        .toList());
    }

    private static CompletableFuture<Long> exportLastEpoch(
            JournalTiering.Environment environment, BucketClient bucket, StoredLog log) {
        var manifests = new OfflineManifests(bucket, log.getContainerId());
        return manifests
                .readNewest()
                .thenCompose(manifest -> MergedLog.mergeEpochs(log, Long.MAX_VALUE)
                        .thenCompose(merged -> new ContainerTiering(
                                        environment, log.getContainerId(), manifests, manifest.orElse(null), merged)
                                .exportLog(log.listEpochs().getLast().getFirstIndex())));
    }
}
