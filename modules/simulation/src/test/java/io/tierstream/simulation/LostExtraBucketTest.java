package io.tierstream.simulation;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.server.objectstore.BucketSet;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedProcess;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Follows the steps in "Object store" of {@code docs/operations.md} that replace a lost extra bucket. */
class LostExtraBucketTest {
    private static final String STREAM_NAME = "fleet";
    private static final int KEY_COUNT = 6;
    private static final int ROUND_COUNT = 10;
    private static final int LOST_INDEX = 2;
    private static final Pattern MISSING_KEY = Pattern.compile("lacks key='([^']+)'");

    /** Exceeds the time for which uploads avoid a bucket after a failure. */
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(40);

    private final RestoreScenario scenario = new RestoreScenario(1, Duration.ofSeconds(5), 3);
    private final SimulatedObjectStore firstBucket = scenario.getCluster().getObjectStore();
    private final SimulatedObjectStore intactBucket = new SimulatedObjectStore(scenario.world);
    private final SimulatedObjectStore lostBucket = new SimulatedObjectStore(scenario.world);
    private final ObjectStore operatorClient = lostBucket.createClient(scenario.world.startProcess("operator"));

    @BeforeEach
    void tierEventsToThreeBuckets() {
        scenario.stopCluster();
        firstBucket.removeObjects(_ -> true);
        startNewCluster("");
        scenario.createStream(STREAM_NAME, KEY_COUNT);
        tierRounds();
        assertThat(listChunkKeys()).isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "true, false"})
    void documentedStepsResumeTieringAndKeepTheEventsAfterTheLoss(boolean restartsNodes, boolean hasCompletionRecord) {
        if (!hasCompletionRecord) {
            removeCompletionRecordAndNonces();
        }
        lostBucket.removeObjects(_ -> true); // Step 1: an empty bucket is at the same URL.
        Instant lossTime = scenario.getWallTime();
        if (restartsNodes) {
            restartCluster();
        }
        for (int round = 0; round < ROUND_COUNT; round++) {
            scenario.appendEvents(STREAM_NAME);
        }
        scenario.world.runFor(OBSERVATION_TIME);
        if (restartsNodes) {
            CompletableFuture<?> flush = scenario.getAdmin().flushStream(STREAM_NAME);
            scenario.world.runUntil(flush::isDone, Duration.ofMinutes(5));
            assertThat(flush).as("a flush before the steps").isCompletedExceptionally();
        }
        assertThat(fetchProblems()).anyMatch(problem -> problem.message().contains("index=" + LOST_INDEX));
        assertThat(lostBucket.getKeys()).doesNotContain("bucket-layout");

        storeMarker();
        storeMissingObjects();
        assertThatThrownBy(() -> scenario.readEvents(STREAM_NAME))
                .as("a read before the truncation")
                .hasMessageContaining("no object has key=data/");
        scenario.awaitResult(scenario.getAdmin().truncateStream(STREAM_NAME, lossTime));
        scenario.world.runFor(OBSERVATION_TIME);
        tierRounds();

        assertThat(listChunkKeys()).as("chunks in the new bucket").isNotEmpty();
        assertThat(fetchProblems()).isEmpty();
        assertEventsAfterLossAreRead();
        restartCluster();
        assertEventsAfterLossAreRead();
        startNewCluster(scenario.fetchClusterId());
        scenario.restoreCluster();
        assertEventsAfterLossAreRead();
    }

    /** Step 2. */
    private void storeMarker() {
        String indexField = "index=" + LOST_INDEX;
        String marker = firstBucket.findObject("bucket-layout-complete") == null
                ? readText(firstBucket, "bucket-layout").replace("index=0", indexField)
                : readText(firstBucket, "bucket-layout-complete")
                        .lines()
                        .filter(line -> line.contains(indexField))
                        .findFirst()
                        .orElseThrow();
        scenario.awaitResult(operatorClient.putObject("bucket-layout", Unpooled.copiedBuffer(marker, US_ASCII)));
    }

    /** Step 3. Status names one key for each node at a time, and the test has no logs, so it asks again. */
    private void storeMissingObjects() {
        scenario.world.runFor(OBSERVATION_TIME);
        assertThat(fetchMissingKeys()).isNotEmpty();
        for (int round = 0; round < KEY_COUNT; round++) {
            fetchMissingKeys()
                    .forEach(key ->
                            scenario.awaitResult(operatorClient.putObject(key, Unpooled.wrappedBuffer(new byte[1]))));
            scenario.world.runFor(Duration.ofSeconds(10));
        }
        assertThat(fetchMissingKeys()).isEmpty();
    }

    /** Gives the buckets the markers of format version 2. */
    private void removeCompletionRecordAndNonces() {
        scenario.stopCluster();
        firstBucket.removeObjects("bucket-layout-complete"::equals);
        SimulatedProcess process = scenario.world.startProcess("converter");
        for (SimulatedObjectStore bucket : List.of(firstBucket, intactBucket, lostBucket)) {
            String marker = readText(bucket, "bucket-layout").replaceFirst(" nonce=.*", "");
            bucket.removeObjects("bucket-layout"::equals);
            scenario.awaitResult(
                    bucket.createClient(process).putObject("bucket-layout", Unpooled.copiedBuffer(marker, US_ASCII)));
        }
        restartCluster();
    }

    /** The scenario numbers its events from 0, with one for each key in each round. */
    private void assertEventsAfterLossAreRead() {
        Map<String, List<Long>> numbersByKey = RestoreScenario.groupByKey(scenario.readEvents(STREAM_NAME));
        assertThat(numbersByKey).hasSize(KEY_COUNT);
        numbersByKey.forEach((key, numbers) -> assertThat(numbers)
                .as("the events of key=%s", key)
                .isEqualTo(Stream.iterate(
                                (long) ROUND_COUNT * KEY_COUNT + key.charAt(0) - 'a', number -> number + KEY_COUNT)
                        .limit(2 * ROUND_COUNT)
                        .toList()));
    }

    private void tierRounds() {
        for (int round = 0; round < ROUND_COUNT; round++) {
            scenario.appendEvents(STREAM_NAME);
            scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        }
    }

    /** Omits the objects of one byte. */
    private List<String> listChunkKeys() {
        return lostBucket.getKeys().stream()
                .filter(key -> key.startsWith("data/") && Objects.requireNonNull(lostBucket.findObject(key)).length > 1)
                .toList();
    }

    private List<Problem> fetchProblems() {
        return scenario.awaitResult(scenario.getAdmin().getClusterStatus()).problems();
    }

    private List<String> fetchMissingKeys() {
        return fetchProblems().stream()
                .filter(problem -> problem.code() == ProblemCode.BUCKET_INCOMPLETE)
                .flatMap(problem -> MISSING_KEY.matcher(problem.message()).results())
                .map(match -> match.group(1))
                .toList();
    }

    private void restartCluster() {
        scenario.stopCluster();
        scenario.startCluster(scenario.getCluster());
        scenario.waitUntilReady();
    }

    private void startNewCluster(String restoredClusterId) {
        scenario.startNewCluster(3, restoredClusterId);
        for (SimulatedNode node : scenario.getCluster().getNodes()) {
            node.setObjectStoreFactory(this::openBuckets);
            node.restart();
        }
        scenario.waitUntilReady();
    }

    private ObjectStore openBuckets(SimulatedProcess process) {
        return new BucketSet(
                Stream.of(firstBucket, intactBucket, lostBucket)
                        .map(bucket -> bucket.createClient(process))
                        .toList(),
                scenario.world::getNanos,
                process.getProblemRegistry());
    }

    private static String readText(SimulatedObjectStore bucket, String key) {
        return new String(Objects.requireNonNull(bucket.findObject(key)), US_ASCII);
    }
}
