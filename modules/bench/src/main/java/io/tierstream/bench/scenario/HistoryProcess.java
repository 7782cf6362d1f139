package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import java.io.IOException;
import java.io.OutputStream;

/**
 * Runs {@link HistoryScans} in a JVM of their own, as another application would. In the generator's JVM, their buffers
 * would lengthen its garbage collections, which count as stalls of the cluster.
 *
 * <p>The child reads a plan from its standard input, writes one byte once its readers run, and writes the outcome when its
 * input ends. It therefore also stops when its parent is killed.
 */
final class HistoryProcess implements AutoCloseable {
    private final BenchOptions options;
    private final LoadRun run;
    private final BenchCluster cluster;
    private final Process process;

    HistoryProcess(BenchOptions options, BenchCluster cluster, LoadRun run) throws IOException {
        this.options = options;
        this.run = run;
        this.cluster = cluster;
        // The readers' pauses are not measured, and collecting their buffers concurrently would take the cluster's
        // cores.
        this.process = ChildJvm.startProcess(HistoryProcess.class, "-XX:-UseZGC");
    }

    /** The entry point of the child. */
    static void main() throws IOException, InterruptedException {
        try (var scans = new HistoryScans(ChildJvm.readRecord(System.in, HistoryScans.Plan.class))) {
            scans.start();
            System.out.write(0);
            System.out.flush();
            System.in.transferTo(OutputStream.nullOutputStream());
            ChildJvm.writeRecord(System.out, HistoryScans.Outcome.class, scans.finish());
        }
    }

    /** Tiers what has been appended so far, and starts the readers, which together read {@code eventsPerSecond}. */
    void start(int readerCount, long eventsPerSecond) throws IOException, InterruptedException {
        TieredHistory history = TieredHistory.captureHistory(run, options.keyCount());
        var plan = new HistoryScans.Plan(
                ClusterAccess.of(cluster),
                run.getStreamName(),
                options.payloadFormat(),
                options.seed(),
                Double.toString(options.skew()),
                readerCount,
                eventsPerSecond,
                history.endTime().toEpochMilli(),
                history.requiredCounts(),
                history.allowedCounts());
        ChildJvm.writeRecord(process.getOutputStream(), HistoryScans.Plan.class, plan);
        if (process.getInputStream().read() < 0) {
            throw new IOException("the history readers' process exited with status=" + process.waitFor());
        }
    }

    /** Stops the readers, and adds their figures and violations to the run's report. */
    void finish() throws IOException {
        process.getOutputStream().close();
        HistoryScans.Outcome outcome = ChildJvm.readRecord(process.getInputStream(), HistoryScans.Outcome.class);
        Report report = run.getReport();
        report.put("history_reader_count", outcome.readerCount());
        report.put("history_events_per_s", outcome.eventsPerSecond());
        report.put("history_complete_pass_count", outcome.completePassCount());
        report.putDecimal("history_max_wait_ms", outcome.maxWaitNanos() / 1e6);
        report.addViolations(outcome.violationCount(), outcome.violations());
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
