package io.tierstream.cli;

import static io.tierstream.cli.KafkaClients.describeRecord;
import static io.tierstream.cli.KafkaClients.readCompleteLines;
import static io.tierstream.cli.KafkaClients.runInThread;
import static io.tierstream.cli.KafkaClients.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.cluster.ManagedProcess;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamConfig;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The Java client and librdkafka produce to a partitioned and an ordered stream, and consume in one group of four members,
 * while partitions move, segments split, data is tiered, and nodes are killed and paused.
 */
@Tag("long")
class KafkaFaultIT {
    private static final int PARTITION_COUNT = 8;
    private static final int KEY_COUNT = 50;
    private static final int MAX_UNACKNOWLEDGED_COUNT = 2000;
    private static final String TOPIC = "partitioned";
    private static final String STREAM = "ordered";

    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(3, Map.of("tiering.window-age", "1s"));

    private final KafkaClients kafka = KafkaClients.of(CLUSTER);
    private final Queue<Exception> failures = new ConcurrentLinkedQueue<>();

    /** Lines of {@code partition offset value}, as producers and the Java members saw them. */
    private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();

    private final Set<String> consumed = ConcurrentHashMap.newKeySet();
    private final AtomicInteger keyedAcknowledgedCount = new AtomicInteger();
    private final List<Process> processes = new ArrayList<>();
    private volatile boolean producing = true;
    private volatile boolean consuming = true;

    @AfterEach
    void stopClients() {
        producing = false;
        consuming = false;
        processes.forEach(Process::destroyForcibly);
    }

    @Test
    void remembersOffsetsAndRetriesAfterAllNodesAreKilled() throws Exception {
        CLUSTER.getClient().getAdmin().createStream("durable", StreamConfig.DEFAULT.withPartitions(1), List.of());
        var offsets = Map.of(new TopicPartition("durable", 0), new OffsetAndMetadata(2));
        List<RawKafkaClient> nodes = kafka.listNodes();
        long producerId = nodes.getFirst().initProducerId();
        nodes.get(0).produce("durable", producerId, 0, 0, 3);
        nodes.get(0).produce("durable", producerId, 0, 3, 2);
        try (Admin admin = kafka.createAdmin()) {
            admin.alterConsumerGroupOffsets("durable", offsets).all().get();
        }
        for (int nodeId : CLUSTER.getCluster().getSpec().getNodeIds()) {
            CLUSTER.getCluster().getNode(nodeId).kill();
        }
        CLUSTER.getCluster().start();

        assertThat(nodes.get(1).produce("durable", producerId, 0, 3, 2).baseOffset())
                .isEqualTo(3);
        assertThat(kafka.readTopic("durable", 1))
                .extracting(ConsumerRecord::value)
                .containsExactly("0", "1", "2", "3", "4");
        try (Admin admin = kafka.createAdmin()) {
            assertThat(admin.listConsumerGroupOffsets("durable")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .isEqualTo(offsets);
        }
    }

    @Test
    void losesReordersAndDuplicatesNothing() throws Exception {
        var admin = CLUSTER.getClient().getAdmin();
        admin.createStream(TOPIC, StreamConfig.DEFAULT.withPartitions(PARTITION_COUNT), List.of());
        admin.createStream(STREAM, StreamConfig.DEFAULT, List.of());
        List<Path> kcatOutputs = List.of(startKcatMember("first"), startKcatMember("second"));
        List<CompletableFuture<Void>> members =
                List.of(runInThread(this::runJavaMember), runInThread(this::runJavaMember));
        var sentCount = new AtomicInteger();
        List<Process> kcatProducers = List.of(startKcatProducer(TOPIC), startKcatProducer(STREAM));
        CompletableFuture<Void> load = runInThread(() -> produceRecords(kcatProducers, sentCount));
        waitUntil(
                "the first records of both kinds of members",
                () -> !consumed.isEmpty()
                        && kcatOutputs.stream().allMatch(path -> path.toFile().length() > 0));

        LocalCluster cluster = CLUSTER.getCluster();
        int coordinatorId;
        try (Admin kafkaAdmin = kafka.createAdmin()) {
            coordinatorId = kafkaAdmin
                    .describeConsumerGroups(List.of("members"))
                    .all()
                    .get()
                    .get("members")
                    .coordinator()
                    .id();
        }
        admin.movePartitions(TOPIC, List.of(0, 1, 2, 3));
        admin.scaleStream(STREAM, List.of(Bytes.ofUtf8("key-2"), Bytes.ofUtf8("key-4")), List.of());
        waitForProgress();
        cluster.getNode(coordinatorId).kill();
        waitForProgress();
        cluster.start();
        admin.movePartitions(TOPIC, List.of(2, 3, 4, 5));
        admin.scaleStream(STREAM, List.of(Bytes.ofUtf8("key-3")), List.of(Bytes.ofUtf8("key-2")));
        admin.flushStream(TOPIC);
        waitForProgress();
        ManagedProcess paused = cluster.getNode(coordinatorId % 3 + 1);
        paused.pause();
        try {
            waitForProgress();
        } finally {
            paused.resume();
        }
        waitForProgress();
        producing = false;
        load.get();
        for (Process producer : kcatProducers) {
            assertThat(CommandRunner.waitForResult(producer).assertStatus(0).errors())
                    .doesNotContain("Delivery failed");
        }

        List<ConsumerRecord<String, String>> records = kafka.readTopic(TOPIC, PARTITION_COUNT);
        checkSequences(records.stream().map(ConsumerRecord::value).toList(), sentCount.get());
        checkSequences(
                KafkaClients.readStream(CLUSTER.getClient(), STREAM).stream()
                        .map(event -> new String(event.value(), UTF_8))
                        .toList(),
                sentCount.get());
        Set<String> stored = records.stream().map(KafkaClients::describeRecord).collect(Collectors.toSet());
        assertThat(acknowledged).hasSize(sentCount.get()).allMatch(stored::contains);
        waitUntil("the group's last record", () -> {
            kcatOutputs.forEach(path -> consumed.addAll(readCompleteLines(path)));
            return consumed.size() >= stored.size();
        });
        consuming = false;
        members.forEach(CompletableFuture::join);
        assertThat(consumed).hasSameSizeAs(stored).allMatch(stored::contains);
        assertThat(failures).isEmpty();
    }

    /** Each of the two producers has sent the values 0 to {@code sentCount - 1}, with the keys in a cycle. */
    private static void checkSequences(List<String> values, int sentCount) {
        assertThat(values.size()).isEqualTo(2 * sentCount);
        Map<String, Integer> nextSequences = new HashMap<>();
        for (String value : values) {
            int sequence = Integer.parseInt(value.substring("java".length()));
            String key = value.substring(0, "java".length()) + sequence % KEY_COUNT;
            assertThat(sequence).as(key).isEqualTo(nextSequences.getOrDefault(key, sequence % KEY_COUNT));
            nextSequences.put(key, sequence + KEY_COUNT);
        }
    }

    /** More records than may be unacknowledged can complete only if no partition is stalled for good. */
    private void waitForProgress() {
        int topicCount = acknowledged.size() + MAX_UNACKNOWLEDGED_COUNT;
        int streamCount = keyedAcknowledgedCount.get() + MAX_UNACKNOWLEDGED_COUNT;
        waitUntil("acknowledgements", () -> {
            assertThat(failures).isEmpty();
            return acknowledged.size() > topicCount && keyedAcknowledgedCount.get() > streamCount;
        });
    }

    private void produceRecords(List<Process> kcatProducers, AtomicInteger sentCount) {
        List<PrintStream> inputs = kcatProducers.stream()
                .map(process -> new PrintStream(process.getOutputStream(), true, UTF_8))
                .toList();
        var unacknowledged = new ArrayDeque<Future<RecordMetadata>>();
        try (var producer = kafka.createProducer(Map.of("request.timeout.ms", 2000, "compression.type", "lz4"))) {
            while (producing) {
                int sequence = sentCount.getAndIncrement();
                String key = "key-" + sequence % KEY_COUNT;
                inputs.forEach(input -> input.println(key + ":kcat" + sequence));
                unacknowledged.add(producer.send(
                        new ProducerRecord<>(TOPIC, key, "java" + sequence),
                        (metadata, _) ->
                                acknowledged.add(metadata.partition() + " " + metadata.offset() + " java" + sequence)));
                unacknowledged.add(producer.send(
                        new ProducerRecord<>(STREAM, key, "java" + sequence),
                        (_, _) -> keyedAcknowledgedCount.incrementAndGet()));
                while (unacknowledged.size() > MAX_UNACKNOWLEDGED_COUNT) {
                    unacknowledged.remove().get();
                }
                LockSupport.parkNanos(200_000);
            }
            for (Future<RecordMetadata> result : unacknowledged) {
                result.get();
            }
        } catch (InterruptedException | ExecutionException exception) {
            failures.add(exception);
        } finally {
            inputs.forEach(PrintStream::close);
        }
    }

    private void runJavaMember() {
        try (var consumer = kafka.createConsumer(Map.of(
                "group.id",
                "members",
                "auto.offset.reset",
                "earliest",
                "auto.commit.interval.ms",
                200,
                "heartbeat.interval.ms",
                300,
                "request.timeout.ms",
                2000))) {
            Map<Integer, Long> positions = new HashMap<>();
            consumer.subscribe(List.of(TOPIC), new ConsumerRebalanceListener() {
                @Override
                public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

                @Override
                public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
                    partitions.forEach(partition -> positions.remove(partition.partition()));
                }
            });
            while (consuming) {
                for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {
                    assertThat(record.offset()).isEqualTo(positions.getOrDefault(record.partition(), record.offset()));
                    positions.put(record.partition(), record.offset() + 1);
                    consumed.add(describeRecord(record));
                }
            }
        }
    }

    private Path startKcatMember(String name) throws IOException {
        Path output = CLUSTER.getWorkingDirectory().resolve(name);
        ProcessBuilder builder = kafka.createKcat(
                "-G members -E -q -u -X auto.offset.reset=earliest -X heartbeat.interval.ms=300 -X socket.timeout.ms=2000 "
                        + TOPIC);
        builder.command().addAll(1, List.of("-f", "%p %o %s\n"));
        processes.add(builder.redirectOutput(output.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start());
        return output;
    }

    private Process startKcatProducer(String topic) throws IOException {
        processes.add(
                kafka.createKcat("-P -E -K : -z zstd -X enable.idempotence=true -X socket.timeout.ms=2000 -t " + topic)
                        .start());
        return processes.getLast();
    }
}
