package io.tierstream.journal.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.journal.JournalConfig;
import io.tierstream.journal.log.TestCluster.Node;
import io.tierstream.protocol.message.ControllerMessage.UpdateExtents;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.Extent;
import io.tierstream.testkit.Latency;
import io.tierstream.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each test starts with an owner on node 0 that has committed 5 entries on nodes 0, 1 and 2. */
class RecoveryTest {
    private static final Duration LONG_WAIT = Duration.ofMinutes(1);

    private final TestCluster cluster = new TestCluster(1, 3, JournalConfig.createSmall(3, 4 << 20));
    private final TestOwner owner = cluster.recoverOwner(0);

    RecoveryTest() {
        cluster.commitEntries(owner, 5, 100);
        cluster.world.runFor(Duration.ofMillis(10));
    }

    @AfterEach
    void checkLeaks() {
        cluster.closeAndCheckLeaks();
    }

    @Test
    void readsOnlyTheUncommittedTailWhateverTheBacklog() {
        cluster.commitEntries(owner, 400, 1_000);
        cluster.getNode(0).stop();
        long startNanos = cluster.world.getNanos();
        TestOwner next = cluster.openOwner(1, 0);
        cluster.waitUntil(() -> next.recovered);
        assertThat(next.recoveredIndex).isEqualTo(405);
        assertThat(Duration.ofNanos(cluster.world.getNanos() - startNanos)).isLessThan(Duration.ofMillis(20));
        assertThat(cluster.nodes).allMatch(node -> node.disk.getReadBytes() <= 1_000);
    }

    @Test
    void aPausedOwnerDelaysRecoveryByOneTickAndCommitsNothingAfterwards() {
        owner.process.pause();
        long startNanos = cluster.world.getNanos();
        TestOwner next = cluster.openOwner(1, 0);
        cluster.waitUntil(() -> next.recovered);
        assertThat(Duration.ofNanos(cluster.world.getNanos() - startNanos)).isLessThan(Duration.ofMillis(70));
        owner.appendEntry(100);
        owner.process.resume();
        cluster.waitUntil(() -> owner.fenced);
        assertThat(owner.commitIndex).isEqualTo(5);
    }

    /** A queue of connections, which the repeated requests keep full, delays every answer beyond the timeout. */
    @Test
    void takesAnswersToItsFencesThatArriveAfterTheirTimeout() {
        cluster.getNode(0).stop();
        cluster.getNode(2).process.pause();
        TestOwner next = cluster.openOwner(1, 0);
        cluster.waitUntil(() -> next.log.getAwaitedCondition().contains("an answer from journal nodes [0, 2]"));
        cluster.world.getNetwork().setLatency(Latency.between(Duration.ofMillis(800), Duration.ofMillis(900)));
        cluster.getNode(2).process.resume();

        cluster.waitUntil(() -> !next.log.getAwaitedCondition().contains("an answer from journal nodes"));

        cluster.world.getNetwork().setLatency(Latency.between(Duration.ZERO, Duration.ofMillis(1)));
        cluster.awaitRecovery(next);
        assertThat(next.recoveredIndex).isEqualTo(5);
    }

    @Test
    void confirmsOwnershipOnlyWithAMajorityAndOnlyUntilALaterOwnerHasRecovered() {
        var confirmedCount = new AtomicInteger();
        isolateFromOwner(1);
        owner.log.confirmOwnership(confirmedCount::incrementAndGet);
        cluster.waitUntil(() -> confirmedCount.get() == 1);

        isolateFromOwner(2);
        owner.log.confirmOwnership(confirmedCount::incrementAndGet);
        cluster.world.runFor(Duration.ofMillis(100));
        TestOwner next = cluster.openOwner(1, 0);
        cluster.waitUntil(() -> next.recovered);
        cluster.world.runFor(Duration.ofSeconds(5));

        assertThat(confirmedCount).hasValue(1);
    }

    @Test
    void copiesAnEntryThatOneReplicaHoldsToAMajorityBeforeExposingIt() {
        isolateFromOwner(1);
        isolateFromOwner(2);
        owner.appendEntry(100);
        cluster.world.runFor(Duration.ofMillis(10));
        cluster.getNode(0).restart();
        cluster.getNode(2).restart();
        cluster.world.getNetwork().heal();
        cluster.getNode(1).restart();
        assertThat(cluster.recoverOwner(1).recoveredIndex).isEqualTo(6);

        cluster.getNode(0).stop();
        assertThat(cluster.recoverOwner(2).recoveredIndex).isEqualTo(6);
    }

    @Test
    void recoversUnattendedAfterAPowerLossOfAllNodesAndOneWipedDisk() {
        cluster.nodes.forEach(node -> node.process.losePower());
        cluster.getNode(1).disk.wipe();
        cluster.nodes.forEach(Node::restart);
        assertThat(cluster.recoverOwner(1).recoveredIndex).isEqualTo(5);
    }

    @Test
    void waitsWhenOneCopyOfTheLastEntryIsWipedAndTheOtherIsCorrupt() {
        cluster.getNode(2).process.pause();
        int position = cluster.getNode(1).disk.getContent("data-000000").length;
        cluster.commitEntries(owner, 1, 100);
        cluster.nodes.forEach(node -> node.process.losePower());
        cluster.getNode(0).disk.wipe();
        cluster.getNode(1).disk.flipBit("data-000000", position + 80);
        cluster.nodes.forEach(Node::restart);

        TestOwner next = cluster.openOwner(2, 0);
        cluster.world.runFor(LONG_WAIT);

        assertThat(next.recovered).isFalse();
        assertThat(next.log.getAwaitedCondition()).contains("nodes [0, 1], which is lost or damaged");
    }

    @Test
    void recoversUnattendedWhenAPowerLossTearsAWriteOnEveryReplica() {
        for (long seed = 0; seed < 100; seed++) {
            var torn = new TestCluster(seed, 3, JournalConfig.createSmall(3, 4 << 20));
            TestOwner tornOwner = torn.recoverOwner(0);
            torn.commitEntries(tornOwner, 1, 100);
            torn.world.runFor(Duration.ofMillis(20));
            torn.nodes.forEach(node -> node.disk.setHung(true));
            tornOwner.appendEntry(1_000);
            torn.world.runFor(Duration.ofMillis(20));
            torn.nodes.forEach(node -> node.process.losePower());
            torn.nodes.forEach(node -> node.disk.setHung(false));
            if (seed % 2 == 0) {
                torn.getNode(0).disk.wipe();
            }
            torn.nodes.forEach(Node::restart);

            assertThat(torn.recoverOwner(1).recoveredIndex).isBetween(1L, 2L);
        }
    }

    @Test
    void doesNotBelieveAnOldDiskThatHasNoMoreEntries() {
        SimulatedDisk.Snapshot snapshot = cluster.getNode(1).disk.createSnapshot();
        cluster.controller.setAvailable(false);
        isolateFromOwner(2);
        cluster.commitEntries(owner, 3, 100);
        cluster.getNode(0).process.losePower();
        cluster.getNode(1).process.losePower();
        cluster.getNode(1).disk.restoreSnapshot(snapshot);
        cluster.getNode(1).restart();
        TestOwner next = cluster.openOwner(2, 0);
        cluster.controller.setAvailable(true);
        cluster.world.runFor(LONG_WAIT);
        assertThat(next.recovered).isFalse();

        cluster.world.getNetwork().heal();
        cluster.getNode(0).restart();
        cluster.awaitRecovery(next);
        assertThat(next.recoveredIndex).isEqualTo(8);
    }

    @Test
    void waitsForAnOperatorWhenAMajorityRestartedAndAMemberIsMissing() {
        cluster.getNode(0).stop();
        cluster.getNode(1).restart();
        cluster.getNode(2).restart();
        TestOwner next = cluster.openOwner(1, 0);
        cluster.world.runFor(LONG_WAIT);
        assertThat(next.recovered).isFalse();
        assertThat(next.log.getAwaitedCondition()).contains("nodes [0]").endsWith("tierstream cluster declare-lost 0");

        cluster.getNode(0).setState(NodeState.LOST);
        cluster.awaitRecovery(next);
        assertThat(next.recoveredIndex).isEqualTo(5);
        assertThat(next.log.getAwaitedCondition()).isEmpty();
    }

    @Test
    void waitsWhenAMajorityLostItsDataUntilAnIntactDiskReturns() {
        cluster.nodes.forEach(node -> node.process.kill());
        SimulatedDisk.Snapshot intact = cluster.getNode(0).disk.createSnapshot();
        cluster.getNode(0).disk.wipe();
        cluster.getNode(1).disk.wipe();
        cluster.nodes.forEach(Node::restart);
        TestOwner next = cluster.openOwner(2, 0);
        cluster.world.runFor(LONG_WAIT);
        assertThat(next.log.getAwaitedCondition()).contains("nodes [0, 1], which is lost or damaged");

        cluster.getNode(0).process.kill();
        cluster.getNode(0).disk.restoreSnapshot(intact);
        cluster.getNode(0).restart();
        cluster.awaitRecovery(next);
        assertThat(next.recoveredIndex).isEqualTo(5);
    }

    @Test
    void recoversAcrossTwoUnsealedExtentsWhenTheSealOfARollWasNotStored() {
        cluster.addNode();
        cluster.world.runFor(Duration.ofMillis(50));
        cluster.controller.isIgnored = request -> request instanceof UpdateExtents update
                && update.ownerEpoch() == 1
                && update.extents().extents().getFirst().isSealed();
        cluster.getNode(2).setState(NodeState.DRAINING);
        cluster.world.runFor(Duration.ofMillis(100));
        isolateFromOwner(1);
        cluster.commitEntries(owner, 3, 100);
        assertThat(cluster.getExtents())
                .extracting(Extent::getNodeIds)
                .containsExactly(List.of(0, 1, 2), List.of(0, 1, 3));

        cluster.getNode(0).stop();
        cluster.getNode(3).process.pause();
        TestOwner next = cluster.openOwner(1, 0);
        cluster.world.runFor(LONG_WAIT);
        assertThat(next.recovered).isFalse();
        cluster.getNode(3).process.resume();
        cluster.awaitRecovery(next);
        assertThat(next.recoveredIndex).isEqualTo(8);
    }

    @Test
    void recoversBeyondEntriesThatWereDiscardedWithoutTheController() {
        cluster.controller.setAvailable(false);
        for (int count = 0; count < 100; count++) {
            cluster.commitEntries(owner, 1, 60_000);
            owner.truncate(owner.commitIndex - 1);
        }
        cluster.nodes.forEach(Node::restart);
        TestOwner next = cluster.openOwner(1, 0);
        cluster.controller.setAvailable(true);
        cluster.awaitRecovery(next);
        assertThat(next.recoveredIndex).isEqualTo(105);
    }

    private void isolateFromOwner(int nodeId) {
        cluster.world.getNetwork().blockLink(cluster.getNode(0).address, cluster.getNode(nodeId).address);
    }
}
