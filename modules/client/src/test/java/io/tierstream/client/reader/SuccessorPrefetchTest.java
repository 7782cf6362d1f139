package io.tierstream.client.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.client.ReaderOptions;
import io.tierstream.client.fake.ClientFixture;
import io.tierstream.client.fake.FakeCluster;
import io.tierstream.client.fake.FakeSegment;
import io.tierstream.client.fake.RecordingReader;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Slice;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The slices of successors are fetched while their predecessors are read. */
class SuccessorPrefetchTest {
    private static final int BUFFER_BYTES = 256 << 10;

    private final ClientFixture fixture = new ClientFixture(1);
    private final FakeCluster cluster = fixture.cluster;
    private final Random random = new Random(1);

    @AfterEach
    void checkNoLeaks() {
        fixture.checkNoLeaks();
        assertThat(cluster.fetchedSlices).doesNotHaveDuplicates();
    }

    @Test
    void fetchesLaterGenerationsWithoutDeliveringThemOrAdvancingTheCut() {
        FakeSegment root = createBlockingRoot();
        List<FakeSegment> halves = cluster.scaleSegments(List.of(root), "m");
        storeAndTierEvents("a", "z");
        FakeSegment empty = cluster.scaleSegments(halves).get(0);
        cluster.scaleSegments(List.of(empty), "c");
        storeAndTierEvents("a", "z");

        RecordingReader reader = openBlockedReader(ReaderOptions.DEFAULT);

        assertThat(cluster.fetchedSlices).containsExactlyInAnyOrderElementsOf(listSlices());
        assertThat(reader.events).hasSizeLessThan(root.events.size());
        assertThat(reader.reader.getCut().getSegments()).containsExactly(root.info);
        checkRemainingEvents(reader);
    }

    @Test
    void prefetchesAThirdOfTheBudgetAndStillReadsALargerSlice() {
        cluster.scaleSegments(List.of(createBlockingRoot()));
        IntStream.range(0, 4).forEach(index -> {
            cluster.storeEvent("a", createRandomValue(30_000));
            tierSegments();
        });
        cluster.storeEvent("a", createRandomValue(2 * BUFFER_BYTES));
        tierSegments();

        RecordingReader reader = openBlockedReader(ReaderOptions.DEFAULT);

        assertThat(cluster.fetchedSlices.stream()
                        .filter(cluster.getSegment(1).slices::contains)
                        .mapToInt(Slice::byteLength)
                        .sum())
                .isBetween(1, BUFFER_BYTES / 4);
        checkRemainingEvents(reader);
    }

    @Test
    void fetchesNoSliceOutsideTheKeysOrAfterTheEndTime() {
        FakeSegment root = createBlockingRoot();
        List<FakeSegment> halves = cluster.scaleSegments(List.of(root), "m");
        storeAndTierEvents("a", "z");
        cluster.appendTimeMicros = 2_000_000;
        storeAndTierEvents("a");
        cluster.scaleSegments(halves);
        storeAndTierEvents("a");

        RecordingReader reader =
                openBlockedReader(ReaderOptions.DEFAULT.withKeyPrefix("a").withToTime(Instant.ofEpochSecond(1)));

        List<Slice> expectedSlices = new ArrayList<>(root.slices);
        expectedSlices.add(halves.get(0).slices.get(0));
        assertThat(cluster.fetchedSlices).containsExactlyInAnyOrderElementsOf(expectedSlices);
        reader.reader.close();
        fixture.runForMillis(100);
    }

    @Test
    void discardsPrefetchedSlicesThatHaveBeenRewritten() {
        FakeSegment successor =
                cluster.scaleSegments(List.of(createBlockingRoot())).get(0);
        storeAndTierEvents("a");
        storeAndTierEvents("a");
        RecordingReader reader = openBlockedReader(ReaderOptions.DEFAULT.withFollow(true));
        assertThat(cluster.fetchedSlices).containsAll(successor.slices);

        successor.slices.clear();
        tierSegments();
        reader.resumeConsuming();
        fixture.runForMillis(100);

        assertThat(reader.events).isEqualTo(cluster.getStoredEvents());
        fixture.checkNoLeaks();
        reader.reader.close();
    }

    @Test
    void reportsACorruptSuccessorAfterTheEventsOfItsPredecessor() {
        FakeSegment root = createBlockingRoot();
        FakeSegment successor = cluster.scaleSegments(List.of(root)).get(0);
        storeAndTierEvents("a");
        Slice slice = successor.slices.get(0);
        cluster.objects.get(slice.objectKey())[(int) slice.byteOffset()] ^= 1;
        RecordingReader reader = openBlockedReader(ReaderOptions.DEFAULT);
        assertThat(cluster.fetchedSlices).contains(slice);
        assertThat(reader.failure).isNull();

        reader.resumeConsuming();
        fixture.runForMillis(100);

        assertThat(reader.events).hasSameSizeAs(root.events);
        assertThat(reader.failure.getCode()).isEqualTo(ErrorCode.DATA_CORRUPT);
    }

    @Test
    void closesTheLookupOfAnUntieredSuccessorWithTheReader() {
        cluster.scaleSegments(List.of(createBlockingRoot()));
        cluster.storeEvent("a", "1");
        fixture.readAll(ReaderOptions.DEFAULT);
        fixture.runForMillis(100);
        long connectionCount = cluster.getOpenConnectionCount();
        cluster.fetchedSlices.clear();

        openBlockedReader(ReaderOptions.DEFAULT).reader.close();
        fixture.runForMillis(100);

        assertThat(cluster.getOpenConnectionCount()).isEqualTo(connectionCount);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void fetchesEachSliceOfARandomLineageOnce(int seed) {
        random.setSeed(seed);
        cluster.createStream("h", "p");
        for (int round = 0; round < 30; round++) {
            for (int count = random.nextInt(6); count > 0; count--) {
                cluster.appendTimeMicros++;
                cluster.storeEvent(
                        Character.toString('a' + random.nextInt(26)), createRandomValue(1 + random.nextInt(20_000)));
            }
            if (round < 25) {
                tierSegments();
            }
            cluster.activateSegments(cluster.sealRandomSegments(random));
        }

        RecordingReader reader = fixture.openReader(ReaderOptions.DEFAULT.withBufferBytes(1L << (12 + seed % 10)));
        reader.holdsBatches = true;
        fixture.runForMillis(random.nextInt(20));

        checkRemainingEvents(reader);
        assertThat(cluster.fetchedSlices).containsExactlyInAnyOrderElementsOf(listSlices());
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 20);
    }

    /** Returns a segment with two small slices, of which only one can be decoded within {@link #BUFFER_BYTES}. */
    private FakeSegment createBlockingRoot() {
        FakeSegment root = cluster.createStream().get(0);
        for (int index = 0; index < 2; index++) {
            cluster.storeEvent("a", Integer.toString(index).repeat(100_000));
            tierSegments();
        }
        return root;
    }

    private RecordingReader openBlockedReader(ReaderOptions options) {
        RecordingReader reader = fixture.openReader(options.withBufferBytes(BUFFER_BYTES));
        reader.holdsBatches = true;
        fixture.runForMillis(100);
        return reader;
    }

    private void checkRemainingEvents(RecordingReader reader) {
        reader.resumeConsuming();
        assertThat(FakeCluster.groupByKey(fixture.awaitEnd(reader)))
                .isEqualTo(FakeCluster.groupByKey(cluster.getStoredEvents()));
    }

    private void storeAndTierEvents(String... keys) {
        List.of(keys).forEach(key -> cluster.storeEvent(key, createRandomValue(4)));
        tierSegments();
    }

    private void tierSegments() {
        cluster.getSegments().forEach(segment -> cluster.tierSegment(segment, 100));
    }

    private List<Slice> listSlices() {
        return cluster.getSegments().stream()
                .flatMap(segment -> segment.slices.stream())
                .toList();
    }

    private String createRandomValue(int byteCount) {
        var bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
