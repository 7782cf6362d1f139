package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierstream.cli.cluster.ClusterSpec;
import io.tierstream.cli.cluster.Directories;
import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.cluster.ManagedProcess;
import io.tierstream.cli.cluster.Polling;
import io.tierstream.client.ClientOptions;
import io.tierstream.client.Event;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.StreamConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster is killed while it appends and scales, and another takes over its bucket. */
@Timeout(300)
@Tag("long")
class RestoreIT {
    private static final String STREAM_NAME = "fleet";
    private static final TopicPartition PARTITION = new TopicPartition("topic", 0);

    /** For this long, a new process reports no container as ready while it has not read the bucket's owner. */
    private static final Duration FIRST_CHECK_TIMEOUT = Duration.ofSeconds(10);

    @TempDir
    Path directory;

    private final List<LocalCluster> clusters = new ArrayList<>();

    @AfterEach
    void killClusters() throws IOException {
        for (LocalCluster cluster : clusters) {
            killProcesses(cluster);
        }
    }

    @Test
    void restoresAGapFreePrefixAndKeepsOtherClustersFromChangingTheBucket() throws Exception {
        LocalCluster lost = createCluster("lost", Map.of("tiering.window-age", "300ms"));
        lost.start();
        String clusterId;
        List<String> flushedValues;
        List<Event> originalEvents;
        try (TierstreamClient client = TierstreamClient.connect(lost.getEndpoints())) {
            var history = new HistoryFixture(client, lost);
            clusterId = client.getAdmin().getClusterStatus().view().clusterId();
            commitOffsetsOfLostRecords(history, lost);
            client.getAdmin().createStream("deleted");
            history.appendValues("deleted", "deleted", 10);
            client.getAdmin().flushStream("deleted");
            client.getAdmin().deleteStream("deleted");
            client.getAdmin().createStream(STREAM_NAME, StreamConfig.DEFAULT.withRetention(86_400_000, 0), List.of());
            history.appendWhileScaling(STREAM_NAME, "expired", 10);
            client.getAdmin().truncateStream(STREAM_NAME, Instant.now());
            flushedValues = history.appendWhileScaling(STREAM_NAME, "flushed", 3);
            client.getAdmin().resetGroup(STREAM_NAME, "group", GroupStart.Boundary.START);
            client.getAdmin().flushStream(STREAM_NAME);
            history.appendWhileScaling(STREAM_NAME, "recent", 60);
            originalEvents = history.readEvents(STREAM_NAME, ReaderOptions.DEFAULT);
            killProcesses(lost);
        }

        List<String> objects = HistoryFixture.listObjects(lost);
        assertBucketIsRefused(createCluster("mistaken", Map.of()), "belongs to clusterId=" + clusterId);
        assertThat(HistoryFixture.listObjects(lost)).isEqualTo(objects);

        LocalCluster restored = createCluster("restored", Map.of("restore.cluster-id", clusterId));
        restored.start();
        var commands = new CommandRunner(directory, restored.getEndpoints());
        JsonNode result = commands.runCommand("restore --json").parseJson();

        assertThat(result.get("streams").findValuesAsText("name")).containsExactly(STREAM_NAME, PARTITION.topic());
        Instant completeBefore = Instant.parse(
                result.get("streams").get(0).get("complete_before").asText());
        try (TierstreamClient client = TierstreamClient.connect(restored.getEndpoints())) {
            var history = new HistoryFixture(client, restored);
            List<String> values = new ArrayList<>(history.readValues(STREAM_NAME));
            assertThat(values).containsAll(flushedValues);
            assertPrefixes(values, originalEvents, completeBefore);
            assertThat(client.getAdmin().getLayout(STREAM_NAME).stream()
                            .config()
                            .retentionMillis())
                    .isEqualTo(86_400_000);
            checkConsumersWithOldOffsets(history, restored);
            try (var kafka = createKafkaAdmin(restored)) {
                assertThat(fetchCommittedOffset(kafka, "behind")).isEqualTo(4);
                assertThat(fetchCommittedOffset(kafka, "ahead")).isEqualTo(25);
            }

            Instant restoreTime = Instant.now();
            List<String> newValues = history.appendValues(STREAM_NAME, "new", 30);
            values.addAll(newValues);
            client.getAdmin().flushStream(STREAM_NAME);

            killProcesses(restored);
            assertBucketIsRefused(lost, "not to this clusterId=" + clusterId);
            restored.start();

            assertThat(groupByKey(history.readValues(STREAM_NAME))).isEqualTo(groupByKey(values));
            assertThat(groupByKey(history.queryValues(commands, STREAM_NAME, "")))
                    .isEqualTo(groupByKey(values));
            assertThat(groupByKey(commands.runCommand("read fleet --group group --commit-on-write")
                            .getLines()))
                    .isEqualTo(groupByKey(values));
            assertThat(history.readEvents(STREAM_NAME, ReaderOptions.DEFAULT.withFromTime(restoreTime)))
                    .hasSameSizeAs(newValues);
            assertThat(commands.runCommand("restore --json").parseJson().get("complete_before"))
                    .isEqualTo(result.get("complete_before"));
            assertThat(history.readEvents(STREAM_NAME, ReaderOptions.DEFAULT.withFromTime(restoreTime)))
                    .hasSameSizeAs(newValues);
        }
    }

    @Test
    void stopsAClusterOnAnOldCopyOfItsDataDirectoriesAndRestoresTheNewerHistory() throws Exception {
        LocalCluster original = createCluster("original", Map.of());
        Path dataDirectory = directory.resolve("original/data");
        List<String> values = new ArrayList<>();
        String clusterId;
        original.start();
        try (TierstreamClient client = TierstreamClient.connect(original.getEndpoints())) {
            var history = new HistoryFixture(client, original);
            clusterId = client.getAdmin().getClusterStatus().view().clusterId();
            client.getAdmin().createStream(STREAM_NAME);
            values.addAll(history.appendValues(STREAM_NAME, "old", 100));
            client.getAdmin().flushStream(STREAM_NAME);
            killProcesses(original);
            Directories.copyRecursively(dataDirectory, directory.resolve("copy"));
            original.start();
            values.addAll(history.appendValues(STREAM_NAME, "new", 300));
            client.getAdmin().flushStream(STREAM_NAME);
            killProcesses(original);
        }
        Directories.deleteRecursively(dataDirectory);
        Directories.copyRecursively(directory.resolve("copy"), dataDirectory);
        List<String> objects = HistoryFixture.listObjects(original);

        assertThatThrownBy(original::start).hasMessageContaining("restore.cluster-id=" + clusterId);
        killProcesses(original);
        assertThat(HistoryFixture.listObjects(original))
                .containsAll(
                        objects.stream().filter(key -> key.startsWith("data/")).toList());

        LocalCluster restored = createCluster("restored", Map.of("restore.cluster-id", clusterId));
        restored.start();
        try (TierstreamClient client = TierstreamClient.connect(restored.getEndpoints())) {
            client.getAdmin().restoreCluster();
            assertThat(groupByKey(new HistoryFixture(client, restored).readValues(STREAM_NAME)))
                    .isEqualTo(groupByKey(values));
        }
    }

    /** Tiers 10 records. The offset 25 is that of a consumer that had read 15 more. */
    private static void commitOffsetsOfLostRecords(HistoryFixture history, LocalCluster cluster) throws Exception {
        try (var kafka = createKafkaAdmin(cluster)) {
            kafka.createTopics(List.of(new NewTopic(PARTITION.topic(), 1, (short) 1)))
                    .all()
                    .get();
            history.appendValues(PARTITION.topic(), "old", 10);
            kafka.alterConsumerGroupOffsets("behind", Map.of(PARTITION, new OffsetAndMetadata(4)))
                    .all()
                    .get();
            kafka.alterConsumerGroupOffsets("ahead", Map.of(PARTITION, new OffsetAndMetadata(25)))
                    .all()
                    .get();
        }
        history.client().getAdmin().flushStream(PARTITION.topic());
        // The groups can be in any container, whose next manifest can have been encoded already.
        for (int round = 0; round < 2; round++) {
            List<String> manifests = HistoryFixture.listObjects(cluster).stream()
                    .filter(key -> key.startsWith("manifest/"))
                    .toList();
            assertThat(Polling.waitUntil(
                            () -> Collections.disjoint(manifests, HistoryFixture.listObjects(cluster)),
                            Duration.ofMinutes(1)))
                    .isTrue();
        }
    }

    /** A consumer that has kept the offset of a lost record reaches the end, and receives every new record. */
    private static void checkConsumersWithOldOffsets(HistoryFixture history, LocalCluster cluster) throws Exception {
        var kafka = new KafkaClients(cluster.getSpec().getKafkaEndpoints(), Map.of("auto.offset.reset", "none"));
        try (var consumer = kafka.createConsumer(Map.of())) {
            consumer.assign(List.of(PARTITION));
            long endOffset = consumer.endOffsets(List.of(PARTITION)).get(PARTITION);
            consumer.seek(PARTITION, 25);
            KafkaClients.waitUntil(
                    "the partition's end",
                    () -> consumer.poll(Duration.ofMillis(100)).isEmpty() && consumer.position(PARTITION) == endOffset);
            List<String> newValues = history.appendValues(PARTITION.topic(), "new", 30);
            assertThat(KafkaClients.pollRecords(consumer, 30))
                    .extracting(ConsumerRecord::value)
                    .isEqualTo(newValues);

            consumer.seek(PARTITION, 25);
            assertThat(KafkaClients.pollRecords(consumer, 30))
                    .extracting(ConsumerRecord::value)
                    .isEqualTo(newValues);
            consumer.seek(PARTITION, 4);
            assertThat(KafkaClients.pollRecords(consumer, 36))
                    .extracting(ConsumerRecord::offset)
                    .isEqualTo(LongStream.concat(LongStream.range(4, 10), LongStream.range(endOffset, endOffset + 30))
                            .boxed()
                            .toList());
            Process kcat = kafka.createKcat("-C -e -q -p 0 -o 25 -t " + PARTITION.topic())
                    .start();
            assertThat(CommandRunner.waitForResult(kcat).getLines()).isEqualTo(newValues);
        }
    }

    private static long fetchCommittedOffset(Admin kafka, String groupId) throws Exception {
        return kafka.listConsumerGroupOffsets(groupId)
                .partitionsToOffsetAndMetadata()
                .get()
                .get(PARTITION)
                .offset();
    }

    private static Admin createKafkaAdmin(LocalCluster cluster) {
        return new KafkaClients(cluster.getSpec().getKafkaEndpoints(), Map.of()).createAdmin();
    }

    private static void assertPrefixes(List<String> values, List<Event> originalEvents, Instant completeBefore) {
        Map<String, List<String>> originalValues =
                groupByKey(originalEvents.stream().map(RestoreIT::getValue).toList());
        groupByKey(values)
                .forEach(
                        (key, prefix) -> assertThat(originalValues.get(key)).startsWith(prefix.toArray(String[]::new)));
        long completeMicros = ChronoUnit.MICROS.between(Instant.EPOCH, completeBefore);
        assertThat(values)
                .containsAll(originalEvents.stream()
                        .filter(event -> event.appendTimeMicros() < completeMicros)
                        .map(RestoreIT::getValue)
                        .toList());
    }

    private static String getValue(Event event) {
        return new String(event.value(), StandardCharsets.UTF_8);
    }

    private static Map<String, List<String>> groupByKey(List<String> values) {
        return values.stream().collect(Collectors.groupingBy(value -> value.substring(0, 2)));
    }

    /** The node must exit. Its start may succeed before that only if its first bucket check has timed out, as in an outage. */
    private static void assertBucketIsRefused(LocalCluster cluster, String message) throws IOException {
        ManagedProcess node = cluster.getNode(1);
        Path logFile = node.getLogFile();
        int oldLineCount = Files.exists(logFile) ? Files.readAllLines(logFile).size() : 0;
        try {
            cluster.start();
        } catch (IOException exception) {
            assertThat(exception).hasMessageContaining(message);
            return;
        }
        Instant readyTime = Instant.now();
        assertThat(Duration.between(readLeadershipTime(logFile, oldLineCount), readyTime))
                .as("the time from the controller's election to the readiness of a node with a foreign bucket")
                .isGreaterThan(FIRST_CHECK_TIMEOUT);
        assertThat(Polling.waitUntil(() -> !node.isRunning(), Duration.ofMinutes(2)))
                .as("whether the node with a foreign bucket has exited")
                .isTrue();
        assertThat(Files.readAllLines(logFile).stream().skip(oldLineCount))
                .anySatisfy(line -> assertThat(line).contains("Halting: ", message));
        killProcesses(cluster);
    }

    /** The election precedes the first view, which starts {@link #FIRST_CHECK_TIMEOUT}, and follows the slow start of the JVM. */
    private static Instant readLeadershipTime(Path logFile, int skippedLineCount) throws IOException {
        return Files.readAllLines(logFile).stream()
                .skip(skippedLineCount)
                .filter(line -> line.endsWith("leads the controller"))
                .map(line -> Instant.parse(line.substring(0, line.indexOf(' '))))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void securedRestoreNeedsACertificateAndPrintsANewAdminToken() throws Exception {
        LocalCluster lost = createCluster("lost", ClusterSpec.parseOverrides(List.of(), true));
        lost.start();
        String clusterId;
        try (var client = TierstreamClient.connect(
                lost.getEndpoints(), ClientOptions.DEFAULT.withCredentials(lost.findAdminCredentials()))) {
            clusterId = client.getAdmin().getClusterStatus().view().clusterId();
            client.getAdmin().createStream(STREAM_NAME);
            client.getAdmin().flushStream(STREAM_NAME);
        }
        killProcesses(lost);
        LocalCluster restored =
                createCluster("restored", ClusterSpec.parseOverrides(List.of("restore.cluster-id=" + clusterId), true));
        restored.start();
        var commands = new CommandRunner(directory, restored.getEndpoints());
        String tokenOptions =
                "--ca-file %s --token-file ".formatted(restored.getAuthority().getCaFile());
        String restore = "restore --json --security-directory "
                + restored.findNodeCredentials().securityDirectory();

        assertThat(commands.runFailingCommand(
                        1, "restore " + tokenOptions + restored.getAuthority().getAdminTokenFile()))
                .contains("--security-directory");
        String adminToken =
                commands.runCommand(restore).parseJson().get("admin_token").asText();

        Path tokenFile = Files.writeString(directory.resolve("admin.token"), adminToken);
        assertThat(commands.runCommand("stream list " + tokenOptions + tokenFile)
                        .output())
                .contains(STREAM_NAME);
        assertThat(commands.runCommand(restore).parseJson().has("admin_token")).isFalse();
    }

    private LocalCluster createCluster(String name, Map<String, String> overrides) throws IOException {
        Map<String, String> settings = new TreeMap<>(HistoryFixture.SETTINGS);
        settings.put("store.loop-count", name.equals("lost") ? "4" : "2");
        settings.putAll(overrides);
        clusters.add(new LocalCluster(
                directory.resolve(name), ClusterSpec.createOnFreePorts(1, directory.resolve("objects"), settings)));
        return clusters.getLast();
    }

    private static void killProcesses(LocalCluster cluster) throws IOException {
        for (ManagedProcess process : cluster.getProcesses().reversed()) {
            process.kill();
        }
    }
}
