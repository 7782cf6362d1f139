package io.tierstream.http;

import io.tierstream.client.KafkaGroupDescription;
import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.kafka.GroupTables;
import io.tierstream.client.kafka.KafkaGroupQuery;
import io.tierstream.protocol.message.MetricsMessage.ContainerMetrics;
import io.tierstream.protocol.message.MetricsMessage.GetContainerMetrics;
import io.tierstream.protocol.message.MetricsMessage.GroupName;
import io.tierstream.protocol.message.SegmentMessage.GetStreamTotals;
import io.tierstream.protocol.message.SegmentMessage.StreamTotals;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.text.JsonReports;
import io.tierstream.text.JsonText;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects this node's metrics and readiness on demand, with the node's own rights. Requests share a result for a second,
 * so their rate does not decide the load on the cluster. Thread-safe; it works on one loop.
 */
final class NodeMonitor {
    private static final int MAX_GROUP_COUNT = 1000;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
    private static final long RESULT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Leaves out the groups whose lineage takes too long to follow, so that a scrape ends within its usual 10 s. */
    private static final long GROUP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** For each container, since one can have all groups of the node. */
    private static final int MIN_PARALLEL_GROUP_COUNT = 16;

    private static final long NO_STREAM = -1;

    private final NodeInfo self;
    private final EventLoop loop;
    private final Executor workers;
    private final SharedResult<byte[]> metrics = new SharedResult<>(this::fetchMetrics);
    private final SharedResult<List<StreamTotals>> readiness = new SharedResult<>(this::confirmContainers);

    /** A query can outlast its scrape. Later scrapes then wait for it, so that queries do not accumulate. */
    private @Nullable CompletableFuture<List<KafkaGroupDescription>> kafkaGroupQuery;

    private @Nullable ClusterClient cluster;
    private ClusterView view = new ClusterView("", -1, List.of(), List.of(), List.of());

    NodeMonitor(NodeInfo self, EventLoop loop, Executor workers) {
        this.self = self;
        this.loop = loop;
        this.workers = workers;
    }

    void onViewChanged(ClusterView newView) {
        loop.execute(() -> view = newView);
    }

    /** Returns the metrics in the Prometheus text format. */
    CompletableFuture<byte[]> collectMetrics() {
        return metrics.getResult();
    }

    /**
     * Fails unless the node is up, has no problem that fails readiness, and a journal majority confirms each of its
     * containers, or one of another node if it owns none.
     */
    CompletableFuture<List<StreamTotals>> checkReadiness() {
        return readiness.getResult();
    }

    private ClusterClient getCluster() {
        if (cluster == null) {
            cluster = new ClusterClient(loop, List.of(self.address()), REQUEST_TIMEOUT);
        }
        cluster.getViewTracker().offerView(view);
        return cluster;
    }

    private List<Problem> listOwnProblems() {
        return loop.getProblemRegistry().listProblems(self.nodeId());
    }

    private List<Integer> listOwnContainers() {
        return view.containers().stream()
                .filter(ownership ->
                        ownership.nodeId() == self.nodeId() && ownership.incarnation() == self.incarnation())
                .map(Ownership::containerId)
                .toList();
    }

    private CompletableFuture<List<StreamTotals>> confirmContainers() {
        Member member = view.findMember(self.nodeId());
        String state = member == null || member.node().incarnation() != self.incarnation()
                ? "joining"
                : JsonText.formatConstant(member.state());
        if (!state.equals("up")) {
            throw new TierstreamException(ErrorCode.UNAVAILABLE, "the node has state=" + state);
        }
        List<Integer> containerIds = listOwnContainers();
        for (Problem problem : listOwnProblems()) {
            if (failsReadiness(problem.code(), !containerIds.isEmpty())) {
                throw new TierstreamException(ErrorCode.UNAVAILABLE, JsonReports.formatProblem(problem));
            }
        }
        if (containerIds.isEmpty()) {
            return confirmAnyRemoteContainer();
        }
        return Futures.collectResults(containerIds.stream()
                .map(containerId -> probeContainer(containerId).exceptionally(_ -> {
                    throw new TierstreamException(
                            ErrorCode.UNAVAILABLE,
                            "containerId=%d is recovering or has no journal majority".formatted(containerId));
                }))
                .toList());
    }

    /**
     * A partitioned node keeps a view in which it is up, so a node without containers proves its connectivity with those of
     * other nodes. It probes one container of each owner, and the first confirmation suffices.
     */
    private CompletableFuture<List<StreamTotals>> confirmAnyRemoteContainer() {
        if (view.containers().isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        Map<Integer, Integer> containerIdsByOwner = new LinkedHashMap<>();
        view.containers().stream()
                .filter(ownership -> view.findOwnerAddress(ownership.containerId()) != null)
                .forEach(ownership -> containerIdsByOwner.putIfAbsent(ownership.nodeId(), ownership.containerId()));
        var confirmation = new CompletableFuture<List<StreamTotals>>();
        Futures.collectResults(containerIdsByOwner.values().stream()
                        .map(containerId -> probeContainer(containerId)
                                .handle((totals, error) -> error == null && confirmation.complete(List.of(totals))))
                        .toList())
                .thenRun(() -> confirmation.completeExceptionally(new TierstreamException(
                        ErrorCode.UNAVAILABLE,
                        "the node owns no container, and reaches none with a journal majority on nodeIds="
                                + containerIdsByOwner.keySet())));
        return confirmation;
    }

    private CompletableFuture<StreamTotals> probeContainer(int containerId) {
        return getCluster().callContainer(containerId, new GetStreamTotals(NO_STREAM), StreamTotals.class);
    }

    /**
     * The controller takes the containers from a store that alone cannot reach the object store. In an outage of the whole
     * object store they stay and accept appends, which a load balancer must keep sending.
     */
    private static boolean failsReadiness(ProblemCode code, boolean ownsContainers) {
        return code == ProblemCode.BUCKET_DIVERGED || (code == ProblemCode.OBJECT_STORE_FAILING && !ownsContainers);
    }

    private CompletableFuture<byte[]> fetchMetrics() {
        var report = new MetricsReport();
        report.addProcess();
        report.addRegistry(loop.getMetricRegistry(), loop.getNanos());
        report.addNodeProblems(listOwnProblems());
        List<CompletableFuture<Void>> parts = new ArrayList<>();
        if (self.roles().contains(NodeInfo.Role.CONTROLLER)) {
            parts.add(new AdminOperations(getCluster()).getClusterStatus().handle((status, _) -> {
                report.addCluster(status);
                return null;
            }));
        }
        List<Integer> containerIds = listOwnContainers();
        for (int containerId : containerIds) {
            parts.add(getCluster()
                    .callContainer(
                            containerId,
                            new GetContainerMetrics(MAX_GROUP_COUNT / containerIds.size()),
                            ContainerMetrics.class)
                    .handle((result, _) -> {
                        report.addContainer(containerId, result);
                        return result == null
                                ? CompletableFuture.<Void>completedFuture(null)
                                : fetchGroupLags(result, containerIds.size(), report);
                    })
                    .thenCompose(lags -> lags));
        }
        if (containerIds.contains(GroupTables.CONTAINER_ID)) {
            parts.add(fetchKafkaGroupLags(report));
        }
        return Futures.collectResults(parts).thenApply(_ -> report.formatText());
    }

    private CompletableFuture<Void> fetchKafkaGroupLags(MetricsReport report) {
        var groups = new CompletableFuture<List<KafkaGroupDescription>>();
        loop.schedule(GROUP_TIMEOUT_NANOS, () -> groups.complete(List.of()));
        if (kafkaGroupQuery == null || kafkaGroupQuery.isDone()) {
            kafkaGroupQuery = new KafkaGroupQuery(getCluster(), workers, GroupListing.SEARCH_TIMEOUT_NANOS, _ -> {})
                    .describeAllGroups(MAX_GROUP_COUNT);
        }
        kafkaGroupQuery.whenComplete((result, error) -> groups.complete(error == null ? result : List.of()));
        return groups.thenAccept(report::addKafkaGroups);
    }

    private CompletableFuture<Void> fetchGroupLags(
            ContainerMetrics container, int containerCount, MetricsReport report) {
        return LagQuery.fetchLags(
                        getCluster(),
                        workers,
                        container.containerId(),
                        container.groups().stream().map(GroupName::key).toList(),
                        Math.max(LagQuery.MAX_PARALLEL_GROUP_COUNT / containerCount, MIN_PARALLEL_GROUP_COUNT),
                        GROUP_TIMEOUT_NANOS)
                .thenAccept(lags -> report.addGroups(container, lags));
    }

    private final class SharedResult<T> {
        private final Supplier<CompletableFuture<T>> source;
        private @Nullable CompletableFuture<T> result;

        SharedResult(Supplier<CompletableFuture<T>> source) {
            this.source = source;
        }

        CompletableFuture<T> getResult() {
            return CompletableFuture.completedFuture(this).thenComposeAsync(SharedResult::reuseOrFetch, loop);
        }

        private CompletableFuture<T> reuseOrFetch() {
            if (result == null) {
                result = source.get();
                result.whenComplete((_, _) -> loop.schedule(RESULT_LIFETIME_NANOS, () -> result = null));
            }
            return result;
        }
    }
}
