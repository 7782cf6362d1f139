package io.tierstream.cli;

import static io.tierstream.cli.KafkaClients.pollRecords;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.tuple;

import io.tierstream.client.EventWriter;
import io.tierstream.client.WriterOptions;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamConfig;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The features of the Kafka listener, with stock clients on a healthy cluster. */
class KafkaIT {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(3, Map.of());

    private final KafkaClients kafka = KafkaClients.of(CLUSTER);

    @Test
    void keepsEveryFieldAndOffsetAcrossCodecsAMoveAndTiering() throws Exception {
        CLUSTER.getCommands().runCommand("stream create fields --routing partitioned --partitions 3");
        List<ProducerRecord<String, String>> sent = new ArrayList<>();
        for (String codec : List.of("none", "gzip", "snappy", "lz4", "zstd")) {
            try (var producer = kafka.createProducer(Map.of("compression.type", codec))) {
                for (String key : Arrays.asList(null, "", codec)) {
                    var record = new ProducerRecord<>(
                            "fields",
                            0,
                            1000L * (sent.size() + 1),
                            key,
                            key == null ? codec : key.isEmpty() ? null : "");
                    record.headers().add("größe", codec.getBytes(UTF_8)).add("absent", null);
                    assertThat(producer.send(record).get().offset()).isEqualTo(sent.size());
                    sent.add(record);
                }
            }
            if (codec.equals("gzip")) {
                CLUSTER.getCommands().runCommand("stream move fields --partition 0");
            } else if (codec.equals("snappy")) {
                CLUSTER.getClient().getAdmin().flushStream("fields");
            }
        }

        List<ConsumerRecord<String, String>> received = kafka.readTopic("fields", 1);
        assertThat(received)
                .extracting(record ->
                        tuple(record.offset(), record.key(), record.value(), record.timestamp(), record.headers()))
                .isEqualTo(sent.stream()
                        .map(record -> tuple(
                                (long) sent.indexOf(record),
                                record.key(),
                                record.value(),
                                record.timestamp(),
                                record.headers()))
                        .toList());
        try (var consumer = kafka.createConsumer(Map.of("auto.offset.reset", "none"))) {
            var partition = new TopicPartition("fields", 0);
            for (long offset : List.of(0L, 7L, 14L)) {
                assertThat(consumer.offsetsForTimes(Map.of(partition, 1000 * offset + 1))
                                .get(partition)
                                .offset())
                        .isEqualTo(offset);
            }
            assertThat(consumer.offsetsForTimes(Map.of(partition, 15_001L)).get(partition))
                    .isNull();
            consumer.assign(List.of(partition));
            for (long offset : List.of(13L, 4L, 6L)) {
                consumer.seek(partition, offset);
                assertThat(pollRecords(consumer, 15 - offset).getFirst().offset())
                        .isEqualTo(offset);
            }
            consumer.seek(partition, 16);
            assertThatThrownBy(() -> pollRecords(consumer, 1)).isInstanceOf(OffsetOutOfRangeException.class);
        }
    }

    @Test
    void findsATimestampThatIsFarAheadOfItsAppendTime() throws Exception {
        CLUSTER.getCommands().runCommand("stream create forecasts --routing partitioned --partitions 1");
        long nowMillis = System.currentTimeMillis();
        long futureMillis = nowMillis + Duration.ofDays(1).toMillis();
        try (var producer = kafka.createProducer(Map.of())) {
            for (long timestamp : List.of(nowMillis, futureMillis, nowMillis)) {
                producer.send(new ProducerRecord<>("forecasts", 0, timestamp, "key", "value"))
                        .get();
            }
        }
        CLUSTER.getClient().getAdmin().movePartitions("forecasts", List.of(0));

        try (var consumer = kafka.createConsumer(Map.of())) {
            var partition = new TopicPartition("forecasts", 0);
            assertThat(consumer.offsetsForTimes(Map.of(partition, futureMillis - 60_000)))
                    .containsEntry(partition, new OffsetAndTimestamp(1, futureMillis));
        }
    }

    @Test
    void nativeJavaAndLibrdkafkaWritersAgreeOnPartitions() throws Exception {
        createTopic("agreed", 7);
        List<String> keys = IntStream.range(0, 200)
                .mapToObj(index -> "é".repeat(index % 4) + index)
                .toList();
        try (var producer = kafka.createProducer(Map.of("acks", "0"));
                EventWriter writer = CLUSTER.getClient().createWriter("agreed", WriterOptions.DEFAULT)) {
            for (String key : keys) {
                producer.send(new ProducerRecord<>("agreed", key, "java"));
                writer.append(key.getBytes(UTF_8), "native".getBytes(UTF_8));
            }
        }
        Path input = Files.write(
                CLUSTER.getWorkingDirectory().resolve("agreed"),
                keys.stream().map(key -> key + ":kcat").toList());
        CommandRunner.waitForResult(
                        kafka.createKcat("-P -t agreed -K : -z zstd -X partitioner=murmur2_random -l " + input)
                                .start())
                .assertStatus(0);
        KafkaClients.waitUntil(
                "the records with acks=0",
                () -> CLUSTER.getClient().getAdmin().describeStream("agreed").eventCount() == 600);

        assertThat(kafka.readTopic("agreed", 7).stream()
                        .map(record -> record.key() + " " + record.partition())
                        .distinct())
                .hasSameSizeAs(keys);
        assertThat(KafkaClients.readStream(CLUSTER.getClient(), "agreed")).hasSize(600);
        assertThat(CommandRunner.waitForResult(
                                kafka.createKcat("-C -t agreed -e -q").start())
                        .assertStatus(0)
                        .getLines())
                .hasSize(600);
        assertThat(CLUSTER.getCommands().runCommand("read agreed --key 4").getLines())
                .containsExactlyInAnyOrder("java", "native", "kcat");
    }

    @ParameterizedTest
    @CsvSource({"PARTITIONED", "ORDERED", "HASHED"})
    void storesABatchOnceWhenItsRetryReachesAnotherNode(Routing routing) {
        String topic = "retried-" + routing;
        boolean partitioned = routing == Routing.PARTITIONED;
        var admin = CLUSTER.getClient().getAdmin();
        admin.createStream(
                topic,
                partitioned
                        ? StreamConfig.DEFAULT.withPartitions(1)
                        : new StreamConfig(routing, 4_000_000, 0, Priority.NORMAL),
                List.of());
        List<RawKafkaClient> nodes = kafka.listNodes();
        long producerId = nodes.getFirst().initProducerId();

        assertError(nodes.get(1).produceOnce(topic, producerId, 0, 3, 3), Errors.REQUEST_TIMED_OUT);
        assertStored(nodes.get(0).produce(topic, producerId, 0, 0, 3), partitioned ? 0 : -1);
        assertStored(nodes.get(0).produce(topic, nodes.get(1).initProducerId(), 0, 0, 1), partitioned ? 3 : -1);
        assertStored(nodes.get(1).produce(topic, producerId, 0, 3, 3), partitioned ? 4 : -1);
        if (partitioned) {
            admin.movePartitions(topic, List.of(0));
        } else {
            admin.scaleStream(topic, List.of(Bytes.ofUtf8("4")), List.of());
        }
        for (RawKafkaClient node : nodes) {
            assertStored(node.produce(topic, producerId, 0, 0, 3), partitioned ? 0 : -1);
            assertStored(node.produce(topic, producerId, 0, 3, 3), partitioned ? 4 : -1);
            assertError(node.produceOnce(topic, producerId, 0, 7, 1), Errors.REQUEST_TIMED_OUT);
        }
        assertStored(nodes.get(2).produce(topic, producerId, 1, 0, 1), partitioned ? 7 : -1);
        assertError(nodes.get(0).produce(topic, producerId, 0, 6, 1), Errors.INVALID_PRODUCER_EPOCH);

        assertThat(KafkaClients.readStream(CLUSTER.getClient(), topic))
                .extracting(event -> new String(event.value(), UTF_8))
                .containsExactlyInAnyOrder("0", "1", "2", "0", "3", "4", "5", "0");
    }

    /** The new stream has no state of the producer, as after its expiry. */
    @ParameterizedTest
    @CsvSource({"true", "false"})
    void librdkafkaContinuesAfterItsSequenceIsForgotten(boolean partitioned) throws Exception {
        String topic = "forgotten-" + partitioned;
        StreamConfig config = partitioned ? StreamConfig.DEFAULT.withPartitions(1) : StreamConfig.DEFAULT;
        var streams = CLUSTER.getClient().getAdmin();
        streams.createStream(topic, config, List.of());
        Process producer = kafka.createKcat("-P -p 0 -X enable.idempotence=true -t " + topic)
                .start();
        String longValue = "x".repeat(1 << 16); // Fills kcat's input buffer, so that it sends the first line.
        try (var input = new PrintStream(producer.getOutputStream(), true, UTF_8)) {
            input.print("first\n" + longValue);
            KafkaClients.waitUntil(
                    "the first record", () -> streams.describeStream(topic).eventCount() == 1);
            streams.flushStream(topic);
            streams.deleteStream(topic);
            streams.createStream(topic, config, List.of());
            input.print("\nlast\n");
        }
        CommandRunner.waitForResult(producer).assertStatus(0);

        assertThat(KafkaClients.readStream(CLUSTER.getClient(), topic))
                .extracting(event -> new String(event.value(), UTF_8))
                .doesNotHaveDuplicates()
                .endsWith(longValue, "last");
    }

    @Test
    void managesGroupsAndTheirOffsets() throws Exception {
        createTopic("grouped", 1);
        var partition = new TopicPartition("grouped", 0);
        Map<String, Object> settings =
                Map.of("group.id", "readers", "auto.offset.reset", "earliest", "enable.auto.commit", false);
        try (var producer = kafka.createProducer(Map.of());
                Admin admin = kafka.createAdmin()) {
            IntStream.range(0, 10).forEach(index -> producer.send(new ProducerRecord<>("grouped", "value")));
            try (var consumer = kafka.createConsumer(settings)) {
                consumer.subscribe(List.of("grouped"));
                pollRecords(consumer, 10);
                consumer.commitSync(Map.of(partition, new OffsetAndMetadata(6, "note")));
                var description = admin.describeConsumerGroups(List.of("readers"))
                        .all()
                        .get()
                        .get("readers");
                assertThat(description.groupState()).isEqualTo(GroupState.STABLE);
                assertThat(CLUSTER.getCommands()
                                .runCommand("group list grouped")
                                .getLines())
                        .anyMatch(line -> line.matches("readers +1 +4"));
                for (String command :
                        List.of("group reset grouped readers --to start", "group delete grouped readers")) {
                    assertThat(CLUSTER.getCommands().runFailingCommand(2, command))
                            .contains("is a Kafka group");
                }
                assertThat(CLUSTER.getCommands()
                                .runCommand("group describe grouped readers --json")
                                .parseJson()
                                .get("partitions"))
                        .hasToString(
                                "[{\"committed_offset\":6,\"end_offset\":10,\"lag_event_count\":4,\"partition\":0}]");
                assertThat(description.members())
                        .flatExtracting(member -> member.assignment().topicPartitions())
                        .containsExactly(partition);
                assertThatThrownBy(
                                admin.deleteConsumerGroups(List.of("readers")).all()::get)
                        .hasCauseInstanceOf(GroupNotEmptyException.class);
                assertThatThrownBy(
                                admin.alterConsumerGroupOffsets("readers", Map.of(partition, new OffsetAndMetadata(0)))
                                        .all()::get)
                        .hasCauseInstanceOf(UnknownMemberIdException.class);
            }
            assertThat(admin.listConsumerGroupOffsets("readers")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .isEqualTo(Map.of(partition, new OffsetAndMetadata(6, "note")));
            try (var consumer = kafka.createConsumer(settings)) {
                consumer.subscribe(List.of("grouped"));
                assertThat(pollRecords(consumer, 4).getFirst().offset()).isEqualTo(6);
            }
            assertThat(admin.listGroups().all().get())
                    .extracting(GroupListing::groupId)
                    .contains("readers");
            admin.deleteConsumerGroups(List.of("readers")).all().get();
            assertThat(admin.listGroups().all().get())
                    .extracting(GroupListing::groupId)
                    .doesNotContain("readers");
            assertThat(admin.listConsumerGroupOffsets("readers")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .isEmpty();
        }
    }

    @Test
    void keepsOffsetsAfterATruncationAndForgetsThemAfterADeletion() throws Exception {
        createTopic("expiring", 3);
        var partition = new TopicPartition("expiring", 0);
        var streams = CLUSTER.getClient().getAdmin();
        try (var producer = kafka.createProducer(Map.of());
                var consumer = kafka.createConsumer(
                        Map.of("group.id", "late", "auto.offset.reset", "none", "enable.auto.commit", false));
                Admin admin = kafka.createAdmin()) {
            for (int index = 0; index < 6; index++) {
                producer.send(new ProducerRecord<>("expiring", 0, "key", "old")).get();
                if (index == 1) {
                    streams.movePartitions("expiring", List.of(0));
                }
            }
            streams.flushStream("expiring");
            long startMicros = KafkaClients.readStream(CLUSTER.getClient(), "expiring")
                    .get(4)
                    .appendTimeMicros();
            streams.truncateStream("expiring", Instant.EPOCH.plusNanos(startMicros * 1000));

            assertThat(kafka.readTopic("expiring", 1))
                    .extracting(ConsumerRecord::offset)
                    .containsExactly(4L, 5L);
            consumer.assign(List.of(partition));
            for (long offset : List.of(0L, 3L)) {
                consumer.seek(partition, offset);
                assertThatThrownBy(() -> pollRecords(consumer, 1)).isInstanceOf(OffsetOutOfRangeException.class);
            }
            consumer.commitSync(Map.of(partition, new OffsetAndMetadata(5)));

            admin.deleteTopics(List.of("expiring")).all().get();
            assertThat(admin.listTopics().names().get()).doesNotContain("expiring");
            createTopic("expiring", 2);
            assertThat(producer.send(new ProducerRecord<>("expiring", 0, "key", "new"))
                            .get()
                            .offset())
                    .isZero();
            assertThat(admin.listConsumerGroupOffsets("late")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .isEmpty();
            assertThat(kafka.readTopic("expiring", 1))
                    .extracting(ConsumerRecord::value)
                    .containsExactly("new");
        }
    }

    /** The position comes from a record, or from the group's offset. The reset policy is the default, {@code latest}. */
    @ParameterizedTest
    @CsvSource({"0", "2"})
    void readsARecreatedTopicFromItsStart(long startOffset) throws Exception {
        String topic = "recreated-" + startOffset;
        var partition = new TopicPartition(topic, 0);
        createTopic(topic, 1);
        produceValues(topic, List.of("old-0", "old-1"));
        try (var consumer = kafka.createConsumer(Map.of("group.id", topic, "enable.auto.commit", false))) {
            consumer.assign(List.of(partition));
            consumer.commitSync(Map.of(partition, new OffsetAndMetadata(startOffset)));
            pollRecords(consumer, 2 - startOffset);
            assertThat(consumer.position(partition)).isEqualTo(2);

            CLUSTER.getClient().getAdmin().deleteStream(topic);
            createTopic(topic, 1);
            produceValues(topic, List.of("new-0", "new-1", "new-2"));

            // A node whose controller is slow stores the commit for the deleted topic.
            KafkaClients.waitUntil(
                    "the refusal of the old position",
                    () -> String.valueOf(catchThrowable(consumer::commitSync))
                            .contains(Errors.FENCED_LEADER_EPOCH.message()));
            assertThat(pollRecords(consumer, 1).getFirst().value()).isEqualTo("new-0");
            consumer.commitSync();
        }
    }

    /** The member restarts within its session timeout, with a further topic in its subscription, or after that topic's creation. */
    @ParameterizedTest
    @CsvSource({"false", "true"})
    void restartedStaticMemberReceivesAFurtherTopic(boolean subscribedEarlier) throws Exception {
        String first = "static-first-" + subscribedEarlier;
        String second = "static-second-" + subscribedEarlier;
        Map<String, Object> settings =
                Map.of("group.id", first, "group.instance.id", "instance", "auto.offset.reset", "earliest");
        createTopic(first, 1);
        produceValues(first, List.of("first"));
        try (var consumer = kafka.createConsumer(settings)) {
            consumer.subscribe(subscribedEarlier ? List.of(first, second) : List.of(first));
            pollRecords(consumer, 1);
        }
        createTopic(second, 1);
        produceValues(second, List.of("second"));

        try (var consumer = kafka.createConsumer(settings)) {
            consumer.subscribe(List.of(first, second));
            assertThat(pollRecords(consumer, 1))
                    .extracting(ConsumerRecord::value)
                    .containsExactly("second");
        }
    }

    @Test
    void acceptsAnOffsetWithTheLeaderEpochOfAnotherBroker() throws Exception {
        var partition = new TopicPartition("migrated", 0);
        createTopic("migrated", 1);
        produceValues("migrated", List.of("first", "second"));
        try (var consumer = kafka.createConsumer(Map.of("group.id", "migrated", "auto.offset.reset", "none"))) {
            var offset = new OffsetAndMetadata(1, Optional.of(7), "");
            consumer.assign(List.of(partition));
            consumer.commitSync(Map.of(partition, offset));
            consumer.seek(partition, offset);

            assertThat(pollRecords(consumer, 1).getFirst().value()).isEqualTo("second");
        }
    }

    private void produceValues(String topic, List<String> values) throws Exception {
        try (var producer = kafka.createProducer(Map.of())) {
            for (String value : values) {
                producer.send(new ProducerRecord<>(topic, value)).get();
            }
        }
    }

    @Test
    void waitsWhileTheBucketIsUnreachable() throws Exception {
        createTopic("cold", 1);
        var partition = new TopicPartition("cold", 0);
        try (var producer = kafka.createProducer(Map.of());
                var consumer = kafka.createConsumer(Map.of("auto.offset.reset", "none"))) {
            producer.send(new ProducerRecord<>("cold", "tiered")).get();
            CLUSTER.getClient().getAdmin().flushStream("cold");
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            CLUSTER.getCluster().getObjectStore().kill();
            try {
                producer.send(new ProducerRecord<>("cold", "recent")).get();
                assertThat(consumer.poll(Duration.ofSeconds(3))).isEmpty();
            } finally {
                CLUSTER.getCluster().start();
            }
            assertThat(pollRecords(consumer, 2))
                    .extracting(ConsumerRecord::value)
                    .containsExactly("tiered", "recent");
        }
    }

    @Test
    void refusesWhatItDoesNotSupport() throws Exception {
        createTopic("strict", 1);
        CLUSTER.getClient().getAdmin().createStream("keyed", StreamConfig.DEFAULT, List.of());
        try (Admin admin = kafka.createAdmin();
                var transactional = kafka.createProducer(Map.of("transactional.id", "transaction"));
                var producer = kafka.createProducer(Map.of());
                var consumer = kafka.createConsumer(Map.of())) {
            var stamped =
                    new NewTopic("stamped", 1, (short) 3).configs(Map.of("message.timestamp.type", "LogAppendTime"));
            assertThatThrownBy(admin.createTopics(List.of(stamped)).all()::get)
                    .hasMessageContaining("message.timestamp.type=LogAppendTime is not supported");
            assertThatThrownBy(() -> createTopic("strict", 1)).hasCauseInstanceOf(TopicExistsException.class);
            assertThatThrownBy(() -> createTopic("wide", 10_001))
                    .hasMessageContaining("partitions=10001 is outside the range [1, 10000]");
            assertThat(admin.listTopics().names().get())
                    .contains("strict", "keyed")
                    .doesNotContain("stamped");
            assertThatThrownBy(transactional::initTransactions)
                    .hasStackTraceContaining("does not support transactions");
            assertThatThrownBy(producer.send(new ProducerRecord<>("strict", "k".repeat(1025), ""))::get)
                    .hasMessageContaining("key length=1025");
            assertThat(producer.send(new ProducerRecord<>("strict", "key", ""))
                            .get()
                            .offset())
                    .isZero();
            assertThatThrownBy(() -> consumer.partitionsFor("a b")).isInstanceOf(InvalidTopicException.class);
            consumer.assign(List.of(new TopicPartition("keyed", 0)));
            assertThat(consumer.endOffsets(consumer.assignment())).containsValue(0L);
        }
        Process kcat = kafka.createKcat("-P -t strict -X transactional.id=transaction")
                .redirectErrorStream(true)
                .start();
        kcat.getOutputStream().close();
        assertThat(new String(kcat.getInputStream().readAllBytes(), UTF_8))
                .contains("does not support transactions")
                .doesNotContainIgnoringCase("timed out");
        assertThat(CLUSTER.getCommands().runFailingCommand(2, "stream scale strict --split-at a"))
                .contains("neither splits nor merges");
    }

    @Test
    void survivesMalformedRequests() throws Exception {
        createTopic("malformed", 1);
        RawKafkaClient node = kafka.listNodes().getFirst();
        assertThat(node.sendFrame(Integer.MAX_VALUE, new byte[0])).isNull();
        assertThat(node.sendFrame(-1, new byte[0])).isNull();
        assertThat(node.sendFrame(12, new byte[] {0, 3, 0, 8, 0, 0, 0, 1, 0, 0, 127, 127}))
                .isNull();

        MemoryRecords damaged = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[100]));
        damaged.buffer().put(damaged.sizeInBytes() - 5, (byte) 1);
        assertError(node.produce("malformed", damaged), Errors.CORRUPT_MESSAGE);
        var large = new SimpleRecord(new byte[5 << 20]);
        assertError(
                node.produce(
                        "malformed",
                        MemoryRecords.withRecords(Compression.zstd().build(), large, large)),
                Errors.MESSAGE_TOO_LARGE);
        assertError(node.produce("absent", damaged), Errors.UNKNOWN_TOPIC_OR_PARTITION);
        assertStored(node.produce("malformed", MemoryRecords.withRecords(Compression.NONE, large)), 0);
        assertThat(kafka.readTopic("malformed", 1).getFirst().serializedValueSize())
                .isEqualTo(5 << 20);
    }

    private void createTopic(String name, int partitionCount) throws Exception {
        try (Admin admin = kafka.createAdmin()) {
            admin.createTopics(List.of(new NewTopic(name, partitionCount, (short) 3)))
                    .all()
                    .get();
        }
    }

    private static void assertStored(PartitionProduceResponse response, long expectedOffset) {
        assertError(response, Errors.NONE);
        assertThat(response.baseOffset()).isEqualTo(expectedOffset);
    }

    private static void assertError(PartitionProduceResponse response, Errors expectedError) {
        assertThat(Errors.forCode(response.errorCode()))
                .as(response.errorMessage())
                .isEqualTo(expectedError);
    }
}
