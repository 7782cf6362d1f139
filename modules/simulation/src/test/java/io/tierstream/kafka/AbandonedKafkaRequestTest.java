package io.tierstream.kafka;

import static io.tierstream.kafka.KafkaChannels.createHeader;
import static io.tierstream.kafka.KafkaChannels.writeRequest;
import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tierstream.client.partition.TableHandle;
import io.tierstream.kafka.context.KafkaLoop;
import io.tierstream.kafka.group.GroupRequests;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request whose client may have timed out changes nothing. */
class AbandonedKafkaRequestTest {
    private static final String GROUP_ID = "readers";

    private final SimulatedListeners listeners = new SimulatedListeners(1, true);
    private final KafkaLoop loop = listeners.loops.getFirst();
    private final GroupRequests groups = new GroupRequests(loop);
    private List<Object> initialState;

    static Stream<ApiMessage> listRequests() {
        var creation = new CreateTopicsRequestData();
        creation.topics().add(new CreatableTopic().setName("new").setNumPartitions(1));
        var join = new JoinGroupRequestData()
                .setGroupId(GROUP_ID)
                .setGroupInstanceId("instance")
                .setSessionTimeoutMs(45_000)
                .setProtocolType("consumer");
        join.protocols().add(new JoinGroupRequestProtocol().setName("range"));
        return Stream.of(
                creation,
                join,
                createCommit(2),
                new DeleteTopicsRequestData().setTopicNames(List.of(TOPIC)),
                new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP_ID)));
    }

    @BeforeEach
    void commitOffset() {
        assertThat(exchangeRequest(createCommit(1))).containsExactly(Errors.NONE);
        initialState = describeState();
    }

    @ParameterizedTest
    @MethodSource("listRequests")
    void ignoresARequestThatIsFollowedByTheClose(ApiMessage request) {
        sendRequest(request).finishAndReleaseAll();
        listeners.world.runFor(Duration.ofSeconds(5));

        assertThat(describeState()).isEqualTo(initialState);
    }

    @ParameterizedTest
    @MethodSource("listRequests")
    void refusesARequestThatWaitedThroughAPause(ApiMessage request) {
        pauseListener();

        assertThat(exchangeRequest(request))
                .singleElement()
                .extracting(Errors::exception)
                .isInstanceOf(RetriableException.class);
        listeners.world.runFor(Duration.ofSeconds(2));
        assertThat(describeState()).isEqualTo(initialState);
        assertThat(exchangeRequest(request)).containsExactly(Errors.NONE);
    }

    /** The producer has repeated the record elsewhere, and gone on to later ones. */
    @ParameterizedTest
    @ValueSource(shorts = {-1, 0, 1})
    void appendsARecordThatWaitedThroughAPauseOnlyIfItsProducerExpectsNoAnswer(short acks) {
        ProduceRequestData request = createProduce(acks, 7);
        pauseListener();

        EmbeddedChannel channel = sendRequest(request);
        listeners.world.runFor(Duration.ofSeconds(2));

        assertThat(listeners.readValues()).hasSize(acks == 0 ? 1 : 0);
        assertThat(channel.isOpen()).isEqualTo(acks == 0);
        channel.finishAndReleaseAll();
    }

    /** A producer without idempotence sends every unanswered record again. */
    @Test
    void answersTheStartedProduceRequestsBeforeItClosesForARefusedOne() {
        assertThat(exchangeRequest(createProduce((short) -1, 0))).containsExactly(Errors.NONE);
        ProduceRequestData startedRequest = createProduce((short) -1, 1);
        EmbeddedChannel channel = sendRequest(startedRequest);
        listeners.cluster.getNodes().forEach(node -> node.getProcess().pause());
        listeners.world.runFor(Duration.ofMillis(50));
        pauseListener();

        writeRequest(channel, createProduce((short) -1, 2));
        listeners.world.runFor(Duration.ofMillis(1_500));
        writeRequest(channel, createProduce((short) -1, 3));
        listeners.cluster.getNodes().forEach(node -> node.getProcess().resume());
        listeners.world.runFor(Duration.ofSeconds(5));

        assertThat(channel.outboundMessages()).hasSize(1);
        assertThat(readErrors(channel, startedRequest)).containsExactly(Errors.NONE);
        assertThat(channel.isOpen()).isFalse();
        assertThat(listeners.readValues()).containsExactly(0, 1);
        channel.finishAndReleaseAll();
    }

    /** Kafka's admin client repeats a topic change after no other error. */
    @Test
    void refusesATopicChangeWithNotController() {
        var creation = new CreateTopicsRequestData();
        creation.topics().add(new CreatableTopic().setName("new").setNumPartitions(1));
        pauseListener();

        assertThat(exchangeRequest(creation)).containsExactly(Errors.NOT_CONTROLLER);
        assertThat(exchangeRequest(new DeleteTopicsRequestData().setTopicNames(List.of(TOPIC))))
                .containsExactly(Errors.NOT_CONTROLLER);
    }

    /** At each message timeout, librdkafka closes its connection, and sends the remaining records under a new epoch. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void storesOnlyTheLastEpochOfRecordsThatAProducerRenumbersDuringAnOutage(boolean partitioned) {
        if (!partitioned) {
            recreateTopicAsOrderedStream();
        }
        assertThat(listeners.awaitResult(listeners.sendBatch(0, 0, 0, List.of(0))))
                .isEqualTo(Errors.NONE);
        listeners.cluster.getNodes().forEach(node -> node.getProcess().pause());
        for (int epoch = 1; epoch < 5; epoch++) {
            EmbeddedChannel channel = sendRequest(listeners.createProduceRequest(0, epoch, 0, List.of(8)));
            listeners.world.runFor(Duration.ofMillis(50));
            channel.finishAndReleaseAll();
        }
        listeners.cluster.getNodes().forEach(node -> node.getProcess().resume());
        listeners.world.runFor(Duration.ofSeconds(20));

        assertThat(listeners.awaitResult(listeners.sendBatch(0, 5, 0, List.of(8))))
                .isEqualTo(Errors.NONE);
        assertThat(listeners.readValues()).containsExactly(0, 8);
    }

    @Test
    void doesNotRepeatAnIdempotentBatchWhoseConnectionHasClosed() {
        listeners.awaitResult(listeners.sendBatch(0, 0, 0, List.of(0)));
        listeners.cluster.getNodes().forEach(node -> node.getProcess().kill());
        EmbeddedChannel channel = sendRequest(listeners.createProduceRequest(0, 0, 1, List.of(8)));
        listeners.world.runFor(Duration.ofSeconds(1));
        channel.finishAndReleaseAll();
        listeners.cluster.getNodes().forEach(SimulatedNode::start);
        listeners.world.runFor(Duration.ofSeconds(20));

        assertThat(listeners.readValues()).containsExactly(0);
    }

    /** The first five batches are in flight, and the others wait. Producers with {@code acks=0} share the writer. */
    @Test
    void doesNotRepeatAPlainBatchWhoseConnectionHasClosedAndKeepsTheOthers() {
        assertThat(exchangeRequest(createProduce((short) -1, 0))).containsExactly(Errors.NONE);
        listeners.cluster.getNodes().forEach(node -> node.getProcess().kill());
        List<EmbeddedChannel> channels = IntStream.rangeClosed(1, 8)
                .mapToObj(value -> sendRequest(createProduce((short) (value % 2), value)))
                .toList();
        listeners.world.runFor(Duration.ofSeconds(1));
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
        listeners.cluster.getNodes().forEach(SimulatedNode::start);
        listeners.world.runFor(Duration.ofSeconds(20));

        assertThat(exchangeRequest(createProduce((short) -1, 9))).containsExactly(Errors.NONE);
        assertThat(listeners.readValues()).containsExactly(0, 2, 4, 6, 8, 9);
    }

    /** Five batches fill the window. When the first is dropped, the values 5 and 6 are sent as one batch. */
    @Test
    void dropsAllBatchesOfAClosedConnectionAlsoAConcatenatedOne() {
        assertThat(exchangeRequest(createProduce((short) -1, 0))).containsExactly(Errors.NONE);
        listeners.cluster.getNodes().forEach(node -> node.getProcess().kill());
        EmbeddedChannel firstChannel = sendRequest(createProduce((short) -1, 9));
        EmbeddedChannel closingChannel = sendRequest(createProduce((short) -1, 1));
        EmbeddedChannel openChannel = sendRequest(createProduce((short) -1, 2));
        writeRequest(openChannel, createProduce((short) -1, 3));
        writeRequest(openChannel, createProduce((short) -1, 4));
        writeRequest(closingChannel, createProduce((short) -1, 5));
        writeRequest(openChannel, createProduce((short) -1, 6));
        writeRequest(closingChannel, createProduce((short) -1, 7));
        for (EmbeddedChannel channel : List.of(firstChannel, closingChannel)) {
            channel.finishAndReleaseAll();
            listeners.world.runFor(Duration.ofSeconds(2));
        }
        listeners.cluster.getNodes().forEach(SimulatedNode::start);
        listeners.world.runFor(Duration.ofSeconds(20));

        assertThat(listeners.readValues()).containsExactly(0, 2, 3, 4, 6);
        openChannel.finishAndReleaseAll();
    }

    @Test
    void ignoresAnIdempotentBatchThatWaitedThroughAPause() {
        pauseListener();
        EmbeddedChannel channel = sendRequest(listeners.createProduceRequest(0, 0, 0, List.of(0)));
        listeners.world.runFor(Duration.ofSeconds(2));

        assertThat(listeners.readValues()).isEmpty();
        channel.finishAndReleaseAll();
    }

    /** As in Kafka; see {@code KafkaContract}. */
    @Test
    void appendsARecordThatTheNetworkDeliversLateOnceAndKeepsTheOthers() {
        assertThat(exchangeRequest(createProduce((short) -1, 1))).containsExactly(Errors.NONE);
        listeners.isolateListener(0);
        EmbeddedChannel channel = sendRequest(createProduce((short) -1, 2));
        listeners.world.runFor(Duration.ofMillis(100));
        channel.finishAndReleaseAll();
        listeners.awaitResult(listeners.sendBatch(1, -1, -1, -1, List.of(2, 3)));
        listeners.world.getNetwork().heal();
        listeners.world.runFor(Duration.ofSeconds(2));

        assertThat(listeners.readValues()).containsExactly(1, 2, 3, 2);
    }

    /** The native writer holds the records of all connections in one queue. */
    @Test
    void withdrawsOnlyTheRecordsOfClosedConnectionsFromAnOrderedStream() {
        recreateTopicAsOrderedStream();
        assertThat(exchangeRequest(createProduce((short) -1, 0))).containsExactly(Errors.NONE);
        listeners.cluster.getNodes().forEach(node -> node.getProcess().kill());
        List<EmbeddedChannel> channels = IntStream.rangeClosed(1, 6)
                .mapToObj(value -> sendRequest(createProduce((short) -1, value)))
                .toList();
        listeners.world.runFor(Duration.ofMillis(100));
        Stream.of(1, 3, 4, 6).forEach(value -> channels.get(value - 1).close());
        listeners.cluster.getNodes().forEach(SimulatedNode::start);

        assertThat(exchangeRequest(createProduce((short) -1, 7))).containsExactly(Errors.NONE);
        assertThat(listeners.readValues()).containsExactly(0, 2, 5, 7);
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    }

    @Test
    void doesNotAppendAnAbandonedRecordToAnOrderedStreamAfterLaterOnes() {
        recreateTopicAsOrderedStream();

        assertAbandonedRecordDoesNotFollowLaterOnes();
    }

    /** As in Kafka; see {@code KafkaContract}. */
    @Test
    void storesARecordTwiceThatAPlainProducerRepeatsAfterALostAnswer() {
        EmbeddedChannel channel = sendRequest(createProduce((short) -1, 1));
        listeners.world.runFor(Duration.ofSeconds(1));
        channel.finishAndReleaseAll();

        assertThat(exchangeRequest(createProduce((short) -1, 1))).containsExactly(Errors.NONE);

        assertThat(listeners.readValues()).containsExactly(1, 1);
    }

    @Test
    void doesNotAppendARecordThatHadReachedItsWriterBeforeAPauseAfterLaterOnes() {
        assertAbandonedRecordDoesNotFollowLaterOnes();
    }

    private void assertAbandonedRecordDoesNotFollowLaterOnes() {
        assertThat(exchangeRequest(createProduce((short) -1, 1))).containsExactly(Errors.NONE);
        EmbeddedChannel channel = sendRequest(createProduce((short) -1, 2));
        listeners.processes.getFirst().pause();
        channel.finishAndReleaseAll();
        listeners.world.runFor(Duration.ofSeconds(3));
        listeners.awaitResult(listeners.sendBatch(1, 0, 0, List.of(2, 3)));
        listeners.processes.getFirst().resume();
        listeners.world.runFor(Duration.ofSeconds(2));

        assertThat(listeners.readValues().getLast())
                .as("the last value of the partition")
                .isEqualTo(3);
    }

    private void pauseListener() {
        listeners.processes.getFirst().pause();
        listeners.world.runFor(Duration.ofSeconds(3));
        listeners.processes.getFirst().resume();
    }

    private void recreateTopicAsOrderedStream() {
        listeners.awaitResult(listeners.admin.deleteStream(TOPIC));
        listeners.awaitResult(listeners.admin.createStream(TOPIC, StreamConfig.DEFAULT, List.of()));
        listeners.awaitResult(
                listeners.callListener(0, context -> context.getLayouts().fetchLayout(TOPIC)));
    }

    private static ProduceRequestData createProduce(short acks, int value) {
        var records = MemoryRecords.withRecords(
                Compression.NONE, new SimpleRecord(String.valueOf(value).getBytes(UTF_8)));
        var request = new ProduceRequestData().setAcks(acks);
        request.topicData()
                .add(new TopicProduceData()
                        .setName(TOPIC)
                        .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
        return request;
    }

    private List<Object> describeState() {
        return List.of(
                listeners.awaitResult(listeners.admin.listStreams()),
                listeners.awaitResult(TableHandle.fetchTable(listeners.client, 0, "kafka-group/" + GROUP_ID)));
    }

    private Set<Errors> exchangeRequest(ApiMessage request) {
        EmbeddedChannel channel = sendRequest(request);
        listeners.world.runUntil(() -> !channel.outboundMessages().isEmpty(), SimulatedListeners.TIMEOUT);
        Set<Errors> errors = readErrors(channel, request);
        channel.finishAndReleaseAll();
        return errors;
    }

    private static Set<Errors> readErrors(EmbeddedChannel channel, ApiMessage request) {
        var frame = (ByteBuf) channel.outboundMessages().element();
        AbstractResponse response =
                AbstractResponse.parseResponse(frame.skipBytes(Integer.BYTES).nioBuffer(), createHeader(request));
        return response.errorCounts().keySet();
    }

    private EmbeddedChannel sendRequest(ApiMessage request) {
        EmbeddedChannel channel = KafkaChannels.openChannel(loop, groups);
        writeRequest(channel, request);
        return channel;
    }

    private static OffsetCommitRequestData createCommit(long offset) {
        var partition = new OffsetCommitRequestPartition().setCommittedOffset(offset);
        return new OffsetCommitRequestData()
                .setGroupId(GROUP_ID)
                .setTopics(List.of(new OffsetCommitRequestTopic().setName(TOPIC).setPartitions(List.of(partition))));
    }
}
