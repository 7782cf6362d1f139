package io.tierstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.controller.state.Command;
import io.tierstream.controller.state.MetadataFormat;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.ControllerMessage.AllocateSessionEpoch;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.CreateStream;
import io.tierstream.protocol.message.ControllerMessage.DeclareNodeLost;
import io.tierstream.protocol.message.ControllerMessage.GetClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.GetCurrentLayout;
import io.tierstream.protocol.message.ControllerMessage.GetLayout;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.ListStreams;
import io.tierstream.protocol.message.ControllerMessage.PrepareUpdate;
import io.tierstream.protocol.message.ControllerMessage.Redirect;
import io.tierstream.protocol.message.ControllerMessage.SessionEpoch;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RestoreMessage.AddRestoredStream;
import io.tierstream.protocol.message.RetentionMessage.DeleteStream;
import io.tierstream.protocol.message.RetentionMessage.ExpireStream;
import io.tierstream.protocol.message.SegmentMessage.ActivateSegment;
import io.tierstream.protocol.message.SegmentMessage.CreateSegments;
import io.tierstream.protocol.message.SegmentMessage.SealSegment;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.testkit.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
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
    void declaredLossDoesNotLetTheOldLogLeadAlsoAfterARestart() {
        assertOldLogChangesNothing();

        restartVoters(() -> {});

        assertRollbackIsReported();
    }

    @Test
    void declaredLossWithCurrentLogsSkipsNoIds() {
        Layout last = cluster.getLayout("payroll");
        long epoch = getView().containers().getFirst().epoch();
        restartWithoutVoter(() -> {});

        assertThat(declareLossWithoutQuorum(3)).isEqualTo(new Success());

        Layout next = cluster.createStream("scratch");
        assertThat(next.stream().streamId()).isEqualTo(last.stream().streamId() + 1);
        assertThat(next.segments().getFirst().segmentId())
                .isEqualTo(last.segments().getLast().segmentId() + 1);
        assertThat(getView().containers().getFirst().epoch()).isBetween(epoch + 1, epoch + 3);
    }

    /** One voter lags, one has an old disk and one is lost, so only the witness knows of the last commit. */
    @Test
    void declaredLossWaitsForEveryWitnessOfAHiddenMajorityLoss() {
        witness.process.pause();
        restartWithoutVoter(rollBack);
        var declaration = sendDeclarationWithoutQuorum(3);
        cluster.world.runFor(Duration.ofMinutes(2));
        assertThat(getStatus().leaderNodeId()).isEqualTo(ClusterView.NO_NODE);
        assertThat(getStatus().awaited()).contains("a heartbeat from nodes [4]", "declare-lost");

        witness.process.resume();

        assertThat(cluster.awaitResult(declaration)).asString().contains("old copy", "tier-journals");
    }

    @Test
    void witnessThatIsDeclaredLostTooIsNotAwaited() {
        witness.process.kill();
        restartWithoutVoter(() -> {});
        var declaration = sendDeclarationWithoutQuorum(3);
        cluster.world.runFor(Duration.ofSeconds(20));
        assertThat(declaration).isNotDone();

        assertThat(cluster.callController(new DeclareNodeLost(cluster.createToken(), 4)))
                .isEqualTo(new Success());

        assertThat(cluster.awaitResult(declaration)).isEqualTo(new Success());
        assertThat(cluster.getLayout("payroll").stream().name()).isEqualTo("payroll");
    }

    @Test
    void laterElectionDoesNotWaitForEveryWitness() {
        restartWithoutVoter(() -> {});
        assertThat(declareLossWithoutQuorum(3)).isEqualTo(new Success());
        cluster.startNode(3);
        cluster.runUntil(() -> cluster.getView().voterIds().size() == 3);
        witness.process.kill();

        cluster.getLeader().process.kill();

        assertThat(cluster.createStream("scratch").stream().name()).isEqualTo("scratch");
    }

    /** The declaration has then changed nothing, so its refusal is true. */
    @Test
    void declarationThatRestoredTheQuorumIsRefusedIfItsVoterReturnsBetweenTwoAttempts() {
        restartWithoutVoter(() -> {});
        var request = new DeclareNodeLost(cluster.createToken(), 3);
        List.of(1, 2).forEach(voterId -> cluster.callNode(cluster.nodes.get(voterId), request));
        cluster.consensus.setQuorumBlocked(false);
        cluster.world.runFor(Duration.ofSeconds(5));
        assertThat(getStatus().leaderNodeId()).isIn(1, 2);

        cluster.waitForState(cluster.startNode(3), NodeState.UP);

        assertThat(cluster.callController(request)).asString().contains("INVALID_ARGUMENT", "state=UP");
        assertThat(getView().voterIds()).containsExactly(1, 2, 3);
        assertThat(cluster.getLayout("payroll").stream().name()).isEqualTo("payroll");
    }

    @Test
    void declarationOfAMajorityOfTheVotersIsRefusedWithTheProcedure() {
        List.of(2, 3).forEach(id -> cluster.nodes.get(id).process.kill());
        cluster.world.runFor(Duration.ofSeconds(10));
        TestNode survivor = cluster.nodes.get(1);
        assertThat(cluster.callNode(survivor, new DeclareNodeLost(cluster.createToken(), 2)))
                .isInstanceOf(Redirect.class);

        assertThat(cluster.callNode(survivor, new DeclareNodeLost(cluster.createToken(), 3)))
                .asString()
                .contains("INVALID_ARGUMENT", "voters [2, 3] of [1, 2, 3]", "tier-journals", "restore");
    }

    @Test
    void declarationOfOneOfTwoVotersIsRefusedWithTheAdviceToReplaceIt() {
        restartWithoutVoter(() -> {});
        assertThat(declareLossWithoutQuorum(3)).isEqualTo(new Success());
        cluster.world.runFor(Duration.ofSeconds(1));
        cluster.nodes.get(2).process.kill();
        cluster.world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.callController(new DeclareNodeLost(cluster.createToken(), 2)))
                .asString()
                .contains("INVALID_ARGUMENT", "[1, 2] have no quorum without [2]", "empty data directory");
    }

    /** The view of a restarted voter is that of its last snapshot, and its log may have added voters since. */
    @Test
    void viewDoesNotRefuseADeclarationUntilTheLogIsApplied() {
        restartWithoutVoter(() -> {});
        assertThat(declareLossWithoutQuorum(3)).isEqualTo(new Success());
        cluster.world.runFor(Duration.ofSeconds(1));
        cluster.nodes.get(2).process.kill();
        cluster.consensus.setAwaitedCondition(1, "controller voter 1 has started and cannot vote");
        cluster.world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.callNode(cluster.nodes.get(1), new DeclareNodeLost(cluster.createToken(), 2)))
                .isInstanceOf(Redirect.class);
    }

    @Test
    void logWithAnUnfinishedSalvageOfAnEarlierReleaseDoesNotLead() {
        proposeCommands(new Command.BeginSalvage(), new Command.BeginLeadership(1, true));

        restartVoters(() -> {});

        assertThat(getStatus().leaderNodeId()).isEqualTo(ClusterView.NO_NODE);
        assertThat(getStatus().awaited()).contains("has not finished its salvage", "tier-journals");
    }

    @Test
    void logWithAFinishedSalvageOfAnEarlierReleaseLeads() {
        List<Command> commands =
                new ArrayList<>(List.of(new Command.BeginSalvage(), new Command.BeginLeadership(1, true)));
        for (String name : List.of("fleet", "payroll")) {
            Layout layout = cluster.getLayout(name);
            var start = new LineageMark(Long.MIN_VALUE, layout.segments());
            commands.add(new Command.SalvageStream(
                    new AddRestoredStream(
                            layout.stream(), 0, layout.homeContainerId(), start, layout.segments(), List.of(), null),
                    true));
        }
        commands.add(new Command.FinishStreamListing(getView().containers().size()));
        proposeCommands(commands.toArray(Command[]::new));

        restartVoters(() -> {});

        assertThat(cluster.createStream("scratch").stream().streamId()).isEqualTo(1 << 20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldLogChangesNothingIfItLacksContainers(boolean containersUsed) {
        cluster.startNode(5);
        cluster.awaitBalancedOwnership();
        if (containersUsed) {
            assertThat(cluster.createStream("wide", "bcdefghijklmnopqrstuvwxyz".split("", 25))
                            .containerIds())
                    .contains(8);
        }
        cluster.nodes.get(5).process.kill();

        assertOldLogChangesNothing();
    }

    @Test
    void oldLogChangesNothingIfItLacksAScale() {
        cluster.callController(cluster.createScaleRequest("fleet", TestCluster.toKeys("m"), List.of()));

        assertOldLogChangesNothing();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldLogChangesNothingIfItLacksAnUnfinishedMerge(boolean allParentsSealed) {
        long lastParentId =
                cluster.createStream("merged", "m").segments().getLast().segmentId();
        cluster.containers.refusedRequests = request -> allParentsSealed
                ? request instanceof ActivateSegment
                : request instanceof SealSegment seal && seal.segmentId() == lastParentId;
        var _ = cluster.sendAttempt(
                cluster.getLeader(), cluster.createScaleRequest("merged", List.of(), TestCluster.toKeys("m")));
        cluster.world.runFor(Duration.ofSeconds(1));
        assertThat(cluster.containers.getSegments(FakeContainers.Status.SEALED)).hasSize(allParentsSealed ? 2 : 1);

        assertOldLogChangesNothing();
    }

    @Test
    void oldLogChangesNothingIfItLacksAnUnfinishedDeletion() {
        Layout layout = cluster.createStream("half", "g", "m", "t");
        rollBack = cluster.consensus.backUpStorage();
        var deletionCount = new AtomicInteger();
        cluster.containers.refusedRequests =
                request -> request instanceof ExpireStream && deletionCount.incrementAndGet() > 1;
        var _ = cluster.sendAttempt(
                cluster.getLeader(), new DeleteStream("half", layout.stream().streamId()));
        cluster.runUntil(() -> deletionCount.get() > 1);

        assertOldLogChangesNothing();
    }

    @Test
    void oldLogChangesNothingIfItLacksAnUnfinishedCreation() {
        var creationCount = new AtomicInteger();
        cluster.containers.refusedRequests =
                request -> request instanceof CreateSegments && creationCount.incrementAndGet() > 1;
        var _ = cluster.sendAttempt(
                cluster.getLeader(),
                new CreateStream(1, "half", StreamConfig.DEFAULT, TestCluster.toKeys("g", "m", "t")));
        cluster.runUntil(() -> creationCount.get() > 1);

        assertOldLogChangesNothing();
    }

    @Test
    void oldLogGrantsNoSessionEpochAgain() {
        rollBack = cluster.consensus.backUpStorage();
        assertThat(cluster.callController(new AllocateSessionEpoch())).isInstanceOf(SessionEpoch.class);

        assertOldLogChangesNothing();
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

        assertThat(getStatus().awaited()).isEmpty();
    }

    @Test
    void newerLogsLeadAfterTheStepsThatStatusNamesForANodeThatHasFollowedTheOldOnes() {
        Runnable rollForward = cluster.consensus.backUpStorage();
        witness.process.pause();
        restartVoters(rollBack);
        TestNode follower = cluster.startNode(5);
        cluster.waitForState(follower, NodeState.UP);
        cluster.world.runFor(Duration.ofSeconds(1));
        witness.process.resume();
        restartVoters(rollForward);
        assertThat(getStatus().awaited()).contains("nodeId=5", "empty data directory", "restart the voters");

        follower.process.kill();
        cluster.startNode(5);
        restartVoters(() -> {});

        assertThat(getStatus().awaited()).isEmpty();
        assertThat(cluster.getLayout("payroll").stream().name()).isEqualTo("payroll");
    }

    /** Rolls the logs back, and asserts that no declaration makes a voter answer from them or send a request to a container. */
    private void assertOldLogChangesNothing() {
        cluster.world.runFor(Duration.ofSeconds(1));
        List<Message> containerRequests = new ArrayList<>();
        restartVoters(() -> {
            rollBack.run();
            cluster.world.runFor(Duration.ofSeconds(1));
            cluster.containers.refusedRequests = request -> !containerRequests.add(request);
        });

        for (int voterId : TestCluster.VOTER_IDS) {
            assertThat(cluster.callController(new DeclareNodeLost(cluster.createToken(), voterId)))
                    .asString()
                    .contains("INVALID_ARGUMENT", "old copy", "tier-journals", "restore");
        }
        cluster.world.runFor(Duration.ofSeconds(30));

        assertRollbackIsReported();
        assertThat(containerRequests).isEmpty();
    }

    /** Voter 3 does not return. The blocked quorum stands for the wait of the other voters. */
    private void restartWithoutVoter(Runnable diskChange) {
        TestCluster.VOTER_IDS.forEach(id -> cluster.nodes.get(id).process.kill());
        diskChange.run();
        cluster.consensus.setQuorumBlocked(true);
        List.of(1, 2).forEach(cluster::startNode);
        cluster.world.runFor(Duration.ofSeconds(10));
    }

    private CompletableFuture<Message> sendDeclarationWithoutQuorum(int nodeId) {
        var request = new DeclareNodeLost(cluster.createToken(), nodeId);
        List.of(1, 2).forEach(voterId -> cluster.callNode(cluster.nodes.get(voterId), request));
        cluster.consensus.setQuorumBlocked(false);
        return cluster.sendRequest(request);
    }

    private Message declareLossWithoutQuorum(int nodeId) {
        return cluster.awaitResult(sendDeclarationWithoutQuorum(nodeId));
    }

    private void proposeCommands(Command... commands) {
        List<Bytes> encoded = Stream.of(commands)
                .map(command -> Bytes.wrap(RecordCodec.encodeToArray(Command.class, command)))
                .toList();
        cluster.consensus.proposeEntry(
                MetadataFormat.encode(MetadataFormat.Entry.class, new MetadataFormat.Entry(0, encoded)));
        cluster.world.runFor(Duration.ofSeconds(1));
    }

    private ClusterStatus getStatus() {
        return (ClusterStatus) cluster.callController(new GetClusterStatus());
    }

    private ClusterView getView() {
        return getStatus().view();
    }

    private void assertRollbackIsReported() {
        ClusterStatus status = getStatus();
        assertThat(status.leaderNodeId()).isEqualTo(ClusterView.NO_NODE);
        assertThat(status.awaited()).contains("old copy", "nodeId=4", "tier-journals");
        for (int voterId : TestCluster.VOTER_IDS) {
            for (Message request : List.of(
                    new GetLayout("fleet", false),
                    new GetCurrentLayout("fleet", false, true),
                    new ListStreams(""),
                    new PrepareUpdate(1, "fleet"),
                    new AllocateSessionEpoch(),
                    new CreateStream(2, "unknown", StreamConfig.DEFAULT, List.of()))) {
                assertThat(cluster.callNode(cluster.nodes.get(voterId), request))
                        .isInstanceOf(Redirect.class);
            }
        }
    }

    private void restartVoters(Runnable diskChange) {
        TestCluster.VOTER_IDS.forEach(id -> cluster.nodes.get(id).process.kill());
        diskChange.run();
        TestCluster.VOTER_IDS.forEach(cluster::startNode);
        cluster.world.runFor(Duration.ofSeconds(10));
    }
}
