package io.tierstream.journal.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.journal.JournalConfig;
import io.tierstream.journal.log.TestCluster.Node;
import io.tierstream.protocol.message.JournalMessage.OpenSession;
import io.tierstream.protocol.model.Extent;
import io.tierstream.protocol.model.JournalLoad;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaBalancerTest {
    private static final int CAPACITY_BYTES = 1 << 20;
    private static final int ENTRY_BYTES = 1_000;
    private static final Duration APPEND_INTERVAL = Duration.ofMillis(20);

    private TestCluster cluster;
    private int sessionCount;

    @Test
    void leavesFullJournalsWithoutDelayingACommitAndReturnsToTheLocalOne() {
        startCluster(6, JournalConfig.createSmall(3, CAPACITY_BYTES));
        TestOwner owner = cluster.recoverOwner(0);
        owner.obeysTruncationRequests = false;

        for (int count = 0; count < CAPACITY_BYTES / ENTRY_BYTES * 3 / 4; count++) {
            appendEntries(List.of(owner), APPEND_INTERVAL);
            assertThat(owner.getPendingCount()).isZero();
            assertThat(owner.getFreePercent()).isGreaterThanOrEqualTo(35);
        }
        cluster.verifyLog(owner);
        assertThat(cluster.getExtents().getLast().getNodeIds()).doesNotContain(0);
        owner.truncate(owner.commitIndex - 1);

        cluster.waitUntil(() -> cluster.getExtents().getLast().getNodeIds().contains(0));
    }

    @Test
    void spreadsTheWritesOfLogsThatStartOnTheSameNodesAndThenSettles() {
        JournalConfig small = JournalConfig.createSmall(3, CAPACITY_BYTES);
        startCluster(3, withExtentBytes(small, CAPACITY_BYTES));
        List<TestOwner> owners = IntStream.range(0, 3)
                .mapToObj(index -> cluster.recoverOwner(index, index))
                .toList();
        while (cluster.nodes.size() < 12) {
            cluster.addNode();
        }

        appendAndTruncate(owners, 10);
        sessionCount = 0;
        appendAndTruncate(owners, 8);

        assertThat(sessionCount).isZero();
        long logBytesPerSecond = ENTRY_BYTES * Duration.ofSeconds(1).dividedBy(APPEND_INTERVAL);
        assertThat(cluster.nodes)
                .allSatisfy(node ->
                        assertThat(node.replica.getLoad().bytesPerSecond()).isLessThan(logBytesPerSecond * 3 / 2));
    }

    @Test
    void repairDividesAnExtentAmongJournalsAndLeavesTheSpaceOfHighPriorityAppends() {
        cluster = new TestCluster(1, 3, withExtentBytes(JournalConfig.createSmall(3, CAPACITY_BYTES), Long.MAX_VALUE));
        TestOwner owner = cluster.recoverOwner(0);
        cluster.fillJournal(owner, 50);
        cluster.config = JournalConfig.createSmall(3, CAPACITY_BYTES / 2);
        List<Node> smallNodes = List.of(cluster.addNode(), cluster.addNode());
        cluster.startLoadReports(Duration.ofMillis(100));

        cluster.getNode(2).stop();

        cluster.waitUntil(() -> cluster.getExtents().stream()
                .map(Extent::getNodeIds)
                .allMatch(nodeIds -> nodeIds.size() == 3 && !nodeIds.contains(2)));
        for (Node node : smallNodes) {
            JournalLoad load = node.replica.getLoad();
            assertThat(100 * load.freeBytes() / load.capacityBytes()).isGreaterThanOrEqualTo(19);
        }
        cluster.verifyLog(owner);
    }

    private void startCluster(int nodeCount, JournalConfig config) {
        cluster = new TestCluster(1, nodeCount, config);
        cluster.startLoadReports(Duration.ofMillis(100));
        cluster.world
                .getNetwork()
                .addObserver((_, _, _, message) -> sessionCount += message instanceof OpenSession ? 1 : 0);
    }

    private void appendAndTruncate(List<TestOwner> owners, int seconds) {
        for (int second = 0; second < seconds; second++) {
            appendEntries(owners, Duration.ofSeconds(1));
            owners.forEach(owner -> owner.truncate(owner.commitIndex - 1));
        }
    }

    private void appendEntries(List<TestOwner> owners, Duration duration) {
        for (long count = 0; count < duration.dividedBy(APPEND_INTERVAL); count++) {
            owners.forEach(owner -> owner.appendEntry(ENTRY_BYTES));
            cluster.world.runFor(APPEND_INTERVAL);
        }
    }

    private static JournalConfig withExtentBytes(JournalConfig config, long extentBytes) {
        return new JournalConfig(
                config.replicationFactor(),
                config.capacityBytes(),
                config.fileBytes(),
                config.reserveBytes(),
                config.batchBytes(),
                extentBytes,
                config.maxReplicaLagBytes(),
                config.repairBytesPerSecond(),
                config.tickNanos(),
                config.replicaTimeoutNanos(),
                config.repairIntervalNanos(),
                config.maxFileAgeNanos());
    }
}
