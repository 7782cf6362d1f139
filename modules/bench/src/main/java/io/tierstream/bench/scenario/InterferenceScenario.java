package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.FaultControl;
import io.tierstream.bench.Report;
import io.tierstream.bench.disturbance.DisturbanceKind;
import io.tierstream.bench.load.LatencyRecorder;
import io.tierstream.bench.load.RunClock;
import io.tierstream.protocol.model.StreamConfig;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A steady stream and a dispatch stream, beside one disturbance after another. Each phase gets a verdict. */
public final class InterferenceScenario {
    private static final double MAX_P99_MILLIS = 20;
    private static final double MAX_WAIT_MILLIS = 100;
    private static final int OUTLIERS_PER_PHASE = 3;

    /** Follows each disturbance, and counts as a part of its phase. */
    private static final int SETTLING_SECONDS = 2;

    /** Bounds the load, which ends with the last phase. */
    private static final Duration MAX_OVERRUN = Duration.ofMinutes(10);

    /** An upper bound on what the disturbances append at a scale of 1%. */
    private static final long DISTURBANCE_BYTES_PER_PERCENT = 150_000_000;

    private static final Duration GET_LATENCY = Duration.ofMillis(30);
    private static final Duration PUT_LATENCY = Duration.ofMillis(100);

    /** Keeps a backlog in the journal for the lagging readers. */
    private static final Duration SLOW_PUT_LATENCY = Duration.ofSeconds(2);

    private final FaultControl faults;
    private final LoadRun steady;
    private final LoadRun dispatch;

    private record Phase(DisturbanceKind kind, String description, long startSecond, long endSecond) {}

    private InterferenceScenario(FaultControl faults, LoadRun steady, LoadRun dispatch) {
        this.faults = faults;
        this.steady = steady;
        this.dispatch = dispatch;
    }

    /** Applies each of {@code kinds} for the duration of {@code options}, at {@code scalePercent} of its usual size. */
    public static Report runScenario(
            BenchOptions options, List<DisturbanceKind> kinds, int scalePercent, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        BenchOptions.checkRange("scale in percent", scalePercent, 1, 1000);
        BenchOptions.checkRange("duration in seconds", options.duration().toSeconds(), 1, 600);
        Duration plannedTime =
                options.duration().plusSeconds(SETTLING_SECONDS + 1).multipliedBy(kinds.size());
        long appendedBytes = options.withDuration(plannedTime).estimateAppendedBytes()
                + scalePercent * DISTURBANCE_BYTES_PER_PERCENT;
        BenchOptions loadOptions = options.withDuration(plannedTime.plus(MAX_OVERRUN));
        try (BenchCluster cluster = launcher.launchCluster(Map.of(), appendedBytes)) {
            FaultControl faults = cluster.getFaultControl("interference");
            var plan = new DisturbanceProcess.Plan(
                    ClusterAccess.of(cluster),
                    kinds,
                    options.seed(),
                    scalePercent,
                    options.duration().toMillis());
            try (var process = new DisturbanceProcess(plan);
                    var steady = LoadRun.openSpreadRun(
                            loadOptions,
                            cluster,
                            LoadRun.Workload.createSteady("interference", loadOptions, StreamConfig.DEFAULT));
                    LoadRun dispatch = DispatchLoad.openRun(loadOptions, RunSettings.DEFAULT, cluster)) {
                var scenario = new InterferenceScenario(faults, steady, dispatch);
                List<Phase> phases = scenario.runPhases(process, kinds, options);
                Report report = steady.finish();
                DispatchLoad.addResult(report, dispatch.finish());
                process.verifyEvents(report);
                scenario.addVerdicts(report, phases);
                return report;
            }
        }
    }

    private List<Phase> runPhases(DisturbanceProcess process, List<DisturbanceKind> kinds, BenchOptions options)
            throws IOException, InterruptedException {
        setStoreLatency(PUT_LATENCY);
        steady.start();
        dispatch.start();
        RunClock clock = steady.getClock();
        List<Phase> phases = new ArrayList<>();
        long startSecond = options.warmup().toSeconds();
        for (DisturbanceKind kind : kinds) {
            clock.sleepUntil(Duration.ofSeconds(startSecond));
            System.err.printf("%4d s phase %s at %s%n", startSecond, kind.getLabel(), Instant.now());
            setStoreLatency(kind == DisturbanceKind.LAGGING_READERS ? SLOW_PUT_LATENCY : PUT_LATENCY);
            String description = process.runDisturbance();
            long endSecond = Math.max(
                            clock.getElapsed().toSeconds(),
                            startSecond + options.duration().toSeconds())
                    + SETTLING_SECONDS;
            phases.add(new Phase(kind, description, startSecond, endSecond));
            startSecond = endSecond;
        }
        clock.sleepUntil(Duration.ofSeconds(startSecond).minusMillis(500));
        steady.stopLoad();
        dispatch.stopLoad();
        faults.setObjectStoreFaults(FaultControl.ObjectStoreFaults.NONE);
        return phases;
    }

    private void setStoreLatency(Duration putLatency) throws IOException {
        faults.setObjectStoreFaults(new FaultControl.ObjectStoreFaults(putLatency, GET_LATENCY, 0, 0));
    }

    private void addVerdicts(Report report, List<Phase> phases) throws IOException {
        List<Map<String, Object>> rows = new ArrayList<>();
        List<String> outliers = new ArrayList<>();
        boolean allHeld = true;
        for (Phase phase : phases) {
            Map<String, Object> row = new LinkedHashMap<>();
            row.put("phase", phase.kind.getLabel());
            boolean steadyHeld = addLatencies(row, "steady", steady, phase);
            boolean held = addLatencies(row, "dispatch", dispatch, phase) && steadyHeld;
            row.put(
                    "lag_p99_ms",
                    steady.getGenerator()
                            .getSendLags()
                            .getLatencies(phase.startSecond, phase.endSecond)
                            .p99Millis());
            row.put("stage", steady.getStages().findSlowestStage(phase.startSecond, phase.endSecond));
            row.put("verdict", held ? "held" : "MISSED");
            row.put("load", phase.description);
            rows.add(row);
            allHeld &= held;
            if (!held) {
                report.addMiss(phase.kind.getLabel());
            }
            steady.listOutliers(
                            Duration.ofSeconds(phase.startSecond),
                            Duration.ofSeconds(phase.endSecond),
                            held ? 0 : OUTLIERS_PER_PHASE)
                    .forEach(line -> outliers.add(phase.kind.getLabel() + " " + line));
        }
        report.put("server_outliers", outliers);
        report.put("all_phases_held", allHeld);
        report.putVerdict();
        report.put("disturbances", rows);
    }

    /** Adds the p99 of the phase's worst window and its longest wait, and returns whether both are within their targets. */
    private static boolean addLatencies(Map<String, Object> row, String name, LoadRun run, Phase phase) {
        LatencyRecorder latencies = run.getGenerator().getAppendLatencies();
        double p99Millis = RunFigures.findWorstWindowP99Millis(latencies, phase.startSecond, phase.endSecond);
        double maxMillis =
                latencies.getLatencies(phase.startSecond, phase.endSecond).maxMillis();
        row.put(name + "_p99_ms", p99Millis);
        row.put(name + "_max_ms", maxMillis);
        return p99Millis <= MAX_P99_MILLIS && maxMillis <= MAX_WAIT_MILLIS;
    }
}
