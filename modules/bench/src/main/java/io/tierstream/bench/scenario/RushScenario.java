package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.KeySpace;
import io.tierstream.bench.Report;
import io.tierstream.bench.load.Flow;
import io.tierstream.protocol.model.StreamConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Three regions with 30% of the load grow tenfold during the run's duration, subside in a third of that time, and stay at
 * the base rate during a cooldown, in which their segments merge.
 */
public final class RushScenario {
    public static final long DEFAULT_SEGMENT_TARGET = 1_000_000;

    private static final List<String> RUSH_PREFIXES =
            Stream.of(2, 5, 8).map(KeySpace::getRegionPrefix).toList();
    private static final double RUSH_SHARE = 0.3;
    private static final double PEAK_FACTOR = 10;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final BenchOptions options;
    private final RushOptions rushOptions;
    private final Duration peakTime;
    private final Duration subsidence;

    /**
     * The parameters that only this scenario has.
     *
     * @param killNodes whether the controller's leader and then another store are killed during the growth
     */
    public record RushOptions(long segmentTargetBytesPerSecond, Duration cooldown, boolean killNodes) {
        public RushOptions {
            BenchOptions.checkRange("segment target", segmentTargetBytesPerSecond, 1, Long.MAX_VALUE);
            BenchOptions.checkRange("cooldown in seconds", cooldown.toSeconds(), 0, 3600);
        }
    }

    private RushScenario(BenchOptions options, RushOptions rushOptions) {
        this.options = options;
        this.rushOptions = rushOptions;
        this.peakTime = options.warmup().plus(options.duration());
        this.subsidence = options.duration().dividedBy(3);
    }

    public static Report runScenario(BenchOptions options, RushOptions rushOptions, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        return new RushScenario(options, rushOptions).runLoad(launcher);
    }

    private Report runLoad(BenchCluster.Launcher launcher) throws IOException, InterruptedException {
        long addedRate = Math.round(options.rate() * RUSH_SHARE * (PEAK_FACTOR - 1));
        Duration rushDuration = options.duration().plus(subsidence);
        BenchOptions runOptions =
                options.withLoad(options.rate() + addedRate, rushDuration.plus(rushOptions.cooldown()));
        long appendedBytes =
                options.withLoad(options.rate(), runOptions.duration()).estimateAppendedBytes()
                        + addedRate * rushDuration.toSeconds() / 2 * options.estimateValueBytes();
        LoadRun.Workload workload = createWorkload();
        try (BenchCluster cluster = launcher.launchCluster(Map.of(), appendedBytes);
                var run = new LoadRun(runOptions, cluster, workload)) {
            RushFaults faults = rushOptions.killNodes() ? new RushFaults(cluster, run, options) : null;
            run.start();
            if (faults != null) {
                faults.start();
            }
            SplitTracker tracker = trackSplits(run, workload, runOptions.duration());
            Report report = run.finish();
            if (faults != null) {
                faults.finish();
            }
            report.put("offered_events_per_s", options.rate());
            report.put("peak_offered_events_per_s", runOptions.rate());
            tracker.addFigures(report);
            return report;
        }
    }

    private SplitTracker trackSplits(LoadRun run, LoadRun.Workload workload, Duration measuredDuration)
            throws InterruptedException {
        var tracker = new SplitTracker(
                new OfferedLoad(workload.keySpace(), workload.flows(), options.estimateValueBytes()),
                rushOptions.segmentTargetBytesPerSecond());
        Duration endTime = options.warmup().plus(measuredDuration);
        for (Duration time = options.warmup();
                time.compareTo(endTime) < 0;
                time = run.getClock().getElapsed().plus(POLL_INTERVAL)) {
            run.getClock().sleepUntil(time);
            tracker.recordLayout(
                    run.getAdmin().getLayout(run.getStreamName()).segments(),
                    run.getClock().getMicros() / 1e6,
                    time.compareTo(peakTime.plus(subsidence)) <= 0);
        }
        return tracker;
    }

    private LoadRun.Workload createWorkload() {
        var keySpace = new KeySpace(options.keyCount(), options.skew(), options.seed());
        IntPredicate inRush =
                keyIndex -> RUSH_PREFIXES.stream().anyMatch(keySpace.getKeys().get(keyIndex)::startsWith);
        Flow base = Flow.createRamp(keySpace, options.rate(), options.warmup().dividedBy(2));
        var steadyFlow = new Flow(
                keyIndex -> inRush.test(keyIndex) ? 0 : keySpace.getWeight(keyIndex),
                second -> base.rateAtSecond().applyAsDouble(second) * (1 - RUSH_SHARE));
        var rushFlow = new Flow(
                keyIndex -> inRush.test(keyIndex) ? keySpace.getWeight(keyIndex) : 0,
                second -> base.rateAtSecond().applyAsDouble(second) * RUSH_SHARE * computeGrowthFactor(second));
        StreamConfig defaults = StreamConfig.DEFAULT;
        var config = new StreamConfig(
                defaults.routing(),
                rushOptions.segmentTargetBytesPerSecond(),
                defaults.retentionMillis(),
                defaults.priority());
        return new LoadRun.Workload("rush", keySpace, config, List.of(), List.of(steadyFlow, rushFlow));
    }

    private double computeGrowthFactor(double second) {
        double millisAfterPeak = second * 1000 - peakTime.toMillis();
        double slopeMillis = (double) (millisAfterPeak < 0 ? options.duration() : subsidence).toMillis();
        return 1 + (PEAK_FACTOR - 1) * Math.max(0, 1 - Math.abs(millisAfterPeak) / slopeMillis);
    }
}
