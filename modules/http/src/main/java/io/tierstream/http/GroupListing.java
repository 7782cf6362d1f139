package io.tierstream.http;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.group.GroupOperations;
import io.tierstream.client.kafka.KafkaGroupQuery;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.GroupMessage.GroupKey;
import io.tierstream.protocol.message.GroupMessage.GroupSummary;
import io.tierstream.text.JsonReports;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/** The reader groups and Kafka groups of a stream, and their lags. Confined to its cluster client's loop. */
final class GroupListing {
    /** A lag can depend on index pages in object storage. One that is late must not withhold the others. */
    private static final long LAG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** For the first retained events of the partitions in which a Kafka group has no commit. */
    static final long SEARCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private GroupListing() {}

    static CompletableFuture<Map<String, Object>> fetchGroups(
            ClusterClient cluster,
            Executor workers,
            String streamName,
            boolean includesLags,
            LongConsumer memoryMeter) {
        var operations = new GroupOperations(cluster, workers);
        var kafkaGroups =
                new KafkaGroupQuery(cluster, workers, SEARCH_TIMEOUT_NANOS, memoryMeter).describeGroups(streamName);
        return operations.listGroups(streamName).thenCompose(groups -> {
            CompletableFuture<Map<String, Long>> lags = includesLags && !groups.isEmpty()
                    ? cluster.fetchCurrentLayout(streamName, true).thenCompose(layout -> {
                        memoryMeter.accept(StreamReports.HEAP_BYTES_PER_TAIL
                                * layout.segments().size()
                                * Math.min(groups.size(), LagQuery.MAX_PARALLEL_GROUP_COUNT));
                        return fetchLags(cluster, workers, layout, groups);
                    })
                    : CompletableFuture.completedFuture(Map.of());
            return lags.thenCombine(
                    kafkaGroups, (lagsByName, described) -> JsonReports.describeGroups(groups, lagsByName, described));
        });
    }

    private static CompletableFuture<Map<String, Long>> fetchLags(
            ClusterClient cluster, Executor workers, Layout layout, List<GroupSummary> groups) {
        List<GroupKey> keys = groups.stream()
                .map(group -> new GroupKey(layout.stream().streamId(), group.name()))
                .toList();
        return LagQuery.fetchLags(
                        cluster,
                        workers,
                        layout.homeContainerId(),
                        keys,
                        LagQuery.MAX_PARALLEL_GROUP_COUNT,
                        LAG_TIMEOUT_NANOS)
                .thenApply(lags -> lags.entrySet().stream()
                        .collect(Collectors.toMap(
                                lag -> lag.getKey().name(),
                                lag -> lag.getValue().eventCount())));
    }
}
