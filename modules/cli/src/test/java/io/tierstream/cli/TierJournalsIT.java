package io.tierstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierstream.cli.cluster.ClusterSpec;
import io.tierstream.cli.cluster.Directories;
import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.cluster.ManagedProcess;
import io.tierstream.cli.cluster.Polling;
import io.tierstream.client.EventWriter;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The runbook for the loss of a majority of the controller's log, on a cluster that is killed while it appends and scales. */
@Timeout(300)
@Tag("long")
class TierJournalsIT {
    private static final String STREAM_NAME = "fleet";
    private static final int KEY_COUNT = 10;
    private static final int MIN_EVENT_COUNT = 50_000;

    @TempDir
    Path directory;

    private final List<LocalCluster> clusters = new ArrayList<>();

    private final Set<Long> acknowledgedNumbers = ConcurrentHashMap.newKeySet();

    @AfterEach
    void killClusters() throws IOException {
        for (LocalCluster cluster : clusters) {
            for (ManagedProcess process : cluster.getProcesses().reversed()) {
                process.kill();
            }
        }
    }

    @Test
    void restoresEveryAcknowledgedEventAfterTheLossOfTwoControllerLogs() throws Exception {
        LocalCluster lost = createCluster("lost", 3, Map.of());
        String clusterId = killUnderLoad(lost, true);
        Directories.deleteRecursively(lost.getNodeDataDirectory(2).resolve("raft"));
        Directories.deleteRecursively(lost.getNodeDataDirectory(3).resolve("raft"));
        Map<Path, FileTime> files = listModificationTimes(lost);

        CommandRunner.Result result = tierJournals(lost, 1, 2, 3).assertStatus(0);

        assertThat(result.output()).isEmpty();
        assertThat(result.errors()).containsPattern("Tiered events: [1-9]").contains("every intact event");
        assertThat(listModificationTimes(lost)).isEqualTo(files);
        List<String> objects = HistoryFixture.listObjects(lost);
        assertThat(tierJournals(lost, 1, 2, 3).assertStatus(0).errors()).contains("Tiered events: 0.");
        assertThat(HistoryFixture.listObjects(lost)).isEqualTo(objects);
        Set<Long> numbers = restoreAndReadNumbers(lost, clusterId);
        assertThat(acknowledgedNumbers)
                .filteredOn(number -> !numbers.contains(number))
                .isEmpty();
    }

    /** The two other nodes commit the last entries without the survivor, if it lags. A run on an empty bucket prints what it has. */
    @Test
    void restoresTheEventsOfOneJournalAfterTheLossOfTwoDirectories() throws Exception {
        LocalCluster lost = createCluster("lost", 3, Map.of());
        String clusterId = killUnderLoad(lost, false);
        Directories.deleteRecursively(lost.getNodeDataDirectory(2));
        Directories.deleteRecursively(lost.getNodeDataDirectory(3));

        CommandRunner.Result printed = new CommandRunner(directory, "")
                .runWithInput(formatCommand(lost, 1) + " --set object-store.bucket=" + createEmptyBucket(lost), "")
                .assertStatus(1);
        CommandRunner.Result result = tierJournals(lost, 1);

        assertThat(printed.errors()).contains("unused", "has no owner record");
        List<JsonNode> lines =
                printed.getLines().stream().map(CommandRunner::parseJson).toList();
        assertThat(lines)
                .isNotEmpty()
                .allMatch(line -> line.get("stream").asText().equals(STREAM_NAME));
        Set<Long> numbers = restoreAndReadNumbers(lost, clusterId);
        assertThat(result.errors()).doesNotContain("unused");
        result.assertStatus(result.errors().contains(": gap;") ? 1 : 0);
        // A split whose other parent the survivor lacks ends the prefixes of its keys, so the load ends without one.
        assertThat(lines.stream().map(line -> parseNumber(line.get("value").asText())))
                .filteredOn(number -> !numbers.contains(number))
                .as("events that are not restored, and must follow a reported gap")
                .isSubsetOf(result.getLines().stream()
                        .map(line -> parseNumber(
                                CommandRunner.parseJson(line).get("value").asText()))
                        .collect(Collectors.toSet()));
        assertThat(numbers.size()).isGreaterThan(MIN_EVENT_COUNT / 2);
    }

    @Test
    void refusesBadInput() throws Exception {
        LocalCluster cluster = createCluster("running", 1, Map.of());
        cluster.start();
        var commands = new CommandRunner(directory, "");
        String options = "tier-journals --config " + getConfigFile(cluster) + " ";

        assertThat(commands.runFailingCommand(2, formatCommand(cluster, 1))).contains("in use by a running node");
        cluster.getNode(1).kill();
        assertThat(commands.runFailingCommand(2, options + "absent")).contains("directory=absent does not exist");
        assertThat(commands.runFailingCommand(
                        2, options + cluster.getNodeDataDirectory(1).resolve("journal")))
                .contains("no file named identity");
        assertThat(commands.runFailingCommand(2, "tier-journals " + cluster.getNodeDataDirectory(1)))
                .contains("object-store.endpoint");
        cluster.getObjectStore().kill();
        assertThat(commands.runFailingCommand(1, formatCommand(cluster, 1))).contains("Connection refused");
        Files.writeString(cluster.getNodeDataDirectory(1).resolve("identity"), "format.version=99\n");
        assertThat(commands.runFailingCommand(2, formatCommand(cluster, 1))).contains("format.version=99");
    }

    /** Kills the nodes while a writer has events in flight, and leaves the object store running. Returns the cluster id. */
    private String killUnderLoad(LocalCluster cluster, boolean scalingAtKill) throws Exception {
        cluster.start();
        TierstreamClient client = TierstreamClient.connect(cluster.getEndpoints());
        String clusterId = client.getAdmin().getClusterStatus().view().clusterId();
        client.getAdmin().createStream(STREAM_NAME);
        EventWriter writer = client.createWriter(STREAM_NAME);
        Thread writing = Thread.ofPlatform().daemon().start(() -> appendUntilInterrupted(writer));
        scaleStream(client, 4);
        client.getAdmin().flushStream(STREAM_NAME);
        scaleStream(client, 3);
        Thread scaling = Thread.ofPlatform().daemon().start(() -> {
            try {
                scaleStream(client, scalingAtKill ? Integer.MAX_VALUE : 0);
            } catch (TierstreamException _) {
                // The nodes were killed.
            }
        });
        int endCount = acknowledgedNumbers.size() + MIN_EVENT_COUNT;
        assertThat(Polling.waitUntil(() -> acknowledgedNumbers.size() > endCount, Duration.ofMinutes(1)))
                .isTrue();
        for (int nodeId : cluster.getSpec().getNodeIds()) {
            cluster.getNode(nodeId).kill();
        }
        writing.interrupt();
        scaling.interrupt();
        client.close();
        return clusterId;
    }

    private void appendUntilInterrupted(EventWriter writer) {
        try {
            for (long number = 0; !Thread.currentThread().isInterrupted(); number++) {
                long sentNumber = number;
                String key = "k" + number % KEY_COUNT;
                var _ = writer.append(key, (key + "/" + number + "/" + "x".repeat(300)).getBytes(UTF_8))
                        .thenRun(() -> acknowledgedNumbers.add(sentNumber));
                if (number % 50 == 0) {
                    LockSupport.parkNanos(1_000_000);
                }
            }
        } catch (TierstreamException | IllegalStateException _) {
            // The nodes were killed, and the client was closed.
        }
    }

    private static void scaleStream(TierstreamClient client, int epochCount) {
        List<Bytes> boundaries = List.of(Bytes.ofUtf8("k3"), Bytes.ofUtf8("k6"));
        for (int epoch = 0; epoch < epochCount; epoch++) {
            boolean split = client.getAdmin().getLayout(STREAM_NAME).segments().size() == 1;
            client.getAdmin().scaleStream(STREAM_NAME, split ? boundaries : List.of(), split ? List.of() : boundaries);
        }
    }

    /** Returns the numbers of the restored events, after it has checked that each key has a prefix of its own, in order. */
    private Set<Long> restoreAndReadNumbers(LocalCluster lost, String clusterId) throws IOException {
        lost.getObjectStore().kill();
        LocalCluster restored = createCluster("restored", 1, Map.of("restore.cluster-id", clusterId));
        restored.start();
        new CommandRunner(directory, restored.getEndpoints()).runCommand("restore");
        try (TierstreamClient client = TierstreamClient.connect(restored.getEndpoints())) {
            List<Long> numbers = new HistoryFixture(client, restored)
                    .readValues(STREAM_NAME).stream()
                            .map(TierJournalsIT::parseNumber)
                            .toList();
            long[] nextNumbers = LongStream.range(0, KEY_COUNT).toArray();
            for (long number : numbers) {
                int keyIndex = (int) (number % KEY_COUNT);
                assertThat(number).isEqualTo(nextNumbers[keyIndex]);
                nextNumbers[keyIndex] += KEY_COUNT;
            }
            return new HashSet<>(numbers);
        }
    }

    private CommandRunner.Result tierJournals(LocalCluster cluster, int... nodeIds) throws IOException {
        return new CommandRunner(directory, "").runWithInput(formatCommand(cluster, nodeIds), "");
    }

    private static String formatCommand(LocalCluster cluster, int... nodeIds) {
        return IntStream.of(nodeIds)
                .mapToObj(nodeId -> cluster.getNodeDataDirectory(nodeId).toString())
                .collect(Collectors.joining(" ", "tier-journals --config " + getConfigFile(cluster) + " ", ""));
    }

    private static Path getConfigFile(LocalCluster cluster) {
        return cluster.getDirectory().resolve("config/node-1.properties");
    }

    private static String createEmptyBucket(LocalCluster cluster) throws IOException {
        return Files.createDirectory(cluster.getObjectStoreDirectory().resolve("empty"))
                .getFileName()
                .toString();
    }

    private static long parseNumber(String value) {
        return Long.parseLong(value.split("/", -1)[1]);
    }

    private static Map<Path, FileTime> listModificationTimes(LocalCluster cluster) throws IOException {
        Map<Path, FileTime> times = new TreeMap<>();
        try (Stream<Path> files = Files.walk(cluster.getDirectory().resolve("data"))) {
            for (Path file : files.toList()) {
                times.put(file, Files.getLastModifiedTime(file));
            }
        }
        return times;
    }

    private LocalCluster createCluster(String name, int nodeCount, Map<String, String> overrides) throws IOException {
        Map<String, String> settings = new TreeMap<>(HistoryFixture.SETTINGS);
        settings.put("store.loop-count", "2");
        settings.putAll(overrides);
        clusters.add(new LocalCluster(
                directory.resolve(name),
                ClusterSpec.createOnFreePorts(nodeCount, directory.resolve("objects"), settings)));
        return clusters.getLast();
    }
}
