package io.tierstream.controller;

import static io.tierstream.controller.TestCluster.toKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.CreateStream;
import io.tierstream.protocol.message.ControllerMessage.GetClusterStatus;
import io.tierstream.protocol.message.ControllerMessage.GetCurrentLayout;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.ControllerMessage.ScaleStream;
import io.tierstream.protocol.message.DeadlineMessage.ClockReading;
import io.tierstream.protocol.message.DeadlineMessage.ExpiringRequest;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RetentionMessage.DeleteStream;
import io.tierstream.protocol.message.SegmentMessage.CreateSegments;
import io.tierstream.protocol.message.SegmentMessage.EstimateSplit;
import io.tierstream.protocol.message.SegmentMessage.LoadReport;
import io.tierstream.protocol.message.SegmentMessage.SplitEstimate;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.CheckpointSpace;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.StreamConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader refuses segments that a message or the journal could not hold, and deletions proceed meanwhile. */
class GrowthLimitsTest {
    private final TestCluster cluster = TestCluster.startCluster(1);

    @Test
    void refusesConcurrentCreationsBeyondTheJournalUntilAStreamIsDeleted() {
        reportSpace(0);
        List<CompletableFuture<Message>> requests = IntStream.range(0, 30)
                .mapToObj(index -> cluster.sendRequest(createWideRequest("wide-" + index)))
                .toList();
        List<Layout> layouts = requests.stream()
                .map(cluster::awaitResult)
                .filter(Layout.class::isInstance)
                .map(Layout.class::cast)
                .toList();

        assertThat(layouts).hasSizeBetween(2, 12);
        assertThat(cluster.containers.segments).hasSize(501 * layouts.size());
        cluster.getLeader().process.kill();
        assertThat(cluster.callController(createWideRequest("last")).toString())
                .contains("INVALID_ARGUMENT", "journal.capacity");

        cluster.callController(createDeletion(layouts.getFirst()));
        cluster.callController(createDeletion(layouts.getLast()));
        assertThat(cluster.callController(createWideRequest("last"))).isInstanceOf(Layout.class);
    }

    @Test
    void delaysACreationWhileOtherStateFillsTheCheckpointReserve() {
        reportSpace(42 << 20);
        CompletableFuture<Message> creation = cluster.sendRequest(createWideRequest("wide"));
        cluster.world.runFor(Duration.ofSeconds(2));
        assertThat(cluster.containers.segments).isEmpty();

        reportSpace(0);
        assertThat(cluster.awaitResult(creation)).isInstanceOf(Layout.class);
    }

    @Test
    void refusesASplitBeyondTheLayoutLimitUntilSegmentsAreMerged() {
        long streamId = cluster.createStream("long").stream().streamId();
        for (int index = 0; index < 12; index++) {
            assertThat(scaleStream(streamId, createBoundaries(index), List.of()))
                    .isInstanceOf(Layout.class);
        }

        Message refusal = scaleStream(streamId, createBoundaries(12), List.of());

        assertThat(((Layout) cluster.callController(new GetCurrentLayout("long", false))).epoch())
                .isEqualTo(12);
        assertThat(refusal.toString()).contains("INVALID_ARGUMENT", "layoutBytes");
        for (int index = 0; index < 500; index += 50) {
            assertThat(scaleStream(streamId, List.of(), createBoundaries(0).subList(index, index + 50)))
                    .isInstanceOf(Layout.class);
        }
        assertThat(scaleStream(streamId, createBoundaries(12), List.of())).isInstanceOf(Layout.class);
    }

    @Test
    void deletesAnOlderStreamWhileACreationIsBlocked() {
        Layout older = cluster.createStream("older");
        cluster.containers.refusedRequests = request -> request instanceof CreateSegments create
                && create.stream().name().equals("blocked");
        CompletableFuture<Message> creation = cluster.sendRequest(createWideRequest("blocked"));
        cluster.world.runFor(Duration.ofSeconds(1));
        Layout newer = cluster.createStream("newer");

        CompletableFuture<Message> olderDeletion = cluster.sendRequest(createDeletion(older));
        CompletableFuture<Message> newerDeletion = cluster.sendRequest(createDeletion(newer));
        cluster.world.runFor(Duration.ofSeconds(2));

        assertThat(olderDeletion).isCompletedWithValue(new Success());
        assertThat(newerDeletion).isNotDone(); // A delayed request could still create its segments again.
        cluster.containers.refusedRequests = _ -> false;
        assertThat(cluster.awaitResult(creation)).isInstanceOf(Layout.class);
        assertThat(cluster.awaitResult(newerDeletion)).isEqualTo(new Success());
    }

    @Test
    void splitsOntoOtherStoresWhileOneJournalHasNoSpaceForCheckpoints() {
        int fullNodeId = cluster.getFollower().info.nodeId();
        List<Integer> fullContainerIds = cluster.getView().containers().stream()
                .filter(owner -> owner.nodeId() == fullNodeId)
                .map(Ownership::containerId)
                .toList();
        cluster.createStream("fleet");
        IntFunction<LoadReport> reporter = cluster.containers.loadReporter;
        cluster.containers.loadReporter = containerId -> {
            cluster.containers.checkpointSpace =
                    new CheckpointSpace(128 << 20, fullContainerIds.contains(containerId) ? 64 << 20 : 0, 4);
            return reporter.apply(containerId);
        };
        cluster.world.runFor(Duration.ofSeconds(2));

        overloadStreams();
        cluster.world.runFor(Duration.ofSeconds(3));

        assertThat(cluster.getLayout("fleet").segments())
                .hasSizeGreaterThan(10)
                .noneMatch(segment -> fullContainerIds.contains(segment.containerId()));
    }

    @Test
    void ignoresTheLastReportOfAnUnavailableContainerThatGetsNoSegment() {
        int containerId = cluster.getView().containers().getLast().containerId();
        reportSpace(64 << 20);
        cluster.containers.unavailableContainerIds.add(containerId);
        reportSpace(0);

        assertThat(cluster.createStream("fleet").containerIds()).doesNotContain(containerId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsRefusedAutomaticSplitsUntilTheySucceed(boolean refusedByStore) {
        cluster.createStream("fleet");
        cluster.containers.acceptsSplits = !refusedByStore;
        reportSpace(refusedByStore ? 0 : 64 << 20);
        overloadStreams();
        cluster.world.runFor(Duration.ofSeconds(10));

        assertThat(fetchProblems()).singleElement().satisfies(problem -> {
            assertThat(problem.code()).isEqualTo(ProblemCode.SPLITS_REFUSED);
            assertThat(problem.message()).contains("fleet", "journal.capacity");
        });

        cluster.containers.acceptsSplits = true;
        reportSpace(0);
        assertThat(cluster.getLayout("fleet").segments()).hasSizeGreaterThan(10);
        assertThat(fetchProblems()).isEmpty();
    }

    @Test
    void clearsTheProblemOfRefusedSplitsWhenTheLoadEnds() {
        cluster.createStream("fleet");
        reportSpace(64 << 20);
        overloadStreams();
        cluster.world.runFor(Duration.ofSeconds(10));
        assertThat(fetchProblems()).hasSize(1);

        cluster.containers.keyLoads.clear();
        cluster.world.runFor(Duration.ofSeconds(10));

        assertThat(fetchProblems()).isEmpty();
    }

    @Test
    void refusesAScaleThatAddsSegmentsWhileItShortensTheLayout() {
        List<Bytes> longBoundaries = createBoundaries(0).subList(0, 50);
        var creation = new CreateStream(cluster.createToken(), "long", StreamConfig.DEFAULT, longBoundaries);
        long streamId = ((Layout) cluster.callController(creation)).stream().streamId();
        List<Bytes> shortBoundaries = IntStream.range(1000, 5000)
                .mapToObj(index -> Bytes.ofUtf8(Integer.toString(index)))
                .toList();
        reportSpace(64 << 20);

        var _ = cluster.sendRequest(new ScaleStream(
                cluster.createToken(), "long", streamId, shortBoundaries, longBoundaries.subList(0, 49)));
        cluster.world.runFor(Duration.ofSeconds(2));

        assertThat(cluster.getLayout("long").epoch()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesADelayedAttemptOfAnAppliedSplitOnlyRetryably(boolean writerLimit) {
        long streamId = cluster.createStream("long").stream().streamId();
        for (int index = 0; index < (writerLimit ? 0 : 11); index++) {
            scaleStream(streamId, createBoundaries(index), List.of());
        }
        var request = new ScaleStream(cluster.createToken(), "long", streamId, createBoundaries(11), List.of());
        List<Runnable> delayedEstimates = new ArrayList<>();
        cluster.containers.requestScheduler = (message, task) -> {
            if (message instanceof EstimateSplit && delayedEstimates.isEmpty()) {
                delayedEstimates.add(task);
            } else {
                task.run();
            }
        };
        CompletableFuture<Message> delayedAttempt = cluster.sendAttempt(cluster.getLeader(), request);
        cluster.runUntil(() -> !delayedEstimates.isEmpty());
        assertThat(cluster.callController(request)).isInstanceOf(Layout.class);

        cluster.containers.splitEstimate = new SplitEstimate(writerLimit ? 1 : 0, 0, 0, 0, CheckpointSpace.UNKNOWN);
        delayedEstimates.getFirst().run();

        assertThat(cluster.awaitResult(delayedAttempt).toString()).contains("UNAVAILABLE", "replaced");
    }

    @ParameterizedTest
    @CsvSource({"1000, THROTTLED", "1001, INVALID_ARGUMENT"})
    void refusesASplitPermanentlyOnlyIfItsCopiesAloneExceedTheLimit(long growthBytes, ErrorCode expectedCode) {
        cluster.createStream("fleet");
        cluster.containers.splitEstimate = new SplitEstimate(growthBytes, 0, 1000, 0, CheckpointSpace.UNKNOWN);

        Message result =
                cluster.callNode(cluster.getLeader(), cluster.createScaleRequest("fleet", toKeys("m"), List.of()));

        assertThat(result.toString()).contains(expectedCode.name(), "writerStateBytes=" + growthBytes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void proposesNoScaleWhoseDeadlinePassesWhileItWaits(boolean segmentPending) {
        cluster.createStream("fleet", "m");
        Predicate<Message> isAwaited =
                segmentPending ? CreateSegments.class::isInstance : EstimateSplit.class::isInstance;
        cluster.containers.refusedRequests = isAwaited;
        if (segmentPending) {
            var _ = cluster.sendRequest(cluster.createScaleRequest("fleet", toKeys("b"), List.of()));
            cluster.world.runFor(Duration.ofMillis(100));
        }
        ScaleStream request = cluster.createScaleRequest("fleet", toKeys("c"), toKeys("m"));
        var reading = (ClockReading) cluster.callNode(cluster.getLeader(), new ExpiringRequest(0, 0, 0, request));
        long deadlineNanos = reading.nanos() + Duration.ofMillis(200).toNanos();
        CompletableFuture<Message> attempt = cluster.sendAttempt(
                cluster.getLeader(), new ExpiringRequest(reading.clockId(), reading.nanos(), deadlineNanos, request));
        cluster.world.runFor(Duration.ofMillis(400));

        cluster.containers.refusedRequests = _ -> false;

        assertThat(cluster.awaitResult(attempt).toString()).contains("UNAVAILABLE", "deadline");
        assertThat(TestCluster.getStarts(cluster.getLayout("fleet"))).contains("m");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void proposesNoWaitingMergeAfterALaterSplitAtItsBoundary(boolean segmentPending) {
        cluster.createStream("fleet", "m");
        cluster.containers.refusedRequests =
                segmentPending ? CreateSegments.class::isInstance : EstimateSplit.class::isInstance;
        if (segmentPending) {
            var _ = cluster.sendRequest(cluster.createScaleRequest("fleet", toKeys("b"), List.of()));
            cluster.world.runFor(Duration.ofMillis(100));
        }
        ScaleStream merge = cluster.createScaleRequest("fleet", toKeys("c"), toKeys("m"));
        CompletableFuture<Message> attempt = cluster.sendAttempt(cluster.getLeader(), addDeadline(merge));
        cluster.world.runFor(Duration.ofMillis(100));
        assertThat(cluster.callController(cluster.createScaleRequest("fleet", toKeys("m"), List.of())))
                .isInstanceOf(Layout.class);

        cluster.containers.refusedRequests = _ -> false;

        assertThat(cluster.awaitResult(attempt)).isInstanceOf(ClockReading.class);
        assertThat(TestCluster.getStarts(cluster.getLayout("fleet"))).contains("m");
        assertThat(cluster.callNode(cluster.getLeader(), addDeadline(merge))).isInstanceOf(Layout.class);
        assertThat(TestCluster.getStarts(cluster.getLayout("fleet"))).doesNotContain("m");
    }

    @Test
    void refusesOnlyTheDelayedSplitAtTheBoundaryOfALaterMerge() {
        cluster.createStream("fleet", "m");
        ExpiringRequest conflicting = addDeadline(cluster.createScaleRequest("fleet", toKeys("m"), List.of()));
        ExpiringRequest independent = addDeadline(cluster.createScaleRequest("fleet", toKeys("c"), List.of()));
        cluster.callController(cluster.createScaleRequest("fleet", List.of(), toKeys("m")));

        assertThat(cluster.callNode(cluster.getLeader(), conflicting)).isInstanceOf(ClockReading.class);
        assertThat(cluster.callNode(cluster.getLeader(), independent)).isInstanceOf(Layout.class);
        assertThat(TestCluster.getStarts(cluster.getLayout("fleet"))).containsExactly("", "c");
    }

    private ExpiringRequest addDeadline(Message request) {
        var reading = (ClockReading) cluster.callNode(cluster.getLeader(), new ExpiringRequest(0, 0, 0, request));
        return new ExpiringRequest(
                reading.clockId(),
                reading.nanos(),
                reading.nanos() + Duration.ofMinutes(1).toNanos(),
                request);
    }

    private void overloadStreams() {
        IntStream.range(0, 1000)
                .forEach(index -> cluster.containers.keyLoads.put(Bytes.ofUtf8("key-" + index), 50_000.0));
    }

    private List<Problem> fetchProblems() {
        return ((ClusterStatus) cluster.callController(new GetClusterStatus())).problems();
    }

    private void reportSpace(long reservedBytes) {
        cluster.containers.checkpointSpace =
                new CheckpointSpace(128 << 20, reservedBytes, cluster.containers.ownerEpochs.size());
        cluster.world.runFor(Duration.ofSeconds(3));
    }

    private Message scaleStream(long streamId, List<Bytes> splits, List<Bytes> merges) {
        return cluster.callController(new ScaleStream(cluster.createToken(), "long", streamId, splits, merges));
    }

    private CreateStream createWideRequest(String name) {
        return new CreateStream(cluster.createToken(), name, StreamConfig.DEFAULT, createBoundaries(0));
    }

    private static DeleteStream createDeletion(Layout layout) {
        return new DeleteStream(layout.stream().name(), layout.stream().streamId());
    }

    private static List<Bytes> createBoundaries(int requestIndex) {
        return IntStream.range(500 * requestIndex, 500 * (requestIndex + 1))
                .mapToObj(index -> Bytes.ofUtf8("%06d".formatted(index) + "x".repeat(1018)))
                .toList();
    }
}
