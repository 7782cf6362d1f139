package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierstream.cli.cluster.ClusterProbe;
import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.cluster.ManagedProcess;
import io.tierstream.cli.cluster.Polling;
import io.tierstream.cli.cluster.TemporaryCluster;
import io.tierstream.client.Admin;
import io.tierstream.client.EventWriter;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.model.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Three node processes take continuous appends through a split, a SIGKILL of the busiest node and a merge. The stream is
 * then flushed and the whole cluster restarted, and each test checks the result in one way.
 */
@Timeout(300)
@Tag("long")
class DurabilityIT {
    private static final String STREAM_NAME = "fleet";
    private static final int JOURNAL_CAPACITY_BYTES = 128 << 20;
    private static final int EVENTS_PER_STEP = 4000;
    private static final int FILLER_EVENT_BYTES = 64 << 10;

    private static TemporaryCluster temporaryCluster;
    private static LocalCluster cluster;
    private static CommandRunner commands;
    private static Map<String, List<String>> acknowledgedValuesByKey;
    private static List<Path> journalFilesWithEvents;

    @BeforeAll
    @Timeout(300)
    static void appendThroughFaultsAndRestart() throws IOException {
        temporaryCluster = TemporaryCluster.start(
                3,
                Map.of(
                        "journal.capacity", String.valueOf(JOURNAL_CAPACITY_BYTES),
                        "memory.budget", "512MiB",
                        "tiering.window-age", "1s",
                        "scaling.automatic", "false"));
        cluster = temporaryCluster.getCluster();
        commands = new CommandRunner(cluster.getDirectory(), cluster.getEndpoints());
        try (TierstreamClient client = TierstreamClient.connect(cluster.getEndpoints())) {
            Admin admin = client.getAdmin();
            admin.createStream(STREAM_NAME);
            var load = new ContinuousLoad(client, STREAM_NAME);
            load.waitForProgress(EVENTS_PER_STEP);

            assertThat(admin.scaleStream(STREAM_NAME, toKeys("c", "e", "h"), List.of())
                            .segments())
                    .hasSize(4);
            load.waitForProgress(EVENTS_PER_STEP);

            killBusiestNode(admin, 4);
            load.waitForProgress(EVENTS_PER_STEP);

            assertThat(admin.scaleStream(STREAM_NAME, List.of(), toKeys("c", "h"))
                            .segments())
                    .hasSize(2);
            load.waitForProgress(EVENTS_PER_STEP);
            acknowledgedValuesByKey = load.stopAndGetValuesByKey();
        }
        commands.runCommand("stream flush " + STREAM_NAME);
        cluster.stop();
        journalFilesWithEvents = findJournalFilesWithEvents();
        assertThat(cluster.start()).hasSize(4);
    }

    @AfterAll
    static void deleteCluster() {
        if (temporaryCluster != null) {
            temporaryCluster.close();
        }
    }

    @Test
    void readsEveryAcknowledgedEventOnceAndInOrderBeforeAndAfterTheJournalFilesAreReused() throws IOException {
        assertAcknowledgedEventsEqual(readValuesByKey());

        for (int nodeId : cluster.getSpec().getNodeIds()) {
            assertThat(journalFilesWithEvents).anyMatch(file -> file.startsWith(getJournalDirectory(nodeId)));
        }
        appendFiller(3L * JOURNAL_CAPACITY_BYTES);
        for (ManagedProcess process : cluster.getProcesses()) {
            process.kill();
        }
        assertThat(journalFilesWithEvents).allMatch(Files::exists);
        assertThat(findJournalFilesWithEvents()).isEmpty();

        cluster.start();
        assertAcknowledgedEventsEqual(readValuesByKey());
    }

    @Test
    void describesAllEventsAsTiered() throws IOException {
        JsonNode description =
                commands.runCommand("stream describe --json " + STREAM_NAME).parseJson();

        assertThat(description.get("event_count").asInt())
                .isEqualTo(acknowledgedValuesByKey.values().stream()
                        .mapToInt(List::size)
                        .sum());
        assertThat(description.get("active_segment_count").asInt()).isEqualTo(2);
        assertThat(description.get("untiered_bytes").asLong()).isZero();
        assertThat(description.get("stored_bytes").asLong()).isPositive();
    }

    @Test
    void listsChunksWhoseRowsInDuckDbEqualTheEvents() throws IOException, SQLException {
        String files = commands.runCommand("stream files " + STREAM_NAME).getLines().stream()
                .map(url -> "'" + cluster.getObjectStoreDirectory().resolve(url.substring("s3://".length())) + "'")
                .collect(Collectors.joining(", "));
        var properties = new Properties();
        properties.setProperty("autoinstall_known_extensions", "false");
        properties.setProperty("autoload_known_extensions", "false");
        Map<String, List<String>> valuesByKey = new TreeMap<>();

        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:", properties);
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("""
                        SELECT decode(key), decode(value) FROM read_parquet([%s])
                        WHERE stream = '%s' ORDER BY segment_id, event_offset
                        """.formatted(files, STREAM_NAME))) {
            while (rows.next()) {
                valuesByKey
                        .computeIfAbsent(rows.getString(1), _ -> new ArrayList<>())
                        .add(rows.getString(2));
            }
        }

        assertAcknowledgedEventsEqual(valuesByKey);
    }

    /** Segment counts arrive with heartbeats, so this first waits until they add up to {@code segmentCount}. */
    private static void killBusiestNode(Admin admin, int segmentCount) throws IOException {
        Polling.Condition areCountsCurrent = () -> {
            ClusterStatus status = admin.getClusterStatus();
            return cluster.getSpec().getNodeIds().stream()
                            .mapToInt(nodeId -> ClusterProbe.countSegments(status, nodeId))
                            .sum()
                    == segmentCount;
        };
        assertThat(Polling.waitUntil(areCountsCurrent, Duration.ofSeconds(30))).isTrue();
        cluster.getNode(ClusterProbe.findBusiestNode(admin.getClusterStatus())).kill();
    }

    private static void appendFiller(long byteCount) {
        try (TierstreamClient client = TierstreamClient.connect(cluster.getEndpoints())) {
            client.getAdmin().createStream("filler");
            try (EventWriter writer = client.createWriter("filler")) {
                byte[] value = new byte[FILLER_EVENT_BYTES];
                var random = new SplittableRandom(1);
                for (long index = 0; index < byteCount / FILLER_EVENT_BYTES; index++) {
                    random.nextBytes(value); // The journal would compress repeated bytes.

                    writer.append("key", value);
                }
            }
        }
    }

    private static Map<String, List<String>> readValuesByKey() {
        return ContinuousLoad.readValuesByKey(cluster.getEndpoints(), STREAM_NAME);
    }

    private static void assertAcknowledgedEventsEqual(Map<String, List<String>> valuesByKey) {
        assertThat(valuesByKey.keySet()).isEqualTo(acknowledgedValuesByKey.keySet());
        acknowledgedValuesByKey.forEach((key, values) ->
                assertThat(valuesByKey.get(key)).as("key=%s", key).isEqualTo(values));
    }

    private static List<Path> findJournalFilesWithEvents() throws IOException {
        List<Path> matchingFiles = new ArrayList<>();
        for (int nodeId : cluster.getSpec().getNodeIds()) {
            try (Stream<Path> files = Files.list(getJournalDirectory(nodeId))) {
                for (Path file : files.sorted().toList()) {
                    if (Files.readString(file, ISO_8859_1).contains(ContinuousLoad.VALUE_MARKER)) {
                        matchingFiles.add(file);
                    }
                }
            }
        }
        return matchingFiles;
    }

    private static Path getJournalDirectory(int nodeId) {
        return cluster.getNodeDataDirectory(nodeId).resolve("journal");
    }

    private static List<Bytes> toKeys(String... keys) {
        return Stream.of(keys).map(Bytes::ofUtf8).toList();
    }
}
