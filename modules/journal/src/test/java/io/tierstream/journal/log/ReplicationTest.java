package io.tierstream.journal.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tierstream.journal.JournalConfig;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.Extent;
import io.tierstream.testkit.Latency;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits, rolls, reads, repair and truncation. Each test starts with an owner on node 0 and replicas on 0, 1 and 2. */
class ReplicationTest {
    private static final JournalConfig CONFIG = JournalConfig.createSmall(3, 1 << 20);

    private final TestCluster cluster = new TestCluster(1, 3, CONFIG);
    private final TestOwner owner = cluster.recoverOwner(0);

    @AfterEach
    void checkLeaks() {
        cluster.closeAndCheckLeaks();
    }

    @Test
    void commitsOnlyWhileAMajoritySyncs() {
        cluster.getNode(1).process.pause();
        cluster.commitEntries(owner, 3, 100);
        cluster.getNode(2).process.pause();
        owner.appendEntry(100);
        cluster.world.runFor(Duration.ofSeconds(10));
        assertThat(owner.commitIndex).isEqualTo(3);
        assertThat(owner.log.getAwaitedCondition()).contains("2 journal nodes", "only nodes [0] answer");

        cluster.getNode(1).process.resume();
        cluster.waitUntil(() -> owner.commitIndex == 4);
    }

    /** Nothing reads the entry, which is in the active extent. */
    @Test
    void repairsCorruptCopiesBeforeTheyAccumulate() {
        cluster.commitEntries(owner, 1, 100);
        cluster.world.runFor(Duration.ofSeconds(1));
        int position = cluster.getNode(0).disk.getContent("data-000000").length;
        cluster.commitEntries(owner, 3, 100);

        for (var node : cluster.nodes) {
            cluster.world.runFor(Duration.ofMinutes(1));
            node.disk.flipBit("data-000000", position + 80);
        }

        cluster.verifyLog(owner);
    }

    /** The first repair seals the extent. Only the last repaired copy remains in the end, and its node has restarted. */
    @ParameterizedTest
    @ValueSource(ints = {100, 20})
    void repairsTheCorruptCopiesOfASealedExtent(int freePercent) {
        int position = commitEntriesToCorrupt();
        cluster.fillJournal(owner, freePercent);

        for (var node : cluster.nodes) {
            node.disk.flipBit("data-000000", position);
            cluster.world.runFor(Duration.ofMinutes(1));
        }
        cluster.getNode(2).restart();
        cluster.world.runFor(Duration.ofSeconds(10));
        cluster.getNode(1).stop();
        var disk = cluster.getNode(0).disk;
        for (var file : disk.listFiles()) {
            int length = disk.getContent(file.name()).length;
            for (int index = 0; index < length; index += 50) {
                disk.flipBit(file.name(), index);
            }
        }

        cluster.verifyLog(owner);
    }

    /** The extent cannot be sealed until the controller returns. */
    @Test
    void commitsBesideACorruptCopyWithoutTheController() {
        int position = commitEntriesToCorrupt();
        cluster.controller.setAvailable(false);
        cluster.getNode(1).disk.flipBit("data-000000", position);
        cluster.world.runFor(Duration.ofMinutes(1));

        cluster.commitEntries(owner, 3, 100);

        cluster.controller.setAvailable(true);
        cluster.world.runFor(Duration.ofSeconds(20));
        cluster.getNode(0).disk.flipBit("data-000000", position);
        cluster.getNode(2).disk.flipBit("data-000000", position);
        cluster.verifyLog(owner);
    }

    /** Returns a position inside the second entry, in the first data file of each node. */
    private int commitEntriesToCorrupt() {
        cluster.commitEntries(owner, 1, 100);
        cluster.world.runFor(Duration.ofSeconds(1));
        int position = cluster.getNode(0).disk.getContent("data-000000").length + 80;
        cluster.commitEntries(owner, 3, 100);
        owner.obeysTruncationRequests = false;
        return position;
    }

    @Test
    void dropsASlowReplicaWithoutDelayingCommits() {
        cluster.addNode();
        cluster.getNode(2).disk.setLatency(Latency.between(Duration.ofMillis(400), Duration.ofMillis(400)));
        assertThat(measureSlowestCommit(100, 3_000)).isLessThan(Duration.ofMillis(10));
        cluster.awaitActiveReplicas(0, 1, 3);
    }

    @Test
    void aPausedReplicaDelaysNoCommitBeforeOrAfterItResumes() {
        // Without the third replica, nothing hides the network's own rare delays of 10 ms.
        cluster.world.getNetwork().setLatency(Latency.between(Duration.ofNanos(50_000), Duration.ofNanos(500_000)));
        cluster.getNode(2).process.pause();
        assertThat(measureSlowestCommit(1_000, 300)).isLessThan(Duration.ofMillis(5));
        cluster.awaitActiveReplicas(0, 1);
        cluster.getNode(2).process.resume();
        assertThat(measureSlowestCommit(200, 300)).isLessThan(Duration.ofMillis(5));
        cluster.awaitActiveReplicas(0, 1, 2);
    }

    @Test
    void vacatesTheSlotOfADeadReplicaAndRefillsItWhenTheNodeReturns() {
        cluster.getNode(2).stop();
        assertThat(measureSlowestCommit(20, 100)).isLessThan(Duration.ofMillis(5));
        cluster.awaitActiveReplicas(0, 1);
        cluster.getNode(2).restart();
        assertThat(measureSlowestCommit(200, 100)).isLessThan(Duration.ofMillis(5));
        cluster.awaitActiveReplicas(0, 1, 2);
    }

    @Test
    void replacesASilentReplicaThatTheViewStillListsAsUp() {
        cluster.addNode();
        cluster.getNode(1).process.losePower();
        cluster.awaitActiveReplicas(0, 2, 3);
    }

    @Test
    void movesOffADrainingNode() {
        cluster.commitEntries(owner, 10, 100);
        cluster.addNode();
        cluster.getNode(1).setState(NodeState.DRAINING);
        cluster.awaitActiveReplicas(0, 2, 3);
        cluster.waitUntil(() -> cluster.getExtents().stream()
                .noneMatch(extent -> extent.getNodeIds().contains(1)));
    }

    @Test
    void rollsOnSizeAndKeepsTheListShort() {
        cluster.commitEntries(owner, 300, 2_000);
        cluster.world.runFor(Duration.ofSeconds(1));
        assertThat(cluster.getExtents()).hasSizeBetween(2, 3);
        assertThat(cluster.getExtents().getLast().firstIndex()).isGreaterThan(100);
    }

    @Test
    void commitsWithoutAControllerAcrossConnectionResets() {
        cluster.controller.setAvailable(false);
        for (int round = 0; round < 5; round++) {
            owner.appendEntry(100);
            cluster.world.getNetwork().resetConnections(cluster.getNode(0).address);
            cluster.commitEntries(owner, 20, 3_000);
        }
        cluster.verifyLog(owner);
        assertThat(owner.commitIndex).isEqualTo(105);
    }

    @Test
    void aRestartedReplicaCountsOnlyInANewExtent() {
        cluster.controller.setAvailable(false);
        cluster.getNode(1).restart();
        cluster.getNode(2).restart();
        owner.appendEntry(100);
        cluster.world.runFor(Duration.ofSeconds(10));
        assertThat(owner.commitIndex).isZero();
        assertThat(owner.log.getAwaitedCondition()).contains("controller quorum");

        cluster.controller.setAvailable(true);
        cluster.waitUntil(() -> owner.commitIndex == 1);
    }

    @Test
    void readsFromTheLocalReplica() {
        cluster.commitEntries(owner, 10, 100);
        cluster.world.runFor(Duration.ofMillis(10));
        cluster.verifyLog(owner);
        assertThat(cluster.nodes).extracting(node -> node.disk.getReadBytes()).containsExactly(1_000L, 0L, 0L);
    }

    @Test
    void readsPastAWipedLocalReplicaAndAPausedOne() {
        cluster.commitEntries(owner, 10, 100);
        cluster.world.runFor(Duration.ofMillis(10));
        cluster.getNode(0).disk.wipe();
        cluster.getNode(1).process.pause();
        long startNanos = cluster.world.getNanos();
        cluster.verifyLog(owner);
        assertThat(Duration.ofNanos(cluster.world.getNanos() - startNanos)).isLessThan(Duration.ofMillis(60));
        cluster.getNode(1).process.resume();
    }

    @Test
    void returnsNothingForTruncatedEntries() {
        cluster.commitEntries(owner, 10, 100);
        var result = new AtomicReference<List<ByteBuf>>();
        owner.log.read(2, 10, 1_000, result::set);
        owner.truncate(5);
        cluster.waitUntil(() -> result.get() != null);
        assertThat(result.get()).isEmpty();
    }

    @Test
    void repairLetsEveryDiskBeReplacedInTurn() {
        cluster.commitEntries(owner, 50, 2_000);
        TestOwner current = owner;
        for (TestCluster.Node node : cluster.nodes) {
            node.process.kill();
            node.disk.wipe();
            node.restart();
            current = current.process.isAlive() ? current : cluster.recoverOwner(2);
            cluster.world.runFor(Duration.ofSeconds(2));
        }
        cluster.verifyLog(current);
        assertThat(current.commitIndex).isEqualTo(50);
        assertThat(cluster.getExtents()).extracting(Extent::getNodeIds).allMatch(nodeIds -> nodeIds.size() == 3);
    }

    @Test
    void listsADroppedReplicaOfASealedExtentAsUnverifiedUntilRepair() {
        cluster.getNode(2).process.pause();
        cluster.commitEntries(owner, 10, 100);
        cluster.awaitActiveReplicas(0, 1);
        cluster.waitUntil(() -> cluster.getExtents().getFirst().isSealed());
        assertThat(cluster.getExtents().getFirst().replicas()).contains(Extent.Replica.createUnverified(2));

        cluster.getNode(2).process.resume();
        cluster.waitUntil(() -> cluster.getExtents().getFirst().replicas().stream()
                .noneMatch(replica -> replica.equals(Extent.Replica.createUnverified(replica.nodeId()))));
    }

    @Test
    void reportsTheSpaceOfTheFullestReplica() {
        long initialFreeBytes = owner.log.getSpace().freeBytes();
        cluster.commitEntries(cluster.recoverOwner(1, 1), 100, 2_000);
        cluster.world.runFor(Duration.ofMillis(100));
        assertThat(initialFreeBytes).isGreaterThan(CONFIG.capacityBytes() - CONFIG.reserveBytes() - 1_000);
        assertThat(initialFreeBytes - owner.log.getSpace().freeBytes()).isBetween(200_000L, 240_000L);
    }

    @Test
    void aReplicaThatLeftTheLogAndRestartedStillReclaimsItsFilesUnderANewOwner() {
        cluster.commitEntries(owner, 100, 2_000);
        cluster.addNode();
        cluster.getNode(2).stop();
        cluster.awaitActiveReplicas(0, 1, 3);
        TestOwner next = cluster.recoverOwner(1);
        cluster.world.runFor(Duration.ofSeconds(1));
        next.truncate(99);
        cluster.getNode(2).restart();
        cluster.world.runFor(Duration.ofSeconds(1));

        cluster.commitEntries(cluster.recoverOwner(2, 1), 50, 2_000);
        assertThat(cluster.getNode(2).replica.getRecycledFileCount()).isPositive();
    }

    @Test
    void asksAnIdleOwnerToTruncateOnceItsFileIsOld() {
        cluster.commitEntries(owner, 1, 100);
        cluster.commitEntries(cluster.recoverOwner(1, 1), 20, 2_000);
        cluster.world.runFor(Duration.ofSeconds(1));
        assertThat(owner.requestedIndexes).isEmpty();
        cluster.world.runFor(Duration.ofNanos(CONFIG.maxFileAgeNanos()));
        assertThat(owner.requestedIndexes).containsExactly(1L);
        assertThat(owner.history.startIndex).isEqualTo(1);
    }

    @Test
    void asksAnIdleOwnerToTruncateOnceAnotherHasCycledThroughHalfTheSpace() {
        cluster.commitEntries(owner, 1, 100);
        var busyOwner = cluster.recoverOwner(1, 1);
        for (int count = 0; count < 30; count++) {
            cluster.commitEntries(busyOwner, 1, 20_000);
            busyOwner.truncate(count);
        }
        cluster.world.runFor(Duration.ofMillis(200));

        assertThat(owner.requestedIndexes).containsExactly(1L);
    }

    @Test
    void asksForTruncationWhenHalfTheSpaceIsUsed() {
        owner.obeysTruncationRequests = false;
        cluster.commitEntries(owner, 20, 20_000);
        assertThat(collectRequestedIndexesWhileIdle()).isEmpty();
        cluster.commitEntries(owner, 5, 20_000);
        assertThat(collectRequestedIndexesWhileIdle()).isNotEmpty().allMatch(index -> index < 10);
    }

    @Test
    void asksForTruncationWhenAnotherSecondOfAppendsWouldUseHalfTheSpace() {
        owner.obeysTruncationRequests = false;
        cluster.commitEntries(owner, 10, 20_000);
        cluster.world.runFor(Duration.ofMillis(200));
        assertThat(owner.requestedIndexes).isEmpty();
        cluster.commitEntries(owner, 5, 20_000);
        cluster.world.runFor(Duration.ofMillis(200));
        assertThat(owner.requestedIndexes).isNotEmpty().allMatch(index -> index < 10);
    }

    /** Returns the requests that the replicas repeat once they expect no further appends. */
    private List<Long> collectRequestedIndexesWhileIdle() {
        cluster.world.runFor(Duration.ofMillis(1100));
        // The earlier requests also make room for the expected appends.
        assertThat(owner.requestedIndexes).allMatch(index -> index <= 10);
        owner.requestedIndexes.clear();
        cluster.world.runFor(Duration.ofMillis(400));
        return owner.requestedIndexes;
    }

    @Test
    void aReplicaThatCannotReachAnOwnerStillLearnsItsStart() {
        TestOwner distantOwner = cluster.recoverOwner(1, 1);
        cluster.fillJournal(distantOwner, 20);
        cluster.world.getNetwork().partition(List.of(cluster.getNode(1).address), List.of(cluster.getNode(2).address));

        distantOwner.truncate(distantOwner.commitIndex - 1);

        cluster.waitUntil(() -> owner.getFreePercent() > 90);
        cluster.awaitActiveReplicas(0, 1, 2);
    }

    @Test
    void aReplicaThatCannotReachAnOwnerStillAsksItToTruncate() {
        TestOwner distantOwner = cluster.recoverOwner(1, 1);
        cluster.config = JournalConfig.createSmall(3, 256 << 10);
        cluster.getNode(2).restart();
        cluster.world.runFor(Duration.ofSeconds(1));
        cluster.fillJournal(distantOwner, 20);
        cluster.world.getNetwork().partition(List.of(cluster.getNode(1).address), List.of(cluster.getNode(2).address));
        cluster.world.runFor(Duration.ofMillis(100));

        distantOwner.obeysTruncationRequests = true;
        cluster.world.runFor(Duration.ofNanos(CONFIG.maxFileAgeNanos() / 2)); // The other replicas do not ask yet.

        assertThat(owner.getFreePercent()).isGreaterThanOrEqualTo(45);
    }

    @Test
    void asksOtherLogsToTruncateWhenAnUnavailableOnePinsTheOldestFiles() {
        TestOwner unavailableOwner = cluster.recoverOwner(1, 1);
        cluster.fillJournal(unavailableOwner, 60);
        unavailableOwner.close();
        cluster.fillJournal(owner, 20);

        owner.obeysTruncationRequests = true;

        cluster.waitUntil(() -> owner.getFreePercent() >= 48);
    }

    @Test
    void repairsAnEmptyReplicaOfAJournalThatRefusesEvenHighPriorityAppends() {
        cluster.fillJournal(owner, 9);
        cluster.getNode(2).process.kill();
        cluster.getNode(2).disk.wipe();
        cluster.getNode(2).restart();

        var replica = new Extent.Replica(2, cluster.getNode(2).info.incarnation());
        cluster.waitUntil(() -> cluster.getExtents().stream()
                .allMatch(extent -> extent.replicas().contains(replica)));
    }

    @Test
    void repairOfAReturnedReplicaLeavesTheSpaceOfHighPriorityAppends() {
        cluster.fillJournal(owner, 60);
        cluster.getNode(2).stop();
        cluster.fillJournal(owner, 20);
        cluster.getNode(2).restart();
        cluster.world.runFor(Duration.ofSeconds(10));

        assertThat(owner.getFreePercent()).isGreaterThan(15);
    }

    @Test
    void highPriorityAppendsRegainTheirSpaceWhenAReplacedReplicaReturns() {
        cluster.fillJournal(owner, 20);
        cluster.addNode();
        cluster.addNode();
        cluster.addNode();
        cluster.world.runFor(Duration.ofSeconds(1));
        TestOwner otherOwner = cluster.recoverOwner(3, 1);
        cluster.fillJournal(otherOwner, 20);
        cluster.world.runFor(Duration.ofSeconds(10));
        assertThat(otherOwner.getFreePercent()).isGreaterThan(15);

        cluster.getNode(2).stop();
        cluster.world.runFor(Duration.ofSeconds(30));
        cluster.getNode(2).restart();
        cluster.world.runFor(Duration.ofSeconds(30));

        assertThat(otherOwner.getFreePercent())
                .as("freePercent after the node's return")
                .isGreaterThan(10);
    }

    @Test
    void repairLeavesTheSpaceThatCheckpointsNeed() {
        cluster.fillJournal(owner, 9);
        owner.log.reserveSpace(CONFIG.capacityBytes() / 4);
        cluster.getNode(2).process.kill();
        cluster.getNode(2).disk.wipe();
        cluster.getNode(2).restart();
        cluster.world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.getNode(2).disk.getUsedBytes())
                .isBetween(CONFIG.capacityBytes() / 4, CONFIG.capacityBytes() * 5 / 8);
    }

    @Test
    void aLargeReservationFollowsItsRequestWithinAFixedMargin() {
        var largeCluster = new TestCluster(1, 3, JournalConfig.createSmall(3, 32 << 20));
        TestOwner largeOwner = largeCluster.recoverOwner(0);
        largeCluster.commitEntries(largeOwner, 1, 100);
        for (long byteCount : new long[] {10 << 20, 9 << 20}) {
            largeOwner.log.reserveSpace(byteCount);
            largeCluster.world.runFor(Duration.ofSeconds(1));

            assertThat(largeOwner.log.getSpace().reservedBytes()).isBetween(byteCount, byteCount + (128 << 10));
        }
    }

    private Duration measureSlowestCommit(int entryCount, int length) {
        long slowestNanos = 0;
        for (int count = 0; count < entryCount; count++) {
            long startNanos = cluster.world.getNanos();
            cluster.commitEntries(owner, 1, length);
            slowestNanos = Math.max(slowestNanos, cluster.world.getNanos() - startNanos);
        }
        return Duration.ofNanos(slowestNanos);
    }
}
