package io.tierstream.store.offline;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocolserver.log.StoredLog;
import io.tierstream.protocolserver.log.TieringResult;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.catalog.CatalogManifest;
import io.tierstream.store.catalog.LogSnapshot;
import io.tierstream.store.catalog.OfflineManifests;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.store.index.BucketClient;
import io.tierstream.store.index.Tasks;
import io.tierstream.store.log.MergedLog;
import io.tierstream.store.restore.OfflineOwnerCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Moves the untiered events of a stopped cluster to its bucket, at their original positions, so that a restore finds them. It
 * needs no controller and deletes nothing. It tiers one container at a time, and is confined to the loop of its environment.
 */
public final class JournalTiering {
    private final Environment environment;
    private final BucketClient bucket;
    private final OfflineOwnerCheck ownerCheck;

    /** {@code workers} encode chunks and manifests. */
    public record Environment(
            EventLoop loop, ObjectStore objectStore, Executor workers, StoreConfig config, Exporter exporter) {}

    /** Receives the events that the journals have and that cannot enter the bucket, in the order of each container's log. */
    public interface Exporter {
        /** Borrows an {@link EventBlock}. {@code streamName} is null if the journals lack the record of the block's segment. */
        void exportBlock(@Nullable String streamName, ByteBuf block);
    }

    private JournalTiering(Environment environment, String clusterId) {
        this.environment = environment;
        this.bucket = new BucketClient(environment.loop(), environment.objectStore(), environment.workers());
        this.ownerCheck = new OfflineOwnerCheck(bucket, environment.objectStore(), clusterId);
    }

    /** Returns a result for each container that has one of {@code logs} or a manifest. */
    public static CompletableFuture<List<TieringResult>> tierLogs(
            Environment environment, String clusterId, List<StoredLog> logs) {
        return new JournalTiering(environment, clusterId).tierContainers(logs);
    }

    private CompletableFuture<List<TieringResult>> tierContainers(List<StoredLog> logs) {
        Map<Integer, StoredLog> logsById =
                logs.stream().collect(Collectors.toMap(StoredLog::getContainerId, Function.identity()));
        List<TieringResult> results = new ArrayList<>();
        return CatalogManifest.listContainerIds(bucket)
                .thenCompose(manifestIds -> {
                    var remainingIds = new TreeSet<>(manifestIds);
                    remainingIds.addAll(logsById.keySet());
                    return Tasks.repeatWhileTrue(() -> {
                        Integer containerId = remainingIds.pollFirst();
                        return containerId == null
                                ? CompletableFuture.completedFuture(false)
                                : tierContainer(containerId, logsById.get(containerId))
                                        .thenApply(results::add);
                    });
                })
                .thenCompose(_ -> ownerCheck.checkOwnerUnchanged())
                .thenApply(_ -> results);
    }

    private CompletableFuture<TieringResult> tierContainer(int containerId, @Nullable StoredLog stored) {
        var manifests = new OfflineManifests(bucket, containerId);
        return manifests.readNewest().thenCompose(manifest -> {
            if (stored == null) {
                return CompletableFuture.completedFuture(new TieringResult(
                        containerId,
                        TieringResult.Outcome.GAP,
                        0,
                        0,
                        manifest.map(LogSnapshot::completeBeforeMicros).orElse(null),
                        "the journals have no entry"));
            }
            return MergedLog.mergeEpochs(
                            stored,
                            manifest.map(LogSnapshot::getFirstIncarnationEpoch).orElse(Long.MAX_VALUE))
                    .thenCompose(merged -> new ContainerTiering(
                                    environment, containerId, manifests, manifest.orElse(null), merged)
                            .tierLog(ownerCheck::findRefusal));
        });
    }
}
