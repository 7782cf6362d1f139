package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.tierstream.client.Event;
import io.tierstream.client.ReaderOptions;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.testkit.SimulatedObjectStore;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No incomplete, recreated or shared bucket, and no rollback of the data directories, deletes an event. */
class BucketSafetyTest {
    private static final String STREAM_NAME = "fleet";
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    /** Exceeds the orphan delay and several passes of orphan collection. */
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(90);

    private final List<String> refusals = new ArrayList<>();

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("tierstream.bucketSeeds", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void newClusterRefusesACopyWithoutOwnerRecord(long seed) {
        RestoreScenario scenario = createHistory(seed);
        Map<String, List<Long>> expected = readHistory(scenario);
        String clusterId = scenario.fetchClusterId();
        scenario.stopCluster();
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        boolean dataOnly = seed % 2 == 1;
        Runnable completeCopy =
                bucket.removeObjects(key -> dataOnly ? !key.startsWith("data/") : key.equals("owner/0"));
        List<String> keys = bucket.getKeys();

        scenario.startNewCluster(3, "");
        recordRefusals(scenario);
        scenario.world.runFor(OBSERVATION_TIME);

        assertThat(bucket.getKeys()).isEqualTo(keys);
        assertThat(refusals).isNotEmpty().allMatch(message -> message.contains("has no owner record"));
        completeCopy.run();
        restoreHistory(scenario, clusterId, expected);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void rolledBackClusterStopsAndARestoreRecoversTheNewerHistory(long seed) {
        RestoreScenario scenario = createHistory(seed);
        SimulatedCluster cluster = scenario.getCluster();
        Runnable rollBack = cluster.backUpStorage();
        for (int restartCount = 0; restartCount < seed % 3; restartCount++) {
            restartCluster(scenario);
        }
        extendHistory(scenario);
        Map<String, List<Long>> expected = readHistory(scenario);
        String clusterId = scenario.fetchClusterId();
        scenario.stopCluster();
        List<String> keys = cluster.getObjectStore().getKeys();
        rollBack.run();

        // Without the bucket, the epochs and log indexes overtake those of the lost history.
        scenario.setObjectStoreOutage(true);
        for (int restartCount = 0; restartCount < seed % 4; restartCount++) {
            restartCluster(scenario);
            scenario.appendEvents(STREAM_NAME);
        }
        scenario.stopCluster();
        scenario.setObjectStoreOutage(false);
        scenario.startCluster(cluster);
        scenario.world.runFor(OBSERVATION_TIME);

        assertThat(cluster.getObjectStore().getKeys())
                .containsAll(
                        keys.stream().filter(key -> key.startsWith("data/")).toList());
        assertThat(describeProblems(scenario)).contains("BUCKET_DIVERGED", "restore.cluster-id=" + clusterId);
        assertThat(scenario.awaitResult(scenario.getAdmin().getClusterStatus()).containers())
                .noneMatch(container -> container.ready());
        restoreHistory(scenario, clusterId, expected);
    }

    @Test
    void rollbackThatOnlyOneManifestRevealsStopsAllContainersAndKeepsTheRestoreTimeTrue() {
        var scenario = new RestoreScenario(1, Duration.ofMinutes(10), 3);
        scenario.createStream(STREAM_NAME, 6);
        extendHistory(scenario);
        Runnable rollBack = scenario.getCluster().backUpStorage();
        Instant backupTime = scenario.getWallTime();
        scenario.appendEvents(STREAM_NAME);
        Layout layout = scenario.awaitResult(scenario.getAdmin().getLayout(STREAM_NAME));
        scenario.flushContainer(
                layout.stream().streamId(), layout.segments().getFirst().containerId());
        String clusterId = scenario.fetchClusterId();
        scenario.stopCluster();
        rollBack.run();

        scenario.startCluster(scenario.getCluster());
        scenario.world.runFor(Duration.ofSeconds(10));

        assertThat(scenario.awaitResult(scenario.getAdmin().getClusterStatus()).problems())
                .filteredOn(problem -> problem.code() == ProblemCode.BUCKET_DIVERGED)
                .hasSize(3);
        scenario.startNewCluster(3, clusterId);
        scenario.waitUntilReady();
        assertThat(scenario.restoreCluster().completeBefore()).isBeforeOrEqualTo(backupTime);
    }

    @Test
    void eventsThatOnlyARolledBackClusterHasCanBeReadAfterTheRestore() {
        RestoreScenario scenario = createHistory(1);
        SimulatedCluster rolledBack = scenario.getCluster();
        Runnable rollBack = rolledBack.backUpStorage();
        extendHistory(scenario);
        Map<String, List<Long>> expected = readHistory(scenario);
        String clusterId = scenario.fetchClusterId();
        scenario.stopCluster();
        rollBack.run();
        scenario.setObjectStoreOutage(true);
        restartCluster(scenario);
        ReaderOptions recentEvents = ReaderOptions.DEFAULT.withFromTime(scenario.getWallTime());
        scenario.appendEvents(STREAM_NAME);
        scenario.stopCluster();
        scenario.setObjectStoreOutage(false);
        restoreHistory(scenario, clusterId, expected);
        String restoredId = scenario.fetchClusterId();
        scenario.stopCluster();
        List<String> keys = rolledBack.getObjectStore().getKeys();

        rolledBack.getNodes().forEach(node -> node.setRestoredClusterId(restoredId));
        scenario.startCluster(rolledBack);
        scenario.world.runFor(OBSERVATION_TIME);

        assertThat(scenario.readEvents(STREAM_NAME, recentEvents)).hasSize(6);
        assertThat(rolledBack.getObjectStore().getKeys()).isEqualTo(keys);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void runningClusterLeavesARecreatedBucketToItsNewOwner(long seed) {
        RestoreScenario scenario = createHistory(seed);
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        RestoreScenario other = createHistory(seed + 1000);
        other.stopCluster();
        SimulatedObjectStore otherBucket = other.getCluster().getObjectStore();
        recordRefusals(scenario);

        bucket.removeObjects(_ -> true);
        scenario.world.runFor(Duration.ofMillis(scenario.choices.chooseMagnitude(100, 20_000)));
        bucket.copyObjects(otherBucket);
        scenario.world.runFor(OBSERVATION_TIME);

        assertThat(otherBucket.getKeys())
                .allSatisfy(key -> assertThat(bucket.findObject(key)).as(key).isEqualTo(otherBucket.findObject(key)));
        String owner = new String(Objects.requireNonNull(bucket.findObject("owner/0")), StandardCharsets.UTF_8);
        assertThat(refusals)
                .hasSize(scenario.getCluster().getNodes().size())
                .allMatch(message -> message.contains(
                        "belongs to clusterId=" + owner.lines().toList().get(1).substring("cluster_id=".length())));
    }

    @Test
    void runningClusterSuspendsChangesWhileItsOwnerRecordIsMissing() {
        RestoreScenario scenario = createHistory(1);
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        Runnable putBack = bucket.removeObjects(_ -> true);
        scenario.world.runFor(Duration.ofSeconds(10));
        List<String> keys = bucket.getKeys();
        scenario.appendEvents(STREAM_NAME);
        scenario.world.runFor(Duration.ofSeconds(10));

        assertThat(bucket.getKeys()).isEqualTo(keys).doesNotContain("owner/0");
        assertThat(describeProblems(scenario)).contains("BUCKET_REFUSED", "has no owner record");

        putBack.run();
        scenario.world.runFor(Duration.ofSeconds(10));
        scenario.checkOperation();
        assertThat(describeProblems(scenario)).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void restartedClusterDoesNotClaimAnEmptyBucket(long seed) {
        RestoreScenario scenario = createHistory(seed);
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        scenario.stopCluster();
        Runnable putBack = bucket.removeObjects(_ -> true);
        scenario.startCluster(scenario.getCluster());
        scenario.waitUntilReady();
        scenario.appendEvents(STREAM_NAME);
        scenario.world.runFor(Duration.ofSeconds(20));

        assertThat(bucket.getKeys()).isEmpty();
        assertThat(describeProblems(scenario)).contains("BUCKET_REFUSED", "has no owner record");

        putBack.run();
        scenario.world.runFor(Duration.ofSeconds(10));
        scenario.checkOperation();
        assertThat(describeProblems(scenario)).isEmpty();
    }

    /** No container opens without a cluster time, so none has claimed the bucket. */
    @Test
    void newClusterThatWaitsForItsClocksDoesNotReportItsEmptyBucket() {
        RestoreScenario scenario = createHistory(1);
        scenario.stopCluster();
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        var _ = bucket.removeObjects(_ -> true);
        bucket.setClockOffset(Duration.ofHours(1));
        scenario.startNewCluster(3, "");
        scenario.world.runFor(Duration.ofSeconds(30));

        assertThat(describeProblems(scenario)).contains("CLUSTER_TIME_SUSPECT").doesNotContain("BUCKET_REFUSED");

        scenario.awaitResult(scenario.getAdmin().confirmClocks());
        scenario.waitUntilReady();
        scenario.world.runFor(Duration.ofSeconds(10));
        assertThat(bucket.getKeys()).contains("owner/0");
        assertThat(describeProblems(scenario)).isEmpty();
    }

    @Test
    void clusterThatHasSeenOnlyAForeignBucketClaimsAnEmptyOne() {
        RestoreScenario scenario = createHistory(1);
        scenario.replaceCluster(3);
        scenario.world.runFor(Duration.ofSeconds(10));
        scenario.stopCluster();
        scenario.getCluster().getObjectStore().removeObjects(_ -> true);
        scenario.getCluster().getNodes().forEach(node -> node.setRestoredClusterId(""));

        scenario.startCluster(scenario.getCluster());
        scenario.world.runFor(Duration.ofSeconds(20));

        assertThat(scenario.getCluster().getObjectStore().getKeys()).contains("owner/0");
    }

    @Test
    void clusterClaimsItsBucketAfterRestartsWithoutIt() {
        var scenario = new RestoreScenario(1, INTERVAL, 3);
        scenario.stopCluster();
        scenario.getCluster().getObjectStore().removeObjects(_ -> true);
        scenario.setObjectStoreOutage(true);
        scenario.startNewCluster(3, "");
        scenario.waitUntilReady();
        scenario.createStreamWithoutBucketCheck(STREAM_NAME, 2);
        scenario.appendEvents(STREAM_NAME);
        restartCluster(scenario);

        scenario.setObjectStoreOutage(false);

        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        assertThat(scenario.getCluster().getObjectStore().getKeys()).contains("owner/0");
    }

    @Test
    void uploadToABucketThatHasJustBeenEmptiedDoesNotCount() {
        var scenario = new RestoreScenario(1, Duration.ofMinutes(10), 3);
        scenario.createStream(STREAM_NAME, 2);
        extendHistory(scenario);
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        scenario.appendEvents(STREAM_NAME);
        Map<String, List<Long>> expected = readHistory(scenario);

        Runnable putBack = bucket.removeObjects(_ -> true);
        var _ = scenario.getAdmin().flushStream(STREAM_NAME); // It starts the uploads, and is refused.
        scenario.world.runFor(Duration.ofSeconds(10));
        bucket.removeObjects(_ -> true);
        putBack.run();
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));

        restoreHistory(scenario, scenario.fetchClusterId(), expected);
    }

    @Test
    void clusterRestartsOnAnEmptiedBucketWithAChunkOfItsOwn() {
        RestoreScenario scenario = createHistory(1);
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        scenario.stopCluster();
        Runnable putBack = bucket.removeObjects(key -> !key.startsWith("data/"));
        recordRefusals(scenario);

        scenario.startCluster(scenario.getCluster());
        scenario.world.runFor(Duration.ofSeconds(20));

        assertThat(refusals).isEmpty();
        scenario.appendEvents(STREAM_NAME);
        assertThat(bucket.getKeys()).isNotEmpty().allMatch(key -> key.startsWith("data/"));
        putBack.run();
        scenario.world.runFor(Duration.ofSeconds(10));
        scenario.checkOperation();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "600, false", "600, true"})
    void uploadToAnOldCopyOfTheBucketDoesNotCount(int intervalSeconds, boolean restarted) {
        var scenario = new RestoreScenario(1, Duration.ofSeconds(intervalSeconds), 3);
        scenario.createStream(STREAM_NAME, 2);
        scenario.appendEvents(STREAM_NAME);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        SimulatedObjectStore oldCopy = copyBucket(scenario);
        scenario.appendEvents(STREAM_NAME);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        scenario.world.runFor(OBSERVATION_TIME);
        scenario.appendEvents(STREAM_NAME);
        Map<String, List<Long>> expected = readHistory(scenario);

        Runnable putBack = bucket.removeObjects(_ -> true);
        bucket.copyObjects(oldCopy);
        if (restarted) {
            restartCluster(scenario);
        }
        var _ = scenario.getAdmin().flushStream(STREAM_NAME); // It starts the uploads, and is refused.
        scenario.world.runFor(OBSERVATION_TIME);
        String problems = describeProblems(scenario);
        bucket.removeObjects(_ -> true);
        putBack.run();
        scenario.world.runFor(OBSERVATION_TIME);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));

        restoreHistory(scenario, scenario.fetchClusterId(), expected);
        assertThat(problems).contains("BUCKET_INCOMPLETE");
    }

    @Test
    void uploadOfAnIdleContainerToAnOldCopyDoesNotCount() {
        RestoreScenario scenario = createHistory(1);
        scenario.world.runFor(OBSERVATION_TIME);
        SimulatedObjectStore oldCopy = copyBucket(scenario);
        scenario.world.runFor(INTERVAL.multipliedBy(2));
        scenario.stopCluster();

        assertThat(checkStartOnCopyLosesNothing(scenario, oldCopy)).contains("BUCKET_INCOMPLETE", "the last manifest");
    }

    /** No request can tell that copy from the bucket. The contract is that the bucket then counts as the old copy. */
    @Test
    void identicalCopyReplacesTheBucket() {
        RestoreScenario scenario = createHistory(1);
        scenario.world.runFor(OBSERVATION_TIME);
        scenario.stopCluster();
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        SimulatedObjectStore original = copyBucket(scenario);
        scenario.startCluster(scenario.getCluster());
        scenario.waitUntilReady();
        extendHistory(scenario);
        Map<String, List<Long>> expected = readHistory(scenario);
        scenario.stopCluster();

        Runnable returnToCopy = bucket.removeObjects(_ -> true);
        bucket.copyObjects(original);
        scenario.startCluster(scenario.getCluster());
        scenario.world.runFor(OBSERVATION_TIME);
        assertThat(describeProblems(scenario)).contains("BUCKET_INCOMPLETE");
        assertThat(bucket.getKeys()).isEqualTo(original.getKeys());

        returnToCopy.run(); // The operator adds the copy's objects to the bucket.
        scenario.world.runFor(Duration.ofSeconds(10));
        assertThat(describeProblems(scenario)).isEmpty();
        assertThat(readHistory(scenario)).isEqualTo(expected);
        scenario.checkOperation();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void runningContainersFindACopyThatLacksOnlyAChunkOfAnotherContainer(long seed) {
        var scenario = new RestoreScenario(seed, Duration.ofMinutes(10), 3);
        scenario.createStream(STREAM_NAME, 6);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        scenario.world.runFor(Duration.ofSeconds(1));
        SimulatedObjectStore oldCopy = copyBucket(scenario);
        scenario.appendEvents(STREAM_NAME, List.of(Bytes.ofUtf8("a")));
        scenario.world.runFor(Duration.ofSeconds(1));

        Runnable putBack = bucket.removeObjects(_ -> true);
        bucket.copyObjects(oldCopy);
        scenario.appendEvents(STREAM_NAME);
        scenario.world.runFor(OBSERVATION_TIME);
        assertThat(describeProblems(scenario)).contains("BUCKET_INCOMPLETE", "which another container has stored");
        bucket.removeObjects(_ -> true);
        putBack.run();

        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        assertThat(scenario.readEvents(STREAM_NAME)).hasSize(7);
        restoreHistory(scenario, scenario.fetchClusterId(), readHistory(scenario));
    }

    @Test
    void statusNamesListingsThatDelayTheContainersOfAFailedNode() {
        RestoreScenario scenario = createHistory(1);
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        bucket.setListingDelay(prefix -> prefix.startsWith("manifest/") ? Duration.ofSeconds(35) : Duration.ZERO);

        findOwnerNode(scenario, 1).restart();
        scenario.world.runFor(Duration.ofSeconds(15));
        assertThat(describeProblems(scenario))
                .contains("OBJECT_STORE_FAILING", "the listing under s3://simulated/manifest/ has had no answer");

        bucket.setListingDelay(_ -> Duration.ZERO);
        scenario.world.runFor(Duration.ofSeconds(40));
        assertThat(describeProblems(scenario)).isEmpty();
        scenario.checkOperation();
    }

    @Test
    void statusNamesRefusedDeletionsAndManifests() {
        RestoreScenario scenario = createHistory(1);
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();

        bucket.setDeletionRefusal(_ -> true);
        scenario.world.runFor(Duration.ofSeconds(10));
        assertThat(describeProblems(scenario)).contains("OBJECT_STORE_FAILING", "no deletion under s3://simulated/");

        bucket.setDeletionRefusal(_ -> false);
        scenario.world.runFor(OBSERVATION_TIME);
        assertThat(describeProblems(scenario)).isEmpty();

        bucket.setUploadRefusal(key -> key.startsWith("manifest/"));
        scenario.world.runFor(Duration.ofSeconds(10));
        assertThat(describeProblems(scenario)).contains("OBJECT_STORE_FAILING", "injected refusal of key=manifest/");
    }

    @Test
    void statusNamesACorruptFenceRecordAndTheContainerThatTheOthersAwait() {
        RestoreScenario scenario = createHistory(1);
        scenario.stopCluster();
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        List<String> keys = bucket.getKeys().stream()
                .filter(key -> key.startsWith("fence/bucket-0/container-1/"))
                .toList();
        keys.forEach(key -> Objects.requireNonNull(bucket.findObject(key))[10] ^= 1);

        scenario.startCluster(scenario.getCluster());
        scenario.world.runFor(Duration.ofSeconds(20));
        assertThat(describeProblems(scenario))
                .contains("CONTAINERS_AWAITED", "containerIds=[1]", "BUCKET_CHECK_DELAYED", "is corrupt");

        bucket.removeObjects(keys::contains);
        ObjectStore operator = bucket.createClient(scenario.world.startProcess("operator"));
        keys.forEach(key -> scenario.awaitResult(operator.putObject(key, Unpooled.wrappedBuffer(new byte[1]))));
        scenario.world.runFor(Duration.ofSeconds(10));
        assertThat(describeProblems(scenario)).isEmpty();
        scenario.checkOperation();
    }

    @Test
    void uploadToACopyThatLacksOnlyAChunkOfAnotherContainerDoesNotCount() {
        var scenario = new RestoreScenario(1, Duration.ofMinutes(10), 3);
        scenario.createStream(STREAM_NAME, 6);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        SimulatedObjectStore oldCopy = copyBucket(scenario);
        scenario.appendEvents(STREAM_NAME, List.of(Bytes.ofUtf8("a")));
        scenario.world.runFor(Duration.ofSeconds(10));
        assertThat(scenario.getCluster().getObjectStore().getKeys()).isNotEqualTo(oldCopy.getKeys());
        List<Event> events = new ArrayList<>(scenario.readEvents(STREAM_NAME));
        ReaderOptions laterEvents = ReaderOptions.DEFAULT.withFromTime(scenario.getWallTime());
        scenario.stopCluster();

        // The copy cannot serve the first event.
        checkStartOnCopyLosesNothing(scenario, oldCopy, () -> {
            events.addAll(scenario.readEvents(STREAM_NAME, laterEvents));
            return RestoreScenario.groupByKey(events);
        });
    }

    @Test
    void clusterRunsAgainOnceAForeignManifestIsDeleted() {
        var scenario = new RestoreScenario(1, Duration.ofMinutes(10), 3);
        scenario.createStream(STREAM_NAME, 6);
        extendHistory(scenario);
        scenario.stopCluster();
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        String foreignKey = "manifest/container-1/%016x-%016x-%016x-1-%016x".formatted(1000, 0, 1234, 0);
        scenario.awaitResult(bucket.createClient(scenario.world.startProcess("copy"))
                .putObject(foreignKey, Unpooled.wrappedBuffer(new byte[1])));
        bucket.setEmptyListingPrefixes(foreignKey::startsWith);
        scenario.startCluster(scenario.getCluster());
        scenario.world.runFor(Duration.ofSeconds(10));
        List<String> keys = bucket.getKeys();
        bucket.setEmptyListingPrefixes(_ -> false);
        findOwnerNode(scenario, 1).restart();
        scenario.world.runFor(Duration.ofSeconds(20));
        assertThat(describeProblems(scenario)).contains("BUCKET_DIVERGED");
        assertThat(bucket.getKeys()).containsAll(keys);

        bucket.removeObjects(foreignKey::equals);
        restartCluster(scenario);
        scenario.world.runFor(Duration.ofSeconds(20));

        assertThat(describeProblems(scenario)).isEmpty();
    }

    @Test
    void restoredClusterRunsAgainOnceAForeignManifestIsDeleted() {
        var scenario = new RestoreScenario(1, Duration.ofMinutes(10), 3);
        scenario.createStream(STREAM_NAME, 6);
        extendHistory(scenario);
        restoreHistory(scenario, scenario.fetchClusterId(), readHistory(scenario));

        checkForeignManifestStopsTheCluster(scenario, 1);
    }

    @Test
    void restoredContainerFindsACopyThatLacksTheManifestOfItsRestore() {
        var scenario = new RestoreScenario(1, Duration.ofMinutes(10), 3);
        scenario.createStream(STREAM_NAME, 6);
        extendHistory(scenario);
        SimulatedObjectStore oldCopy = copyBucket(scenario);
        restartCluster(scenario);
        scenario.world.runFor(Duration.ofSeconds(10));
        restoreHistory(scenario, scenario.fetchClusterId(), readHistory(scenario));
        scenario.world.runFor(Duration.ofSeconds(10));
        scenario.stopCluster();
        SimulatedObjectStore copy = copyBucket(scenario);
        copy.removeObjects(key -> key.startsWith("manifest/") && oldCopy.findObject(key) == null);

        assertThat(checkStartOnCopyLosesNothing(scenario, copy)).contains("the last manifest");
    }

    @Test
    void containerContinuesOnceAnOperatorHasReplacedItsDeletedManifest() {
        RestoreScenario scenario = createHistory(1);
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        scenario.stopCluster();
        bucket.removeObjects(key -> key.startsWith("manifest/"));
        scenario.startCluster(scenario.getCluster());
        scenario.world.runFor(Duration.ofSeconds(20));
        assertThat(describeProblems(scenario)).contains("BUCKET_INCOMPLETE");

        ObjectStore operator = bucket.createClient(scenario.world.startProcess("operator"));
        Matcher matcher = Pattern.compile("key='(manifest/[^']+)'").matcher("");
        for (int count = 0;
                count < 50 && matcher.reset(describeProblems(scenario)).find();
                count++) {
            scenario.awaitResult(operator.putObject(matcher.group(1), Unpooled.wrappedBuffer(new byte[1])));
            scenario.world.runFor(Duration.ofSeconds(2));
        }

        assertThat(describeProblems(scenario)).isEmpty();
        scenario.checkOperation();
        restoreHistory(scenario, scenario.fetchClusterId(), readHistory(scenario));
    }

    @Test
    void noContainerTiersBeforeTheClaimIsLogged() {
        var scenario = new RestoreScenario(1, INTERVAL, 3);
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        scenario.stopCluster();
        bucket.removeObjects(_ -> true);
        bucket.setOutage(true);
        scenario.startNewCluster(3, "");
        scenario.waitUntilReady();
        scenario.createStreamWithoutBucketCheck(STREAM_NAME, 6);
        scenario.appendEvents(STREAM_NAME);
        Map<String, List<Long>> expected = readHistory(scenario);
        Address claimingAddress = findOwnerNode(scenario, 0).getAddress();
        bucket.setOutage(false);
        scenario.world.runUntil(() -> bucket.findObject("owner/0") != null, OBSERVATION_TIME);
        bucket.blockClient(claimingAddress, Duration.ofMillis(10));
        scenario.world.runFor(Duration.ofSeconds(2));

        scenario.stopCluster();
        bucket.unblockClient(claimingAddress);
        Runnable putBack = bucket.removeObjects(_ -> true);
        scenario.startCluster(scenario.getCluster());
        scenario.world.runFor(Duration.ofSeconds(20));
        assertThat(bucket.getKeys()).contains("owner/0");
        assertThat(readHistory(scenario)).isEqualTo(expected);

        scenario.stopCluster();
        bucket.removeObjects(_ -> true);
        putBack.run();
        scenario.startCluster(scenario.getCluster());
        scenario.world.runFor(Duration.ofSeconds(20));
        assertThat(describeProblems(scenario)).contains("BUCKET_INCOMPLETE");
        assertThat(bucket.getKeys()).containsExactly("owner/0");
    }

    @Test
    void uploadToACopyThatLacksOnlyTheLastChunkDoesNotCount() {
        var scenario = new RestoreScenario(1, Duration.ofMinutes(10), 3);
        scenario.createStream(STREAM_NAME, 2);
        scenario.world.runFor(Duration.ofSeconds(2)); // The copy must have the first manifests.
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        SimulatedObjectStore oldCopy = copyBucket(scenario);
        scenario.appendEvents(STREAM_NAME);
        scenario.world.runFor(OBSERVATION_TIME);
        assertThat(bucket.getKeys())
                .filteredOn(key -> !oldCopy.getKeys().contains(key))
                .isNotEmpty()
                .allMatch(key -> key.startsWith("data/") || key.startsWith("fence/"));
        scenario.appendEvents(STREAM_NAME);
        Map<String, List<Long>> expected = readHistory(scenario);

        Runnable putBack = bucket.removeObjects(_ -> true);
        bucket.copyObjects(oldCopy);
        scenario.world.runFor(OBSERVATION_TIME);
        bucket.removeObjects(_ -> true);
        putBack.run();
        scenario.world.runFor(OBSERVATION_TIME);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));

        restoreHistory(scenario, scenario.fetchClusterId(), expected);
    }

    /** The selected upload reaches an old copy, and every other request the real bucket. */
    @ParameterizedTest
    @ValueSource(strings = {"data/", "index/"})
    void uploadThatPrecedesTheReturnOfTheRealBucketDoesNotCount(String prefix) {
        var scenario = new RestoreScenario(1, INTERVAL, 3);
        scenario.createStream(STREAM_NAME, 1);
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        List<String> divertedKeys = new ArrayList<>();
        bucket.setUploadObserver(key -> {
            if (key.startsWith(prefix) && !divertedKeys.contains(key) && divertedKeys.size() < 20) {
                divertedKeys.add(key);
                bucket.removeObjects(key::equals);
            }
        });
        List<Event> events = new ArrayList<>();
        for (int count = 0; count < 30; count++) {
            ReaderOptions recentEvents = ReaderOptions.DEFAULT.withFromTime(scenario.getWallTime());
            scenario.appendEvents(STREAM_NAME);
            events.addAll(scenario.readEvents(STREAM_NAME, recentEvents));
            scenario.world.runFor(Duration.ofSeconds(3));
        }
        scenario.world.runFor(OBSERVATION_TIME);

        assertThat(divertedKeys).isNotEmpty();
        assertThat(describeProblems(scenario)).isEmpty();
        restoreHistory(scenario, scenario.fetchClusterId(), RestoreScenario.groupByKey(events));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void manifestThatReachesAnOldCopyDoesNotMakeItCurrent(boolean restarted, boolean deletionRefused) {
        var scenario = new RestoreScenario(1, Duration.ofMinutes(10), 3);
        scenario.createStream(STREAM_NAME, 1);
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        SimulatedObjectStore oldCopy = copyBucket(scenario);
        scenario.appendEvents(STREAM_NAME);
        scenario.world.runFor(OBSERVATION_TIME);
        List<Runnable> putBackActions = new ArrayList<>();
        List<String> strayKeys = new ArrayList<>();
        bucket.setUploadRefusal(key -> {
            if (key.startsWith("manifest/") && putBackActions.isEmpty()) {
                strayKeys.add(key);
                putBackActions.add(bucket.removeObjects(_ -> true));
                bucket.copyObjects(oldCopy);
            }
            return false;
        });
        bucket.setDeletionRefusal(_ -> deletionRefused);
        var _ = scenario.getAdmin().flushStream(STREAM_NAME); // It writes the manifest, and is refused.
        scenario.world.runFor(Duration.ofSeconds(10));
        if (restarted) {
            restartCluster(scenario);
        }
        bucket.setDeletionRefusal(_ -> false);
        scenario.appendEvents(STREAM_NAME);
        scenario.world.runFor(OBSERVATION_TIME);
        String problems = describeProblems(scenario);
        if (!restarted) {
            assertThat(bucket.getKeys()).doesNotContainAnyElementsOf(strayKeys);
        }

        bucket.removeObjects(_ -> true);
        putBackActions.getFirst().run();
        scenario.world.runFor(OBSERVATION_TIME);
        restartCluster(scenario);

        assertThat(scenario.readEvents(STREAM_NAME)).hasSize(12);
        assertThat(problems).contains("BUCKET_INCOMPLETE");
    }

    @Test
    void clusterKeepsTheManifestsOfAnOldCopyOfItsBucket() {
        RestoreScenario scenario = createHistory(1);
        scenario.world.runFor(Duration.ofSeconds(10));
        checkOldCopyIsKept(scenario, replaceBucket -> {
            scenario.world.runFor(Duration.ofSeconds(10));
            scenario.stopCluster();
            replaceBucket.run();
            scenario.startCluster(scenario.getCluster());
            scenario.world.runFor(OBSERVATION_TIME);
        });
    }

    @Test
    void runningClusterKeepsTheHistoryOfAnOldCopyOfItsBucket() {
        RestoreScenario scenario = createHistory(1);
        checkOldCopyIsKept(scenario, replaceBucket -> {
            scenario.world.runFor(OBSERVATION_TIME);
            replaceBucket.run();
            for (int count = 0; count < 30; count++) {
                scenario.appendEvents(STREAM_NAME);
                scenario.world.runFor(Duration.ofSeconds(3));
            }
        });
    }

    @Test
    void newerDirectoriesRunAfterARollbackWasDetected() {
        var scenario = new RestoreScenario(1, Duration.ofMinutes(10), 3);
        scenario.createStream(STREAM_NAME, 6);
        extendHistory(scenario);
        SimulatedCluster cluster = scenario.getCluster();
        Runnable rollBack = cluster.backUpStorage();
        scenario.appendEvents(STREAM_NAME);
        Layout layout = scenario.awaitResult(scenario.getAdmin().getLayout(STREAM_NAME));
        scenario.flushContainer(
                layout.stream().streamId(), layout.segments().getFirst().containerId());
        Map<String, List<Long>> expected = readHistory(scenario);
        scenario.stopCluster();
        Runnable rollForward = cluster.backUpStorage();
        rollBack.run();
        scenario.startCluster(cluster);
        scenario.world.runFor(Duration.ofSeconds(10));
        assertThat(describeProblems(scenario)).contains("BUCKET_DIVERGED");
        scenario.stopCluster();

        rollForward.run();
        scenario.startCluster(cluster);
        scenario.world.runFor(Duration.ofSeconds(20));

        assertThat(describeProblems(scenario)).isEmpty();
        assertThat(readHistory(scenario)).isEqualTo(expected);
    }

    @Test
    void rollbackToBeforeARestoreIsDetected() {
        RestoreScenario scenario = createHistory(1);
        scenario.startNewCluster(3, scenario.fetchClusterId());
        scenario.waitUntilReady();
        Runnable rollBack = scenario.getCluster().backUpStorage();
        scenario.restoreCluster();
        extendHistory(scenario);
        scenario.stopCluster();

        rollBack.run();
        scenario.startCluster(scenario.getCluster());
        scenario.world.runFor(Duration.ofSeconds(20));

        assertThat(describeProblems(scenario)).contains("BUCKET_DIVERGED");
    }

    @Test
    void restoreRefusesACopyThatLacksTheOwnerRecordsOfAnEarlierRestore() {
        RestoreScenario scenario = createHistory(1);
        String firstId = scenario.fetchClusterId();
        restoreHistory(scenario, firstId, readHistory(scenario));
        extendHistory(scenario);
        scenario.stopCluster();
        scenario.getCluster().getObjectStore().removeObjects(key -> key.matches("owner/[12]"));

        scenario.startNewCluster(3, firstId);
        scenario.waitUntilReady();

        assertThatThrownBy(scenario::restoreCluster).hasMessageContaining("but no key='owner/1'");
    }

    @Test
    void restoreRefusesACopyThatLacksTheManifestsOfAContainerWithChunks() {
        var scenario = new RestoreScenario(1, Duration.ofMinutes(10), 3);
        scenario.createStream(STREAM_NAME, 6);
        extendHistory(scenario);
        int containerId =
                scenario.awaitResult(scenario.getAdmin().getLayout(STREAM_NAME)).homeContainerId();
        String clusterId = scenario.fetchClusterId();
        scenario.stopCluster();
        scenario.getCluster()
                .getObjectStore()
                .removeObjects(key -> key.startsWith("manifest/container-" + containerId + "/"));

        scenario.startNewCluster(3, clusterId);
        scenario.waitUntilReady();

        assertThatThrownBy(scenario::restoreCluster).hasMessageContaining("has no manifest");
    }

    @Test
    void restoreFindsTheChunkOfAContainerWithoutAManifestAfterThoseOfManyStreams() {
        RestoreScenario scenario = createHistory(1);
        String clusterId = scenario.fetchClusterId();
        int containerCount = scenario.awaitResult(scenario.getAdmin().getClusterStatus())
                .view()
                .containers()
                .size();
        scenario.stopCluster();
        ObjectStore bucket = scenario.getCluster().getObjectStore().createClient(scenario.world.startProcess("copy"));
        IntStream.rangeClosed(0, 1000)
                .mapToObj(index -> bucket.putObject(
                        "data/stream-%d/container-%d/0/0.parquet"
                                .formatted(9000 + Math.min(index, 999), index < 1000 ? 0 : containerCount),
                        Unpooled.wrappedBuffer(new byte[1])))
                .toList()
                .forEach(scenario::awaitResult);

        scenario.startNewCluster(3, clusterId);
        scenario.waitUntilReady();

        assertThatThrownBy(scenario::restoreCluster).hasMessageContaining("has no manifest");
    }

    @Test
    void nodeRefusesAServiceThatIgnoresWriteConditions() {
        var scenario = new RestoreScenario(1, INTERVAL, 3);
        scenario.stopCluster();
        scenario.getCluster().getObjectStore().ignoreWriteConditions();
        recordRefusals(scenario);

        scenario.startCluster(scenario.getCluster());
        scenario.world.runFor(Duration.ofSeconds(20));

        assertThat(refusals).isNotEmpty().allMatch(message -> message.contains("If-None-Match"));
    }

    /** Makes a node find a foreign manifest of {@code generation}, and then removes it and restarts the cluster. */
    private static void checkForeignManifestStopsTheCluster(RestoreScenario scenario, long generation) {
        scenario.world.runFor(Duration.ofSeconds(10));
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        List<String> keys = bucket.getKeys();
        String foreignKey = "manifest/container-1/%016x-%016x-%016x-1-%016x"
                .formatted(Generations.getFirstId(generation) + 1000, 0, 1234, 0);
        scenario.awaitResult(bucket.createClient(scenario.world.startProcess("copy"))
                .putObject(foreignKey, Unpooled.wrappedBuffer(new byte[1])));
        findOwnerNode(scenario, 1).restart();
        scenario.world.runFor(Duration.ofSeconds(20));
        assertThat(describeProblems(scenario)).contains("BUCKET_DIVERGED");
        assertThat(bucket.getKeys()).containsAll(keys);

        bucket.removeObjects(foreignKey::equals);
        restartCluster(scenario);
        scenario.world.runFor(Duration.ofSeconds(20));

        assertThat(describeProblems(scenario)).isEmpty();
    }

    /** Copies the bucket and extends the history. {@code fault} gets the action that replaces the bucket by the copy. */
    private static void checkOldCopyIsKept(RestoreScenario scenario, Consumer<Runnable> fault) {
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        Map<String, List<Long>> expected = readHistory(scenario);
        String clusterId = scenario.fetchClusterId();
        var backup = new SimulatedObjectStore(scenario.world);
        backup.copyObjects(bucket);
        extendHistory(scenario);

        fault.accept(() -> {
            bucket.removeObjects(_ -> true);
            bucket.copyObjects(backup);
        });

        assertThat(bucket.getKeys())
                .containsAll(backup.getKeys().stream()
                        .filter(key -> key.startsWith("data/"))
                        .toList());
        assertThat(describeProblems(scenario)).contains("BUCKET_INCOMPLETE");
        restoreHistory(scenario, clusterId, expected);
    }

    /** Runs the stopped cluster on {@code copy} and then on the real bucket. Returns the problems on the copy. */
    private static String checkStartOnCopyLosesNothing(RestoreScenario scenario, SimulatedObjectStore copy) {
        return checkStartOnCopyLosesNothing(scenario, copy, () -> readHistory(scenario));
    }

    /** {@code historyReader} runs on the copy, after the appends. */
    private static String checkStartOnCopyLosesNothing(
            RestoreScenario scenario, SimulatedObjectStore copy, Supplier<Map<String, List<Long>>> historyReader) {
        SimulatedObjectStore bucket = scenario.getCluster().getObjectStore();
        Runnable putBack = bucket.removeObjects(_ -> true);
        bucket.copyObjects(copy);
        scenario.startCluster(scenario.getCluster());
        scenario.waitUntilReady();
        scenario.appendEvents(STREAM_NAME);
        Map<String, List<Long>> expected = historyReader.get();
        scenario.world.runFor(OBSERVATION_TIME);
        String problems = describeProblems(scenario);

        scenario.stopCluster();
        bucket.removeObjects(_ -> true);
        putBack.run();
        scenario.startCluster(scenario.getCluster());
        scenario.waitUntilReady();

        assertThat(readHistory(scenario)).isEqualTo(expected);
        return problems;
    }

    private static SimulatedNode findOwnerNode(RestoreScenario scenario, int containerId) {
        int nodeId = scenario.awaitResult(scenario.getAdmin().getClusterStatus())
                .view()
                .containers()
                .get(containerId)
                .nodeId();
        return scenario.getCluster().getNodes().stream()
                .filter(node -> node.getNodeId() == nodeId)
                .findFirst()
                .orElseThrow();
    }

    private static SimulatedObjectStore copyBucket(RestoreScenario scenario) {
        var copy = new SimulatedObjectStore(scenario.world);
        copy.copyObjects(scenario.getCluster().getObjectStore());
        return copy;
    }

    private static RestoreScenario createHistory(long seed) {
        var scenario = new RestoreScenario(seed, INTERVAL, (int) (3 + seed % 2));
        scenario.createStream(STREAM_NAME, scenario.choices.chooseInt(1, 6));
        extendHistory(scenario);
        return scenario;
    }

    private static void extendHistory(RestoreScenario scenario) {
        for (int stepCount = scenario.choices.chooseInt(1, 10); stepCount > 0; stepCount--) {
            scenario.appendEvents(STREAM_NAME);
            if (scenario.choices.chooseBoolean(0.5)) {
                scenario.scaleStream(STREAM_NAME);
            }
            scenario.world.runFor(Duration.ofMillis(scenario.choices.chooseMagnitude(1, 2000)));
        }
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
    }

    private static void restartCluster(RestoreScenario scenario) {
        scenario.stopCluster();
        scenario.startCluster(scenario.getCluster());
        scenario.waitUntilReady();
    }

    private static void restoreHistory(RestoreScenario scenario, String clusterId, Map<String, List<Long>> expected) {
        scenario.startNewCluster(3, clusterId);
        scenario.waitUntilReady();
        scenario.restoreCluster();
        assertThat(readHistory(scenario)).isEqualTo(expected);
    }

    private static Map<String, List<Long>> readHistory(RestoreScenario scenario) {
        return RestoreScenario.groupByKey(scenario.readEvents(STREAM_NAME));
    }

    private static String describeProblems(RestoreScenario scenario) {
        return scenario.awaitResult(scenario.getAdmin().getClusterStatus()).problems().stream()
                .map(Problem::toString)
                .collect(Collectors.joining("\n"));
    }

    private void recordRefusals(RestoreScenario scenario) {
        scenario.getCluster()
                .getNodes()
                .forEach(node -> node.setRefusalHandler(cause -> refusals.add(cause.getMessage())));
    }
}
