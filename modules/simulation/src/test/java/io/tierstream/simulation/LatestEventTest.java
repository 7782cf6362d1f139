package io.tierstream.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.client.Event;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.latest.LatestReader;
import io.tierstream.client.partition.LayoutCache;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.RestoreMessage;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.runtime.Completions;
import io.tierstream.simulation.history.BucketChecker;
import io.tierstream.simulation.swarm.Choices;
import io.tierstream.simulation.swarm.Coverage;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.store.index.IndexEntry;
import io.tierstream.testkit.ExpectedFailure;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares lookups of the latest events with a scan of the stream. */
class LatestEventTest {
    private static final String STREAM_NAME = "fleet";
    private static final List<Bytes> KEYS =
            Stream.of("a", "b", "c", "d", "e", "f").map(Bytes::ofUtf8).toList();

    /** As in docs/latest.md. */
    private static final int MAX_INDEXED_KEY_COUNT = 1_000_000;

    private RestoreScenario scenario = new RestoreScenario(1, Duration.ofSeconds(1), 3);
    private LayoutCache layouts = new LayoutCache(scenario.getClient());

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void matchesAScanThroughScalingTruncationsRestartsAndRestores(int seed) {
        // With a long interval, the manifests differ in age, and a restore discards segments.
        scenario = new RestoreScenario(seed, Duration.ofSeconds(seed % 2 == 0 ? 1 : 30), 4);
        layouts = new LayoutCache(scenario.getClient());
        Choices choices = scenario.choices;
        scenario.createStream(STREAM_NAME, 3);
        flushStream();
        for (int step = 1; step <= 40; step++) {
            scenario.appendEvents(STREAM_NAME, choices.chooseSubset(KEYS, 0.3));
            switch (choices.chooseInt(0, 9)) {
                case 0, 1, 2, 3 -> scenario.scaleStream(STREAM_NAME);
                case 4 -> scenario.world.runFor(Duration.ofSeconds(3));
                case 5 -> scenario.awaitResult(scenario.getAdmin().truncateStream(STREAM_NAME, scenario.getWallTime()));
                case 6 -> restartCluster();
                default -> scenario.world.runFor(Duration.ofMillis(400));
            }
            if (step > 5) {
                assertLookupsMatchScan();
            }
            if (step % 20 == 0) {
                restoreFromManifestsOfDifferentAges();
                assertLookupsMatchScan();
            }
        }
    }

    @Test
    void returnsTheEventThatADiscardedSegmentHadSuperseded() {
        scenario = new RestoreScenario(1, Duration.ofSeconds(30), 4);
        layouts = new LayoutCache(scenario.getClient());
        scenario.createStream(STREAM_NAME, 6);
        scenario.appendEvents(STREAM_NAME);
        flushStream();
        for (int epoch = 0; epoch < 6; epoch++) {
            scenario.scaleStream(STREAM_NAME);
            scenario.appendEvents(STREAM_NAME);
        }
        scenario.world.runFor(Duration.ofSeconds(1));
        assertLookupsMatchScan(); // Indexes the keys of all segments.

        restoreFromManifestsOfDifferentAges();

        Layout layout = scenario.awaitResult(scenario.getAdmin().getLayout(STREAM_NAME));
        var request = new RestoreMessage.GetDiscardedSegments(layout.stream().streamId());
        assertThat(scenario.awaitResult(scenario.getClient()
                                .callContainer(layout.homeContainerId(), request, RestoreMessage.SegmentIds.class))
                        .segmentIds())
                .isNotEmpty();
        assertLookupsMatchScan();
    }

    @Test
    void findsASilentKeyAfterARestartWithoutReadingTheLaterChunks() {
        long intervalNanos = Duration.ofSeconds(1).toNanos();
        CatalogConfig withoutCompaction = CatalogConfig.create(intervalNanos, 0, intervalNanos, 0);
        scenario = new RestoreScenario(1, StoreConfig.createDefault(64 << 20).withCatalog(withoutCompaction), 3);
        layouts = new LayoutCache(scenario.getClient());
        scenario.createStream(STREAM_NAME, 6);
        scenario.appendEvents(STREAM_NAME);
        flushStream();
        assertLookupsMatchScan();
        restartCluster(); // The new owners continue the index without another lookup.
        Event expected = scenario.readEvents(STREAM_NAME, ReaderOptions.DEFAULT.withKey(KEYS.getFirst()))
                .getFirst();
        Set<String> firstKeys =
                Set.copyOf(scenario.getCluster().getObjectStore().getKeys());
        for (int count = 0; count < 20; count++) {
            scenario.appendEvents(STREAM_NAME, KEYS.subList(1, 6));
            scenario.scaleStream(STREAM_NAME);
            flushStream();
        }
        scenario.world.runFor(Duration.ofSeconds(10));
        restartCluster();
        var _ = scenario.getCluster()
                .getObjectStore()
                .removeObjects(key -> key.startsWith("data/") && !firstKeys.contains(key));

        assertThat(findEvent(KEYS.getFirst()).map(LatestEventTest::describeEvent))
                .contains(describeEvent(expected));
    }

    @Test
    void failsRatherThanReturnsAnOlderEventIfAChunkIsMissing() {
        scenario.createStream(STREAM_NAME, 1);
        scenario.appendEvents(STREAM_NAME);
        flushStream();
        var _ = scenario.getCluster().getObjectStore().removeObjects(key -> key.startsWith("data/"));

        assertThatThrownBy(() -> findEvent(KEYS.getFirst()))
                .matches(error -> Completions.hasCode(error, ErrorCode.OBJECT_NOT_FOUND));
    }

    @Test
    void findsAnUntieredEventDuringAnOutageOfTheObjectStore() {
        scenario.createStream(STREAM_NAME, 3);
        scenario.appendEvents(STREAM_NAME);
        flushStream();
        scenario.setObjectStoreOutage(true);
        scenario.appendEvents(STREAM_NAME);

        assertThat(findEvent(KEYS.getFirst()).orElseThrow().value()).asString().isEqualTo("6");
    }

    @Test
    void pagesThroughMoreKeysThanFitInMemory() {
        StoreConfig config = StoreConfig.createDefault(1 << 20)
                .withWindow(64 << 10, Duration.ofSeconds(30).toNanos());
        scenario = new RestoreScenario(1, config, 3);
        layouts = new LayoutCache(scenario.getClient());
        scenario.createStream(STREAM_NAME, 3);
        List<Bytes> keys = IntStream.range(0, 5000)
                .mapToObj(index -> Bytes.ofUtf8("%c%d".formatted('a' + index % 6, index)))
                .toList();
        scenario.appendEvents(STREAM_NAME, keys);
        scenario.scaleStream(STREAM_NAME);
        scenario.appendEvents(STREAM_NAME, scenario.choices.chooseSubset(keys, 0.5));

        assertLookupsMatchScan();
        for (Bytes key : scenario.choices.chooseSubset(keys, 0.01)) {
            assertThat(findEvent(key)).isPresent();
        }
    }

    @Test
    void answersUpToTheLimitOfIndexedKeysAndFailsBeyondItUntilTheyExpire() {
        scenario = new RestoreScenario(1, StoreConfig.createDefault(256 << 20), 3);
        layouts = new LayoutCache(scenario.getClient());
        // The segment never splits, so one container has all keys.
        var config = new StreamConfig(Routing.ORDERED, 1_000_000_000, 0, Priority.NORMAL);
        scenario.awaitResult(scenario.getAdmin().createStream(STREAM_NAME, config, List.of()));
        for (int first = 0; first < MAX_INDEXED_KEY_COUNT; first += 100_000) {
            appendAndFlush(IntStream.range(first, first + 100_000)); // Each value is the count of earlier events.
        }
        assertThat(findValue(0)).contains(0);
        assertThat(findValue(MAX_INDEXED_KEY_COUNT - 1)).contains(MAX_INDEXED_KEY_COUNT - 1);

        appendAndFlush(IntStream.of(1));
        restartCluster(); // Empties the table of recent events.
        assertThat(findValue(1)).as("an update at the limit").contains(MAX_INDEXED_KEY_COUNT);
        assertThat(findValue(MAX_INDEXED_KEY_COUNT)).isEmpty();

        appendAndFlush(IntStream.of(MAX_INDEXED_KEY_COUNT));
        restartCluster();
        assertThat(findValue(0)).as("after the update that exceeds the limit").contains(0);
        Instant startTime = scenario.getWallTime();
        scenario.world.runFor(Duration.ofSeconds(1));
        appendAndFlush(IntStream.of(2, MAX_INDEXED_KEY_COUNT + 1));
        restartCluster();
        for (int keyIndex : List.of(0, 2, MAX_INDEXED_KEY_COUNT + 1)) {
            assertThatThrownBy(() -> findValue(keyIndex))
                    .matches(error -> Completions.hasCode(error, ErrorCode.INVALID_ARGUMENT))
                    .hasMessageContainingAll("keyCount=1000001", "limited to 1000000");
        }
        assertThatThrownBy(this::readLatestEvents)
                .matches(error -> Completions.hasCode(error, ErrorCode.INVALID_ARGUMENT));
        scenario.appendEvents(STREAM_NAME, List.of(createKey(3)));
        assertThat(findValue(3)).as("an untiered event").contains(MAX_INDEXED_KEY_COUNT + 4);

        scenario.awaitResult(scenario.getAdmin().truncateStream(STREAM_NAME, startTime));
        assertThat(findValue(0)).isEmpty();
        assertThat(findValue(2)).contains(MAX_INDEXED_KEY_COUNT + 2);
        assertLookupsMatchScan();
    }

    @Test
    @ExpectedFailure(bug = "latest-refuses-many-keys", message = "limited to 1000000")
    void answersBeyondTheLimitOfIndexedKeys() {
        scenario = new RestoreScenario(1, StoreConfig.createDefault(256 << 20), 3);
        var config = new StreamConfig(Routing.ORDERED, 1_000_000_000, 0, Priority.NORMAL);
        scenario.awaitResult(scenario.getAdmin().createStream(STREAM_NAME, config, List.of()));
        for (int first = 0; first <= MAX_INDEXED_KEY_COUNT; first += 100_000) {
            appendAndFlush(IntStream.range(first, first + 100_000));
        }
        restartCluster();
        assertThat(findValue(0)).contains(0);

        appendAndFlush(IntStream.of(1));
        restartCluster();

        assertThat(findValue(0)).contains(0);
    }

    /** The key has an event in the newest chunk, so the lookup needs no older one. */
    @Test
    @ExpectedFailure(bug = "first-lookup-awaits-whole-history", message = "the first lookup")
    void firstLookupDoesNotAwaitTheOldestChunk() {
        long intervalNanos = Duration.ofSeconds(1).toNanos();
        CatalogConfig withoutCompaction = CatalogConfig.create(intervalNanos, 0, intervalNanos, 0);
        scenario = new RestoreScenario(1, StoreConfig.createDefault(64 << 20).withCatalog(withoutCompaction), 3);
        scenario.createStream(STREAM_NAME, 1);
        appendAndFlush(IntStream.of(0));
        Set<String> oldKeys = Set.copyOf(scenario.getCluster().getObjectStore().getKeys());
        appendAndFlush(IntStream.of(0));
        scenario.world.runFor(Duration.ofSeconds(10));
        restartCluster();
        long historyReadNanos = Duration.ofMinutes(5).toNanos(); // Stands for the reads of a long history.
        scenario.getCluster()
                .getObjectStore()
                .setReadDelay(key -> key.startsWith("data/") && oldKeys.contains(key) ? historyReadNanos : 0);

        var lookup = LatestReader.findEvent(scenario.getClient(), layouts, STREAM_NAME, createKey(0));
        scenario.world.runFor(Duration.ofSeconds(30));

        assertThat(lookup).as("the first lookup").isCompletedWithValueMatching(Optional::isPresent);
    }

    @Test
    void findsAKeyOfAPartitionedStream() {
        StreamConfig config = StreamConfig.DEFAULT.withPartitions(4);
        scenario.awaitResult(scenario.getAdmin().createStream(STREAM_NAME, config, List.of()));
        scenario.appendEvents(STREAM_NAME);
        flushStream();
        scenario.appendEvents(STREAM_NAME, KEYS.subList(0, 3));

        assertLookupsMatchScan();
    }

    @Test
    void followsANameToItsNewStreamAndRemovesTheIndexOfTheDeletedOne() {
        scenario.createStream(STREAM_NAME, 3);
        scenario.appendEvents(STREAM_NAME, List.of(Bytes.ofUtf8("deleted-key")));
        flushStream();
        assertLookupsMatchScan();
        assertThat(containsInIndex("deleted-key")).isTrue();

        scenario.awaitResult(scenario.getAdmin().deleteStream(STREAM_NAME));
        assertThatThrownBy(() -> findEvent(KEYS.getFirst()))
                .matches(error -> Completions.hasCode(error, ErrorCode.STREAM_NOT_FOUND));
        scenario.createStream(STREAM_NAME, 2);
        scenario.appendEvents(STREAM_NAME, KEYS.subList(0, 2));
        assertLookupsMatchScan();

        scenario.checkOperation();
        assertThat(containsInIndex("deleted-key")).isFalse();
    }

    private boolean containsInIndex(String key) {
        scenario.world.runFor(Duration.ofSeconds(10));
        return new BucketChecker(scenario.world, scenario.getCluster().getObjectStore(), new Coverage())
                .listTreeEntries().stream()
                        .anyMatch(entry -> entry instanceof IndexEntry.LatestKey found
                                && found.key().equals(Bytes.ofUtf8(key)));
    }

    private void assertLookupsMatchScan() {
        Map<Bytes, String> expected = new TreeMap<>();
        scenario.readEvents(STREAM_NAME)
                .forEach(event -> expected.put(Bytes.wrap(Objects.requireNonNull(event.key())), describeEvent(event)));
        for (Bytes key : KEYS) {
            assertThat(findEvent(key).map(LatestEventTest::describeEvent))
                    .isEqualTo(Optional.ofNullable(expected.get(key)));
        }
        assertThat(readLatestEvents().stream()
                        .map(LatestEventTest::describeEvent)
                        .toList())
                .isEqualTo(List.copyOf(expected.values()));
    }

    private List<Event> readLatestEvents() {
        return ScriptedCluster.collectEvents(
                scenario.world,
                scenario.getClient(),
                listener -> LatestReader.open(
                                scenario.getClient(), layouts, STREAM_NAME, ReaderOptions.DEFAULT, listener)
                        .thenApply(reader -> reader::close));
    }

    private void appendAndFlush(IntStream keyIndexes) {
        scenario.appendEvents(
                STREAM_NAME, keyIndexes.mapToObj(LatestEventTest::createKey).toList());
        flushStream();
    }

    private static Bytes createKey(int keyIndex) {
        return Bytes.ofUtf8(Integer.toString(10_000_000 + keyIndex));
    }

    private Optional<Integer> findValue(int keyIndex) {
        return findEvent(createKey(keyIndex))
                .map(event -> Integer.valueOf(new String(Objects.requireNonNull(event.value()), UTF_8)));
    }

    private Optional<Event> findEvent(Bytes key) {
        return scenario.awaitResult(LatestReader.findEvent(scenario.getClient(), layouts, STREAM_NAME, key));
    }

    private void flushStream() {
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
    }

    private void restartCluster() {
        scenario.stopCluster();
        scenario.startCluster(scenario.getCluster());
        scenario.waitUntilReady();
        layouts = new LayoutCache(scenario.getClient());
    }

    private void restoreFromManifestsOfDifferentAges() {
        Layout layout = scenario.awaitResult(scenario.getAdmin().getLayout(STREAM_NAME));
        scenario.flushContainer(layout.stream().streamId(), layout.homeContainerId());
        scenario.replaceCluster(4);
        scenario.restoreCluster();
        layouts = new LayoutCache(scenario.getClient());
    }

    private static String describeEvent(Event event) {
        return "%s=%s at %d:%d"
                .formatted(
                        Bytes.wrap(Objects.requireNonNull(event.key())),
                        Bytes.wrap(Objects.requireNonNull(event.value())),
                        event.segmentId(),
                        event.offset());
    }
}
