package io.tierstream.http;

import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.cluster.TimeBounds;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.MetricsMessage.ContainerMetrics;
import io.tierstream.protocol.message.MetricsMessage.GetContainerMetrics;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.text.EventPrinter;
import io.tierstream.text.JsonReports;
import io.tierstream.text.JsonText;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The JSON of the cluster's members and load. */
final class ClusterReports {
    private static final long LOAD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private ClusterReports() {}

    static Map<String, Object> describeCluster(ClusterStatus status) {
        List<ContainerStatus> containers = status.containers();
        Map<String, Object> fields = new LinkedHashMap<>(JsonReports.describeHealth(status.problems()));
        fields.put("controller_available", status.leaderNodeId() != ClusterView.NO_NODE);
        fields.put("container_count", status.view().containers().size());
        fields.put(
                "ready_container_count",
                containers.stream().filter(ContainerStatus::ready).count());
        fields.put("under_replicated_extent_count", status.underReplicatedExtentCount());
        fields.put("feature_level", status.view().featureLevel());
        fields.put("awaited", JsonReports.listAwaited(status));
        Map<Integer, List<ContainerStatus>> containersByNode = containers.stream()
                .collect(Collectors.groupingBy(container ->
                        status.view().containers().get(container.containerId()).nodeId()));
        fields.put(
                "nodes",
                status.view().members().stream()
                        .map(member -> describeNode(
                                status,
                                member,
                                containersByNode.getOrDefault(member.node().nodeId(), List.of())))
                        .toList());
        return fields;
    }

    /** Returns the counters of the containers that answer in time. A client derives rates from two results. */
    static CompletableFuture<Map<String, Object>> fetchLoad(ClusterClient cluster, Supplier<Instant> clusterClock) {
        return new AdminOperations(cluster)
                .getClusterStatus()
                .thenCompose(status -> Futures.collectResults(status.view().containers().stream()
                        .map(ownership -> fetchContainerLoad(cluster, ownership.containerId()))
                        .toList()))
                .thenApply(results -> Map.of(
                        "time",
                                EventPrinter.formatTime(
                                        TimeBounds.of(clusterClock.get(), null).fromMicros()),
                        "commit_bounds_us", ContainerMetrics.COMMIT_BOUNDS_MICROS,
                        "containers", results.stream().flatMap(Optional::stream).toList()));
    }

    private static CompletableFuture<Optional<Map<String, Object>>> fetchContainerLoad(
            ClusterClient cluster, int containerId) {
        var result = new CompletableFuture<Optional<Map<String, Object>>>();
        cluster.getLoop().schedule(LOAD_TIMEOUT_NANOS, () -> result.complete(Optional.empty()));
        cluster.callContainer(containerId, new GetContainerMetrics(0), ContainerMetrics.class)
                .thenAccept(metrics -> result.complete(Optional.of(describeLoad(metrics))));
        return result;
    }

    private static Map<String, Object> describeLoad(ContainerMetrics metrics) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("id", metrics.containerId());
        fields.put("event_count", metrics.commits().eventCount());
        fields.put("appended_bytes", metrics.commits().eventBytes());
        fields.put("commit_counts", metrics.commits().bucketCounts());
        fields.put("tiering_lag_us", metrics.tieringLagMicros());
        fields.put("journal_capacity_bytes", metrics.journalCapacityBytes());
        fields.put("journal_free_bytes", metrics.journalFreeBytes());
        return fields;
    }

    private static Map<String, @Nullable Object> describeNode(
            ClusterStatus status, Member member, List<ContainerStatus> containers) {
        NodeInfo node = member.node();
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        fields.put("id", node.nodeId());
        fields.put("address", node.address().toString());
        fields.put("http_url", node.httpUrl());
        fields.put("zone", node.zone());
        fields.put("version", node.getRelease().version());
        fields.put("roles", node.roles().stream().map(JsonText::formatConstant).toList());
        fields.put(
                "state",
                status.leaderNodeId() == ClusterView.NO_NODE ? "unknown" : JsonText.formatConstant(member.state()));
        fields.put("controller_leader", status.leaderNodeId() == node.nodeId());
        boolean known = status.hasTotals(node.nodeId());
        fields.put(
                "segment_count",
                !known
                        ? null
                        : containers.stream()
                                .mapToInt(ContainerStatus::segmentCount)
                                .sum());
        fields.put(
                "untiered_bytes",
                !known
                        ? null
                        : containers.stream()
                                .mapToLong(ContainerStatus::untieredBytes)
                                .sum());
        return fields;
    }
}
