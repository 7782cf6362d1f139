package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.runtime.ObjectStore;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.testkit.ExpectedFailure;
import io.tierstream.testkit.SimulatedObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs a cluster and a copy of it on one bucket. They are two worlds with the same seed, whose object stores replicate each
 * change at once. A world that does not run is a paused cluster. The deletion delay is 0.
 */
class CopiedClusterTest {
    private static final String STREAM_NAME = "fleet";
    private static final Duration INTERVAL = Duration.ofSeconds(10);
    private static final Duration STEP_DURATION = Duration.ofMillis(10);

    /** Exceeds the time after which a deletion hold expires. */
    private static final Duration OBSERVATION_TIME = Duration.ofMinutes(7);

    private static final Pattern MANIFEST_KEY = Pattern.compile("key='(manifest/[^']+)'");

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

    @Test
    void copyDeletesNoChunkWhileAnOriginalThatRestartedBesideItRuns() {
        var pair = new ClusterPair(1, INTERVAL);
        pair.runCopyUntilManifestsAreReplaced();
        restartNodes(pair.original);
        pair.runBoth(INTERVAL);
        pair.copy.truncateStream(STREAM_NAME);
        pair.runBoth(INTERVAL.multipliedBy(3));
        restartNodes(pair.copy);

        pair.runBoth(OBSERVATION_TIME);

        assertThat(fetchProblemCodes(pair.original)).contains(ProblemCode.BUCKET_DIVERGED);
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

    @Test
    void outdatedCopyOnlyDelaysTheDeletionsOfTheOriginal() {
        RestoreScenario original = createHistory(1, INTERVAL);
        RestoreScenario copy = createHistory(1, INTERVAL);
        shareBucket(original, copy);
        List<String> chunkKeys = listKeys(original, "data/");
        original.world.runFor(INTERVAL.multipliedBy(2));
        restartNodes(copy);
        copy.world.runFor(INTERVAL);
        assertThat(fetchProblemCodes(copy)).contains(ProblemCode.BUCKET_DIVERGED);
        copy.stopCluster();

        original.truncateStream(STREAM_NAME);
        original.world.runFor(OBSERVATION_TIME);

        assertThat(fetchProblemCodes(original)).isEmpty();
        assertThat(listKeys(original, ""))
                .doesNotContainAnyElementsOf(chunkKeys)
                .noneMatch(key -> key.endsWith(".hold"));
    }

    @Test
    @ExpectedFailure(bug = "copy-deletes-history-of-stopped-original", message = "the chunks of the original")
    void copyDeletesNoChunkOfAnOriginalThatIsDown() {
        var pair = new ClusterPair(1, INTERVAL);
        pair.original.stopCluster();
        pair.copy.truncateStream(STREAM_NAME);

        pair.copy.world.runFor(INTERVAL.multipliedBy(6));

        pair.checkRecovery();
    }

    /** A quiet cluster, and a copy of it that has just started. */
    private static final class ClusterPair {
        final RestoreScenario original;
        final RestoreScenario copy;
        private final ObjectStore operatorClient;
        private final List<String> chunkKeys;
        private final List<String> manifestKeys;
        private final Map<String, List<Long>> expectedHistory;

        ClusterPair(long seed, Duration interval) {
            original = createHistory(seed, interval);
            copy = createHistory(seed, interval);
            shareBucket(original, copy);
            operatorClient = getBucket(original).createClient(original.world.startProcess("operator"));
            chunkKeys = listKeys(original, "data/");
            manifestKeys = listKeys(original, "manifest/");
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
            for (long stepCount = duration.dividedBy(STEP_DURATION); stepCount > 0; stepCount--) {
                copy.world.runFor(STEP_DURATION);
                original.world.runFor(STEP_DURATION);
            }
        }

        /** Follows the procedure of docs/history.md, and requires every event in the original. */
        void checkRecovery() {
            copy.stopCluster();
            assertThat(listKeys(original, "data/"))
                    .as("the chunks of the original")
                    .containsAll(chunkKeys);
            for (int restartCount = 0; restartCount < 20; restartCount++) {
                original.stopCluster();
                original.startCluster(original.getCluster());
                original.world.runFor(INTERVAL);
                List<Problem> problems = fetchProblems(original);
                if (problems.isEmpty()) {
                    break;
                }
                problems.forEach(this::repairManifest);
            }
            assertThat(fetchProblems(original)).isEmpty();
            assertThat(RestoreScenario.groupByKey(original.readEvents(STREAM_NAME)))
                    .isEqualTo(expectedHistory);
        }

        private void repairManifest(Problem problem) {
            Matcher matcher = MANIFEST_KEY.matcher(problem.toString());
            if (!matcher.find()) {
                return;
            }
            if (problem.code() == ProblemCode.BUCKET_DIVERGED) {
                getBucket(original).removeObjects(matcher.group(1)::equals);
            } else {
                original.awaitResult(operatorClient.putObject(matcher.group(1), Unpooled.wrappedBuffer(new byte[1])));
            }
        }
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
