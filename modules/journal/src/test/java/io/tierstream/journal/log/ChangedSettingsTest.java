package io.tierstream.journal.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.journal.JournalConfig;
import io.tierstream.journal.log.TestCluster.Node;
import io.tierstream.protocol.model.Extent;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All three nodes restart with other settings than those that wrote their journals. */
class ChangedSettingsTest {
    @Test
    void aRaisedReplicationFactorAppliesToEarlierEntries() {
        var cluster = new TestCluster(1, 3, JournalConfig.createSmall(1, 1 << 20));
        cluster.commitEntries(cluster.recoverOwner(0), 5, 100);
        cluster.commitEntries(cluster.recoverOwner(0), 5, 100); // One extent is sealed, and one is not.

        restartNodes(cluster, JournalConfig.createSmall(3, 1 << 20));
        TestOwner owner = cluster.recoverOwner(0);

        assertThat(cluster.getExtents()).extracting(Extent::replicationFactor).containsExactly(3, 3, 3);
        cluster.commitEntries(owner, 5, 100);
        cluster.world.runFor(Duration.ofSeconds(1));
        cluster.getNode(0).stop();
        assertThat(cluster.recoverOwner(1).recoveredIndex).isEqualTo(15);
    }

    @Test
    void anExtentOfAHigherReplicationFactorKeepsItUntilItsOwnerTruncatesOnRequest() {
        var cluster = new TestCluster(1, 3, JournalConfig.createSmall(5, 1 << 20));
        cluster.commitEntries(cluster.recoverOwner(0), 5, 100);

        restartNodes(cluster, JournalConfig.createSmall(3, 1 << 20));
        TestOwner owner = recoverWithoutTruncating(cluster);
        cluster.commitEntries(owner, 2, 100);
        cluster.world.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getExtents()).extracting(Extent::replicationFactor).containsExactly(5, 3);

        owner.obeysTruncationRequests = true;
        cluster.world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.getExtents()).extracting(Extent::replicationFactor).containsExactly(3);
        assertThat(owner.requestedIndexes).containsOnly(5L);
        assertThat(cluster.recoverOwner(1).recoveredIndex).isEqualTo(7);
    }

    @Test
    void aRaisedCapacityIsFreeAlthoughItsFilesAreLarger() {
        var cluster = new TestCluster(1, 3, JournalConfig.createSmall(3, 500 << 10));
        cluster.fillJournal(cluster.recoverOwner(0), 15);

        restartNodes(cluster, JournalConfig.createSmall(3, 1 << 20));
        TestOwner owner = recoverWithoutTruncating(cluster);

        assertThat(owner.getFreePercent()).isBetween(50L, 60L);
        cluster.fillJournal(owner, 15);
        cluster.verifyLog(owner);
        assertThat(cluster.nodes).allMatch(node -> node.disk.getUsedBytes() < 1 << 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {128 << 10, 512 << 10, 800 << 10})
    void aJournalBeyondItsLoweredCapacityStillTakesTheCheckpointThatFreesIt(int capacityBytes) {
        var cluster = new TestCluster(1, 3, JournalConfig.createSmall(3, 1 << 20));
        cluster.fillJournal(cluster.recoverOwner(0), 15);

        restartNodes(cluster, JournalConfig.createSmall(3, capacityBytes));
        TestOwner owner = recoverWithoutTruncating(cluster);
        assertThat(owner.getFreePercent()).isZero();
        owner.log.reserveSpace(40_000);
        cluster.commitEntries(owner, 1, 40_000);
        owner.truncate(owner.commitIndex - 1);
        cluster.commitEntries(owner, 20, 1_000);
        owner.truncate(owner.commitIndex - 1);
        cluster.world.runFor(Duration.ofSeconds(1));

        assertThat(owner.getFreePercent()).isGreaterThan(80);
        assertThat(cluster.nodes).allMatch(node -> node.disk.getUsedBytes() < capacityBytes * 1.1);
        cluster.nodes.forEach(Node::restart);
        cluster.recoverOwner(1);
    }

    private static TestOwner recoverWithoutTruncating(TestCluster cluster) {
        TestOwner owner = cluster.openOwner(0, 0);
        owner.obeysTruncationRequests = false;
        cluster.awaitRecovery(owner);
        return owner;
    }

    private static void restartNodes(TestCluster cluster, JournalConfig config) {
        cluster.config = config;
        cluster.nodes.forEach(Node::restart);
        cluster.world.runFor(Duration.ofMillis(100));
    }
}
