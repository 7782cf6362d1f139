package io.tierstream.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.tierstream.chunk.ChunkMetadata.Bounds;
import io.tierstream.chunk.ChunkMetadata.SliceStatistics;
import io.tierstream.chunk.ChunkWriter;
import io.tierstream.chunk.SliceInput;
import io.tierstream.protocol.model.Bytes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;

/**
 * Plans a query and commits a version over the generated metadata of 2 GB/s of telemetry, which is stored at 1 MB/s by each of
 * 192 containers. As {@code ChunkMerger} leaves them, an hour of a container is 30 chunks, all but the last of 118 to 133 MB.
 * Compaction also joins a container's smallest windows across midnight, here on every fourth day. Only the manifests near the
 * query and the end have all their entries; the others have their first and last, and must not be read.
 *
 * <p>{@code -Dtable.days=730} generates two years, and {@code -Dtable.export-directory=DIR} writes the objects there.
 */
class LongHistoryTest {
    private static final int DAY_COUNT = Integer.getInteger("table.days", 20);
    private static final int CONTAINER_COUNT = 192;
    private static final long CHUNK_MICROS = TimeUnit.MINUTES.toMicros(2);
    private static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);

    private static final int CHUNKS_PER_HOUR = 30;
    private static final int CHUNKS_PER_COMPACTION = 4 * 24 * CHUNKS_PER_HOUR;

    /** About as many as have the target size of a manifest. */
    private static final int FILES_PER_MANIFEST = 15_700;

    private static final long END_MICROS = TableUpdateTest.toMicros("2027-01-08T00:00:00Z");
    private static final long START_MICROS = END_MICROS - TimeUnit.DAYS.toMicros(DAY_COUNT);
    private static final long QUERY_MICROS = TableUpdateTest.toMicros("2026-12-24T10:00:00Z");
    private static final TableKeys KEYS = new TableKeys("fleet", 7);

    private final MapObjectStore store = new MapObjectStore("tierstream");
    private final BlockingBucket bucket = new BlockingBucket(store);
    private final Set<String> abridgedKeys = new HashSet<>();
    private long fileCount;

    @Test
    void aQueryAndACommitReadOnlyTheManifestsOfTheirTimes() throws IOException {
        generateTable();
        exportObjects();
        store.readKeys.clear();

        long startNanos = System.nanoTime();
        List<FileScanTask> tasks = TableUpdateTest.planTasks(
                StoredTable.loadNewest(bucket, KEYS),
                Expressions.and(
                        Expressions.greaterThanOrEqual("append_time", QUERY_MICROS),
                        Expressions.lessThan("append_time", QUERY_MICROS + HOUR_MICROS),
                        Expressions.greaterThanOrEqual("key", StandardCharsets.UTF_8.encode("region-3/")),
                        Expressions.lessThan("key", StandardCharsets.UTF_8.encode("region-30"))));
        long planMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);

        // Each chunk has three neighbouring regions.
        assertThat(tasks).hasSize(3 * CONTAINER_COUNT / 8 * CHUNKS_PER_HOUR);
        assertThat(store.readKeys).hasSizeLessThan(10);
        List<Long> commitMillis =
                IntStream.range(0, 12).mapToObj(this::commitChunk).toList();
        assertThat(store.readKeys).doesNotContainAnyElementsOf(abridgedKeys);
        System.out.printf(
                "dayCount=%d fileCount=%d planMillis=%d commitMillis=%s%n",
                DAY_COUNT, fileCount, planMillis, commitMillis);
    }

    /** Adds a chunk that replaces the previous one, and returns the milliseconds that this took. */
    private long commitChunk(int index) {
        String key = "new-" + index;
        List<SliceInput> slices = List.of(TableUpdateTest.createSlice(1, 0, 10, END_MICROS + index));
        store.putObject(
                key,
                ChunkWriter.writeChunk(ByteBufAllocator.DEFAULT, key, slices).content());
        var selection = new RowSelection(Long.MIN_VALUE, new TreeMap<>(Map.of(2L, 0L)), new TreeSet<>());
        var changes = new StreamChanges(
                "",
                selection,
                false,
                new HashSet<>(Set.of(key)),
                Map.of("new-" + (index - 1), END_MICROS + index),
                Set.of(key),
                Map.of(),
                Map.of(),
                List.of());
        long startNanos = System.nanoTime();
        try (ExecutorService executor = Executors.newFixedThreadPool(8)) {
            new TableUpdate(
                            bucket,
                            executor,
                            StoredTable.loadNewest(bucket, KEYS),
                            changes,
                            new TableMemory(2L << 30).openReservation())
                    .commitVersion(TableUpdateTest.createContext(Duration.ofHours(1)));
        }
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    private void generateTable() throws IOException {
        StoredTable table = StoredTable.loadNewest(bucket, KEYS);
        AppendFiles append = table.openTable().newFastAppend();
        Map<Integer, List<Long>> startTimesBySpecId = new TreeMap<>();
        LongStream.range(0, (END_MICROS - START_MICROS) / CHUNK_MICROS)
                .flatMap(index -> {
                    long timeMicros = START_MICROS + index * CHUNK_MICROS;
                    return index % CHUNKS_PER_COMPACTION == 0
                            ? LongStream.of(timeMicros - CHUNK_MICROS / 2, timeMicros)
                            : LongStream.of(timeMicros);
                })
                .forEach(timeMicros -> startTimesBySpecId
                        .computeIfAbsent(describeChunk(timeMicros, 0).specId(), _ -> new ArrayList<>())
                        .add(timeMicros));
        for (var spec : startTimesBySpecId.entrySet()) {
            for (List<Long> times : spec.getValue().stream()
                    .gather(Gatherers.windowFixed(FILES_PER_MANIFEST / CONTAINER_COUNT))
                    .toList()) {
                append.appendManifest(writeManifest(table, TableSchema.SPECS.get(spec.getKey()), times));
            }
        }
        table.commitSnapshots(
                SnapshotHistory.restartHistory(append.apply(), System.currentTimeMillis()), TableProgress.NONE);
    }

    private ManifestFile writeManifest(StoredTable table, PartitionSpec spec, List<Long> times) throws IOException {
        long marginMicros = List.of(1L, 24L, 31 * 24L, 366 * 24L, 9999 * 24L).get(spec.specId()) * HOUR_MICROS;
        boolean whole = Stream.of(QUERY_MICROS, END_MICROS)
                .anyMatch(time -> times.getFirst() - marginMicros <= time && time <= times.getLast() + marginMicros);
        String url = table.metadataFileLocation(UUID.randomUUID() + "-m0.avro");
        ManifestWriter<DataFile> writer =
                ManifestFiles.write(2, spec, table.io().newOutputFile(url), null);
        try (writer) {
            for (long timeMicros : whole ? times : List.of(times.getFirst(), times.getLast())) {
                IntStream.range(0, whole ? CONTAINER_COUNT : 1)
                        .forEach(id -> writer.add(describeChunk(timeMicros, id)));
            }
        }
        fileCount += (long) times.size() * CONTAINER_COUNT;
        ManifestFile manifest = writer.toManifestFile();
        if (!whole) {
            abridgedKeys.add(BlockingBucket.getKey(url));
            ((StructLike) manifest).set(1, 1L << 20); // Its length, so that a commit does not merge it as small.
        }
        return manifest;
    }

    private DataFile describeChunk(long startMicros, int containerId) {
        var random = new SplittableRandom(startMicros + containerId);
        int region = containerId % 8;
        var times = new Bounds<>(
                startMicros + random.nextInt(1_000_000), startMicros + CHUNK_MICROS - 1 - random.nextInt(1_000_000));
        var keys = new Bounds<>(
                Bytes.ofUtf8("region-%d/truck-%d".formatted(region, random.nextInt(4000))),
                Bytes.ofUtf8("region-%d/truck-%d".formatted(region + 2, random.nextInt(4000))));
        var slice = new SliceStatistics(
                startMicros / HOUR_MICROS + containerId,
                1_200_000 + random.nextInt(100_000),
                0,
                times,
                times,
                keys,
                0,
                new Bounds<>(times.min() - random.nextInt(1 << 30), times.max() - random.nextInt(1 << 20)),
                0);
        String key = "data/stream-7/container-%d/%016x/compacted-%d.parquet"
                .formatted(containerId, new SplittableRandom(containerId).nextLong(), startMicros / CHUNK_MICROS);
        return TableSchema.describeChunk(
                bucket.getUrl(key), random.nextInt(118_000_000, 133_000_000), List.of(slice), List.of());
    }

    private void exportObjects() throws IOException {
        String directory = System.getProperty("table.export-directory");
        if (directory != null) {
            for (var object : store.objects.entrySet()) {
                Path file = Path.of(directory, object.getKey());
                Files.createDirectories(file.getParent());
                Files.write(file, object.getValue());
            }
        }
    }
}
