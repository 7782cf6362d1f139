package io.tierstream.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.tierstream.chunk.ChunkWriter;
import io.tierstream.client.admin.TieredCut.UnsharedCut;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.IcebergMessage.AcknowledgeChanges;
import io.tierstream.protocol.message.IcebergMessage.ChangedStreams;
import io.tierstream.protocol.message.IcebergMessage.CheckTableObject;
import io.tierstream.protocol.message.IcebergMessage.ChunkChanges;
import io.tierstream.protocol.message.IcebergMessage.CompareProgress;
import io.tierstream.protocol.message.IcebergMessage.GetChunkChanges;
import io.tierstream.protocol.message.IcebergMessage.GetLogPosition;
import io.tierstream.protocol.message.IcebergMessage.ListChangedStreams;
import io.tierstream.protocol.message.IcebergMessage.LogPosition;
import io.tierstream.protocol.message.IcebergMessage.ProgressCompared;
import io.tierstream.protocol.message.IcebergMessage.ProgressStatus;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.message.SegmentMessage.SegmentUsage;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.FutureEventTimes;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.ProblemRegistry;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The stream has a busy segment in unshared chunks, and a quiet one whose container tiers it in shared chunks. */
class TableWriterTest {
    private static final TableKeys KEYS = new TableKeys("fleet", 7);
    private static final long BUSY_SEGMENT_ID = 1;
    private static final long QUIET_SEGMENT_ID = 2;

    private final MapObjectStore store = new MapObjectStore("bucket");
    private final BlockingBucket bucket = new BlockingBucket(store);
    private final ExecutorService executor = Executors.newFixedThreadPool(2);
    private final TableLocks locks = new TableLocks();
    private FakeClusterSource cluster = new FakeClusterSource();
    private TableWriter writer = createWriter();

    @AfterEach
    void stopExecutor() {
        executor.close();
    }

    @Test
    void theQuietKeysOfABusyStreamAdvanceWithOneVersionInEachInterval() {
        for (int index = 0; index < 5; index++) {
            cluster.tierBusyEvents(100);
            cluster.tierQuietEvents(1);
            runIntervals(1);
        }

        assertThat(countRows()).isEqualTo(505);
        assertThat(cluster.acknowledgementCount).isEqualTo(5);
    }

    @Test
    void aFlushAfterAnOutageEndsTheProblemBeforeTheNextInterval() throws InterruptedException {
        var problems = new ProblemRegistry();
        var outage = new AtomicBoolean(true);
        cluster.changeLister = () -> outage.get()
                ? CompletableFuture.failedFuture(new TierstreamException(ErrorCode.UNAVAILABLE, "connection refused"))
                : CompletableFuture.completedFuture(new ChangedStreams(List.of()));
        var config = new TableConfig(true, Duration.ofHours(1), Duration.ofHours(1));
        var publisher = new TablePublisher(config, cluster, problems, "cluster", () -> 1, store);
        try {
            for (int round = 0; round < 3; round++) {
                publisher.startChangedStreams();
            }
            assertThat(problems.listProblems(1)).hasSize(1);
            outage.set(false);

            publisher.publishTable(KEYS.streamName()).join();

            for (int attempt = 0; attempt < 3000 && !problems.listProblems(1).isEmpty(); attempt++) {
                Thread.sleep(10);
            }
            assertThat(problems.listProblems(1)).isEmpty();
        } finally {
            publisher.close();
        }
    }

    @Test
    void theLastWindowsOfABurstReachTheTable() {
        cluster.tierBusyEvents(100);
        cluster.untieredEventCount = 1;
        runIntervals(10);
        assertThat(cluster.acknowledgementCount).isEqualTo(1);

        cluster.tierQuietEvents(1);
        runIntervals(10);
        cluster.untieredEventCount = 0;
        cluster.tierQuietEvents(1);
        runIntervals(1);

        assertThat(countRows()).isEqualTo(102);
        assertThat(cluster.changed).isFalse();
    }

    @Test
    void theNextWriterAddsTheQuietKeysAfterAFailover() {
        cluster.tierBusyEvents(100);
        cluster.tierQuietEvents(1);
        runIntervals(1);

        writer = createWriter();
        runIntervals(2);

        assertThat(countRows()).isEqualTo(101);
    }

    @Test
    void aPeriodicCompactionInOneContainerAddsTheKeysOfTheOthers() {
        cluster.tierQuietEvents(1);
        cluster.addChunk("/compacted-busy", BUSY_SEGMENT_ID, 0, 100);
        cluster.busyEndOffset = 100;

        runIntervals(2);

        assertThat(countRows()).isEqualTo(101);
    }

    @Test
    void aStreamThatHasBecomeSmallGetsNoFurtherObjects() {
        cluster.tierBusyEvents(100);
        cluster.untieredEventCount = 1;
        runQuietIntervals(3);
        Set<String> objectKeys = Set.copyOf(store.objects.keySet());

        runQuietIntervals(10);

        assertThat(store.objects).containsOnlyKeys(objectKeys);
    }

    @Test
    void aFailedCompactionDoesNotDelayTheBusyKeys() {
        cluster.tierBusyEvents(100);
        runQuietIntervals(1);
        cluster.maxCompactedEventCount = 0;
        cluster.tierBusyEvents(100);

        assertThatThrownBy(() -> runIntervals(1)).hasMessageContaining("timed out");

        assertThat(countRows()).isEqualTo(200);
    }

    @Test
    void aFlushEndsThoughSharedSlicesArriveFasterThanTheyAreCompacted() {
        cluster.tierQuietEvents(30);
        cluster.maxCompactedEventCount = 10;

        writer.publishTieredEvents(writer.compactTieredEvents(KEYS.streamName()));

        assertThat(countRows()).isEqualTo(30);
    }

    @Test
    void aFlushFailsIfItsCompactionMakesNoProgress() {
        cluster.tierQuietEvents(1);
        cluster.maxCompactedEventCount = 0;

        assertThatThrownBy(() -> writer.compactTieredEvents(KEYS.streamName())).hasMessageContaining("timed out");
    }

    @ParameterizedTest
    @EnumSource(names = {"FOREIGN", "UNKNOWN"})
    void anUpdateDoesNotContinueTheVersionOfACopiedCluster(ProgressStatus status) {
        runCopiedCluster(() -> runIntervals(1));
        cluster.otherPositionStatus = status;

        cluster.tierBusyEvents(10);
        runIntervals(1);

        assertThat(countRows()).isEqualTo(110);
    }

    @Test
    void aLoadReplacesTheVersionOfACopiedClusterThoughTheStreamIsUnchanged() {
        runCopiedCluster(() -> runIntervals(1));

        writer.loadTable(KEYS.streamName());

        assertThat(countRows()).isEqualTo(100);
    }

    @Test
    void aTableSurvivesTheDeletionOfItsStreamInACopiedCluster() {
        runCopiedCluster(() -> writer.dropTable(KEYS, List.of(0)));
        var cleaner = new TableCleaner(bucket, new TableLocks());
        cleaner.runPass();

        writer.loadTable(KEYS.streamName());
        cleaner.runPass();

        assertThat(countRows()).isEqualTo(100);
    }

    @Test
    void aVersionInAnOldCopyOfTheBucketIsNotAcknowledged() {
        cluster.tierBusyEvents(100);
        cluster.bucketIncomplete = true;

        assertThatThrownBy(() -> runIntervals(1)).hasMessageContaining("the bucket lacks");
        assertThatThrownBy(() -> writer.dropTable(KEYS, List.of(0))).hasMessageContaining("the bucket lacks");
        store.objects.keySet().removeIf(key -> key.startsWith(TableKeys.ROOT_PREFIX));
        cluster.bucketIncomplete = false;
        runIntervals(1);

        assertThat(countRows()).isEqualTo(100);
    }

    @Test
    void theNextWriterReplacesAVersionWhoseSuccessorWentToAnUndetectedCopy() {
        cluster.tierBusyEvents(100);
        runIntervals(2);
        Set<String> realKeys = Set.copyOf(store.objects.keySet());
        cluster.tierBusyEvents(10);
        runIntervals(2);
        store.objects.keySet().removeIf(key -> key.startsWith(TableKeys.ROOT_PREFIX) && !realKeys.contains(key));
        cluster.position = new LogPosition(2, 2, 20);
        cluster.otherPositionStatus = ProgressStatus.STALE;

        createWriter().verifyTable(KEYS);

        assertThat(countRows()).isEqualTo(110);
    }

    @Test
    void theDeletionOfAStreamIsAcknowledgedDespiteTheEmptyTombstoneOfAnEarlierRelease() {
        cluster.tierBusyEvents(100);
        runIntervals(1);
        bucket.writeObject(KEYS.getTombstoneKey(), new byte[0]);

        writer.dropTable(KEYS, List.of(0));

        assertThat(cluster.acknowledgementCount).isEqualTo(2);
    }

    @Test
    void theCleanerDeletesNoTombstoneDuringItsCheck() throws InterruptedException {
        cluster.tierBusyEvents(100);
        runIntervals(1);
        writer.dropTable(KEYS, List.of(0));
        var cleaner = new TableCleaner(bucket, locks);
        cleaner.runPass();
        var cleanerThread = new Thread(cleaner::runPass);
        cluster.requestObserver = request -> {
            if (request instanceof CheckTableObject) {
                cleanerThread.start();
                while (cleanerThread.isAlive() && cleanerThread.getState() != Thread.State.WAITING) {
                    Thread.onSpinWait();
                }
            }
        };

        writer.dropTable(KEYS, List.of(0));

        cleanerThread.join();
        assertThat(bucket.listKeys(TableKeys.ROOT_PREFIX, "")).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"VERIFIED", "UNKNOWN"})
    void aLoadGetsThePreviousVersionDuringTheFirstUpdateOfAWriter(ProgressStatus status) {
        cluster.tierBusyEvents(100);
        runIntervals(1);
        var previousVersion = writer.loadTable(KEYS.streamName());
        cluster.position = new LogPosition(2, 2, 20);
        cluster.otherPositionStatus = status;
        writer = createWriter();
        cluster.tierBusyEvents(10);
        cluster.requestObserver = request -> {
            if (request instanceof GetLogPosition) {
                assertThat(executor.submit(() -> writer.loadTable(KEYS.streamName())))
                        .succeedsWithin(Duration.ofSeconds(10))
                        .isEqualTo(previousVersion);
            }
        };

        runIntervals(1);

        assertThat(countRows()).isEqualTo(110);
    }

    @Test
    void aClusterThatMayNotChangeTheBucketDeletesNoTombstone() {
        runCopiedCluster(() -> writer.dropTable(KEYS, List.of(0)));
        cluster.bucketIncomplete = true;

        assertThatThrownBy(() -> writer.loadTable(KEYS.streamName())).hasMessageContaining("the bucket lacks");

        assertThat(store.objects).containsKey(KEYS.getTombstoneKey());
    }

    /** Publishes 100 events, runs {@code task} in a copy that has tiered 5 more, and restarts the original. */
    private void runCopiedCluster(Runnable task) {
        cluster.tierBusyEvents(100);
        runIntervals(2);
        FakeClusterSource original = cluster;
        cluster = new FakeClusterSource();
        cluster.position = new LogPosition(2, 2, 20);
        cluster.otherPositionStatus = ProgressStatus.VERIFIED;
        cluster.addChunk("/copy", BUSY_SEGMENT_ID, 100, 5);
        cluster.busyEndOffset = 105;
        writer = createWriter();
        task.run();
        cluster = original;
        writer = createWriter();
    }

    private TableWriter createWriter() {
        return new TableWriter(cluster, "cluster", bucket, locks, executor, Duration.ofHours(1));
    }

    private void runQuietIntervals(int intervalCount) {
        for (int index = 0; index < intervalCount; index++) {
            cluster.tierQuietEvents(1);
            runIntervals(1);
        }
    }

    private void runIntervals(int intervalCount) {
        for (int index = 0; index < intervalCount && cluster.changed; index++) {
            writer.publishChanges(KEYS);
        }
    }

    private long countRows() {
        return Long.parseLong(StoredTable.loadNewest(bucket, KEYS)
                .current()
                .currentSnapshot()
                .summary()
                .get("total-records"));
    }

    private final class FakeClusterSource extends ClusterSource {
        private final Set<String> addedKeys = new TreeSet<>();
        private final Set<String> chunkKeys = new TreeSet<>();
        private LogPosition position = new LogPosition(1, -1, 10);
        private ProgressStatus otherPositionStatus = ProgressStatus.FOREIGN;
        private Consumer<Message> requestObserver = _ -> {};
        private Supplier<CompletableFuture<Message>> changeLister = CompletableFuture::new;
        private boolean bucketIncomplete;
        private boolean changed;
        private int acknowledgementCount;
        private long busyEndOffset;
        private long compactedEndOffset;
        private int sharedEventCount;
        private int untieredEventCount;

        /** A compaction of more events times out after these, by when twice as many have been tiered. */
        private int maxCompactedEventCount = Integer.MAX_VALUE;

        FakeClusterSource() {
            super(null);
        }

        @Override
        long fetchTimeMillis(Duration age) {
            return System.currentTimeMillis() - age.toMillis();
        }

        @Override
        int fetchFeatureLevel() {
            return 5;
        }

        void tierBusyEvents(int eventCount) {
            addChunk("/" + busyEndOffset, BUSY_SEGMENT_ID, busyEndOffset, eventCount);
            busyEndOffset += eventCount;
        }

        void tierQuietEvents(int eventCount) {
            sharedEventCount += eventCount;
        }

        void addChunk(String keySuffix, long segmentId, long firstOffset, int eventCount) {
            String key = "data" + keySuffix;
            var slices = List.of(TableUpdateTest.createSlice(segmentId, firstOffset, eventCount, firstOffset));
            store.putObject(
                    key,
                    ChunkWriter.writeChunk(ByteBufAllocator.DEFAULT, key, slices)
                            .content());
            addedKeys.add(key);
            chunkKeys.add(key);
            changed = true;
        }

        @Override
        Layout fetchLayout(String name) {
            return new Layout(
                    new StreamInfo(KEYS.streamId(), name, StreamConfig.DEFAULT, 0),
                    0,
                    List.of(),
                    List.of(0),
                    0,
                    Long.MIN_VALUE);
        }

        /** Receives only compaction requests and listings of the changed streams. */
        @Override
        <T extends Message> CompletableFuture<T> startContainerCall(
                int containerId, Message request, Class<T> resultType) {
            if (request instanceof ListChangedStreams) {
                return changeLister.get().thenApply(resultType::cast);
            }
            int eventCount = Math.min(sharedEventCount, maxCompactedEventCount);
            if (eventCount > 0) {
                addChunk("/compacted-" + compactedEndOffset, QUIET_SEGMENT_ID, compactedEndOffset, eventCount);
                compactedEndOffset += eventCount;
                sharedEventCount -= eventCount;
            }
            if (sharedEventCount == 0) {
                return CompletableFuture.completedFuture(resultType.cast(new Success()));
            }
            tierQuietEvents(2 * eventCount);
            return CompletableFuture.failedFuture(
                    new TierstreamException(ErrorCode.TIMEOUT, "the compaction timed out"));
        }

        @Override
        <T extends Message> Map<Integer, T> callContainers(
                Collection<Integer> containerIds, IntFunction<Message> requestFactory, Class<T> resultType) {
            requestObserver.accept(requestFactory.apply(0));
            Message result = switch (requestFactory.apply(0)) {
                case GetLogPosition _ -> position;
                case CheckTableObject _
                when bucketIncomplete ->
                    throw new TierstreamException(ErrorCode.OBJECT_NOT_FOUND, "the bucket lacks a manifest");
                case CheckTableObject request -> {
                    if (request.objectKey() != null) {
                        bucket.readRange(request.objectKey(), 0, 1); // A container sends the same request.
                    }
                    yield new Success();
                }
                case CompareProgress request ->
                    new ProgressCompared(
                            request.position().equals(position) ? ProgressStatus.VERIFIED : otherPositionStatus);
                case GetChunkChanges _ -> new ChunkChanges(0, List.of());
                case AcknowledgeChanges request -> {
                    changed = request.incomplete();
                    addedKeys.clear();
                    acknowledgementCount++;
                    yield new Success();
                }
                case Message request -> throw new AssertionError("unexpected request=" + request);
            };
            return Map.of(0, resultType.cast(result));
        }

        @Override
        UnsharedCut resolveCut(Layout layout) {
            long tieredEndOffset = compactedEndOffset + sharedEventCount;
            var tail = new SegmentTail(
                    QUIET_SEGMENT_ID,
                    tieredEndOffset + untieredEventCount,
                    0,
                    List.of(),
                    0,
                    FutureEventTimes.NONE,
                    new SegmentUsage(0, tieredEndOffset, 0, 0, 0),
                    null);
            return new UnsharedCut(
                    new TreeMap<>(Map.of(BUSY_SEGMENT_ID, busyEndOffset, QUIET_SEGMENT_ID, compactedEndOffset)),
                    tail.endOffset() > compactedEndOffset ? List.of(tail) : List.of());
        }

        @Override
        StreamChanges fetchChanges(
                Layout layout,
                String clusterId,
                TableProgress progress,
                boolean verified,
                TableMemory.Reservation memory) {
            UnsharedCut cut = resolveCut(layout);
            var selection = new RowSelection(Long.MIN_VALUE, cut.endOffsets(), new TreeSet<>());
            boolean complete = !verified || !progress.clusterId().equals(clusterId);
            return new StreamChanges(
                    clusterId,
                    selection,
                    complete,
                    new TreeSet<>(complete ? chunkKeys : addedKeys),
                    Map.of(),
                    complete ? null : Set.copyOf(addedKeys),
                    Map.of(),
                    fetchLogPositions(layout),
                    cut.laterTails());
        }
    }
}
