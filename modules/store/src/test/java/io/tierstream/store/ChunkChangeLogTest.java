package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierstream.chunk.DecodedSlice;
import io.tierstream.chunk.SliceReader;
import io.tierstream.protocol.message.IcebergMessage.AcknowledgeChanges;
import io.tierstream.protocol.message.IcebergMessage.ChangedStream;
import io.tierstream.protocol.message.IcebergMessage.ChangedStreams;
import io.tierstream.protocol.message.IcebergMessage.CheckTableObject;
import io.tierstream.protocol.message.IcebergMessage.ChunkChange;
import io.tierstream.protocol.message.IcebergMessage.ChunkChange.Kind;
import io.tierstream.protocol.message.IcebergMessage.ChunkChanges;
import io.tierstream.protocol.message.IcebergMessage.CompactSharedSlices;
import io.tierstream.protocol.message.IcebergMessage.CompareProgress;
import io.tierstream.protocol.message.IcebergMessage.FindSharedSlices;
import io.tierstream.protocol.message.IcebergMessage.GetChunkChanges;
import io.tierstream.protocol.message.IcebergMessage.GetLogPosition;
import io.tierstream.protocol.message.IcebergMessage.ListChangedStreams;
import io.tierstream.protocol.message.IcebergMessage.LogPosition;
import io.tierstream.protocol.message.IcebergMessage.ProgressCompared;
import io.tierstream.protocol.message.IcebergMessage.ProgressStatus;
import io.tierstream.protocol.message.IcebergMessage.SharedSlice;
import io.tierstream.protocol.message.IcebergMessage.SharedSlices;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.ReadMessage.TieredSlices;
import io.tierstream.protocol.message.RetentionMessage.ExpireStream;
import io.tierstream.protocol.message.SegmentMessage.FlushStream;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocolserver.runtime.ObjectStore;
import io.tierstream.store.config.CatalogConfig;
import io.tierstream.store.config.StoreConfig;
import io.tierstream.testkit.SimulatedObjectStore;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a container does for the Iceberg tables: its change logs, the deletions that they delay, and merged chunks. */
class ChunkChangeLogTest extends StoreFixture {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration DELETION_DELAY = Duration.ofMinutes(1);
    private static final Duration COMPACTION_AGE = Duration.ofHours(1);
    private static final Duration ORPHAN_DELAY = Duration.ofHours(2);
    private static final long STREAM_ID = STREAM.streamId();

    /** Negated, since the fixture's constructor reads it before it is initialized. */
    private boolean tableDisabled;

    private final Set<String> heldKeys = new HashSet<>();
    private final List<Runnable> heldReplies = new ArrayList<>();
    private Predicate<String> stalledKeys = _ -> false;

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
                .withTable(64 << 10, !tableDisabled));
    }

    /** Holds the replies to writes of {@link #stalledKeys}, and reports their bucket as slow once one is held. */
    @Override
    ObjectStore createBucketClient() {
        ObjectStore client = super.createBucketClient();
        return (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals("chooseChunkKey") && heldKeys.contains((String) arguments[0])) {
                        return ((String) arguments[0]).replace(".parquet", "-alt1.parquet");
                    }
                    if (method.getName().matches("putObject|composeObject")
                            && stalledKeys.test((String) arguments[0])) {
                        heldKeys.add((String) arguments[0]);
                        var released = new CompletableFuture<Void>();
                        heldReplies.add(() -> released.complete(null));
                        return ((CompletableFuture<?>) method.invoke(client, arguments)).thenCompose(_ -> released);
                    }
                    return method.invoke(client, arguments);
                });
    }

    @Test
    void onlyThePositionsOfItsOwnLogAreVerified() {
        tierEvents(0, 4);
        var own = (LogPosition) awaitResult(new GetLogPosition());
        var copied = new LogPosition(own.ownerEpoch() + 1, own.incarnationId() + 1, own.endIndex() + 1);
        var rolledBack = new LogPosition(own.ownerEpoch(), own.incarnationId(), own.endIndex() + 1000);
        startNextEpoch();

        assertThat(compareProgress(own)).isEqualTo(ProgressStatus.VERIFIED);
        assertThat(compareProgress(copied)).isEqualTo(ProgressStatus.FOREIGN);
        assertThat(compareProgress(rolledBack)).isEqualTo(ProgressStatus.FOREIGN);

        world.runFor(ORPHAN_DELAY.plusMinutes(1));
        assertThat(compareProgress(own)).isEqualTo(ProgressStatus.UNKNOWN);
    }

    @Test
    void aNewOwnerThatCannotUploadAnswersOnlyComparisons() {
        tierEvents(0, 4);
        var position = (LogPosition) awaitResult(new GetLogPosition());
        bucket.setUploadRefusal(_ -> true);
        startNextEpoch();

        assertThat(awaitResult(new CompareProgress(STREAM_ID, 0, position)))
                .isEqualTo(new ProgressCompared(ProgressStatus.VERIFIED));
        assertThat(awaitResult(new GetLogPosition())).isInstanceOf(Failure.class);
        assertThat(awaitResult(new CheckTableObject(null))).isInstanceOf(Failure.class);
    }

    @Test
    void aTableWithoutTheAcknowledgedChangesIsStale() {
        var position = (LogPosition) awaitResult(new GetLogPosition());
        tierEvents(0, 4);

        acknowledgeChanges(getChanges(0).getEndSequence(), false);

        assertThat(compareProgress(position)).isEqualTo(ProgressStatus.STALE);
    }

    @Test
    void theCheckOfATableObjectFailsInAnOldCopyAndWithoutTheObject() {
        tierEvents(0, 4);
        var requests = List.of(new CheckTableObject(listChunkKeys().getFirst()), new CheckTableObject(null));
        assertThat(requests).map(this::awaitResult).containsOnly(new Success());
        assertThat(awaitResult(new CheckTableObject("table/absent"))).isInstanceOf(Failure.class);

        bucket.removeObjects(key -> key.startsWith("manifest/"));

        assertThat(requests).map(this::awaitResult).hasOnlyElementsOfType(Failure.class);
    }

    @Test
    void aCompactionLeavesABucketWhoseUploadsHang() {
        tierSharedChunk();
        stalledKeys = key -> key.matches(".*/compacted-unshared-\\d+\\.parquet");

        assertThat(awaitResult(new CompactSharedSlices(STREAM_ID))).isEqualTo(new Success());

        assertThat(heldKeys).hasSize(1);
        assertThat(replayChanges()).singleElement().asString().endsWith("-alt1.parquet");
        assertThat(readTieredEvents()).hasSize(1);
    }

    @Test
    void aHangingMergeDelaysNoRetentionAndDoesNotReviveExpiredChunks() {
        holdMerge();

        expireEvents();
        world.runFor(INTERVAL.multipliedBy(5));
        assertThat(getTotals().storedBytes()).isZero();
        heldReplies.forEach(Runnable::run);
        world.runFor(INTERVAL.multipliedBy(5));

        assertThat(getTotals().storedBytes()).isZero();
        assertThat(getChanges(0).changes()).noneMatch(change -> heldKeys.contains(change.objectKey()));
    }

    @Test
    void aMergeDoesNotRestoreASealedSegmentThatExpiresAfterItsSelection() {
        holdMerge();
        scale(List.of(ROOT), LEFT, RIGHT);

        awaitResult(new ExpireStream(STREAM_ID, new LineageMark(Long.MAX_VALUE / 2, List.of(LEFT, RIGHT)), 0));
        heldReplies.forEach(Runnable::run);
        world.runFor(INTERVAL.multipliedBy(5));

        assertThat(getTotals().storedBytes()).isZero();
        assertThat(getChanges(0).changes())
                .filteredOn(change -> heldKeys.contains(change.objectKey()))
                .extracting(ChunkChange::kind)
                .containsExactly(Kind.ADDED, Kind.REMOVED);
    }

    @Test
    void aMergedChunkWhoseReplyIsLateIsNoOrphan() {
        holdMerge();
        String key = heldKeys.iterator().next();

        world.runFor(ORPHAN_DELAY.multipliedBy(3));

        assertThat(listChunkKeys()).contains(key);
        heldReplies.forEach(Runnable::run);
        world.runFor(INTERVAL.multipliedBy(5));
        assertThat(replayChanges()).containsExactly(key);
        assertThat(readTieredEvents()).hasSize(72);
    }

    private void holdMerge() {
        tierCopyableChunks();
        stalledKeys = key -> key.contains("compacted");
        world.runFor(COMPACTION_AGE.plusMinutes(1));
        assertThat(heldKeys).hasSize(1);
    }

    @Test
    void keepsARemovedChunkUntilTheDeletionDelayAfterItsAcknowledgement() {
        tierEvents(0, 4);
        List<String> keys = listChunkKeys();
        expireEvents();
        startNextEpoch();
        world.runFor(DELETION_DELAY.multipliedBy(3));
        ChunkChanges log = getChanges(0);
        assertThat(log.changes())
                .extracting(ChunkChange::kind)
                .containsExactly(Kind.ADDED, Kind.SELECTION_CHANGED, Kind.REMOVED);

        acknowledgeChanges(log.getEndSequence() - 1, false);
        world.runFor(DELETION_DELAY.multipliedBy(3));
        acknowledgeChanges(log.getEndSequence(), false);
        world.runFor(DELETION_DELAY);
        assertThat(listChunkKeys()).hasSize(1).isEqualTo(keys);

        world.runFor(INTERVAL.multipliedBy(3));
        assertThat(listChunkKeys()).isEmpty();
        assertThat(listChangedStreams()).isEmpty();
    }

    @Test
    void reportsNoChunkThatARestoreWouldLose() {
        bucket.setOutage(true);
        TestConnection connection = connect();
        appendEvents(connection.openWriter(SESSION), 0, 4);
        connection.sendRequest(new FlushStream(STREAM_ID));
        bucket.setOutage(false);
        world.runUntil(() -> getTotals().untieredBytes() == 0, Duration.ofMinutes(1));

        String key = getChanges(0).changes().getFirst().objectKey();
        startRestoredEpoch(1);

        assertThat(getChanges(0).changes()).extracting(ChunkChange::objectKey).contains(key);
    }

    @Test
    void anIncompleteTableKeepsItsStreamChanged() {
        tierEvents(0, 4);

        acknowledgeChanges(1, true);
        assertThat(listChangedStreams()).containsExactly(new ChangedStream(STREAM_ID, STREAM.name(), false));
        acknowledgeChanges(1, false); // A delayed repeat.
        assertThat(getChanges(1)).isEqualTo(new ChunkChanges(1, List.of(ChunkChange.SELECTION_CHANGED)));
        acknowledgeChanges(2, false);
        assertThat(listChangedStreams()).isEmpty();
    }

    @Test
    void aDeletedStreamIsReportedUntilItsLastChangeIsAcknowledged() {
        tierEvents(0, 4);
        awaitResult(new ExpireStream(STREAM_ID, null, 0));
        world.runFor(DELETION_DELAY.multipliedBy(2));
        assertThat(listChangedStreams()).containsExactly(new ChangedStream(STREAM_ID, STREAM.name(), true));
        assertThat(listChunkKeys()).hasSize(1);

        acknowledgeChanges(getChanges(0).getEndSequence(), false);
        world.runFor(DELETION_DELAY.multipliedBy(2));

        assertThat(listChunkKeys()).isEmpty();
        assertThat(getChanges(0)).isEqualTo(new ChunkChanges(0, List.of()));
    }

    @Test
    void withoutTablesChunksAreDeletedAndALaterTableFindsTheGap() {
        tableDisabled = true;
        restartStore();
        tierEvents(0, 4);
        expireEvents();
        world.runFor(DELETION_DELAY.multipliedBy(2));

        assertThat(listChunkKeys()).isEmpty();
        assertThat(listChangedStreams()).hasSize(1);
        assertThat(getChanges(0).firstSequence()).isPositive();
    }

    @Test
    void aSharedChunkIsLoggedOnlyOnceItIsCompacted() {
        tierSharedChunk();
        assertThat(listChangedStreams()).isEmpty();
        assertThat(awaitResult(new FindSharedSlices(STREAM_ID)))
                .isEqualTo(new SharedSlices(List.of(new SharedSlice(new SegmentInfo(ROOT, KeyRange.ALL, 0), 0))));

        assertThat(awaitResult(new CompactSharedSlices(STREAM_ID))).isEqualTo(new Success());

        assertThat(awaitResult(new FindSharedSlices(STREAM_ID))).isEqualTo(new SharedSlices(List.of()));
        assertThat(getChanges(0).changes())
                .singleElement()
                .matches(change ->
                        change.kind() == Kind.ADDED && change.objectKey().startsWith("data/stream-1/"));
    }

    @Test
    void mergesChunksWithoutChangingEventsOrStoredBytes() {
        for (int index = 0; index < 3; index++) {
            tierEvents(index * 40, 40);
        }
        List<String> events = readTieredEvents();
        long storedBytes = getTotals().storedBytes();
        assertThat(replayChanges()).hasSize(3);

        world.runFor(COMPACTION_AGE.plusMinutes(1));

        assertThat(replayChanges()).hasSize(1);
        assertThat(getTotals().storedBytes()).isEqualTo(storedBytes);
        acknowledgeChanges(getChanges(0).getEndSequence(), false);
        world.runFor(DELETION_DELAY.multipliedBy(2));
        assertThat(listChunkKeys()).hasSize(1);
        assertThat(readTieredEvents()).hasSize(120).isEqualTo(events);
    }

    @Test
    void theObjectStoreCopiesChunksOfItsLeastPartSize() {
        tierCopyableChunks();
        List<String> events = readTieredEvents();

        world.runFor(COMPACTION_AGE.plusMinutes(1));

        assertThat(replayChanges()).hasSize(1);
        assertThat(bucket.getCopiedByteCount())
                .isEqualTo(Integer.BYTES + getTotals().storedBytes());
        assertThat(readTieredEvents()).hasSize(72).isEqualTo(events);
    }

    @Test
    void chunksOfABusyStreamAreMergedOnlyWithinAnHour() {
        // The chunks are a little over five intervals apart, so the hour ends between the second and the third.
        runUntilBeforeHour(INTERVAL.multipliedBy(8));
        tierCopyableChunks();

        world.runFor(COMPACTION_AGE.plusMinutes(1));

        assertThat(replayChanges()).hasSize(2);
    }

    @Test
    void largeChunksThatDidNotCompressToHalfAreNotMerged() {
        tierChunks(Base64.getEncoder()::encodeToString);

        world.runFor(COMPACTION_AGE.plusMinutes(1));

        assertThat(replayChanges()).hasSize(3);
    }

    @Test
    void aDamagedChunkIsNotMerged() {
        tierCopyableChunks();
        Set<String> keys = replayChanges();
        bucket.findObject(keys.iterator().next())[100]++;

        world.runFor(COMPACTION_AGE.plusMinutes(1));

        assertThat(replayChanges()).isEqualTo(keys);
        assertThat(listChunkKeys()).containsAll(keys);
    }

    @Test
    void aLaterOwnerAbortsAnIncompleteCopy() {
        tierCopyableChunks();
        bucket.setUploadRefusal(key -> key.contains("compacted"));
        world.runFor(COMPACTION_AGE.plusMinutes(1));
        assertThat(bucket.getIncompleteUploadKeys()).hasSize(1);

        bucket.setUploadRefusal(_ -> false);
        startNextEpoch();
        world.runFor(ORPHAN_DELAY.plusMinutes(1));

        assertThat(bucket.getIncompleteUploadKeys()).isEmpty();
        assertThat(readTieredEvents()).hasSize(72);
    }

    /** Each is compacted from a small one, and is then above {@link SimulatedObjectStore#MIN_COPY_BYTES}. */
    private void tierCopyableChunks() {
        tierChunks(HexFormat.of()::formatHex);
    }

    /** Tiers three chunks of events whose keys and values are random bytes in {@code encoding}. */
    private void tierChunks(Function<byte[], String> encoding) {
        var random = new SplittableRandom(1);
        for (int index = 0; index < 3; index++) {
            TestConnection writer = connect().openWriter(new WriterSession("writer-" + index, 1, false));
            String[] events = new String[24];
            for (int sequence = 0; sequence < events.length; sequence++) {
                byte[] key = new byte[220];
                random.nextBytes(key);
                events[sequence] = encoding.apply(key) + ":" + sequence;
            }
            assertThat(writer.append(ROOT, events)).isNull();
            flushStream();
            world.runFor(INTERVAL.multipliedBy(5));
        }
    }

    /** Returns the chunks that the whole log leaves. */
    private Set<String> replayChanges() {
        Set<String> keys = new HashSet<>();
        for (ChunkChange change : getChanges(0).changes()) {
            assertThat(change.kind() == Kind.ADDED ? keys.add(change.objectKey()) : keys.remove(change.objectKey()))
                    .isTrue();
        }
        return keys;
    }

    private List<String> readTieredEvents() {
        TestConnection reader = connect().subscribe(ROOT, 0, UNLIMITED_CREDIT);
        world.runUntil(() -> !reader.received.getMessages().isEmpty(), Duration.ofMinutes(1));
        List<String> events = new ArrayList<>();
        for (Slice slice :
                reader.received.getMessages(TieredSlices.class).getFirst().slices()) {
            byte[] chunk = bucket.findObject(slice.objectKey());
            DecodedSlice decoded = SliceReader.decodeSlice(
                    slice, Unpooled.wrappedBuffer(chunk, (int) slice.byteOffset(), slice.byteLength()));
            IntStream.range(0, slice.eventCount())
                    .forEach(index -> events.add(decoded.getOffset(index) + ":" + decoded.getKey(index)));
        }
        return events;
    }

    private void tierEvents(int firstSequence, int eventCount) {
        appendEvents(
                connect().openWriter(new WriterSession("writer-" + firstSequence, 1, false)),
                firstSequence,
                eventCount);
        flushStream();
        world.runFor(INTERVAL.multipliedBy(5));
    }

    private void expireEvents() {
        awaitResult(new ExpireStream(STREAM_ID, new LineageMark(Long.MAX_VALUE / 2, List.of()), 0));
    }

    private ProgressStatus compareProgress(LogPosition position) {
        return ((ProgressCompared) awaitResult(new CompareProgress(STREAM_ID, 0, position))).status();
    }

    private ChunkChanges getChanges(long fromSequence) {
        return (ChunkChanges) awaitResult(new GetChunkChanges(STREAM_ID, fromSequence));
    }

    private List<ChangedStream> listChangedStreams() {
        return ((ChangedStreams) awaitResult(new ListChangedStreams())).streams();
    }

    private void acknowledgeChanges(long endSequence, boolean incomplete) {
        assertThat(awaitResult(new AcknowledgeChanges(STREAM_ID, endSequence, incomplete)))
                .isEqualTo(new Success());
    }

    private List<String> listChunkKeys() {
        return bucket.getKeys().stream().filter(key -> key.startsWith("data/")).toList();
    }
}
