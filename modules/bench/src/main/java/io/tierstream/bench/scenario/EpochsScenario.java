package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.KeySpace;
import io.tierstream.bench.Report;
import io.tierstream.bench.check.CheckedReader;
import io.tierstream.bench.check.HistoryChecker;
import io.tierstream.bench.payload.EventStamp;
import io.tierstream.client.Admin;
import io.tierstream.client.EventWriter;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.StreamConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Compares a new stream with one that has many past epochs. The epochs really run: each of {@code RANGE_COUNT} ranges of two
 * keys is split and merged concurrently with the others, with an append after each epoch. The new stream is measured before
 * them, so that it does not share their cost. Afterwards the whole lineage is read and verified.
 */
public final class EpochsScenario {
    public static final int DEFAULT_EPOCH_COUNT = 100_000;

    private static final int RANGE_COUNT = 64;
    private static final int SAMPLE_COUNT = 21;

    /** Epochs on a separate stream, which compile the code paths before the first measurement. */
    private static final int MAX_WARMUP_EPOCH_COUNT = 4000;

    private final BenchOptions options;
    private final TierstreamClient client;
    private final Admin admin;
    private final KeySpace keySpace;
    private final int[] keyIndexesByRank = new int[2 * RANGE_COUNT];
    private final String streamName;
    private final AtomicIntegerArray appendedCounts = new AtomicIntegerArray(2 * RANGE_COUNT);

    private EpochsScenario(BenchOptions options, TierstreamClient client, String label) {
        this.options = options;
        this.client = client;
        this.admin = client.getAdmin();
        this.keySpace = new KeySpace(keyIndexesByRank.length, 0, options.seed());
        this.streamName = "bench-epochs-" + label + "-" + Long.toUnsignedString(options.seed());
        for (int keyIndex = 0; keyIndex < keyIndexesByRank.length; keyIndex++) {
            keyIndexesByRank[keySpace.getSortRank(keyIndex)] = keyIndex;
        }
        admin.createStream(
                streamName,
                StreamConfig.DEFAULT,
                IntStream.range(1, RANGE_COUNT)
                        .mapToObj(range -> getKey(2 * range))
                        .toList());
    }

    public static Report runScenario(BenchOptions options, int epochCount, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        BenchOptions.checkRange("epoch count", epochCount, 2, 10_000_000);
        var report = new Report();
        report.put("scenario", "epochs");
        report.put("seed", options.seed());
        try (BenchCluster cluster = launcher.launchCluster(Map.of(), (long) epochCount * options.estimateValueBytes());
                TierstreamClient client =
                        TierstreamClient.connect(cluster.getEndpoints(), cluster.getClientOptions())) {
            var warmup = new EpochsScenario(options, client, "warmup");
            warmup.runEpochs(Math.min(MAX_WARMUP_EPOCH_COUNT, epochCount / 10));
            warmup.measureOperations();
            report.put("new_stream_p50_ms", new EpochsScenario(options, client, "new").measureOperations());
            new EpochsScenario(options, client, "old").measureOldStream(epochCount, report);
            var usage = new ServerUsage(cluster);
            report.putDecimal("server_cpu_s", usage.sampleCpuSeconds());
            report.put("max_node_resident_bytes", usage.getMaxResidentBytes());
            report.put("journal_storage", cluster.describeStorage());
        }
        return report;
    }

    private void measureOldStream(int epochCount, Report report) throws InterruptedException {
        try (EventWriter offlineWriter = client.createWriter(streamName)) {
            appendToAllKeys(offlineWriter);
            List<Long> epochsPerSecond = new ArrayList<>();
            int partEpochCount = Math.ceilDiv(epochCount, 10);
            for (int doneCount = 0; doneCount < epochCount; doneCount += partEpochCount) {
                epochsPerSecond.add(Math.round(partEpochCount * 1000 / measureMillis(() -> runEpochs(partEpochCount))));
                System.err.printf(
                        "%,10d epochs  %,7d epochs/s%n", doneCount + partEpochCount, epochsPerSecond.getLast());
            }
            report.put("epoch_count", admin.getLayout(streamName).epoch());
            report.put("epochs_per_s_by_tenth", epochsPerSecond);
            report.putDecimal("offline_writer_append_ms", measureMillis(() -> appendToAllKeys(offlineWriter)));
        }
        report.put("old_stream_p50_ms", measureOperations());
        var reader = new CheckedReader(
                "replay",
                client.createReader(streamName, ReaderOptions.DEFAULT),
                new HistoryChecker(options.payloadFormat(), options.seed(), keySpace),
                _ -> {});
        reader.awaitEvents(Long.MAX_VALUE);
        report.put("verified_event_count", reader.finishCheck(appendedCounts::get, appendedCounts::get, report));
    }

    /** Runs {@code epochCount} epochs, rounded up to an even number, and leaves the initial ranges. */
    private void runEpochs(int epochCount) {
        var remainingCount = new AtomicInteger(epochCount);
        try (EventWriter writer = client.createWriter(streamName);
                ExecutorService threads = Executors.newFixedThreadPool(RANGE_COUNT)) {
            CompletableFuture.allOf(IntStream.range(0, RANGE_COUNT)
                            .mapToObj(range -> CompletableFuture.runAsync(
                                    () -> scaleRange(range, writer, remainingCount), threads))
                            .toArray(CompletableFuture[]::new))
                    .join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
    }

    private void scaleRange(int range, EventWriter writer, AtomicInteger remainingCount) {
        Function<EventStamp, byte[]> encoder = createEncoder();
        List<Bytes> boundary = List.of(getKey(2 * range + 1));
        while (remainingCount.getAndAdd(-2) > 0) {
            admin.scaleStream(streamName, boundary, List.of());
            appendEvent(writer, encoder, 2 * range).join();
            admin.scaleStream(streamName, List.of(), boundary);
            appendEvent(writer, encoder, 2 * range + 1).join();
        }
    }

    /** Returns the median duration of each operation. Opening a writer includes its first acknowledgement. */
    private Map<String, Double> measureOperations() {
        admin.flushStream(streamName);
        Function<EventStamp, byte[]> encoder = createEncoder();
        List<Bytes> boundary = List.of(getKey(1));
        Map<String, Runnable> operations = new LinkedHashMap<>();
        operations.put("split", () -> admin.scaleStream(streamName, boundary, List.of()));
        operations.put("merge", () -> admin.scaleStream(streamName, List.of(), boundary));
        operations.put("open_writer", () -> {
            try (EventWriter writer = client.createWriter(streamName)) {
                appendEvent(writer, encoder, 0).join();
            }
        });
        ReaderOptions tailOptions = ReaderOptions.DEFAULT.withFromTail().withFollow(true);
        operations.put(
                "open_tail_reader",
                () -> client.createReader(streamName, tailOptions).close());
        operations.put("describe", () -> admin.describeStream(streamName));
        Map<String, List<Double>> samples = new LinkedHashMap<>();
        for (int sampleIndex = 0; sampleIndex < SAMPLE_COUNT; sampleIndex++) {
            operations.forEach((name, operation) ->
                    samples.computeIfAbsent(name, _ -> new ArrayList<>()).add(measureMillis(operation)));
        }
        Map<String, Double> medians = new LinkedHashMap<>();
        samples.forEach((name, durations) -> medians.put(
                name, Report.roundDecimal(durations.stream().sorted().toList().get(SAMPLE_COUNT / 2))));
        return medians;
    }

    private void appendToAllKeys(EventWriter writer) {
        Function<EventStamp, byte[]> encoder = createEncoder();
        IntStream.range(0, keyIndexesByRank.length)
                .mapToObj(rank -> appendEvent(writer, encoder, rank))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private CompletableFuture<?> appendEvent(EventWriter writer, Function<EventStamp, byte[]> encoder, int rank) {
        int keyIndex = keyIndexesByRank[rank];
        var stamp = new EventStamp(keyIndex, appendedCounts.getAndIncrement(keyIndex), 0);
        return writer.append(keySpace.getKeyBytes(keyIndex), encoder.apply(stamp));
    }

    private Function<EventStamp, byte[]> createEncoder() {
        return options.createEncoder(keySpace);
    }

    private Bytes getKey(int rank) {
        return Bytes.wrap(keySpace.getKeyBytes(keyIndexesByRank[rank]));
    }

    private static double measureMillis(Runnable operation) {
        long startNanos = System.nanoTime();
        operation.run();
        return (System.nanoTime() - startNanos) / 1e6;
    }
}
