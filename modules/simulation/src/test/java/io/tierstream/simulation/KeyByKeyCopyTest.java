package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.store.catalog.FenceKeys;
import io.tierstream.store.catalog.ObjectKeys;
import io.tierstream.testkit.SimulatedObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster starts on a bucket that has every fence record and manifest, but lacks the chunks of one window. */
class KeyByKeyCopyTest {
    private static final int KEY_COUNT = 6;
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(20);

    private final RestoreScenario scenario = new RestoreScenario(1, Duration.ofMinutes(30), 3);
    private final SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
    private final List<String> uploadedKeys = new ArrayList<>();
    private List<String> missingKeys = List.of();

    @BeforeEach
    void tierTwoWindows() {
        scenario.createStream("early", KEY_COUNT);
        scenario.createStream("late", KEY_COUNT);
        tierEvents("early");
        bucket.setUploadObserver(uploadedKeys::add);
        tierEvents("early");
        missingKeys =
                uploadedKeys.stream().filter(key -> key.startsWith("data/")).toList();
        assertThat(missingKeys).isNotEmpty();
    }

    /** The copy can have a later chunk, whose key it had not passed yet. */
    @ParameterizedTest
    @ValueSource(strings = {"", "late", "early"})
    void copyTakesNoUploadUntilItHasTheChunks(String laterStreamName) {
        if (!laterStreamName.isEmpty()) {
            tierEvents(laterStreamName);
        }
        int expectedCount = scenario.readEvents("early").size() + KEY_COUNT;
        Runnable restoreChunks = restartWithoutChunks();

        scenario.appendEvents("early");
        scenario.world.runFor(OBSERVATION_TIME);

        assertThat(uploadedKeys).allMatch(key -> key.startsWith("owner/"));
        assertThat(fetchProblems()).anySatisfy(problem -> {
            assertThat(problem.code()).isEqualTo(ProblemCode.BUCKET_INCOMPLETE);
            assertThat(problem.message()).containsAnyOf(missingKeys.toArray(String[]::new));
        });
        restoreChunks.run();
        assertTieringResumes();
        assertThat(scenario.readEvents("early")).hasSize(expectedCount);
    }

    @Test
    void placeholdersOfTheChunksAcceptTheirLoss() {
        restartWithoutChunks();
        scenario.world.runFor(OBSERVATION_TIME);

        missingKeys.forEach(key -> scenario.putObject(bucket, key, new byte[1]));

        assertTieringResumes();
    }

    @Test
    void placeholdersOfTheLastRecordsAcceptTheLossOfAllChunks() {
        restartWithoutChunks();
        scenario.world.runFor(OBSERVATION_TIME);

        bucket.getKeys().stream()
                .filter(key -> key.startsWith(FenceKeys.PREFIX))
                .collect(Collectors.toMap(ObjectKeys::parseContainerId, Function.identity(), (_, later) -> later))
                .values()
                .forEach(key -> scenario.putObject(bucket, key, new byte[1]));

        assertTieringResumes();
    }

    @Test
    void truncatedChunksAreNotRequired() {
        scenario.truncateStream("early");
        scenario.world.runFor(OBSERVATION_TIME);

        restartWithoutChunks();

        assertTieringResumes();
    }

    private void assertTieringResumes() {
        scenario.world.runFor(OBSERVATION_TIME);
        tierEvents("late");
        assertThat(fetchProblems()).extracting(Problem::code).doesNotContain(ProblemCode.BUCKET_INCOMPLETE);
    }

    /** Returns the action that restores the chunks. */
    private Runnable restartWithoutChunks() {
        scenario.stopCluster();
        Runnable restoreChunks = bucket.removeObjects(missingKeys::contains);
        uploadedKeys.clear();
        scenario.startCluster(scenario.getCluster());
        return restoreChunks;
    }

    private void tierEvents(String streamName) {
        scenario.appendEvents(streamName);
        scenario.awaitResult(scenario.getAdmin().flushStream(streamName));
    }

    private List<Problem> fetchProblems() {
        return scenario.awaitResult(scenario.getAdmin().getClusterStatus()).problems();
    }
}
