package io.tierstream.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.tierstream.chunk.ChunkConcatenation;
import io.tierstream.chunk.ChunkWriter;
import io.tierstream.chunk.EncodedChunk;
import io.tierstream.chunk.SliceInput;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocolserver.runtime.ObjectRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commits versions over real chunks. The Iceberg library plans the scans, and DuckDB reads the files. */
class TableUpdateTest {
    private static final TableKeys KEYS = new TableKeys("fleet", 7);
    private static final long BASE_MICROS = toMicros("2027-03-10T10:10:00Z");
    private static final long NO_START = Long.MIN_VALUE;

    @TempDir
    Path directory;

    private final MapObjectStore store = new MapObjectStore("bucket");
    private final BlockingBucket bucket = new BlockingBucket(store);
    private final ExecutorService executor = Executors.newFixedThreadPool(2);
    private final TableCleaner cleaner = new TableCleaner(bucket, new TableLocks());
    private final NavigableSet<Long> discardedIds = new TreeSet<>();

    private Duration snapshotRetention = Duration.ZERO;
    private int featureLevel = RecordCodec.FORMAT_VERSION;
    private List<String> extraLoggedKeys = List.of();

    @AfterEach
    void stopExecutor() {
        executor.close();
    }

    @Test
    void showsTheRowsBetweenTheStartAndTheCutAsBothAdvance() throws Exception {
        storeChunk("a", createSlice(1, 0, 100, BASE_MICROS), createSlice(3, 0, 100, BASE_MICROS + 100));
        storeChunk("b", createSlice(3, 100, 100, BASE_MICROS + 200));

        commit(NO_START, Map.of(1L, 100L, 3L, 0L), Set.of("a", "b"), Map.of());
        assertThat(readRows()).isEqualTo(listPositions(1, 0, 100));
        assertThat(loadTable().getProgress().pendingChunks()).containsOnlyKeys("a", "b");

        // As many rows are hidden as before, but other ones.
        commit(BASE_MICROS + 30, Map.of(3L, 30L), Set.of(), Map.of());
        assertThat(readRows()).isEqualTo(concatenate(listPositions(1, 30, 100), listPositions(3, 0, 30)));

        commit(BASE_MICROS + 30, Map.of(4L, 0L), Set.of(), Map.of());
        assertThat(readRows()).isEqualTo(concatenate(listPositions(1, 30, 100), listPositions(3, 0, 200)));
        assertThat(loadTable().getProgress().pendingChunks()).isEmpty();

        commit(BASE_MICROS + 250, Map.of(4L, 0L), Set.of(), Map.of());
        assertThat(readRows()).isEqualTo(listPositions(3, 150, 200));
        assertThat(loadTable().current().currentSnapshot().summary())
                .containsEntry("total-data-files", "1")
                .containsEntry("total-delete-files", "1")
                .containsEntry(TableUpdate.END_OFFSETS, "4:0")
                .containsEntry(TableUpdate.START_TIME, "2027-03-10T10:10:00.000250Z");
    }

    @Test
    void replacesChunksByTheirConcatenation() throws Exception {
        List<EncodedChunk> sources = List.of(
                storeChunk("a", createSlice(1, 0, 50, BASE_MICROS), createSlice(2, 0, 10, BASE_MICROS)),
                storeChunk("b", createSlice(1, 50, 50, BASE_MICROS + 50)));
        commit(BASE_MICROS + 5, Map.of(3L, 0L), Set.of("a", "b"), Map.of());
        List<String> rows = readRows();

        concatenateChunks("c", sources);
        commit(BASE_MICROS + 5, Map.of(3L, 0L), Set.of("c"), Map.of("a", BASE_MICROS, "b", BASE_MICROS + 50));

        assertThat(planChunkKeys(Expressions.alwaysTrue())).containsExactly("c");
        assertThat(readRows()).hasSize(100).isEqualTo(rows);
    }

    /** The indexes of the hidden rows alone would exceed the heap of the tests. */
    @Test
    void hidesHundredsOfMillionsOfRowsOfOneChunk() throws Exception {
        int sliceRowCount = 1 << 17;
        int expiredSliceCount = 2200;
        var expiredSlice = new SliceInput("fleet", 1);
        byte[] record = EventRecord.encode(new byte[1], new byte[1], EventRecord.NO_EVENT_TIME, List.of());
        ByteBuf block = Unpooled.buffer();
        EventBlock.writeHeader(block, sliceRowCount * record.length, sliceRowCount, 1, 0, BASE_MICROS, 0, 0);
        IntStream.range(0, sliceRowCount).forEach(_ -> block.writeBytes(record));
        expiredSlice.addBlock(block, 0);
        List<EncodedChunk> sources =
                new ArrayList<>(Collections.nCopies(expiredSliceCount, storeChunk("a", expiredSlice)));
        sources.add(storeChunk("b", createSlice(2, 0, 10, BASE_MICROS + 1)));
        concatenateChunks("c", sources);

        commit(BASE_MICROS + 4, Map.of(3L, 0L), Set.of("c"), Map.of());

        long hiddenCount = (long) expiredSliceCount * sliceRowCount + 3;
        DeleteFile deletes = planTasks(loadTable(), Expressions.alwaysTrue())
                .getFirst()
                .deletes()
                .getFirst();
        assertThat(deletes.recordCount()).isEqualTo(hiddenCount);
        try (var connection = DriverManager.getConnection("jdbc:duckdb:;autoinstall_known_extensions=false");
                var statement = connection.createStatement();
                var result = statement.executeQuery(
                        "SELECT count(*), sum(pos)::BIGINT FROM read_parquet('%s')".formatted(exportFile(deletes)))) {
            assertThat(result.next()).isTrue();
            assertThat(result.getLong(1)).isEqualTo(hiddenCount);
            // The last slice is sorted by key, so its first three events are its rows 0, 2 and 4.
            assertThat(result.getLong(2)).isEqualTo(hiddenCount * (hiddenCount - 1) / 2 + 3);
        }
    }

    @Test
    void aCompleteListDropsAbsentChunksAndHidesDiscardedSegments() throws Exception {
        storeChunk("a", createSlice(1, 0, 10, BASE_MICROS));
        storeChunk("b", createSlice(2, 0, 10, BASE_MICROS), createSlice(3, 0, 10, BASE_MICROS));
        storeChunk("c", createSlice(4, 0, 10, BASE_MICROS));
        commit(NO_START, Map.of(5L, 0L), Set.of("a", "b", "c"), Map.of());
        discardedIds.add(3L);
        store.readKeys.clear();

        commit(loadTable(), true, NO_START, Map.of(5L, 0L), Set.of("a", "b"), Map.of());

        assertThat(store.readKeys).doesNotContain("a", "c");
        assertThat(readRows()).isEqualTo(concatenate(listPositions(1, 0, 10), listPositions(2, 0, 10)));
    }

    @Test
    void findsAChunkOnBothSidesOfEveryPartitionBoundary() throws IOException {
        List<String> boundaries = List.of(
                "2027-03-10T10:10:00Z",
                "2027-03-10T11:00:00Z",
                "2027-03-11T00:00:00Z",
                "2027-04-01T00:00:00Z",
                "2028-01-01T00:00:00Z");
        boundaries.forEach(time -> storeChunk(time.replace(':', '-'), createSlice(1, 0, 10, toMicros(time) - 5)));

        commit(NO_START, Map.of(2L, 0L), Set.copyOf(store.objects.keySet()), Map.of());

        assertThat(planTasks(loadTable(), Expressions.alwaysTrue()))
                .extracting(task -> task.file().specId())
                .containsExactlyInAnyOrder(0, 1, 2, 3, 4);
        for (String time : boundaries) {
            for (long timeMicros : List.of(toMicros(time) - 5, toMicros(time) + 4)) {
                assertThat(planChunkKeys(Expressions.equal("append_time", timeMicros)))
                        .containsExactly(time.replace(':', '-'));
            }
        }
    }

    @Test
    void prunesChunksByKeyAndEventTime() throws IOException {
        storeChunk("a", createSlice(1, 0, 10, BASE_MICROS));
        storeChunk("b", createSlice(2, 100, 10, BASE_MICROS));
        commit(NO_START, Map.of(3L, 0L), Set.of("a", "b"), Map.of());

        assertThat(planChunkKeys(Expressions.greaterThanOrEqual("key", UTF_8.encode("region-2/"))))
                .containsExactly("b");
        assertThat(planChunkKeys(Expressions.lessThan("event_time", 100L))).containsExactly("a");
    }

    @Test
    void aStaleWriterCommitsNothingEvenIfItsVersionWasDeleted() {
        commit(NO_START, Map.of(1L, 0L), Set.of(), Map.of());
        StoredTable stale = loadTable();
        Map<String, byte[]> staleFiles = Map.copyOf(store.objects);
        commit(NO_START, Map.of(2L, 0L), Set.of(), Map.of());
        Runnable staleCommit = () -> commit(stale, false, NO_START, Map.of(9L, 0L), Set.of(), Map.of());
        assertThatThrownBy(staleCommit::run).hasMessageContaining("another node has written");

        commit(NO_START, Map.of(3L, 0L), Set.of(), Map.of());
        cleaner.runPass();
        cleaner.runPass();
        staleFiles.forEach(store.objects::putIfAbsent);

        assertThatThrownBy(staleCommit::run).hasMessageContaining("another node has written");
        assertThat(loadTable().current().currentSnapshot().summary()).containsEntry(TableUpdate.END_OFFSETS, "3:0");
        assertThat(store.objects.get(KEYS.getVersionHintKey())).asString().isEqualTo("1000000003");
    }

    @Test
    void aPassKeepsEveryVersionSinceThePreviousPassAndDeletesTheRest() throws Exception {
        Map<Integer, List<String>> rowsByVersion = new TreeMap<>();
        for (int index = 0; index < 24; index++) {
            storeChunk("c" + index, createSlice(1, 10L * index, 10, BASE_MICROS + 10L * index));
            commit(BASE_MICROS + 3L * index, Map.of(1L, 10L * index + 5), Set.of("c" + index), Map.of());
            rowsByVersion.put(loadTable().getVersion(), listPositions(1, 3 * index, 10 * index + 5));
            if (index == 5 || index == 20 || index == 23) {
                cleaner.runPass();
            }
        }

        assertThat(bucket.listKeys(KEYS.getVersionPrefix(), "")).hasSize(4).allSatisfy(key -> {
            int version = TableKeys.parseVersion(key);
            assertThat(readRows(StoredTable.loadVersion(bucket, KEYS, version))).isEqualTo(rowsByVersion.get(version));
        });
        cleaner.runPass();
        assertThat(readRows()).isEqualTo(rowsByVersion.get(loadTable().getVersion()));
        assertThat(bucket.listKeys(KEYS.getLocationKey() + "/deletes/", "")).hasSize(2);
        assertThat(bucket.listKeys(KEYS.getLocationKey() + "/metadata/", ""))
                .hasSize(3
                        + loadTable()
                                .current()
                                .currentSnapshot()
                                .allManifests(loadTable().io())
                                .size());
        assertThat(bucket.listKeys("c", "")).hasSize(24);
    }

    @Test
    void appendsEveryEventOnceThroughMergesCutsAndCleaning() throws Exception {
        featureLevel = 4; // From level 5, a cut inside a slice gives an overwrite; see IncrementalReadTest.
        snapshotRetention = Duration.ofHours(1);
        EncodedChunk first = storeChunk("a", createSlice(1, 0, 50, BASE_MICROS));
        commit(loadTable(), true, NO_START, Map.of(1L, 20L), Set.of("a"), Map.of());
        EncodedChunk second = storeChunk("b", createSlice(1, 50, 50, BASE_MICROS + 50));
        concatenateChunks("/compacted-1", List.of(first, second));
        storeChunk("/compacted-unshared-2", createSlice(2, 0, 10, BASE_MICROS));
        extraLoggedKeys = List.of("b");
        commit(
                NO_START,
                Map.of(1L, 100L, 2L, 0L),
                Set.of("/compacted-1", "/compacted-unshared-2"),
                Map.of("a", BASE_MICROS, "b", BASE_MICROS + 50));
        extraLoggedKeys = List.of();
        commit(BASE_MICROS + 5, Map.of(3L, 0L), Set.of(), Map.of());
        cleaner.runPass();
        cleaner.runPass();

        assertThat(listOperations())
                .containsExactly(
                        "append a", "replace", "append /compacted-unshared-2 b", "replace", "append", "replace");
        assertThat(readRows()).isEqualTo(concatenate(listPositions(1, 5, 100), listPositions(2, 5, 10)));
    }

    @Test
    void startsAnIncompleteHistoryWithAnOverwrite() throws Exception {
        snapshotRetention = Duration.ofNanos(1);
        for (int index = 0; index < 4; index++) {
            storeChunk("c" + index, createSlice(1, 10L * index, 10, BASE_MICROS));
            commit(loadTable(), index == 0, NO_START, Map.of(2L, 0L), Set.of("c" + index), Map.of());
            while (System.currentTimeMillis()
                    <= loadTable().current().currentSnapshot().timestampMillis()) {
                Thread.onSpinWait();
            }
        }
        assertThat(listOperations())
                .containsExactly("overwrite", "overwrite", "append c2", "replace", "append c3", "replace");

        // A listing that agrees with the logs continues the history, and one that lacks chunks does not.
        storeChunk("c4", createSlice(1, 40, 10, BASE_MICROS));
        extraLoggedKeys = List.of("c4");
        commit(loadTable(), true, NO_START, Map.of(2L, 0L), Set.of("c0", "c1", "c2", "c3", "c4"), Map.of());
        assertThat(listOperations()).endsWith("append c3", "replace", "append c4", "replace");
        extraLoggedKeys = List.of();
        commit(loadTable(), true, NO_START, Map.of(2L, 0L), Set.of("c0"), Map.of());
        assertThat(listOperations()).containsExactly("overwrite", "overwrite");
        commit(loadTable(), true, NO_START, Map.of(2L, 0L), Set.of("c0", "c1"), Map.of());
        assertThat(listOperations()).containsExactly("overwrite", "overwrite");

        extraLoggedKeys = List.of("missing");
        commit(NO_START, Map.of(2L, 0L), Set.of(), Map.of("missing", BASE_MICROS));
        assertThat(listOperations()).containsExactly("overwrite", "overwrite");
    }

    @Test
    void deletesATableOnePassAfterItsTombstone() {
        commit(NO_START, Map.of(1L, 0L), Set.of(), Map.of());
        cleaner.runPass();
        bucket.writeObject(KEYS.getTombstoneKey(), new byte[0]);

        cleaner.runPass();
        assertThat(loadTable().hasSnapshot()).isTrue();
        cleaner.runPass();
        assertThat(store.objects).isEmpty();
    }

    @Test
    void aCopyInAnotherBucketStartsWithoutTheOriginalsFiles() {
        commit(NO_START, Map.of(1L, 0L), Set.of(), Map.of());
        var copy = new MapObjectStore("copy");
        copy.objects.putAll(store.objects);

        StoredTable table = StoredTable.loadNewest(new BlockingBucket(copy), KEYS);

        assertThat(table.hasSnapshot()).isFalse();
        assertThat(table.getProgress()).isEqualTo(TableProgress.NONE);
        assertThat(table.getVersion()).isEqualTo(TableKeys.FIRST_VERSION);
    }

    @Test
    void aDamagedChunkIsAnErrorThatNamesItAndCommitsNothing() {
        store.objects.put("damaged", new byte[100]);

        assertThatThrownBy(() -> commit(NO_START, Map.of(1L, 0L), Set.of("damaged"), Map.of()))
                .hasMessageContaining("objectKey=damaged is corrupt");
        assertThat(loadTable().hasSnapshot()).isFalse();
    }

    static HistoryContext createContext(Duration retention) {
        return createContext(retention, RecordCodec.FORMAT_VERSION);
    }

    private static HistoryContext createContext(Duration retention, int level) {
        return new HistoryContext(retention, level, age -> System.currentTimeMillis() - age.toMillis());
    }

    static long toMicros(String time) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(time));
    }

    static List<FileScanTask> planTasks(StoredTable table, Expression filter) throws IOException {
        List<FileScanTask> tasks = new ArrayList<>();
        try (var planned = table.openTable().newScan().filter(filter).planFiles()) {
            planned.forEach(tasks::add);
        }
        return tasks;
    }

    /** Each event is one microsecond after the previous one. Its keys alternate, so its rows are not in offset order. */
    static SliceInput createSlice(long segmentId, long firstOffset, int eventCount, long firstTimeMicros) {
        var input = new SliceInput("fleet", segmentId);
        for (int index = 0; index < eventCount; index++) {
            long offset = firstOffset + index;
            byte[] key = "region-%d/truck-%d".formatted(segmentId, index % 7).getBytes(UTF_8);
            byte[] record = EventRecord.encode(key, "value".repeat(50).getBytes(UTF_8), offset, List.of());
            ByteBuf block = Unpooled.buffer();
            EventBlock.writeHeader(block, record.length, 1, segmentId, offset, firstTimeMicros + index, 0, 0);
            input.addBlock(block.writeBytes(record), 0);
        }
        return input;
    }

    private EncodedChunk storeChunk(String key, SliceInput... slices) {
        EncodedChunk chunk = ChunkWriter.writeChunk(ByteBufAllocator.DEFAULT, key, List.of(slices));
        store.putObject(key, chunk.content());
        return new EncodedChunk(Unpooled.wrappedBuffer(store.objects.get(key)), chunk.slices());
    }

    private void concatenateChunks(String mergedKey, List<EncodedChunk> sources) throws Exception {
        var concatenation = new ChunkConcatenation(mergedKey);
        List<ObjectRange> ranges = new ArrayList<>();
        for (EncodedChunk source : sources) {
            String key = source.slices().getFirst().objectKey();
            var range =
                    concatenation.addChunk(source.slices(), store.getObject(key).get());
            ranges.add(new ObjectRange(key, range.offset(), range.length(), range.checksum()));
        }
        store.composeObject(mergedKey, ranges, concatenation.encodeFooter()).get();
    }

    private StoredTable loadTable() {
        return StoredTable.loadNewest(bucket, KEYS);
    }

    private void commit(
            long startMicros, Map<Long, Long> endOffsets, Set<String> addedKeys, Map<String, Long> removedChunks) {
        commit(loadTable(), false, startMicros, endOffsets, addedKeys, removedChunks);
    }

    private void commit(
            StoredTable base,
            boolean complete,
            long startMicros,
            Map<Long, Long> endOffsets,
            Set<String> addedKeys,
            Map<String, Long> removedChunks) {
        Set<String> loggedKeys = new TreeSet<>(extraLoggedKeys);
        if (!complete) {
            loggedKeys.addAll(addedKeys);
        }
        var selection = new RowSelection(startMicros, new TreeMap<>(endOffsets), discardedIds);
        var changes = new StreamChanges(
                "cluster",
                selection,
                complete,
                new TreeSet<>(addedKeys),
                removedChunks,
                loggedKeys,
                Map.of(),
                Map.of(),
                List.of());
        try (var memory = new TableMemory(2L << 30).openReservation()) {
            new TableUpdate(bucket, executor, base, changes, memory)
                    .commitVersion(createContext(snapshotRetention, featureLevel));
        }
    }

    /** Returns the ancestors of the current snapshot, oldest first, each {@code append} with the chunks that it adds. */
    private List<String> listOperations() {
        Table table = loadTable().openTable();
        List<String> operations = new ArrayList<>();
        for (Snapshot snapshot : SnapshotUtil.currentAncestors(table)) {
            Set<String> keys = new TreeSet<>();
            if (snapshot.operation().equals(DataOperations.APPEND)) {
                snapshot.addedDataFiles(table.io()).forEach(file -> keys.add(BlockingBucket.getKey(file.location())));
            }
            operations.addFirst((snapshot.operation() + " " + String.join(" ", keys)).strip());
        }
        return operations;
    }

    private List<String> planChunkKeys(Expression filter) throws IOException {
        return planTasks(loadTable(), filter).stream()
                .map(task -> BlockingBucket.getKey(task.file().location()))
                .toList();
    }

    private List<String> readRows() throws IOException, SQLException {
        return readRows(loadTable());
    }

    /** Returns the sorted positions of the rows. */
    private List<String> readRows(StoredTable table) throws IOException, SQLException {
        List<String> rows = new ArrayList<>();
        try (var connection = DriverManager.getConnection("jdbc:duckdb:;autoinstall_known_extensions=false");
                var statement = connection.createStatement()) {
            for (FileScanTask task : planTasks(table, Expressions.alwaysTrue())) {
                var query = new StringBuilder(
                        "SELECT segment_id, event_offset FROM read_parquet('%s', file_row_number = true) WHERE true"
                                .formatted(exportFile(task.file())));
                for (DeleteFile deletes : task.deletes()) {
                    query.append(
                            " AND file_row_number NOT IN (SELECT pos FROM read_parquet('%s') WHERE file_path = '%s')"
                                    .formatted(exportFile(deletes), task.file().location()));
                }
                try (var result = statement.executeQuery(query.toString())) {
                    while (result.next()) {
                        rows.addAll(listPositions(result.getLong(1), result.getInt(2), result.getInt(2) + 1));
                    }
                }
            }
        }
        return rows.stream().sorted().toList();
    }

    private Path exportFile(ContentFile<?> file) throws IOException {
        byte[] content = bucket.readObject(BlockingBucket.getKey(file.location()));
        assertThat(content).hasSize((int) file.fileSizeInBytes());
        return Files.write(Files.createTempFile(directory, "", ".parquet"), content);
    }

    private static List<String> listPositions(long segmentId, int firstOffset, int endOffset) {
        return IntStream.range(firstOffset, endOffset)
                .mapToObj(offset -> "%d:%03d".formatted(segmentId, offset))
                .toList();
    }

    private static List<String> concatenate(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
