package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.FaultControl;
import io.tierstream.bench.FaultControl.ObjectStoreFaults;
import io.tierstream.bench.KeySpace;
import io.tierstream.bench.Report;
import io.tierstream.bench.load.Flow;
import io.tierstream.protocol.model.Storage;
import io.tierstream.protocol.model.StreamConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The warm-up appends a history. During the measured time, while the load continues, one reader seeks in that history and
 * then replays one region after another. The nodes cache no slices, so every byte comes from the object store.
 */
public final class ReplayScenario {
    private static final Duration RAMP_DURATION = Duration.ofSeconds(8);

    private ReplayScenario() {}

    /** {@code getLatency} delays every read of the object store, on a cluster that is started for the run. */
    public static Report runScenario(
            BenchOptions options, Duration getLatency, Storage storage, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        BenchOptions.checkRange("warm-up in seconds", options.warmup().toSeconds(), 4, 3600);
        var keySpace = new KeySpace(options.keyCount(), options.skew(), options.seed());
        Duration halfWarmup = options.warmup().dividedBy(2);
        Flow flow = Flow.createRamp(
                keySpace, options.rate(), halfWarmup.compareTo(RAMP_DURATION) < 0 ? halfWarmup : RAMP_DURATION);
        var workload = new LoadRun.Workload(
                "replay", keySpace, StreamConfig.DEFAULT.withColumns(List.of(), storage), List.of(), List.of(flow));
        try (BenchCluster cluster =
                        launcher.launchCluster(Map.of("history.cache", "false"), options.estimateAppendedBytes());
                var run = new LoadRun(options, cluster, workload);
                var replays = new RegionReplays(options, keySpace, cluster, run)) {
            FaultControl faults = cluster.findFaultControl().orElse(null);
            if (faults != null) {
                faults.setObjectStoreFaults(new ObjectStoreFaults(Duration.ZERO, getLatency, 0, 0));
                run.getReport().put("get_latency_ms", getLatency.toMillis());
            }
            run.start();
            run.getClock().sleepUntil(options.warmup().minus(TieredHistory.CAPTURE_DURATION));
            replays.measureUntil(options.warmup().plus(options.duration()), faults);
            return run.finish();
        }
    }
}
