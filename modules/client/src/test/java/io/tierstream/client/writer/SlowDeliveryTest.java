package io.tierstream.client.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.ReaderOptions;
import io.tierstream.client.WriterOptions;
import io.tierstream.client.fake.ClientFixture;
import io.tierstream.client.fake.FakeCluster;
import io.tierstream.client.fake.FakeSegment;
import io.tierstream.client.fake.RecordingReader;
import io.tierstream.client.fake.RecordingWriter;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Timeouts must not discard transfers that a quota or a slow link only delays, and must still detect a stall. */
class SlowDeliveryTest {
    private static final WriterOptions OPTIONS = WriterOptions.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(10));
    private static final Duration TEST_TIMEOUT = Duration.ofMinutes(5);

    private final ClientFixture fixture = new ClientFixture(1);
    private final FakeCluster cluster = fixture.cluster;
    private final Random random = new Random(1);

    @Test
    void deliversAPacedBacklogForLongerThanTheDeliveryTimeoutAcrossASplit() {
        List<FakeSegment> parents = cluster.createStream();
        parents.get(0).pacingDelayMicros = 1_000_000;
        RecordingWriter writer = fixture.openWriter(OPTIONS);
        appendEvents(writer, 1000, 1000);
        fixture.runForMillis(25_000);
        assertThat(writer.acknowledged.size()).isLessThan(500);

        List<FakeSegment> successors = cluster.sealSegments(parents, "m");
        fixture.runForMillis(8000);
        cluster.activateSegments(successors);

        awaitDelivery(writer);
    }

    @Test
    void timesOutOneDeliveryTimeoutAfterAPacedSegmentStalls() {
        List<FakeSegment> segments = cluster.createStream("b", "c", "d");
        segments.get(0).pacingDelayMicros = 100_000;
        RecordingWriter writer = fixture.openWriter(OPTIONS);
        appendEvents(writer, 2000, 1000);
        fixture.runForMillis(25_000);
        segments.get(0).refusalCode = ErrorCode.THROTTLED;

        for (int count = 0; count < 99; count++) {
            writer.appendKeys("d"); // Progress of another segment on the same connection.
            fixture.runForMillis(100);
        }
        assertThat(writer.errors).isEmpty();
        fixture.runForMillis(300);

        assertThat(writer.errors).extracting(TierstreamException::getCode).containsOnly(ErrorCode.TIMEOUT);
    }

    @Test
    void keepsAnAbsoluteDeliveryTimeoutWhilePaced() {
        cluster.createStream().get(0).pacingDelayMicros = 1_000_000;
        RecordingWriter writer = fixture.openWriter(OPTIONS);
        writer.session.makeDeliveryTimeoutAbsolute();
        appendEvents(writer, 1000, 1000);

        fixture.runForMillis(10_001);

        assertThat(writer.errors).extracting(TierstreamException::getCode).containsOnly(ErrorCode.TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 6_000_000})
    void sendsEachEventOnceOverASlowLink(int eventBytes) {
        FakeSegment segment = cluster.createStream().get(0);
        RecordingWriter writer = fixture.openWriter(WriterOptions.DEFAULT);
        limitNodeBandwidth(40_000);

        appendEvents(writer, 6_000_000 / eventBytes, eventBytes);

        awaitDelivery(writer);
        assertThat(segment.batches).allMatch(batch -> batch.attempt() == 1);
    }

    @Test
    void timesOutWhenTheOwnerPausesDuringATransfer() {
        cluster.createStream();
        RecordingWriter writer = fixture.openWriter(OPTIONS);
        limitNodeBandwidth(40_000);
        appendEvents(writer, 1, 6_000_000);
        fixture.runForMillis(20_000);
        assertThat(writer.errors).isEmpty();

        fixture.nodes.get(0).pause();
        fixture.runForMillis(10_001);

        assertThat(writer.errors).extracting(TierstreamException::getCode).containsExactly(ErrorCode.TIMEOUT);
    }

    @Test
    void abandonsATransferWhenTheContainerMoves() {
        cluster.createStream();
        RecordingWriter writer = fixture.openWriter(OPTIONS);
        fixture.world.getNetwork().limitBandwidth(fixture.nodes.get(0).getAddress(), 40_000);
        appendEvents(writer, 1, 6_000_000);
        fixture.runForMillis(5000);
        assertThat(writer.acknowledged).isEmpty();

        cluster.moveContainer(0, 1);
        fixture.runForMillis(500);

        assertThat(writer.acknowledged).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsAMessageThatTakesMinutesOverASlowLink(boolean tiered) {
        FakeSegment segment = cluster.createStream().get(0);
        cluster.storeEvent("a", createValue(400_000));
        if (tiered) {
            cluster.tierSegment(segment, 1);
        }
        RecordingReader reader = fixture.openReader(ReaderOptions.DEFAULT);
        limitNodeBandwidth(2500);

        fixture.world.runUntil(() -> reader.ended, TEST_TIMEOUT);

        assertThat(reader.events).isEqualTo(cluster.getStoredEvents());
        assertThat(cluster.fetchedSlices).doesNotHaveDuplicates();
    }

    /** With a limited link, the probe of each new connection is a transfer too. */
    @ParameterizedTest
    @ValueSource(longs = {1_000_000_000, 40_000})
    void timesOutAllWritersOfAContainerThatAnswersButCommitsNothing(long bytesPerSecond) {
        cluster.createStream();
        List<RecordingWriter> writers =
                Stream.generate(() -> fixture.openWriter(OPTIONS)).limit(60).toList();
        limitNodeBandwidth(bytesPerSecond);
        cluster.silentContainerIds.add(0);

        writers.forEach(writer -> appendEvents(writer, 1, 20_000));
        fixture.runForMillis(13_000);

        assertThat(writers.stream().flatMap(writer -> writer.errors.stream()).map(TierstreamException::getCode))
                .hasSize(60)
                .containsOnly(ErrorCode.TIMEOUT);
    }

    @ParameterizedTest
    @CsvSource({"1, 30, 400000", "2, 300, 20000", "1, 3, 400000", "2, 3, 400000"})
    void movesFetchesFromANodeOnASlowLink(int slowNodeIndex, int sliceCount, int sliceBytes) {
        storeSlices(sliceCount, sliceBytes);
        RecordingReader reader = fixture.openReader(ReaderOptions.DEFAULT);
        fixture.world
                .getNetwork()
                .limitBandwidth(fixture.nodes.get(slowNodeIndex).getAddress(), 32_000);

        fixture.world.runUntil(() -> reader.ended, Duration.ofSeconds(5));

        assertThat(reader.events).isEqualTo(cluster.getStoredEvents());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 12})
    void repeatsLittleWhenTheLinkOfTheReaderIsSlow(int sliceCount) {
        storeSlices(sliceCount, 400_000);
        long storedBytes = cluster.objects.values().stream()
                .mapToLong(object -> object.length)
                .sum();
        RecordingReader reader = fixture.openReader(ReaderOptions.DEFAULT);
        fixture.world.getNetwork().limitBandwidth(fixture.clientProcess.getAddress(), 32_000);

        fixture.world.runUntil(() -> reader.ended, Duration.ofSeconds(2 * storedBytes / 32_000));

        assertThat(reader.events).isEqualTo(cluster.getStoredEvents());
    }

    private void storeSlices(int sliceCount, int sliceBytes) {
        FakeSegment segment = cluster.createStream().get(0);
        IntStream.range(0, sliceCount).forEach(index -> cluster.storeEvent("a", createValue(sliceBytes)));
        cluster.tierSegment(segment, 1);
    }

    private void limitNodeBandwidth(long bytesPerSecond) {
        fixture.nodes.forEach(node -> fixture.world.getNetwork().limitBandwidth(node.getAddress(), bytesPerSecond));
    }

    private void appendEvents(RecordingWriter writer, int eventCount, int eventBytes) {
        IntStream.range(0, eventCount).forEach(index -> writer.append("a", createValue(eventBytes)));
    }

    private String createValue(int length) {
        byte[] bytes = new byte[length / 4 * 3];
        random.nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }

    private void awaitDelivery(RecordingWriter writer) {
        fixture.world.runUntil(() -> writer.isFullyAcknowledged() || !writer.errors.isEmpty(), TEST_TIMEOUT);
        assertThat(writer.errors.stream().limit(1)).isEmpty();
        assertThat(cluster.getStoredEvents().size()).isEqualTo(writer.appended.size());
    }
}
