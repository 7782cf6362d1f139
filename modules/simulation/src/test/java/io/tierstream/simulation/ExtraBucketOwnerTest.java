package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.server.objectstore.BucketSet;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.testkit.SimulatedObjectStore;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restore from a copy of the first bucket must not share an extra bucket with the original cluster. */
class ExtraBucketOwnerTest {
    private static final String STREAM_NAME = "fleet";
    private static final String CLAIM_PREFIX = "claim/bucket-1/";
    private static final int WINDOW_COUNT = 10;
    private static final int EVENT_COUNT = 6 * WINDOW_COUNT;
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(20);

    private final RestoreScenario scenario = new RestoreScenario(1, Duration.ofSeconds(1), 3);
    private final SimulatedObjectStore first = new SimulatedObjectStore(scenario.world);
    private final SimulatedObjectStore extra = new SimulatedObjectStore(scenario.world);
    private SimulatedCluster original = scenario.getCluster();
    private String originalId = "";

    @BeforeEach
    void startOriginalCluster() {
        startCluster(first, "first", extra, "extra");
        original = scenario.getCluster();
        originalId = scenario.fetchClusterId();
        scenario.createStream(STREAM_NAME, 1);
        tierWindows();
        scenario.world.runFor(OBSERVATION_TIME);
        tierWindows();
        scenario.stopCluster();
        assertThat(extra.getKeys()).anyMatch(key -> key.startsWith("data/"));
    }

    @Test
    void restoreFromACopyOfOnlyTheFirstBucketChangesNothing() {
        SimulatedObjectStore firstCopy = copyBucket(first);
        List<String> extraKeys = extra.getKeys();
        startCluster(firstCopy, "first-copy", extra, "extra");

        assertThatThrownBy(scenario::restoreCluster)
                .hasMessageContainingAll(originalId, "object-store.extra-buckets", CLAIM_PREFIX);

        scenario.world.runFor(OBSERVATION_TIME);
        assertThat(extra.getKeys()).isEqualTo(extraKeys);
        assertThat(firstCopy.getKeys()).isEqualTo(first.getKeys());
    }

    @Test
    void restoreFromCopiesOfAllBucketsSucceeds() {
        startCluster(copyBucket(first), "first-copy", copyBucket(extra), "extra-copy");

        checkRestore();
    }

    @Test
    void restoreFromTheOriginalBucketsSucceeds() {
        startCluster(first, "first", extra, "extra");

        checkRestore();
    }

    @Test
    void restoreFromACopyOfTheFirstBucketSucceedsAfterTheClaimWasDeleted() {
        extra.removeObjects(key -> key.startsWith(CLAIM_PREFIX));
        startCluster(copyBucket(first), "first-copy", extra, "extra");

        checkRestore();
    }

    /** A fence record of the restored cluster would stop the original too, but an idle cluster need not store any. */
    @Test
    void restoreFromACopyAtTheSameLocationFencesTheOriginal() {
        SimulatedObjectStore extraCopy = copyBucket(extra);
        startCluster(copyBucket(first), "first", extra, "extra");
        scenario.restoreCluster();
        String restoredId = scenario.fetchClusterId();
        scenario.world.runFor(Duration.ofSeconds(6));
        scenario.stopCluster();
        extra.removeObjects(key -> !key.startsWith(CLAIM_PREFIX));
        extra.copyObjects(extraCopy);
        List<String> extraKeys = extra.getKeys();

        scenario.startCluster(original);
        scenario.waitUntilReady();
        scenario.world.runFor(OBSERVATION_TIME);
        tierWindows();
        scenario.deleteStream(STREAM_NAME);
        scenario.world.runFor(OBSERVATION_TIME);

        assertThat(extra.getKeys()).isEqualTo(extraKeys);
        assertThat(original.getNodes()
                        .getFirst()
                        .getProcess()
                        .getProblemRegistry()
                        .listProblems(1))
                .filteredOn(problem -> problem.code() == ProblemCode.OBJECT_STORE_FAILING)
                .map(Problem::message)
                .anyMatch(message -> message.contains(restoredId));
    }

    private void checkRestore() {
        scenario.restoreCluster();
        assertThat(scenario.readEvents(STREAM_NAME)).hasSize(2 * EVENT_COUNT);
        tierWindows();
        scenario.world.runFor(OBSERVATION_TIME);
        assertThat(scenario.readEvents(STREAM_NAME)).hasSize(3 * EVENT_COUNT);
        assertThat(scenario.getCluster().getNodes())
                .flatMap(node -> node.getProcess().getProblemRegistry().listProblems(node.getNodeId()))
                .isEmpty();
    }

    private void tierWindows() {
        for (int count = 0; count < WINDOW_COUNT; count++) {
            scenario.appendEvents(STREAM_NAME);
            scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        }
    }

    private SimulatedObjectStore copyBucket(SimulatedObjectStore bucket) {
        var copy = new SimulatedObjectStore(scenario.world);
        copy.copyObjects(bucket);
        return copy;
    }

    private void startCluster(
            SimulatedObjectStore firstBucket,
            String firstLocation,
            SimulatedObjectStore extraBucket,
            String extraLocation) {
        scenario.stopCluster();
        var cluster = new SimulatedCluster(scenario.world, original.getConfig(), firstBucket, originalId);
        cluster.getNodes().forEach(node -> node.getProcess().losePower());
        cluster.getNodes()
                .forEach(node -> node.setObjectStoreFactory(process -> new BucketSet(
                        List.of(firstBucket.createClient(process), extraBucket.createClient(process)),
                        List.of(firstLocation, extraLocation),
                        scenario.world::getNanos,
                        process.getProblemRegistry())));
        scenario.startCluster(cluster);
        scenario.waitUntilReady();
    }
}
