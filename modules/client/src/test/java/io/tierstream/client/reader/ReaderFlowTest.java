package io.tierstream.client.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.ReaderOptions;
import io.tierstream.client.fake.ClientFixture;
import io.tierstream.client.fake.FakeCluster;
import io.tierstream.client.fake.FakeSegment;
import io.tierstream.client.fake.RecordingReader;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Slice;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Flow control, read-ahead and failover of a reader, in virtual time. */
class ReaderFlowTest {
    private static final String KILOBYTE = "v".repeat(1000);

    private final ClientFixture fixture = new ClientFixture(1);
    private final FakeCluster cluster = fixture.cluster;

    @AfterEach
    void checkNoLeaks() {
        fixture.checkNoLeaks();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void boundsTheMemoryOfASlowConsumerWithTwoThousandSegments(boolean tiered) {
        String[] keys = IntStream.range(0, 2000).mapToObj("%04d"::formatted).toArray(String[]::new);
        List<FakeSegment> segments = cluster.createStream(keys);
        Arrays.stream(keys).forEach(key -> cluster.storeEvent(key, KILOBYTE));
        if (tiered) {
            segments.forEach(segment -> cluster.tierSegment(segment, 1));
        }
        RecordingReader reader = fixture.openReader(ReaderOptions.DEFAULT.withBufferBytes(100_000));
        reader.holdsBatches = true;

        fixture.runForMillis(10_000);
        assertThat(reader.events).hasSizeBetween(10, 100);
        reader.resumeConsuming();

        assertThat(fixture.awaitEnd(reader)).hasSize(2000).doesNotHaveDuplicates();
    }

    @Test
    void acceptsAPushFarBeyondItsCreditWithoutSharedMemory() {
        cluster.createStream();
        cluster.storeEvent("key", KILOBYTE.repeat(1000));

        assertThat(fixture.readAll(ReaderOptions.DEFAULT.withBufferBytes(100_000)))
                .hasSize(1);
    }

    @Test
    void deliversSlicesInOrderAlthoughTheyAreDecodedInAnyOrder() {
        createTieredStream(200);
        fixture.clientProcess.setMaxWorkerDelayNanos(50_000_000);

        assertThat(fixture.readAll(ReaderOptions.DEFAULT)).isEqualTo(cluster.getStoredEvents());
        assertThat(cluster.fetchedSlices).hasSize(100);
    }

    @Test
    void fetchesOnlyTheSlicesOfItsTimeRange() {
        createTieredStream(20);

        fixture.readAll(
                ReaderOptions.DEFAULT.withFromTime(Instant.ofEpochSecond(5)).withToTime(Instant.ofEpochSecond(8)));

        assertThat(cluster.fetchedSlices).extracting(Slice::firstOffset).containsExactlyInAnyOrder(4L, 6L);
    }

    @Test
    void avoidsAPausedHistoryNodeAfterOneTimeout() {
        createTieredStream(200);
        fixture.nodes.get(1).pause();
        RecordingReader reader = fixture.openReader(ReaderOptions.DEFAULT);

        fixture.world.runUntil(() -> reader.ended, Duration.ofSeconds(2));

        assertThat(reader.events).isEqualTo(cluster.getStoredEvents());
    }

    @Test
    void repeatsNoFetchAtANodeThatIsOnlySlow() {
        createTieredStream(200);
        fixture.readAll(ReaderOptions.DEFAULT);
        List<Slice> slices = List.copyOf(cluster.fetchedSlices);
        cluster.fetchedSlices.clear();
        long bytesPerSecond = 10L * slices.get(0).byteLength();
        fixture.nodes.forEach(node -> fixture.world.getNetwork().limitBandwidth(node.getAddress(), bytesPerSecond));
        var history = new HistoryClient(fixture.client);
        List<Message> results = new ArrayList<>();

        slices.forEach(slice -> history.fetchSlice(slice, results::add));
        fixture.world.runUntil(() -> results.size() == slices.size(), ClientFixture.TIMEOUT);

        results.forEach(Message::release);
        history.close();
        assertThat(cluster.fetchedSlices).containsExactlyInAnyOrderElementsOf(slices);
    }

    @Test
    void leavesAPausedHistoryNodeAsSoonAsItIsDeclaredDown() {
        createTieredStream(200);
        fixture.nodes.get(1).pause();
        RecordingReader reader = fixture.openReader(ReaderOptions.DEFAULT);
        fixture.runForMillis(100);
        assertThat(reader.ended).isFalse();

        cluster.setNodeState(1, NodeState.DOWN);

        fixture.world.runUntil(() -> reader.ended, Duration.ofMillis(700));
        assertThat(reader.events).isEqualTo(cluster.getStoredEvents());
    }

    @Test
    void resolvesAMissingSliceAgain() {
        FakeSegment segment = createTieredStream(20);
        cluster.objects.remove(segment.slices.get(2).objectKey());
        RecordingReader reader = fixture.openReader(ReaderOptions.DEFAULT);
        fixture.runForMillis(1000);
        assertThat(reader.events).hasSize(4);

        segment.slices.clear();
        cluster.tierSegment(segment, 7);

        assertThat(fixture.awaitEnd(reader)).isEqualTo(cluster.getStoredEvents());
    }

    @ParameterizedTest
    @EnumSource(names = {"OBJECT_NOT_FOUND", "DATA_CORRUPT"})
    void failsInsteadOfSkippingAnUnreadableSlice(ErrorCode code) {
        Slice slice = createTieredStream(20).slices.get(2);
        if (code == ErrorCode.OBJECT_NOT_FOUND) {
            cluster.objects.remove(slice.objectKey());
        } else {
            cluster.objects.get(slice.objectKey())[(int) slice.byteOffset()] ^= 1;
        }

        RecordingReader reader = fixture.openReader(ReaderOptions.DEFAULT);
        fixture.runForMillis(10_000);

        assertThat(reader.events).hasSize(4);
        assertThat(reader.failure.getCode()).isEqualTo(code);
        assertThat(reader.failure).hasMessageContaining("segmentId=0 at offset=4");
    }

    @Test
    void noticesOnAnIdleConnectionThatAPausedOwnerWasReplaced() {
        cluster.createStream();
        cluster.storeEvent("a", "1");
        RecordingReader reader = fixture.openReader(ReaderOptions.DEFAULT.withFollow(true));
        fixture.runForMillis(1000);

        fixture.nodes.get(0).pause();
        cluster.moveContainer(0, 1);
        cluster.storeEvent("a", "2");
        fixture.runForMillis(600);

        assertThat(reader.events).containsExactly("a=1", "a=2");
    }

    @Test
    void waitsThroughAnOutageInsteadOfEndingEarly() {
        cluster.createStream();
        cluster.storeEvent("a", "1");
        RecordingReader reader = fixture.openReader(ReaderOptions.DEFAULT);
        fixture.nodes.get(0).kill();
        fixture.runForMillis(120_000);
        assertThat(reader.ended).isFalse();

        cluster.moveContainer(0, 2);

        assertThat(fixture.awaitEnd(reader)).containsExactly("a=1");
    }

    @Test
    void closesItsConnectionsAndStopsPollingWhenClosed() {
        cluster.createStream("m");
        RecordingReader reader = fixture.openReader(ReaderOptions.DEFAULT.withFollow(true));
        fixture.runForMillis(1000);

        reader.reader.close();
        fixture.runForMillis(10);
        cluster.controllerRequests.clear();
        fixture.runForMillis(1000);

        assertThat(cluster.getOpenConnectionCount()).isZero();
        assertThat(cluster.controllerRequests).isEmpty();
    }

    /** Creates one segment with an event for each second, in slices of two events. */
    private FakeSegment createTieredStream(int eventCount) {
        FakeSegment segment = cluster.createStream().get(0);
        for (int second = 0; second < eventCount; second++) {
            cluster.appendTimeMicros = second * 1_000_000L;
            cluster.storeEvent("a", Integer.toString(second));
        }
        cluster.tierSegment(segment, 2);
        return segment;
    }
}
