package io.tierstream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierstream.client.admin.AdminOperations;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.reader.ReadMemory;
import io.tierstream.kafka.context.KafkaConfig;
import io.tierstream.kafka.context.KafkaLoop;
import io.tierstream.kafka.context.ListenerHeap;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.kafka.produce.ProducePipeline;
import io.tierstream.kafka.produce.ProduceRequests;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocolserver.security.EdgeSecurity;
import io.tierstream.simulation.ScriptedCluster;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** A simulated cluster with one topic, and Kafka listeners without sockets, each in a process of its own. */
final class SimulatedListeners {
    static final String TOPIC = "topic";
    static final int LISTENER_COUNT = 3;
    static final int KEY_COUNT = 8;
    static final Duration TIMEOUT = Duration.ofMinutes(5);

    final SimulatedWorld world;
    final SimulatedCluster cluster;
    final ClusterClient client;
    final AdminOperations admin;
    final List<SimulatedProcess> processes = new ArrayList<>();
    final List<KafkaLoop> loops = new ArrayList<>();
    final List<ReadMemory> readMemories = new ArrayList<>();
    private final SimulatedProcess adminProcess;
    private final List<ProducePipeline> pipelines = new ArrayList<>();
    private final long heapBytes;
    private int startedListenerCount;

    /** The topic has one partition, or is an ordered stream of three segments. */
    SimulatedListeners(long seed, boolean partitioned) {
        this(seed, partitioned, 1 << 30);
    }

    SimulatedListeners(long seed, boolean partitioned, long heapBytes) {
        this(seed, partitioned, heapBytes, StoreConfig.createDefault(64 << 20));
    }

    SimulatedListeners(long seed, boolean partitioned, long heapBytes, StoreConfig store) {
        this(
                new SimulatedWorld(seed),
                world -> new SimulatedCluster(world, ScriptedCluster.createConfig(3, store)),
                admin -> partitioned
                        ? admin.createStream(TOPIC, StreamConfig.DEFAULT.withPartitions(1), List.of())
                        : admin.createStream(
                                TOPIC, StreamConfig.DEFAULT, List.of(Bytes.ofUtf8("3"), Bytes.ofUtf8("6"))),
                heapBytes);
    }

    private SimulatedListeners(
            SimulatedWorld world,
            Function<SimulatedWorld, SimulatedCluster> clusterFactory,
            Function<AdminOperations, CompletableFuture<?>> setup,
            long heapBytes) {
        this.world = world;
        cluster = clusterFactory.apply(world);
        adminProcess = world.startProcess("admin");
        client = new ClusterClient(adminProcess.createEventLoop(), cluster.getAddresses(), TIMEOUT);
        admin = new AdminOperations(client);
        world.runFor(Duration.ofSeconds(20));
        awaitResult(setup.apply(admin));
        this.heapBytes = heapBytes;
        ClusterView view = awaitResult(client.fetchView(TIMEOUT));
        for (int index = 0; index < LISTENER_COUNT; index++) {
            startListener(index, view);
        }
    }

    /** Kills a listener, whose requests are never answered, and starts another at its index. */
    void replaceListener(int index) {
        processes.remove(index).kill();
        ClusterView view = loops.remove(index).getBrokers().view();
        readMemories.remove(index);
        pipelines.remove(index);
        startListener(index, view);
    }

    private void startListener(int index, ClusterView view) {
        SimulatedProcess process = world.startProcess("listener" + startedListenerCount);
        long incarnation = view.members().stream()
                .map(Member::node)
                .filter(node -> node.nodeId() == index + 1)
                .mapToLong(NodeInfo::incarnation)
                .findFirst()
                .orElse(0);
        var self =
                new NodeInfo(index + 1, incarnation, cluster.getAddresses().get(index), "", List.of(), 0, 9092, null);
        readMemories.add(index, new ReadMemory(64 << 20));
        var loop = new KafkaLoop(
                new KafkaConfig(self, "", 1, 0),
                process.createEventLoop(),
                process.getWorkers(),
                readMemories.get(index),
                ListenerHeap.divideHeap(heapBytes));
        // Each listener sees itself as the only broker.
        List<Member> members = new ArrayList<>(view.members());
        members.replaceAll(
                member -> member.node().nodeId() == self.nodeId() ? new Member(self, member.state()) : member);
        loop.setView(new ClusterView(view.clusterId(), view.version(), view.voters(), members, view.containers()));
        processes.add(index, process);
        loops.add(index, loop);
        pipelines.add(index, new ProducePipeline(new SplittableRandom(startedListenerCount++)));
    }

    /** Loses this cluster, and returns a new one on its bucket that has yet to be restored. */
    SimulatedListeners replaceCluster() {
        return replaceCluster(cluster.getObjectStore(), fetchClusterId());
    }

    String fetchClusterId() {
        return awaitResult(client.fetchView(TIMEOUT)).clusterId();
    }

    /** Like {@link #replaceCluster()}, on a {@code bucket} that belongs to {@code clusterId}. */
    SimulatedListeners replaceCluster(SimulatedObjectStore bucket, String clusterId) {
        cluster.getNodes().forEach(node -> node.getProcess().losePower());
        processes.forEach(SimulatedProcess::kill);
        adminProcess.kill();
        world.runFor(Duration.ofSeconds(5));
        var next = new SimulatedCluster(world, cluster.getConfig(), bucket, clusterId);
        next.getNodes().forEach(SimulatedNode::start);
        return new SimulatedListeners(world, _ -> next, AdminOperations::getClusterStatus, 1 << 30);
    }

    <T> CompletableFuture<T> callListener(int listenerIndex, Function<TokenContext, CompletableFuture<T>> call) {
        KafkaLoop loop = loops.get(listenerIndex);
        return CompletableFuture.completedFuture(EdgeSecurity.DISABLED.authenticate(null))
                .thenComposeAsync(session -> call.apply(loop.getTokenContext(session)), loop.getEventLoop());
    }

    /** Holds the messages between a listener and the nodes, until the network is healed. */
    void isolateListener(int listenerIndex) {
        world.getNetwork().partition(List.of(processes.get(listenerIndex).getAddress()), cluster.getAddresses());
    }

    /** Sends a batch of producer 0. */
    CompletableFuture<Errors> sendBatch(int listenerIndex, int epoch, int firstSequence, List<Integer> values) {
        return sendBatch(listenerIndex, 0, epoch, firstSequence, values);
    }

    /**
     * The key of each value is its remainder by {@link #KEY_COUNT}. Each attempt has new timestamps, as those of kafkajs do.
     */
    CompletableFuture<Errors> sendBatch(
            int listenerIndex, long producerId, int epoch, int firstSequence, List<Integer> values) {
        return sendRequest(listenerIndex, createProduceRequest(producerId, epoch, firstSequence, values))
                .thenApply(response -> Errors.forCode(response.errorCode()));
    }

    /** Creates a request for partition 0. {@code producerId} is -1 for a producer without idempotence. */
    ProduceRequestData createProduceRequest(long producerId, int epoch, int firstSequence, List<Integer> values) {
        SimpleRecord[] records = values.stream()
                .map(value -> new SimpleRecord(
                        client.getLoop().getWallTimeMicros() / 1000,
                        String.valueOf(value % KEY_COUNT).getBytes(UTF_8),
                        value.toString().getBytes(UTF_8)))
                .toArray(SimpleRecord[]::new);
        var partition = new PartitionProduceData()
                .setRecords(MemoryRecords.withIdempotentRecords(
                        Compression.NONE, producerId, (short) epoch, firstSequence, records));
        var request = new ProduceRequestData().setAcks((short) -1);
        request.topicData().add(new TopicProduceData().setName(TOPIC).setPartitionData(List.of(partition)));
        return request;
    }

    CompletableFuture<PartitionProduceResponse> sendRequest(int listenerIndex, ProduceRequestData request) {
        return sendRequest(listenerIndex, pipelines.get(listenerIndex), request);
    }

    CompletableFuture<PartitionProduceResponse> sendRequest(
            int listenerIndex, ProducePipeline pipeline, ProduceRequestData request) {
        return callListener(listenerIndex, context -> {
                    var produce = new ProduceRequests(context, pipeline, () -> {});
                    return produce.admitRequest(request)
                            .thenCompose(layouts -> produce.appendRecords(request, layouts));
                })
                .thenApply(response -> ((ProduceResponseData) response)
                        .responses()
                        .iterator()
                        .next()
                        .partitionResponses()
                        .getFirst());
    }

    /** Returns the values in the topic, through the native reader. */
    List<Integer> readValues() {
        awaitResult(admin.flushStream(TOPIC));
        return ScriptedCluster.readEvents(world, client, client.getLoop(), TOPIC).stream()
                .map(event -> Integer.valueOf(new String(event.value(), UTF_8)))
                .toList();
    }

    <T> T awaitResult(CompletableFuture<T> future) {
        world.runUntil(future::isDone, TIMEOUT);
        return future.join();
    }
}
