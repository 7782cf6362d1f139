package io.tierstream.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.DeclareNodeLost;
import io.tierstream.protocol.message.ControllerMessage.GetClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.GetStopCondition;
import io.tierstream.protocol.message.ControllerMessage.SetNodeDraining;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.runtime.ProblemRegistry.Reporter;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The problems in the cluster status. All durations are virtual time. */
class ProblemReportTest {
    private final TestCluster cluster = TestCluster.startCluster(1);

    @Test
    void reportsProblemUntilItsLastReporterClearsIt() {
        TestNode node = cluster.getFollower();
        Reporter first = raiseProblem(node, "first cause");
        Reporter second = raiseProblem(node, "second cause");
        assertThat(fetchLaterStatus().problems())
                .containsExactly(new Problem(ProblemCode.JOURNAL_FAILED, node.info.nodeId(), "first cause"));

        first.clearProblem();
        assertThat(fetchLaterStatus().problems()).extracting(Problem::message).containsExactly("second cause");

        second.clearProblem();
        assertThat(fetchLaterStatus().isHealthy()).isTrue();
    }

    @Test
    void reportsNodeUntilItReturns() {
        TestNode node = cluster.getFollower();
        node.process.kill();
        assertThat(fetchLaterStatus().problems())
                .extracting(Problem::code, Problem::nodeId)
                .containsExactly(tuple(ProblemCode.NODE_DOWN, node.info.nodeId()));

        cluster.startNode(node.info.nodeId());
        cluster.awaitBalancedOwnership();
        assertThat(fetchLaterStatus().isHealthy()).isTrue();
    }

    @Test
    void reportsAStoppedDrainedOrLostNodeOnlyIfItIsAVoter() {
        TestNode voter = cluster.getFollower();
        int voterId = voter.info.nodeId();
        List<TestNode> nodes = List.of(voter, cluster.startNode(4));
        cluster.awaitBalancedOwnership();
        for (TestNode node : nodes) {
            int nodeId = node.info.nodeId();
            cluster.callController(new SetNodeDraining(nodeId, nodeId, true));
            cluster.runUntil(() -> cluster.countContainers(node) == 0);
            node.process.kill();
            cluster.waitForState(node, NodeState.DOWN);
        }
        List<Problem> problems = fetchLaterStatus().problems();
        assertThat(problems)
                .extracting(Problem::code, Problem::nodeId)
                .containsExactly(tuple(ProblemCode.NODE_DOWN, voterId));

        for (TestNode node : nodes) {
            cluster.callController(new DeclareNodeLost(10L + node.info.nodeId(), node.info.nodeId()));
            cluster.waitForState(node, NodeState.LOST);
        }
        assertThat(fetchLaterStatus().problems()).isEqualTo(problems);
    }

    @Test
    void voterWithoutTheControllerRoleIsReportedAndDoesNotCountForAStop() {
        int voterId = cluster.getFollower().info.nodeId();
        List<Integer> otherIds =
                TestCluster.VOTER_IDS.stream().filter(id -> id != voterId).toList();
        cluster.nodes.get(voterId).process.kill();
        cluster.waitForState(cluster.startNodeWithVoters(voterId, otherIds.toArray(Integer[]::new)), NodeState.UP);
        cluster.world.runFor(Duration.ofSeconds(10));

        assertThat(fetchLaterStatus().problems())
                .extracting(Problem::code, Problem::nodeId)
                .containsExactly(tuple(ProblemCode.VOTER_UNAVAILABLE, voterId));
        assertThat(cluster.callController(new GetStopCondition(otherIds.getFirst()))
                        .toString())
                .contains("quorum needs this node");
    }

    @Test
    void reportsNodesAndTheirProblemsWithoutLeader() {
        cluster.nodes.get(1).process.kill();
        cluster.nodes.get(2).process.kill();
        raiseProblem(cluster.nodes.get(3), "cause");

        assertThat(TestCluster.VOTER_IDS)
                .filteredOn(fetchLaterStatus()::hasTotals)
                .containsExactly(3);
        assertThat(fetchLaterStatus().problems())
                .extracting(Problem::code, Problem::nodeId)
                .containsExactlyInAnyOrder(
                        tuple(ProblemCode.NO_CONTROLLER_LEADER, ClusterView.NO_NODE),
                        tuple(ProblemCode.NODE_DOWN, 1),
                        tuple(ProblemCode.NODE_DOWN, 2),
                        tuple(ProblemCode.JOURNAL_FAILED, 3));
    }

    @Test
    void reportsTheProblemsOfNodesBeforeAnyVoterHasAppliedItsLog() {
        String clusterId = cluster.getView().clusterId();
        var restarted = new TestCluster(2);
        restarted.consensus.setQuorumBlocked(true);
        List<TestNode> nodes = TestCluster.VOTER_IDS.stream()
                .map(id -> new TestNode(restarted, id, TestCluster.getAddress(id), clusterId))
                .toList();
        raiseProblem(nodes.getLast(), "the disk is full");
        restarted.world.runFor(Duration.ofSeconds(5));

        var status = (ClusterStatus) restarted.callController(new GetClusterStatus());
        assertThat(status.view().version()).isZero();
        assertThat(status.problems()).contains(new Problem(ProblemCode.JOURNAL_FAILED, 3, "the disk is full"));
    }

    private static Reporter raiseProblem(TestNode node, String message) {
        Reporter reporter = node.process.getProblemRegistry().createReporter(ProblemCode.JOURNAL_FAILED);
        reporter.raiseProblem(message);
        return reporter;
    }

    private ClusterStatus fetchLaterStatus() {
        cluster.world.runFor(Duration.ofSeconds(1));
        return (ClusterStatus) cluster.callController(new GetClusterStatus());
    }
}
