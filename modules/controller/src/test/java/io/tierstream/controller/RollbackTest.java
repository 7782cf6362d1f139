package io.tierstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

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
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RestoreMessage.ListStoredStreams;
import io.tierstream.protocol.message.RestoreMessage.ListUnfinishedSegments;
import io.tierstream.protocol.message.RetentionMessage.DeleteStream;
import io.tierstream.protocol.message.RetentionMessage.ExpireStream;
import io.tierstream.protocol.message.SegmentMessage.ActivateSegment;
import io.tierstream.protocol.message.SegmentMessage.CreateSegments;
import io.tierstream.protocol.message.SegmentMessage.SealSegment;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.testkit.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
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

    @Test
    void catalogIsUnavailableUntilTheContainersOfTheLostLogExist() {
        cluster.startNode(5);
        cluster.awaitBalancedOwnership();
        Layout expected = cluster.createStream("wide", "bcdefghijklmnopqrstuvwxyz".split("", 25));
        assertThat(expected.containerIds()).contains(8);
        cluster.nodes.get(5).process.kill();
        rollBackAndDeclareLoss();

        for (Message request : List.of(
                new ListStreams(""),
                new GetCurrentLayout("wide", false),
                new CreateStream(1, "wide", StreamConfig.DEFAULT, List.of()))) {
            assertThat(cluster.callNode(cluster.getLeader(), request))
                    .asString()
                    .contains("UNAVAILABLE", "store.loop-count");
        }
        cluster.startNode(5);
        assertThat(cluster.getLayout("wide").segments()).isEqualTo(expected.segments());
    }

    @Test
    void catalogAwaitsAContainerThatOnlyAJournalKnows() {
        cluster.startNode(5);
        cluster.awaitBalancedOwnership();
        cluster.nodes.get(5).process.kill();
        rollBackAndDeclareLoss();

        assertThat(cluster.getLayout("payroll").segments()).hasSize(1);
        assertThat(cluster.callNode(cluster.getLeader(), new ListStreams("")))
                .asString()
                .contains("UNAVAILABLE");
    }

    @Test
    void scaleWaitsForTheSegmentsOfTheLostLogAlsoUnderTheNextLeader() {
        cluster.callController(cluster.createScaleRequest("fleet", TestCluster.toKeys("m"), List.of()));
        cluster.containers.refusedRequests = request -> request instanceof ListUnfinishedSegments;
        rollBackAndDeclareLoss();
        var result = cluster.sendRequest(cluster.createScaleRequest("fleet", TestCluster.toKeys("t"), List.of()));
        restartVoters(() -> {});
        assertThat(result).isNotDone();

        cluster.containers.refusedRequests = _ -> false;

        assertThat(TestCluster.getStarts((Layout) cluster.awaitResult(result))).containsExactly("", "m", "t");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void finishesAMergeThatTheLostLogHasBegun(boolean allParentsSealed) {
        long lastParentId =
                cluster.createStream("merged", "m").segments().getLast().segmentId();
        cluster.containers.refusedRequests = request -> allParentsSealed
                ? request instanceof ActivateSegment
                : request instanceof SealSegment seal && seal.segmentId() == lastParentId;
        var _ = cluster.sendAttempt(
                cluster.getLeader(), cluster.createScaleRequest("merged", List.of(), TestCluster.toKeys("m")));
        cluster.world.runFor(Duration.ofSeconds(1));
        assertThat(cluster.containers.getSegments(FakeContainers.Status.SEALED)).hasSize(allParentsSealed ? 2 : 1);
        rollBackAndDeclareLoss();

        cluster.containers.refusedRequests = _ -> false;
        cluster.world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.containers.isSettled()).isTrue();
        assertThat(cluster.getLayout("merged").segments()).hasSize(1);
    }

    @Test
    void lookupForAChangeWaitsForTheFirstListing() {
        cluster.containers.refusedRequests = request -> request instanceof ListStoredStreams;
        rollBackAndDeclareLoss();

        for (Message request : List.of(new PrepareUpdate(1, "fleet"), new GetCurrentLayout("fleet", false, true))) {
            assertThat(cluster.callNode(cluster.getLeader(), request))
                    .asString()
                    .contains("UNAVAILABLE");
        }
    }

    @Test
    void removesAStreamThatOnlySomeContainersHaveDeleted() {
        Layout layout = createStreamBeforeTheCopy();
        cluster.containers.deletingContainerIdsByStream.put(layout.stream().streamId(), layout.homeContainerId());

        rollBackAndDeclareLoss();

        assertThat(cluster.callController(new GetCurrentLayout("half", false)))
                .asString()
                .contains("STREAM_NOT_FOUND");
    }

    @Test
    void removesAStreamThatOneContainerHasDeletedAndPurged() {
        Layout layout = createStreamBeforeTheCopy();
        cluster.containers.handleRequest(
                layout.homeContainerId(),
                new ExpireStream(
                        layout.stream().streamId(),
                        null,
                        layout.segments().getLast().segmentId() + 1));
        removeHomeSegments(layout);

        rollBackAndDeclareLoss();

        assertThat(cluster.callController(new GetCurrentLayout("half", false)))
                .asString()
                .contains("STREAM_NOT_FOUND");
    }

    @Test
    void keepsAStreamThatOneContainerHasLostAlsoInTheNextSalvage() {
        Layout layout = createStreamBeforeTheCopy();
        removeHomeSegments(layout);
        rollBackAndDeclareLoss();
        Layout other = cluster.createStream("other", "bcdefghijklmnopqrstuvwxyz".split("", 25));
        assertThat(other.containerIds()).contains(layout.homeContainerId());
        rollBack = cluster.consensus.backUpStorage();
        cluster.callController(new DeleteStream("other", other.stream().streamId()));
        cluster.world.runFor(Duration.ofSeconds(1));

        rollBackAndDeclareLoss();

        assertThat(cluster.getLayout("half").segments()).isEqualTo(layout.segments());
    }

    @Test
    void removesAStreamFromBeforeAnEarlierLossThatHasATombstone() {
        assertPurgedStreamIsRemovedInSecondSalvage(true);
    }

    /** The container has evicted the tombstone. */
    @Test
    @ExpectedFailure(bug = "salvage-keeps-half-deleted-stream", message = "name=half")
    void removesAStreamFromBeforeAnEarlierLossThatOneContainerHasPurged() {
        assertPurgedStreamIsRemovedInSecondSalvage(false);
    }

    private void assertPurgedStreamIsRemovedInSecondSalvage(boolean hasTombstone) {
        Layout layout = createStreamBeforeTheCopy();
        rollBackAndDeclareLoss();
        rollBack = cluster.consensus.backUpStorage();
        long createdBelowId = cluster.createStream("other").segments().getLast().segmentId() + 1;
        cluster.world.runFor(Duration.ofSeconds(1));
        cluster.containers.handleRequest(
                layout.homeContainerId(), new ExpireStream(layout.stream().streamId(), null, createdBelowId));
        if (hasTombstone) {
            cluster.containers.tombstoneStreamIdsByContainer.put(
                    layout.homeContainerId(), List.of(layout.stream().streamId()));
        }
        removeHomeSegments(layout);

        rollBackAndDeclareLoss();

        assertThat(cluster.callController(new GetCurrentLayout("half", false)))
                .asString()
                .contains("STREAM_NOT_FOUND");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotRecreateTheLostSegmentsOfAFinishedCreation(boolean scaled) {
        Layout layout = cluster.createStream("half", "g", "m", "t");
        cluster.callController(
                scaled
                        ? cluster.createScaleRequest("half", TestCluster.toKeys("x"), List.of())
                        : new DeleteStream(
                                "payroll", cluster.getLayout("payroll").stream().streamId()));
        removeHomeSegments(layout);

        rollBackAndDeclareLoss();

        assertThat(cluster.containers.segments)
                .doesNotContainKey(layout.segments().getFirst().segmentId());
    }

    @Test
    void salvagesALayoutOfSeveralParts() {
        for (int round = 0; round < 3; round++) {
            String prefix = Integer.toString(round).repeat(1000);
            cluster.callController(cluster.createScaleRequest(
                    "payroll",
                    IntStream.range(0, 200)
                            .mapToObj(index -> Bytes.ofUtf8(prefix + index))
                            .toList(),
                    List.of()));
        }
        Layout expected = cluster.getLayout("payroll");

        rollBackAndDeclareLoss();

        assertThat(cluster.getLayout("payroll").segments()).hasSize(601).isEqualTo(expected.segments());
    }

    @Test
    void salvagesAStreamThatOnlySomeContainersHaveCreated() {
        var creationCount = new AtomicInteger();
        cluster.containers.refusedRequests =
                request -> request instanceof CreateSegments && creationCount.incrementAndGet() > 1;
        var _ = cluster.sendAttempt(
                cluster.getLeader(),
                new CreateStream(1, "half", StreamConfig.DEFAULT, TestCluster.toKeys("g", "m", "t")));
        cluster.runUntil(() -> creationCount.get() > 1);
        rollBackAndDeclareLoss();
        cluster.containers.refusedRequests = _ -> false;

        assertThat(cluster.callController(new GetCurrentLayout("half", false))).isInstanceOf(Layout.class);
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

    private Layout createStreamBeforeTheCopy() {
        Layout layout = cluster.createStream("half", "g", "m", "t");
        assertThat(layout.containerIds()).hasSizeGreaterThan(1);
        rollBack = cluster.consensus.backUpStorage();
        cluster.createStream("later");
        cluster.world.runFor(Duration.ofSeconds(1));
        return layout;
    }

    private void removeHomeSegments(Layout layout) {
        layout.segments().stream()
                .filter(segment -> segment.containerId() == layout.homeContainerId())
                .forEach(segment -> cluster.containers.segments.remove(segment.segmentId()));
    }

    private void rollBackAndDeclareLoss() {
        restartVoters(rollBack);
        assertThat(cluster.callController(new DeclareNodeLost(cluster.createToken(), cluster.consensus.getLeaderId())))
                .isEqualTo(new Success());
        cluster.world.runFor(Duration.ofSeconds(5));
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
