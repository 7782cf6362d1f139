package io.tierstream.store.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocolserver.runtime.ObjectStore;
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
    private static final long RESTORED_EPOCH = Generations.getFirstId(1);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedObjectStore bucket = new SimulatedObjectStore(world);
    private final SimulatedProcess node = world.startProcess("node");
    private final ObjectStore otherClient = bucket.createClient(world.startProcess("other"));
    private final BucketGuard guard =
            new BucketGuard(bucket.createClient(node), node.createEventLoop(), false, "lost", _ -> {}, _ -> {});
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
    void confirmsTheOwnershipOfTheRestoreSourceButNotOfAnotherCluster() {
        CompletableFuture<Boolean> ofSource = guard.fetchOwnership("new");
        awaitCompletion(ofSource);
        addOwner("other", false);
        CompletableFuture<Boolean> ofOther = guard.fetchOwnership("new");
        awaitCompletion(ofOther);
        bucket.removeObjects(_ -> true);
        CompletableFuture<Boolean> ofNone = guard.fetchOwnership("new");
        awaitCompletion(ofNone);

        assertThat(ofSource).isCompletedWithValue(true);
        assertThat(ofOther.exceptionNow()).hasMessageContaining("belongs to clusterId=other");
        assertThat(ofNone).isCompletedWithValue(false);
        assertThat(guard.fetchOwnership("another")).isCompletedExceptionally();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyARestartedNodeKeepsRunningOnAnEmptyBucketWithARestoredClusterId(boolean restarted) {
        node.kill();
        bucket.removeObjects(_ -> true);
        SimulatedProcess process = world.startProcess("next");
        var refusals = new ArrayList<Exception>();
        var nextGuard = new BucketGuard(
                bucket.createClient(process), process.createEventLoop(), restarted, "lost", refusals::add, _ -> {});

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
