package io.tierstream.server.objectstore;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocolserver.runtime.ObjectRange;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.testkit.Latency;
import io.tierstream.testkit.SimulatedObjectStore;
import io.tierstream.testkit.SimulatedProcess;
import io.tierstream.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BucketSetTest {
    private static final String COMPLETION_KEY = "bucket-layout-complete";
    private static final List<String> CHUNK_KEYS = IntStream.range(0, 20)
            .mapToObj(index -> "data/" + index + ".parquet")
            .toList();

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.startProcess("node");
    private final List<SimulatedObjectStore> buckets =
            Stream.generate(() -> new SimulatedObjectStore(world)).limit(5).toList();

    @AfterEach
    void checkNoLeaks() {
        process.getAllocator().checkNoLeaks();
    }

    @Test
    void spreadsListsAndDeletesChunks() {
        ObjectStore store = claimBuckets(0, 1, 2);
        List<String> keys =
                IntStream.range(100, 400).mapToObj(index -> "data/" + index).toList();
        keys.forEach(key -> putObject(store, key));
        putObject(store, "index/1");

        assertThat(buckets.subList(0, 3)).allMatch(bucket -> bucket.getKeys().size() > 70);
        assertThat(buckets.getFirst().getKeys()).contains("index/1");
        assertThat(listAllKeys(openBuckets(0, 1, 2))).isEqualTo(keys);
        assertThat(waitForResult(store.deleteObjects(keys.subList(1, 300)))).isEmpty();
        assertThat(listAllKeys(store)).containsExactly("data/100");
    }

    @Test
    void composesWithinABucketByCopiesAndAcrossBucketsThroughTheNode() {
        ObjectStore store = claimBuckets(0, 1);
        byte[] content = new byte[store.getMinCopyBytes()];
        waitForResult(store.putObject("data/source", Unpooled.wrappedBuffer(content)));
        var ranges = List.of(new ObjectRange("data/source", 0, content.length, Checksums.computeChecksum(content)));
        List<String> keys =
                IntStream.range(0, 20).mapToObj(index -> "data/" + index).toList();

        keys.forEach(key -> waitForResult(store.composeObject(key, ranges, new byte[1])));

        int sourceIndex = store.getBucketIndex("data/source");
        long sameBucketCount = keys.stream()
                .filter(key -> store.getBucketIndex(key) == sourceIndex)
                .count();
        assertThat(sameBucketCount).isBetween(1L, 19L);
        assertThat(buckets.get(sourceIndex).getCopiedByteCount()).isEqualTo(sameBucketCount * content.length);
        assertThat(keys)
                .allMatch(key -> buckets.get(store.getBucketIndex(key)).findObject(key).length == content.length + 1);
    }

    @Test
    void refusesEveryOtherListOfBucketsAndWritesNothing() {
        putObject(claimBuckets(0, 1), "data/1");
        putObject(claimBuckets(2, 3), "data/1");
        List<List<String>> keysBefore =
                buckets.stream().map(SimulatedObjectStore::getKeys).toList();

        for (int[] indexes : new int[][] {{0}, {1, 0}, {0, 3}, {0, 4}, {0, 1, 4}, {4, 1, 0}}) {
            assertThatThrownBy(() -> putObject(openBuckets(indexes), "data/2"))
                    .hasMessageContaining("object-store.extra-buckets");
        }

        assertThat(buckets.stream().map(SimulatedObjectStore::getKeys)).isEqualTo(keysBefore);
    }

    @Test
    void refusesToExtendASingleBucketThatIsInUse() {
        putObject(openBuckets(0), "data/1");

        assertThatThrownBy(() -> putObject(openBuckets(0, 1), "data/2")).hasMessageContaining("already has objects");
    }

    @Test
    void usesBucketsOfWhichTheFirstHasOnlyTheOwnerRecordOfAnUpgrade() {
        putObject(openBuckets(0), "owner/0");

        putObject(openBuckets(0, 1), "index/1");

        assertThat(buckets.get(0).getKeys())
                .containsExactlyInAnyOrder("bucket-layout", COMPLETION_KEY, "index/1", "owner/0");
    }

    @Test
    void refusesAnExtraBucketWithAnOwnerRecord() {
        putObject(openBuckets(1), "owner/0");

        assertThatThrownBy(() -> putObject(openBuckets(0, 1), "index/1")).hasMessageContaining("already has objects");
    }

    @Test
    void failsAnUploadToAnExtraBucketThatHasLostItsObjects() {
        ObjectStore store = claimBuckets(0, 1);
        putObject(store, "index/1");
        String key = findExtraBucketKey(store);

        Runnable putBack = buckets.get(1).removeObjects(_ -> true);
        assertThatThrownBy(() -> putObject(store, key)).hasMessageContaining("bucket-layout is missing");

        putBack.run();
        putObject(store, key);
    }

    @Test
    void restartedNodeDoesNotMarkEmptyBuckets() {
        putObject(claimBuckets(0, 1), "manifest/1");
        Runnable restoreFirst = buckets.get(0).removeObjects(_ -> true);
        Runnable restoreExtra = buckets.get(1).removeObjects(_ -> true);
        ObjectStore store = openBuckets(0, 1);
        String key = findExtraBucketKey(store);

        assertThat(listAllKeys(store)).isEmpty();
        assertThatThrownBy(() -> putObject(store, key)).hasMessageContaining("bucket-layout is missing");
        assertThat(buckets).allMatch(bucket -> bucket.getKeys().isEmpty());

        restoreFirst.run();
        assertThatThrownBy(() -> putObject(store, key)).hasMessageContaining("bucket-layout is missing");
        assertThat(buckets.get(1).getKeys()).isEmpty();

        restoreExtra.run();
        putObject(store, key);
    }

    @ParameterizedTest
    @ValueSource(strings = {"claim", "claim without owner record", "manual owner record", "earlier release"})
    void restartedNodeDoesNotMarkAnEmptyExtraBucketBeforeTheFirstManifest(String origin) {
        if (origin.equals("manual owner record")) {
            putObject(openBuckets(0), "owner/0");
            assertThat(listAllKeys(openBuckets(0, 1))).isEmpty();
        } else {
            claimBuckets(0, 1);
        }
        if (origin.equals("claim without owner record")) {
            buckets.get(0).removeObjects("owner/0"::equals);
        } else if (origin.equals("earlier release")) {
            buckets.get(0).removeObjects(COMPLETION_KEY::equals);
            assertThat(listAllKeys(openBuckets(0, 1))).isEmpty();
        }
        Runnable restoreExtra = buckets.get(1).removeObjects(_ -> true);
        ObjectStore store = openBuckets(0, 1);
        String key = findExtraBucketKey(store);

        assertThatThrownBy(() -> claimBuckets(0, 1)).hasMessageContaining("bucket-layout is missing");
        assertThatThrownBy(() -> putObject(store, key)).hasMessageContaining("bucket-layout is missing");
        assertThat(buckets.get(1).getKeys()).isEmpty();

        restoreExtra.run();
        claimBuckets(0, 1);
        putObject(store, key);
    }

    @Test
    void refusesAnExtraBucketThatOnlyAnInterruptedClaimHasMarked() {
        claimBuckets(0, 1);
        buckets.get(0).removeObjects(key -> !key.equals("bucket-layout"));
        Runnable restoreExtra = buckets.get(1).removeObjects(_ -> true);
        ObjectStore store = claimBuckets(0, 1);
        String key = findExtraBucketKey(store);
        putObject(store, key);

        Runnable restoreSubstitute = buckets.get(1).removeObjects(_ -> true);
        restoreExtra.run();

        assertThatThrownBy(() -> putObject(store, key)).hasMessageContaining("expected 'version=1 index=1");
        assertThatThrownBy(() -> listAllKeys(openBuckets(0, 1))).hasMessageContaining("expected 'version=1 index=1");
        restoreSubstitute.run();
        assertThat(listAllKeys(openBuckets(0, 1))).containsExactly(key);
    }

    @Test
    void firstStartAfterAnUpgradeDoesNotMarkAnEmptyExtraBucket() {
        for (int index = 0; index < 2; index++) {
            String marker = "version=1 index=%d count=2 id=earlier".formatted(index);
            waitForResult(buckets.get(index)
                    .createClient(process)
                    .putObject("bucket-layout", Unpooled.copiedBuffer(marker, US_ASCII)));
        }
        putObject(buckets.get(0).createClient(process), "owner/0");
        Runnable restoreExtra = buckets.get(1).removeObjects(_ -> true);
        ObjectStore store = openBuckets(0, 1);
        String key = findExtraBucketKey(store);

        assertThatThrownBy(() -> putObject(store, key)).hasMessageContaining("bucket-layout is missing");
        assertThat(buckets.get(1).getKeys()).isEmpty();

        restoreExtra.run();
        putObject(store, key);
    }

    @Test
    void readsUsedBucketsOfAnEarlierReleaseWithoutAnUpload() {
        putObject(claimBuckets(0, 1), "manifest/1");
        buckets.get(0).removeObjects(COMPLETION_KEY::equals);

        waitForResult(openBuckets(0, 1).getObject("manifest/1")).release();

        assertThat(buckets.get(0).getKeys()).containsExactlyInAnyOrder("bucket-layout", "manifest/1", "owner/0");
    }

    @Test
    void verifiesAgainWhenTheOwnerRecordReturns() {
        putObject(claimBuckets(0, 1), "manifest/1");
        Runnable restoreFirst = buckets.get(0).removeObjects(_ -> true);
        Runnable restoreExtra = buckets.get(1).removeObjects(_ -> true);
        // An earlier release has marked the substitutes.
        claimBuckets(0, 1);
        buckets.get(0).removeObjects("owner/0"::equals);
        ObjectStore store = openBuckets(0, 1);
        String key = findExtraBucketKey(store);
        assertThatThrownBy(() -> waitForResult(store.getObject("owner/0"))).hasMessageContaining("owner/0");
        assertThat(listAllKeys(store)).isEmpty();

        buckets.get(0).removeObjects(_ -> true);
        restoreFirst.run();
        waitForResult(store.getObject("owner/0")).release();
        assertThatThrownBy(() -> putObject(store, key)).hasMessageContaining("expected 'version=1 index=1");

        buckets.get(1).removeObjects(_ -> true);
        restoreExtra.run();
        putObject(store, key);
    }

    @Test
    void failsAnUploadToAnExtraBucketWithAnotherMarker() {
        ObjectStore store = claimBuckets(0, 1);
        buckets.get(1).removeObjects(_ -> true);
        putObject(buckets.get(1).createClient(process), "bucket-layout");

        assertThatThrownBy(() -> putObject(store, findExtraBucketKey(store)))
                .hasMessageContaining("expected 'version=1 index=1");
    }

    @Test
    void completesAnInterruptedClaim() {
        claimBuckets(0, 1);
        buckets.get(0).removeObjects("owner/0"::equals);
        buckets.get(0).removeObjects(COMPLETION_KEY::equals);
        buckets.get(1).removeObjects(_ -> true);
        ObjectStore store = openBuckets(0, 1);
        assertThat(listAllKeys(store)).isEmpty();

        claimBuckets(0, 1);

        putObject(store, findExtraBucketKey(store));
    }

    @ParameterizedTest
    @ValueSource(strings = {"outage", "hang", "emptied"})
    void reportsAndAvoidsAFailedExtraBucketWithoutUploads(String fault) {
        ObjectStore store = claimBuckets(0, 1);
        var monitor = new ObjectStoreMonitor(store, process.createEventLoop());
        world.runFor(Duration.ofSeconds(20));
        assertThat(process.getProblemRegistry().listProblems(1)).isEmpty();

        SimulatedObjectStore extra = buckets.get(1);
        Runnable restoreExtra = extra.removeObjects(_ -> fault.equals("emptied"));
        extra.setOutage(fault.equals("outage"));
        if (fault.equals("hang")) {
            extra.setLatency(Latency.between(Duration.ofSeconds(46), Duration.ofSeconds(47)));
        }
        for (int sample = 0; sample < 9; sample++) {
            world.runFor(Duration.ofSeconds(5));
            assertThat(process.getProblemRegistry().listProblems(1))
                    .anyMatch(problem -> problem.code() == ProblemCode.OBJECT_STORE_FAILING);
            assertThat(CHUNK_KEYS).allMatch(key -> store.getBucketIndex(store.chooseChunkKey(key)) == 0);
        }

        restoreExtra.run();
        extra.setOutage(false);
        extra.setLatency(Latency.between(Duration.ofMillis(1), Duration.ofMillis(2)));
        world.runFor(Duration.ofSeconds(6));
        assertThat(process.getProblemRegistry().listProblems(1)).isEmpty();
        monitor.stop();
        world.runFor(Duration.ofMinutes(1));
    }

    @Test
    void reportsAFailedFirstBucketWhileReadsFromAnExtraBucketSucceed() {
        var monitor = new ObjectStoreMonitor(claimBuckets(0, 1), process.createEventLoop());
        String key = findExtraBucketKey(monitor);
        putObject(monitor, key);

        buckets.get(0).setOutage(true);
        for (int second = 0; second < 6; second++) {
            waitForResult(monitor.getObjectSize(key));
            world.runFor(Duration.ofSeconds(1));
        }

        assertThat(process.getProblemRegistry().listProblems(1))
                .anyMatch(problem -> problem.code() == ProblemCode.OBJECT_STORE_FAILING);
        monitor.stop();
        world.runFor(Duration.ofSeconds(5));
    }

    @Test
    void verifiesAgainAfterAnOutage() {
        claimBuckets(0, 1);
        ObjectStore store = openBuckets(0, 1);
        buckets.get(1).setOutage(true);
        assertThatThrownBy(() -> putObject(store, "data/1")).hasMessageContaining("injected failure");

        buckets.get(1).setOutage(false);
        putObject(store, "data/1");

        assertThat(listAllKeys(store)).containsExactly("data/1");
    }

    @Test
    void verifiesAgainWhileAnAttemptGetsNoAnswer() {
        ObjectStore store = openBuckets(0);
        buckets.getFirst().setLatency(Latency.between(Duration.ofMinutes(10), Duration.ofMinutes(11)));
        CompletableFuture<List<String>> waitingListing = store.listKeys("data/", "");
        world.runFor(Duration.ofSeconds(2));

        buckets.getFirst().setLatency(Latency.between(Duration.ofMillis(1), Duration.ofMillis(2)));
        putObject(store, "index/1");

        assertThat(waitForResult(waitingListing)).isEmpty();
    }

    @Test
    void avoidsAFailingBucketUntilItsAvoidanceEnds() {
        ObjectStore store = claimBuckets(0, 1, 2);
        putObject(store, "index/1");
        buckets.get(1).setOutage(true);
        uploadChunksFor(store, Duration.ofSeconds(3));

        CHUNK_KEYS.forEach(key -> putObject(store, store.chooseChunkKey(key)));
        assertThat(process.getProblemRegistry().listProblems(1)).hasSize(1);

        world.runFor(Duration.ofSeconds(31));
        assertThat(CHUNK_KEYS).allMatch(key -> store.chooseChunkKey(key).equals(key));
        assertThat(process.getProblemRegistry().listProblems(1)).isEmpty();
    }

    @Test
    void avoidsNoBucketWhenAllAreSlow() {
        ObjectStore store = claimBuckets(0, 1, 2);
        putObject(store, "index/1");
        buckets.forEach(bucket -> bucket.setLatency(Latency.between(Duration.ofSeconds(3), Duration.ofSeconds(9))));

        uploadChunksFor(store, Duration.ofSeconds(20));

        assertThat(CHUNK_KEYS).allMatch(key -> store.chooseChunkKey(key).equals(key));
        world.runFor(Duration.ofSeconds(10));
    }

    private void uploadChunksFor(ObjectStore store, Duration duration) {
        for (long second = 0; second <= duration.toSeconds(); second++) {
            CHUNK_KEYS.forEach(key -> store.putObject(
                    store.chooseChunkKey(key), process.getAllocator().buffer().writeInt(1)));
            world.runFor(Duration.ofSeconds(1));
        }
    }

    private static String findExtraBucketKey(ObjectStore store) {
        return CHUNK_KEYS.stream()
                .filter(key -> store.getBucketIndex(key) == 1)
                .findFirst()
                .orElseThrow();
    }

    private ObjectStore claimBuckets(int... indexes) {
        ObjectStore store = openBuckets(indexes);
        waitForResult(
                store.createObject("owner/0", process.getAllocator().buffer().writeInt(1)));
        return store;
    }

    private ObjectStore openBuckets(int... indexes) {
        return new BucketSet(
                IntStream.of(indexes)
                        .mapToObj(index -> buckets.get(index).createClient(process))
                        .toList(),
                world::getNanos,
                process.getProblemRegistry());
    }

    private void putObject(ObjectStore store, String key) {
        waitForResult(store.putObject(key, process.getAllocator().buffer().writeInt(1)));
    }

    private List<String> listAllKeys(ObjectStore store) {
        List<String> keys = new ArrayList<>();
        while (keys.addAll(waitForResult(store.listKeys("data/", keys.isEmpty() ? "" : keys.getLast())))) {}
        return keys;
    }

    private <T> T waitForResult(CompletableFuture<T> future) {
        world.runUntil(future::isDone, Duration.ofSeconds(5));
        return future.join();
    }
}
