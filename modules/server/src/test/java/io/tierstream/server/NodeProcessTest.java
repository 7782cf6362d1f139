package io.tierstream.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.Admin;
import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.client.EventWriter;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes with sockets, files, Raft and the S3 emulator, used through the public client. */
@Timeout(90)
class NodeProcessTest {
    private static final String STREAM = "events";
    private static final int KEY_COUNT = 10;
    private static final int EVENTS_PER_ROUND = 2_000;

    @TempDir
    Path directory;

    private int appendedCount;

    @Test
    void singleNodeKeepsTieredAndUntieredEventsAcrossARestart() throws IOException {
        try (var cluster = new InProcessCluster(directory, 1)) {
            cluster.startNode(1);
            TierstreamClient client = cluster.connectClient(1);
            client.getAdmin().createStream(STREAM);
            try (EventWriter writer = client.createWriter(STREAM)) {
                appendEvents(writer);
                writer.flush();
                client.getAdmin().flushStream(STREAM);
                appendEvents(writer);
            }

            cluster.removeNode(1).drainAndClose();
            cluster.startNode(1);

            assertAllEventsInKeyOrder(client);
            assertThat(client.getAdmin().describeStream(STREAM).storedBytes()).isPositive();
        }
    }

    @Test
    void threeNodesAcknowledgeAppendsWhileEachInTurnIsDown() throws IOException, InterruptedException {
        try (var cluster = new InProcessCluster(directory, 3)) {
            List<Integer> nodeIds = List.of(1, 2, 3);
            nodeIds.forEach(cluster::startNode);
            TierstreamClient client = cluster.connectClient(1);
            client.getAdmin().createStream(STREAM);
            try (EventWriter writer = client.createWriter(STREAM)) {
                appendEvents(writer);
                client.getAdmin().scaleStream(STREAM, List.of(Bytes.ofUtf8("key-3"), Bytes.ofUtf8("key-6")), List.of());
                for (int nodeId : nodeIds) {
                    appendEvents(writer);
                    cluster.removeNode(nodeId).drainAndClose();
                    appendEvents(writer);
                    writer.flush();
                    NodeInfo stoppedNode = fetchMember(client, nodeId).node();
                    cluster.startNode(nodeId);
                    waitUntilRejoined(client, stoppedNode);
                }
            }

            assertAllEventsInKeyOrder(client);
        }
    }

    /** A node that has just started does not count towards a quorum yet, so appends may wait until all have returned. */
    @Test
    void threeNodesKeepEveryEventWhenEachStopsBeforeThePreviousOneHasRejoined() throws IOException {
        try (var cluster = new InProcessCluster(directory, 3)) {
            List<Integer> nodeIds = List.of(1, 2, 3);
            nodeIds.forEach(cluster::startNode);
            TierstreamClient client = cluster.connectClient(1);
            client.getAdmin().createStream(STREAM);
            try (EventWriter writer = client.createWriter(STREAM)) {
                for (int nodeId : nodeIds) {
                    appendEvents(writer);
                    cluster.removeNode(nodeId).drainAndClose();
                    appendEvents(writer);
                    cluster.startNode(nodeId);
                }
            }

            assertAllEventsInKeyOrder(client);
        }
    }

    @Test
    void rolesRunOnSeparateNodes() throws IOException {
        try (var cluster = new InProcessCluster(directory, 1)) {
            cluster.startNode(1, "node.roles=controller");
            cluster.startNode(2, "node.roles=journal");
            cluster.startNode(3, "node.roles=store");
            TierstreamClient client = cluster.connectClient(3);
            client.getAdmin().createStream(STREAM);
            try (EventWriter writer = client.createWriter(STREAM)) {
                appendEvents(writer);
            }

            assertAllEventsInKeyOrder(client);
        }
    }

    @Test
    void stopsANodeWhoseDataBelongsToAnotherCluster() throws IOException, InterruptedException {
        try (var cluster = new InProcessCluster(directory, 1)) {
            try (var foreignData = DataDirectory.open(cluster.getDataDirectory(2), 2)) {
                foreignData.saveClusterId("other-cluster");
            }

            cluster.startNode(1);
            cluster.startNode(2);

            assertThat(cluster.fatalErrors.take()).hasMessageContainingAll("refused", "other-cluster");
        }
    }

    @Test
    void acceptsDeclareNodeLostFromAClientThatConnectsWhileNoNodeHasAView() throws IOException {
        try (var cluster = new InProcessCluster(directory, 3)) {
            List.of(1, 2, 3).forEach(cluster::startNode);
            cluster.connectClient(1).getAdmin().createStream("kept");
            List.of(1, 2, 3).forEach(nodeId -> cluster.removeNode(nodeId).close());
            List.of(1, 2).forEach(cluster::startNode);

            Admin admin = cluster.connectClient(1).getAdmin();
            admin.declareNodeLost(3);

            assertThat(admin.describeStream("kept").eventCount()).isZero();
        }
    }

    @Test
    void namesAPortThatIsInUseAndLeavesNothingOpen() throws IOException {
        try (var cluster = new InProcessCluster(directory, 1)) {
            for (int port : List.of(cluster.getPort(1), cluster.getRaftPort(1))) {
                try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                    assertThatThrownBy(() -> cluster.startNode(1))
                            .isInstanceOf(TierstreamException.class)
                            .hasMessageContainingAll("node.id=1 cannot start", "127.0.0.1:" + port);
                }
            }

            cluster.startNode(1);
        }
    }

    @Test
    void refusesAMemoryBudgetAboveTheDirectMemoryLimit() throws IOException {
        try (var cluster = new InProcessCluster(directory, 1)) {
            assertThatThrownBy(() -> cluster.startNode(1, "memory.budget=1TiB"))
                    .hasMessageContainingAll("memory.budget=1TiB", "MaxDirectMemorySize");
        }
    }

    @Test
    void namesADataDirectoryThatIsAFile() throws IOException {
        try (var cluster = new InProcessCluster(directory, 1)) {
            Path file = Files.createFile(cluster.getDataDirectory(1));

            assertThatThrownBy(() -> cluster.startNode(1))
                    .isInstanceOf(TierstreamException.class)
                    .hasMessageContaining(file.toString());
        }
    }

    private static Member fetchMember(TierstreamClient client, int nodeId) {
        return client.getAdmin().getClusterStatus().view().findMember(nodeId);
    }

    /** Waits until a later incarnation of the node is up. */
    private static void waitUntilRejoined(TierstreamClient client, NodeInfo stoppedNode) throws InterruptedException {
        while (true) {
            Member member = fetchMember(client, stoppedNode.nodeId());
            if (member.state() == NodeState.UP && member.node().incarnation() != stoppedNode.incarnation()) {
                return;
            }
            Thread.sleep(20);
        }
    }

    /** The value of each event is its index among the events of its key. */
    private void appendEvents(EventWriter writer) {
        for (int index = 0; index < EVENTS_PER_ROUND; index++, appendedCount++) {
            writer.append(
                    "key-" + appendedCount % KEY_COUNT,
                    String.valueOf(appendedCount / KEY_COUNT).getBytes(UTF_8));
        }
    }

    private void assertAllEventsInKeyOrder(TierstreamClient client) {
        Map<String, Integer> countsByKey = new HashMap<>();
        try (EventReader reader = client.createReader(STREAM, ReaderOptions.DEFAULT)) {
            while (!reader.isEndOfStream()) {
                for (Event event : reader.poll(Duration.ofSeconds(1))) {
                    int expectedIndex = countsByKey.merge(new String(event.key(), UTF_8), 1, Integer::sum) - 1;
                    assertThat(new String(event.value(), UTF_8)).isEqualTo(String.valueOf(expectedIndex));
                }
            }
        }
        assertThat(countsByKey.values()).hasSize(KEY_COUNT).containsOnly(appendedCount / KEY_COUNT);
    }
}
