package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.cli.cluster.ClusterSpec;
import io.tierstream.cli.cluster.Directories;
import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.cluster.ManagedProcess;
import io.tierstream.cli.cluster.Polling;
import io.tierstream.client.TierstreamClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A power cut of three node processes, after which one or two of their directories are gone. */
@Timeout(300)
@Tag("long")
class VoterLossIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path directory;

    private final List<LocalCluster> clusters = new ArrayList<>();
    private LocalCluster cluster;
    private CommandRunner commands;
    private String clusterId;

    @BeforeEach
    void appendAndCutPower() throws IOException {
        startCluster("first", 3, Map.of("journal.capacity", "128MiB"));
        commands.runCommand("stream create events");
        appendEvent("first");
        try (TierstreamClient client = TierstreamClient.connect(cluster.getEndpoints())) {
            clusterId = client.getAdmin().getClusterStatus().view().clusterId();
        }
        killNodes();
    }

    @AfterEach
    void killClusters() throws IOException {
        for (LocalCluster started : clusters) {
            for (ManagedProcess process : started.getProcesses().reversed()) {
                process.kill();
            }
        }
    }

    @Test
    void oneDeclarationEndsTheWaitForADestroyedNode() throws IOException {
        Directories.deleteRecursively(cluster.getNodeDataDirectory(3));
        launchNodes(1, 2);
        waitForStatus("until voters [3] answer");
        commands.runFailingCommand(1, "read events --timeout 3s");

        commands.runCommand("cluster declare-lost 3 --timeout 60s");
        appendEvent("second");
        killNodes();
        launchNodes(1, 2);
        appendEvent("third");

        launchNodes(3);
        try (TierstreamClient client = TierstreamClient.connect(cluster.getEndpoints())) {
            Polling.Condition isVoterAgain =
                    () -> client.getAdmin().getClusterStatus().view().voterIds().equals(List.of(1, 2, 3));
            assertThat(Polling.waitUntil(isVoterAgain, TIMEOUT)).isTrue();
        }
        waitForStatus("under-replicated extents: 0");
        cluster.getNode(1).kill();
        appendEvent("fourth");
        assertThat(commands.runCommand("read events").getLines()).containsExactly("first", "second", "third", "fourth");

        killNodes();
        launchNodes(2, 3);
        waitForStatus("until voters [1] answer");
        commands.runCommand("cluster declare-lost 1 --timeout 60s");
        assertThat(commands.runCommand("read events").getLines()).containsExactly("first", "second", "third", "fourth");
    }

    @Test
    void declarationIsRefusedForALostAndAnEmptyVoterAndTheNamedProcedureRecoversTheEvents() throws IOException {
        Directories.deleteRecursively(cluster.getNodeDataDirectory(2).resolve("raft"));
        Directories.deleteRecursively(cluster.getNodeDataDirectory(3));
        launchNodes(1, 2);
        waitForStatus("until voters [3] answer");

        assertThat(commands.runFailingCommand(2, "cluster declare-lost 3 --timeout 60s"))
                .contains("voters [2, 3] of [1, 2, 3]", "tier-journals", "restore");
        launchNodes(3);
        waitForStatus("tier-journals");

        killNodes();
        new CommandRunner(directory, "")
                .runCommand("tier-journals --config %s %s %s"
                        .formatted(
                                cluster.getDirectory().resolve("config/node-1.properties"),
                                cluster.getNodeDataDirectory(1),
                                cluster.getNodeDataDirectory(2)));
        cluster.getObjectStore().kill();
        startCluster("restored", 1, Map.of("restore.cluster-id", clusterId));
        commands.runCommand("restore");
        assertThat(commands.runCommand("read events").getLines()).containsExactly("first");
    }

    /** Two voters have old logs, which the positions beside them contradict. */
    @Test
    void refusedDeclarationLeavesTheDeclaredVotersLogIntact() throws IOException {
        for (int nodeId : List.of(1, 2)) {
            Directories.copyRecursively(getRaftDirectory(nodeId), directory.resolve("old-raft-" + nodeId));
        }
        cluster.start();
        commands.runCommand("stream create later --timeout 60s");
        killNodes();
        for (int nodeId : List.of(1, 2)) {
            Directories.deleteRecursively(getRaftDirectory(nodeId));
            Files.move(directory.resolve("old-raft-" + nodeId), getRaftDirectory(nodeId));
        }
        launchNodes(1, 2);
        waitForStatus("until voters [3] answer");
        assertThat(commands.runFailingCommand(2, "cluster declare-lost 3 --timeout 60s"))
                .contains("old copy");

        launchNodes(3);

        assertThat(commands.runCommand("stream list --timeout 60s").output()).contains("later");
        assertThat(commands.runCommand("read events").getLines()).containsExactly("first");
    }

    private Path getRaftDirectory(int nodeId) {
        return cluster.getNodeDataDirectory(nodeId).resolve("raft");
    }

    private void startCluster(String name, int nodeCount, Map<String, String> settings) throws IOException {
        cluster = new LocalCluster(
                directory.resolve(name),
                ClusterSpec.createOnFreePorts(nodeCount, directory.resolve("objects"), settings));
        clusters.add(cluster);
        cluster.start();
        commands = new CommandRunner(directory, cluster.getEndpoints());
    }

    private void appendEvent(String value) throws IOException {
        commands.runWithInput("append events --key k --timeout 60s", value + "\n")
                .assertStatus(0);
    }

    private void launchNodes(int... nodeIds) throws IOException {
        for (int nodeId : nodeIds) {
            cluster.launchNode(nodeId);
        }
    }

    private void killNodes() throws IOException {
        for (int nodeId : cluster.getSpec().getNodeIds()) {
            cluster.getNode(nodeId).kill();
        }
    }

    private void waitForStatus(String expectedText) throws IOException {
        Polling.Condition isReported =
                () -> commands.runWithInput("cluster status", "").output().contains(expectedText);
        assertThat(Polling.waitUntil(isReported, TIMEOUT))
                .as("a status with '%s'", expectedText)
                .isTrue();
    }
}
