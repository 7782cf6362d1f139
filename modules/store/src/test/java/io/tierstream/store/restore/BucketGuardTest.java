package io.tierstream.store.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.runtime.ObjectStore;
import io.tierstream.testkit.ExpectedFailure;
import io.tierstream.testkit.Latency;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node of the cluster "new", which restores from the bucket of the cluster "lost". */
class BucketGuardTest {
    private static final String CHUNK_KEY = "data/container-0/epoch-1/0-shared.parquet";
    private static final Bytes SECRET_HASH = Bytes.ofUtf8("hash");
    private static final long RESTORED_EPOCH = Generations.getFirstId(1);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedObjectStore bucket = new SimulatedObjectStore(world);
    private final SimulatedProcess node = world.startProcess("node");
    private final ObjectStore otherClient = bucket.createClient(world.startProcess("other"));
    private final BucketGuard guard = new BucketGuard(
            bucket.createClient(node), node.createEventLoop(), false, "lost", SECRET_HASH, _ -> {}, _ -> {});
    private BucketOwner owner = BucketOwner.NONE;

    @BeforeEach
    void storeHistory() {
        addOwner("lost", false);
        awaitCompletion(otherClient.putObject(CHUNK_KEY, Unpooled.wrappedBuffer(new byte[1])));
        guard.onViewChanged(createView(1));
    }

    @Test
    void refusesADeletionByAnEmptyContainerThatOverlapsTheRestore() {
        bucket.setLatency(Latency.between(Duration.ofSeconds(1), Duration.ofSeconds(1)));
        CompletableFuture<List<String>> deletion = guard.openBucket(1).deleteObjects(List.of(CHUNK_KEY));
        bucket.setLatency(Latency.between(Duration.ZERO, Duration.ofMillis(1)));

        restoreCluster();
        awaitCompletion(deletion);

        assertThat(bucket.getKeys()).contains(CHUNK_KEY);
        assertThat(deletion).isCompletedExceptionally();
    }

    @Test
    void allowsADeletionByARestoredContainerOnlyAfterTheRestore() {
        addOwner("new", true);
        guard.onViewChanged(createView(RESTORED_EPOCH));
        ObjectStore containerBucket = guard.openBucket(RESTORED_EPOCH);

        awaitCompletion(containerBucket.deleteObjects(List.of(CHUNK_KEY)));
        assertThat(bucket.getKeys()).contains(CHUNK_KEY);

        addOwner("new", false);
        awaitCompletion(containerBucket.deleteObjects(List.of(CHUNK_KEY)));
        assertThat(bucket.getKeys()).doesNotContain(CHUNK_KEY);
    }

    @Test
    void refusesToTakeTheBucketOverWithARevokedInitialToken() {
        awaitCompletion(new RevocationMarker(otherClient, SECRET_HASH).createMarker("lost"));

        CompletableFuture<BucketOwner> claim = owner.createNext(guard.openBucket(1), "new", true);

        awaitCompletion(claim);
        assertThat(claim.exceptionNow()).hasMessageContaining("clusterId=lost revoked token 0");
        assertThat(bucket.getKeys()).doesNotContain("owner/1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyAnEarlierOwnerKeepsRunningWithARevokedInitialToken(boolean earlierOwner) {
        node.kill();
        addOwner(earlierOwner ? "new" : "other", false);
        addOwner("restored", false);
        awaitCompletion(new RevocationMarker(otherClient, SECRET_HASH).createMarker("restored"));
        SimulatedProcess process = world.startProcess("next");
        var refusals = new ArrayList<Exception>();
        var nextGuard = new BucketGuard(
                bucket.createClient(process),
                process.createEventLoop(),
                true,
                "restored",
                SECRET_HASH,
                refusals::add,
                _ -> {});

        nextGuard.onViewChanged(createView(1));
        world.runFor(Duration.ofSeconds(20));
        CompletableFuture<BucketOwner> claim = owner.createNext(nextGuard.openBucket(1), "new", true);
        awaitCompletion(claim);

        assertThat(refusals).hasSize(earlierOwner ? 0 : 1);
        assertThat(claim.exceptionNow()).hasMessageContaining("clusterId=restored revoked token 0");
        assertThat(nextGuard.isStartedAsOwner()).isFalse();
    }

    @Test
    void recordsTheRevocationAgainAfterItHasReachedOnlyAnOldCopyOfTheBucket() {
        restoreCluster();
        awaitCompletion(guard.recordInitialTokenRevocation());
        List<String> expectedKeys = bucket.getKeys();
        assertThat(expectedKeys).anyMatch(key -> key.startsWith("revoked/"));

        bucket.removeObjects(key -> key.startsWith("revoked/"));
        world.runFor(Duration.ofSeconds(6));

        assertThat(bucket.getKeys()).isEqualTo(expectedKeys);
    }

    @Test
    @ExpectedFailure(bug = "revocation-reaches-old-bucket-copy", message = "to be completed exceptionally")
    void refusesTheRevokedTokenIfItsClusterWasLostBeforeTheRealBucketReturned() {
        restoreCluster();
        awaitCompletion(guard.recordInitialTokenRevocation());
        node.kill();
        bucket.removeObjects(key -> key.startsWith("revoked/"));

        CompletableFuture<Void> check = new RevocationMarker(otherClient, SECRET_HASH).checkCluster("next");

        awaitCompletion(check);
        assertThat(check).isCompletedExceptionally();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyARestartedNodeKeepsRunningOnAnEmptyBucketWithARestoredClusterId(boolean restarted) {
        node.kill();
        bucket.removeObjects(_ -> true);
        SimulatedProcess process = world.startProcess("next");
        var refusals = new ArrayList<Exception>();
        var nextGuard = new BucketGuard(
                bucket.createClient(process),
                process.createEventLoop(),
                restarted,
                "lost",
                null,
                refusals::add,
                _ -> {});

        nextGuard.onViewChanged(createView(RESTORED_EPOCH));
        world.runFor(Duration.ofSeconds(20));
        CompletableFuture<Void> claim = nextGuard.claimBucket();
        awaitCompletion(claim);

        assertThat(refusals).hasSize(restarted ? 0 : 1);
        assertThat(claim).isCompletedExceptionally();
        assertThat(bucket.getKeys()).isEmpty();
    }

    private void restoreCluster() {
        addOwner("new", true);
        guard.onViewChanged(createView(RESTORED_EPOCH));
        addOwner("new", false);
    }

    private void addOwner(String clusterId, boolean restoring) {
        CompletableFuture<BucketOwner> creation = owner.createNext(otherClient, clusterId, restoring);
        awaitCompletion(creation);
        owner = creation.join();
    }

    private void awaitCompletion(CompletableFuture<?> future) {
        world.runUntil(future::isDone, Duration.ofMinutes(1));
    }

    private static ClusterView createView(long epoch) {
        return new ClusterView("new", epoch, List.of(), List.of(), List.of(new Ownership(0, epoch, 1, 1)));
    }
}
