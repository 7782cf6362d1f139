package io.tierstream.controller;

import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.protocol.message.ControllerMessage.ConfigureStream;
import io.tierstream.protocol.message.ControllerMessage.CreateStream;
import io.tierstream.protocol.message.ControllerMessage.GetCurrentLayout;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.ScaleStream;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.rpc.ControllerClient;
import io.tierstream.protocol.rpc.RequestChannel;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocolserver.runtime.ConsensusLog;
import io.tierstream.testkit.SimulatedConsensus;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Three voters, further nodes on demand, and a client, in a simulated world. */
final class TestCluster {
    /** The loads of the scaling scenarios are chosen for this segment target. */
    static final StreamConfig STREAM_CONFIG = new StreamConfig(Routing.ORDERED, 4_000_000, 0, Priority.NORMAL);

    static final Duration TIMEOUT = Duration.ofSeconds(30);
    static final List<Integer> VOTER_IDS = List.of(1, 2, 3);

    final SimulatedWorld world;
    final SimulatedConsensus consensus;
    final FakeContainers containers;
    final ControllerConfig config;
    final Map<Integer, TestNode> nodes = new TreeMap<>();
    final EventLoop clientLoop;
    private final ControllerClient client;
    private final Map<String, Long> streamIdsByName = new HashMap<>();

    /** Of the nodes that start from now on. */
    int containerCapacity = TestNode.CONTAINER_CAPACITY;

    /** Whether each heartbeat has new container statuses, as it has under load. */
    boolean backlogsChange;

    private long lastToken = 1L << 40;

    TestCluster(long seed) {
        world = new SimulatedWorld(seed);
        consensus = new SimulatedConsensus(world, VOTER_IDS);
        containers = new FakeContainers(world);
        config = ControllerConfig.createDefault(VOTER_IDS.stream()
                .map(id -> new ControllerConfig.Voter(id, getAddress(id)))
                .toList());
        clientLoop = world.startProcess("client").createEventLoop();
        client = new ControllerClient(clientLoop, config.getVoterAddresses());
    }

    static TestCluster startCluster(long seed) {
        var cluster = new TestCluster(seed);
        VOTER_IDS.forEach(cluster::startNode);
        cluster.awaitBalancedOwnership();
        return cluster;
    }

    static Address getAddress(int nodeId) {
        return new Address("node" + nodeId, 7400);
    }

    static List<Bytes> toKeys(String... keys) {
        return Arrays.stream(keys).map(Bytes::ofUtf8).toList();
    }

    static List<String> getStarts(Layout layout) {
        return layout.segments().stream()
                .map(segment -> segment.range().start().toString())
                .toList();
    }

    TestNode startNode(int nodeId) {
        nodes.put(nodeId, new TestNode(this, nodeId, getAddress(nodeId), ""));
        return nodes.get(nodeId);
    }

    /** Starts a node whose settings list {@code configuredIds} as the voters. It is a standby if they include it. */
    TestNode startNodeWithVoters(int nodeId, Integer... configuredIds) {
        ControllerConfig nodeConfig = ControllerConfig.createDefault(Arrays.stream(configuredIds)
                .map(id -> new ControllerConfig.Voter(id, getAddress(id)))
                .toList());
        nodes.put(nodeId, new TestNode(this, nodeConfig, nodeId, getAddress(nodeId), ""));
        return nodes.get(nodeId);
    }

    void waitForState(TestNode node, NodeState state) {
        runUntil(() -> getView() != null
                && new Member(node.info, state).equals(getView().findMember(node.info.nodeId())));
    }

    TestNode getLeader() {
        runUntil(() -> consensus.getLeaderId() != ConsensusLog.NO_LEADER);
        return nodes.get(consensus.getLeaderId());
    }

    TestNode getFollower() {
        return nodes.get(getLeader().info.nodeId() % VOTER_IDS.size() + 1);
    }

    /** Returns the latest view that any node has received, or null. */
    ClusterView getView() {
        return nodes.values().stream()
                .map(node -> node.agent.getView())
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(ClusterView::version))
                .orElse(null);
    }

    NodeState getState(TestNode node) {
        return getView().findMember(node.info.nodeId()).state();
    }

    long countContainers(TestNode node) {
        return getView().containers().stream()
                .filter(owner -> owner.nodeId() == node.info.nodeId() && owner.incarnation() == node.info.incarnation())
                .count();
    }

    void awaitBalancedOwnership() {
        runUntil(() -> getView() != null
                && nodes.values().stream().allMatch(node -> countContainers(node) == node.info.containerCapacity()));
        world.runFor(Duration.ofMillis(300));
    }

    void isolateNode(TestNode node) {
        List<Address> others = nodes.values().stream()
                .filter(other -> !other.equals(node))
                .map(other -> other.info.address())
                .toList();
        world.getNetwork().partition(List.of(node.info.address()), others);
    }

    /** Runs until {@code condition} holds, and returns the virtual time that took. */
    Duration runUntil(BooleanSupplier condition) {
        long startNanos = world.getNanos();
        world.runUntil(condition, TIMEOUT);
        return Duration.ofNanos(world.getNanos() - startNanos);
    }

    CompletableFuture<Message> sendRequest(Message request) {
        var result = new CompletableFuture<Message>();
        client.sendRequest(request, ControllerClient.NO_TIMEOUT, response -> {
            if (request instanceof CreateStream && response instanceof Layout layout) {
                streamIdsByName.put(layout.stream().name(), layout.stream().streamId());
            }
            result.complete(response);
        });
        return result;
    }

    Message awaitResult(CompletableFuture<Message> result) {
        runUntil(result::isDone);
        return result.join();
    }

    Message callController(Message request) {
        return awaitResult(sendRequest(request));
    }

    /** Sends one attempt to one node. */
    Message callNode(TestNode node, Message request) {
        return awaitResult(sendAttempt(node, request));
    }

    CompletableFuture<Message> sendAttempt(TestNode node, Message request) {
        var result = new CompletableFuture<Message>();
        new RequestChannel(clientLoop, node.info.address(), Service.CONTROLLER)
                .sendRequest(request, TIMEOUT.toNanos() / 2, result::complete);
        return result;
    }

    /** Returns a new request token. It draws no random number, so that it leaves the run of a seed unchanged. */
    long createToken() {
        return ++lastToken;
    }

    Layout createStream(String name, String... boundaries) {
        return (Layout)
                callController(new CreateStream(world.getRandom().nextLong(), name, STREAM_CONFIG, toKeys(boundaries)));
    }

    ScaleStream createScaleRequest(String name, List<Bytes> splits, List<Bytes> merges) {
        return new ScaleStream(world.getRandom().nextLong(), name, streamIdsByName.get(name), splits, merges);
    }

    /** Creates an update of the retention that is conditional on the present settings. */
    ConfigureStream createRetentionRequest(String name, long retentionMillis) {
        StreamInfo stream = getLayout(name).stream();
        return new ConfigureStream(
                createToken(),
                name,
                stream.streamId(),
                stream.configVersion(),
                null,
                retentionMillis,
                null,
                null,
                null,
                List.of(),
                null,
                null);
    }

    Layout getLayout(String name) {
        return (Layout) callController(new GetCurrentLayout(name, false));
    }
}
