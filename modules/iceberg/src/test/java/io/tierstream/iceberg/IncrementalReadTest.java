package io.tierstream.iceberg;

import static io.tierstream.iceberg.TableUpdateTest.createSlice;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.tierstream.chunk.ChunkWriter;
import io.tierstream.chunk.SliceInput;
import io.tierstream.protocol.model.DeclaredColumn;
import io.tierstream.protocol.model.Storage;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.testkit.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a reader of the {@code append} snapshots gets. Each slice has ten events, and is written as {@code SEGMENT:FIRST_OFFSET}. */
class IncrementalReadTest {
    private static final TableKeys KEYS = new TableKeys("fleet", 7);
    private static final long BASE_MICROS = TableUpdateTest.toMicros("2027-03-10T10:10:00Z");
    private static final Duration RETENTION = Duration.ofHours(1);
    private static final DeclaredColumn COLUMN = DeclaredColumn.parseDeclaration("speed:long=/speed");

    @TempDir
    Path directory;

    private final MapObjectStore store = new MapObjectStore("bucket");
    private final BlockingBucket bucket = new BlockingBucket(store);
    private final ExecutorService executor = Executors.newFixedThreadPool(2);
    private long clusterTimeMillis = BASE_MICROS / 1000;
    private long startMicros = Long.MIN_VALUE;
    private int featureLevel = 5;
    private boolean continuous = true;
    private List<DeclaredColumn> columns = List.of();

    @AfterEach
    void stopExecutor() {
        executor.close();
    }

    @Test
    void eachVersionAppendsExactlyTheRowsThatItNewlyShows() throws Exception {
        columns = List.of(COLUMN);
        commitVersion(Map.of(1L, 0L), Set.of());
        storeChunk("a", "1:0", "1:10", "2:0", "3:0", "4:0");
        storeChunk("b", "2:10");
        commitVersion(Map.of(1L, 20L, 2L, 0L, 3L, 10L), Set.of("a", "b"));
        storeChunk("/compacted-1", "1:0", "1:10", "2:0", "2:10", "3:0", "4:0");
        commitVersion(Map.of(2L, 0L, 3L, 10L), Set.of("/compacted-1"), "a", "b");
        commitVersion(Map.of(4L, 0L), Set.of());
        commitVersion(Map.of(5L, 0L), Set.of());
        var cleaner = new TableCleaner(bucket, new TableLocks());
        cleaner.runPass();
        cleaner.runPass();

        assertThat(readAppends()).containsExactly("", "1:0 1:10 3:0", "", "2:0 2:10", "4:0");
        assertThat(loadTable().getProgress().hasLaterRows()).isFalse();

        clusterTimeMillis += 2 * RETENTION.toMillis();
        commitVersion(Map.of(5L, 0L), Set.of());
        commitVersion(Map.of(5L, 0L), Set.of());
        clusterTimeMillis += 2 * RETENTION.toMillis();
        commitVersion(Map.of(5L, 0L), Set.of());
        cleaner.runPass();
        cleaner.runPass();
        assertThat(bucket.listKeys(KEYS.getLocationKey() + "/excerpts/", "")).isEmpty();
    }

    @Test
    void readsTheFooterOfANewChunkOnce() throws Exception {
        commitVersion(Map.of(1L, 0L), Set.of());
        storeChunk("a", "1:0", "2:0");
        storeChunk("b", "1:10");
        commitVersion(Map.of(3L, 0L), Set.of("a", "b"));

        assertThat(store.tailKeys).containsExactlyInAnyOrder("a", "b");
        assertThat(readAppends()).containsExactly("", "1:0 1:10 2:0");
    }

    @Test
    void appendsTheRowsThatAnOverwriteHasHidden() throws Exception {
        commitVersion(Map.of(1L, 0L), Set.of());
        storeChunk("a", "1:0", "2:0");
        continuous = false;
        commitVersion(Map.of(1L, 10L), Set.of("a"));
        continuous = true;
        commitVersion(Map.of(3L, 0L), Set.of());

        assertThat(readAppends()).containsExactly("2:0");
    }

    @Test
    void aCutInsideASliceMakesOverwritesUntilItHasPassed() throws Exception {
        storeChunk("a", "1:0");
        commitVersion(Map.of(1L, 5L), Set.of("a"));
        assertThat(readAppends()).isEmpty();
        commitVersion(Map.of(1L, 10L), Set.of());
        assertThat(readAppends()).isEmpty();
        storeChunk("b", "1:10");
        commitVersion(Map.of(1L, 20L), Set.of("b"));

        assertThat(readAppends()).containsExactly("1:10");
    }

    @Test
    void aChunkThatFeatureLevel4HasAppendedIsNotAppendedAgain() throws Exception {
        featureLevel = 4;
        storeChunk("a", "1:0", "2:0");
        commitVersion(Map.of(1L, 10L), Set.of("a"));
        assertThat(loadTable().getProgress().unappendedChunks()).isEmpty();
        featureLevel = 5;
        commitVersion(Map.of(3L, 0L), Set.of());

        assertThat(readAppends()).containsExactly("1:0 2:0", "");
    }

    /** The cluster time is years from this machine's wall clock, in either direction. */
    @ParameterizedTest
    @ValueSource(longs = {1_000_000_000_000L, 5_000_000_000_000L})
    void snapshotsHaveIncreasingClusterTimesAndExpireByThem(long firstMillis) {
        clusterTimeMillis = firstMillis;
        commitVersion(Map.of(1L, 0L), Set.of());
        clusterTimeMillis -= 600_000;
        columns = List.of(COLUMN);
        commitVersion(Map.of(1L, 0L), Set.of());
        clusterTimeMillis = firstMillis + 1000;
        commitVersion(Map.of(1L, 0L), Set.of());
        assertThat(loadTable().current().snapshots())
                .map(snapshot -> snapshot.timestampMillis() - firstMillis)
                .containsExactly(0L, 1L, 2L, 3L, 1000L, 1001L);
        assertThat(loadTable().current().schemas()).hasSize(2);
        assertThat(loadTable().current().schema().findField(COLUMN.name())).isNotNull();

        clusterTimeMillis = firstMillis + RETENTION.toMillis() + 500;
        commitVersion(Map.of(1L, 0L), Set.of());
        assertThat(loadTable().current().snapshots())
                .map(snapshot -> snapshot.timestampMillis() - firstMillis)
                .startsWith(1L, 1L, 2L, 3L);

        continuous = false;
        commitVersion(Map.of(1L, 0L), Set.of());
        assertThat(loadTable().current().snapshots())
                .map(Snapshot::timestampMillis)
                .containsOnly(clusterTimeMillis);
    }

    @Test
    @ExpectedFailure(bug = "incremental-read-returns-expired-events", message = "not to contain")
    void appendsHaveNoExpiredRows() throws Exception {
        storeChunk("a", "1:0");
        commitVersion(Map.of(2L, 0L), Set.of("a"));
        startMicros = BASE_MICROS + 10;
        commitVersion(Map.of(2L, 0L), Set.of(), "a");

        assertThat(readAppends()).doesNotContain("1:0");
    }

    private void storeChunk(String key, String... slices) {
        List<SliceInput> inputs = new ArrayList<>();
        for (String slice : slices) {
            String[] fields = slice.split(":", -1);
            inputs.add(createSlice(Long.parseLong(fields[0]), Long.parseLong(fields[1]), 10, BASE_MICROS));
        }
        StreamConfig config = StreamConfig.DEFAULT.withColumns(columns, Storage.ROWS);
        store.putObject(
                key,
                ChunkWriter.writeChunk(ByteBufAllocator.DEFAULT, key, config, inputs)
                        .content());
    }

    private StoredTable loadTable() {
        return StoredTable.loadNewest(bucket, KEYS);
    }

    private void commitVersion(Map<Long, Long> endOffsets, Set<String> addedKeys, String... removedKeys) {
        StoredTable base = loadTable();
        Map<String, Long> removedChunks = new TreeMap<>();
        List.of(removedKeys).forEach(key -> removedChunks.put(key, BASE_MICROS));
        var changes = new StreamChanges(
                "cluster",
                new RowSelection(startMicros, new TreeMap<>(endOffsets), new TreeSet<>()),
                !base.hasSnapshot(),
                new TreeSet<>(addedKeys),
                removedChunks,
                continuous ? addedKeys : null,
                Map.of(),
                Map.of(),
                List.of());
        try (var memory = new TableMemory(2L << 30).openReservation()) {
            new TableUpdate(bucket, executor, base.withColumns(columns), changes, memory)
                    .commitVersion(
                            new HistoryContext(RETENTION, featureLevel, age -> clusterTimeMillis - age.toMillis()));
        }
    }

    /** Returns the slices of each append. DuckDB reads all columns of its files. */
    private List<String> readAppends() throws IOException, SQLException {
        StoredTable table = loadTable();
        List<String> appends = new ArrayList<>();
        for (Snapshot snapshot : table.current().snapshots()) {
            if (snapshot.operation().equals(DataOperations.APPEND)) {
                List<String> slices = new ArrayList<>();
                for (DataFile file : snapshot.addedDataFiles(table.io())) {
                    slices.addAll(readSlices(file));
                }
                appends.add(String.join(" ", slices.stream().sorted().toList()));
            }
        }
        return appends;
    }

    private List<String> readSlices(DataFile file) throws IOException, SQLException {
        byte[] content = bucket.readObject(BlockingBucket.getKey(file.location()));
        assertThat(content).hasSize((int) file.fileSizeInBytes());
        Path path = Files.write(Files.createTempFile(directory, "", ".parquet"), content);
        List<String> slices = new ArrayList<>();
        try (var connection = DriverManager.getConnection("jdbc:duckdb:;autoinstall_known_extensions=false");
                var statement = connection.createStatement();
                var result = statement.executeQuery("""
                        SELECT segment_id || ':' || min(event_offset), count(DISTINCT events)
                        FROM read_parquet('%s') AS events GROUP BY segment_id, event_offset // 10""".formatted(path))) {
            while (result.next()) {
                slices.add(result.getString(1));
                assertThat(result.getInt(2)).isEqualTo(10);
            }
        }
        assertThat(file.recordCount()).isEqualTo(10L * slices.size());
        return slices;
    }
}
