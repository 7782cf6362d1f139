package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.load.Flow;
import io.tierstream.bench.load.KeySpace;
import io.tierstream.protocol.model.StreamConfig;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Steady keyed ingest with one tail reader, on a stream that starts with one segment and default settings. */
public final class IngestScenario {
    private IngestScenario() {}

    public static Report runScenario(BenchOptions options, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        var keySpace = new KeySpace(options.keyCount(), options.skew(), options.seed());
        Flow flow = Flow.createRamp(keySpace, options.rate(), options.warmup().dividedBy(2));
        var workload = new LoadRun.Workload("ingest", keySpace, StreamConfig.DEFAULT, List.of(), List.of(flow));
        try (BenchCluster cluster = launcher.launchCluster(Map.of(), options.estimateAppendedBytes());
                var run = new LoadRun(options, cluster, workload)) {
            run.start();
            return run.finish();
        }
    }
}
