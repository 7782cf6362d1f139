package io.tierstream.client.topic;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.partition.PartitionClient;
import io.tierstream.client.reader.MergeBudget;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.TierstreamException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** What the searches and readers of one loop share for the topics of ordered and hashed streams. Confined to that loop. */
public final class TopicClient {
    private final ClusterClient cluster;
    private final PartitionClient partitions;
    private final Supplier<Executor> workerFactory;
    private final MergeBudget mergeBudget;
    private final WatermarkClient watermarks;
    private final RecentCuts recentCuts = new RecentCuts();

    /** {@code workerFactory} returns the workers of one {@code SegmentReader}. */
    public TopicClient(
            ClusterClient cluster,
            PartitionClient partitions,
            Supplier<Executor> workerFactory,
            MergeBudget mergeBudget) {
        this.mergeBudget = mergeBudget;
        this.cluster = cluster;
        this.partitions = partitions;
        this.workerFactory = workerFactory;
        this.watermarks = new WatermarkClient(cluster);
    }

    ClusterClient getCluster() {
        return cluster;
    }

    PartitionClient getPartitions() {
        return partitions;
    }

    WatermarkClient getWatermarks() {
        return watermarks;
    }

    MergeBudget getMergeBudget() {
        return mergeBudget;
    }

    RecentCuts getRecentCuts() {
        return recentCuts;
    }

    Executor createWorkers() {
        return workerFactory.get();
    }

    /** Returns the offset of the first event at or after {@code timeMicros} from each of {@code starts}, which all have one. */
    CompletableFuture<Map<Long, Long>> readTimeOffsets(List<SegmentPosition> starts, long timeMicros) {
        if (starts.isEmpty()) {
            return completedFuture(Map.of());
        }
        var options = new TimeOffsetReader.Options(
                createWorkers(), cluster.getLoop().getNanos() + 4 * cluster.getRequestTimeoutNanos(), byteCount -> {});
        return TimeOffsetReader.readOffsets(cluster, options, starts, timeMicros)
                .thenApply(result -> {
                    if (result.offsetsBySegmentId().size() < starts.size()) {
                        throw Objects.requireNonNullElseGet(
                                result.failure(),
                                () -> new TierstreamException(
                                        ErrorCode.TIMEOUT,
                                        "the events at timeMicros=%d were not read in time".formatted(timeMicros)));
                    }
                    return result.offsetsBySegmentId();
                });
    }
}
