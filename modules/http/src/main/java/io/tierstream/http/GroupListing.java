package io.tierstream.http;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.group.GroupOperations;
import io.tierstream.client.kafka.KafkaGroupQuery;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.GroupMessage.GroupKey;
import io.tierstream.protocol.message.GroupMessage.GroupSummary;
import io.tierstream.protocol.runtime.Timer;
import io.tierstream.text.JsonReports;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** The reader groups and Kafka groups of a stream, and their lags. Confined to its cluster client's loop. */
final class GroupListing {
    /** A lag can depend on index pages in object storage. One that is late must not withhold the others. */
    private static final long LAG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** For the first retained events of the partitions in which a Kafka group has no commit. */
    static final long SEARCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int MAX_PARALLEL_GROUP_COUNT = 32;

    private final GroupOperations operations;
    private final Layout layout;
    private final Iterator<GroupSummary> remainingGroups;
    private final Map<String, Long> lagsByName = new HashMap<>();
    private final CompletableFuture<Map<String, Long>> result = new CompletableFuture<>();

    private GroupListing(GroupOperations operations, Layout layout, List<GroupSummary> groups) {
        this.operations = operations;
        this.layout = layout;
        this.remainingGroups = groups.iterator();
    }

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
            CompletableFuture<Map<String, Long>> lags = includesLags
                    ? cluster.fetchCurrentLayout(streamName, true).thenCompose(layout -> {
                        memoryMeter.accept(StreamReports.HEAP_BYTES_PER_TAIL
                                * layout.segments().size()
                                * Math.min(groups.size(), MAX_PARALLEL_GROUP_COUNT));
                        return new GroupListing(operations, layout, groups).fetchLags(cluster);
                    })
                    : CompletableFuture.completedFuture(Map.of());
            return lags.thenCombine(
                    kafkaGroups, (lagsByName, described) -> JsonReports.describeGroups(groups, lagsByName, described));
        });
    }

    /** Omits a group that is late, has been deleted, or has lost its position to retention. */
    private CompletableFuture<Map<String, Long>> fetchLags(ClusterClient cluster) {
        Timer timer = cluster.getLoop().schedule(LAG_TIMEOUT_NANOS, () -> result.complete(lagsByName));
        Futures.collectResults(IntStream.range(0, MAX_PARALLEL_GROUP_COUNT)
                        .mapToObj(_ -> fetchRemainingLags())
                        .toList())
                .thenRun(() -> {
                    timer.cancel();
                    result.complete(lagsByName);
                });
        return result;
    }

    private CompletableFuture<Boolean> fetchRemainingLags() {
        if (result.isDone() || !remainingGroups.hasNext()) {
            return CompletableFuture.completedFuture(true);
        }
        String name = remainingGroups.next().name();
        return operations
                .describeGroup(
                        layout.homeContainerId(), new GroupKey(layout.stream().streamId(), name))
                .thenAccept(description -> lagsByName.put(name, description.lagEventCount()))
                .exceptionally(_ -> null)
                .thenCompose(_ -> fetchRemainingLags());
    }
}
