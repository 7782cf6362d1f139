package io.tierstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.DeclareNodeLost;
import io.tierstream.protocol.message.ControllerMessage.GetClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.GetLayout;
import io.tierstream.protocol.message.ControllerMessage.Redirect;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.Generations;
import io.tierstream.testkit.ExpectedFailure;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All voters start from old copies of their logs, beside a node that has seen the later state. */
class RollbackTest {
    private final TestCluster cluster = TestCluster.startCluster(1);
    private TestNode witness;
    private Runnable rollBack;

    @BeforeEach
    void changeStateAfterACopy() {
        witness = cluster.startNode(4);
        cluster.waitForState(witness, NodeState.UP);
        cluster.createStream("fleet");
        rollBack = cluster.consensus.backUpStorage();
        cluster.createStream("payroll");
        cluster.world.runFor(Duration.ofSeconds(1));
    }

    @Test
    void votersWithCurrentLogsLead() {
        restartVoters(() -> {});

        assertThat(cluster.getLayout("payroll").stream().name()).isEqualTo("payroll");
    }

    @Test
    void votersWithOldLogsAnswerNothingFromThem() {
        restartVoters(rollBack);

        assertRollbackIsReported();
    }

    @Test
    void nodeThatReturnsAfterTheOldLogHasGrownEndsTheLeadership() {
        witness.process.pause();
        restartVoters(rollBack);
        for (int index = 0; index < 20; index++) {
            cluster.createStream("scratch-" + index);
        }
        witness.process.resume();
        cluster.world.runFor(Duration.ofSeconds(10));

        assertRollbackIsReported();
    }

    @Test
    void declaredLossLetsTheOldLogLeadAlsoAfterARestart() {
        restartVoters(rollBack);
        int electedId = cluster.consensus.getLeaderId();
        assertThat(cluster.callController(new DeclareNodeLost(cluster.createToken(), electedId)))
                .isEqualTo(new Success());
        restartVoters(() -> {});

        assertThat(cluster.createStream("scratch").stream().name()).isEqualTo("scratch");
    }

    @Test
    void declaredLossSkipsTheEpochsAndSegmentIdsOfTheLostLogOnce() {
        ClusterView lostView = getView();
        long lostSegmentId = cluster.getLayout("payroll").segments().getLast().segmentId();
        restartVoters(rollBack);
        int electedId = cluster.consensus.getLeaderId();
        var request = new DeclareNodeLost(cluster.createToken(), electedId);
        cluster.consensus.setQuorumBlocked(true);
        cluster.world.runFor(Duration.ofSeconds(10));
        TestCluster.VOTER_IDS.forEach(voterId -> cluster.callNode(cluster.nodes.get(voterId), request));
        cluster.consensus.setQuorumBlocked(false);
        cluster.world.runFor(Duration.ofSeconds(5));

        long epoch = getView().containers().getFirst().epoch();
        assertThat(Generations.followsDeclaredLoss(
                        epoch, lostView.containers().getFirst().epoch()))
                .isTrue();
        assertThat(getView().version()).isGreaterThan(lostView.version());
        assertThat(cluster.createStream("scratch").segments().getFirst().segmentId())
                .isGreaterThan(lostSegmentId);

        int containerCount = getView().containers().size();
        cluster.startNodeWithVoters(9, 1, 2, 3);
        cluster.world.runFor(Duration.ofSeconds(10));
        assertThat(getView().containers())
                .as("the lost log may have had the added containers too")
                .hasSizeGreaterThan(containerCount)
                .allMatch(owner -> Generations.followsDeclaredLoss(owner.epoch(), 0));

        cluster.nodes.get(cluster.consensus.getLeaderId()).process.kill();
        cluster.world.runFor(Duration.ofSeconds(10));
        assertThat(Generations.followsDeclaredLoss(
                        getView().containers().getFirst().epoch(), epoch))
                .isFalse();
    }

    /** A voter with an empty disk counts as alive only once it has caught up, which is after the election. */
    @Test
    void declarationThatRestoredTheQuorumSucceedsIfItsVoterReturnsBetweenTwoAttempts() {
        restartVoters(rollBack);
        TestNode elected = cluster.nodes.get(cluster.consensus.getLeaderId());
        int declaredId = elected.info.nodeId() % 3 + 1;
        cluster.nodes.get(declaredId).process.kill();
        var request = new DeclareNodeLost(cluster.createToken(), declaredId);
        assertThat(Stream.generate(() -> cluster.callNode(elected, request))
                        .limit(10_000)
                        .filter(answer -> !(answer instanceof Redirect))
                        .findFirst())
                .get()
                .asString()
                .contains("not yet DOWN");

        cluster.startNode(declaredId);
        cluster.world.runFor(Duration.ofSeconds(5));

        assertThat(cluster.callController(request)).isEqualTo(new Success());
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 99})
    void declaredLossOfANodeThatIsNoVoterKeepsTheGuard(int nodeId) {
        restartVoters(rollBack);

        var request = new DeclareNodeLost(cluster.createToken(), nodeId);
        TestCluster.VOTER_IDS.forEach(voterId -> cluster.callNode(cluster.nodes.get(voterId), request));
        cluster.world.runFor(Duration.ofSeconds(5));

        assertRollbackIsReported();
    }

    @Test
    @ExpectedFailure(bug = "guard-refuses-newer-directory", message = "old copy: nodeId=5")
    void newerLogsLeadAfterANodeHasFollowedTheOldOnes() {
        Runnable rollForward = cluster.consensus.backUpStorage();
        witness.process.pause();
        restartVoters(rollBack);
        cluster.waitForState(cluster.startNode(5), NodeState.UP);
        cluster.world.runFor(Duration.ofSeconds(1));
        witness.process.resume();

        restartVoters(rollForward);

        assertThat(((ClusterStatus) cluster.callController(new GetClusterStatus())).awaited())
                .isEmpty();
    }

    private ClusterView getView() {
        return ((ClusterStatus) cluster.callController(new GetClusterStatus())).view();
    }

    private void assertRollbackIsReported() {
        var status = (ClusterStatus) cluster.callController(new GetClusterStatus());
        assertThat(status.leaderNodeId()).isEqualTo(ClusterView.NO_NODE);
        assertThat(status.awaited()).contains("old copy", "nodeId=4");
        for (int voterId : TestCluster.VOTER_IDS) {
            assertThat(cluster.callNode(cluster.nodes.get(voterId), new GetLayout("fleet", false)))
                    .isInstanceOf(Redirect.class);
        }
    }

    private void restartVoters(Runnable diskChange) {
        TestCluster.VOTER_IDS.forEach(id -> cluster.nodes.get(id).process.kill());
        diskChange.run();
        TestCluster.VOTER_IDS.forEach(cluster::startNode);
        cluster.world.runFor(Duration.ofSeconds(10));
    }
}
