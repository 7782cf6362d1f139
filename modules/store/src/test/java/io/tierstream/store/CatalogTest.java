package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierstream.chunk.ChunkMetadata;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.ReadMessage.SegmentEnd;
import io.tierstream.protocol.message.ReadMessage.TieredSlices;
import io.tierstream.protocol.message.RestoreMessage.FindSegmentTails;
import io.tierstream.protocol.message.RetentionMessage.ExpireStream;
import io.tierstream.protocol.message.SegmentMessage.ChunkCursor;
import io.tierstream.protocol.message.SegmentMessage.ChunkUrls;
import io.tierstream.protocol.message.SegmentMessage.CreateSegments;
import io.tierstream.protocol.message.SegmentMessage.EstimateSplit;
import io.tierstream.protocol.message.SegmentMessage.GetSuccessors;
import io.tierstream.protocol.message.SegmentMessage.ListChunks;
import io.tierstream.protocol.message.SegmentMessage.SegmentList;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.message.SegmentMessage.SegmentTails;
import io.tierstream.protocol.message.SegmentMessage.SplitEstimate;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.catalog.CatalogManifest;
import io.tierstream.store.catalog.FenceKeys;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.store.index.FrameCodec;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.FenceRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class CatalogTest extends StoreFixture {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration ORPHAN_DELAY = Duration.ofSeconds(40);
    private static final Duration COMPACTION_AGE = Duration.ofHours(1);
    private static final SegmentInfo ROOT_SEGMENT = new SegmentInfo(ROOT, KeyRange.ALL, 0);

    @Override
    StoreConfig getConfig() {
        return CONFIG.withCatalog(new CatalogConfig(
                3, 1, 8, INTERVAL.toNanos(), 0, ORPHAN_DELAY.toNanos(), 1 << 30, COMPACTION_AGE.toNanos(), 1 << 20));
    }

    @Test
    void aCheckpointHoldsOnlyTheRootAndRecentEntries() {
        tierEvents(0, 5000);

        var catalog = readManifest().checkpoint().catalog();

        assertThat(readSlices(0)).hasSizeGreaterThan(100);
        assertThat(catalog.root().level()).isGreaterThan(3);
        assertThat(catalog.recentEntries()).hasSizeLessThan(2);
        assertThat(catalog.garbageKeys()).isEmpty();
    }

    @Test
    void recoversAndRefusesAppendsToAnArchivedSegmentWithoutTheObjectStore() {
        archiveRootSegment();
        bucket.setOutage(true);
        startNextEpoch();

        TestConnection writer = connect().openWriter(SESSION);

        assertThat(writer.append(ROOT, "a:5000")).isEqualTo(ErrorCode.SEGMENT_SEALED);
        assertThat(writer.getRefusals().getFirst().successors()).isEmpty();
        assertThat(writer.append(LEFT.segmentId(), "a:5000")).isNull();
    }

    @Test
    void returnsTheSuccessorsOfAnArchivedSegmentOnlyForItsOwnStream() {
        archiveRootSegment();
        startNextEpoch();

        assertThat(awaitResult(new GetSuccessors(STREAM.streamId(), ROOT)))
                .isEqualTo(new SegmentList(List.of(LEFT, RIGHT)));
        assertThat(awaitResult(new GetSuccessors(STREAM.streamId() + 1, ROOT))).isEqualTo(new SegmentList(List.of()));
    }

    @Test
    void aDelayedRequestDoesNotReviveAnArchivedSegment() {
        archiveRootSegment();
        startNextEpoch();

        assertThat(awaitResult(new CreateSegments(STREAM, List.of(ROOT_SEGMENT), true)))
                .isEqualTo(new Success());

        assertThat(connect().openWriter(SESSION).append(ROOT, "a:5000")).isEqualTo(ErrorCode.SEGMENT_SEALED);
        assertThat(awaitFinalMessage(200)).isEqualTo(new SegmentEnd(ROOT, 200, List.of(LEFT, RIGHT)));
        assertThat(getTotals().eventCount()).isEqualTo(200);
    }

    @Test
    void refusesSplitsWhileManySealedSegmentsWaitForTheIndex() {
        bucket.setOutage(true);
        long segmentId = ROOT;
        Message estimate;
        do {
            scale(List.of(segmentId), new SegmentInfo(segmentId + 100, KeyRange.ALL, 0));
            segmentId += 100;
            estimate = awaitResult(new EstimateSplit(segmentId, List.of(Bytes.ofUtf8("m"))));
        } while (estimate instanceof SplitEstimate && segmentId < 400_000);

        assertThat(segmentId).isGreaterThan(10_000);
        assertThat(estimate.toString()).contains("THROTTLED", "sealed segments");
        bucket.setOutage(false);
        world.runFor(Duration.ofMinutes(2));
        assertThat(awaitResult(new EstimateSplit(segmentId, List.of(Bytes.ofUtf8("m")))))
                .isInstanceOf(SplitEstimate.class);
    }

    @Test
    void aReadWaitsForTheEndOfAnOutage() {
        tierEvents(0, 500);
        bucket.setOutage(true);
        startNextEpoch();
        TestConnection reader = connect().subscribe(ROOT, 0, UNLIMITED_CREDIT);
        world.runFor(Duration.ofMinutes(1));
        assertThat(reader.received.getMessages()).isEmpty();

        bucket.setOutage(false);
        world.runFor(Duration.ofSeconds(5));

        assertThat(reader.received
                        .getMessages(TieredSlices.class)
                        .getFirst()
                        .slices()
                        .getFirst()
                        .firstOffset())
                .isZero();
    }

    @Test
    void repairsAPackWithOneDamagedCopyOfEachPage() {
        tierEvents(0, 500);
        Message expected = awaitFinalMessage(0);
        String packKey = readManifest().checkpoint().catalog().root().objectKey();
        byte[] pack = bucket.findObject(packKey);
        Arrays.fill(pack, 0, pack.length / 2, (byte) 0);
        startNextEpoch();

        world.runFor(INTERVAL.multipliedBy(100));

        assertThat(expected).isInstanceOf(TieredSlices.class);
        assertThat(awaitFinalMessage(0)).isEqualTo(expected);
        assertThat(getKeys("index/")).doesNotContain(packKey);
    }

    @Test
    void aCorruptPageIsAnErrorThatNamesIt() {
        tierEvents(0, 500);
        var root = readManifest().checkpoint().catalog().root();
        byte[] pack = bucket.findObject(root.objectKey());
        int lastIndex = (int) root.byteOffset() + root.byteLength() - 1;
        pack[lastIndex] ^= 1;
        pack[pack.length / 2 + lastIndex] ^= 1;
        startNextEpoch();

        var failure = (Failure) awaitFinalMessage(0);

        assertThat(failure.code()).isEqualTo(ErrorCode.DATA_CORRUPT);
        assertThat(failure.message()).contains(root.objectKey(), "byteOffset=" + root.byteOffset());
    }

    @Test
    void aMissingPageIsAnErrorThatNamesItAndStopsOrphanCollection() {
        tierEvents(0, 500);
        String packKey = readManifest().checkpoint().catalog().root().objectKey();
        List<String> chunkKeys = getKeys("data/");
        var _ = bucket.createClient(node).deleteObjects(List.of(packKey));
        startNextEpoch();
        world.runFor(INTERVAL.multipliedBy(100));

        var failure = (Failure) awaitFinalMessage(0);

        assertThat(failure.code()).isEqualTo(ErrorCode.OBJECT_NOT_FOUND);
        assertThat(failure.message()).contains(packKey);
        assertThat(getKeys("data/")).isEqualTo(chunkKeys);
    }

    @Test
    void collectsOrphansOfItsOwnEndedIncarnationsOnlyAfterTheDelay() {
        tierEvents(0, 500);
        String firstPath = getIncarnationPath();
        startNextEpoch();
        String secondPath = getIncarnationPath();
        List<String> expectedKeys = new ArrayList<>(getKeys("data/"));
        expectedKeys.addAll(List.of(
                "data/stream-1/container-0/0123456789abcdef/other-history",
                "data/stream-1/" + firstPath.replace("container-0", "container-1") + "other-container",
                "data/container-0/epoch-1/format-version-1",
                "data/stream-1/container-0/notes"));
        List<String> orphanKeys = List.of(
                "data/stream-1/" + firstPath + "late",
                "data/stream-1/" + secondPath + "late",
                "data/stream-99/" + firstPath + "deleted-stream",
                "data/shared/" + secondPath + "late",
                "index/" + firstPath + "late");
        expectedKeys.stream().filter(key -> bucket.findObject(key) == null).forEach(this::putObject);
        orphanKeys.forEach(this::putObject);

        world.runFor(ORPHAN_DELAY.minus(INTERVAL));
        assertThat(bucket.getKeys()).containsAll(orphanKeys);
        world.runFor(INTERVAL.multipliedBy(61));

        assertThat(getKeys("data/")).containsExactlyInAnyOrderElementsOf(expectedKeys);
        assertThat(bucket.getKeys()).doesNotContainAnyElementsOf(orphanKeys);
        assertThat(getKeys("manifest/")).hasSizeBetween(1, 2);
    }

    @Test
    void leavesARecordAndDeletesNothingOnceACopyOfItsLogIsRunning() {
        tierEvents(0, 500);
        String orphanKey = "data/stream-1/" + getIncarnationPath() + "late";
        putObject(orphanKey);
        world.runFor(INTERVAL.multipliedBy(3));
        String foreignKey = appendForeignRecord();
        List<String> keys = bucket.getKeys();

        world.runFor(ORPHAN_DELAY.multipliedBy(3));

        assertThat(bucket.getKeys()).contains(orphanKey).containsAll(keys);
        assertThat(bucket.getKeys())
                .filteredOn(key -> !keys.contains(key))
                .as("the record by which the copy learns of this log")
                .singleElement()
                .matches(key -> key.startsWith(FenceKeys.PREFIX) && key.compareTo(foreignKey) > 0);
        assertThat(divergentManifestKeys).containsOnly(foreignKey);
        divergentManifestKeys.clear();
    }

    @Test
    void forgetsIncarnationsOnceTheirOrphansAreCollected() {
        world.runFor(ORPHAN_DELAY.multipliedBy(20));

        assertThat(readManifest().checkpoint().catalog().incarnations()).hasSizeBetween(2, 8);
    }

    @Test
    void anUndeletableOrphanDoesNotStopOrphanCollection() {
        String refusedKey = "index/" + getIncarnationPath() + "refused";
        String laterKey = "data/stream-1/" + getIncarnationPath() + "late";
        bucket.setDeletionRefusal(refusedKey::equals);
        putObject(refusedKey);
        putObject(laterKey);
        world.runFor(INTERVAL.multipliedBy(100));
        assertThat(bucket.getKeys()).contains(refusedKey).doesNotContain(laterKey);

        bucket.setDeletionRefusal(_ -> false);
        world.runFor(INTERVAL.multipliedBy(100));
        assertThat(bucket.getKeys()).doesNotContain(refusedKey);
    }

    @Test
    void aFullBatchOfUndeletableGarbageDoesNotStopDeletion() {
        bucket.setDeletionRefusal(key -> key.startsWith("index/"));
        TestConnection writer = connect().openWriter(SESSION);
        for (int sequence = 1; getKeys("index/").size() < ObjectStore.MAX_DELETE_KEYS + 50; sequence++) {
            assertThat(writer.append(ROOT, "a:" + sequence)).isNull();
            flushStream();
            long startMicros = readSlices(sequence - 1).getFirst().firstAppendTimeMicros();
            expireStream(STREAM, new LineageMark(startMicros, List.of(ROOT_SEGMENT)));
            world.runFor(INTERVAL);
        }
        world.runFor(INTERVAL.multipliedBy(10));

        assertThat(getKeys("data/")).hasSize(1);
    }

    @Test
    void truncationFreesObjectsDespiteFailuresAndFailovers() {
        tierEvents(0, 2000);
        List<Slice> slices = readSlices(0);
        Slice firstKept = slices.get(slices.size() / 2);
        bucket.setErrorProbability(0.2);
        bucket.setLostReplyProbability(0.2);

        expireStream(STREAM, new LineageMark(firstKept.lastAppendTimeMicros(), List.of(ROOT_SEGMENT)));
        for (int round = 0; round < 30; round++) {
            world.runFor(Duration.ofMillis(100L * round));
            startNextEpoch();
        }
        world.runFor(INTERVAL.multipliedBy(60));

        List<Slice> keptSlices = slices.subList(slices.size() / 2, slices.size());
        assertThat(readSlices(firstKept.firstOffset())).isEqualTo(keptSlices);
        assertThat(getKeys("data/"))
                .hasSameElementsAs(keptSlices.stream().map(Slice::objectKey).toList());
        assertThat(getTotals().storedBytes())
                .isEqualTo(keptSlices.stream().mapToLong(Slice::byteLength).sum());
        assertThat(((Failure) awaitFinalMessage(firstKept.firstOffset() - 1)).code())
                .isEqualTo(ErrorCode.DATA_EXPIRED);
    }

    @Test
    void aSharedChunkOutlivesAllButItsLastStream() {
        List<StreamInfo> streams = tierSharedChunk();
        streams.forEach(stream -> expireStream(stream, null));
        world.runFor(INTERVAL.multipliedBy(10));
        assertThat(getKeys("data/")).singleElement().asString().endsWith("-shared.parquet");

        expireStream(STREAM, null);
        world.runFor(INTERVAL.multipliedBy(10));

        assertThat(getKeys("data/")).isEmpty();
        assertThat(readManifest().checkpoint().streams()).isEmpty();
    }

    @Test
    void compactionGivesEachStreamItsOwnChunkAndMergesSlices() {
        tierSharedChunk();
        for (int sequence = 2; sequence <= 5; sequence++) {
            tierEvents(sequence, 1);
        }
        assertThat(readSlices(0)).hasSize(5);

        world.runFor(COMPACTION_AGE.plusMinutes(1));

        // The shared slice stays apart from the stream's own, since only its event is new to the table.
        assertThat(readSlices(0)).extracting(Slice::eventCount).containsExactly(1, 4);
        assertThat(readSlices(0))
                .extracting(slice -> ChunkMetadata.hasNewEvents(slice.objectKey()))
                .containsExactly(true, false);
        assertThat(getKeys("data/")).hasSize(12).allMatch(key -> key.contains("compacted"));
    }

    /** A lineage mark takes its time from this bound, and a seek or truncation after that time skips the ancestors. */
    @Test
    void aRestoredSegmentWithoutTieredEventsStillBoundsTheAppendTimesOfItsAncestors() {
        tierEvents(0, 4);
        long parentTimeMicros = readSlices(0).getLast().lastAppendTimeMicros();
        scale(List.of(ROOT), LEFT, RIGHT);
        assertThat(connect().openWriter(SESSION).append(LEFT.segmentId(), "a:1"))
                .isNull();
        world.runFor(INTERVAL.multipliedBy(2));

        var restored = new ContainerState();
        restored.applyRecord(readManifest().createTieredCheckpoint(), 0, 0);

        SegmentTail tail = restored.getSegment(LEFT.segmentId()).getTail();
        assertThat(tail.endOffset()).isZero();
        assertThat(tail.lastAppendTimeMicros()).isGreaterThanOrEqualTo(parentTimeMicros);
    }

    /** Another container's manifest can predate the first restore, and name a successor that this one never had. */
    @Test
    void aSecondRestoreDoesNotTakeAnAbsentSegmentOfTheFirstClusterForADeletion() {
        tierEvents(0, 4);
        startRestoredEpoch(1);
        long removedId = Generations.getFirstId(1);
        var start = new LineageMark(1, List.of(ROOT_SEGMENT));
        assertThat(awaitResult(new ExpireStream(STREAM.streamId(), start, removedId + 1)))
                .isEqualTo(new Success());
        flushStream();
        startRestoredEpoch(3);

        assertThat(awaitResult(new FindSegmentTails(STREAM.streamId(), List.of(LEFT.segmentId()), 0)))
                .isEqualTo(new SegmentTails(List.of()));
        assertThat(awaitResult(new FindSegmentTails(STREAM.streamId(), List.of(removedId), 0)))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.DATA_EXPIRED));
    }

    @Test
    void listsChunksInPages() {
        tierEvents(0, 2000);
        Set<String> urls = new TreeSet<>();
        int pageCount = 0;
        for (ChunkCursor cursor = ChunkCursor.START; cursor != null; pageCount++) {
            var page =
                    (ChunkUrls) awaitResult(new ListChunks(STREAM.streamId(), KeyRange.ALL, 0, Long.MAX_VALUE, cursor));
            urls.addAll(page.urls());
            cursor = page.nextCursor();
        }

        assertThat(pageCount).isGreaterThan(2);
        assertThat(urls)
                .hasSameElementsAs(getKeys("data/").stream()
                        .map(bucket.createClient(node)::getUrl)
                        .toList());
    }

    private void archiveRootSegment() {
        tierEvents(0, 200);
        scale(List.of(ROOT), LEFT, RIGHT);
        world.runFor(INTERVAL.multipliedBy(5));
    }

    private void tierEvents(int firstSequence, int eventCount) {
        var session = new WriterSession("writer-" + firstSequence, 1, false);
        appendEvents(connect().openWriter(session), firstSequence, eventCount);
        flushStream();
        world.runFor(INTERVAL.multipliedBy(5));
    }

    private void expireStream(StreamInfo stream, LineageMark start) {
        assertThat(awaitResult(new ExpireStream(stream.streamId(), start, 0))).isEqualTo(new Success());
    }

    private Message awaitFinalMessage(long offset) {
        TestConnection reader = connect().subscribe(ROOT, offset, UNLIMITED_CREDIT);
        world.runUntil(() -> !reader.received.getMessages().isEmpty(), Duration.ofMinutes(1));
        return reader.received.getMessages().getFirst();
    }

    private List<Slice> readSlices(long offset) {
        List<Slice> slices = new ArrayList<>();
        for (long next = offset;
                next < getTotals().eventCount();
                next = slices.getLast().getEndOffset()) {
            slices.addAll(((TieredSlices) awaitFinalMessage(next)).slices());
        }
        return slices;
    }

    private void putObject(String key) {
        var _ = bucket.createClient(node).putObject(key, Unpooled.wrappedBuffer(new byte[1]));
    }

    private List<String> getKeys(String prefix) {
        return bucket.getKeys().stream().filter(key -> key.startsWith(prefix)).toList();
    }

    /** Returns the part of the keys that names the incarnation of the newest manifest. */
    private String getIncarnationPath() {
        flushStream();
        return "container-0/%016x/"
                .formatted(readManifest()
                        .checkpoint()
                        .catalog()
                        .incarnations()
                        .getLast()
                        .id());
    }

    private CatalogManifest readManifest() {
        String key = getKeys("manifest/").getLast();
        return CatalogManifest.decodeManifest(key, Unpooled.wrappedBuffer(bucket.findObject(key)));
    }

    /** Stores the first record of another copy of the log, and returns its key. */
    private String appendForeignRecord() {
        String lastKey = getKeys(FenceKeys.PREFIX).getLast();
        String key = FenceKeys.formatKey(0, 0, Long.parseLong(lastKey.substring(lastKey.lastIndexOf('/') + 1), 16) + 1);
        byte[] content = FrameCodec.encodeFrame(FenceRecord.class, new FenceRecord(2, 1234, 1));
        var upload = createBucketClient().createObject(key, Unpooled.wrappedBuffer(content));
        world.runUntil(upload::isDone, INTERVAL);
        assertThat(upload).isCompletedWithValue(true);
        return key;
    }
}
