package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.server.objectstore.BucketSet;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.store.catalog.ObjectKeys;
import io.tierstream.testkit.Latency;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster with two buckets tells an old copy of the extra one from the real one. */
class ExtraBucketSafetyTest {
    private static final String STREAM_NAME = "fleet";
    private static final String RECORD_PREFIX = "fence/bucket-1/";
    private static final Duration SHORT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration LONG_INTERVAL = Duration.ofMinutes(30);
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(40);

    @ParameterizedTest
    @ValueSource(strings = {"none", "restart", "move", "restore"})
    void uploadToAnOldCopyDoesNotCount(String ownerChange) {
        var fixture = new Fixture(1, LONG_INTERVAL);
        fixture.tierExtraChunk();
        SimulatedObjectStore oldCopy = fixture.copyExtraBucket();
        fixture.tierExtraChunk();
        fixture.changeOwner(ownerChange);

        assertThat(fixture.checkCopyLosesNothing(oldCopy)).anyMatch(message -> message.contains(RECORD_PREFIX));
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "restart", "restore"})
    void oldCopyIsFoundAfterTheLastChunkWasDeleted(String ownerChange) {
        var fixture = new Fixture(1, SHORT_INTERVAL);
        SimulatedObjectStore oldCopy = fixture.copyExtraBucket();
        fixture.tierUntilStored("compacted");
        String lastKey = fixture.tierExtraChunk();
        fixture.scenario.world.runUntil(() -> fixture.extra.findObject(lastKey) == null, OBSERVATION_TIME);
        assertThat(fixture.extra.getKeys()).anyMatch(key -> key.contains("compacted"));
        fixture.changeOwner(ownerChange);

        assertThat(fixture.checkCopyLosesNothing(oldCopy)).anyMatch(message -> message.contains(RECORD_PREFIX));
    }

    @Test
    void uploadToACopyThatLacksOnlyAChunkOfAnotherContainerDoesNotCount() {
        var fixture = new Fixture(1, LONG_INTERVAL);
        RestoreScenario scenario = fixture.scenario;
        String ownKey = fixture.tierExtraChunk();
        SimulatedObjectStore oldCopy = fixture.copyExtraBucket();
        scenario.createStream("other", 1);
        for (int count = 0; count < 30 && fixture.uploadedKeys.getLast().equals(ownKey); count++) {
            scenario.appendEvents("other");
            scenario.awaitResult(scenario.getAdmin().flushStream("other"));
        }
        assertThat(ObjectKeys.parseContainerId(fixture.uploadedKeys.getLast()))
                .isNotEqualTo(ObjectKeys.parseContainerId(ownKey));

        scenario.world.runFor(Duration.ofSeconds(1));

        assertThat(fixture.checkCopyLosesNothing(oldCopy)).isNotEmpty();
    }

    /** The log has only the start of a record's upload, which can have taken any time. */
    @Test
    void restartedClusterRequiresTheLastRecordOfEveryContainer() {
        var fixture = new Fixture(1, LONG_INTERVAL);
        RestoreScenario scenario = fixture.scenario;
        scenario.createStream("other", 1);
        for (int count = 0; count < 30 && fixture.uploadedKeys.isEmpty(); count++) {
            scenario.appendEvents("other");
            scenario.awaitResult(scenario.getAdmin().flushStream("other"));
        }
        String otherKey = fixture.recordKeys.getLast();
        scenario.world.runFor(Duration.ofSeconds(5));
        assertThat(ObjectKeys.parseContainerId(fixture.tierExtraChunk()))
                .isNotEqualTo(ObjectKeys.parseContainerId(otherKey));
        SimulatedObjectStore oldCopy = fixture.copyExtraBucket();
        oldCopy.removeObjects(otherKey::equals);

        scenario.stopCluster();
        scenario.startCluster(scenario.getCluster());

        assertThat(fixture.checkCopyLosesNothing(oldCopy)).anyMatch(message -> message.contains(otherKey));
    }

    @Test
    void copyThatLacksOnlyACompactedChunkKeepsItsSources() {
        var fixture = new Fixture(1, SHORT_INTERVAL);
        var oldCopy = new SimulatedObjectStore(fixture.scenario.world);
        fixture.extra.setUploadRefusal(_ -> {
            oldCopy.copyObjects(fixture.extra);
            return false;
        });
        fixture.tierUntilStored("compacted");
        fixture.extra.setUploadRefusal(_ -> false);
        fixture.changeOwner("restart");

        assertThat(fixture.checkCopyLosesNothing(oldCopy)).anyMatch(message -> message.contains(RECORD_PREFIX));
    }

    @ParameterizedTest
    @MethodSource("io.tierstream.simulation.BucketSafetyTest#listSeeds")
    void realBucketIsNeverTakenForACopy(long seed) {
        var fixture = new Fixture(seed, SHORT_INTERVAL);
        RestoreScenario scenario = fixture.scenario;
        fixture.extra.setLostReplyProbability(0.05);
        fixture.extra.setLateWriteProbability(0.05);
        for (int step = 0; step < 25; step++) {
            scenario.appendEvents(STREAM_NAME);
            switch (scenario.choices.chooseInt(0, 8)) {
                case 0 -> scenario.truncateStream(STREAM_NAME);
                case 1 -> scenario.scaleStream(STREAM_NAME);
                case 2 -> fixture.changeOwner(scenario.choices.chooseOne(List.of("restart", "move", "restore")));
                default -> {}
            }
            for (int count = scenario.choices.chooseMagnitude(1, 100); count > 0; count--) {
                scenario.world.runFor(Duration.ofMillis(200));
                assertThat(fixture.listMissingObjects()).isEmpty();
            }
        }
        scenario.deleteStream(STREAM_NAME);
        scenario.world.runFor(OBSERVATION_TIME.multipliedBy(3));

        assertThat(fixture.listMissingObjects()).isEmpty();
        assertThat(fixture.extra.getKeys()).noneMatch(key -> key.startsWith("data/"));
        assertThat(fixture.extra.getKeys().stream()
                        .filter(key -> key.startsWith(RECORD_PREFIX))
                        .collect(Collectors.groupingBy(ObjectKeys::parseContainerId, Collectors.counting())))
                .as("the fence records of each container")
                .isNotEmpty()
                .allSatisfy((_, count) -> assertThat(count).isLessThan(10));
    }

    @Test
    void restoreRightAfterTheDeletionOfTheLastChunkDoesNotRequireIt() {
        var fixture = new Fixture(1, Duration.ofSeconds(5));
        RestoreScenario scenario = fixture.scenario;
        String clusterId = scenario.fetchClusterId();
        String lastKey = fixture.tierExtraChunk();
        fixture.extra.setUploadRefusal(_ -> true);
        scenario.truncateStream(STREAM_NAME);
        scenario.world.runFor(OBSERVATION_TIME);
        fixture.extra.setUploadRefusal(_ -> false);
        scenario.world.runUntil(() -> fixture.extra.findObject(lastKey) == null, OBSERVATION_TIME);

        fixture.restoreCluster(clusterId);
        scenario.world.runFor(OBSERVATION_TIME);

        assertThat(fixture.listMissingObjects()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"outage", "hang", "empty last record"})
    void uploadsAvoidABucketThatCannotBeChecked(String fault) {
        var fixture = new Fixture(1, LONG_INTERVAL);
        fixture.tierExtraChunk();
        String lastKey = fixture.recordKeys.getLast();
        switch (fault) {
            case "outage" -> fixture.extra.setOutage(true);
            case "hang" -> fixture.extra.setLatency(Latency.between(Duration.ofMinutes(10), Duration.ofMinutes(11)));
            default -> fixture.putExtraObject(lastKey, 0);
        }

        fixture.tierWindows(10);

        assertThat(fixture.listMissingObjects()).isEmpty();
    }

    @Test
    void bucketIsUsedAgainOnceAnOperatorHasReplacedItsLostObject() {
        var fixture = new Fixture(1, LONG_INTERVAL);
        fixture.tierExtraChunk();
        String lastKey = fixture.recordKeys.getLast();
        fixture.extra.removeObjects(lastKey::equals);
        fixture.tierWindows(10);
        assertThat(fixture.listMissingObjects()).isNotEmpty();

        fixture.putExtraObject(lastKey, 1);
        fixture.scenario.world.runFor(OBSERVATION_TIME);
        fixture.tierExtraChunk();

        assertThat(fixture.listMissingObjects()).isEmpty();
    }

    /** A cluster with one stream of one segment. */
    private static final class Fixture {
        final RestoreScenario scenario;
        final SimulatedObjectStore extra;
        private final List<String> uploadedKeys = new ArrayList<>();
        private final List<String> recordKeys = new ArrayList<>();
        private int eventCount;

        Fixture(long seed, Duration interval) {
            scenario = new RestoreScenario(seed, interval, 3);
            extra = new SimulatedObjectStore(scenario.world);
            extra.setUploadObserver(key -> (key.startsWith("data/") ? uploadedKeys : recordKeys).add(key));
            scenario.stopCluster();
            scenario.getCluster().getObjectStore().removeObjects(_ -> true);
            startNewCluster("");
            scenario.createStream(STREAM_NAME, 1);
        }

        void changeOwner(String kind) {
            switch (kind) {
                case "restart" -> {
                    scenario.stopCluster();
                    scenario.startCluster(scenario.getCluster());
                }
                case "move" -> {
                    for (SimulatedNode node : scenario.getCluster().getNodes()) {
                        node.stopGracefully();
                        scenario.world.runUntil(() -> !node.getProcess().isAlive(), OBSERVATION_TIME);
                        node.start();
                        scenario.waitUntilReady();
                    }
                }
                case "restore" -> {
                    flushStream();
                    restoreCluster(scenario.fetchClusterId());
                }
                default -> {}
            }
            scenario.waitUntilReady();
        }

        void restoreCluster(String clusterId) {
            startNewCluster(clusterId);
            scenario.restoreCluster();
        }

        void tierWindows(int windowCount) {
            for (int count = 0; count < windowCount; count++) {
                scenario.appendEvents(STREAM_NAME);
                eventCount += 6;
                flushStream();
            }
        }

        /** Tiers windows until one is in the extra bucket, and returns its key. */
        String tierExtraChunk() {
            uploadedKeys.clear();
            for (int count = 0; count < 30 && uploadedKeys.isEmpty(); count++) {
                tierWindows(1);
            }
            return uploadedKeys.getLast();
        }

        /** Tiers and compacts until the key of the extra bucket's last object contains {@code keyPart}. */
        void tierUntilStored(String keyPart) {
            for (int count = 0;
                    count < 30
                            && (uploadedKeys.isEmpty()
                                    || !uploadedKeys.getLast().contains(keyPart));
                    count++) {
                tierExtraChunk();
                scenario.world.runFor(Duration.ofSeconds(15));
            }
        }

        SimulatedObjectStore copyExtraBucket() {
            var copy = new SimulatedObjectStore(scenario.world);
            copy.copyObjects(extra);
            return copy;
        }

        void putExtraObject(String key, int length) {
            extra.removeObjects(key::equals);
            scenario.awaitResult(extra.createClient(scenario.world.startProcess("operator"))
                    .putObject(key, Unpooled.wrappedBuffer(new byte[length])));
        }

        /** Tiers on {@code copy}, and then on the real bucket. Returns the problems on the copy. */
        List<String> checkCopyLosesNothing(SimulatedObjectStore copy) {
            Runnable restoreExtra = extra.removeObjects(_ -> true);
            extra.copyObjects(copy);
            tierWindows(10);
            scenario.world.runFor(OBSERVATION_TIME);
            tierWindows(10);
            List<String> messages = listMissingObjects();
            List<String> remainingKeys = extra.getKeys();

            extra.removeObjects(_ -> true);
            restoreExtra.run();
            scenario.world.runFor(OBSERVATION_TIME);
            tierExtraChunk();
            assertThat(listMissingObjects()).isEmpty();
            changeOwner("restore");

            assertThat(scenario.readEvents(STREAM_NAME)).hasSize(eventCount);
            assertThat(remainingKeys).containsAll(copy.getKeys());
            return messages;
        }

        List<String> listMissingObjects() {
            return scenario.getCluster().getNodes().stream()
                    .flatMap(node -> node.getProcess().getProblemRegistry().listProblems(node.getNodeId()).stream())
                    .filter(problem -> problem.code() == ProblemCode.BUCKET_INCOMPLETE)
                    .map(Problem::message)
                    .toList();
        }

        private ObjectStore openBuckets(SimulatedProcess process) {
            return new BucketSet(
                    List.of(scenario.getCluster().getObjectStore().createClient(process), extra.createClient(process)),
                    scenario.world::getNanos,
                    process.getProblemRegistry());
        }

        private void flushStream() {
            scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        }

        private void startNewCluster(String restoredClusterId) {
            scenario.startNewCluster(3, restoredClusterId);
            for (SimulatedNode node : scenario.getCluster().getNodes()) {
                node.setObjectStoreFactory(this::openBuckets);
                node.restart();
            }
            scenario.waitUntilReady();
        }
    }
}
