package io.tierstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.GetClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.Probation;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.WorkReport;
import io.tierstream.protocol.model.WorkReport.Commits;
import io.tierstream.protocol.model.WorkReport.Requests;
import io.tierstream.protocol.model.WorkReport.Upload;
import io.tierstream.protocol.model.WorkReport.Uploads;
import io.tierstream.testkit.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The rules of probation, given the work reports of the stores. All durations are virtual time. */
class ProbationTest {
    private static final WorkReport SLOW = createReport(5000, 0);

    private final TestCluster cluster = TestCluster.startCluster(1);
    private final TestNode faultyNode = cluster.getFollower();

    @Test
    void periodDoublesWithEachRepetition() {
        for (int periodSeconds : List.of(15, 30, 60)) {
            startProbation(faultyNode);

            cluster.world.runFor(Duration.ofSeconds(periodSeconds - 1));
            assertThat(cluster.countContainers(faultyNode)).isZero();
            cluster.world.runFor(Duration.ofSeconds(2));
            assertThat(cluster.countContainers(faultyNode)).isPositive();
        }
    }

    @Test
    void drainWithAnUnreadyContainerDoesNotDelayTheMovesOfASlowStore() {
        TestNode drained = cluster.startNode(4);
        cluster.awaitBalancedOwnership();
        cluster.containers.isRecoveryBlocked = containerId -> containerId == 0;
        cluster.world.runFor(Duration.ofSeconds(1));
        drained.agent.startDrain(() -> {});

        startProbation(faultyNode);
    }

    @Test
    void restartEndsProbation() {
        startProbation(faultyNode);
        faultyNode.process.kill();
        TestNode restarted = cluster.startNode(faultyNode.info.nodeId());

        assertThat(cluster.runUntil(() -> cluster.countContainers(restarted) > 0))
                .isLessThan(Duration.ofSeconds(5));
    }

    @Test
    void newLeaderContinuesProbationOfSlowLeader() {
        TestNode leader = cluster.getLeader();
        leader.work = SLOW;
        cluster.world.runFor(Duration.ofSeconds(40));

        assertThat(cluster.getLeader()).isNotEqualTo(leader);
        assertThat(cluster.countContainers(leader)).isZero();
    }

    @Test
    void restartedVoterAdoptsProbation() {
        TestNode leader = cluster.getLeader();
        TestNode store = cluster.startNode(4);
        cluster.awaitBalancedOwnership();
        startProbation(store);
        leader.process.kill();
        TestNode restarted = cluster.startNode(leader.info.nodeId());
        cluster.world.runFor(Duration.ofSeconds(1));
        cluster.nodes.values().stream().filter(node -> !node.equals(restarted)).forEach(node -> node.process.kill());
        cluster.world.runFor(Duration.ofSeconds(5));

        assertThat(((ClusterStatus) cluster.callNode(restarted, new GetClusterStatus())).problems())
                .anyMatch(problem -> problem.code() == ProblemCode.NODE_ON_PROBATION && problem.nodeId() == 4);
    }

    @Test
    void lastStoreReceivesContainersOnProbation() {
        var other = cluster.startNode(4);
        cluster.awaitBalancedOwnership();
        startProbation(other);
        cluster.nodes.values().stream()
                .filter(node -> !node.equals(other))
                .forEach(node -> node.agent.startDrain(() -> {}));

        assertThat(cluster.runUntil(() -> cluster.countContainers(other) == 8)).isLessThan(Duration.ofSeconds(5));
    }

    @Test
    void storeThatIsSlowAtItsPeakRateKeepsItsContainers() {
        faultyNode.work = createReport(5000, 100_000_000);
        assertViewIsStable();
    }

    /** The report of a store whose link carries 48 Mbit/s, and two copies of each entry, while the others are idle. */
    @Test
    void busiestStoreOnASlowLinkLosesItsContainers() {
        faultyNode.work = createReport(15_000, 3_000_000);

        cluster.world.runFor(Duration.ofSeconds(5));

        assertThat(cluster.countContainers(faultyNode))
                .as("the containers of the slow store")
                .isZero();
    }

    @Test
    @ExpectedFailure(bug = "busiest-store-stays-on-slow-link", message = "the containers of the slow store")
    void busiestStoreLosesItsContainersOnASlowLinkThatCommitsOver10MegabytesASecond() {
        faultyNode.work = createReport(15_000, 12_000_000);

        cluster.world.runFor(Duration.ofSeconds(5));

        assertThat(cluster.countContainers(faultyNode))
                .as("the containers of the slow store")
                .isZero();
    }

    @Test
    void storesThatAreAllSlowKeepTheirContainers() {
        cluster.nodes.values().forEach(node -> node.work = SLOW);
        assertViewIsStable();
    }

    @Test
    void failingUploadsCountOnlyOnceAnotherStoreHasUploaded() {
        faultyNode.work = createUploadReport(10_000, 20_000, 0);
        cluster.getLeader().work = createUploadReport(0, 11_000, 0);
        assertViewIsStable();

        cluster.getLeader().work = createUploadReport(0, 9_000, 0);
        assertThat(cluster.runUntil(() -> cluster.countContainers(faultyNode) == 0))
                .isBetween(Duration.ofSeconds(3), Duration.ofSeconds(4));
    }

    @Test
    void uploadTimeoutsOfSaturatedObjectStoreCauseNoProbation() {
        cluster.nodes.values().forEach(node -> node.work = createUploadReport(0, 1000, 25_000));
        faultyNode.work = createUploadReport(10_000, 40_000, 30_000);
        assertViewIsStable();

        // After a restart, a store's uploads are recent, although they are as slow as before.
        cluster.nodes.values().forEach(node -> node.work = createUploadReport(0, 1000, 2000));
        faultyNode.work = createUploadReport(40_000, 70_000, 30_000);
        assertThat(cluster.runUntil(() -> cluster.countContainers(faultyNode) == 0))
                .isBetween(Duration.ofSeconds(15), Duration.ofSeconds(20));
    }

    @Test
    void slowUploadCountsOnlyIfAnotherStoreHasUploadedFasterMeanwhile() {
        TestNode other = cluster.getLeader();
        faultyNode.work = createSpeedReport(new Uploads(20_000, 1_000_000, List.of()));

        other.work = createSpeedReport(new Uploads(0, 0, List.of(new Upload(1000, 50, 200_000))));
        assertViewIsStable();
        other.work = createSpeedReport(new Uploads(0, 0, List.of(new Upload(21_000, 50, 50_000_000))));
        assertViewIsStable();
        other.work = createSpeedReport(new Uploads(8000, 1000, List.of(new Upload(1000, 50, 50_000_000))));
        assertViewIsStable();

        other.work = createSpeedReport(new Uploads(0, 0, List.of(new Upload(1000, 50, 50_000_000))));
        assertThat(cluster.runUntil(() -> cluster.countContainers(faultyNode) == 0))
                .isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void slowUploadDoesNotCountIfALaterOneOfTheSameStoreWasFast() {
        cluster.getLeader().work = createSpeedReport(new Uploads(0, 0, List.of(new Upload(1000, 50, 50_000_000))));

        faultyNode.work =
                createSpeedReport(new Uploads(12_000, 1_000_000, List.of(new Upload(11_000, 50, 50_000_000))));
        assertViewIsStable();

        var earlier = new Upload(13_000, 50, 50_000_000);
        var slow = new Upload(11_000, 3000, 1_000_000);
        var small = new Upload(5000, 1, 50_000_000);
        faultyNode.work = createSpeedReport(new Uploads(12_000, 1_000_000, List.of(earlier, slow, small)));
        assertThat(cluster.runUntil(() -> cluster.countContainers(faultyNode) == 0))
                .isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void staleReportDuringTrialStartsNoProbation() {
        TestNode store = cluster.startNode(4);
        cluster.awaitBalancedOwnership();
        startProbation(store);
        cluster.world.runFor(Duration.ofSeconds(1));
        faultyNode.process.pause();
        cluster.runUntil(() -> cluster.countContainers(store) > 0);
        faultyNode.process.resume();

        for (int second = 0; second < 20; second++) {
            cluster.world.runFor(Duration.ofSeconds(1));
            assertThat(cluster.countContainers(store)).isPositive();
        }
    }

    @Test
    void adoptedProbationIsNotEndedEarlyForAnother() {
        TestNode reporter = cluster.startNode(4);
        TestNode other = cluster.startNode(5);
        cluster.awaitBalancedOwnership();
        for (int repetition = 0; repetition < 2; repetition++) {
            startProbation(faultyNode);
            cluster.world.runFor(Duration.ofSeconds(45));
        }
        long periodNanos = Duration.ofSeconds(15).toNanos();
        reporter.agent.setProbations(List.of(new Probation(
                faultyNode.info.nodeId(), faultyNode.info.incarnation(), 3, "slow", true, periodNanos, periodNanos)));
        cluster.runUntil(() -> cluster.countContainers(faultyNode) == 0);
        reporter.agent.setProbations(List.of());

        reporter.work = SLOW;
        other.work = SLOW;
        cluster.world.runFor(Duration.ofSeconds(10));
        assertThat(cluster.countContainers(faultyNode)).isZero();
    }

    @Test
    void failingStoreReplacesAStoreWithoutSymptomsOnProbation() {
        startProbation(faultyNode);
        TestNode other = getOtherFollower();

        failUploads(other);

        assertThat(cluster.runUntil(() -> cluster.countContainers(other) == 0)).isLessThan(Duration.ofSeconds(4));
    }

    @Test
    void slowStoreReplacesAFailingStoreOnProbationOnlyAfterTheFailureEnds() {
        failUploads(faultyNode);
        cluster.runUntil(() -> cluster.countContainers(faultyNode) == 0);
        TestNode other = getOtherFollower();
        other.work = SLOW;
        assertViewIsStable();

        faultyNode.work = WorkReport.IDLE;

        assertThat(cluster.runUntil(() -> cluster.countContainers(other) == 0)).isLessThan(Duration.ofSeconds(4));
    }

    @Test
    void slowStoreReplacesARecoveredSlowStoreOnProbation() {
        startProbation(faultyNode);
        TestNode other = getOtherFollower();

        other.work = SLOW;
        cluster.world.runFor(Duration.ofSeconds(5));

        assertThat(cluster.countContainers(other))
                .as("the containers of the second slow store")
                .isZero();
    }

    @Test
    void objectStoreOutageDoesNotReplaceAStoreOnProbation() {
        startProbation(faultyNode);
        cluster.nodes.values().stream()
                .filter(node -> !node.equals(faultyNode))
                .forEach(node -> node.work = createUploadReport(10_000, 20_000, 0));

        cluster.world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.countContainers(faultyNode)).isZero();
    }

    @Test
    void oneSlowLinkStartsNoProbationOfAStoreThatCommitsPromptly() {
        List<TestNode> others = cluster.nodes.values().stream()
                .filter(node -> !node.equals(faultyNode))
                .toList();
        var accusation = new WorkReport(
                new Commits(5, 40_000_000, List.of(faultyNode.info.nodeId()), false),
                Requests.IDLE,
                Requests.IDLE,
                Uploads.IDLE);
        faultyNode.work = createReport(5, 10_000_000);

        others.getFirst().work = accusation;
        assertViewIsStable();

        others.getLast().work = accusation;
        assertThat(cluster.runUntil(() -> cluster.countContainers(faultyNode) == 0))
                .isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void slowestStoreOfAnOverloadedClusterKeepsItsContainers() {
        cluster.nodes.values().forEach(node -> node.work = createReport(150, 130_000_000));
        faultyNode.work = createReport(1500, 40_000_000);

        assertViewIsStable();
    }

    private static WorkReport createUploadReport(long failingMillis, long successAgeMillis, long pendingMillis) {
        return new WorkReport(
                Commits.IDLE,
                Requests.IDLE,
                new Requests(failingMillis, successAgeMillis, pendingMillis),
                Uploads.IDLE);
    }

    private static WorkReport createSpeedReport(Uploads uploads) {
        return new WorkReport(Commits.IDLE, Requests.IDLE, Requests.IDLE, uploads);
    }

    private TestNode getOtherFollower() {
        return cluster.nodes.values().stream()
                .filter(node -> !node.equals(faultyNode) && !node.equals(cluster.getLeader()))
                .findFirst()
                .orElseThrow();
    }

    private void failUploads(TestNode node) {
        node.work = createUploadReport(10_000, 20_000, 0);
        cluster.getLeader().work = createUploadReport(0, 100, 0);
    }

    private void assertViewIsStable() {
        long version = cluster.getView().version();
        cluster.world.runFor(Duration.ofSeconds(30));
        assertThat(cluster.getView().version()).isEqualTo(version);
    }

    private void startProbation(TestNode node) {
        node.work = SLOW;
        assertThat(cluster.runUntil(() -> cluster.countContainers(node) == 0)).isLessThan(Duration.ofSeconds(2));
        node.work = WorkReport.IDLE;
    }

    private static WorkReport createReport(long delayMillis, long bytesPerSecond) {
        return new WorkReport(
                new Commits(delayMillis, bytesPerSecond, List.of(), false), Requests.IDLE, Requests.IDLE, Uploads.IDLE);
    }
}
