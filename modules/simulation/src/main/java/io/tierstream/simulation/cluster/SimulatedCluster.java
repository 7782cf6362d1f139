package io.tierstream.simulation.cluster;

import io.tierstream.client.Event;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.JournalMessage.SessionStatus;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocolserver.log.TieringResult;
import io.tierstream.protocolserver.runtime.Disk;
import io.tierstream.server.OfflineAssembly;
import io.tierstream.testkit.SimulatedConsensus;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The nodes of one cluster, with their consensus log and their bucket. */
public final class SimulatedCluster {
    private static final long MAX_REPORT_AGE_NANOS = Duration.ofSeconds(2).toNanos();

    private record SpaceReport(long timeNanos, long capacityBytes, long freeBytes) {}

    private final SimulatedWorld world;
    private final ClusterConfig config;
    private final SimulatedObjectStore objectStore;
    private final SimulatedConsensus consensus;
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final Map<Address, SpaceReport> spaceReports = new HashMap<>();

    /** Starts every node. */
    public SimulatedCluster(SimulatedWorld world, ClusterConfig config) {
        this(world, config, new SimulatedObjectStore(world), "");
    }

    /** Starts every node on the bucket of the cluster {@code restoredClusterId}, whose machines must have been lost. */
    public SimulatedCluster(
            SimulatedWorld world, ClusterConfig config, SimulatedObjectStore objectStore, String restoredClusterId) {
        this.world = world;
        this.config = config;
        this.objectStore = objectStore;
        this.consensus = new SimulatedConsensus(world, config.controller().getVoterIds());
        for (int nodeId = 1; nodeId <= config.nodeCount(); nodeId++) {
            nodes.add(new SimulatedNode(world, nodeId, config, consensus, objectStore, restoredClusterId));
        }
        nodes.forEach(SimulatedNode::start);
    }

    public ClusterConfig getConfig() {
        return config;
    }

    public SimulatedObjectStore getObjectStore() {
        return objectStore;
    }

    public SimulatedConsensus getConsensus() {
        return consensus;
    }

    public List<SimulatedNode> getNodes() {
        return nodes;
    }

    public List<SimulatedNode> getVoters() {
        return nodes.stream().filter(SimulatedNode::isVoter).toList();
    }

    public List<Address> getAddresses() {
        return nodes.stream().map(SimulatedNode::getAddress).toList();
    }

    public @Nullable SimulatedNode findNode(Address address) {
        return nodes.stream()
                .filter(node -> node.getAddress().equals(address))
                .findFirst()
                .orElse(null);
    }

    /** Notes the free space that journal replicas report to container owners. */
    public void observeMessage(Address source, Message body) {
        if (body instanceof SessionStatus status) {
            spaceReports.put(source, new SpaceReport(world.getNanos(), status.capacityBytes(), status.freeBytes()));
        }
    }

    /** Describes a replica in use that has less than half of its space free, or returns an empty string. */
    public String describeUnreleasedSpace() {
        for (SimulatedNode node : nodes) {
            SpaceReport report = spaceReports.get(node.getAddress());
            if (report != null
                    && world.getNanos() - report.timeNanos < MAX_REPORT_AGE_NANOS
                    && report.freeBytes < report.capacityBytes / 2) {
                return "%s has %s".formatted(node.getAddress(), report);
            }
        }
        return "";
    }

    /** Returns an empty string if every remaining node is up or drained and every container is ready, and otherwise the status. */
    public String describeUnreadiness(ClusterStatus status) {
        ClusterView view = status.view();
        boolean nodesUp = nodes.stream().filter(node -> !node.isLost()).allMatch(node -> {
            Member member = view.findMember(node.getNodeId());
            boolean drained = status.drains().stream().anyMatch(drain -> drain.nodeId() == node.getNodeId());
            return member != null && member.state() == (drained ? NodeState.DRAINING : NodeState.UP);
        });
        long readyCount =
                status.containers().stream().filter(ContainerStatus::ready).count();
        return nodesUp && readyCount > 0 && readyCount == view.containers().size() ? "" : status.toString();
    }

    /** Copies every data directory at one instant, and returns the action that restores the copies while no node is alive. */
    public Runnable backUpStorage() {
        List<Runnable> actions = new ArrayList<>(List.of(consensus.backUpStorage()));
        nodes.forEach(node -> actions.add(node.backUpStorage()));
        return () -> actions.forEach(Runnable::run);
    }

    /** Runs {@code tierstream tier-journals} on the disks of {@code stoppedNodes}, and discards the events that it prints. */
    public List<TieringResult> tierJournals(List<SimulatedNode> stoppedNodes) {
        SimulatedProcess process = world.startProcess("tier-journals");
        CompletableFuture<List<TieringResult>> results = startJournalTiering(process, stoppedNodes, (_, _) -> {});
        world.runUntil(results::isDone, Duration.ofMinutes(10));
        process.kill();
        return results.join();
    }

    /** Starts {@code tierstream tier-journals} in {@code process}. */
    public CompletableFuture<List<TieringResult>> startJournalTiering(
            SimulatedProcess process, List<SimulatedNode> stoppedNodes, BiConsumer<@Nullable String, Event> printer) {
        Map<String, Disk> disksByName = new TreeMap<>();
        stoppedNodes.forEach(node ->
                disksByName.put("node-" + node.getNodeId(), node.getDisk().attach(process)));
        return OfflineAssembly.tierJournals(
                process.createEventLoop(),
                disksByName,
                objectStore.createClient(process),
                process.getWorkers(),
                config.store(),
                printer);
    }

    public void close() {
        nodes.forEach(SimulatedNode::close);
    }

    /** Requires that the closed nodes whose processes are alive have released every buffer. */
    public void checkNoLeaks() {
        nodes.stream()
                .filter(node -> node.getProcess().isAlive())
                .forEach(node -> node.getProcess().getAllocator().checkNoLeaks());
    }
}
