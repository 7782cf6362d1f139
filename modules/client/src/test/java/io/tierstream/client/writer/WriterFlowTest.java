package io.tierstream.client.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.WriterOptions;
import io.tierstream.client.fake.ClientFixture;
import io.tierstream.client.fake.FakeCluster;
import io.tierstream.client.fake.FakeSegment;
import io.tierstream.client.fake.RecordingWriter;
import io.tierstream.protocol.model.AppendTimes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Batching, refusals and failover of a writer, in virtual time. */
class WriterFlowTest {
    private static final String KILOBYTE = "v".repeat(1000);

    private final ClientFixture fixture = new ClientFixture(1);
    private final FakeCluster cluster = fixture.cluster;

    @AfterEach
    void checkNoLeaks() {
        fixture.checkNoLeaks();
    }

    @Test
    void addsNoDelayForACallerThatWaitsForEachEvent() {
        cluster.createStream();
        RecordingWriter writer = openConnectedWriter();

        for (int count = 0; count < 100; count++) {
            writer.appendKeys("a");
            fixture.world.runUntil(writer::isFullyAcknowledged, Duration.ofNanos(700_000));
        }

        assertThat(writer.acknowledged).hasSize(101);
    }

    @Test
    void compressesARequestOfRepetitiveEvents() {
        cluster.createStream();
        RecordingWriter writer = openConnectedWriter();

        for (int count = 0; count < 20; count++) {
            writer.append("a", KILOBYTE);
        }
        fixture.world.runUntil(writer::isFullyAcknowledged, Duration.ofMillis(20));

        assertThat(cluster.compressedRequestSizes).hasSize(1).allMatch(size -> size < 3000);
    }

    @Test
    void sendsOneRequestPerBatchDelayUnderLoad() {
        cluster.createStream();
        RecordingWriter writer = openConnectedWriter();

        for (int count = 0; count < 3000; count++) {
            writer.appendKeys("a");
            fixture.world.runFor(Duration.ofNanos(100_000));
        }

        assertThat(cluster.appendRequestSizes).hasSizeBetween(60, 70);
        fixture.world.runUntil(writer::isFullyAcknowledged, Duration.ofMillis(6));
    }

    @Test
    void adaptsTheBatchDelayToTheLevelThatTheContainerReports() {
        cluster.createStream();
        RecordingWriter writer = openConnectedWriter();

        cluster.requestIntervalMicros = 2000;
        assertThat(countRequestsForSteadyLoad(writer)).isBetween(48, 52);
        cluster.requestIntervalMicros = 0;
        assertThat(countRequestsForSteadyLoad(writer)).isBetween(190, 201);
        cluster.requestIntervalMicros = 1_000_000;
        assertThat(countRequestsForSteadyLoad(writer)).isBetween(20, 24);
    }

    @Test
    void sendsNoMoreRequestsToSixContainersThanToThree() {
        List.of(0, 1, 2).forEach(cluster::addContainer);
        cluster.createStream("b", "c", "d", "e", "f");
        fixture.awaitResult(fixture.client.fetchView(ClientFixture.TIMEOUT));
        RecordingWriter writer = openConnectedWriter();
        cluster.requestIntervalMicros = 1414; // Three containers with twice the events each would ask for 2 ms.

        for (int count = 0; count < 1000; count++) {
            if (count == 200) {
                cluster.appendRequestSizes.clear();
            }
            writer.appendKeys("a", "b", "c", "d", "e", "f");
            fixture.world.runFor(Duration.ofNanos(500_000));
        }

        assertThat(cluster.appendRequestSizes).hasSizeBetween(3 * 198, 3 * 204);
    }

    @Test
    void closesTheConnectionToAContainerThatItsKeysHaveLeft() {
        List<FakeSegment> parents = cluster.createStream();
        RecordingWriter writer = openConnectedWriter();
        cluster.activateSegments(cluster.sealSegments(parents));

        writer.appendKeys("a");
        fixture.runForMillis(50);

        assertThat(writer.isFullyAcknowledged()).isTrue();
        assertThat(cluster.getOpenConnectionCount()).isEqualTo(1);
    }

    @Test
    void putsTheBatchesOfManySegmentsAndWritersInOneRequest() {
        cluster.createStream("b", "c", "d");
        RecordingWriter first = fixture.openWriter(WriterOptions.DEFAULT);
        RecordingWriter second = fixture.openWriter(WriterOptions.DEFAULT);

        first.appendKeys("a", "d");
        second.appendKeys("a", "d");
        fixture.runForMillis(10);

        assertThat(cluster.getStoredEvents()).hasSize(4);
        assertThat(cluster.appendRequestSizes).hasSize(1);
    }

    @Test
    void opensAndClosesDedicatedConnectionsWithTheirWriter() {
        cluster.createStream();
        RecordingWriter shared = openConnectedWriter();
        RecordingWriter dedicated = fixture.openWriter(WriterOptions.DEFAULT.withDedicatedConnections(true));
        dedicated.appendKeys("a");
        fixture.runForMillis(10);
        assertThat(cluster.getOpenConnectionCount()).isEqualTo(2);

        dedicated.session.close();
        shared.appendKeys("a");
        fixture.runForMillis(10);

        assertThat(cluster.getOpenConnectionCount()).isEqualTo(1);
        assertThat(shared.isFullyAcknowledged()).isTrue();
    }

    @Test
    void reusesTheHandleOfAClosedWriterOnASharedConnection() {
        cluster.createStream();
        openConnectedWriter();
        openConnectedWriter().session.close();

        openConnectedWriter();

        assertThat(cluster.getStoredEvents()).hasSize(3);
    }

    @Test
    void limitsRequestSizeAndRequestsInFlightExceptForOneLargeEvent() {
        cluster.createStream();
        growRequestLimit();
        RecordingWriter writer = fixture.openWriter(WriterOptions.DEFAULT);
        cluster.silentContainerIds.add(0);
        appendKilobytes(writer, "a", 20_000);
        writer.append("a", "v".repeat(Limits.MAX_EVENT_BYTES));
        fixture.runForMillis(500);
        assertThat(cluster.appendRequestSizes).hasSize(12).allMatch(size -> size > 1_000_000 && size <= 1 << 20);

        cluster.silentContainerIds.clear();
        cluster.publishChanges();
        fixture.world.runUntil(writer::isFullyAcknowledged, Duration.ofSeconds(1));

        assertThat(cluster.appendRequestSizes)
                .filteredOn(size -> size > 1 << 20)
                .hasSize(1);
    }

    @Test
    void keepsSendingSmallPacedRequestsWhileResultsAreLate() {
        cluster.createStream();
        RecordingWriter writer = openConnectedWriter();
        countRequestsForSteadyLoad(writer);
        fixture.world.runUntil(writer::isFullyAcknowledged, Duration.ofSeconds(1));

        cluster.silentContainerIds.add(0);

        assertThat(countRequestsForSteadyLoad(writer)).isEqualTo(12);
    }

    @Test
    void sendsSmallRequestsAtFirstAndWhileTheContainerMakesThemWait() {
        cluster.createStream();
        RecordingWriter writer = fixture.openWriter(WriterOptions.DEFAULT);
        appendKilobytes(writer, "a", 20_000);
        fixture.world.runUntil(writer::isFullyAcknowledged, Duration.ofSeconds(1));
        assertThat(cluster.appendRequestSizes.subList(0, 4)).allMatch(size -> size <= 32 << 10);
        assertThat(cluster.appendRequestSizes).anyMatch(size -> size > 1_000_000);

        cluster.resultTimes = new AppendTimes(0, 50_000, 0, 0, 0);
        appendKilobytes(writer, "a", 48_000);
        while (!writer.isFullyAcknowledged()) {
            delayResults(50);
        }

        int requestCount = cluster.appendRequestSizes.size();
        assertThat(cluster.appendRequestSizes.subList(requestCount - 8, requestCount))
                .allMatch(size -> size <= 32 << 10);
    }

    @ParameterizedTest
    @CsvSource({"10, 10", "100, 1"})
    void drainsABacklogInGrowingRequestsUnlessTheyWaitLongAtTheContainer(int roundTripMillis, int waitMillis) {
        cluster.createStream();
        cluster.resultTimes = new AppendTimes(0, 1000 * waitMillis, 0, 0, 0);
        RecordingWriter writer = openConnectedWriter();
        appendKilobytes(writer, "a", 20_000);

        for (int count = 0; count < 30; count++) {
            delayResults(roundTripMillis);
        }

        assertThat(writer.isFullyAcknowledged()).isTrue();
    }

    @Test
    void probesAThrottledSegmentWithSmallBatchesWhileOtherRangesContinue() {
        List<FakeSegment> segments = cluster.createStream("b", "c", "d");
        RecordingWriter writer = fixture.openWriter(WriterOptions.DEFAULT);
        FakeSegment throttled = segments.get(0);
        growRequestLimit();
        throttled.batches.clear();
        throttled.refusalCode = ErrorCode.THROTTLED;
        appendKilobytes(writer, "a", 500);
        fixture.runForMillis(2000);

        writer.appendKeys("d");
        fixture.runForMillis(2);
        assertThat(writer.acknowledged).containsExactly("d=500");
        assertThat(throttled.batches.subList(1, throttled.batches.size()))
                .hasSizeBetween(5, 25)
                .allMatch(batch -> batch.counter() == 0 && batch.sequences().equals(List.of(0L, 1L, 2L, 3L)));

        throttled.refusalCode = null;
        fixture.world.runUntil(writer::isFullyAcknowledged, Duration.ofMillis(300));
    }

    @Test
    void delaysAPacedSegmentWithoutResendsWhileOtherRangesContinue() {
        FakeSegment paced = cluster.createStream("b", "c", "d").get(0);
        RecordingWriter writer = fixture.openWriter(WriterOptions.DEFAULT);
        paced.pacingDelayMicros = 100_000;
        writer.appendKeys("a");
        fixture.runForMillis(10);
        appendKilobytes(writer, "a", 500);
        fixture.runForMillis(1050);

        writer.appendKeys("d");
        fixture.runForMillis(2);
        assertThat(writer.acknowledged).hasSize(1 + 10 * 4 + 1).endsWith("d=501");
        assertThat(paced.batches).hasSize(11).allMatch(batch -> batch.attempt() == 1);

        paced.pacingDelayMicros = 0;
        fixture.world.runUntil(writer::isFullyAcknowledged, Duration.ofMillis(150));
    }

    @Test
    void resumesAtOnceOnSegmentReady() {
        List<FakeSegment> parents = cluster.createStream();
        RecordingWriter writer = openConnectedWriter();
        List<FakeSegment> successors = cluster.sealSegments(parents);
        writer.appendKeys("a");
        fixture.runForMillis(2000);
        assertThat(writer.isFullyAcknowledged()).isFalse();

        cluster.activateSegments(successors);

        fixture.world.runUntil(writer::isFullyAcknowledged, Duration.ofMillis(1));
    }

    @Test
    void resumesAtOnceWhenSegmentReadyOvertakesTheRefusal() {
        List<FakeSegment> successors = cluster.sealSegments(cluster.createStream());
        RecordingWriter writer = fixture.openWriter(WriterOptions.DEFAULT);
        cluster.silentContainerIds.add(1);
        writer.appendKeys("a");
        fixture.runForMillis(10);
        cluster.activateSegments(successors);
        fixture.runForMillis(10);

        cluster.silentContainerIds.clear();
        cluster.publishChanges();

        fixture.world.runUntil(writer::isFullyAcknowledged, Duration.ofMillis(1));
    }

    @Test
    void movesToTheNewOwnerOfAKilledNodeAndResendsTheBacklogWithoutAProbe() {
        cluster.createStream("m");
        RecordingWriter writer = openConnectedWriter();
        fixture.nodes.get(0).kill();
        appendKilobytes(writer, "a", 500);
        writer.appendKeys("z");
        fixture.runForMillis(3000);
        assertThat(writer.acknowledged).containsExactly("a=0", "z=501");
        cluster.appendRequestSizes.clear();

        cluster.moveContainer(0, 2);

        fixture.world.runUntil(writer::isFullyAcknowledged, Duration.ofMillis(60));
        assertThat(cluster.appendRequestSizes.subList(0, 4)).allMatch(size -> size > 31_000 && size <= 32 << 10);
        assertThat(cluster.appendRequestSizes.stream().mapToInt(size -> size).sum())
                .isLessThan(520_000);
    }

    @Test
    void startsANewAttemptAtANewOwnerEvenWithNothingToResend() {
        FakeSegment segment = cluster.createStream().get(0);
        RecordingWriter writer = openConnectedWriter();
        fixture.nodes.get(0).kill();
        cluster.moveContainer(0, 2);
        fixture.runForMillis(1000);
        segment.batches.clear();

        writer.appendKeys("a");

        fixture.world.runUntil(writer::isFullyAcknowledged, Duration.ofMillis(250));
        assertThat(segment.batches).singleElement().matches(batch -> batch.counter() == 0);
    }

    @Test
    void probesTheSameOwnerAfterALostConnection() {
        cluster.createStream();
        RecordingWriter writer = openConnectedWriter();
        cluster.silentContainerIds.add(0);
        appendKilobytes(writer, "a", 500);
        fixture.runForMillis(100);
        cluster.appendRequestSizes.clear();

        fixture.world.getNetwork().resetConnections(fixture.nodes.get(0).getAddress());
        fixture.runForMillis(1000);

        assertThat(cluster.appendRequestSizes).singleElement().matches(size -> size <= SegmentQueue.PROBE_BYTES);
    }

    @Test
    void leavesAPausedOwnerThatIsItsOnlyEndpointWithoutAControllerQuorum() {
        cluster.createStream();
        RecordingWriter writer = openConnectedWriter();
        fixture.nodes.get(0).pause();
        cluster.moveContainer(0, 1);
        cluster.hasQuorum = false;

        writer.appendKeys("a");

        fixture.world.runUntil(writer::isFullyAcknowledged, Duration.ofMillis(250));
        fixture.nodes.get(0).resume();
        fixture.runForMillis(100);
        assertThat(cluster.getStoredEvents()).containsExactly("a=0", "a=1");
    }

    @Test
    void reconnectsAfterALongSilenceWithoutAViewChange() {
        FakeSegment segment = cluster.createStream().get(0);
        RecordingWriter writer = fixture.openWriter(WriterOptions.DEFAULT);
        cluster.silentContainerIds.add(0);
        writer.appendKeys("a");

        fixture.runForMillis(3900);
        assertThat(segment.batches).hasSize(1);
        fixture.runForMillis(300);

        assertThat(segment.batches).extracting(FakeSegment.Batch::attempt).containsExactly(1, 2);
    }

    @Test
    void doesNotPollTheViewWhileResultsArrive() {
        cluster.createStream();
        RecordingWriter writer = openConnectedWriter();
        cluster.controllerRequests.clear();

        for (int count = 0; count < 500; count++) {
            writer.appendKeys("a");
            fixture.runForMillis(count % 100);
        }

        assertThat(cluster.controllerRequests).isEmpty();
    }

    @Test
    void completesAFlushWithoutWaitingForLaterEvents() {
        List<FakeSegment> segments = cluster.createStream("m");
        RecordingWriter writer = fixture.openWriter(WriterOptions.DEFAULT);
        segments.get(0).refusalCode = ErrorCode.THROTTLED;
        writer.appendKeys("a");
        CompletableFuture<Void> flush = writer.session.flush();
        writer.appendKeys("z");
        fixture.runForMillis(20);
        assertThat(flush).isNotDone();

        segments.get(1).refusalCode = ErrorCode.THROTTLED;
        writer.appendKeys("z");
        segments.get(0).refusalCode = null;
        fixture.awaitResult(flush);

        assertThat(writer.acknowledged).containsExactly("z=1", "a=0");
    }

    /** Lets container 0 answer what it has received only after {@code millis}. */
    private void delayResults(int millis) {
        cluster.silentContainerIds.add(0);
        fixture.runForMillis(millis);
        cluster.silentContainerIds.clear();
        cluster.publishChanges();
        fixture.world.runFor(Duration.ofNanos(100_000));
    }

    /** Appends two events every 500 microseconds for 100 ms. */
    private int countRequestsForSteadyLoad(RecordingWriter writer) {
        cluster.appendRequestSizes.clear();
        for (int count = 0; count < 200; count++) {
            writer.appendKeys("a", "a");
            fixture.world.runFor(Duration.ofNanos(500_000));
        }
        return cluster.appendRequestSizes.size();
    }

    /** Has another writer use the channel of the key "a" until its requests have their greatest size. */
    private void growRequestLimit() {
        RecordingWriter writer = fixture.openWriter(WriterOptions.DEFAULT);
        appendKilobytes(writer, "a", 20_000);
        fixture.world.runUntil(writer::isFullyAcknowledged, Duration.ofSeconds(1));
        cluster.appendRequestSizes.clear();
    }

    private RecordingWriter openConnectedWriter() {
        RecordingWriter writer = fixture.openWriter(WriterOptions.DEFAULT);
        writer.appendKeys("a");
        fixture.awaitResult(writer.session.flush());
        return writer;
    }

    private static void appendKilobytes(RecordingWriter writer, String key, int eventCount) {
        for (int count = 0; count < eventCount; count++) {
            writer.append(key, KILOBYTE);
        }
    }
}
