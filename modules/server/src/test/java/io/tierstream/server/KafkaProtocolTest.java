package io.tierstream.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.Admin;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocolserver.netty.LoopbackPorts;
import io.tierstream.testkit.Mutations;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the Kafka port of an unsecured node does with malformed requests, stalled clients and input beyond its limits. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(180)
class KafkaProtocolTest {
    private static final String TOPIC = "t";

    private InProcessCluster cluster;
    private Admin admin;
    private int port;

    @BeforeAll
    void startCluster(@TempDir Path directory) throws IOException {
        port = LoopbackPorts.reserveRange(1);
        cluster = new InProcessCluster(directory, 1);
        cluster.startNode(1, "kafka.port=" + port);
        admin = cluster.connectClient(1).getAdmin();
        admin.createStream(TOPIC, StreamConfig.DEFAULT.withPartitions(2), List.of());
    }

    @AfterAll
    void stopCluster() {
        cluster.close();
    }

    @Test
    void offersTheNewGroupProtocolOnlyToLibrdkafkaAndRefusesIt() throws IOException {
        for (String name : List.of("librdkafka", "confluent-kafka-python", "apache-kafka-java", "kgo")) {
            var versions = (ApiVersionsResponse) exchangeRequest(
                    new ApiVersionsRequestData().setClientSoftwareName(name).setClientSoftwareVersion("1"));
            assertThat(versions.apiVersion(ApiKeys.CONSUMER_GROUP_HEARTBEAT.id) != null)
                    .as(name)
                    .isEqualTo(name.equals("librdkafka") || name.startsWith("confluent"));
        }

        AbstractResponse response = exchangeRequest(new ConsumerGroupHeartbeatRequestData().setGroupId("g"));

        assertThat(response.errorCounts()).containsOnlyKeys(Errors.UNSUPPORTED_VERSION);
    }

    /** Sarama before 1.46 sends this version without negotiating, if it is configured for Kafka 2.5 or later. */
    @Test
    void answersAnOffsetFetchOfVersion7() throws IOException {
        exchangeRequest(createCommit("version-7", TOPIC, 1, 0));
        var header = new RequestHeader(ApiKeys.OFFSET_FETCH, (short) 7, "", 1);
        var request = new OffsetFetchRequestData()
                .setGroupId("version-7")
                .setTopics(null)
                .setRequireStable(true);
        byte[] frame = Utils.toArray(
                RequestUtils.serialize(header.data(), header.headerVersion(), request, header.apiVersion()));

        try (Socket socket = sendFrame(frame.length, frame)) {
            var input = new DataInputStream(socket.getInputStream());
            var response = (OffsetFetchResponseData)
                    AbstractResponse.parseResponse(ByteBuffer.wrap(input.readNBytes(input.readInt())), header)
                            .data();
            assertThat(response.topics())
                    .extracting(OffsetFetchResponseTopic::name)
                    .containsExactly(TOPIC);
        }
    }

    @Test
    void storesACommitOfVersion1() throws IOException {
        DataInputStream response = exchangeVersion1(ApiKeys.OFFSET_COMMIT, body -> {
            body.writeUTF("version-1");
            body.writeInt(-1); // generation
            body.writeUTF(""); // member
            body.writeInt(1);
            body.writeUTF(TOPIC);
            body.writeInt(2);
            for (int partition = 0; partition < 2; partition++) {
                body.writeInt(partition);
                body.writeLong(7 + partition);
                body.writeLong(-1); // timestamp
                body.writeUTF("m" + partition);
            }
        });

        assertThat(response.readInt()).isEqualTo(1);
        assertThat(response.readUTF()).isEqualTo(TOPIC);
        assertThat(response.readInt()).isEqualTo(2);
        for (int partition = 0; partition < 2; partition++) {
            assertThat(response.readInt()).isEqualTo(partition);
            assertThat(response.readShort()).isEqualTo(Errors.NONE.code());
        }
        assertThat(response.available()).isZero();
        try (var consumer = createConsumer("version-1")) {
            for (int partition = 0; partition < 2; partition++) {
                var key = new TopicPartition(TOPIC, partition);
                assertThat(consumer.committed(Set.of(key)).get(key))
                        .extracting(OffsetAndMetadata::offset, OffsetAndMetadata::metadata)
                        .containsExactly(7L + partition, "m" + partition);
            }
        }
    }

    @Test
    void createsATopicWithVersion1() throws IOException {
        RequestBody creation = body -> {
            body.writeInt(1);
            body.writeUTF("version-1");
            body.writeInt(3); // partitions
            body.writeShort(1); // replication factor
            body.writeInt(0); // assignments
            body.writeInt(0); // settings
            body.writeInt(30_000);
            body.writeBoolean(false);
        };

        for (Errors expected : List.of(Errors.NONE, Errors.TOPIC_ALREADY_EXISTS)) {
            DataInputStream response = exchangeVersion1(ApiKeys.CREATE_TOPICS, creation);
            assertThat(response.readInt()).isEqualTo(1);
            assertThat(response.readUTF()).isEqualTo("version-1");
            assertThat(response.readShort()).isEqualTo(expected.code());
        }
        try (var consumer = createConsumer("unused")) {
            assertThat(consumer.partitionsFor("version-1")).hasSize(3);
        }
    }

    @Test
    void answersOrClosesAfterMutatedRequests() throws IOException {
        var random = new Random(1);
        for (ApiMessage request : createSampleRequests()) {
            for (int index = 0; index < 120; index++) {
                byte[] frame = encodeRequest(request);
                Mutations.mutateBytes(frame, random);
                try (Socket socket = sendFrame(frame.length, frame)) {
                    socket.shutdownOutput();
                    ByteBuffer response =
                            ByteBuffer.wrap(socket.getInputStream().readAllBytes());
                    if (response.hasRemaining()) {
                        assertThat(response.getInt()).isEqualTo(response.remaining());
                        assertThat(response.getInt())
                                .as("correlationId")
                                .isEqualTo(ByteBuffer.wrap(frame).getInt(Integer.BYTES));
                    }
                }
            }
            assertThat(exchangeRequest(request).apiKey().id).isEqualTo(request.apiKey());
        }
    }

    @Test
    void closesAfterAFrameBeyondItsLimit() throws IOException {
        byte[] metadata = encodeRequest(new MetadataRequestData());
        byte[] produce = encodeRequest(createProduce(TOPIC, 1));
        assertThat(isAnswered(4 << 20, Arrays.copyOf(metadata, 4 << 20))).isTrue();
        assertThat(isAnswered((4 << 20) + 1, Arrays.copyOf(metadata, (4 << 20) + 1)))
                .isFalse();
        assertThat(isAnswered(16 << 20, Arrays.copyOf(produce, 16 << 20))).isTrue();
        assertThat(isAnswered((16 << 20) + 1, new byte[0])).isFalse();
    }

    @Test
    void storesRecordsWithZeroAcksUntilTheProducerClosesAfterAnError() throws Exception {
        assertRecordsAreStoredAfterAnError(admin, new Socket(InetAddress.getLoopbackAddress(), port));
    }

    /** A reset would discard the records that are still in the two sockets. Closes {@code socket}. */
    static void assertRecordsAreStoredAfterAnError(Admin admin, Socket socket) throws Exception {
        admin.createStream("unacknowledged", StreamConfig.DEFAULT.withPartitions(1), List.of());
        byte[] invalid = encodeRequest(createProduce("missing", 1).setAcks((short) 0));
        byte[] valid = encodeRequest(createProduce("unacknowledged", 3).setAcks((short) 0));
        byte[] acknowledged = encodeRequest(createProduce("unacknowledged", 10));
        try (socket) {
            socket.setSoTimeout(60_000);
            writeFrame(socket, invalid.length, invalid);
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
            writeFrame(socket, acknowledged.length, acknowledged);
            writeFrame(socket, valid.length, valid);
        }

        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
        while (admin.describeStream("unacknowledged").eventCount() == 0 && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(20);
        }
        assertThat(admin.describeStream("unacknowledged").eventCount()).isEqualTo(3);
    }

    /** As in Kafka, the last entry counts. */
    @Test
    void answersOnceForAPartitionThatAFetchListsTwice() throws IOException {
        admin.createStream("twice", StreamConfig.DEFAULT.withPartitions(1), List.of());
        assertThat(exchangeRequest(createProduce("twice", 3)).errorCounts()).containsOnlyKeys(Errors.NONE);
        FetchRequestData fetch = createFetch("twice").setMaxWaitMs(30_000);
        FetchPartition partition = fetch.topics().getFirst().partitions().getFirst();
        fetch.topics().getFirst().setPartitions(List.of(partition.duplicate().setFetchOffset(2), partition));

        var response = (FetchResponse) exchangeRequest(fetch);

        assertThat(response.data().responses().getFirst().partitions())
                .singleElement()
                .satisfies(data -> assertThat(FetchResponse.recordsOrFail(data).records())
                        .extracting(record -> record.offset())
                        .containsExactly(0L, 1L, 2L));
    }

    /** Together, the slices that the stalled consumers ask for exceed the heap. */
    @Test
    void servesAConsumerBehindManyThatNeverRead() throws IOException {
        int recordCount = 200_000;
        admin.createStream("stalled", StreamConfig.DEFAULT.withPartitions(1), List.of());
        assertThat(exchangeRequest(createProduce("stalled", recordCount)).errorCounts())
                .containsOnlyKeys(Errors.NONE);
        admin.flushStream("stalled");
        byte[] fetch = encodeRequest(createFetch("stalled"));
        try (var sockets = new ResourceStack();
                var consumer = createConsumer("reader")) {
            for (int index = 0; index < 300; index++) {
                sockets.addResource(sendFrame(fetch.length, fetch));
            }
            consumer.assign(List.of(new TopicPartition("stalled", 0)));
            consumer.seekToBeginning(List.of());
            long nextOffset = 0;
            while (nextOffset < recordCount) {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    assertThat(record.offset()).isEqualTo(nextOffset++);
                }
            }
        }
    }

    @Test
    void refusesNewGroupsAtTheLimitAndServesExistingGroupsAndProducers() throws Exception {
        var offsets = Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(1));
        admin.createStream("wide", StreamConfig.DEFAULT.withPartitions(256), List.of());
        admin.createStream("keyed", StreamConfig.DEFAULT, List.of());
        try (var existing = createConsumer("existing");
                var refused = createConsumer("refused-" + "x".repeat(200));
                var producer = new KafkaProducer<>(
                        Map.of("bootstrap.servers", "127.0.0.1:" + port),
                        new StringSerializer(),
                        new StringSerializer())) {
            existing.commitSync(offsets);
            List<String> fillerIds = new ArrayList<>();
            for (int[] size : new int[][] {{256, 4096}, {16, 4096}, {1, 2048}, {1, 0}}) {
                do {
                    fillerIds.add("filler-" + fillerIds.size());
                } while (exchangeRequest(
                                createCommit(fillerIds.getLast(), size[0] > 1 ? "wide" : TOPIC, size[0], size[1]))
                        .errorCounts()
                        .containsKey(Errors.NONE));
            }
            assertThatThrownBy(() -> refused.commitSync(offsets)).hasMessageContaining("reached its maximum size");

            existing.subscribe(List.of(TOPIC));
            while (existing.assignment().isEmpty()) {
                existing.poll(Duration.ofMillis(100));
            }
            existing.commitSync(Map.of(new TopicPartition(TOPIC, 1), new OffsetAndMetadata(1)));
            producer.send(new ProducerRecord<>("keyed", "key", "value")).get();

            exchangeRequest(new DeleteGroupsRequestData().setGroupsNames(fillerIds));
            refused.commitSync(offsets);
            int firstStreamEpoch = (1 << 30) + 1;
            assertThat(refused.committed(offsets.keySet()))
                    .isEqualTo(Map.of(
                            new TopicPartition(TOPIC, 0), new OffsetAndMetadata(1, Optional.of(firstStreamEpoch), "")));
        }
    }

    private static List<ApiMessage> createSampleRequests() {
        var join = new JoinGroupRequestData()
                .setGroupId("g")
                .setSessionTimeoutMs(1000)
                .setProtocolType("consumer");
        join.protocols().add(new JoinGroupRequestProtocol().setName("range"));
        var creation = new CreateTopicsRequestData().setValidateOnly(true);
        creation.topics().add(new CreatableTopic().setName("new").setNumPartitions(1));
        return List.of(
                createProduce(TOPIC, 2),
                createFetch(TOPIC),
                createCommit("g", TOPIC, 2, 1),
                join,
                creation,
                new SyncGroupRequestData().setGroupId("g").setMemberId("m"),
                new OffsetFetchRequestData().setGroupId("g").setTopics(null),
                new DescribeGroupsRequestData().setGroups(List.of("g")),
                new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(TOPIC))),
                new ListOffsetsRequestData()
                        .setTopics(List.of(new ListOffsetsTopic()
                                .setName(TOPIC)
                                .setPartitions(List.of(new ListOffsetsPartition())))));
    }

    static ProduceRequestData createProduce(String topic, int recordCount) {
        var records = new SimpleRecord[recordCount];
        Arrays.fill(records, new SimpleRecord(0, new byte[1], new byte[1]));
        var request = new ProduceRequestData().setAcks((short) -1);
        request.topicData()
                .add(new TopicProduceData()
                        .setName(topic)
                        .setPartitionData(List.of(new PartitionProduceData()
                                .setRecords(MemoryRecords.withRecords(Compression.NONE, records)))));
        return request;
    }

    private static FetchRequestData createFetch(String topic) {
        return new FetchRequestData()
                .setMinBytes(1)
                .setMaxWaitMs(500)
                .setTopics(List.of(new FetchTopic()
                        .setTopic(topic)
                        .setPartitions(List.of(new FetchPartition().setPartitionMaxBytes(1 << 20)))));
    }

    private static OffsetCommitRequestData createCommit(
            String groupId, String topic, int partitionCount, int metadataLength) {
        List<OffsetCommitRequestPartition> partitions = IntStream.range(0, partitionCount)
                .mapToObj(index -> new OffsetCommitRequestPartition()
                        .setPartitionIndex(index)
                        .setCommittedMetadata("x".repeat(metadataLength)))
                .toList();
        return new OffsetCommitRequestData()
                .setGroupId(groupId)
                .setTopics(List.of(new OffsetCommitRequestTopic().setName(topic).setPartitions(partitions)));
    }

    private KafkaConsumer<String, String> createConsumer(String groupId) {
        return new KafkaConsumer<>(
                Map.of("bootstrap.servers", "127.0.0.1:" + port, "group.id", groupId, "enable.auto.commit", false),
                new StringDeserializer(),
                new StringDeserializer());
    }

    static RequestHeader createHeader(ApiMessage request) {
        ApiKeys api = ApiKeys.forId(request.apiKey());
        return new RequestHeader(
                api,
                (short)
                        (api == ApiKeys.DELETE_GROUPS
                                        || api == ApiKeys.CONSUMER_GROUP_HEARTBEAT
                                        || api == ApiKeys.SASL_AUTHENTICATE
                                ? 1
                                : api == ApiKeys.FETCH ? 5 : 3),
                "",
                1);
    }

    static byte[] encodeRequest(ApiMessage request) {
        RequestHeader header = createHeader(request);
        return Utils.toArray(
                RequestUtils.serialize(header.data(), header.headerVersion(), request, header.apiVersion()));
    }

    private AbstractResponse exchangeRequest(ApiMessage request) throws IOException {
        byte[] frame = encodeRequest(request);
        try (Socket socket = sendFrame(frame.length, frame)) {
            var input = new DataInputStream(socket.getInputStream());
            return AbstractResponse.parseResponse(
                    ByteBuffer.wrap(input.readNBytes(input.readInt())), createHeader(request));
        }
    }

    private interface RequestBody {
        void writeTo(DataOutputStream output) throws IOException;
    }

    /** Returns the body of the response. Kafka's library cannot encode these versions. */
    private DataInputStream exchangeVersion1(ApiKeys api, RequestBody body) throws IOException {
        var frame = new ByteArrayOutputStream();
        var output = new DataOutputStream(frame);
        output.writeShort(api.id);
        output.writeShort(1);
        output.writeInt(42);
        output.writeUTF("client");
        body.writeTo(output);
        try (Socket socket = sendFrame(frame.size(), frame.toByteArray())) {
            var input = new DataInputStream(socket.getInputStream());
            var response = new DataInputStream(new ByteArrayInputStream(input.readNBytes(input.readInt())));
            assertThat(response.readInt()).as("correlationId").isEqualTo(42);
            return response;
        }
    }

    private boolean isAnswered(int length, byte[] frame) throws IOException {
        try (Socket socket = sendFrame(length, frame)) {
            return socket.getInputStream().read() >= 0;
        }
    }

    private Socket sendFrame(int length, byte[] frame) throws IOException {
        var socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(60_000);
        writeFrame(socket, length, frame);
        return socket;
    }

    static void writeFrame(Socket socket, int length, byte[] frame) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES + frame.length)
                        .putInt(length)
                        .put(frame)
                        .array());
    }
}
