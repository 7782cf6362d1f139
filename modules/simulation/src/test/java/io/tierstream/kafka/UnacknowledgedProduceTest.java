package io.tierstream.kafka;

import static io.tierstream.kafka.SimulatedListeners.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tierstream.client.WriterOptions;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.kafka.context.KafkaLoop;
import io.tierstream.kafka.group.GroupRequests;
import io.tierstream.kafka.produce.ProducerPool;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocolserver.security.SimulatedToken;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.testkit.ExpectedFailure;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No client repeats a batch with {@code acks=0}, so it waits without a timeout. */
class UnacknowledgedProduceTest {
    /** Leaves 128 KiB each for the unacknowledged records of a topic, and for closed connections. */
    private static final long HEAP_BYTES = 2 << 20;

    private final SimulatedListeners listeners = new SimulatedListeners(1, true, HEAP_BYTES);
    private final KafkaLoop loop = listeners.loops.getFirst();
    private EmbeddedChannel channel = KafkaChannels.openChannel(loop, new GroupRequests(loop));

    @AfterEach
    void releaseChannel() {
        channel.finishAndReleaseAll();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void storesABacklogUnderAQuotaAndStopsReadingItsConnection(boolean partitioned) {
        recreateTopic(partitioned, 2_000);
        sendBatches(4, 3_000);
        listeners.world.runFor(Duration.ofSeconds(1));
        sendValues(0, 12_000, 3_000);
        sendValues(0, 15_000, 1);
        sendValues(0, 15_001, 1);
        assertThat(channel.config().isAutoRead()).isFalse();
        listeners.world.runFor(Duration.ofSeconds(20));
        channel.close();
        listeners.world.runFor(Duration.ofMinutes(4));

        assertStoredValues(15_002);
    }

    /** Without an earlier batch, the request also waits for its layout. */
    @ParameterizedTest
    @CsvSource({"true, 0", "true, 1", "false, 0", "false, 1"})
    void storesBatchesAfterAnOutage(boolean partitioned, int earlierCount) {
        recreateTopic(partitioned, 0);
        sendBatches(earlierCount, 1);
        listeners.world.runFor(Duration.ofSeconds(1));
        listeners.cluster.getNodes().forEach(node -> node.getProcess().kill());
        IntStream.range(earlierCount, 100).forEach(value -> sendValues(0, value, 1));
        listeners.world.runFor(Duration.ofSeconds(1));
        CompletableFuture<?> expirableResult = listeners.sendBatch(0, -1, -1, -1, List.of(-1));
        listeners.world.runFor(Duration.ofSeconds(40));
        assertThat(expirableResult).isDone();
        listeners.cluster.getNodes().forEach(SimulatedNode::start);
        listeners.world.runFor(Duration.ofSeconds(30));

        assertStoredValues(100);
    }

    @Test
    void answersMetadataWhileBatchesWait() {
        recreateTopic(false, 2_000);
        sendValues(0, 0, 2_000);
        KafkaChannels.writeRequest(channel, new MetadataRequestData());
        sendValues(0, 2_000, 1);
        listeners.world.runFor(Duration.ofSeconds(3));
        assertThat(channel.outboundMessages()).hasSize(1);
        listeners.world.runFor(Duration.ofSeconds(60));

        assertStoredValues(2_001);
    }

    /** The requests exceed the limit on pipelined ones. Without an earlier batch, the first also waits for its layout. */
    @ParameterizedTest
    @CsvSource({"true, 0", "true, 1", "false, 0", "false, 1"})
    void answersMetadataBehindRequestsThatHaveNotStarted(boolean partitioned, int earlierCount) {
        recreateTopic(partitioned, 0);
        sendBatches(earlierCount, 1);
        listeners.world.runFor(Duration.ofSeconds(1));
        listeners.isolateListener(0);
        sendMetadataAfterValues(earlierCount, 100);
        sendMetadataAfterValues(100, 150);
        assertThat(channel.outboundMessages()).as("Metadata responses").hasSize(2);
        channel.close();
        listeners.world.runFor(Duration.ofSeconds(20));
        listeners.world.getNetwork().heal();
        listeners.world.runFor(Duration.ofSeconds(60));

        assertStoredValues(150);
        assertThat(loop.getHeap().deferredRequests().describeUsage()).contains("take 0 bytes");
    }

    @Test
    void metadataDoesNotOvertakeAWaitingRequestThatHasAResponse() {
        recreateTopic(true, 0);
        listeners.isolateListener(0);
        IntStream.range(0, 10).forEach(value -> sendValues(value == 5 ? 1 : 0, value, 1));
        sendMetadataAfterValues(10, 20);
        assertThat(channel.outboundMessages()).isEmpty();
        listeners.world.getNetwork().heal();
        listeners.world.runFor(Duration.ofSeconds(60));

        assertThat(channel.outboundMessages()).hasSize(2);
        assertStoredValues(20);
    }

    /** Kafka does that behind any waiting request; see {@code KafkaPeerContractIT}, also for the next test. */
    @Test
    void delaysMetadataBehindRequestsBeyondTheMemoryLimitAndKeepsThem() {
        recreateTopic(true, 0);
        listeners.isolateListener(0);
        sendMetadataAfterValues(0, 2_000);
        listeners.world.runFor(Duration.ofSeconds(20));

        assertThat(channel.outboundMessages()).isEmpty();
        assertThat(channel.config().isAutoRead()).isFalse();
        listeners.world.getNetwork().heal();
        listeners.world.runFor(Duration.ofSeconds(60));
        assertThat(channel.outboundMessages()).as("Metadata responses").hasSize(1);
        assertStoredValues(2_000);
    }

    @Test
    void storesTheBacklogOfAProducerThatMovesToAnotherNodeOnceButLate() {
        moveProducerWithBacklog();

        assertThat(listeners.readValues()).containsExactly(1, 0);
    }

    /** Kafka keeps the order by dropping the first record, which would satisfy this test too. */
    @Test
    @ExpectedFailure(bug = "leader-change-reorders-acks-0", message = "the order of the stored records")
    void keepsTheOrderOfAProducerThatMovesToAnotherNode() {
        moveProducerWithBacklog();

        assertThat(listeners.readValues())
                .contains(1)
                .as("the order of the stored records")
                .isSorted();
    }

    @Test
    void opensItsSessionAfterTheControllerQuorumReturns() {
        recreateTopic(false, 0);
        listeners.cluster.getConsensus().setQuorumBlocked(true);
        sendBatches(3, 1);
        listeners.world.runFor(Duration.ofSeconds(40));
        listeners.cluster.getConsensus().setQuorumBlocked(false);
        listeners.world.runFor(Duration.ofSeconds(20));

        assertStoredValues(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void storesABatchOnceWhoseAnswersAreLostBeyondTheTimeout(boolean partitioned) {
        sendBatchWithLostAnswers(partitioned, Duration.ofSeconds(60));

        assertStoredValues(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void storesABatchOnceWhoseAnswersAreLostForMinutes(boolean partitioned) {
        sendBatchWithLostAnswers(partitioned, Duration.ofMinutes(5));

        assertStoredValues(3);
    }

    /** Uses the listener's kind of writer with a window of 10 s, since its own is an hour. */
    @Test
    void dropsOnlyTheRecordsInDoubtAfterTheDeduplicationWindow() {
        recreateTopic(false, 0);
        StreamWriter writer = listeners.awaitResult(listeners.callListener(
                0,
                context -> ProducerPool.of(context).getWriterFactory().openWriter(TOPIC, WriterOptions.DEFAULT, 10)));
        writer.disableDeliveryTimeout();
        Map<Long, String> outcomes = new TreeMap<>();

        loseAnswers(
                Duration.ofMinutes(1),
                value -> writer.append(
                        value,
                        EventRecord.encode(null, String.valueOf(value).getBytes(UTF_8), 0, List.of()),
                        (context, error) -> outcomes.put(
                                context,
                                error == null ? "stored" : error.getCode().name()),
                        value));

        assertThat(outcomes.values()).containsExactly("stored", "BATCH_EXPIRED", "stored");
        assertStoredValues(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void closesTheConnectionIfTheTopicIsDeletedWhileABatchWaits(boolean partitioned) {
        recreateTopic(partitioned, 100);
        sendBatches(4, 1_000);
        listeners.world.runFor(Duration.ofSeconds(1));
        listeners.isolateListener(0);
        listeners.awaitResult(listeners.admin.deleteStream(TOPIC));
        listeners.world.runFor(Duration.ofMinutes(2));
        listeners.cluster.getNodes().forEach(SimulatedNode::restart);
        listeners.world.getNetwork().heal();
        listeners.world.runFor(Duration.ofSeconds(40));

        assertThat(channel.isOpen()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsTheOrderOfAConnectionThatChangesItsAcks(boolean partitioned) {
        recreateTopic(partitioned, 0);
        IntStream.range(0, 40).forEach(value -> sendValues(value / 10 % 2, value, 1));
        listeners.world.runFor(Duration.ofSeconds(5));

        assertStoredValues(40);
    }

    @Test
    void storesARequestThatExceedsTheLimitOnDecompressedBytes() {
        var records = MemoryRecords.withRecords(Compression.gzip().build(), new SimpleRecord(new byte[1 << 20]));
        ProduceRequestData request =
                listeners.createProduceRequest(-1, -1, -1, List.of(0)).setAcks((short) 0);
        request.topicData()
                .iterator()
                .next()
                .setPartitionData(Collections.nCopies(66, new PartitionProduceData().setRecords(records)));
        KafkaChannels.writeRequest(channel, request);
        listeners.world.runFor(Duration.ofSeconds(60));

        long endOffset = listeners
                .awaitResult(listeners.callListener(
                        0,
                        context -> context.getLayouts()
                                .getLayout(TOPIC)
                                .thenCompose(layout -> context.getPartitions().findLastLink(layout, 0))))
                .getEndOffset();
        assertThat(endOffset).isEqualTo(66);
    }

    /** Kafka drops them at its idle timeout; see {@code KafkaPeerContractIT}. */
    @Test
    void dropsOnlyTheLastRequestsOfAClosedConnectionBeyondTheMemoryLimit() {
        recreateTopic(false, 10_000);
        sendBatches(40, 1_000);
        channel.close();
        listeners.world.runFor(Duration.ofSeconds(150));

        int storedCount = listeners.readValues().size();
        assertThat(storedCount).isStrictlyBetween(0, 40_000);
        assertThat(storedCount % 1_000)
                .as("the records of a partly stored batch")
                .isZero();
        assertStoredValues(storedCount);
        assertThat(loop.getHeap().closedConnections().describeUsage()).contains("take 0 bytes");
    }

    /** The later requests exceed the memory for deferred ones. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void storesTheRequestsThatWaitBehindAnInvalidOne(boolean partitioned) {
        recreateTopic(partitioned, 2_000);
        sendBatches(2, 1_000);
        ProduceRequestData invalidRequest =
                listeners.createProduceRequest(-1, -1, -1, List.of(-1)).setAcks((short) 0);
        invalidRequest
                .topicData()
                .iterator()
                .next()
                .partitionData()
                .getFirst()
                .setRecords(
                        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[2_000], new byte[1])));
        KafkaChannels.writeRequest(channel, invalidRequest);
        IntStream.range(2_000, 2_500).forEach(value -> sendValues(0, value, 1));
        listeners.world.runFor(Duration.ofMinutes(2));

        assertThat(channel.isOpen()).isFalse();
        assertStoredValues(2_500);
    }

    @Test
    void storesTheRequestsThatWaitBehindAnAbandonedOneWithAcks() {
        recreateTopic(true, 0);
        sendValues(1, -1, 1);
        sendBatches(3, 1);
        channel.close();
        listeners.world.runFor(Duration.ofSeconds(5));

        assertStoredValues(3);
    }

    @Test
    void storesTheRequestsBehindAMetadataRequestThatFailsForAnExpiredLease() throws SSLException {
        SimulatedToken token = reconnectWithToken();
        KafkaChannels.writeRequest(channel, new MetadataRequestData().setTopics(null)); // The others wait for it.
        KafkaChannels.writeRequest(channel, new MetadataRequestData());
        sendBatches(3, 1);
        token.setLeaseValid(false);
        listeners.world.runFor(Duration.ofSeconds(40));
        assertThat(channel.isOpen()).isFalse();
        assertStoredValues(0);
        token.setLeaseValid(true);
        listeners.world.runFor(Duration.ofSeconds(5));

        assertStoredValues(3);
    }

    /** Unread records would be lost if the producer timed out and closed its socket. */
    @Test
    void readsBehindMetadataRequestsThatWaitForTheLease() throws SSLException {
        SimulatedToken token = reconnectWithToken();
        token.setLeaseValid(false);
        sendMetadataAfterValues(0, 10);
        sendMetadataAfterValues(10, 20);
        sendValues(0, 20, 1);
        listeners.world.runFor(Duration.ofSeconds(20));
        assertThat(channel.config().isAutoRead()).as("autoRead").isTrue();
        assertThat(channel.outboundMessages()).isEmpty();
        assertStoredValues(0);
        token.setLeaseValid(true);
        listeners.world.runFor(Duration.ofSeconds(5));

        assertThat(channel.outboundMessages()).hasSize(2);
        assertThat(channel.isOpen()).isTrue();
        assertStoredValues(21);
        assertThat(loop.getHeap().deferredRequests().describeUsage()).contains("take 0 bytes");
    }

    @Test
    void dropsTheWaitingRequestsOfARevokedToken() throws SSLException {
        SimulatedToken token = reconnectWithToken();
        token.setLeaseValid(false);
        sendBatches(500, 1);
        listeners.world.runFor(Duration.ofSeconds(20));
        token.revokeToken();
        listeners.world.runFor(Duration.ofSeconds(1));
        token.setLeaseValid(true);
        listeners.world.runFor(Duration.ofSeconds(20));

        assertThat(channel.isOpen()).isFalse();
        assertStoredValues(0);
        assertThat(loop.getHeap().deferredRequests().describeUsage()).contains("take 0 bytes");
        assertThat(loop.getHeap().closedConnections().describeUsage()).contains("take 0 bytes");
    }

    @Test
    void storesBatchesBeyondTheLimitOnOpenProducers() {
        recreateTopic(false, 0);
        loop.getHeap().producers().addBytes(HEAP_BYTES);
        sendBatches(100, 1);
        listeners.world.runFor(Duration.ofSeconds(5));

        assertStoredValues(100);
    }

    private SimulatedToken reconnectWithToken() throws SSLException {
        var token = new SimulatedToken();
        loop.getTokenContext(token.createSession()); // The connection finds this token context by its token id.
        channel.finishAndReleaseAll();
        channel = KafkaChannels.openChannel(loop, new GroupRequests(loop), token.createSecurity());
        KafkaChannels.writeRequest(
                channel,
                new SaslAuthenticateRequestData().setAuthBytes(("\0\0" + token.getPassword()).getBytes(UTF_8)));
        listeners.world.runFor(Duration.ofSeconds(1));
        assertThat(channel.releaseOutbound()).isTrue();
        return token;
    }

    private void sendBatchWithLostAnswers(boolean partitioned, Duration duration) {
        recreateTopic(partitioned, 0);
        loseAnswers(duration, value -> sendValues(0, value, 1));
    }

    /** Sends the values 0 to 2. The answer to 1 is lost. */
    private void loseAnswers(Duration duration, IntConsumer sender) {
        sender.accept(0);
        listeners.world.runFor(Duration.ofSeconds(1));
        var address = listeners.processes.getFirst().getAddress();
        listeners
                .cluster
                .getAddresses()
                .forEach(node -> listeners.world.getNetwork().blockLink(node, address));
        sender.accept(1);
        listeners.world.runFor(duration);
        sender.accept(2);
        listeners.world.getNetwork().resetConnections(address);
        listeners.world.getNetwork().heal();
        listeners.world.runFor(Duration.ofSeconds(20));
    }

    private void sendMetadataAfterValues(int firstValue, int endValue) {
        IntStream.range(firstValue, endValue).forEach(value -> sendValues(0, value, 1));
        KafkaChannels.writeRequest(channel, new MetadataRequestData());
        listeners.world.runFor(Duration.ofSeconds(10));
    }

    private void assertStoredValues(int recordCount) {
        List<Integer> values = listeners.readValues();
        assertThat(values.size()).as("stored records").isEqualTo(recordCount);
        assertThat(values).isEqualTo(IntStream.range(0, recordCount).boxed().toList());
    }

    private void sendBatches(int batchCount, int batchSize) {
        IntStream.range(0, batchCount).forEach(index -> sendValues(0, index * batchSize, batchSize));
    }

    private void sendValues(int acks, int firstValue, int count) {
        List<Integer> values =
                IntStream.range(firstValue, firstValue + count).boxed().toList();
        KafkaChannels.writeRequest(
                channel, listeners.createProduceRequest(-1, -1, -1, values).setAcks((short) acks));
    }

    private void recreateTopic(boolean partitioned, int quotaBytesPerSecond) {
        StreamConfig config = partitioned ? StreamConfig.DEFAULT.withPartitions(1) : StreamConfig.DEFAULT;
        listeners.awaitResult(listeners.admin.deleteStream(TOPIC));
        listeners.awaitResult(listeners.admin.createStream(TOPIC, config.withQuota(quotaBytesPerSecond), List.of()));
    }

    /** Leaves value 0 waiting in one listener while another stores value 1. */
    private void moveProducerWithBacklog() {
        recreateTopic(true, 0);
        listeners.isolateListener(0);
        sendMetadataAfterValues(0, 1);
        KafkaLoop otherLoop = listeners.loops.get(1);
        EmbeddedChannel otherChannel = KafkaChannels.openChannel(otherLoop, new GroupRequests(otherLoop));
        KafkaChannels.writeRequest(
                otherChannel,
                listeners.createProduceRequest(-1, -1, -1, List.of(1)).setAcks((short) 0));
        listeners.world.runFor(Duration.ofSeconds(1));
        listeners.world.getNetwork().heal();
        listeners.world.runFor(Duration.ofSeconds(60));
        otherChannel.finishAndReleaseAll();
    }
}
