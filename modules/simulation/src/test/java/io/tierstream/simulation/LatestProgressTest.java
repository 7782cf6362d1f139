package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.tierstream.client.Event;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.latest.LatestReader;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.config.StoreConfig;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The work of lookups on streams with many keys, slices or segments, in simulated time and requests. */
class LatestProgressTest {
    private static final String STREAM_NAME = "fleet";
    private static final StreamConfig WITHOUT_SPLITS =
            new StreamConfig(Routing.ORDERED, 1_000_000_000, 0, Priority.NORMAL);

    private RestoreScenario scenario = createScenario(64 << 20);

    /** The silent key sorts before or after the keys that an overflowing table keeps. */
    @ParameterizedTest
    @ValueSource(strings = {"0", "silent"})
    void endsUnderLoadIfTheTableOverflowsAndIndexPassesAreSlow(String keyText) {
        scenario = createScenario(1 << 20);
        Bytes silentKey = Bytes.ofUtf8(keyText);
        createStream(WITHOUT_SPLITS);
        appendAndFlush(List.of(silentKey));
        List<Bytes> keys = createKeys(IntStream.range(0, 2000));
        scenario.appendEvents(STREAM_NAME, keys);
        delayChunkReads(Duration.ofSeconds(15));
        Instant deadline = scenario.getWallTime().plusSeconds(180);

        CompletableFuture<Optional<Event>> lookup = startLookup(silentKey);
        while (lookup.state() != CompletableFuture.State.SUCCESS
                && scenario.getWallTime().isBefore(deadline)) {
            lookup = lookup.isCompletedExceptionally() ? startLookup(silentKey) : lookup;
            scenario.appendEvents(STREAM_NAME, keys);
            scenario.world.runFor(Duration.ofSeconds(1));
        }

        assertThat(lookup).isCompletedWithValueMatching(Optional::isPresent);
    }

    @Test
    void firstLookupReadsTheSegmentsInParallel() {
        List<Bytes> keys = createKeys(IntStream.range(0, 200));
        scenario.awaitResult(scenario.getAdmin().createStream(STREAM_NAME, WITHOUT_SPLITS, keys.subList(1, 200)));
        appendAndFlush(keys);
        delayChunkReads(Duration.ofSeconds(1));
        Instant startTime = scenario.getWallTime();

        assertThat(scenario.awaitResult(startLookup(keys.getLast()))).isPresent();

        assertThat(Duration.between(startTime, scenario.getWallTime())).isLessThan(Duration.ofSeconds(8));
    }

    /** The count at which the pass stops shows how many keys it has held at once. */
    @Test
    void firstPassCommitsTheKeysInBoundedBatches() {
        scenario = createScenario(256 << 20);
        createStream(WITHOUT_SPLITS);
        for (int first = 0; first < 1_100_000; first += 110_000) {
            appendAndFlush(createKeys(IntStream.range(first, first + 110_000)));
        }

        assertThatThrownBy(() -> scenario.awaitResult(startLookup(Bytes.ofUtf8("absent"))))
                .hasMessageMatching(".*keyCount=10[0-6]\\d{4} .*");
    }

    /** Decoding a slice again for each of its batches allocates about 4,400 bytes for each key. The simulator runs on this thread. */
    @Test
    void firstPassDecodesASliceOnceForAllItsBatches() {
        int keyCount = 110_000;
        scenario = createScenario(32 << 20);
        createStream(WITHOUT_SPLITS);
        appendAndFlush(createKeys(IntStream.range(0, keyCount)));
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long initialBytes = threads.getCurrentThreadAllocatedBytes();

        assertThat(scenario.awaitResult(startLookup(Bytes.ofUtf8("absent")))).isEmpty();

        assertThat((threads.getCurrentThreadAllocatedBytes() - initialBytes) / keyCount)
                .as("the allocated bytes for each key")
                .isLessThan(2800);
    }

    @Test
    void prefixReadsEachSliceOnceForAPageOfInterleavedKeys() {
        int sliceCount = 20;
        createStream(WITHOUT_SPLITS);
        for (int slice = 0; slice < sliceCount; slice++) {
            appendAndFlush(createKeys(IntStream.iterate(slice, index -> index < 1000, index -> index + sliceCount)));
        }
        assertThat(scenario.awaitResult(startLookup(Bytes.ofUtf8("absent")))).isEmpty();
        var readCount = new AtomicInteger();
        scenario.getCluster().getObjectStore().setReadDelay(key -> {
            readCount.addAndGet(key.startsWith("data/") ? 1 : 0);
            return 0;
        });

        // A page of 16 KiB has only some of the events.
        List<Event> events = readLatestEvents(ReaderOptions.DEFAULT.withBufferBytes(16 << 10));

        assertThat(events.stream().map(Event::key))
                .containsExactlyElementsOf(createKeys(IntStream.range(0, 1000)).stream()
                        .map(Bytes::getArray)
                        .toList());
        assertThat(readCount).hasValue(sliceCount);
        assertThat(RestoreScenario.groupByKey(events))
                .isEqualTo(RestoreScenario.groupByKey(scenario.readEvents(STREAM_NAME)));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void findsAnUntieredEventOfAPartitionedStreamDuringAnOutageOfTheObjectStore(int partitionCount) {
        createStream(StreamConfig.DEFAULT.withPartitions(partitionCount));
        List<Bytes> keys = createKeys(IntStream.range(0, 100));
        appendAndFlush(keys);
        scenario.setObjectStoreOutage(true);
        scenario.appendEvents(STREAM_NAME, keys.subList(0, 1));

        assertThat(scenario.awaitResult(startLookup(keys.getFirst()))
                        .orElseThrow()
                        .value())
                .asString()
                .isEqualTo("100");
    }

    private static RestoreScenario createScenario(long memoryBytes) {
        long intervalNanos = Duration.ofSeconds(1).toNanos();
        StoreConfig config = StoreConfig.createDefault(memoryBytes)
                .withWindow(
                        Math.min(memoryBytes / 16, 16 << 20),
                        Duration.ofSeconds(5).toNanos())
                .withCatalog(CatalogConfig.create(intervalNanos, 0, intervalNanos, 0));
        return new RestoreScenario(1, config, 3);
    }

    private void createStream(StreamConfig config) {
        scenario.awaitResult(scenario.getAdmin().createStream(STREAM_NAME, config, List.of()));
    }

    private static List<Bytes> createKeys(IntStream keyIndexes) {
        return keyIndexes
                .mapToObj(index -> Bytes.ofUtf8(Integer.toString(10_000_000 + index)))
                .toList();
    }

    private void appendAndFlush(List<Bytes> keys) {
        scenario.appendEvents(STREAM_NAME, keys);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
    }

    private void delayChunkReads(Duration delay) {
        scenario.getCluster().getObjectStore().setReadDelay(key -> key.startsWith("data/") ? delay.toNanos() : 0);
    }

    private CompletableFuture<Optional<Event>> startLookup(Bytes key) {
        return LatestReader.findEvent(scenario.getClient(), new LayoutCache(scenario.getClient()), STREAM_NAME, key);
    }

    private List<Event> readLatestEvents(ReaderOptions options) {
        var layouts = new LayoutCache(scenario.getClient());
        return ScriptedCluster.collectEvents(
                scenario.world,
                scenario.getClient(),
                listener -> LatestReader.open(scenario.getClient(), layouts, STREAM_NAME, options, listener)
                        .thenApply(reader -> reader::close));
    }
}
