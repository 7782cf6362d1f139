package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.FaultControl;
import io.tierstream.bench.FaultControl.ObjectStoreFaults;
import io.tierstream.bench.KeySpace;
import io.tierstream.bench.Report;
import io.tierstream.bench.check.CheckedReader;
import io.tierstream.bench.check.HistoryChecker;
import io.tierstream.bench.load.LatencyRecorder.Latencies;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.TierstreamClient;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Takes the object store through the phases of {@link SlowObjectStoreScenario}, and measures each. */
final class ObjectStorePhases {
    private static final Duration PHASE_TIMEOUT = Duration.ofMinutes(2);
    static final Duration MAX_TRANSITION_DURATION = PHASE_TIMEOUT.multipliedBy(6);

    private static final Duration PUT_LATENCY = Duration.ofMillis(300);
    private static final int IDLE_SECONDS_WHEN_FULL = 2;

    private final BenchOptions options;
    private final FaultControl faults;
    private final LoadRun run;
    private final LoadRun dispatch;
    private final TierstreamClient client;

    /** One for each second of the run, by index. */
    private final List<Sample> samples = new ArrayList<>();

    private final List<Phase> phases = new ArrayList<>();

    private record Sample(long acknowledgedCount, long pendingCount) {}

    private record Totals(int second, long acknowledgedCount, long untieredBytes, long putBytes) {}

    private record Phase(String name, Totals start, Totals end) {
        double computeRate(long difference) {
            return (double) difference / (end.second - start.second);
        }
    }

    ObjectStorePhases(
            BenchOptions options, FaultControl faults, LoadRun run, LoadRun dispatch, TierstreamClient client) {
        this.client = client;
        this.options = options;
        this.faults = faults;
        this.run = run;
        this.dispatch = dispatch;
    }

    /** Starts both loads, and returns when the backlog has drained. */
    void runPhases(boolean killsNode) throws IOException, InterruptedException {
        setFaults(0, 0);
        dispatch.start();
        run.start();
        samples.add(new Sample(0, 0));
        runSteadyPhase("warmup", options.warmup());
        Phase latency = runSteadyPhase("latency", options.duration());

        setFaults(Math.max(1, (long) latency.computeRate(latency.end.putBytes - latency.start.putBytes) / 2), 0);
        runPhase("cap_until_throttled", () -> samples.getLast().pendingCount > options.rate() / 2);
        runSteadyPhase("cap", options.duration());

        setFaults(1, 1); // The bandwidth limit also stops the uploads in progress.
        Instant outageStart = Instant.now();
        runPhase("outage_until_full", this::isJournalFull);
        if (killsNode) {
            failOverFullJournal(outageStart);
        } else {
            verifyUntieredEvents(outageStart);
        }

        setFaults(0, 0);
        // While the writers are still starting, both samples can be below the steady backlog of a second or more.
        long sampledBytes = Math.max(latency.start.untieredBytes, latency.end.untieredBytes);
        long steadyBytes = 2 * Math.max(sampledBytes, options.rate() * options.estimateValueBytes());
        runPhase("recovery", () -> hasCaughtUp() && getUntieredBytes() <= steadyBytes);
    }

    /** Adds one row for each phase. Its latencies are those of the events that were due in it. */
    void addFigures(Report report) {
        List<Map<String, Object>> rows = new ArrayList<>();
        for (Phase phase : phases.subList(1, phases.size())) {
            Totals start = phase.start;
            Totals end = phase.end;
            long eventCount = end.acknowledgedCount - start.acknowledgedCount;
            long tieredBytes = eventCount * options.estimateValueBytes() + start.untieredBytes - end.untieredBytes;
            double tieringRatio =
                    phase.computeRate(tieredBytes) / (double) (options.rate() * options.estimateValueBytes());
            Latencies normal = run.getGenerator().getAppendLatencies().getLatencies(start.second, end.second);
            Latencies high = dispatch.getGenerator().getAppendLatencies().getLatencies(start.second, end.second);
            List<Long> counts = IntStream.rangeClosed(start.second + 1, end.second)
                    .mapToObj(this::countAcknowledged)
                    .toList();
            Map<String, Object> row = new LinkedHashMap<>();
            row.put("phase", phase.name);
            row.put("duration_s", end.second - start.second);
            row.put("acknowledged_events_per_s", Math.round(phase.computeRate(eventCount)));
            row.put("acknowledged_events_by_second", counts);
            row.put("append_p99_ms", normal.p99Millis());
            row.put("dispatch_p99_ms", high.p99Millis());
            row.put("dispatch_max_ms", high.maxMillis());
            row.put("tiering_rate_per_offered_rate", Report.roundDecimal(tieringRatio));
            row.put("final_untiered_bytes", end.untieredBytes);
            rows.add(row);
        }
        report.put("phases", rows);
    }

    /** Kills a store, verifies the untiered dispatch events through the new owners, and starts the node again. */
    private void failOverFullJournal(Instant outageStart) throws IOException, InterruptedException {
        int victimId = faults.getNodeIds().getLast();
        faults.killNode(victimId);
        runPhase(
                "failover",
                () -> faults.fetchStatus(Duration.ofMillis(500))
                        .map(ClusterSnapshot::new)
                        .filter(snapshot -> !snapshot.isUp(victimId) && snapshot.isServing())
                        .isPresent());
        verifyUntieredEvents(outageStart);
        faults.startNode(victimId);
        runPhase(
                "node_return",
                () -> faults.fetchStatus(Duration.ofMillis(500))
                        .filter(status -> new ClusterSnapshot(status).isBalanced(faults.getNodeIds()))
                        .isPresent());
    }

    /** Opens a bounded read of the dispatch events since the outage began, none of which can have been tiered. */
    private void verifyUntieredEvents(Instant outageStart) throws InterruptedException {
        long startMicros = run.getClock().getMicros();
        var keySpace = new KeySpace(SlowObjectStoreScenario.DISPATCH_KEY_COUNT, 0, options.seed());
        var checker = new HistoryChecker(options.payloadFormat(), options.seed(), keySpace);
        checker.allowAnyFirstSequence();
        int[] requiredCounts = IntStream.range(0, keySpace.getKeyCount())
                .map(dispatch.getGenerator()::getAcknowledgedCount)
                .toArray();
        var receivedKeys = new BitSet();
        var reader = new CheckedReader(
                "outage-read",
                client.createReader(dispatch.getStreamName(), ReaderOptions.DEFAULT.withFromTime(outageStart)),
                checker,
                stamp -> receivedKeys.set(stamp.keyIndex()));
        reader.awaitEvents(Long.MAX_VALUE);
        Report report = run.getReport();
        report.put(
                "outage_read_event_count",
                reader.finishCheck(
                        keyIndex -> receivedKeys.get(keyIndex) ? requiredCounts[keyIndex] : 0,
                        dispatch.getGenerator()::getSentCount,
                        report));
        report.putDecimal("outage_read_s", (run.getClock().getMicros() - startMicros) / 1e6);
    }

    private boolean isJournalFull() {
        int second = samples.size() - 1;
        return IntStream.range(0, IDLE_SECONDS_WHEN_FULL)
                .allMatch(age -> countAcknowledged(second - age) < options.rate() / 100);
    }

    private boolean hasCaughtUp() {
        int second = samples.size() - 1;
        return run.getGenerator()
                        .getAppendLatencies()
                        .getLatencies(second - 1, second)
                        .eventCount()
                > options.rate() / 2;
    }

    private long countAcknowledged(int second) {
        return samples.get(second).acknowledgedCount - samples.get(second - 1).acknowledgedCount;
    }

    private Phase runSteadyPhase(String name, Duration duration) throws IOException, InterruptedException {
        long endSecond = samples.size() - 1 + duration.toSeconds();
        return runPhase(name, duration.plusSeconds(1), () -> samples.size() > endSecond);
    }

    private void runPhase(String name, BooleanSupplier isComplete) throws IOException, InterruptedException {
        runPhase(name, PHASE_TIMEOUT, isComplete);
    }

    private Phase runPhase(String name, Duration timeout, BooleanSupplier isComplete)
            throws IOException, InterruptedException {
        Totals start = phases.isEmpty() ? new Totals(0, 0, 0, 0) : phases.getLast().end;
        System.err.printf(Locale.ROOT, "%4d s phase %s%n", start.second, name);
        do {
            if (samples.size() > start.second + timeout.toSeconds()) {
                throw new TierstreamException(
                        ErrorCode.TIMEOUT,
                        "phase=%s did not end within %d s; the logs are in %s"
                                .formatted(name, timeout.toSeconds(), faults.saveLogs()));
            }
            run.getClock().sleepUntil(Duration.ofSeconds(samples.size()));
            takeSample();
        } while (samples.size() <= run.getClock().getElapsed().toSeconds() || !isComplete.getAsBoolean());
        FaultControl.ObjectStoreCounters counters = faults.getObjectStoreCounters();
        var end = new Totals(
                samples.size() - 1, samples.getLast().acknowledgedCount, getUntieredBytes(), counters.putBytes());

        phases.add(new Phase(name, start, end));
        return phases.getLast();
    }

    private void takeSample() {
        long acknowledgedCount = run.getGenerator().getTotalAcknowledgedCount();
        long sentCount = IntStream.range(0, options.keyCount())
                .mapToLong(run.getGenerator()::getSentCount)
                .sum();
        samples.add(new Sample(acknowledgedCount, sentCount - acknowledgedCount));
    }

    private long getUntieredBytes() {
        return run.getAdmin().describeStream(run.getStreamName()).untieredBytes();
    }

    private void setFaults(long writeBytesPerSecond, double errorRate) throws IOException {
        faults.setObjectStoreFaults(new ObjectStoreFaults(PUT_LATENCY, Duration.ZERO, writeBytesPerSecond, errorRate));
    }
}
