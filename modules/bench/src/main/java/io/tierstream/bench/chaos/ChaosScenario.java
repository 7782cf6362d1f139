package io.tierstream.bench.chaos;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.FaultControl;
import io.tierstream.bench.Report;
import io.tierstream.bench.load.LatencyRecorder;
import io.tierstream.bench.load.LatencyRecorder.Latencies;
import io.tierstream.bench.load.RunClock;
import io.tierstream.bench.payload.PayloadFormat;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Seeded random faults on real processes under uneven load, with every client result checked against the promises. On a
 * cluster that the user runs, it injects nothing and checks the same results, while the user injects faults.
 */
public final class ChaosScenario {
    /** With telemetry values, 30 minutes at this rate store about 2 GB. */
    public static final long DEFAULT_RATE = 5_000;

    /** A journal that an outage fills within a minute, a small tail cache, and frequent merges. */
    private static final Map<String, String> SETTINGS = Map.of(
            "journal.capacity", "128MiB",
            "memory.budget", "256MiB",
            "tiering.window-age", "10s",
            "scaling.merge-delay", "5s");

    /** A lower bound of the compression of telemetry values in chunks. */
    private static final int TELEMETRY_COMPRESSION_FACTOR = 3;

    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
    private static final long STALL_MILLIS = 1_000;

    private final Report report = new Report();
    private final RunLog log = new RunLog(report);
    private final RunClock clock = new RunClock();
    private final Duration duration;
    private final long seed;

    private ChaosScenario(BenchOptions options) {
        this.duration = options.warmup().plus(options.duration());
        this.seed = options.seed();
        report.put("scenario", "chaos");
        report.put("seed", seed);
        report.put("duration_s", duration.toSeconds());
        report.put("offered_events_per_s", options.rate());
    }

    public static Report runScenario(BenchOptions options, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        int compressionFactor = options.payloadFormat() == PayloadFormat.TELEMETRY ? TELEMETRY_COMPRESSION_FACTOR : 1;
        var scenario = new ChaosScenario(options);
        try (BenchCluster cluster =
                        launcher.launchCluster(SETTINGS, options.estimateAppendedBytes() / compressionFactor);
                var clients = new ChaosClients(options, cluster, scenario.clock, scenario.log)) {
            scenario.log.printLine("seed=%d endpoints=%s".formatted(options.seed(), cluster.getEndpoints()));
            scenario.report.put("journal_storage", cluster.describeStorage());
            scenario.checkCluster(clients, cluster.findFaultControl().orElse(null));
        }
        return scenario.report;
    }

    private void checkCluster(ChaosClients clients, @Nullable FaultControl control)
            throws IOException, InterruptedException {
        try {
            if (control == null) {
                printProgress(clients);
            } else {
                injectFaults(clients, control);
            }
            clients.verifyStreams(report);
        } catch (NoProgressException exception) {
            String status = control == null
                    ? ""
                    : "; status: " + control.fetchStatus(PROGRESS_INTERVAL).orElse(null);
            log.addViolation(exception.getMessage() + status);
        }
        clients.stopClients(report);
        reportLatencies(clients.getAppendLatencies());
        log.reportCounts();
        if (control != null && report.getViolationCount() > 0) {
            report.put("log_directory", control.saveLogs().toString());
        }
    }

    private void injectFaults(ChaosClients clients, FaultControl control)
            throws IOException, InterruptedException, NoProgressException {
        var injector = new FaultInjector(control, clients, seed, log);
        long maxRecoveryMillis = 0;
        while (clock.getElapsed().compareTo(duration) < 0) {
            maxRecoveryMillis =
                    Math.max(maxRecoveryMillis, injector.runNextFault().toMillis());
            report.put("max_recovery_ms", maxRecoveryMillis);
        }
    }

    private void printProgress(ChaosClients clients) throws InterruptedException {
        while (clock.getElapsed().compareTo(duration) < 0) {
            long previousCount = clients.getAcknowledgedCount();
            Thread.sleep(PROGRESS_INTERVAL);
            log.printLine("%d events/s acknowledged"
                    .formatted((clients.getAcknowledgedCount() - previousCount) / PROGRESS_INTERVAL.toSeconds()));
        }
    }

    /** A stall is a run of seconds in each of which some event waited for its acknowledgement for over a second. */
    private void reportLatencies(LatencyRecorder latencies) {
        Latencies total = latencies.getLatencies(0, duration.toSeconds());
        report.putDecimal("append_p50_ms", total.p50Millis());
        report.putDecimal("append_p99_ms", total.p99Millis());
        report.putDecimal("max_key_stall_ms", total.maxMillis());
        Map<String, Long> stallMillisBySecond = new LinkedHashMap<>();
        long startSecond = 0;
        for (long second = 0; second < duration.toSeconds(); second++) {
            long maxMillis =
                    Math.round(latencies.getLatencies(second, second + 1).maxMillis());
            if (maxMillis > STALL_MILLIS) {
                stallMillisBySecond.merge(String.valueOf(startSecond), maxMillis, Math::max);
            } else {
                startSecond = second + 1;
            }
        }
        report.put("stall_ms_by_second", stallMillisBySecond);
    }
}
