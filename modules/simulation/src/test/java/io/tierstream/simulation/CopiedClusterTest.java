package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierstream.client.ReaderOptions;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.simulation.swarm.Choices;
import io.tierstream.store.catalog.ObjectKeys;
import io.tierstream.testkit.SimulatedObjectStore;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs a cluster and a copy of it on one bucket. They are two worlds with the same seed, whose object stores replicate each
 * change at once. A world that does not run is a paused cluster. The deletion delay is 0.
 */
class CopiedClusterTest {
    private static final String STREAM_NAME = "fleet";
    private static final Duration INTERVAL = Duration.ofSeconds(10);
    private static final Duration STEP_DURATION = Duration.ofMillis(10);

    /** Exceeds the orphan delay and several passes of orphan collection. */
    private static final Duration OBSERVATION_TIME = Duration.ofMinutes(7);

    private static final Pattern MISSING_KEY = Pattern.compile("lacks key='((manifest|fence)/[^']+)'");

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("tierstream.copySeeds", 8));
    }

    /** Both clusters append, pause, restart and lose the bucket at random. Neither truncates, so no event expires. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void eachEventOfBothHistoriesStaysInTheBucketOrAJournal(long seed) {
        Duration interval = Duration.ofSeconds(seed % 2 == 0 ? 2 : 10);
        var original = new History(createHistory(seed, interval));
        var copy = new History(createHistory(seed, interval));
        shareBucket(original.scenario, copy.scenario);
        copy.stop();
        var choices = new Choices(new SplittableRandom(seed));

        for (int step = 0; step < 12; step++) {
            History history = choices.chooseOne(List.of(original, copy));
            switch (choices.chooseInt(0, 6)) {
                case 0 -> history.stop();
                case 1 -> history.restartNode(choices);
                case 2 -> getBucket(history.scenario).setOutage(choices.chooseBoolean(0.5));
                case 3 -> history.start().world.runFor(Duration.ofSeconds(choices.chooseMagnitude(1, 60)));
                case 4 -> runBoth(original.start(), copy.start(), choices.chooseDuration(100, 5000));
                default -> history.appendEvents();
            }
        }
        Stream.of(original, copy).forEach(history -> getBucket(history.scenario).setOutage(false));
        runBoth(original.start(), copy.start(), Duration.ofSeconds(60));

        assertThat(Stream.of(original, copy).filter(history -> !history.isDiverged()))
                .as("the clusters that continue")
                .hasSizeLessThan(2);
        original.stop();
        copy.stop();
        Stream.of(original, copy).map(history -> getBucket(history.scenario)).forEach(bucket -> {
            bucket.setUploadObserver(_ -> {});
            bucket.setDeletionObserver(_ -> {});
        });
        assertThat(List.of(original.checkOwnEvents(), copy.checkOwnEvents()))
                .as("whether each history has the events from before the copy")
                .contains(true);
    }

    @Test
    void copyThatLacksOnlyATieredWindowChangesNothing() {
        RestoreScenario original = createHistory(1, Duration.ofMinutes(2));
        RestoreScenario copy = createHistory(1, Duration.ofMinutes(2));
        shareBucket(original, copy);
        List<String> manifestKeys = listKeys(original, "manifest/");
        original.appendEvents(STREAM_NAME, List.of(Bytes.ofUtf8("a")));
        original.world.runFor(Duration.ofSeconds(1));
        original.stopCluster();
        assertThat(listKeys(original, "manifest/")).isEqualTo(manifestKeys);
        List<String> keys = listKeys(original, "");

        restartNodes(copy);
        copy.world.runFor(OBSERVATION_TIME);

        assertThat(fetchProblemCodes(copy)).contains(ProblemCode.BUCKET_DIVERGED);
        assertThat(listKeys(original, "")).isEqualTo(keys);
        original.startCluster(original.getCluster());
        original.waitUntilReady();
        original.checkOperation();
        assertThat(original.readEvents(STREAM_NAME)).hasSize(13);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void bothStopIfTheCopyHasDeletedTheLastManifestsOfTheOriginal(long seed) {
        var pair = new ClusterPair(seed, INTERVAL);
        pair.runCopyUntilManifestsAreReplaced();

        pair.runBoth(INTERVAL.multipliedBy(3));

        assertThat(fetchProblemCodes(pair.original))
                .contains(ProblemCode.BUCKET_DIVERGED)
                .doesNotContain(ProblemCode.BUCKET_INCOMPLETE);
        assertThat(fetchProblemCodes(pair.copy)).contains(ProblemCode.BUCKET_DIVERGED);
        pair.checkRecovery();
    }

    /** The original cannot tell itself from an outdated copy of a cluster that has moved. */
    @Test
    void originalThatRestartsBesideItsCopyStopsAloneAndLosesNoUnexpiredEvent() {
        var pair = new ClusterPair(1, INTERVAL);
        pair.runCopyUntilManifestsAreReplaced();

        restartNodes(pair.original);
        pair.runBoth(INTERVAL.multipliedBy(4));
        restartNodes(pair.copy);
        pair.runBoth(OBSERVATION_TIME);

        assertThat(fetchProblemCodes(pair.original)).contains(ProblemCode.BUCKET_DIVERGED);
        assertThat(fetchProblemCodes(pair.copy)).isEmpty();
        assertThat(RestoreScenario.groupByKey(pair.copy.readEvents(STREAM_NAME)))
                .isEqualTo(pair.expectedHistory);
        pair.checkRecovery();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void copyDeletesNoChunkBeforeTheNextCheckOfTheOriginal(long seed) {
        var pair = new ClusterPair(seed, INTERVAL);
        pair.copy.truncateStream(STREAM_NAME);
        pair.copy.world.runFor(INTERVAL.multipliedBy(3).dividedBy(2));

        pair.runBoth(INTERVAL.multipliedBy(5));

        pair.checkRecovery();
    }

    @Test
    void originalWithALongIntervalFindsItsCopyWithinTheDefaultInterval() {
        var pair = new ClusterPair(1, Duration.ofMinutes(5));

        pair.runBoth(Duration.ofSeconds(35));

        assertThat(fetchProblemCodes(pair.original)).contains(ProblemCode.BUCKET_DIVERGED);
    }

    /** The original then equals an old snapshot, which may run for any time and so must not suspend expiry. */
    @Test
    void truncationDeletesChunksWhileADivergedClusterRuns() {
        var pair = new ClusterPair(1, INTERVAL);
        pair.runCopyUntilManifestsAreReplaced();
        restartNodes(pair.original);
        pair.runBoth(INTERVAL);

        pair.copy.truncateStream(STREAM_NAME);
        pair.runBoth(OBSERVATION_TIME);

        assertThat(fetchProblemCodes(pair.original)).contains(ProblemCode.BUCKET_DIVERGED);
        assertThat(listKeys(pair.copy, "data/")).doesNotContainAnyElementsOf(pair.chunkKeys);
    }

    @Test
    void outdatedCopyWritesNothingAndDoesNotAffectTheOriginal() {
        RestoreScenario original = createHistory(1, INTERVAL);
        RestoreScenario copy = createHistory(1, INTERVAL);
        shareBucket(original, copy);
        List<String> chunkKeys = listKeys(original, "data/");
        original.world.runFor(INTERVAL.multipliedBy(2));
        List<String> keys = listKeys(original, "");
        restartNodes(copy);
        copy.world.runFor(INTERVAL);
        assertThat(listKeys(original, "")).isEqualTo(keys);
        assertThat(fetchProblemCodes(copy)).contains(ProblemCode.BUCKET_DIVERGED);
        copy.stopCluster();

        original.truncateStream(STREAM_NAME);
        original.world.runFor(OBSERVATION_TIME);

        assertThat(fetchProblemCodes(original)).isEmpty();
        assertThat(listKeys(original, "")).doesNotContainAnyElementsOf(chunkKeys);
    }

    /** The disks and the bucket are those of a move to other machines, after which a truncation must delete its chunks. */
    @Test
    void currentCopyOfAStoppedClusterIsAMove() {
        RestoreScenario original = createHistory(1, INTERVAL);
        RestoreScenario copy = createHistory(1, INTERVAL);
        shareBucket(original, copy);
        List<String> chunkKeys = listKeys(original, "data/");
        ReaderOptions laterEvents = ReaderOptions.DEFAULT.withFromTime(original.getWallTime());
        getBucket(original).setOutage(true);
        original.appendEvents(STREAM_NAME);
        original.stopCluster();
        getBucket(original).setOutage(false);

        restartNodes(copy);
        copy.waitUntilReady();
        assertThat(copy.readEvents(STREAM_NAME)).hasSize(6);
        copy.truncateStream(STREAM_NAME);
        copy.world.runFor(INTERVAL.multipliedBy(6));
        assertThat(listKeys(copy, "")).doesNotContainAnyElementsOf(chunkKeys);

        List<String> keys = listKeys(copy, "");
        original.startCluster(original.getCluster());
        original.world.runFor(INTERVAL.multipliedBy(3));
        assertThat(fetchProblemCodes(original)).contains(ProblemCode.BUCKET_DIVERGED);
        assertThat(listKeys(copy, "")).isEqualTo(keys);

        copy.stopCluster();
        keepHistory(original);
        assertThat(original.readEvents(STREAM_NAME, laterEvents)).hasSize(6);
    }

    /** One of two clusters with a common past, and the events that it has acknowledged since. */
    private static final class History {
        final RestoreScenario scenario;
        private final ReaderOptions ownEvents;
        private int acknowledgedCount;
        private boolean running = true;

        History(RestoreScenario scenario) {
            this.scenario = scenario;
            this.ownEvents = ReaderOptions.DEFAULT.withFromTime(scenario.getWallTime());
        }

        RestoreScenario start() {
            if (!running) {
                running = true;
                scenario.startCluster(scenario.getCluster());
            }
            return scenario;
        }

        void stop() {
            running = false;
            scenario.stopCluster();
        }

        void restartNode(Choices choices) {
            choices.chooseOne(start().getCluster().getNodes()).restart();
        }

        boolean isDiverged() {
            return listLocalProblems(scenario).anyMatch(problem -> problem.code() == ProblemCode.BUCKET_DIVERGED);
        }

        void appendEvents() {
            try {
                start().appendEvents(STREAM_NAME);
                acknowledgedCount += 6;
            } catch (AssertionError | CompletionException timeout) {
                assertThat(isDiverged())
                        .as("a divergence that explains %s", timeout)
                        .isTrue();
            }
        }

        /** Requires this history's own events, and returns whether it also has the common ones, which the other may have compacted. */
        boolean checkOwnEvents() {
            keepHistory(scenario);
            int ownCount = scenario.readEvents(STREAM_NAME, ownEvents).size();
            assertThat(ownCount).isGreaterThanOrEqualTo(acknowledgedCount);
            try {
                return scenario.readEvents(STREAM_NAME).size() == 6 + ownCount;
            } catch (AssertionError | RuntimeException missingObject) {
                return false;
            }
        }
    }

    /** A quiet cluster, and a copy of it that has just started. */
    private static final class ClusterPair {
        final RestoreScenario original;
        final RestoreScenario copy;
        private final List<String> chunkKeys;

        /** The last one of each container. Only orphan collection finds an earlier owner's other manifests. */
        private final Collection<String> manifestKeys;

        private final Map<String, List<Long>> expectedHistory;

        ClusterPair(long seed, Duration interval) {
            original = createHistory(seed, interval);
            copy = createHistory(seed, interval);
            shareBucket(original, copy);
            chunkKeys = listKeys(original, "data/");
            manifestKeys = listKeys(original, "manifest/").stream()
                    .collect(Collectors.toMap(ObjectKeys::parseContainerId, key -> key, (_, later) -> later))
                    .values();
            restartNodes(copy);
            copy.waitUntilReady();
            expectedHistory = RestoreScenario.groupByKey(copy.readEvents(STREAM_NAME));
        }

        void runCopyUntilManifestsAreReplaced() {
            copy.world.runUntil(
                    () -> manifestKeys.stream().allMatch(key -> getBucket(copy).findObject(key) == null),
                    INTERVAL.multipliedBy(2));
        }

        void runBoth(Duration duration) {
            CopiedClusterTest.runBoth(original, copy, duration);
        }

        /** Follows the procedure of docs/history.md, and requires every event in the original. */
        void checkRecovery() {
            copy.stopCluster();
            assertThat(listKeys(original, "data/"))
                    .as("the chunks of the original")
                    .containsAll(chunkKeys);
            keepHistory(original);
            assertThat(fetchProblems(original)).isEmpty();
            assertThat(RestoreScenario.groupByKey(original.readEvents(STREAM_NAME)))
                    .isEqualTo(expectedHistory);
        }
    }

    private static void runBoth(RestoreScenario original, RestoreScenario copy, Duration duration) {
        for (long stepCount = duration.dividedBy(STEP_DURATION); stepCount > 0; stepCount--) {
            copy.world.runFor(STEP_DURATION);
            original.world.runFor(STEP_DURATION);
        }
    }

    /** Follows the procedure of docs/history.md, which lets the history of {@code scenario} continue. */
    private static void keepHistory(RestoreScenario scenario) {
        scenario.stopCluster();
        getBucket(scenario).removeObjects(key -> key.startsWith("fence/") || key.startsWith("manifest/"));
        scenario.startCluster(scenario.getCluster());
        ObjectStore operator = getBucket(scenario).createClient(scenario.world.startProcess("operator"));
        for (int count = 0; count < 20; count++) {
            scenario.world.runFor(Duration.ofSeconds(1));
            listLocalProblems(scenario)
                    .map(problem -> MISSING_KEY.matcher(problem.message()))
                    .filter(Matcher::find)
                    .map(matcher -> matcher.group(1))
                    .filter(key -> getBucket(scenario).findObject(key) == null)
                    .forEach(key -> scenario.awaitResult(operator.putObject(key, Unpooled.wrappedBuffer(new byte[1]))));
        }
    }

    private static Stream<Problem> listLocalProblems(RestoreScenario scenario) {
        return scenario.getCluster().getNodes().stream()
                .flatMap(node -> node.getProcess().getProblemRegistry().listProblems(node.getNodeId()).stream());
    }

    /** Returns after the compaction, so that the cluster needs every chunk in its bucket. */
    private static RestoreScenario createHistory(long seed, Duration interval) {
        var scenario = new RestoreScenario(seed, interval, 3);
        scenario.createStream(STREAM_NAME, 6);
        scenario.appendEvents(STREAM_NAME);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        scenario.world.runFor(interval.multipliedBy(4));
        return scenario;
    }

    /** Also makes the later random ids of {@code copy} differ from those of {@code original}. */
    private static void shareBucket(RestoreScenario original, RestoreScenario copy) {
        assertThat(listKeys(copy, "")).isEqualTo(listKeys(original, ""));
        replicateChanges(getBucket(original), getBucket(copy));
        replicateChanges(getBucket(copy), getBucket(original));
        var _ = copy.world.createRandom();
    }

    private static void replicateChanges(SimulatedObjectStore source, SimulatedObjectStore target) {
        source.setUploadObserver(_ -> target.copyObjects(source));
        source.setDeletionObserver(key -> target.removeObjects(key::equals));
    }

    private static void restartNodes(RestoreScenario scenario) {
        scenario.getCluster().getNodes().forEach(SimulatedNode::restart);
    }

    private static SimulatedObjectStore getBucket(RestoreScenario scenario) {
        return scenario.getCluster().getObjectStore();
    }

    private static List<String> listKeys(RestoreScenario scenario, String prefix) {
        return getBucket(scenario).getKeys().stream()
                .filter(key -> key.startsWith(prefix))
                .toList();
    }

    private static List<Problem> fetchProblems(RestoreScenario scenario) {
        return scenario.awaitResult(scenario.getAdmin().getClusterStatus()).problems();
    }

    private static List<ProblemCode> fetchProblemCodes(RestoreScenario scenario) {
        return fetchProblems(scenario).stream().map(Problem::code).toList();
    }
}
