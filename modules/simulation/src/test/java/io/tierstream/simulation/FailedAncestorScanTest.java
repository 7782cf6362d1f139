package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.Event;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.reader.StreamCut;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RetentionMessage.ExpireStream;
import io.tierstream.protocol.message.RetentionMessage.SaveAncestorEnds;
import io.tierstream.protocol.message.RetentionMessage.SaveLineageMark;
import io.tierstream.protocol.message.RetentionMessage.TruncateStream;
import io.tierstream.protocol.model.AncestorEnds;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.testkit.SimulatedConsensus;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A truncation whose scan of the ancestors fails expires and deletes its events, but keeps the segments for a later scan. */
class FailedAncestorScanTest {
    private static final String STREAM_NAME = "fleet";
    private static final Duration SHORT_MANIFEST_INTERVAL = Duration.ofSeconds(1);

    private RestoreScenario scenario;
    private GroupStart.Cut cut;

    @Test
    void nextTruncationRemovesTheSegmentsAndKeepsTheCut() {
        createCaughtUpCut(SHORT_MANIFEST_INTERVAL, StreamConfig.DEFAULT);
        expireAnotherKeyRange();
        List<SegmentInfo> startSegments = fetchStart().segments();
        delayEndsReads();
        expireAnotherKeyRange();
        assertThat(fetchStart().segments()).isEqualTo(startSegments);

        clearReadDelay();
        appendEvent("z");
        truncateStream();

        assertThat(fetchStart().segments()).isNotEqualTo(startSegments);
        assertThat(listKeys("/ends-")).hasSize(1);
        appendEvent("a");
        assertThat(readFromCut()).hasSize(1);
    }

    @Test
    void eventsExpireAndAreDeletedWithoutAnotherTruncation() {
        createCaughtUpCut(SHORT_MANIFEST_INTERVAL, StreamConfig.DEFAULT);
        expireAnotherKeyRange();
        delayEndsReads();
        appendEvent("a");
        flushStream();
        assertThat(listKeys("data/")).isNotEmpty();

        expireAnotherKeyRange();
        scenario.world.runFor(Duration.ofSeconds(30));

        assertThat(scenario.readEvents(STREAM_NAME)).isEmpty();
        assertThat(listKeys("data/")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutExpiresWithAnUnreadEventInAKeptSegment(boolean truncatesAgain) {
        createCaughtUpCut(SHORT_MANIFEST_INTERVAL, StreamConfig.DEFAULT);
        expireAnotherKeyRange();
        delayEndsReads();
        appendEvent("a");
        expireAnotherKeyRange();
        clearReadDelay();
        if (truncatesAgain) {
            expireAnotherKeyRange();
        }
        appendEvent("a");

        assertCutExpired();
    }

    @Test
    void retentionAdvancesWhileItsScansFailAndKeepsTheCut() {
        createCaughtUpCut(SHORT_MANIFEST_INTERVAL, StreamConfig.DEFAULT.withRetention(20_000, 0));
        Runnable expiryAction = () -> {
            createLineageMarks();
            appendEvent("z");
            scenario.world.runFor(Duration.ofSeconds(90));
            assertThat(scenario.readEvents(STREAM_NAME)).isEmpty();
        };
        expiryAction.run();
        List<SegmentInfo> startSegments = fetchStart().segments();
        delayEndsReads();
        expiryAction.run();
        expiryAction.run();
        assertThat(listKeys("data/")).isEmpty();

        clearReadDelay();
        expiryAction.run();

        assertThat(fetchStart().segments()).isNotEqualTo(startSegments);
        appendEvent("a");
        assertThat(readFromCut()).hasSize(1);
    }

    /** The containers keep the segments until their next index update, but the ends of the previous start are deleted at once. */
    @Test
    void scanSavesNothingAfterAConcurrentTruncationHasDeletedTheEndsOfItsStart() {
        createCaughtUpCut(Duration.ofSeconds(50), StreamConfig.DEFAULT);
        expireAnotherKeyRange();
        createLineageMarks();
        appendEvent("z");
        scenario.world.runFor(Duration.ofSeconds(1));
        var readCount = new AtomicInteger();
        scenario.getCluster()
                .getObjectStore()
                .setReadDelay(key ->
                        key.contains("/ends-") && readCount.getAndIncrement() == 0 ? TimeUnit.SECONDS.toNanos(4) : 0);
        var request = new TruncateStream(
                STREAM_NAME, cut.streamId(), scenario.getClient().getLoop().getWallTimeMicros());
        CompletableFuture<Success> truncation = scenario.getClient().callController(request, Success.class);
        scenario.world.runUntil(() -> readCount.get() == 1, Duration.ofSeconds(10));

        scenario.truncateStream(STREAM_NAME);
        scenario.awaitResult(truncation);
        scenario.world.runFor(Duration.ofSeconds(10));
        appendEvent("a");

        assertThat(readFromCut()).hasSize(1);
    }

    /** The deposed leader's state keeps the previous start, whose segments its successor removes during the scan. */
    @Test
    void deposedLeaderSavesNoEnds() {
        createCaughtUpCut(SHORT_MANIFEST_INTERVAL, StreamConfig.DEFAULT.withRetention(20_000, 0));
        createLineageMarks();
        appendEvent("z");
        scenario.world.runFor(Duration.ofSeconds(60));
        List<String> previousKeys = listKeys("/ends-");
        var readCount = new AtomicInteger();
        scenario.getCluster()
                .getObjectStore()
                .setReadDelay(key ->
                        key.contains("/ends-") && readCount.getAndIncrement() == 0 ? TimeUnit.SECONDS.toNanos(2) : 0);
        createLineageMarks();
        appendEvent("z");
        scenario.world.runUntil(() -> readCount.get() == 1, Duration.ofSeconds(60));

        SimulatedConsensus consensus = scenario.getCluster().getConsensus();
        int leaderId = consensus.getLeaderId();
        SimulatedProcess leader =
                scenario.getCluster().getNodes().get(leaderId - 1).getProcess();
        leader.pause();
        consensus.setPortClosed(leaderId, true);
        scenario.world.runFor(Duration.ofSeconds(20));
        List<String> successorKeys = listKeys("/ends-");
        assertThat(successorKeys).hasSize(1).isNotEqualTo(previousKeys);
        leader.resume();
        scenario.world.runFor(Duration.ofSeconds(20));

        assertThat(listKeys("/ends-")).isEqualTo(successorKeys);
        assertThat(readFromCut()).isEmpty();
    }

    /** The second scan for the later mark inherits the earlier mark's greatest end, in place of the intervals that the first keeps. */
    @Test
    void cutContinuesAfterOverlappingScansHaveSavedDifferentEnds() {
        createCaughtUpCut(SHORT_MANIFEST_INTERVAL, StreamConfig.DEFAULT);
        scenario.awaitResult(scenario.getAdmin().scaleStream(STREAM_NAME, List.of(Bytes.ofUtf8("m")), List.of()));
        List<Bytes> boundaries = IntStream.range(100, 300)
                .mapToObj(index -> Bytes.ofUtf8("h" + index + "x".repeat(996)))
                .toList();
        scenario.awaitResult(scenario.getAdmin().scaleStream(STREAM_NAME, boundaries, List.of()));
        scenario.appendEvents(STREAM_NAME, boundaries);
        scenario.awaitResult(scenario.getAdmin().scaleStream(STREAM_NAME, List.of(), boundaries));
        TruncateStream earlierRequest = prepareTruncation();
        scenario.awaitResult(scenario.getAdmin().scaleStream(STREAM_NAME, List.of(boundaries.get(100)), List.of()));
        TruncateStream laterRequest = prepareTruncation();
        var saveCount = new AtomicInteger();
        scenario.world.getNetwork().addObserver((_, _, _, message) -> {
            if (message instanceof Request(long _, SaveAncestorEnds _)) {
                saveCount.incrementAndGet();
            }
        });
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        scenario.getCluster().getAddresses().forEach(address -> bucket.limitUploads(address, 512));
        CompletableFuture<Success> truncation = scenario.getClient().callController(laterRequest, Success.class);
        scenario.world.runUntil(() -> saveCount.get() == 1, Duration.ofSeconds(10));
        scenario.world.runFor(Duration.ofMillis(50));
        scenario.getCluster().getAddresses().forEach(bucket::unblockClient);

        scenario.awaitResult(scenario.getClient().callController(earlierRequest, Success.class));
        scenario.awaitResult(scenario.getClient().callController(laterRequest, Success.class));
        scenario.awaitResult(truncation);
        scenario.world.runFor(Duration.ofSeconds(10));

        assertThat(listKeys("/ends-")).hasSize(2);
        assertThat(readFromCut()).isEmpty();
        expireAnotherKeyRange();
        appendEvent("a");
        assertThat(readFromCut()).hasSize(1);
    }

    /** No later scan could pass a segment that a container has already removed. */
    @Test
    void missingSegmentAdvancesTheStartAndInvalidatesTheEndsOfACopiedCluster() {
        createCaughtUpCut(SHORT_MANIFEST_INTERVAL, StreamConfig.DEFAULT);
        List<LineageMark> marks = new ArrayList<>();
        scenario.world.getNetwork().addObserver((_, _, _, message) -> {
            if (message instanceof Request(long _, SaveLineageMark save)) {
                marks.add(save.mark());
            }
        });
        appendEvent("a");
        createLineageMarks();
        appendEvent("z");
        LineageMark mark = marks.getLast();
        var endsWithoutEvents = new AncestorEnds(
                mark.getSegmentIdLimit(),
                mark.segments().stream()
                        .map(SegmentInfo::segmentId)
                        .sorted()
                        .map(segmentId -> new AncestorEnds.Entry(segmentId, -1, 0))
                        .toList());
        int containerId = cut.getSegments().getFirst().containerId();
        for (Message request : List.of(
                new SaveAncestorEnds(cut.streamId(), endsWithoutEvents),
                new ExpireStream(cut.streamId(), mark, mark.getSegmentIdLimit()))) {
            scenario.awaitResult(scenario.getClient().callContainer(containerId, request, Success.class));
        }
        scenario.world.runFor(Duration.ofSeconds(10));

        truncateStream();

        assertThat(fetchStart().segments()).isEqualTo(mark.segments());
        assertCutExpired();
    }

    private void assertCutExpired() {
        assertThatThrownBy(this::readFromCut)
                .satisfies(error ->
                        assertThat(Failures.unwrapError(error).getCode()).isEqualTo(ErrorCode.DATA_EXPIRED));
    }

    private void createCaughtUpCut(Duration manifestInterval, StreamConfig config) {
        scenario = new RestoreScenario(1, manifestInterval, 3);
        scenario.awaitResult(scenario.getAdmin().createStream(STREAM_NAME, config, List.of(Bytes.ofUtf8("b"))));
        appendEvent("a");
        StreamCut tail = scenario.awaitResult(StreamCut.resolveTail(scenario.getClient(), fetchStart().stream()));
        cut = new GroupStart.Cut(fetchStart().stream().streamId(), tail.getPositions());
    }

    private void createLineageMarks() {
        List<Bytes> boundaries = List.of(Bytes.ofUtf8("am"));
        for (int count = 0; count < LineageMark.INTERVAL_EPOCHS; count++) {
            scenario.awaitResult(scenario.getAdmin().scaleStream(STREAM_NAME, boundaries, List.of()));
            scenario.awaitResult(scenario.getAdmin().scaleStream(STREAM_NAME, List.of(), boundaries));
            scenario.world.runFor(Duration.ofMillis(500));
        }
    }

    /** Returns a truncation that passes a new mark. */
    private TruncateStream prepareTruncation() {
        createLineageMarks();
        appendEvent("z");
        flushStream();
        scenario.world.runFor(Duration.ofSeconds(3));
        return new TruncateStream(
                STREAM_NAME, cut.streamId(), scenario.getClient().getLoop().getWallTimeMicros());
    }

    private void expireAnotherKeyRange() {
        createLineageMarks();
        appendEvent("z");
        truncateStream();
    }

    private void truncateStream() {
        scenario.world.runFor(Duration.ofSeconds(1));
        scenario.truncateStream(STREAM_NAME);
        scenario.world.runFor(Duration.ofSeconds(10));
    }

    /** Makes every scan time out, since it first reads the ends of the present start. */
    private void delayEndsReads() {
        List<String> endsKeys = listKeys("/ends-");
        assertThat(endsKeys).hasSize(1);
        scenario.getCluster()
                .getObjectStore()
                .setReadDelay(key -> endsKeys.contains(key) ? TimeUnit.MINUTES.toNanos(1) : 0);
    }

    private void clearReadDelay() {
        scenario.getCluster().getObjectStore().setReadDelay(_ -> 0);
    }

    private void appendEvent(String key) {
        scenario.appendEvents(STREAM_NAME, List.of(Bytes.ofUtf8(key)));
    }

    private void flushStream() {
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
    }

    private Layout fetchStart() {
        return scenario.awaitResult(scenario.getClient().fetchCurrentLayout(STREAM_NAME, true));
    }

    private List<String> listKeys(String substring) {
        return scenario.getCluster().getObjectStore().getKeys().stream()
                .filter(key -> key.contains(substring))
                .toList();
    }

    private List<Event> readFromCut() {
        return scenario.readEvents(
                STREAM_NAME, ReaderOptions.DEFAULT.withKey("a").withFromCut(cut));
    }
}
