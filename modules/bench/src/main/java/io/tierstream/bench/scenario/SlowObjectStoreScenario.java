package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.FaultControl;
import io.tierstream.bench.Report;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.StreamConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;

/**
 * Steady ingest and a high-priority dispatch stream, while the object store becomes slow, is capped, fails and recovers.
 * {@link ObjectStorePhases} injects the faults.
 */
public final class SlowObjectStoreScenario {
    /** The journal holds this many seconds of the load, so that the run fills it quickly. */
    private static final int JOURNAL_SECONDS = 15;

    private static final long MIN_JOURNAL_MEBIBYTES = 128;
    static final int DISPATCH_KEY_COUNT = 1000;
    private static final int DISPATCH_WRITER_COUNT = 4;

    private SlowObjectStoreScenario() {}

    /** The duration of {@code options} is that of each steady phase: latency alone, and the bandwidth cap. */
    public static Report runScenario(
            BenchOptions options, long dispatchRate, boolean killsNode, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        BenchOptions.checkRange("dispatch rate", dispatchRate, 1, options.rate());
        Duration steadyDuration = options.duration().multipliedBy(2);
        Duration maxDuration = steadyDuration.plus(ObjectStorePhases.MAX_TRANSITION_DURATION);
        var dispatchOptions = new BenchOptions(
                dispatchRate,
                maxDuration,
                options.warmup(),
                options.seed(),
                options.payloadFormat(),
                options.eventBytes(),
                DISPATCH_KEY_COUNT,
                0,
                DISPATCH_WRITER_COUNT,
                options.payloadFile());
        long journalMebibytes = Math.max(
                MIN_JOURNAL_MEBIBYTES, (options.rate() * options.estimateValueBytes() * JOURNAL_SECONDS) >> 20);
        long expectedBytes = options.withDuration(steadyDuration.plusSeconds(5 * JOURNAL_SECONDS))
                .estimateAppendedBytes();
        try (BenchCluster cluster =
                launcher.launchCluster(Map.of("journal.capacity", journalMebibytes + "MiB"), expectedBytes)) {
            FaultControl faults = cluster.getFaultControl("slow-object-store");
            try (LoadRun run = createRun(
                            "slow-object-store", options.withDuration(maxDuration), Priority.NORMAL, cluster);
                    LoadRun dispatch = createRun("dispatch", dispatchOptions, Priority.HIGH, cluster);
                    TierstreamClient client =
                            TierstreamClient.connect(cluster.getEndpoints(), cluster.getClientOptions())) {
                var phases = new ObjectStorePhases(options, faults, run, dispatch, client);
                phases.runPhases(killsNode);
                dispatch.stopLoad();
                run.stopLoad();
                Report dispatchReport = dispatch.finish();
                Report report = run.finish();
                report.put(
                        "dispatch_verified_event_count",
                        dispatchReport.getFields().get("verified_event_count"));
                report.addViolations(dispatchReport.getViolationCount(), dispatchReport.getViolations());
                phases.addFigures(report);
                return report;
            }
        }
    }

    private static LoadRun createRun(String name, BenchOptions options, Priority priority, BenchCluster cluster) {
        StreamConfig defaults = StreamConfig.DEFAULT;
        var config = new StreamConfig(
                defaults.routing(), defaults.segmentTargetBytesPerSecond(), defaults.retentionMillis(), priority);
        return new LoadRun(options, cluster, LoadRun.Workload.createSteady(name, options, config));
    }
}
