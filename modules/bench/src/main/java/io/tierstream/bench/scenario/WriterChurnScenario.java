package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.FaultControl;
import io.tierstream.bench.LiveHeap;
import io.tierstream.bench.Report;
import io.tierstream.bench.load.LatencyRecorder;
import io.tierstream.bench.load.RunClock;
import io.tierstream.protocol.message.MetricsMessage.ContainerMetrics;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Short writer sessions beside a steady control stream. At even intervals it samples the deduplication state, the
 * checkpoints and the live heap, and times a failover. All four must level off.
 */
public final class WriterChurnScenario {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** The time after a failover in which the stalled appends complete. */
    private static final Duration RESEND_DURATION = Duration.ofSeconds(2);

    private static final int WINDOW_SECONDS = 10;
    private static final int MAX_P99_MILLIS = 20;

    /** What the later half of the samples may be of the earlier half. State that followed the sessions would exceed it. */
    private static final double MAX_GROWTH_FACTOR = 1.5;

    /** The control stream's load ends with the sessions, or after this multiple of their scheduled time and recoveries. */
    private static final int MAX_DURATION_FACTOR = 4;

    private final BenchCluster cluster;
    private final FaultControl faults;
    private final RunClock clock;
    private final ChurningWriters writers;
    private final BitSet disturbedSeconds = new BitSet();

    /**
     * The sessions of a run.
     *
     * @param deliveryTimeout of the sessions, which sets how long a segment remembers an anonymous one
     */
    public record Churn(
            int sessionCount, int sessionsPerSecond, int namedWriterCount, Duration deliveryTimeout, int sampleCount) {
        public Churn {
            BenchOptions.checkRange("session count", sessionCount, 1, 1_000_000_000);
            BenchOptions.checkRange("session rate", sessionsPerSecond, 1, 1_000_000);
            BenchOptions.checkRange("named writer count", namedWriterCount, 1, 1_000_000);
            BenchOptions.checkRange("sample count", sampleCount, 1, 100);
        }
    }

    private WriterChurnScenario(BenchCluster cluster, Churn churn, LoadRun controlRun) {
        this.cluster = cluster;
        this.faults = cluster.getFaultControl("writer-churn");
        this.clock = controlRun.getClock();
        this.writers = new ChurningWriters(cluster, churn, controlRun);
    }

    /** Runs until all sessions have ended. {@code options} describe the control stream, apart from their duration. */
    public static Report runScenario(BenchOptions options, Churn churn, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        Duration scheduledTime = Duration.ofSeconds(Math.ceilDiv(churn.sessionCount(), churn.sessionsPerSecond()));
        BenchOptions controlOptions =
                options.withDuration(scheduledTime.plus(RECOVERY_TIMEOUT).multipliedBy(MAX_DURATION_FACTOR));
        var workload = LoadRun.Workload.createSteady("writer-churn", controlOptions, StreamConfig.DEFAULT);
        try (BenchCluster cluster = launcher.launchCluster(
                        Map.of(), options.withDuration(scheduledTime).estimateAppendedBytes());
                var controlRun = new LoadRun(controlOptions, cluster, workload)) {
            var scenario = new WriterChurnScenario(cluster, churn, controlRun);
            controlRun.start();
            scenario.clock.sleepUntil(options.warmup());
            List<Map<String, Object>> samples = scenario.sampleSessions(churn);
            long endSecond = controlRun.stopLoad();
            Report report = controlRun.finish();
            long startSecond = options.warmup().toSeconds();
            report.put("session_count", churn.sessionCount());
            report.put("sessions_per_s", churn.sessionCount() / (endSecond - startSecond));
            report.put("verified_session_event_count", scenario.writers.verifyEvents());
            listGrowingFields(samples).forEach(report::addMiss);
            scenario.addControlStreamMetrics(
                    report, controlRun.getGenerator().getAppendLatencies(), startSecond, endSecond);
            report.putVerdict();
            report.put("samples", samples);
            return report;
        }
    }

    private List<Map<String, Object>> sampleSessions(Churn churn) throws IOException, InterruptedException {
        var sessions = new FutureTask<Void>(() -> {
            writers.runSessions();
            return null;
        });
        Thread.ofPlatform().name("sessions").daemon().start(sessions);
        List<Map<String, Object>> samples = new ArrayList<>();
        for (int index = 1; index <= churn.sampleCount(); index++) {
            // The last sample leaves a quarter of an interval, so that it also falls under load.
            while (writers.getFinishedSessionCount() < (index - 0.25) * churn.sessionCount() / churn.sampleCount()
                    && !sessions.isDone()) {
                Thread.sleep(POLL_INTERVAL);
            }
            samples.add(takeSample());
            System.err.println("Sample: " + samples.getLast());
        }
        try {
            sessions.get();
        } catch (ExecutionException exception) {
            throw new IOException("the sessions failed: " + exception.getCause(), exception);
        }
        return samples;
    }

    /** Measuring the live heap stops each node for a full collection, so it counts as a disturbance like the failover. */
    private Map<String, Object> takeSample() throws IOException, InterruptedException {
        ClusterSnapshot snapshot = awaitCluster("serve", ClusterSnapshot::isServing);
        List<ContainerMetrics> metrics =
                faults.fetchContainerMetrics(snapshot.status().view(), STATUS_TIMEOUT);
        Map<String, Object> sample = new LinkedHashMap<>();
        sample.put("session_count", writers.getFinishedSessionCount());
        sample.put(
                "writer_entry_count",
                metrics.stream().mapToLong(ContainerMetrics::writerSlotCount).sum());
        sample.put(
                "writer_state_bytes",
                metrics.stream().mapToLong(ContainerMetrics::writerStateBytes).sum());
        sample.put(
                "checkpoint_bytes",
                metrics.stream().mapToLong(ContainerMetrics::checkpointBytes).sum());

        int faultyNodeId = faults.getNodeIds().stream()
                .filter(nodeId -> nodeId != snapshot.getLeaderId())
                .max(Comparator.comparingLong(
                        nodeId -> countWriterEntries(snapshot.status().view(), metrics, nodeId)))
                .orElseThrow();
        int startSecond = getSecond();
        writers.takeMaxLatencyMillis();
        faults.killNode(faultyNodeId);
        awaitCluster("replace nodeId=" + faultyNodeId, current -> current.isServing() && !current.isUp(faultyNodeId));
        Thread.sleep(RESEND_DURATION);
        sample.put("failover_ms", writers.takeMaxLatencyMillis());

        // The two remaining nodes now hold all containers.
        long heapBytes = 0;
        for (ProcessHandle node : cluster.getNodeProcesses()) {
            heapBytes += LiveHeap.measureBytes(node);
        }
        sample.put("live_heap_bytes", heapBytes);
        faults.startNode(faultyNodeId);
        awaitCluster("use nodeId=" + faultyNodeId + " again", current -> current.isBalanced(faults.getNodeIds()));
        disturbedSeconds.set(Math.max(0, startSecond - 1), getSecond() + 2);
        return sample;
    }

    private static long countWriterEntries(ClusterView view, List<ContainerMetrics> metrics, int nodeId) {
        return metrics.stream()
                .filter(container ->
                        view.containers().get(container.containerId()).nodeId() == nodeId)
                .mapToLong(ContainerMetrics::writerSlotCount)
                .sum();
    }

    /** Returns the fields that have not leveled off. A single sample shows no growth. */
    private static List<String> listGrowingFields(List<Map<String, Object>> samples) {
        int middleIndex = Math.ceilDiv(samples.size(), 2);
        return Stream.of("live_heap_bytes", "checkpoint_bytes", "failover_ms")
                .filter(name -> findMaxValue(samples.subList(middleIndex, samples.size()), name)
                        > MAX_GROWTH_FACTOR * findMaxValue(samples.subList(0, middleIndex), name))
                .toList();
    }

    private static double findMaxValue(List<Map<String, Object>> samples, String name) {
        return samples.stream()
                .mapToDouble(sample -> ((Number) Objects.requireNonNull(sample.get(name))).doubleValue())
                .max()
                .orElse(0);
    }

    private void addControlStreamMetrics(Report report, LatencyRecorder latencies, long startSecond, long endSecond) {
        List<Double> windowMillis = new ArrayList<>();
        for (long second = startSecond; second < endSecond; second += WINDOW_SECONDS) {
            windowMillis.add(getUndisturbedP99Millis(latencies, second, second + WINDOW_SECONDS));
        }
        double worstMillis = Collections.max(windowMillis);
        report.putDecimal("undisturbed_p99_ms", getUndisturbedP99Millis(latencies, startSecond, endSecond));
        report.putDecimal("worst_undisturbed_window_p99_ms", worstMillis, MAX_P99_MILLIS);
        report.put("undisturbed_window_p99_ms", windowMillis);
        report.put("disturbed_s", disturbedSeconds.cardinality());
    }

    private double getUndisturbedP99Millis(LatencyRecorder latencies, long fromSecond, long toSecond) {
        return latencies
                .getLatencies(
                        second -> second >= fromSecond && second < toSecond && !disturbedSeconds.get((int) second))
                .p99Millis();
    }

    private ClusterSnapshot awaitCluster(String action, Predicate<ClusterSnapshot> condition)
            throws InterruptedException {
        Duration deadline = clock.getElapsed().plus(RECOVERY_TIMEOUT);
        while (clock.getElapsed().compareTo(deadline) < 0) {
            Optional<ClusterSnapshot> snapshot =
                    faults.fetchStatus(STATUS_TIMEOUT).map(ClusterSnapshot::new).filter(condition);
            if (snapshot.isPresent()) {
                return snapshot.get();
            }
            Thread.sleep(POLL_INTERVAL);
        }
        throw new TierstreamException(
                ErrorCode.TIMEOUT,
                "the cluster did not %s within %d s".formatted(action, RECOVERY_TIMEOUT.toSeconds()));
    }

    private int getSecond() {
        return (int) clock.getElapsed().toSeconds();
    }
}
