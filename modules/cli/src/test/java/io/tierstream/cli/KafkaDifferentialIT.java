package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tierstream.bench.scenario.KafkaBenchmark.KafkaOptions;
import io.tierstream.bench.scenario.KafkaBenchmark.Target;
import io.tierstream.cli.ProduceScript.Kind;
import io.tierstream.cli.ProduceScript.Step;
import io.tierstream.cli.bench.KafkaPeerLoader;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TopicOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the same {@link ProduceScript}s against tierstream and, after {@code bin/build-kafka-peer}, against Kafka's brokers. Both
 * give the same final answers, offsets and records, except that tierstream refuses the records that Kafka acknowledges and drops,
 * and may acknowledge the retry of an older batch that it has stored. They also give the answers of the {@link AdminScript}.
 */
class KafkaDifferentialIT {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(3, Map.of());

    private static final int STEP_COUNT = 60;
    private static final Path PEER_DIRECTORY =
            Path.of("../kafka-peer/target/lib").toAbsolutePath();

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("kafka.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void partitionAnswersLikeKafka(long seed) {
        String topic = "partitioned-" + seed;
        CLUSTER.getClient().getAdmin().createStream(topic, StreamConfig.DEFAULT.withPartitions(1), List.of());
        runScript(seed, KafkaClients.of(CLUSTER), topic, Destination.PARTITIONED_STREAM);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void orderedStreamAnswersLikeKafka(long seed) {
        String topic = "ordered-" + seed;
        CLUSTER.getClient()
                .getAdmin()
                .createStream(topic, StreamConfig.DEFAULT, List.of(Bytes.ofUtf8("3"), Bytes.ofUtf8("6")));
        runScript(seed, KafkaClients.of(CLUSTER), topic, Destination.ORDERED_STREAM);
    }

    @Test
    void administrationAnswersLikeKafka() throws Exception {
        AdminScript.runScript(KafkaClients.of(CLUSTER));
    }

    @ParameterizedTest
    @EnumSource(names = {"ORDERED", "HASHED"})
    void offsetsOfAKeyedStreamAnswerLikeKafka(Routing routing) throws Exception {
        String topic = "offsets-" + routing;
        var config = new StreamConfig(routing, StreamConfig.DEFAULT.segmentTargetBytesPerSecond(), 0, Priority.NORMAL);
        CLUSTER.getClient().getAdmin().createStream(topic, config, List.of(), TopicOptions.ofPartitionCount(1));
        CLUSTER.getClient().getAdmin().scaleStream(topic, List.of(Bytes.ofUtf8("2"), Bytes.ofUtf8("4")), List.of());

        AdminScript.checkOffsets(KafkaClients.of(CLUSTER), topic);
        KafkaClients.waitUntil(
                "the truncation",
                () -> CLUSTER.getClient().getAdmin().describeStream(topic).startTime() != null);
        assertThat(KafkaClients.readStream(CLUSTER.getClient(), topic))
                .as("the last deleted record, whose append time a later one could have, and the retained one")
                .extracting(event -> new String(event.value(), UTF_8))
                .containsExactlyInAnyOrder("6", "7");
        // New partitions would show the deleted record again.
        CLUSTER.getClient().getAdmin().truncateStream(topic, Instant.now());
        AdminScript.checkAddedPartitions(KafkaClients.of(CLUSTER), topic);
    }

    @Test
    void refusesToAddPartitionsToAPartitionedStream() {
        CLUSTER.getClient().getAdmin().createStream("fixed", StreamConfig.DEFAULT.withPartitions(1), List.of());
        try (Admin admin = KafkaClients.of(CLUSTER).createAdmin()) {
            assertThat(AdminScript.findError(admin.createPartitions(Map.of("fixed", NewPartitions.increaseTo(2)))
                            .all()))
                    .isEqualTo(Errors.POLICY_VIOLATION);
        }
    }

    @Test
    void kafkaGivesTheScriptedAnswers(@TempDir Path directory) throws Exception {
        assumeTrue(Files.isDirectory(PEER_DIRECTORY), "bin/build-kafka-peer has not been run");
        var options =
                new KafkaOptions(Target.KAFKA, PEER_DIRECTORY, directory, 1, Routing.PARTITIONED, false, Map.of());
        try (var brokers = KafkaPeerLoader.loadBenchmark(PEER_DIRECTORY).startBrokers(options)) {
            // The first broker leads every topic.
            var kafka = new KafkaClients(
                    brokers.getEndpoints().substring(0, brokers.getEndpoints().indexOf(',')), Map.of());
            try (Admin admin = kafka.createAdmin()) {
                for (long seed : listSeeds().toArray()) {
                    admin.createTopics(List.of(new NewTopic("topic-" + seed, Map.of(0, List.of(0, 1, 2)))))
                            .all()
                            .get();
                    runScript(seed, kafka, "topic-" + seed, Destination.KAFKA);
                }
                AdminScript.runScript(kafka);
                AdminScript.checkAddedPartitions(kafka, AdminScript.OFFSETS_TOPIC);
            }
        }
    }

    private enum Destination {
        KAFKA,
        PARTITIONED_STREAM,
        ORDERED_STREAM
    }

    private static void runScript(long seed, KafkaClients kafka, String topic, Destination destination) {
        var script = new ProduceScript(seed, STEP_COUNT);
        var random = new SplittableRandom(seed);
        List<RawKafkaClient> nodes = kafka.listNodes();
        var producerId = new AtomicLong();
        KafkaClients.waitUntil(
                "a producer id",
                () -> producerId.updateAndGet(_ -> nodes.getFirst().initProducerId()) >= 0);
        for (Step step : script.steps) {
            if (step.kind() == Kind.TIMED_OUT) {
                nodes.get(random.nextInt(nodes.size())).abandonBatch(topic, step.createRecords(producerId.get()));
            }
            PartitionProduceResponse response = nodes.get(random.nextInt(nodes.size()))
                    .produceUntilFinal(topic, step.createRecords(producerId.get()));
            boolean dropped = step.kind() == Kind.REWIND_WITH_EQUAL_BOUNDS;
            assertThat(Errors.forCode(response.errorCode()))
                    .as("seed=%d, %s", seed, step)
                    .isIn(listExpectedAnswers(step.kind(), destination));
            if (response.errorCode() == Errors.NONE.code() && !dropped && destination != Destination.ORDERED_STREAM) {
                assertThat(response.baseOffset())
                        .as("seed=%d, %s", seed, step)
                        .isEqualTo(script.storedValues.indexOf(
                                step.batch().values().getFirst()));
            }
        }
        if (destination == Destination.ORDERED_STREAM) {
            assertThat(KafkaClients.readStream(CLUSTER.getClient(), topic))
                    .extracting(event -> new String(event.value(), UTF_8))
                    .containsExactlyInAnyOrderElementsOf(script.storedValues);
        } else {
            assertThat(kafka.readTopic(topic, 1))
                    .extracting(ConsumerRecord::value)
                    .isEqualTo(script.storedValues);
        }
    }

    private static List<Errors> listExpectedAnswers(Kind kind, Destination destination) {
        if (kind == Kind.REWIND_WITH_EQUAL_BOUNDS && destination != Destination.KAFKA) {
            return List.of(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        }
        // The batch is stored, and its checksum is still known if the producer changed its connection after it.
        return kind == Kind.OLD_RETRY && destination != Destination.KAFKA
                ? List.of(kind.kafkaAnswer, Errors.NONE)
                : List.of(kind.kafkaAnswer);
    }
}
