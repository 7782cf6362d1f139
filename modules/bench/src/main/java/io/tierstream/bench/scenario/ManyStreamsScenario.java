package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.FaultControl;
import io.tierstream.bench.FaultControl.ObjectStoreCounters;
import io.tierstream.bench.Report;
import io.tierstream.bench.load.Flow;
import io.tierstream.bench.load.KeySpace;
import io.tierstream.bench.load.LatencyRecorder;
import io.tierstream.bench.load.LatencyRecorder.Latencies;
import io.tierstream.bench.load.LoadGenerator;
import io.tierstream.bench.load.RunClock;
import io.tierstream.client.ClientOptions;
import io.tierstream.client.TierstreamClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * One stream for each key of the load, so that a few are busy and most are nearly idle. Further streams are created on an
 * open-loop schedule while the load runs. Every stream is then flushed and verified.
 */
public final class ManyStreamsScenario {
    private static final int CLIENT_THREAD_COUNT = 4;
    private static final int GENERATOR_THREAD_COUNT = 2;

    private final BenchOptions options;
    private final BenchCluster cluster;
    private final KeySpace keySpace;
    private final StreamSet streams;
    private final RunClock clock = new RunClock();
    private final Report report = new Report();
    private final LatencyRecorder creationLatencies = new LatencyRecorder();
    private final long startSecond;
    private final long endSecond;

    private ManyStreamsScenario(BenchOptions options, BenchCluster cluster, TierstreamClient client) {
        this.options = options;
        this.cluster = cluster;
        this.keySpace = new KeySpace(options.keyCount(), options.skew(), options.seed());
        this.streams = new StreamSet(options, keySpace, client, report);
        this.startSecond = options.warmup().toSeconds();
        this.endSecond = startSecond + options.duration().toSeconds();
    }

    public static Report runScenario(BenchOptions options, int creationsPerSecond, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        BenchOptions.checkRange("creation rate", creationsPerSecond, 1, 10_000);
        ClientOptions clientOptions = ClientOptions.DEFAULT.withThreadCount(CLIENT_THREAD_COUNT);
        try (BenchCluster cluster = launcher.launchCluster(Map.of(), options.estimateAppendedBytes());
                TierstreamClient client = TierstreamClient.connect(cluster.getEndpoints(), clientOptions)) {
            return new ManyStreamsScenario(options, cluster, client).runLoad(creationsPerSecond);
        }
    }

    private Report runLoad(int creationsPerSecond) throws IOException, InterruptedException {
        report.put("scenario", "many-streams");
        report.put("seed", options.seed());
        report.put("stream_count", options.keyCount());
        report.put("offered_events_per_s", options.rate());
        Flow flow = Flow.createRamp(keySpace, options.rate(), options.warmup().dividedBy(2));
        var generator = new LoadGenerator(
                options, keySpace, clock, streams.createStreams(), List.of(flow), GENERATOR_THREAD_COUNT);
        report.putDecimal("setup_s", clock.getMicros() / 1e6);
        var usage = new ServerUsage(cluster);
        double startCpuSeconds = usage.sampleCpuSeconds();
        clock.restart();
        generator.start();
        int createdCount = (int) (endSecond * creationsPerSecond);
        createStreamsOnSchedule(createdCount, creationsPerSecond);
        generator.awaitCompletion();
        report.putDecimal("server_cpu_cores", (usage.sampleCpuSeconds() - startCpuSeconds) / (clock.getMicros() / 1e6));
        report.put("max_node_resident_bytes", usage.getMaxResidentBytes());
        if (generator.getFailure() != null) {
            report.addViolations(1, List.of("a writer failed: " + generator.getFailure()));
        }
        addLatencies(generator);
        streams.verifyStreams(options.keyCount() + createdCount, generator);
        FaultControl faults = cluster.findFaultControl().orElse(null);
        if (faults != null) {
            ObjectStoreCounters counters = faults.getObjectStoreCounters();
            report.putDecimal(
                    "object_writes_per_gb", counters.putCount() * 1e9 / (double) generator.getSentValueBytes());
            report.putDecimal(
                    "written_bytes_per_value_byte", (double) counters.putBytes() / generator.getSentValueBytes());
        }
        report.put("journal_storage", cluster.describeStorage());
        return report;
    }

    private void createStreamsOnSchedule(int createdCount, int creationsPerSecond) throws InterruptedException {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < createdCount; index++) {
                long dueMicros = index * 1_000_000L / creationsPerSecond;
                int streamIndex = options.keyCount() + index;
                clock.sleepUntil(Duration.ofNanos(dueMicros * 1000));
                executor.execute(() -> streams.runChecked(streamIndex, () -> {
                    try (var _ = streams.createStream(streamIndex)) {
                        creationLatencies.recordLatency(dueMicros, clock.getMicros());
                    }
                }));
            }
        }
    }

    private void addLatencies(LoadGenerator generator) {
        Latencies append = generator.getAppendLatencies().getLatencies(startSecond, endSecond);
        report.put(
                "acknowledged_events_per_s",
                append.eventCount() / options.duration().toSeconds());
        report.putDecimal("append_p50_ms", append.p50Millis());
        report.putDecimal("append_p99_ms", append.p99Millis());
        report.putDecimal("append_p999_ms", append.p999Millis());
        report.putDecimal("append_max_ms", append.maxMillis());
        report.putDecimal(
                "worst_window_p99_ms",
                RunFigures.findWorstWindowP99Millis(generator.getAppendLatencies(), startSecond, endSecond));
        report.putDecimal(
                "generator_lag_p99_ms",
                generator.getSendLags().getLatencies(startSecond, endSecond).p99Millis());
        Latencies creation = creationLatencies.getLatencies(startSecond, endSecond);
        report.putDecimal("create_to_acknowledgement_p50_ms", creation.p50Millis());
        report.putDecimal("create_to_acknowledgement_p99_ms", creation.p99Millis());
    }
}
