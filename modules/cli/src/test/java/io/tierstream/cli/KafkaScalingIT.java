package io.tierstream.cli;

import static io.tierstream.cli.KafkaClients.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.EventWriter;
import io.tierstream.client.KafkaGroupDescription;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The Java client and librdkafka read an ordered stream in groups, while its segments split and merge and nodes are killed. */
class KafkaScalingIT {
    private static final String STREAM = "fleet";
    private static final int KEY_COUNT = 40;

    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(3, Map.of("tiering.window-age", "1s"));

    private final KafkaClients kafka = KafkaClients.of(CLUSTER);
    private final List<Process> processes = new ArrayList<>();
    private final AtomicInteger sentCount = new AtomicInteger();

    /** Lines of {@code partition offset value}. */
    private final Set<String> consumed = ConcurrentHashMap.newKeySet();

    private volatile boolean producing = true;
    private volatile boolean consuming = true;

    @AfterEach
    void stopClients() {
        producing = false;
        consuming = false;
        processes.forEach(Process::destroyForcibly);
    }

    @Test
    void everyClientGetsEachKeyInOrderWithTheSameDenseOffsets() throws Exception {
        CLUSTER.getCommands().runCommand("stream create " + STREAM + " --topic-boundary key-20");
        List<Path> outputs = startLibrdkafkaMembers();
        CompletableFuture<Void> member = KafkaClients.runInThread(this::runJavaMember);
        CompletableFuture<Void> writer = KafkaClients.runInThread(this::appendEvents);
        waitUntil(
                "the first records",
                () -> outputs.stream().allMatch(path -> path.toFile().length() > 0));

        for (int nodeId = 1; nodeId <= 2; nodeId++) {
            CLUSTER.getCluster().start();
            scaleStream("--split-at key-05 --split-at key-12 --split-at key-30");
            CLUSTER.getCluster().getNode(nodeId).kill();
            scaleStream("--merge-at key-05 --merge-at key-30 --split-at key-2%d".formatted(nodeId));
        }
        producing = false;
        writer.get();

        List<ConsumerRecord<String, String>> records = kafka.readTopic(STREAM, 2);
        checkRecords(records);
        Set<String> stored = records.stream().map(KafkaClients::describeRecord).collect(Collectors.toSet());
        waitUntil("the Java member's last record", () -> consumed.size() >= stored.size());
        consuming = false;
        member.get();
        assertThat(consumed).isEqualTo(stored);
        for (Path output : outputs) {
            waitUntil(
                    "the last record in " + output,
                    () -> Set.copyOf(KafkaClients.readCompleteLines(output)).size() >= stored.size());
            assertThat(Set.copyOf(KafkaClients.readCompleteLines(output))).isEqualTo(stored);
        }
        String middleValue = String.valueOf(sentCount.get() / 2);
        checkSeeksAndLag(records.stream()
                .filter(record -> record.value().equals(middleValue))
                .findAny()
                .orElseThrow());
    }

    private void checkRecords(List<ConsumerRecord<String, String>> records) {
        assertThat(records).hasSize(sentCount.get());
        long[] nextOffsets = new long[2];
        Map<String, Integer> nextValues = new HashMap<>();
        for (ConsumerRecord<String, String> record : records) {
            int value = Integer.parseInt(record.value());
            assertThat(record.partition()).isEqualTo(value % KEY_COUNT / 20);
            assertThat(record.offset()).isEqualTo(nextOffsets[record.partition()]++);
            assertThat(value).isEqualTo(nextValues.getOrDefault(record.key(), value % KEY_COUNT));
            nextValues.put(record.key(), value + KEY_COUNT);
        }
    }

    private void checkSeeksAndLag(ConsumerRecord<String, String> record) throws Exception {
        var partition = new TopicPartition(STREAM, record.partition());
        try (var consumer = kafka.createConsumer(Map.of("group.id", "seeker", "enable.auto.commit", false))) {
            consumer.assign(List.of(partition));
            long timeOffset = consumer.offsetsForTimes(Map.of(partition, record.timestamp()))
                    .get(partition)
                    .offset();
            assertThat(timeOffset).isLessThanOrEqualTo(record.offset());
            consumer.seek(partition, timeOffset - 1);
            List<ConsumerRecord<String, String>> found = KafkaClients.pollRecords(consumer, 2);
            assertThat(found.get(0).timestamp()).isLessThan(record.timestamp());
            assertThat(found.get(1).timestamp()).isEqualTo(record.timestamp());
            consumer.commitSync(Map.of(partition, new OffsetAndMetadata(record.offset())));
        }
        assertThat(CLUSTER.getClient().getAdmin().describeKafkaGroups(STREAM))
                .filteredOn(group -> group.name().equals("seeker"))
                .extracting(KafkaGroupDescription::lagEventCount)
                .containsExactly(sentCount.get() - record.offset());
    }

    /** Returns once the Java member has passed the change. */
    private void scaleStream(String options) throws IOException {
        CLUSTER.getCommands().runCommand("stream scale " + STREAM + " " + options);
        int count = sentCount.get() + 1000;
        waitUntil("the records after " + options, () -> consumed.size() > count);
    }

    private void appendEvents() {
        try (EventWriter writer = CLUSTER.getClient().createWriter(STREAM)) {
            while (producing) {
                int value = sentCount.getAndIncrement();
                var _ = writer.append(
                        "key-%02d".formatted(value % KEY_COUNT).getBytes(UTF_8),
                        String.valueOf(value).getBytes(UTF_8));
                LockSupport.parkNanos(200_000);
            }
        }
    }

    private void runJavaMember() {
        try (var consumer = kafka.createConsumer(
                Map.of("group.id", "java", "auto.offset.reset", "earliest", "heartbeat.interval.ms", 300))) {
            consumer.subscribe(List.of(STREAM));
            while (consuming) {
                consumer.poll(Duration.ofMillis(100))
                        .forEach(record -> consumed.add(KafkaClients.describeRecord(record)));
            }
        }
    }

    /** Starts kcat, and also a recent librdkafka if there is one. Returns their output files. */
    private List<Path> startLibrdkafkaMembers() throws Exception {
        ProcessBuilder kcat = kafka.createKcat(
                "-G kcat -E -q -u -X auto.offset.reset=earliest -X heartbeat.interval.ms=300 " + STREAM);
        kcat.command().addAll(1, List.of("-f", "%p %o %s\n"));
        List<ProcessBuilder> builders = new ArrayList<>(List.of(kcat));
        String python = System.getenv("TIERSTREAM_LIBRDKAFKA_PYTHON");
        if (python != null) {
            Path script =
                    Path.of(KafkaScalingIT.class.getResource("print_records.py").toURI());
            builders.add(new ProcessBuilder(python, script.toString(), kafka.bootstrapServers(), STREAM));
        }
        List<Path> outputs = new ArrayList<>();
        for (ProcessBuilder builder : builders) {
            outputs.add(CLUSTER.getWorkingDirectory().resolve("member-" + outputs.size()));
            processes.add(builder.redirectOutput(outputs.getLast().toFile())
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start());
        }
        return outputs;
    }
}
