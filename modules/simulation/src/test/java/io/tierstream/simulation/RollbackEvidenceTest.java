package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.simulation.cluster.ClusterConfig;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.testkit.Latency;
import io.tierstream.testkit.SimulatedObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The only evidence of a rollback arrives late. */
class RollbackEvidenceTest {
    private static final String STREAM_NAME = "fleet";
    private static final String LIST_DESCRIPTION = "the stream list after the rollback";

    private final RestoreScenario scenario = new RestoreScenario(1, Duration.ofSeconds(1), 7);
    private final SimulatedCluster cluster = scenario.getCluster();

    @Test
    void oldCopiesListNoStreamsIfTheOnlyChangedContainerRecoversSoon() {
        assertListIsCurrentOrRefused(listStreamsOfOldCopies(Duration.ofSeconds(5)));
    }

    @Test
    void oldCopiesListNoStreamsIfTheOnlyChangedContainerRecoversLate() {
        assertListIsCurrentOrRefused(listStreamsOfOldCopies(Duration.ofSeconds(40)));
    }

    @Test
    void oldCopiesListNoStreamsIfTheOwnerOfTheOnlyChangedContainerCannotReachTheBucket() {
        Address owner = rollBackAllDirectories();
        cluster.getObjectStore().blockClient(owner, Duration.ofMillis(10));
        scenario.startCluster(cluster);

        assertListIsCurrentOrRefused(scenario.getAdmin().listStreams());
    }

    @Test
    void oldCopiesListNoStreamsIfTheFirstChecksOfTheBucketFail() {
        rollBackAllDirectories();
        scenario.setObjectStoreOutage(true);
        scenario.startCluster(cluster);
        CompletableFuture<List<StreamInfo>> result = scenario.getAdmin().listStreams();
        scenario.world.runFor(Duration.ofSeconds(8));
        scenario.setObjectStoreOutage(false);

        assertListIsCurrentOrRefused(result);
    }

    @Test
    void oldCopiesListNoStreamsIfOnlyAnotherNodeThanThatOwnerReachesTheBucket() {
        Address owner = rollBackAllDirectories();
        cluster.getAddresses().forEach(address -> cluster.getObjectStore().blockClient(address, Duration.ofMillis(10)));
        cluster.getObjectStore()
                .unblockClient(cluster.getAddresses().stream()
                        .filter(address -> !address.equals(owner))
                        .findFirst()
                        .orElseThrow());
        scenario.startCluster(cluster);

        assertListIsCurrentOrRefused(scenario.getAdmin().listStreams());
        assertThat(scenario.awaitResult(scenario.getAdmin().getClusterStatus()).problems())
                .asString()
                .containsIgnoringCase("bucket_diverged");
    }

    @Test
    void noContainerOfOldCopiesAnswersWhileTheListingsOfTheChangedOneHang() {
        // Each of three nodes owns several containers.
        var smallCluster = new RestoreScenario(1, Duration.ofSeconds(1), 3);
        smallCluster.createStream(STREAM_NAME, 1);
        int containerId = smallCluster
                .awaitResult(smallCluster.getAdmin().getLayout(STREAM_NAME))
                .homeContainerId();
        smallCluster.world.runFor(Duration.ofSeconds(10));
        Runnable rollBack = smallCluster.getCluster().backUpStorage();
        SimulatedObjectStore bucket = smallCluster.getCluster().getObjectStore();
        String containerPath = "/container-%d/".formatted(containerId);
        bucket.setUploadRefusal(key -> key.startsWith("manifest/") && !key.contains(containerPath));
        smallCluster.appendEvents(STREAM_NAME);
        smallCluster.awaitResult(smallCluster.getAdmin().flushStream(STREAM_NAME));
        smallCluster.stopCluster();
        rollBack.run();
        bucket.setListingDelay(prefix -> prefix.contains(containerPath) ? Duration.ofHours(1) : Duration.ZERO);

        smallCluster.startCluster(smallCluster.getCluster());
        smallCluster.world.runFor(Duration.ofSeconds(40));

        assertThat(smallCluster
                        .awaitResult(smallCluster.getAdmin().getClusterStatus())
                        .containers())
                .isNotEmpty()
                .noneMatch(ContainerStatus::ready);
    }

    @Test
    void oldCopiesListNoStreamsIfTheBucketIsSlow() {
        rollBackAllDirectories();
        cluster.getObjectStore().setListingDelay(_ -> Duration.ofSeconds(8));
        cluster.getObjectStore().setReadDelay(_ -> Duration.ofSeconds(3).toNanos());
        scenario.startCluster(cluster);

        assertListIsCurrentOrRefused(scenario.getAdmin().listStreams());
    }

    @Test
    void oldCopiesListNoStreamsIfReadingTheOwnerRecordsExceedsTheTimeout() {
        rollBackAllDirectories();
        cluster.getObjectStore().setLatency(Latency.between(Duration.ofSeconds(6), Duration.ofSeconds(6)));
        scenario.startCluster(cluster);

        assertListIsCurrentOrRefused(scenario.getAdmin().listStreams());
    }

    @Test
    void restartedClusterServesIfOnlyListingsAreAnswered() {
        createEarlierStream();
        scenario.stopCluster();
        cluster.getAddresses().forEach(cluster.getObjectStore()::blockReads);
        scenario.startCluster(cluster);

        assertThat(scenario.listStreams()).containsExactly("earlier");
    }

    /** An open reader or writer needs no answer of the controller. */
    @Test
    void noContainerOfOldCopiesAnswersWhileTheOnlyChangedOneRecovers() {
        scenario.world.getNetwork().blockService(rollBackAllDirectories(), Service.JOURNAL);
        scenario.startCluster(cluster);
        scenario.world.runFor(Duration.ofSeconds(40));

        assertThat(scenario.awaitResult(scenario.getAdmin().getClusterStatus()).containers())
                .noneMatch(ContainerStatus::ready)
                .anyMatch(container -> container.awaited().contains("comparison of all containers with the bucket"));
    }

    @Test
    void restartedClusterServesIfOneNodeCannotReachTheBucket() {
        createEarlierStream();
        scenario.stopCluster();
        cluster.getObjectStore().blockClient(ClusterConfig.getAddress(2), Duration.ofMillis(10));
        scenario.startCluster(cluster);

        scenario.appendEvents("earlier");

        assertThat(scenario.listStreams()).containsExactly("earlier");
    }

    @Test
    void oldLogListsNoStreamsIfThePowerCutFollowsTheCreationByASecond() {
        assertListIsCurrentOrRefused(listStreamsOfOldLog(Duration.ofSeconds(1)));
    }

    @Test
    void oldLogListsNoStreamsIfThePowerCutFollowsTheCreationAtOnce() {
        assertListIsCurrentOrRefused(listStreamsOfOldLog(Duration.ZERO));
    }

    @Test
    void oldLogListsNoStreamsIfEveryNodeSavesItsPositionSlowly() {
        cluster.getNodes().forEach(node -> node.setPositionSaveDelay(Duration.ofSeconds(2)));

        assertListIsCurrentOrRefused(listStreamsOfOldLog(Duration.ZERO));
    }

    @Test
    void changesAreConfirmedWhileAMinorityCannotSaveItsPosition() {
        cluster.getNodes().subList(0, 3).forEach(node -> node.setPositionSaveDelay(Duration.ofDays(1)));

        scenario.createStream("earlier", 1);
        scenario.createStream(STREAM_NAME, 1);

        assertThat(scenario.listStreams()).containsExactly("earlier", STREAM_NAME);
    }

    /** The journal of the changed container's owner is unreachable for {@code journalDelay} after the start. */
    private CompletableFuture<List<StreamInfo>> listStreamsOfOldCopies(Duration journalDelay) {
        scenario.world.getNetwork().blockService(rollBackAllDirectories(), Service.JOURNAL);

        scenario.startCluster(cluster);
        CompletableFuture<List<StreamInfo>> result = scenario.getAdmin().listStreams();
        scenario.world.runFor(journalDelay);
        scenario.world.getNetwork().heal();
        scenario.world.runFor(Duration.ofSeconds(30));

        assertThat(scenario.awaitResult(scenario.getAdmin().getClusterStatus()).problems())
                .asString()
                .containsIgnoringCase("bucket_diverged");
        return result;
    }

    /** Stops the cluster, and returns the owner of the only container whose objects follow the copies. */
    private Address rollBackAllDirectories() {
        createEarlierStream();
        Runnable rollBack = cluster.backUpStorage();
        SimulatedObjectStore bucket = cluster.getObjectStore();
        List<String> earlierKeys = bucket.getKeys();
        // The periodic manifest of any idle container would be further evidence of the rollback.
        bucket.setUploadRefusal(key -> key.startsWith("manifest/"));
        scenario.createStream(STREAM_NAME, 1);
        int containerId =
                scenario.awaitResult(scenario.getAdmin().getLayout(STREAM_NAME)).homeContainerId();
        String containerPath = "/container-%d/".formatted(containerId);
        bucket.setUploadRefusal(key -> key.startsWith("manifest/") && !key.contains(containerPath));
        scenario.appendEvents(STREAM_NAME);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
        ClusterStatus status = scenario.awaitResult(scenario.getAdmin().getClusterStatus());
        int ownerId = status.view().containers().get(containerId).nodeId();
        scenario.stopCluster();
        scenario.world.runFor(
                Duration.ofMillis(100)); // Requests that were sent before the stop still reach the bucket.
        bucket.setUploadRefusal(_ -> false);
        assertThat(bucket.getKeys())
                .filteredOn(key -> !earlierKeys.contains(key))
                .isNotEmpty()
                .allMatch(key -> key.contains(containerPath));
        rollBack.run();
        return ClusterConfig.getAddress(ownerId);
    }

    /** Only the controller's log is rolled back. All nodes lose power {@code powerCutDelay} after a creation is confirmed. */
    private CompletableFuture<List<StreamInfo>> listStreamsOfOldLog(Duration powerCutDelay) {
        createEarlierStream();
        Runnable rollBack = cluster.getConsensus().backUpStorage();
        scenario.createStream(STREAM_NAME, 1);
        scenario.world.runFor(powerCutDelay);
        scenario.stopCluster();
        rollBack.run();

        scenario.startCluster(cluster);
        return scenario.getAdmin().listStreams();
    }

    private void createEarlierStream() {
        scenario.createStream("earlier", 1);
        scenario.world.runFor(Duration.ofSeconds(10));
    }

    private void assertListIsCurrentOrRefused(CompletableFuture<List<StreamInfo>> result) {
        scenario.world.runUntil(result::isDone, Duration.ofMinutes(2));
        if (result.isCompletedExceptionally()) {
            assertThat(result.exceptionNow())
                    .isInstanceOfSatisfying(
                            TierstreamException.class,
                            error -> assertThat(error.isRetryable()).isTrue());
        } else {
            assertThat(result.resultNow())
                    .as(LIST_DESCRIPTION)
                    .extracting(StreamInfo::name)
                    .contains(STREAM_NAME);
        }
    }
}
