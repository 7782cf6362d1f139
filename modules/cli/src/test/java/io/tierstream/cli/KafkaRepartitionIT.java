package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.Admin;
import io.tierstream.client.EventWriter;
import io.tierstream.client.StreamDescription;
import io.tierstream.client.StreamUpdate;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.TopicOptions;
import io.tierstream.testkit.ExpectedFailure;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Kafka consumers of an ordered stream that got a second partition after its first events. */
class KafkaRepartitionIT {
    private static final Instant EVENT_TIME = Instant.parse("2024-01-01T00:00:00Z");

    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(3, Map.of());

    private final KafkaClients kafka = KafkaClients.of(CLUSTER);

    @Test
    void groupWithTheDefaultResetPolicyGetsItsUnreadEvents() throws Exception {
        assertThat(consumeAfterRepartition("latest")).contains("eu/1", "us/1");
    }

    @Test
    void groupThatResetsToTheEarliestOffsetGetsItsUnreadEvents() throws Exception {
        assertThat(consumeAfterRepartition("earliest")).contains("eu/1", "us/1");
    }

    @Test
    void searchAfterATimeoutFindsAnEventThatWasAcknowledgedBeforeIt() throws Exception {
        CLUSTER.getClient().getAdmin().createStream("searched");
        appendEvent("searched", "us/1", EVENT_TIME);
        CLUSTER.getClient().getAdmin().flushStream("searched");
        CLUSTER.getCommands().runCommand("stream update searched --topic-boundary us/");
        CLUSTER.getCluster().stop(); // Empties the caches.
        CLUSTER.getCluster().start();
        var partition = new TopicPartition("searched", 0);
        Map<TopicPartition, Long> query = Map.of(partition, EVENT_TIME.toEpochMilli());
        try (var consumer = kafka.createConsumer(Map.of())) {
            CLUSTER.getCluster().getObjectStore().pause();
            try {
                assertThatThrownBy(() -> consumer.offsetsForTimes(query, Duration.ofSeconds(10)))
                        .isInstanceOf(TimeoutException.class);
                appendEvent("searched", "eu/1", EVENT_TIME);
                Thread.sleep(TokenContext.REQUEST_TIMEOUT);
            } finally {
                CLUSTER.getCluster().getObjectStore().resume();
            }

            assertThat(consumer.offsetsForTimes(query).get(partition))
                    .as("the offset of the acknowledged event")
                    .isNotNull();
        }
    }

    @Test
    void groupReadsOneRegionAsATopic() throws Exception {
        CLUSTER.getCommands()
                .runCommand("stream create fleet --topic-boundary eu/ --topic-boundary eu/5 --topic-boundary us/");
        for (String key : List.of("ap/1", "eu/1", "eu/7", "in/1", "us/1")) {
            appendEvent("fleet", key, EVENT_TIME);
        }
        CLUSTER.getCommands().runCommand("stream update fleet --prefix-topic fleet.eu=eu/");
        Map<String, Object> settings = Map.of("group.id", "europe", "auto.offset.reset", "earliest");
        try (var consumer = kafka.createConsumer(settings)) {
            consumer.subscribe(Pattern.compile("fleet\\..*"));
            assertThat(KafkaClients.pollRecords(consumer, 2))
                    .map(record -> record.topic() + ":" + record.partition() + ":" + record.key())
                    .containsExactlyInAnyOrder("fleet.eu:0:eu/1", "fleet.eu:1:eu/7");
            consumer.commitSync();
        }
        appendEvent("fleet", "eu/2", EVENT_TIME);
        assertThat(CLUSTER.getCommands()
                        .runCommand("group describe fleet.eu europe")
                        .getLines())
                .anyMatch(line -> line.matches(" *0 +1 +2 +1 *"));
        try (var consumer = kafka.createConsumer(settings)) {
            consumer.subscribe(List.of("fleet.eu"));
            assertThat(KafkaClients.pollRecords(consumer, 1))
                    .map(record -> record.key())
                    .containsExactly("eu/2");
        }
        try (var producer = kafka.createProducer(Map.of());
                var admin = kafka.createAdmin()) {
            assertThatThrownBy(() -> producer.send(new ProducerRecord<>("fleet.eu", "eu/3", ""))
                            .get())
                    .hasCauseInstanceOf(InvalidTopicException.class);
            assertThatThrownBy(
                            () -> admin.deleteTopics(List.of("fleet.eu")).all().get())
                    .hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
        }
        assertThat(KafkaClients.readStream(CLUSTER.getClient(), "fleet")).hasSize(6);
    }

    @Test
    void partitionsChangeOnlyAfterTheKafkaClientsHaveStopped() throws Exception {
        CLUSTER.getCommands().runCommand("stream create used --prefix-topic used.eu=eu/");
        StreamDescription before = CLUSTER.getClient().getAdmin().describeStream("used");
        try (var producer = kafka.createProducer(Map.of())) {
            producer.send(new ProducerRecord<>("used", "eu/1", "")).get();
            assertThat(CLUSTER.getCommands().runFailingCommand(2, "stream update used --topic-boundary us/"))
                    .contains(
                            "producer connections: 1", "Stop its Kafka producers", "--delete-offsets", "--to-datetime");
        }
        try (var consumer = kafka.createConsumer(Map.of("auto.offset.reset", "earliest"))) {
            consumer.assign(List.of(new TopicPartition("used.eu", 0)));
            KafkaClients.pollRecords(consumer, 1);
            assertThatThrownBy(() -> addPartition("used")).hasMessageContaining("consumer connections: 1");
        }
        try (var member = kafka.createConsumer(Map.of("group.id", "paused", "enable.auto.commit", false))) {
            member.subscribe(List.of("used"));
            KafkaClients.waitUntil("the assignment", () -> {
                member.poll(Duration.ofMillis(100));
                return !member.assignment().isEmpty();
            });
            assertThatThrownBy(() -> addPartition("used")).hasMessageContaining("group members: 1");
        }
        StreamDescription after = CLUSTER.getClient().getAdmin().describeStream("used");
        assertThat(after.stream()).isEqualTo(before.stream());
        assertThat(after.activeSegments()).isEqualTo(before.activeSegments());

        assertThat(addPartition("used").stream().countPartitions()).isEqualTo(2);
    }

    @Test
    @ExpectedFailure(bug = "idle-producer-keeps-partition-count", message = "Expecting code to raise a throwable")
    void producerThatHasOnlyFetchedThePartitionsRefusesTheirChange() {
        CLUSTER.getClient().getAdmin().createStream("idle");
        try (var producer = kafka.createProducer(Map.of())) {
            assertThat(producer.partitionsFor("idle")).hasSize(1);
            assertThatThrownBy(() -> addPartition("idle")).hasMessageContaining("producer connections");
        }
    }

    private static StreamDescription addPartition(String topic) {
        Admin admin = CLUSTER.getClient().getAdmin();
        admin.updateStream(
                topic, new StreamUpdate(null, null, null), TopicOptions.ofBoundaries(List.of(Bytes.ofUtf8("us/"))));
        return admin.describeStream(topic);
    }

    /**
     * Returns the keys that a group gets until it has reached the end. It committed before the events, so the change is refused until
     * the operator follows the steps of the refusal.
     */
    private List<String> consumeAfterRepartition(String resetPolicy) throws Exception {
        String topic = "regions-" + resetPolicy;
        Map<String, Object> settings = Map.of("group.id", topic, "auto.offset.reset", resetPolicy);
        List<TopicPartition> partitions = List.of(new TopicPartition(topic, 0), new TopicPartition(topic, 1));
        CLUSTER.getClient().getAdmin().createStream(topic);
        try (var consumer = kafka.createConsumer(settings)) {
            consumer.commitSync(Map.of(partitions.getFirst(), new OffsetAndMetadata(0)));
        }
        appendEvent(topic, "eu/1", EVENT_TIME);
        appendEvent(topic, "us/1", EVENT_TIME);
        assertThatThrownBy(() -> addPartition(topic)).hasMessageContaining("groups with commits: 1");
        try (var admin = kafka.createAdmin()) {
            admin.deleteConsumerGroupOffsets(topic, Set.of(partitions.getFirst()))
                    .all()
                    .get();
        }
        CLUSTER.getCommands().runCommand("stream update " + topic + " --topic-boundary us/");
        try (var consumer = kafka.createConsumer(settings)) {
            for (TopicPartition partition : partitions) {
                long offset = consumer.offsetsForTimes(Map.of(partition, EVENT_TIME.toEpochMilli()))
                        .get(partition)
                        .offset();
                consumer.commitSync(Map.of(partition, new OffsetAndMetadata(offset)));
            }
        }
        List<String> keys = new ArrayList<>();
        try (var consumer = kafka.createConsumer(settings)) {
            consumer.subscribe(List.of(topic));
            KafkaClients.waitUntil("the end of topic " + topic, () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> keys.add(record.key()));
                return consumer.assignment().size() == 2
                        && consumer.endOffsets(consumer.assignment()).entrySet().stream()
                                .allMatch(end -> consumer.position(end.getKey()) == end.getValue());
            });
        }
        return keys;
    }

    private static void appendEvent(String streamName, String key, Instant eventTime) {
        try (EventWriter writer = CLUSTER.getClient().createWriter(streamName)) {
            var _ = writer.append(key.getBytes(UTF_8), new byte[1], eventTime, List.of());
        }
    }
}
