package io.tierstream.journal.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.journal.JournalConfig;
import io.tierstream.journal.log.TestCluster.Node;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.Generations;
import io.tierstream.testkit.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The controller returns to an old extent list. {@link LogHistory} rejects any loss or change of a committed entry. */
class OutdatedExtentsTest {
    private static final JournalConfig CONFIG = JournalConfig.createSmall(3, 4 << 20);

    static LongStream listSeeds() {
        return LongStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void recoversAllEntriesAfterChangesOfOwnerAndReplicas(long seed) {
        var cluster = new TestCluster(seed, 5, CONFIG);
        RandomGenerator random = cluster.world.createRandom();
        int backupRound = random.nextInt(3);
        Runnable rollBack = () -> {};
        for (int round = 0; round < 7; round++) {
            if (round == backupRound) {
                rollBack = cluster.controller.backUpContainer(Generations.LOST_ID_COUNT);
            }
            int ownerId = random.nextInt(5);
            TestOwner owner = cluster.recoverOwner(ownerId);
            cluster.commitEntries(owner, random.nextInt(4), 100);
            Node stopped = cluster.getNode((ownerId + 1 + random.nextInt(4)) % 5);
            stopped.stop();
            cluster.commitEntries(owner, random.nextInt(4), 100);
            if (random.nextInt(5) == 0 && owner.commitIndex > 0) {
                owner.truncate(random.nextLong(owner.commitIndex));
            }
            stopped.restart();
            cluster.world.runFor(Duration.ofMillis(100));
            // Only the owner's own replica gets these entries, and the next owner may not hear of them.
            cluster.nodes.stream()
                    .filter(node -> node.nodeId != ownerId)
                    .forEach(node ->
                            cluster.world.getNetwork().blockLink(cluster.getNode(ownerId).address, node.address));
            owner.appendEntry(100);
            owner.appendEntry(100);
            cluster.world.runFor(Duration.ofMillis(10));
            cluster.getNode(ownerId).restart();
            cluster.world.getNetwork().heal();
        }
        cluster.nodes.forEach(Node::restart);
        rollBack.run();

        cluster.commitEntries(cluster.recoverOwner(random.nextInt(5)), 3, 100);

        cluster.nodes.forEach(Node::restart);
        cluster.recoverOwner(random.nextInt(5));
        cluster.closeAndCheckLeaks();
    }

    @Test
    void waitsForANodeThatTheListOmitsUntilItIsDeclaredLost() {
        var cluster = new TestCluster(1, 3, CONFIG);
        cluster.commitEntries(cluster.recoverOwner(0), 5, 100);
        Runnable rollBack = cluster.controller.backUpContainer(Generations.LOST_ID_COUNT);
        Node added = cluster.addNode();
        cluster.commitEntries(cluster.recoverOwner(added.nodeId), 5, 100);
        added.stop();
        rollBack.run();

        TestOwner next = assertRecoveryWaits(cluster, "an answer from journal nodes [3]");

        added.setState(NodeState.LOST);
        cluster.awaitRecovery(next);
        assertThat(next.recoveredIndex).isEqualTo(10);
    }

    @Test
    void waitsForFailedJournalsOnlyIfTheyCouldBeAMajority() {
        var cluster = new TestCluster(1, 3, CONFIG);
        cluster.commitEntries(cluster.recoverOwner(0), 5, 100);
        Runnable rollBack = cluster.controller.backUpContainer(Generations.LOST_ID_COUNT);
        List<Node> failedNodes = List.of(cluster.addNode(), cluster.addNode());
        for (Node node : failedNodes) {
            node.process.kill();
            node.info = node.info.withFailedJournal();
            node.setState(NodeState.UP);
        }
        rollBack.run();

        TestOwner next = assertRecoveryWaits(cluster, "an answer from journal nodes [3, 4]");

        failedNodes.getLast().restart();
        cluster.awaitRecovery(next);
        assertThat(next.recoveredIndex).isEqualTo(5);
    }

    @Test
    @ExpectedFailure(bug = "salvage-waits-for-replaced-disks", message = "lost or damaged")
    void recoversAfterTwoDisksWereReplacedAndRepairedInTurn() {
        var cluster = new TestCluster(1, 3, CONFIG);
        cluster.commitEntries(cluster.recoverOwner(0), 5, 100);
        Runnable rollBack = cluster.controller.backUpContainer(Generations.LOST_ID_COUNT);
        for (Node node : cluster.nodes.subList(1, 3)) {
            node.process.losePower();
            node.disk.wipe();
            node.restart();
            cluster.commitEntries(cluster.recoverOwner(0), 5, 100);
            cluster.world.runFor(Duration.ofSeconds(60));
        }
        cluster.nodes.forEach(Node::restart);
        rollBack.run();

        TestOwner next = cluster.openOwner(0, 0);
        cluster.world.runFor(Duration.ofSeconds(10));

        assertThat(next.recovered ? "" : next.log.getAwaitedCondition()).isEmpty();
        assertThat(next.recoveredIndex).isEqualTo(15);
    }

    @Test
    void waitsIfNoNodeHasTheEntriesOfAnEpoch() {
        var cluster = new TestCluster(1, 3, CONFIG);
        cluster.commitEntries(cluster.recoverOwner(0), 5, 100);
        Runnable rollBack = cluster.controller.backUpContainer(Generations.LOST_ID_COUNT);
        List<Node> oldNodes = List.copyOf(cluster.nodes);
        List<Node> addedNodes = List.of(cluster.addNode(), cluster.addNode(), cluster.addNode());
        oldNodes.forEach(node -> node.setState(NodeState.DRAINING));
        cluster.world.runFor(Duration.ofSeconds(1));
        cluster.commitEntries(cluster.recoverOwner(3), 5, 100);
        assertThat(cluster.getExtents().getLast().getNodeIds()).containsExactlyInAnyOrder(3, 4, 5);
        oldNodes.forEach(node -> node.setState(NodeState.UP));
        addedNodes.forEach(node -> node.setState(NodeState.DRAINING));
        TestOwner last = cluster.openOwner(0, 0);
        cluster.waitUntil(() -> last.recovered); // It has copied index 9, and no repair has begun.
        addedNodes.forEach(Node::stop);
        addedNodes.forEach(node -> node.setState(NodeState.LOST));
        cluster.commitEntries(last, 5, 100);
        rollBack.run();

        assertRecoveryWaits(cluster, "an intact copy of index=8");
    }

    @Test
    void writesNothingUnderAnEpochThatIsGrantedAgain() {
        var cluster = new TestCluster(1, 3, CONFIG);
        cluster.commitEntries(cluster.recoverOwner(0), 5, 100);
        Runnable rollBack = cluster.controller.backUpContainer(0);
        cluster.commitEntries(cluster.recoverOwner(1), 5, 100);
        cluster.nodes.forEach(Node::restart);
        rollBack.run();

        assertRecoveryWaits(cluster, "has granted ownerEpoch=2 again");

        assertThat(cluster.recoverOwner(0).recoveredIndex).isEqualTo(10);
    }

    private static TestOwner assertRecoveryWaits(TestCluster cluster, String expectedCondition) {
        TestOwner owner = cluster.openOwner(0, 0);
        cluster.world.runFor(Duration.ofSeconds(10));
        assertThat(owner.recovered).isFalse();
        assertThat(owner.log.getAwaitedCondition()).contains(expectedCondition);
        return owner;
    }
}
