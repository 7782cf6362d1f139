package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.FaultControl;
import io.tierstream.bench.KeySpace;
import io.tierstream.bench.Report;
import io.tierstream.bench.load.Flow;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Steady ingest and history scans, while nodes that own many segments and a large untiered backlog fail. The run lasts
 * until its {@link FailoverPhases} have ended, and at least for the requested duration.
 */
public final class FailoverScenario {
    private static final int MIN_NODE_COUNT = 3;

    /** The controller balances load and not segments, so a node can own a tenth fewer than the mean. */
    private static final double SEGMENT_COUNT_FACTOR = 1.15;

    /** The most boundaries that one request may name. */
    private static final int MAX_BOUNDARIES_PER_REQUEST = 10_000;

    /** The readers' rate as a multiple of the append rate, up to the full scale. */
    private static final int HISTORY_RATE_FACTOR = 5;

    /** Ends the load if the phases do not. */
    private static final Duration MAX_PHASES_DURATION = Duration.ofMinutes(15);

    /** About how long the phases last at the full scale, for the estimates of disk space. */
    private static final Duration EXPECTED_PHASES_DURATION = Duration.ofSeconds(130);

    private static final long MIN_JOURNAL_BYTES = 256 << 20;

    /** The journal pads each synced write to a block. At a low rate, each event is a write of its own. */
    private static final long JOURNAL_BLOCK_BYTES = 4096;

    private static final long MAX_JOURNAL_WRITES_PER_SECOND = 5000;

    /** Holds the full backlog of three nodes, and what arrives during the faults. Files are created only as needed. */
    private static final long MAX_JOURNAL_BYTES = 13L << 30;

    private FailoverScenario() {}

    public static Report runScenario(BenchOptions options, Set<FailoverFault> selected, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        FailoverScale scale = FailoverScale.forRate(options.rate());
        if (!scale.equals(FailoverScale.FULL)) {
            System.err.printf(
                    "rate=%d is below %d, so the run is scaled down: a victim owns %d segments and %d untiered bytes,"
                            + " and %d readers scan history.%n",
                    options.rate(),
                    FailoverScale.FULL_RATE,
                    scale.victimSegmentCount(),
                    scale.victimUntieredBytes(),
                    scale.historyReaderCount());
        }
        BenchOptions expectedRun = options.withDuration(EXPECTED_PHASES_DURATION);
        long appendedBytes = expectedRun.estimateAppendedBytes();
        long paddingBytes = JOURNAL_BLOCK_BYTES
                * Math.min(options.rate(), MAX_JOURNAL_WRITES_PER_SECOND)
                * options.warmup().plus(EXPECTED_PHASES_DURATION).toSeconds();
        Map<String, String> settings = Map.of(
                "scaling.merge-delay",
                "1d",
                "journal.capacity",
                Long.toString(Math.clamp(appendedBytes + paddingBytes, MIN_JOURNAL_BYTES, MAX_JOURNAL_BYTES)));
        try (BenchCluster cluster =
                launcher.launchCluster(settings, RunSettings.DEFAULT.estimateStoredBytes(expectedRun))) {
            FaultControl faults = cluster.findFaultControl()
                    .filter(control -> control.getNodeIds().size() >= MIN_NODE_COUNT)
                    .orElseThrow(() -> new TierstreamException(
                            ErrorCode.INVALID_ARGUMENT,
                            "the failover scenario starts its own cluster: omit --endpoints, and use --nodes %d or more"
                                    .formatted(MIN_NODE_COUNT)));
            return runLoad(options, selected, scale, cluster, faults);
        }
    }

    private static Report runLoad(
            BenchOptions options,
            Set<FailoverFault> selected,
            FailoverScale scale,
            BenchCluster cluster,
            FaultControl faults)
            throws IOException, InterruptedException {
        var keySpace = new KeySpace(options.keyCount(), options.skew(), options.seed());
        int segmentCount =
                (int) Math.ceil(scale.victimSegmentCount() * faults.getNodeIds().size() * SEGMENT_COUNT_FACTOR);
        // Priority decides only how much of the journal a stream may fill, so the highest needs the least disk space.
        StreamConfig defaults = StreamConfig.DEFAULT;
        var config = new StreamConfig(
                defaults.routing(), defaults.segmentTargetBytesPerSecond(), defaults.retentionMillis(), Priority.HIGH);
        var workload = new LoadRun.Workload(
                "failover",
                keySpace,
                config,
                chooseSplitKeys(keySpace, segmentCount),
                List.of(Flow.createRamp(
                        keySpace, options.rate(), options.warmup().dividedBy(2))));
        BenchOptions loadOptions = options.withDuration(options.duration().plus(MAX_PHASES_DURATION));
        try (var run = LoadRun.openSpreadRun(loadOptions, cluster, workload);
                var history = new HistoryProcess(options, cluster, run)) {
            run.start();
            run.getClock().sleepUntil(options.warmup());
            history.start(
                    scale.historyReaderCount(),
                    Math.min(options.rate(), FailoverScale.FULL_RATE) * HISTORY_RATE_FACTOR);
            var phases = new FailoverPhases(faults, run.getClock(), scale, options.rate());
            phases.runPhases(selected, run.getReport());
            run.getClock().sleepUntil(options.warmup().plus(options.duration()));
            long endSecond = run.stopLoad();
            history.finish();
            run.getReport().put("scaled_down", !scale.equals(FailoverScale.FULL));
            Report report = run.finish();
            phases.addFigures(
                    report,
                    run.getGenerator().getAppendLatencies(),
                    options.warmup().toSeconds(),
                    endSecond);
            return report;
        }
    }

    /** Returns the boundaries of {@code segmentCount} segments with equal numbers of keys. */
    private static List<Bytes> chooseSplitKeys(KeySpace keySpace, int segmentCount) {
        int maxSegmentCount = Math.min(keySpace.getKeyCount(), MAX_BOUNDARIES_PER_REQUEST + 1);
        if (segmentCount > maxSegmentCount) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "the run needs segmentCount=%d, over the limit of %d; lower --nodes or --rate, or raise --keys"
                            .formatted(segmentCount, maxSegmentCount));
        }
        List<String> keys = keySpace.getKeys().stream().sorted().toList();
        return IntStream.range(1, segmentCount)
                .mapToObj(index -> Bytes.ofUtf8(keys.get((int) ((long) index * keys.size() / segmentCount))))
                .toList();
    }
}
