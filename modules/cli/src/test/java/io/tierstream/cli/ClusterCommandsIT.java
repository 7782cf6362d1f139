package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierstream.cli.cluster.ClusterSpec;
import io.tierstream.cli.cluster.Directories;
import io.tierstream.cli.cluster.LocalCluster;
import io.tierstream.cli.cluster.ManagedProcess;
import io.tierstream.cli.cluster.Polling;
import io.tierstream.s3emulator.FaultSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code cluster} and {@code object-store} as processes, on the default directory. */
class ClusterCommandsIT {
    @TempDir
    Path workingDirectory;

    private LocalCluster cluster;
    private CommandRunner commands;
    private String startCommand;

    @BeforeEach
    void chooseFreePorts() throws IOException {
        cluster = new LocalCluster(
                workingDirectory.resolve(".tierstream"), ClusterSpec.createOnFreePorts(3, null, Map.of()));
        commands = new CommandRunner(workingDirectory, cluster.getEndpoints());
        startCommand = "cluster start --set journal.capacity=128MiB --base-port "
                + cluster.getSpec().basePort();
    }

    @AfterEach
    void killProcesses() throws IOException {
        for (ManagedProcess process : cluster.getProcesses()) {
            process.kill();
        }
    }

    @Test
    void addsANodeToARunningCluster() throws IOException {
        commands.runCommand(startCommand);
        commands.runCommand("stream create events");
        cluster = new LocalCluster(cluster.getDirectory(), cluster.getSpec().withNodeCount(4));

        assertThat(commands.runCommand("cluster start --nodes 4").output()).contains("Started node-4 in");

        JsonNode status = commands.runCommand("cluster status --json").parseJson();
        assertThat(status.at("/nodes/3/state").asText()).isEqualTo("up");
        commands.runWithInput("append events --key k", "value\n").assertStatus(0);
        assertThat(commands.runFailingCommand(2, "cluster start --nodes 3"))
                .contains("--nodes=3 is outside the range [4, 50]");
    }

    @Test
    void reportsAndRestartsNodesThatAreDown() throws IOException {
        commands.runCommand(startCommand);
        commands.runCommand("stream create events");
        commands.runWithInput("append events --key k", "before\n").assertStatus(0);
        JsonNode healthy = commands.runCommand("cluster status --json").parseJson();
        assertHealthyStatus(healthy);

        cluster.getNode(3).kill();
        Directories.deleteRecursively(cluster.getNodeDataDirectory(3));
        assertThat(commands.runCommand("cluster start").output()).contains("Started node-3 in");
        assertThat(Files.readString(cluster.getDirectory().resolve("config/node-3.properties")))
                .contains("journal.capacity=128MiB");
        commands.runWithInput("append events --key k", "after\n").assertStatus(0);
        assertThat(commands.runCommand("read events").getLines()).containsExactly("before", "after");

        cluster.getNode(3).kill();
        var elsewhere = new CommandRunner(cluster.getObjectStoreDirectory(), cluster.getEndpoints());
        Polling.Condition isReportedDown = () -> elsewhere
                .runCommand("cluster status --json")
                .parseJson()
                .at("/nodes/2/state")
                .asText()
                .equals("down");
        assertThat(Polling.waitUntil(isReportedDown, Duration.ofSeconds(60))).isTrue();
        commands.runCommand("cluster declare-lost 3");
        assertThat(commands.runCommand("cluster status").output()).containsPattern("3 +\\S+ +lost");

        cluster.getNode(2).kill();
        cluster.getNode(1).pause();
        JsonNode withoutQuorum =
                commands.runCommand("cluster status --json --timeout 500ms").parseJson();
        assertThat(withoutQuorum.get("controller_available").asBoolean()).isFalse();
        assertThat(withoutQuorum.at("/nodes/0/pid")).isEqualTo(healthy.at("/nodes/0/pid"));
        assertThat(withoutQuorum.at("/nodes/1/state").asText()).isEqualTo("down");

        commands.runCommand("cluster stop");
        assertNothingRuns();
    }

    @Test
    void runsOneNodeAndChangesTheFaultsOfItsObjectStore() throws IOException {
        assertThat(commands.runCommand(startCommand + " --nodes 1").output()).contains("replication factor is 1");

        commands.runCommand("object-store set --put-latency 300ms --write-bandwidth 20MB/s");
        commands.runCommand("object-store set --error-rate 0.1");
        assertThat(commands.runFailingCommand(2, "object-store set --get-latency 1s --error-rate 2"))
                .contains("[0, 1]");
        assertThat(cluster.createObjectStoreClient().getFaults())
                .isEqualTo(new FaultSettings(Duration.ofMillis(300), Duration.ZERO, 20_000_000, 0.1));
        commands.runCommand("object-store set --reset");
        assertThat(cluster.createObjectStoreClient().getFaults()).isEqualTo(FaultSettings.NONE);
        assertThat(commands.runFailingCommand(2, "cluster start --nodes 3"))
                .contains("--nodes=3 is outside the range [1, 2]");
    }

    @Test
    void recoversThroughDeclareLostWhenAllNodesRestartAndOneVoterIsMissing() throws IOException {
        commands.runCommand(startCommand);
        commands.runCommand("stream create events");
        commands.runWithInput("append events --key k", "before\n").assertStatus(0);
        for (int nodeId : cluster.getSpec().getNodeIds()) {
            cluster.getNode(nodeId).kill();
        }
        cluster.launchNode(1);
        cluster.launchNode(2);

        Polling.Condition namesTheCommand =
                () -> commands.runCommand("cluster status").output().contains("declare-lost");
        assertThat(Polling.waitUntil(namesTheCommand, Duration.ofSeconds(60))).isTrue();
        commands.runCommand("cluster declare-lost 3 --timeout 60s");

        commands.runWithInput("append events --key k", "after\n").assertStatus(0);
        assertThat(commands.runCommand("read events").getLines()).containsExactly("before", "after");
    }

    @Test
    void namesAPortInUseAndTheEndpointsThatDoNotAnswer() throws IOException {
        int port = cluster.getSpec().getNodeAddress(2).port();
        try (var silentServer = new ServerSocket(port, 50, InetAddress.getLoopbackAddress())) {
            assertThat(commands.runFailingCommand(1, startCommand)).contains("port=" + port, "--base-port");
            assertNothingRuns();

            String endpoint = "127.0.0.1:" + silentServer.getLocalPort();
            assertThat(commands.runFailingCommand(1, "stream list --endpoints " + endpoint))
                    .contains("no node answered", endpoint);
        }
    }

    @Test
    void reportsTheLogOfANodeThatExitsDuringStartUpAndLeavesNothingRunning() throws IOException {
        Files.createDirectories(cluster.getNodeDataDirectory(2).resolve("journal"));

        assertThat(commands.runFailingCommand(1, startCommand)).contains("node-2 exited", "no identity file");
        assertNothingRuns();
    }

    private void assertHealthyStatus(JsonNode status) throws IOException {
        assertThat(status.get("endpoints").asText()).isEqualTo(cluster.getEndpoints());
        assertThat(status.get("kafka_endpoints").asText())
                .isEqualTo(cluster.getSpec().getKafkaEndpoints());
        assertThat(status.at("/object_store/url").asText()).startsWith("http://127.0.0.1:");
        assertThat(status.at("/object_store/pid").asLong())
                .isEqualTo(cluster.getObjectStore().findHandle().orElseThrow().pid());
        assertThat(Path.of(status.at("/object_store/data_directory").asText())).isDirectory();
        assertThat(status.get("nodes"))
                .hasSize(3)
                .filteredOn(node -> node.get("controller_leader").asBoolean())
                .hasSize(1);
        for (JsonNode node : status.get("nodes")) {
            ProcessHandle process = ProcessHandle.of(node.get("pid").asLong()).orElseThrow();
            assertThat(process.info().command().orElseThrow()).endsWith("java");
            assertThat(node.get("id").isInt() && node.get("segment_count").isInt())
                    .isTrue();
            assertThat(node.get("roles")).map(JsonNode::asText).containsExactly("controller", "journal", "store");
            assertThat(node.get("state").asText()).isEqualTo("up");
            assertThat(Path.of(node.get("data_directory").asText())).isDirectory();
            assertThat(node.get("http_url").asText()).startsWith("http://127.0.0.1:");
        }
    }

    private void assertNothingRuns() {
        String directory = cluster.getDirectory().toString();
        assertThat(ProcessHandle.allProcesses())
                .noneMatch(process -> process.info().commandLine().orElse("").contains(directory));
    }
}
