package io.tierstream.controller;

import static io.tierstream.controller.TestCluster.getStarts;
import static io.tierstream.controller.TestCluster.toKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.controller.FakeContainers.Status;
import io.tierstream.protocol.message.ControllerMessage.AllocateSessionEpoch;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.ConfigureStream;
import io.tierstream.protocol.message.ControllerMessage.CreateStream;
import io.tierstream.protocol.message.ControllerMessage.Extents;
import io.tierstream.protocol.message.ControllerMessage.GetClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.GetExtents;
import io.tierstream.protocol.message.ControllerMessage.GetLayout;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.LeaderlessLayout;
import io.tierstream.protocol.message.ControllerMessage.ListStreams;
import io.tierstream.protocol.message.ControllerMessage.Redirect;
import io.tierstream.protocol.message.ControllerMessage.ScaleStream;
import io.tierstream.protocol.message.ControllerMessage.SessionEpoch;
import io.tierstream.protocol.message.ControllerMessage.Streams;
import io.tierstream.protocol.message.ControllerMessage.UpdateExtents;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RetentionMessage.DeleteStream;
import io.tierstream.protocol.message.RetentionMessage.ExpireStream;
import io.tierstream.protocol.message.SegmentMessage.ActivateSegment;
import io.tierstream.protocol.message.SegmentMessage.CreateSegments;
import io.tierstream.protocol.message.SegmentMessage.GetLoad;
import io.tierstream.protocol.message.SegmentMessage.ReleaseHandoff;
import io.tierstream.protocol.message.SegmentMessage.SealSegment;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Extent;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocolserver.runtime.ConsensusLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The answers to stream, session and extent requests. */
class RequestTest {
    private final TestCluster cluster = TestCluster.startCluster(1);

    @Test
    void createsActiveSegmentsOnOneContainerOfEachStore() {
        Layout layout = cluster.createStream("fleet", "e", "a", "c", "b", "d", "a");

        assertThat(getStarts(layout)).containsExactly("", "a", "b", "c", "d", "e");
        assertThat(layout.containerIds()).containsExactly(0, 1, 2);
        assertThat(cluster.containers.getSegments(Status.ACTIVE)).hasSize(6);
    }

    @Test
    void tokenTellsRepeatedCreationFromSecondOne() {
        var request = new CreateStream(7, "fleet", StreamConfig.DEFAULT, List.of());
        Message layout = cluster.callController(request);

        assertThat(cluster.callController(request)).isEqualTo(layout);
        assertFailure(new CreateStream(8, "fleet", StreamConfig.DEFAULT, List.of()), ErrorCode.STREAM_EXISTS, "fleet");
    }

    @Test
    void reusesNameOnlyAfterContainersHaveDroppedTheDeletedStream() {
        long streamId = cluster.createStream("fleet").stream().streamId();
        cluster.containers.refusedRequests = request -> request instanceof ExpireStream;
        CompletableFuture<Message> deletion = cluster.sendRequest(new DeleteStream("fleet", streamId));
        cluster.world.runFor(Duration.ofSeconds(1));
        CompletableFuture<Message> creation =
                cluster.sendRequest(new CreateStream(7, "fleet", StreamConfig.DEFAULT, List.of()));
        cluster.world.runFor(Duration.ofSeconds(1));
        cluster.getLeader().process.kill();
        cluster.world.runFor(Duration.ofSeconds(2));

        assertThat(creation).isNotDone();
        assertFailure(new GetLayout("fleet", false), ErrorCode.STREAM_NOT_FOUND, "fleet");

        cluster.containers.refusedRequests = _ -> false;
        assertThat(((Layout) cluster.awaitResult(creation)).stream().streamId()).isGreaterThan(streamId);
        assertThat(cluster.awaitResult(deletion)).isEqualTo(new Success());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ".", "..", "a/b", "a b", "é", "a\n"})
    void refusesInvalidStreamName(String name) {
        assertFailure(new CreateStream(1, name, StreamConfig.DEFAULT, List.of()), ErrorCode.INVALID_ARGUMENT, "name");
    }

    @Test
    void refusesInputPastItsLimits() {
        cluster.createStream("x".repeat(249));
        assertFailure(
                new GetLayout("x".repeat(250), false),
                ErrorCode.INVALID_ARGUMENT,
                "is 250, outside the range [1, 249]");
        for (List<Bytes> boundaries :
                List.of(toKeys(""), toKeys("x".repeat(1030)), Collections.nCopies(10_001, Bytes.ofUtf8("x")))) {
            assertFailure(
                    new CreateStream(1, "fleet", StreamConfig.DEFAULT, boundaries),
                    ErrorCode.INVALID_ARGUMENT,
                    "boundary");
        }
        assertFailure(
                new ConfigureStream(
                        cluster.createToken(),
                        "x".repeat(249),
                        1,
                        1,
                        0L,
                        null,
                        null,
                        null,
                        null,
                        List.of(),
                        null,
                        null),
                ErrorCode.INVALID_ARGUMENT,
                "segmentTarget");
        assertFailure(new GetExtents(-1, 1), ErrorCode.INVALID_ARGUMENT, "containerId=-1");
        assertFailure(new GetLoad(), ErrorCode.INVALID_ARGUMENT, "GetLoad");
        assertFailure(new GetLayout("fleet", false), ErrorCode.STREAM_NOT_FOUND, "fleet");
    }

    @Test
    void listsStreamsInPages() {
        List<String> names =
                IntStream.range(0, 1500).mapToObj("stream-%04d"::formatted).toList();
        names.stream()
                .map(name -> cluster.sendRequest(
                        new CreateStream(cluster.createToken(), name, StreamConfig.DEFAULT, List.of())))
                .toList()
                .forEach(cluster::awaitResult);

        List<String> listed = new ArrayList<>();
        for (int pageSize : List.of(1000, 500, 0)) {
            var page = (Streams) cluster.callController(new ListStreams(listed.isEmpty() ? "" : listed.getLast()));
            assertThat(page.streams()).hasSize(pageSize).allMatch(stream -> listed.add(stream.name()));
        }
        assertThat(listed).isEqualTo(names);
    }

    @Test
    void scaleSplitsAndMergesInOneEpochAndIsSafeToRepeat() {
        Layout initial = cluster.createStream("fleet", "c", "f", "m");
        ScaleStream request = cluster.createScaleRequest("fleet", toKeys("d", "m", "x"), toKeys("c"));
        var layout = (Layout) cluster.callController(request);

        assertThat(getStarts(layout)).containsExactly("", "d", "f", "m", "x");
        assertThat(layout.epoch()).isEqualTo(1);
        assertThat(layout.segments()).contains(initial.segments().get(2));
        assertThat(cluster.containers.getSegments(Status.PENDING)).isEmpty();
        cluster.getLeader().process.kill();
        assertThat(cluster.callController(request)).isEqualTo(layout);
        assertThat(((Layout) cluster.callController(new GetLayout("fleet", true))).segments())
                .isEqualTo(initial.segments());
        assertFailure(
                cluster.createScaleRequest("fleet", toKeys("a"), toKeys("c")),
                ErrorCode.INVALID_ARGUMENT,
                "no boundary='c'");
        assertThat(cluster.getLayout("fleet")).isEqualTo(layout);
    }

    @Test
    void scaleWaitsOnlyForOverlappingOperations() {
        long blockedId =
                cluster.createStream("fleet", "m").segments().getFirst().segmentId();
        cluster.containers.refusedRequests =
                request -> request instanceof SealSegment seal && seal.segmentId() == blockedId;
        CompletableFuture<Message> blocked =
                cluster.sendRequest(cluster.createScaleRequest("fleet", toKeys("c"), List.of()));
        cluster.world.runFor(Duration.ofMillis(100));
        CompletableFuture<Message> overlapping =
                cluster.sendRequest(cluster.createScaleRequest("fleet", toKeys("d"), List.of()));

        assertThat(cluster.callController(cluster.createScaleRequest("fleet", toKeys("x"), List.of())))
                .isInstanceOf(Layout.class);
        cluster.world.runFor(Duration.ofSeconds(1));
        assertThat(List.of(blocked, overlapping)).noneMatch(CompletableFuture::isDone);

        cluster.containers.refusedRequests = _ -> false;
        assertThat(getStarts((Layout) cluster.awaitResult(overlapping))).containsExactly("", "c", "d", "m", "x");
    }

    @ParameterizedTest
    @ValueSource(classes = {CreateSegments.class, SealSegment.class, ActivateSegment.class, ReleaseHandoff.class})
    void newLeaderFinishesOperationFromEachStep(Class<?> step) {
        cluster.createStream("fleet", "m");
        cluster.containers.refusedRequests = step::isInstance;
        CompletableFuture<Message> result =
                cluster.sendRequest(cluster.createScaleRequest("fleet", toKeys("c", "x"), toKeys("m")));
        cluster.world.runFor(Duration.ofMillis(100));
        cluster.getLeader().process.kill();
        cluster.containers.refusedRequests = _ -> false;

        assertThat(getStarts((Layout) cluster.awaitResult(result))).containsExactly("", "c", "x");
        cluster.runUntil(cluster.containers::isSettled);
        assertThat(cluster.containers.getSegments(Status.RELEASED)).hasSize(2);
    }

    @Test
    void sealedRangeIsActivatedWithoutQuorum() {
        cluster.createStream("fleet");
        cluster.containers.refusedRequests = ActivateSegment.class::isInstance;
        cluster.sendRequest(cluster.createScaleRequest("fleet", toKeys("m"), List.of()));
        cluster.runUntil(() -> !cluster.containers.getSegments(Status.SEALED).isEmpty());
        cluster.consensus.setQuorumBlocked(true);
        cluster.world.runFor(Duration.ofSeconds(2));
        cluster.containers.refusedRequests = _ -> false;

        cluster.runUntil(() -> cluster.containers.getSegments(Status.ACTIVE).size() == 2);
        assertThat(cluster.consensus.getLeaderId()).isEqualTo(ConsensusLog.NO_LEADER);
        assertThat(getStarts((Layout) cluster.callController(new GetLayout("fleet", false))))
                .containsExactly("", "m");
        cluster.consensus.setQuorumBlocked(false);
        cluster.runUntil(cluster.containers::isSettled);
    }

    @Test
    void settingsReachContainerThatJoinsDuringUpdate() {
        cluster.createStream("fleet");
        cluster.containers.refusedRequests = CreateSegments.class::isInstance;
        cluster.sendRequest(cluster.createScaleRequest("fleet", toKeys("c", "m"), List.of()));
        cluster.world.runFor(Duration.ofMillis(100));
        var layout = (Layout) cluster.callController(new ConfigureStream(
                cluster.createToken(), "fleet", 1, 1, null, 5000L, Priority.HIGH, null, null, List.of(), null, null));
        cluster.world.runFor(Duration.ofMillis(100));
        cluster.containers.refusedRequests = _ -> false;
        cluster.world.runFor(Duration.ofSeconds(1));

        assertThat(layout.stream().config())
                .isEqualTo(new StreamConfig(Routing.ORDERED, 4_000_000, 5000, Priority.HIGH));
        assertThat(cluster.containers.streamsByContainer.values())
                .hasSizeGreaterThan(1)
                .containsOnly(layout.stream());
    }

    @Test
    void staleLeaderDoesNotDenyStream() {
        TestNode staleLeader = cluster.getLeader();
        staleLeader.process.pause();
        cluster.createStream("fleet");
        cluster.isolateNode(staleLeader);
        cluster.world.schedule(1_000_000, staleLeader.process::resume);

        Message answer = cluster.callNode(staleLeader, new GetLayout("fleet", false));
        assertThat(answer instanceof Redirect || ((Failure) answer).code().isRetryable())
                .isTrue();
    }

    @Test
    void voterThatHasLostTheOthersMarksItsLayout() {
        cluster.createStream("fleet");
        TestNode formerLeader = cluster.getLeader();
        cluster.isolateNode(formerLeader);
        cluster.world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.callNode(formerLeader, new GetLayout("fleet", false)))
                .isInstanceOf(LeaderlessLayout.class);
    }

    @Test
    void sessionEpochsIncreaseAcrossLeaders() {
        var first = (SessionEpoch) cluster.callController(new AllocateSessionEpoch());
        cluster.getLeader().process.kill();

        assertThat(((SessionEpoch) cluster.callController(new AllocateSessionEpoch())).epoch())
                .isGreaterThan(first.epoch());
    }

    @Test
    void extentRegisterIsConditionalOnEpochAndVersion() {
        TestNode owner = cluster.getFollower();
        int containerId = owner.getContainerStatuses().getFirst().containerId();
        List<Extent.Replica> replicas = cluster.nodes.values().stream()
                .map(node -> new Extent.Replica(node.info.nodeId(), node.info.incarnation()))
                .toList();
        var extents = new Extents(2, 0, List.of(new Extent(1, 1, 0, 10, 3, replicas)));
        assertThat(cluster.callController(new UpdateExtents(containerId, 1, extents)))
                .isEqualTo(new Success());
        assertThat(cluster.callController(new UpdateExtents(containerId, 1, new Extents(1, 0, List.of()))))
                .isEqualTo(new Success());
        assertThat(countUnderReplicatedExtents()).isZero();

        owner.process.kill();
        cluster.runUntil(() -> cluster.countContainers(owner) == 0);
        assertFailure(new UpdateExtents(containerId, 1, new Extents(3, 0, List.of())), ErrorCode.FENCED, "epoch=2");
        assertFailure(new GetExtents(containerId, 1), ErrorCode.FENCED, "epoch=2");
        assertFailure(new GetExtents(containerId, 3), ErrorCode.INVALID_ARGUMENT, "has not been granted");
        assertThat(cluster.callController(new GetExtents(containerId, 2))).isEqualTo(extents);
        assertThat(countUnderReplicatedExtents()).isOne();
    }

    @Test
    void anExtentStaysUnderReplicatedAfterARestartUntilItsOwnerListsTheNewIncarnation() {
        int containerId = cluster.getLeader().getContainerStatuses().getFirst().containerId();
        storeFullyReplicatedExtent(containerId, 1);
        TestNode previous = cluster.getFollower();
        previous.process.kill();
        cluster.runUntil(() -> cluster.getState(previous) == NodeState.DOWN);
        TestNode restarted = cluster.startNode(previous.info.nodeId());
        cluster.runUntil(() -> cluster.getState(restarted) == NodeState.UP);
        assertThat(countUnderReplicatedExtents()).isOne();

        storeFullyReplicatedExtent(containerId, 2);
        assertThat(countUnderReplicatedExtents()).isZero();
    }

    private void storeFullyReplicatedExtent(int containerId, long version) {
        List<Extent.Replica> replicas = cluster.nodes.values().stream()
                .map(node -> new Extent.Replica(node.info.nodeId(), node.info.incarnation()))
                .toList();
        long epoch = cluster.getView().containers().get(containerId).epoch();
        var extents = new Extents(version, 0, List.of(new Extent(1, 1, 0, 10, 3, replicas)));
        assertThat(cluster.callController(new UpdateExtents(containerId, epoch, extents)))
                .isEqualTo(new Success());
    }

    private int countUnderReplicatedExtents() {
        return ((ClusterStatus) cluster.callController(new GetClusterStatus())).underReplicatedExtentCount();
    }

    private void assertFailure(Message request, ErrorCode code, String text) {
        assertThat(cluster.callController(request)).isInstanceOfSatisfying(Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(code);
            assertThat(failure.message()).contains(text);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 600, 2000})
    void replacesManyBoundariesWithoutNamingEverySuccessorInEveryParent(int boundaryCount) {
        String[] boundaries = IntStream.range(1000, 1000 + boundaryCount)
                .mapToObj(Integer::toString)
                .toArray(String[]::new);
        String[] splits =
                Arrays.stream(boundaries).map(boundary -> boundary + "x").toArray(String[]::new);
        cluster.createStream("wide", boundaries);

        Message request =
                cluster.createScaleRequest("wide", TestCluster.toKeys(splits), TestCluster.toKeys(boundaries));

        Message result = cluster.callController(request);

        assertThat(result)
                .isInstanceOfSatisfying(
                        Layout.class,
                        layout -> assertThat(layout.segments().stream()
                                        .skip(1)
                                        .map(segment -> segment.range().start()))
                                .containsExactlyElementsOf(TestCluster.toKeys(splits)));
        assertThat(cluster.containers.segments.values().stream()
                        .mapToInt(segment -> segment.successors.size())
                        .sum())
                .isLessThan(5 * boundaryCount);
        assertThat(cluster.callController(request)).isEqualTo(result);
    }

    @Test
    void refusesAScaleInWhichThousandsOfParentsWouldEachNameAFewLongSuccessors() {
        String[] boundaries =
                IntStream.range(1000, 3000).mapToObj(Integer::toString).toArray(String[]::new);
        String[] splits = IntStream.range(1000, 1007)
                .mapToObj(prefix -> prefix + "x".repeat(1000))
                .toArray(String[]::new);
        cluster.createStream("wide", boundaries);

        assertFailure(
                cluster.createScaleRequest("wide", toKeys(splits), toKeys(boundaries)),
                ErrorCode.INVALID_ARGUMENT,
                "replacing 2001 segments with 8 needs successorBytes=28382184, over the limit of 16777216");
        assertThat(cluster.containers.segments).hasSize(2001);
    }
}
