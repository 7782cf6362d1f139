package io.tierstream.cli;

import io.tierstream.cli.cluster.ClusterProbe;
import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.cluster.ManagedProcess;
import io.tierstream.cli.output.Output;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.Drain;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.server.config.NodeConfig;
import io.tierstream.server.config.Settings;
import io.tierstream.text.JsonReports;
import io.tierstream.text.JsonText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The result of {@code cluster status}: local processes and the controller's members, joined by node id. */
final class ClusterReport {
    private final ClusterTarget target;
    /** Null unless the controller has a leader. */
    private final @Nullable ClusterStatus status;

    private final List<String> awaited;
    private final List<Problem> problems = new ArrayList<>();
    private final List<Integer> voterIds;
    private final String kafkaEndpoints;
    private final SortedMap<Integer, Node> nodes = new TreeMap<>();

    private record Node(
            int id,
            Address address,
            String zone,
            @Nullable String version,
            @Nullable String httpUrl,
            List<Role> roles,
            String state,
            @Nullable Long pid,
            @Nullable String dataDirectory) {
        List<String> getRoleNames() {
            return roles.stream().map(JsonText::formatConstant).toList();
        }
    }

    /**
     * Creates the report.
     *
     * @param view null if no node answered
     * @param status null if no voter answered
     * @param endpointFailures why the nodes gave no view, if that is known
     */
    ClusterReport(
            ClusterTarget target,
            @Nullable ClusterView view,
            @Nullable ClusterStatus status,
            List<String> endpointFailures)
            throws IOException {
        this.target = target;
        this.status = status != null && ClusterProbe.hasLeader(status) ? status : null;
        awaited = status == null ? List.of() : JsonReports.listAwaited(status);
        voterIds = view == null ? List.of() : view.voterIds();
        for (Member member : view == null ? List.<Member>of() : view.members()) {
            int id = member.node().nodeId();
            nodes.put(
                    id,
                    new Node(
                            id,
                            member.node().address(),
                            member.node().zone(),
                            member.node().getRelease().version(),
                            member.node().httpUrl(),
                            member.node().roles(),
                            getState(member),
                            null,
                            null));
        }
        LocalCluster cluster = target.localCluster();
        kafkaEndpoints = cluster != null
                ? cluster.getSpec().getKafkaEndpoints()
                : Stream.ofNullable(view)
                        .flatMap(known -> known.members().stream())
                        .map(Member::node)
                        .filter(node -> node.kafkaPort() > 0)
                        .map(node -> new Address(node.getExternalAddress().host(), node.kafkaPort()).toString())
                        .collect(Collectors.joining(","));
        if (cluster != null) {
            for (int id : cluster.getSpec().getNodeIds()) {
                nodes.put(id, describeLocalNode(cluster, id, view == null ? null : view.findMember(id)));
            }
        }
        collectProblems(status, endpointFailures);
    }

    /** Without an {@code answer} from a voter, only the local processes are known. */
    private void collectProblems(@Nullable ClusterStatus answer, List<String> endpointFailures) {
        problems.addAll(
                answer != null
                        ? answer.problems()
                        : List.of(new Problem(
                                ProblemCode.NO_CONTROLLER_LEADER,
                                ClusterView.NO_NODE,
                                "no controller voter answered; a majority of the voters must run and reach each other"
                                        + endpointFailures.stream()
                                                .map("; "::concat)
                                                .collect(Collectors.joining()))));
        for (Node node : nodes.values()) {
            if (answer == null && node.dataDirectory != null && node.pid == null) {
                problems.add(new Problem(ProblemCode.NODE_DOWN, node.id, "the process is not running"));
            }
        }
    }

    void printJson() throws IOException {
        Map<String, @Nullable Object> report = new LinkedHashMap<>(JsonReports.describeHealth(problems));
        report.put("endpoints", target.endpoints());
        report.put("kafka_endpoints", kafkaEndpoints.isEmpty() ? null : kafkaEndpoints);
        report.put("controller_available", status != null);
        report.put(
                "container_count",
                status == null ? null : status.view().containers().size());
        report.put(
                "ready_container_count",
                status == null ? null : ClusterProbe.getReadyContainers(status).size());
        report.put("under_replicated_extent_count", status == null ? null : status.underReplicatedExtentCount());
        report.put("feature_level", status == null ? null : status.view().featureLevel());
        report.put("awaited", awaited);
        LocalCluster cluster = target.localCluster();
        report.put("object_store", cluster == null ? null : describeObjectStore(cluster));
        report.put("nodes", nodes.values().stream().map(this::describeNode).toList());
        Output.printJson(report);
    }

    void printText() throws IOException {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        rows.add(Arrays.asList("NODE", "ADDRESS", "STATE", "PID", "SEGMENTS", "UNTIERED", "ZONE", "ROLES"));
        for (Node node : nodes.values()) {
            String roles = String.join(",", node.getRoleNames()) + describeVoterRole(node);
            Long untieredBytes = sumUntieredBytes(node);
            String untiered = untieredBytes == null ? null : Output.formatSize(untieredBytes);
            Drain drain = findDrain(node);
            String state = drain == null || !drain.awaited().isEmpty() ? node.state : node.state + " (drained)";
            rows.add(Arrays.asList(
                    node.id,
                    node.address,
                    state,
                    node.pid,
                    countSegments(node),
                    untiered,
                    node.zone.isEmpty() ? null : node.zone,
                    roles));
        }
        Output.printTable(rows);
        System.out.printf("%nEndpoints: %s%n", target.endpoints());
        if (!kafkaEndpoints.isEmpty()) {
            System.out.println("Kafka endpoints: " + kafkaEndpoints);
        }
        LocalCluster cluster = target.localCluster();
        if (cluster != null) {
            Long pid = findPid(cluster.getObjectStore());
            System.out.printf(
                    "Object store: %s (%s), data in %s%n",
                    cluster.getSpec().getObjectStoreUrl(),
                    pid == null ? "not running" : "pid " + pid,
                    cluster.getObjectStoreDirectory());
        }
        if (status == null) {
            System.out.println("The controller has no leader: a majority of its nodes must be running.");
        } else {
            System.out.printf(
                    "Containers: %d of %d ready; under-replicated extents: %d%n",
                    ClusterProbe.getReadyContainers(status).size(),
                    status.view().containers().size(),
                    status.underReplicatedExtentCount());
            printVersions(status.view());
        }
        awaited.forEach(description -> System.out.println("Awaited by " + description));
        System.out.println(problems.isEmpty() ? "The cluster is healthy." : "The cluster is not healthy:");
        problems.forEach(problem -> System.out.println("  " + JsonReports.formatProblem(problem)));
    }

    private static void printVersions(ClusterView view) {
        Map<String, List<Integer>> nodeIdsByVersion = view.members().stream()
                .map(Member::node)
                .collect(Collectors.groupingBy(
                        node -> node.getRelease().version(),
                        TreeMap::new,
                        Collectors.mapping(NodeInfo::nodeId, Collectors.toList())));
        String versions = nodeIdsByVersion.entrySet().stream()
                .map(entry -> entry.getKey() + (nodeIdsByVersion.size() == 1 ? "" : " on nodes " + entry.getValue()))
                .collect(Collectors.joining(", "));
        System.out.printf("Version: %s; feature level: %d%n", versions, view.featureLevel());
    }

    private Node describeLocalNode(LocalCluster cluster, int id, @Nullable Member member) throws IOException {
        NodeConfig config = cluster.getNodeConfig(id);
        Long pid = findPid(cluster.getNode(id));
        boolean isLost = member != null && member.state() == NodeState.LOST;
        return new Node(
                id,
                config.getAdvertisedAddress(),
                member == null ? "" : member.node().zone(),
                member == null ? null : member.node().getRelease().version(),
                config.findHttpUrl(),
                pid == null || member == null
                        ? config.getValue(Settings.ROLES)
                        : member.node().roles(),
                pid == null && !isLost ? JsonText.formatConstant(NodeState.DOWN) : getState(member),
                pid,
                cluster.getNodeDataDirectory(id).toString());
    }

    /** Without a leader, the states of a view may be arbitrarily old. */
    private String getState(@Nullable Member member) {
        return status == null || member == null ? "unknown" : JsonText.formatConstant(member.state());
    }

    private Map<String, @Nullable Object> describeNode(Node node) {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        fields.put("id", node.id);
        fields.put("address", node.address.toString());
        fields.put("zone", node.zone.isEmpty() ? null : node.zone);
        fields.put("version", node.version);
        fields.put("pid", node.pid);
        fields.put("roles", node.getRoleNames());
        fields.put("state", node.state);
        fields.put("data_directory", node.dataDirectory);
        fields.put("http_url", node.httpUrl);
        fields.put("segment_count", countSegments(node));
        fields.put("untiered_bytes", sumUntieredBytes(node));
        fields.put("controller_leader", isLeader(node));
        fields.put("controller_voter", voterIds.contains(node.id));
        Drain drain = findDrain(node);
        fields.put("drain", drain == null ? null : describeDrain(drain));
        return fields;
    }

    private static Map<String, Object> describeDrain(Drain drain) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("complete", drain.awaited().isEmpty());
        fields.put("container_count", drain.containerCount());
        fields.put("extent_count", drain.extentCount());
        return fields;
    }

    private String describeVoterRole(Node node) {
        if (isLeader(node)) {
            return " (leader)";
        } else if (voterIds.contains(node.id)) {
            return node.roles.contains(Role.CONTROLLER) ? "" : " (voter without the controller role)";
        }
        return node.roles.contains(Role.CONTROLLER) && !voterIds.isEmpty() ? " (standby)" : "";
    }

    private @Nullable Drain findDrain(Node node) {
        return status == null ? null : ClusterProbe.findDrain(status, node.id).orElse(null);
    }

    private static Map<String, @Nullable Object> describeObjectStore(LocalCluster cluster) throws IOException {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        fields.put("url", cluster.getSpec().getObjectStoreUrl().toString());
        fields.put("pid", findPid(cluster.getObjectStore()));
        fields.put("data_directory", cluster.getObjectStoreDirectory().toString());
        return fields;
    }

    private @Nullable Integer countSegments(Node node) {
        return status == null || !status.hasTotals(node.id) ? null : ClusterProbe.countSegments(status, node.id);
    }

    private @Nullable Long sumUntieredBytes(Node node) {
        return status == null || !status.hasTotals(node.id) ? null : ClusterProbe.sumUntieredBytes(status, node.id);
    }

    private boolean isLeader(Node node) {
        return status != null && status.leaderNodeId() == node.id;
    }

    private static @Nullable Long findPid(ManagedProcess process) throws IOException {
        return process.findHandle().map(ProcessHandle::pid).orElse(null);
    }
}
