package io.tierstream.cli;

import static io.tierstream.cli.KafkaClients.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.EventWriter;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.GroupSubscribedToTopicException;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.connect.mirror.MirrorMaker;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Consumed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The programs around Kafka, and the administration that they rely on. */
class KafkaToolsIT {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(1, Map.of("kafka.auto-create-partitions", "2"));

    private final KafkaClients kafka = KafkaClients.of(CLUSTER);

    @Test
    void streamsApplicationRestoresItsDefaultStoreFromTheChangelog() {
        CLUSTER.getClient().getAdmin().createStream("counted", StreamConfig.DEFAULT, List.of(Bytes.ofUtf8("1")));
        for (int run = 1; run <= 2; run++) {
            appendEvents("counted", 100);
            Map<String, Long> counts = new ConcurrentHashMap<>();
            var builder = new StreamsBuilder();
            builder.stream("counted", Consumed.with(Serdes.String(), Serdes.String()))
                    .groupByKey()
                    .count()
                    .toStream()
                    .foreach(counts::put);
            var settings = new Properties();
            settings.putAll(Map.of(
                    "bootstrap.servers", kafka.bootstrapServers(),
                    "application.id", "counter",
                    "group.instance.id", "only",
                    "commit.interval.ms", "100",
                    "state.dir",
                            CLUSTER.getWorkingDirectory()
                                    .resolve("state-" + run)
                                    .toString()));
            try (var streams = new KafkaStreams(builder.build(), settings)) {
                streams.start();
                Map<String, Long> expected = Map.of("0", 50L * run, "1", 50L * run);
                waitUntil("the counts " + expected, () -> counts.equals(expected));
            }
        }
    }

    /** MirrorMaker runs a distributed Connect worker, which keeps its state in compacted topics. */
    @Test
    void mirrorMakerCopiesAStreamAndItsLaterEvents() throws IOException {
        long retentionMillis = Duration.ofDays(730).toMillis();
        var admin = CLUSTER.getClient().getAdmin();
        admin.createStream("mirrored", StreamConfig.DEFAULT.withRetention(3_600_000, 0), List.of());
        admin.createStream(
                "a.mirrored",
                StreamConfig.DEFAULT.withRetention(retentionMillis, 0).withPartitions(1),
                List.of());
        appendEvents("mirrored", 100);
        Map<String, String> settings = new HashMap<>(Map.of(
                "clusters", "a, b",
                "a.bootstrap.servers", kafka.bootstrapServers(),
                "b.bootstrap.servers", kafka.bootstrapServers(),
                "a->b.enabled", "true",
                "a->b.topics", "mirrored",
                "b->a.emit.heartbeats.enabled", "false"));
        Pattern.compile("`(sync\\.[a-z.]+)=([a-z]+)`")
                .matcher(Files.readString(Path.of("../../docs/kafka.md")))
                .results()
                .forEach(setting -> settings.put(setting.group(1), setting.group(2)));
        var mirror = new MirrorMaker(settings);
        mirror.start();
        try (var consumer = kafka.createConsumer(Map.of(
                "group.id",
                "copy",
                "auto.offset.reset",
                "earliest",
                "allow.auto.create.topics",
                false,
                "metadata.max.age.ms",
                200))) {
            consumer.subscribe(List.of("a.mirrored"));
            assertThat(KafkaClients.pollRecords(consumer, 100)).hasSize(100);
            appendEvents("mirrored", 10);
            assertThat(KafkaClients.pollRecords(consumer, 10))
                    .extracting(ConsumerRecord::value)
                    .containsExactlyElementsOf(
                            IntStream.range(0, 10).mapToObj(String::valueOf).toList());
        } finally {
            mirror.stop();
        }
        assertThat(getRetentionMillis("a.mirrored")).isEqualTo(retentionMillis);
    }

    @Test
    void settingsAreAlteredAndACompactedTopicExpiresNothing() throws Exception {
        var topic = new ConfigResource(ConfigResource.Type.TOPIC, "altered");
        try (Admin admin = kafka.createAdmin()) {
            admin.createTopics(List.of(new NewTopic("altered", 1, (short) 3).configs(Map.of("retention.ms", "60000"))))
                    .all()
                    .get();
            alterSetting(admin, topic, "cleanup.policy", "compact", OpType.SET);
            assertThat(describeSettings(admin, topic).get("retention.ms").value())
                    .isEqualTo("60000");
            assertThat(getRetentionMillis("altered")).isZero();

            alterSetting(admin, topic, "cleanup.policy", "delete", OpType.APPEND);
            assertThat(describeSettings(admin, topic).get("cleanup.policy").value())
                    .isEqualTo("compact,delete");
            assertThat(getRetentionMillis("altered")).isEqualTo(60_000);

            alterSetting(admin, topic, "retention.ms", null, OpType.DELETE);
            assertThat(describeSettings(admin, topic).get("retention.ms").isDefault())
                    .isTrue();
            assertThat(getRetentionMillis("altered")).isZero();
            assertThatThrownBy(() -> alterSetting(admin, topic, "retention.ms", "soon", OpType.SET))
                    .hasMessageContaining("retention.ms=soon");
        }
    }

    @Test
    void producerCreatesATopicWithTheBrokersPartitionCount() throws Exception {
        try (Admin admin = kafka.createAdmin();
                var producer = kafka.createProducer(Map.of())) {
            producer.send(new ProducerRecord<>("automatic", "value")).get();

            assertThat(producer.partitionsFor("automatic")).hasSize(2);
            assertThat(describeSettings(admin, new ConfigResource(ConfigResource.Type.BROKER, "1"))
                            .get("num.partitions")
                            .value())
                    .isEqualTo("2");
        }
    }

    @Test
    void offsetIsDeletedOnlyWhileNoMemberSubscribesToItsTopic() throws Exception {
        CLUSTER.getClient().getAdmin().createStream("forgotten");
        appendEvents("forgotten", 1);
        Set<TopicPartition> partitions = Set.of(new TopicPartition("forgotten", 0));
        try (Admin admin = kafka.createAdmin()) {
            try (var consumer =
                    kafka.createConsumer(Map.of("group.id", "forgetting", "auto.offset.reset", "earliest"))) {
                consumer.subscribe(List.of("forgotten"));
                KafkaClients.pollRecords(consumer, 1);
                consumer.commitSync();
                assertThatThrownBy(admin.deleteConsumerGroupOffsets("forgetting", partitions)
                                .all()::get)
                        .hasCauseInstanceOf(GroupSubscribedToTopicException.class);
            }
            assertThat(admin.listConsumerGroupOffsets("forgetting")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .hasSize(1);
            admin.deleteConsumerGroupOffsets("forgetting", partitions).all().get();
            assertThat(admin.listConsumerGroupOffsets("forgetting")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .isEmpty();
        }
    }

    private static void alterSetting(Admin admin, ConfigResource topic, String name, String value, OpType operation)
            throws Exception {
        admin.incrementalAlterConfigs(
                        Map.of(topic, List.of(new AlterConfigOp(new ConfigEntry(name, value), operation))))
                .all()
                .get();
    }

    private static Config describeSettings(Admin admin, ConfigResource resource) throws Exception {
        return admin.describeConfigs(List.of(resource)).all().get().get(resource);
    }

    private static long getRetentionMillis(String name) {
        return CLUSTER.getClient().getAdmin().describeStream(name).stream()
                .config()
                .retentionMillis();
    }

    private static void appendEvents(String stream, int eventCount) {
        try (EventWriter writer = CLUSTER.getClient().createWriter(stream)) {
            for (int index = 0; index < eventCount; index++) {
                var _ = writer.append(
                        String.valueOf(index % 2).getBytes(UTF_8),
                        String.valueOf(index).getBytes(UTF_8));
            }
        }
    }
}
