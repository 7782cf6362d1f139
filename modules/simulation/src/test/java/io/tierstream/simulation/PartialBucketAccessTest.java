package io.tierstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.message.ControllerMessage.ClusterStatus;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Problem;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocolserver.runtime.ForwardingObjectStore;
import io.tierstream.protocolserver.runtime.ObjectRange;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.simulation.cluster.ClusterConfig;
import io.tierstream.simulation.cluster.SimulatedCluster;
import io.tierstream.simulation.cluster.SimulatedNode;
import io.tierstream.testkit.ExpectedFailure;
import io.tierstream.testkit.SimulatedObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only some of the nodes, or of the requests, reach the cluster's bucket. Durations are virtual time. */
class PartialBucketAccessTest {
    private static final String STREAM_NAME = "fleet";
    private static final int KEY_COUNT = 6;
    private static final int ROUND_COUNT = 4;

    /** The timeout of a comparison, and the recovery of the containers. */
    private static final Duration MAX_START_TIME = Duration.ofSeconds(15);

    private final RestoreScenario scenario = new RestoreScenario(1, Duration.ofSeconds(30), 3);
    private final SimulatedCluster cluster = scenario.getCluster();
    private final SimulatedObjectStore bucket = cluster.getObjectStore();

    @BeforeEach
    void createStream() {
        scenario.createStream(STREAM_NAME, KEY_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedClusterServesAndTiersIfOneNodeOfThreeReachesTheBucket(boolean requestsHang) {
        scenario.stopCluster();
        for (int nodeId : List.of(2, 3)) {
            bucket.blockClient(ClusterConfig.getAddress(nodeId), Duration.ofMillis(requestsHang ? 600_000 : 10));
        }

        assertClusterStartsInTime();

        tierRound();
        assertThat(scenario.readEvents(STREAM_NAME)).hasSize(KEY_COUNT);
    }

    @Test
    @ExpectedFailure(bug = "failing-prefix-stops-restart", message = "ready=false")
    void restartedClusterServesIfOneContainerCannotListItsRecords() {
        scenario.stopCluster();
        bucket.setListingDelay(prefix -> prefix.contains("/container-0/") ? Duration.ofHours(1) : Duration.ZERO);

        assertClusterStartsInTime();

        scenario.appendEvents(STREAM_NAME);
        assertThat(scenario.readEvents(STREAM_NAME)).hasSize(KEY_COUNT);
    }

    @Test
    void outageAtARestartMovesNoContainer() {
        List<Integer> ownerIds = fetchOwnerIds();
        scenario.stopCluster();
        scenario.setObjectStoreOutage(true);

        assertClusterStartsInTime();

        scenario.world.runFor(MAX_START_TIME);
        assertThat(fetchOwnerIds()).isEqualTo(ownerIds);
    }

    /** The outage begins once only container 0 has finished its checks. */
    @Test
    void outageBeforeTheClusterOpensMovesNoContainer() {
        List<Integer> ownerIds = fetchOwnerIds();
        scenario.stopCluster();
        var recordStored = new AtomicBoolean();
        bucket.setUploadObserver(key -> recordStored.compareAndSet(false, key.startsWith("fence/")));
        bucket.setListingDelay(
                prefix -> Duration.ofSeconds(recordStored.get() && !prefix.contains("/container-0/") ? 2 : 0));
        scenario.startCluster(cluster);
        scenario.world.runUntil(recordStored::get, MAX_START_TIME);
        scenario.world.runFor(Duration.ofSeconds(1));

        scenario.setObjectStoreOutage(true);
        scenario.world.runFor(Duration.ofSeconds(60));

        assertThat(fetchOwnerIds()).isEqualTo(ownerIds);
        scenario.setObjectStoreOutage(false);
        bucket.setListingDelay(_ -> Duration.ZERO);
        tierRound();
        assertThat(fetchOwnerIds()).isEqualTo(ownerIds);
    }

    /** The pause takes the node's containers after its first check of the bucket has timed out, as a slow warm-up withholds them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeThatHasNeverReachedTheBucketReceivesContainersOnlyIfNoOtherReachesIt(boolean wholeOutage) {
        tierRound();
        SimulatedNode node = cluster.getNodes().getLast();
        if (wholeOutage) {
            scenario.setObjectStoreOutage(true);
        } else {
            bucket.blockClient(node.getAddress(), Duration.ofMillis(10));
        }
        node.restart();
        scenario.world.runFor(Duration.ofSeconds(30));
        node.getProcess().pause();
        scenario.world.runFor(Duration.ofSeconds(10));
        assertThat(fetchOwnerIds()).doesNotContain(node.getNodeId());

        node.getProcess().resume();
        scenario.world.runFor(Duration.ofSeconds(60));

        assertThat(fetchOwnerIds().contains(node.getNodeId())).isEqualTo(wholeOutage);
    }

    @Test
    void outageMovesNoContainerToAMajorityThatHasNeverReachedTheBucket() {
        scenario.stopCluster();
        for (int nodeId : List.of(2, 3)) {
            bucket.blockClient(ClusterConfig.getAddress(nodeId), Duration.ofMillis(10));
        }
        assertClusterStartsInTime();
        tierRound();

        scenario.setObjectStoreOutage(true);
        scenario.world.runFor(Duration.ofMinutes(2));

        assertThat(fetchOwnerIds()).containsOnly(1);
    }

    @Test
    void restartedClusterTiersIfTwoNodesOfThreeCanOnlyReadTheBucket() {
        scenario.stopCluster();
        for (SimulatedNode node : cluster.getNodes().subList(1, 3)) {
            node.setObjectStoreFactory(process -> new ReadOnlyStore(bucket.createClient(process)));
        }

        assertClusterStartsInTime();
        scenario.world.runFor(MAX_START_TIME);

        assertThat(fetchOwnerIds()).containsOnly(1);
        tierRound();
    }

    @Test
    void readOfALostChunkFailsIfOneNodeOfThreeReachesTheBucket() {
        tierRounds();
        var _ = bucket.removeObjects(key -> key.startsWith("data/"));
        for (int nodeId : List.of(2, 3)) {
            bucket.blockClient(ClusterConfig.getAddress(nodeId), Duration.ofMillis(10));
        }

        assertThatThrownBy(() -> scenario.readEvents(STREAM_NAME)).hasStackTraceContaining("data/");
    }

    @Test
    void nodesWithAnEmptyBucketFailNoReadAndLoseTheirContainers() {
        tierRounds();
        var emptyBucket = new SimulatedObjectStore(scenario.world);

        restartOnBucket(cluster.getNodes().get(1), emptyBucket);
        restartOnBucket(cluster.getNodes().get(2), emptyBucket);

        assertThat(scenario.readEvents(STREAM_NAME)).hasSize(ROUND_COUNT * KEY_COUNT);
        scenario.world.runFor(Duration.ofSeconds(40));
        assertThat(fetchStatus().problems()).extracting(Problem::code).contains(ProblemCode.BUCKET_REFUSED);
        assertThat(fetchOwnerIds()).containsOnly(1);
        tierRound();
    }

    @Test
    void nodeWithAnOldCopyFailsNoRead() {
        var oldCopy = new SimulatedObjectStore(scenario.world);
        oldCopy.copyObjects(bucket);
        tierRounds();

        restartOnBucket(cluster.getNodes().getLast(), oldCopy);

        assertThat(scenario.readEvents(STREAM_NAME)).hasSize(ROUND_COUNT * KEY_COUNT);
    }

    private void restartOnBucket(SimulatedNode node, SimulatedObjectStore otherBucket) {
        node.setObjectStoreFactory(otherBucket::createClient);
        node.restart();
        scenario.world.runFor(Duration.ofSeconds(3));
    }

    private void assertClusterStartsInTime() {
        scenario.startCluster(cluster);
        scenario.world.runFor(MAX_START_TIME);
        assertThat(fetchStatus().containers()).isNotEmpty().allMatch(ContainerStatus::ready);
    }

    private void tierRounds() {
        for (int round = 0; round < ROUND_COUNT; round++) {
            tierRound();
        }
    }

    private void tierRound() {
        scenario.appendEvents(STREAM_NAME);
        scenario.awaitResult(scenario.getAdmin().flushStream(STREAM_NAME));
    }

    private List<Integer> fetchOwnerIds() {
        return fetchStatus().view().containers().stream().map(Ownership::nodeId).toList();
    }

    private ClusterStatus fetchStatus() {
        return scenario.awaitResult(scenario.getAdmin().getClusterStatus());
    }

    private static final class ReadOnlyStore extends ForwardingObjectStore {
        ReadOnlyStore(ObjectStore delegate) {
            super(delegate);
        }

        @Override
        public CompletableFuture<Void> putObject(String key, ByteBuf content) {
            content.release();
            return denyRequest();
        }

        @Override
        public CompletableFuture<Boolean> createObject(String key, ByteBuf content) {
            content.release();
            return denyRequest();
        }

        @Override
        public CompletableFuture<Void> composeObject(String key, List<ObjectRange> ranges, byte[] suffix) {
            return denyRequest();
        }

        @Override
        public CompletableFuture<Void> abortUploads(Predicate<String> keyFilter) {
            return denyRequest();
        }

        @Override
        public CompletableFuture<List<String>> deleteObjects(List<String> keys) {
            return denyRequest();
        }

        private static <T> CompletableFuture<T> denyRequest() {
            return CompletableFuture.failedFuture(new TierstreamException(ErrorCode.UNAVAILABLE, "access denied"));
        }
    }
}
