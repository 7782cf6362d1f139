package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.protocol.model.StreamConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Steady keyed ingest with one tail consumer, on a stream that starts with one segment and default settings. */
public final class IngestScenario {
    /** The retention of a run that is too large to keep. */
    public static final Duration DEFAULT_RETENTION = Duration.ofSeconds(10);

    private IngestScenario() {}

    /** Runs the scenario, and saves a shard's result in {@code resultFile}. */
    public static Report runScenario(
            BenchOptions options, RunSettings requested, @Nullable Path resultFile, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        RunSettings settings = requested.boundStorage(options, DEFAULT_RETENTION);
        var workload = LoadRun.Workload.createSteady("ingest", options, StreamConfig.DEFAULT);
        try (BenchCluster cluster = settings.launchCluster(launcher, options);
                var run = new LoadRun(options, settings, cluster, workload)) {
            run.start();
            Report report = run.finish();
            run.saveResult(resultFile);
            return report;
        }
    }
}
