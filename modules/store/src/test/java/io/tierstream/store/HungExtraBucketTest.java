package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierstream.chunk.DecodedSlice;
import io.tierstream.chunk.SliceReader;
import io.tierstream.protocol.message.IcebergMessage.CompactSharedSlices;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.ReadMessage.TieredSlices;
import io.tierstream.protocol.message.RetentionMessage.ExpireStream;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.ExpectedFailure;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog work that must continue while an extra bucket does not reply. */
class HungExtraBucketTest extends StoreFixture {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration DELETION_DELAY = Duration.ofSeconds(10);
    private static final Duration COMPACTION_AGE = Duration.ofMinutes(2);
    private static final Duration ORPHAN_DELAY = Duration.ofMinutes(5);

    private final List<String> hungKeys = new ArrayList<>();
    private final CompletableFuture<Void> bucketResumed = new CompletableFuture<>();
    private Predicate<String> isInExtraBucket = _ -> false;
    private boolean alternativeKeysChosen;
    private boolean extraBucketAvoided;

    @Override
    StoreConfig getConfig() {
        return CONFIG.withCatalog(new CatalogConfig(
                        3,
                        1,
                        64,
                        INTERVAL.toNanos(),
                        DELETION_DELAY.toNanos(),
                        ORPHAN_DELAY.toNanos(),
                        8 << 10,
                        COMPACTION_AGE.toNanos(),
                        1 << 20)
                .withTable(64 << 10, false));
    }

    /** Requests to the extra bucket take effect, but their replies wait for {@link #bucketResumed}. */
    @Override
    ObjectStore createBucketClient() {
        ObjectStore client = super.createBucketClient();
        return (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    Object result = method.invoke(client, arguments);
                    return switch (method.getName()) {
                        case "getBucketCount" -> 2;
                        case "getBucketIndex" -> isInExtraBucket.test((String) arguments[0]) ? 1 : 0;
                        case "chooseChunkKey" ->
                            alternativeKeysChosen || (extraBucketAvoided && isInExtraBucket.test((String) arguments[0]))
                                    ? ((String) result).replace(".parquet", "-alt1.parquet")
                                    : result;
                        case "putObject", "getRange" -> delayReply(List.of(arguments[0]), result);
                        case "deleteObjects" -> delayReply((List<?>) arguments[0], result);
                        default -> result;
                    };
                });
    }

    @Test
    void aHungDeletionDelaysNoManifest() {
        startHungDeletion();
        // These fill a window. A flush would write a manifest of its own.
        appendEvents(connect().openWriter(SESSION), 4, 200);
        world.runFor(INTERVAL.multipliedBy(10));
        long storedBytes = getTotals().storedBytes();

        startRestoredEpoch(1);

        assertThat(getTotals().storedBytes()).isPositive().isEqualTo(storedBytes);
    }

    @Test
    void aHungDeletionIsNotRepeatedAndDelaysNoneInAnotherBucket() {
        startHungDeletion();
        tierEvents(4);

        expireEvents();
        world.runFor(DELETION_DELAY.multipliedBy(2));

        assertThat(listKeys("data/")).isEmpty();
        assertThat(hungKeys).hasSize(1);
    }

    @Test
    void aHungCompactionDelaysNoIndexFlush() {
        startHungCompaction();
        List<String> packKeys = listKeys("index/");

        tierEvents(4);
        tierEvents(8);
        List<String> laterPackKeys = listKeys("index/");
        resumeBucket();

        assertThat(laterPackKeys).anyMatch(key -> !packKeys.contains(key));
        assertThat(listKeys("data/")).noneMatch(isInExtraBucket).anyMatch(key -> key.contains("compacted"));
    }

    @Test
    void aHungCompactionDelaysNoRetentionAndDoesNotRestoreExpiredSlices() {
        startHungCompaction();

        expireEvents();
        world.runFor(INTERVAL.multipliedBy(5));
        long storedBytes = getTotals().storedBytes();
        resumeBucket();

        assertThat(storedBytes).isZero();
        assertThat(getTotals().storedBytes()).isZero();
        world.runFor(ORPHAN_DELAY.multipliedBy(2));
        assertThat(listKeys("data/")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCompactionDoesNotRestoreASegmentThatIsRemovedAfterItsSelection(boolean removedDuringUpload) {
        tierEvents(0);
        scale(List.of(ROOT), LEFT, RIGHT);
        isInExtraBucket = key -> key.startsWith("data/") && key.contains("compacted") == removedDuringUpload;
        world.runUntil(() -> !hungKeys.isEmpty(), COMPACTION_AGE.multipliedBy(2));

        awaitResult(new ExpireStream(STREAM.streamId(), new LineageMark(Long.MAX_VALUE / 2, List.of(LEFT, RIGHT)), 0));
        world.runFor(INTERVAL.multipliedBy(5));
        resumeBucket();

        assertThat(getTotals().storedBytes()).isZero();
        assertThat(listKeys("data/")).isEmpty();
    }

    @Test
    void aCompactedChunkWithAnAlternativeKeyAndALateReplyIsNoOrphan() {
        tierEvents(0);
        alternativeKeysChosen = true;
        isInExtraBucket = key -> key.contains("compacted");

        world.runFor(ORPHAN_DELAY.multipliedBy(3));
        resumeBucket();

        assertThat(listKeys("data/")).hasSize(1).hasSameElementsAs(hungKeys);
    }

    @Test
    void aCompactionCommitsTheSourcesThatDoNotExpireDuringItsReads() {
        expireFirstWindowDuringCompaction(key -> key.startsWith("data/") && !key.contains("compacted"));
    }

    @Test
    void aCompactionCommitsThoughASourceExpiresDuringItsUpload() {
        expireFirstWindowDuringCompaction(key -> key.contains("compacted"));
    }

    @Test
    void retentionResumesAfterTheUploadOfACompaction() {
        tierEvents(0);
        isInExtraBucket = key -> key.contains("compacted");
        world.runUntil(() -> !hungKeys.isEmpty(), COMPACTION_AGE.multipliedBy(2));

        expireEvents();
        world.runFor(INTERVAL.multipliedBy(5));
        resumeBucket();

        assertThat(getTotals().storedBytes()).isZero();
        assertThat(listKeys("data/")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHungCompactionDelaysNoFlushOfAStreamInAnotherBucket(boolean avoidedBeforeSelection) {
        tierSharedChunk();
        isInExtraBucket = listKeys("data/")::contains;
        extraBucketAvoided = avoidedBeforeSelection;
        TestConnection hungFlush = connect();
        hungFlush.sendRequest(new CompactSharedSlices(STREAM.streamId()));
        world.runUntil(() -> !hungKeys.isEmpty(), INTERVAL);
        extraBucketAvoided = true;
        TestConnection writer = connect().openWriter(new WriterSession("other", 1, false));
        writer.append(ROOT, "a:2");
        for (int streamId = 20; streamId < 30; streamId++) {
            var stream = new StreamInfo(streamId, "s" + streamId, StreamConfig.DEFAULT, 0);
            createSegments(stream, true, new SegmentInfo(streamId, KeyRange.ALL, 0));
            writer.append(streamId, "a:1");
        }
        flushStream();

        assertThat(awaitResult(new CompactSharedSlices(20))).isEqualTo(new Success());

        assertThat(listCompactedKeys()).hasSize(1);
        assertThat(hungFlush.findResult()).isNull();
        resumeBucket();
        assertThat(hungFlush.findResult()).isEqualTo(new Success());
        assertThat(listCompactedKeys()).hasSize(2);
    }

    @Test
    @ExpectedFailure(bug = "hung-bucket-delays-periodic-compaction", message = "the compacted chunks")
    void aHungPeriodicCompactionDelaysNoneInAnotherBucket() {
        startHungCompaction();
        extraBucketAvoided = true;

        tierOtherStreamsAndAwaitCompaction();

        List<String> compactedKeys = listCompactedKeys();
        resumeBucket();
        assertThat(compactedKeys).as("the compacted chunks").anyMatch(key -> key.startsWith("data/stream-20/"));
    }

    @Test
    void aPeriodicCompactionOfAnotherStreamFollowsOneThatHasEnded() {
        startHungCompaction();
        resumeBucket();

        tierOtherStreamsAndAwaitCompaction();

        assertThat(listCompactedKeys()).anyMatch(key -> key.startsWith("data/stream-20/"));
    }

    private void tierOtherStreamsAndAwaitCompaction() {
        TestConnection writer = connect().openWriter(new WriterSession("other", 1, false));
        for (int streamId = 20; streamId < 30; streamId++) {
            var stream = new StreamInfo(streamId, "s" + streamId, StreamConfig.DEFAULT, 0);
            createSegments(stream, true, new SegmentInfo(streamId, KeyRange.ALL, 0));
            writer.append(streamId, "a:1");
        }
        writer.append(ROOT, "a:2");
        flushStream();
        world.runFor(COMPACTION_AGE.multipliedBy(3));
    }

    /** Asserts that one upload replaces both windows, and that the second remains readable. */
    private void expireFirstWindowDuringCompaction(Predicate<String> isHungKey) {
        tierEvents(0);
        long startMicros = node.createEventLoop().getWallTimeMicros();
        world.runFor(INTERVAL);
        tierEvents(4);
        isInExtraBucket = isHungKey;
        world.runUntil(() -> !hungKeys.isEmpty(), COMPACTION_AGE.multipliedBy(2));

        awaitResult(new ExpireStream(STREAM.streamId(), new LineageMark(startMicros, List.of()), 0));
        world.runFor(INTERVAL.multipliedBy(5));
        resumeBucket();

        assertThat(listKeys("data/")).hasSize(1).isEqualTo(listCompactedKeys());
        restartStore();
        TestConnection reader = connect().subscribe(ROOT, 4, UNLIMITED_CREDIT);
        world.runFor(INTERVAL);
        Slice slice = reader.received
                .getMessages(TieredSlices.class)
                .getFirst()
                .slices()
                .getFirst();
        DecodedSlice decoded = SliceReader.decodeSlice(
                slice,
                Unpooled.wrappedBuffer(
                        bucket.findObject(slice.objectKey()), (int) slice.byteOffset(), slice.byteLength()));
        assertThat(IntStream.range(0, slice.eventCount())
                        .mapToObj(index -> decoded.getOffset(index) + ":" + decoded.getKey(index)))
                .endsWith("4:key4", "5:key5", "6:key6", "7:key0");
    }

    private List<String> listCompactedKeys() {
        return listKeys("data/").stream()
                .filter(key -> key.contains("compacted"))
                .toList();
    }

    private Object delayReply(List<?> keys, Object reply) {
        List<String> extraKeys =
                keys.stream().map(String.class::cast).filter(isInExtraBucket).toList();
        hungKeys.addAll(extraKeys);
        return extraKeys.isEmpty() ? reply : bucketResumed.thenCompose(_ -> (CompletableFuture<?>) reply);
    }

    private void startHungDeletion() {
        tierEvents(0);
        isInExtraBucket = listKeys("data/")::contains;
        expireEvents();
        world.runUntil(() -> !hungKeys.isEmpty(), DELETION_DELAY.multipliedBy(2));
    }

    private void startHungCompaction() {
        tierEvents(0);
        isInExtraBucket = listKeys("data/")::contains;
        world.runUntil(() -> !hungKeys.isEmpty(), COMPACTION_AGE.multipliedBy(2));
    }

    private void resumeBucket() {
        bucketResumed.complete(null);
        world.runFor(DELETION_DELAY.multipliedBy(2));
    }

    private void tierEvents(int firstSequence) {
        appendEvents(connect().openWriter(new WriterSession("writer-" + firstSequence, 1, false)), firstSequence, 4);
        flushStream();
        world.runFor(INTERVAL.multipliedBy(5));
    }

    private void expireEvents() {
        long nowMicros = node.createEventLoop().getWallTimeMicros();
        awaitResult(new ExpireStream(STREAM.streamId(), new LineageMark(nowMicros, List.of()), 0));
    }

    private List<String> listKeys(String prefix) {
        return bucket.getKeys().stream().filter(key -> key.startsWith(prefix)).toList();
    }
}
