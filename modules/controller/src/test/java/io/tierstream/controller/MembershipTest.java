package io.tierstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.controller.config.ControllerConfig;
import io.tierstream.controller.config.ControllerConfig.Voter;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.DeclareNodeLost;
import io.tierstream.protocol.message.ControllerMessage.GetClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.GetView;
import io.tierstream.protocol.message.ControllerMessage.Heartbeat;
import io.tierstream.protocol.message.ControllerMessage.ListStreams;
import io.tierstream.protocol.message.ControllerMessage.Redirect;
import io.tierstream.protocol.message.ControllerMessage.View;
import io.tierstream.protocol.message.FenceMessage.FenceReport;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.WorkReport;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocolserver.runtime.ConsensusLog;
import io.tierstream.testkit.RecordingHandler;
import io.tierstream.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Failure detection and container ownership. All durations are virtual time. */
class MembershipTest {
    private final TestCluster cluster = TestCluster.startCluster(1);

    @Test
    void firstViewWaitsForAllVotersAndIsBalanced() {
        var fresh = new TestCluster(2);
        fresh.startNode(1);
        fresh.startNode(2);
        fresh.world.runFor(Duration.ofSeconds(2));
        fresh.startNode(3);
        fresh.awaitBalancedOwnership();

        assertThat(fresh.getView().version())
                .as("the first view, and the record of its voters")
                .isEqualTo(2);
        assertThat(fresh.getView().voterIds()).isEqualTo(TestCluster.VOTER_IDS);
        assertThat(fresh.getView().containers()).hasSize(6);
    }

    @Test
    void closedConnectionSpreadsContainersAtOnce() {
        TestNode victim = cluster.getFollower();
        victim.process.kill();

        assertThat(cluster.runUntil(() -> cluster.getState(victim) == NodeState.DOWN))
                .isLessThan(Duration.ofMillis(30));
        assertThat(cluster.nodes.values()).extracting(cluster::countContainers).containsExactlyInAnyOrder(0L, 3L, 3L);
    }

    @Test
    void silentNodeIsSuspectedAfterFailureTimeout() {
        cluster.world.runFor(cluster.config.startupTimeout());
        TestNode victim = cluster.getFollower();
        victim.process.pause();

        assertThat(cluster.runUntil(() -> cluster.countContainers(victim) == 0))
                .isBetween(Duration.ofMillis(490), Duration.ofMillis(620));
    }

    @Test
    void nodeThatPausesRepeatedlyIsSuspectedOnlyTwice() {
        cluster.world.runFor(Duration.ofSeconds(60));
        TestNode node = cluster.getFollower();
        int suspicionCount = 0;

        for (int pauseCount = 0; pauseCount < 20; pauseCount++) {
            node.process.pause();
            cluster.world.runFor(Duration.ofMillis(700));
            suspicionCount += cluster.getState(node) == NodeState.DOWN ? 1 : 0;
            node.process.resume();
            cluster.world.runFor(Duration.ofSeconds(1));
        }

        assertThat(suspicionCount).isEqualTo(2);
    }

    @Test
    void nodeThatHasJustStartedGetsLongerTimeout() {
        TestNode victim = cluster.getFollower();
        victim.process.pause();

        assertThat(cluster.runUntil(() -> cluster.countContainers(victim) == 0))
                .isBetween(Duration.ofMillis(1590), Duration.ofMillis(1720));
    }

    @Test
    void detectionOfPausedLeaderOverlapsElection() {
        cluster.world.runFor(cluster.config.startupTimeout());
        TestNode victim = cluster.getLeader();
        victim.process.pause();

        assertThat(cluster.runUntil(() -> cluster.countContainers(victim) == 0)).isLessThan(Duration.ofMillis(750));
    }

    @Test
    void votersSuspectNobodyAfterTheirOwnPause() {
        long version = cluster.getView().version();
        cluster.nodes.values().forEach(node -> node.process.pause());
        cluster.world.runFor(Duration.ofSeconds(10));
        cluster.nodes.values().forEach(node -> node.process.resume());
        cluster.world.runFor(Duration.ofSeconds(5));

        assertThat(cluster.getView().version()).isEqualTo(version);
    }

    @Test
    void nodeThatReconnectedToPausedVotersIsNotSuspected() {
        cluster.startNode(4);
        cluster.awaitBalancedOwnership();
        long version = cluster.getView().version();
        TestCluster.VOTER_IDS.forEach(id -> cluster.nodes.get(id).process.pause());
        cluster.world.runFor(Duration.ofSeconds(10));
        TestCluster.VOTER_IDS.forEach(id -> cluster.nodes.get(id).process.resume());
        cluster.world.runFor(Duration.ofSeconds(5));

        assertThat(cluster.getView().version()).isEqualTo(version);
    }

    @Test
    void containersReturnOneAtATimeAfterNodeIsStable() {
        TestNode victim = cluster.getFollower();
        victim.process.kill();
        cluster.runUntil(() -> cluster.getState(victim) == NodeState.DOWN);
        TestNode restarted = cluster.startNode(victim.info.nodeId());

        assertThat(cluster.runUntil(() -> cluster.countContainers(restarted) == 1))
                .isGreaterThan(Duration.ofMillis(2900));
        assertThat(cluster.runUntil(() -> cluster.countContainers(restarted) == 2))
                .isGreaterThan(Duration.ofMillis(80));
        long version = cluster.getView().version();
        cluster.world.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getView().version()).isEqualTo(version);
    }

    @Test
    void containersReturnOnlyAfterTheWarmUp() {
        TestNode victim = cluster.getFollower();
        victim.process.kill();
        cluster.runUntil(() -> cluster.getState(victim) == NodeState.DOWN);
        TestNode restarted = cluster.startNode(victim.info.nodeId());
        cluster.runUntil(() -> cluster.getState(restarted) == NodeState.UP);

        restarted.agent.setWarmingUp(true);
        cluster.world.runFor(Duration.ofSeconds(10));
        assertThat(cluster.countContainers(restarted)).isZero();

        restarted.agent.setWarmingUp(false);
        cluster.awaitBalancedOwnership();
    }

    @Test
    void restartOfAllNodesKeepsOwnersAndRaisesEpochs() {
        ClusterView before = cluster.getView();
        cluster.nodes.values().forEach(node -> node.process.losePower());
        cluster.startNode(1);
        cluster.startNode(2);
        cluster.world.runFor(Duration.ofSeconds(2));
        cluster.startNode(3);
        cluster.awaitBalancedOwnership();

        assertThat(cluster.getView().clusterId()).isEqualTo(before.clusterId());
        assertThat(cluster.getView().containers()).zipSatisfy(before.containers(), (current, previous) -> {
            assertThat(current.nodeId()).isEqualTo(previous.nodeId());
            assertThat(current.epoch()).isEqualTo(previous.epoch() + 1);
        });
    }

    @Test
    void delayedHeartbeatOfEndedIncarnationDoesNotDisplaceLiveOne() {
        TestNode node = cluster.getFollower();
        long version = cluster.getView().version();
        sendHeartbeatOfOtherIncarnation(node);
        cluster.world.runFor(Duration.ofSeconds(2));

        assertThat(cluster.getView().version()).isEqualTo(version);
        assertThat(node.refusal).isNull();
    }

    @Test
    void liveIncarnationRegainsItsIdAfterDelayedHeartbeatHasWon() {
        TestNode node = cluster.getFollower();
        node.process.pause();
        cluster.runUntil(() -> cluster.getState(node) == NodeState.DOWN);
        sendHeartbeatOfOtherIncarnation(node);
        cluster.runUntil(() -> cluster.getState(node) == NodeState.UP);
        node.process.resume();

        cluster.awaitBalancedOwnership();
        assertThat(node.refusal).isNull();
    }

    @Test
    void restartedVoterIsUpOnlyAfterItHasCaughtUp() {
        TestNode victim = cluster.getFollower();
        victim.process.kill();
        cluster.consensus.setAwaitedCondition(victim.info.nodeId(), "catching up");
        TestNode restarted = cluster.startNode(victim.info.nodeId());
        cluster.world.runFor(Duration.ofSeconds(5));
        assertThat(cluster.getState(restarted)).isEqualTo(NodeState.DOWN);

        cluster.consensus.setQuorumBlocked(true);
        cluster.world.runFor(Duration.ofSeconds(5));
        assertThat(((ClusterStatus) cluster.callController(new GetClusterStatus())).awaited())
                .isEqualTo("catching up");

        cluster.consensus.setQuorumBlocked(false);
        cluster.consensus.setAwaitedCondition(victim.info.nodeId(), "");
        cluster.awaitBalancedOwnership();
    }

    @Test
    void drainMovesContainersBeforeCallback() {
        TestNode node = cluster.getFollower();
        var containerCount = new AtomicLong(-1);
        node.agent.startDrain(() -> containerCount.set(cluster.countContainers(node)));
        cluster.runUntil(() -> containerCount.get() >= 0);

        assertThat(containerCount).hasValue(0);
        assertThat(cluster.getState(node)).isEqualTo(NodeState.DRAINING);
    }

    @Test
    void drainMovesOneContainerAtATimeWhileNodeIsUp() {
        TestNode node = cluster.getFollower();
        long containerCount = cluster.countContainers(node);
        assertThat(containerCount).isGreaterThan(1);
        node.agent.startDrain(() -> {});

        for (long count = containerCount; count > 0; count--) {
            long previousCount = count;
            cluster.runUntil(() -> cluster.countContainers(node) < previousCount);
            assertThat(cluster.countContainers(node)).isEqualTo(previousCount - 1);
            assertThat(cluster.getState(node)).isEqualTo(NodeState.UP);
        }
        cluster.runUntil(() -> cluster.getState(node) == NodeState.DRAINING);
    }

    @Test
    void containersWriteACheckpointBeforeADrainMovesThem() {
        TestNode node = cluster.getFollower();
        long containerCount = cluster.countContainers(node);
        node.agent.startDrain(() -> {});
        cluster.runUntil(() -> cluster.countContainers(node) == 0);

        assertThat(cluster.containers.checkpointCount).isPositive().isEqualTo(containerCount);
    }

    @Test
    void drainMovesContainersThatRefuseTheCheckpoint() {
        cluster.containers.refusedRequests = _ -> true;
        TestNode node = cluster.getFollower();
        node.agent.startDrain(() -> {});
        cluster.runUntil(() -> cluster.getState(node) == NodeState.DRAINING);

        assertThat(cluster.countContainers(node)).isZero();
    }

    @Test
    void roleChangeKeepsContainerEpochs() {
        TestNode node = cluster.getFollower();
        List<Ownership> containers = cluster.getView().containers();
        node.agent.setNode(node.info.withoutRole(Role.JOURNAL));
        cluster.runUntil(() ->
                !cluster.getView().findMember(node.info.nodeId()).node().roles().contains(Role.JOURNAL));

        assertThat(cluster.getView().containers()).isEqualTo(containers);
    }

    @Test
    void nonVoterAddsContainersAndServesView() {
        TestNode node = cluster.startNode(4);
        cluster.awaitBalancedOwnership();

        assertThat(cluster.getView().containers()).hasSize(8);
        assertThat(cluster.callNode(node, new GetView())).isEqualTo(new View(cluster.getView()));
        assertThat(cluster.callNode(node, new ListStreams("")))
                .isEqualTo(new Redirect(cluster.config.getVoterAddresses(), -1));
    }

    @Test
    void refusesNodeOfAnotherCluster() {
        var node = new TestNode(cluster, 4, TestCluster.getAddress(4), "other");
        cluster.runUntil(() -> node.refusal != null);

        assertThat(node.refusal).hasMessageContaining("nodeId=4 belongs to clusterId=other");
        assertThat(node.views).isEmpty();
        assertThat(cluster.getView().findMember(4)).isNull();
    }

    @Test
    void ignoresTheRefusalOfAnotherClusterAtTheAddressOfARemovedVoter() {
        var voters = List.of(
                new Voter(
                        cluster.getLeader().info.nodeId(),
                        cluster.getLeader().info.address()),
                new Voter(8, TestCluster.getAddress(8)));
        var node = new TestNode(cluster, ControllerConfig.createDefault(voters), 4, TestCluster.getAddress(4), "other");
        node.agent.addSavedVoters(List.of(TestCluster.getAddress(8), TestCluster.getAddress(9)));
        cluster.world.runFor(Duration.ofSeconds(5));

        assertThat(node.refusal).isNull();
        assertThat(cluster.getView().findMember(4)).isNull();
    }

    @Test
    void continuesUnlessAnotherClusterHasTheAddressesOfAllSavedVoters() {
        List<Voter> voters = new ArrayList<>(cluster.config.voters());
        voters.add(new Voter(8, TestCluster.getAddress(8)));
        var config = ControllerConfig.createDefault(voters);
        var node = new TestNode(cluster, config, 4, TestCluster.getAddress(4), "other");
        node.agent.addSavedVoters(config.getVoterAddresses());
        cluster.world.runFor(Duration.ofSeconds(5));
        assertThat(node.refusal).isNull();
        assertThat(node.views).isEmpty();

        cluster.startNodeWithVoters(8, 1, 2, 3, 8);
        cluster.runUntil(() -> node.refusal != null);
        assertThat(node.refusal).hasMessageContaining("nodeId=4 belongs to clusterId=other");
    }

    @Test
    void continuesBesideASecuredClusterAtTheAddressOfADeadVoter() {
        TestNode node = cluster.startNode(4);
        cluster.waitForState(node, NodeState.UP);

        replaceVoter(3, new Failure(ErrorCode.UNAUTHENTICATED, "this cluster requires TLS"));

        assertThat(List.of(node, cluster.nodes.get(1), cluster.nodes.get(2))).allMatch(other -> other.refusal == null);
    }

    @Test
    void versionRefusalOfAStoppedVoterDoesNotCount() {
        TestNode node = cluster.startNode(4);
        cluster.waitForState(node, NodeState.UP);
        replaceVoterWithAnotherRelease(3).kill();
        cluster.world.runFor(Duration.ofSeconds(5));

        replaceVoterWithAnotherRelease(2);

        assertThat(List.of(node, cluster.nodes.get(1))).allMatch(other -> other.refusal == null);
    }

    @Test
    void haltsOnlyAJoiningNodeIfAMajorityOfTheVotersHasAnotherProtocolVersion() {
        TestNode node = cluster.startNode(4);
        cluster.waitForState(node, NodeState.UP);

        replaceVoterWithAnotherRelease(3);
        assertThat(List.of(node, cluster.nodes.get(1), cluster.nodes.get(2))).allMatch(other -> other.refusal == null);

        replaceVoterWithAnotherRelease(2);
        TestNode joiningNode = cluster.startNode(5);
        cluster.world.runFor(Duration.ofSeconds(5));
        assertThat(List.of(node, cluster.nodes.get(1))).allMatch(other -> other.refusal == null);
        assertThat(joiningNode.refusal)
                .hasMessageContainingAll(TestCluster.getAddress(2).toString(), "supports version 2");
    }

    private SimulatedProcess replaceVoterWithAnotherRelease(int nodeId) {
        return replaceVoter(nodeId, new Failure(ErrorCode.UNSUPPORTED_VERSION, "this node supports version 2"));
    }

    private SimulatedProcess replaceVoter(int nodeId, Failure refusal) {
        cluster.nodes.get(nodeId).process.kill();
        var process = cluster.world.startProcess(TestCluster.getAddress(nodeId));
        process.getServiceRegistry()
                .register(Service.CONTROLLER, process.createEventLoop(), _ -> new ConnectionHandler() {
                    @Override
                    public void onMessage(Connection connection, Message message) {
                        message.release();
                        connection.send(refusal);
                    }

                    @Override
                    public void onClosed(Connection connection) {}
                });
        cluster.world.runFor(Duration.ofSeconds(5));
        return process;
    }

    @Test
    void joinsThroughSavedAddressesThatTheSettingsLack() {
        var config = ControllerConfig.createDefault(List.of(new Voter(1, TestCluster.getAddress(9))));
        var node = new TestNode(
                cluster, config, 4, TestCluster.getAddress(4), cluster.getView().clusterId());
        node.agent.addSavedVoters(cluster.config.getVoterAddresses());

        cluster.waitForState(node, NodeState.UP);
        assertThat(node.views).isNotEmpty();
    }

    @Test
    void leaderSendsItsRaftAddressToANodeWhoseVoterWaits() {
        var node = new TestNode(
                cluster, 4, TestCluster.getAddress(4), cluster.getView().clusterId());
        node.agent.setAwaitedCondition("controller voter 4 cannot vote until voters [7, 8] answer");

        cluster.runUntil(() -> node.agent.getLeaderRaftAddress() != null);
    }

    @Test
    void formerVoterLeavesTheStatusWithoutAQuorumToTheSavedVoters() {
        cluster.nodes.values().forEach(node -> node.process.kill());
        cluster.consensus.setQuorumBlocked(true);
        cluster.consensus.setAwaitedCondition(1, "controller voter 1 cannot vote until voters [4, 5, 6] answer");
        TestNode formerVoter = cluster.startNode(1);
        TestNode voter = cluster.startNode(2);
        formerVoter.agent.setSavedVoterIds(List.of(2, 3));
        voter.agent.setSavedVoterIds(List.of(2, 3));

        cluster.world.runFor(Duration.ofSeconds(5));

        assertThat(cluster.callNode(formerVoter, new GetClusterStatus())).isInstanceOf(Redirect.class);
        assertThat(((ClusterStatus) cluster.callNode(voter, new GetClusterStatus())).awaited())
                .contains("nodeId=1 is no voter, and waits for a leader among the voters [2, 3]");
    }

    @Test
    void restartedNodeRedirectsToTheSavedVotersAlsoIfItsSnapshotNamesOthers() {
        IntStream.range(0, 100).forEach(index -> cluster.createStream("stream-" + index));
        cluster.nodes.values().forEach(node -> node.process.kill());
        cluster.consensus.setQuorumBlocked(true);
        TestNode formerVoter = cluster.startNode(1);
        formerVoter.agent.addSavedVoters(List.of(TestCluster.getAddress(9)));
        formerVoter.agent.setSavedVoterIds(List.of(9));

        cluster.world.runFor(Duration.ofSeconds(5));

        assertThat(cluster.callNode(formerVoter, new GetView()))
                .as("the snapshot's view")
                .isInstanceOf(View.class);
        assertThat(((Redirect) cluster.callNode(formerVoter, new GetClusterStatus())).voters())
                .contains(TestCluster.getAddress(9));
    }

    @Test
    void refusesDuplicateNodeId() {
        cluster.startNode(4);
        cluster.awaitBalancedOwnership();
        long version = cluster.getView().version();
        var duplicate = new TestNode(cluster, 4, TestCluster.getAddress(5), "");
        cluster.runUntil(() -> duplicate.refusal != null);

        assertThat(duplicate.refusal).hasMessage("nodeId=4 is in use by the running node at address=node4:7400");
        assertThat(cluster.getView().version()).isEqualTo(version);
    }

    @Test
    void onlyNodeThatIsDownCanBeDeclaredLost() {
        TestNode node = cluster.getFollower();
        assertThat(cluster.callController(new DeclareNodeLost(cluster.createToken(), node.info.nodeId())))
                .isInstanceOf(Failure.class);
        assertThat(cluster.callController(new DeclareNodeLost(cluster.createToken(), 9)))
                .isInstanceOf(Failure.class);

        node.process.kill();
        cluster.runUntil(() -> cluster.getState(node) == NodeState.DOWN);
        var request = new DeclareNodeLost(cluster.createToken(), node.info.nodeId());
        assertThat(cluster.callController(request)).isEqualTo(new Success());
        assertThat(cluster.callController(request)).isEqualTo(new Success());
        assertThat(((ClusterStatus) cluster.callController(new GetClusterStatus()))
                        .view()
                        .findMember(node.info.nodeId())
                        .state())
                .isEqualTo(NodeState.LOST);
    }

    @Test
    void statusReportsContainersAndMissingQuorum() {
        var status = (ClusterStatus) cluster.callController(new GetClusterStatus());
        assertThat(status.leaderNodeId()).isEqualTo(cluster.consensus.getLeaderId());
        assertThat(status.containers()).hasSize(6).allMatch(ContainerStatus::ready);

        cluster.nodes.get(1).process.kill();
        cluster.nodes.get(2).process.kill();
        status = (ClusterStatus) cluster.callController(new GetClusterStatus());
        assertThat(status.leaderNodeId()).isEqualTo(ConsensusLog.NO_LEADER);
        assertThat(status.awaited()).contains("a majority of the voters [1, 2, 3]");
    }

    private void sendHeartbeatOfOtherIncarnation(TestNode node) {
        NodeInfo info = node.info;
        var ended = new NodeInfo(
                info.nodeId(),
                info.incarnation() + 1,
                info.address(),
                info.zone(),
                info.roles(),
                info.containerCapacity());
        cluster.clientLoop
                .connect(cluster.getLeader().info.address(), Service.CONTROLLER, new RecordingHandler())
                .send(new Heartbeat(
                        ended,
                        "",
                        0,
                        false,
                        false,
                        "",
                        null,
                        List.of(),
                        List.of(),
                        WorkReport.IDLE,
                        true,
                        List.of(),
                        List.of(),
                        null,
                        FenceReport.EMPTY,
                        null));
    }
}
