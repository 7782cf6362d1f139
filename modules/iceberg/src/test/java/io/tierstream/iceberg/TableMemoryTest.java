package io.tierstream.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.tierstream.chunk.ChunkWriter;
import io.tierstream.chunk.SliceInput;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Commits versions that change more files than a batch, or than the heap, can hold. */
class TableMemoryTest {
    private static final TableKeys KEYS = new TableKeys("fleet", 7);
    private static final long BASE_MICROS = TableUpdateTest.toMicros("2027-03-10T10:10:00Z");
    private static final long NO_START = Long.MIN_VALUE;
    private static final Map<Long, Long> FINAL_CUT = Map.of(Long.MAX_VALUE, 0L);

    private final MapObjectStore store = new MapObjectStore("bucket");
    private final BlockingBucket bucket = new BlockingBucket(store);
    private ExecutorService executor = Executors.newFixedThreadPool(2);

    /** Batches of 16 files, and 1 MiB for an update. */
    private TableMemory tableMemory = new TableMemory(8 << 20);

    @AfterEach
    void stopExecutor() {
        executor.close();
    }

    @Test
    void writesAndTruncatesATableWhoseFilesExceedTheHeap() throws Exception {
        runChildProcess("-Xmx32m", TableMemoryTest.class);
    }

    @Test
    void writesATableWhoseFootersExceedTheHeapIfDecodedInParallel() throws Exception {
        runChildProcess("-Xmx112m", WideChunkProcess.class);
    }

    private static void runChildProcess(String heapOption, Class<?> mainClass) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        heapOption,
                        "-XX:+UseSerialGC",
                        "-XX:+ExitOnOutOfMemoryError",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName())
                .redirectErrorStream(true)
                .start();
        try {
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            assertThat(process.waitFor()).as(output).isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    static final class WideChunkProcess {
        static void main() {
            var test = new TableMemoryTest();
            test.tableMemory = new TableMemory(Runtime.getRuntime().maxMemory());
            test.executor = Executors.newFixedThreadPool(8);
            try {
                test.storeChunk(
                        "template",
                        IntStream.rangeClosed(1, 10_000)
                                .mapToObj(segmentId -> TableUpdateTest.createSlice(segmentId, 0, 1, BASE_MICROS))
                                .toArray(SliceInput[]::new));

                assertThat(test.commitVersion(true, NO_START, FINAL_CUT, test.copyTemplate(16), Map.of()))
                        .containsEntry("total-data-files", "16");
            } finally {
                test.stopExecutor();
            }
        }
    }

    /** The child process of the test with many files. Its chunks share one content, so that the bucket is small. */
    static void main() {
        var test = new TableMemoryTest();
        test.tableMemory = new TableMemory(Runtime.getRuntime().maxMemory() * 8);
        try {
            test.storeChunk("template", TableUpdateTest.createSlice(1, 0, 10, BASE_MICROS));
            List<String> keys = test.copyTemplate(16_000);

            assertThat(test.commitVersion(true, NO_START, FINAL_CUT, keys, Map.of()))
                    .containsEntry("total-data-files", "16000");
            assertThat(test.commitVersion(false, BASE_MICROS + 10, FINAL_CUT, List.of(), Map.of()))
                    .containsEntry("total-data-files", "0");
        } finally {
            test.stopExecutor();
        }
    }

    @Test
    void everyVersionIsCompleteAlthoughItTakesManyBatches() throws IOException {
        List<String> keys = storeChunks(200);

        commitVersion(true, NO_START, Map.of(1L, 1005L), keys.subList(0, 150), Map.of());
        assertVisibleChunks(keys.subList(0, 101), 1005);
        assertThat(loadTable().getProgress().pendingChunks()).containsOnlyKeys(keys.subList(100, 150));
        assertThat(bucket.listKeys(KEYS.getLocationKey() + "/metadata/", ""))
                .hasSizeLessThan(loadTable().collectManifestKeys().size() + 12);

        commitVersion(true, BASE_MICROS + 403, Map.of(1L, 1907L), keys.subList(20, 200), Map.of());
        assertVisibleChunks(keys.subList(40, 191), 1907 - 403);

        Map<String, Long> removedChunks = new HashMap<>();
        IntStream.range(150, 200).forEach(index -> removedChunks.put(keys.get(index), BASE_MICROS + 10L * index));
        commitVersion(false, BASE_MICROS + 1001, FINAL_CUT, List.of(), removedChunks);
        assertVisibleChunks(keys.subList(100, 150), 1500 - 1001);
        assertThat(bucket.listKeys(KEYS.getVersionPrefix(), "")).hasSize(3);
    }

    @Test
    void aFailureAfterSomeBatchesLeavesTheBucketUnchanged() throws IOException {
        List<String> keys = storeChunks(100);
        commitVersion(true, NO_START, FINAL_CUT, keys.subList(0, 20), Map.of());
        store.objects.put(keys.getLast(), new byte[100]);
        Set<String> expectedKeys = Set.copyOf(store.objects.keySet());

        assertThatThrownBy(() -> commitVersion(true, NO_START, FINAL_CUT, keys.subList(10, 100), Map.of()))
                .hasMessageContaining("is corrupt");

        assertThat(Set.copyOf(store.objects.keySet())).isEqualTo(expectedKeys);
        assertVisibleChunks(keys.subList(0, 20), 200);
    }

    @Test
    void anUpdateFailsAtItsLimitAndReleasesItsMemory() throws IOException {
        List<String> keys = storeChunks(40);
        tableMemory = new TableMemory(256 << 10);

        for (int attemptIndex = 0; attemptIndex < 3; attemptIndex++) {
            assertThatThrownBy(() -> commitVersion(true, NO_START, Map.of(1L, 0L), keys, Map.of()))
                    .hasMessageContaining("the chunks that follow the cut exceed the memory for tables");
        }
        commitVersion(true, NO_START, FINAL_CUT, keys, Map.of());
        assertVisibleChunks(keys, 400);
    }

    @Test
    void concurrentUpdatesShareAQuarterOfTheHeap() {
        try (var first = tableMemory.openReservation();
                var second = tableMemory.openReservation();
                var third = tableMemory.openReservation()) {
            assertThat(first.tryReserveBytes(1 << 20)).isTrue();
            assertThat(second.tryReserveBytes(1 << 20)).isTrue();
            assertThat(third.tryReserveBytes(1)).isFalse();
        }
    }

    @Test
    void aKeySetTakesAtMostTenBytesForAChunkAndFailsAtItsLimit() {
        var keys = new ChunkKeySet(tableMemory.openReservation());
        IntStream.range(0, 100_000).forEach(index -> keys.add(getChunkKey(index)));

        assertThatThrownBy(() -> IntStream.range(100_000, 140_000).forEach(index -> keys.add(getChunkKey(index))))
                .hasMessageContaining("the keys of the chunks exceed the memory for tables");
    }

    @Test
    void aKeySetReturnsEveryKeyUnchanged() {
        List<String> keys = Stream.of("a/", "a/0", "a/00", "a/compacted-", "a/9999999999999999999")
                .flatMap(prefix -> Stream.of("", "0", "1", "7", "10", "070").map(number -> prefix + number))
                .flatMap(name -> Stream.of(name, name + ".parquet", name + "-stream-7.parquet"))
                .toList();
        var actual = new ChunkKeySet(tableMemory.openReservation());
        var expected = new TreeSet<String>();
        var random = new SplittableRandom(1);
        for (int step = 0; step < 1000; step++) {
            String key = keys.get(random.nextInt(keys.size()));
            assertThat(
                            random.nextBoolean()
                                    ? actual.add(key) == expected.add(key)
                                    : actual.remove(key) == expected.remove(key))
                    .isTrue();
            assertThat(actual.stream().sorted().toList()).isEqualTo(List.copyOf(expected));
        }
    }

    private static String getChunkKey(int index) {
        return "data/stream-7/container-0/5f1e0c7a9b3d2e41/%d.parquet".formatted(1 + 7919L * index);
    }

    /** Each chunk has the next ten events, which are one microsecond apart. */
    private List<String> storeChunks(int chunkCount) {
        IntStream.range(0, chunkCount)
                .forEach(index -> storeChunk(
                        getChunkKey(index),
                        TableUpdateTest.createSlice(1, 10L * index, 10, BASE_MICROS + 10L * index)));
        return IntStream.range(0, chunkCount)
                .mapToObj(TableMemoryTest::getChunkKey)
                .toList();
    }

    private List<String> copyTemplate(int chunkCount) {
        List<String> keys = IntStream.range(0, chunkCount)
                .mapToObj(TableMemoryTest::getChunkKey)
                .toList();
        byte[] content = bucket.readObject("template");
        keys.forEach(key -> store.objects.put(key, content));
        return keys;
    }

    private void storeChunk(String key, SliceInput... slices) {
        store.putObject(
                key,
                ChunkWriter.writeChunk(ByteBufAllocator.DEFAULT, key, List.of(slices))
                        .content());
    }

    private StoredTable loadTable() {
        return StoredTable.loadNewest(bucket, KEYS);
    }

    /** Returns the summary of the new snapshot. */
    private Map<String, String> commitVersion(
            boolean complete,
            long startMicros,
            Map<Long, Long> endOffsets,
            List<String> keys,
            Map<String, Long> removedChunks) {
        try (var memory = tableMemory.openReservation()) {
            Set<String> addedKeys = new ChunkKeySet(memory);
            addedKeys.addAll(keys);
            var selection = new RowSelection(startMicros, new TreeMap<>(endOffsets), new TreeSet<>());
            var changes = new StreamChanges(
                    "cluster", selection, complete, addedKeys, removedChunks, null, Map.of(), Map.of(), List.of());
            return new TableUpdate(bucket, executor, loadTable(), changes, memory)
                    .commitVersion(TableUpdateTest.createContext(Duration.ZERO))
                    .current()
                    .currentSnapshot()
                    .summary();
        }
    }

    private void assertVisibleChunks(List<String> expectedKeys, long expectedRowCount) throws IOException {
        var tasks = TableUpdateTest.planTasks(loadTable(), Expressions.alwaysTrue());
        assertThat(tasks)
                .extracting(task -> BlockingBucket.getKey(task.file().location()))
                .containsExactlyInAnyOrderElementsOf(expectedKeys);
        assertThat(tasks.stream()
                        .mapToLong(task -> task.file().recordCount()
                                - task.deletes().stream()
                                        .mapToLong(DeleteFile::recordCount)
                                        .sum())
                        .sum())
                .isEqualTo(expectedRowCount);
    }
}
