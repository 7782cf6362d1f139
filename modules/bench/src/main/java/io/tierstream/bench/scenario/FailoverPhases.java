package io.tierstream.bench.scenario;

import io.tierstream.bench.FaultControl;
import io.tierstream.bench.FaultControl.ObjectStoreFaults;
import io.tierstream.bench.Report;
import io.tierstream.bench.load.LatencyRecorder;
import io.tierstream.bench.load.LatencyRecorder.Latencies;
import io.tierstream.bench.load.RunClock;
import io.tierstream.protocol.model.ClusterView;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The faults of a failover run, and the stall during each. A cap on the object store's write bandwidth builds the backlog,
 * and a rolling restart runs meanwhile. Each later fault waits until its victim owns the required backlog. The cap is
 * lifted after the last one.
 *
 * <p>A phase covers whole seconds, and its stall is the greatest latency of an append that was due in them.
 */
final class FailoverPhases {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(3);

    /** From the start of a phase to its fault, so that the appends which are in flight at the fault belong to it. */
    private static final Duration FAULT_DELAY = Duration.ofMillis(200);

    /** How long a phase continues after the cluster has reached the expected state. */
    private static final Duration SETTLING_TIME = Duration.ofSeconds(1);

    /** The write bandwidth under the cap for each event per second, which is about 1% of what arrives. */
    private static final int CAPPED_BYTES_PER_EVENT = 10;

    /** The last phase ends when the backlog has shrunk to this part. */
    private static final int DRAINED_BACKLOG_DIVISOR = 4;

    private static final long DEFAULT_WINDOW_BYTES = 64 << 20;

    private static final int OUTSIDE_FAULTS_P99_TARGET_MILLIS = 20;

    private final FaultControl faults;
    private final RunClock clock;
    private final FailoverScale scale;
    private final ObjectStoreFaults bandwidthCap;
    private final List<Phase> phases = new ArrayList<>();

    private enum Kind {
        GRACEFUL_STOP(250),
        /** A restart or a resumption, until the node has its share of the containers again. */
        RETURN(250),
        KILL(500),
        PAUSE(1500),
        LEADER_KILL(1500),
        /** The object store accepts the backlog at full speed, which is read back from the journals. */
        DRAIN(null);

        /** The longest stall that meets the target, or null without a target. */
        final @Nullable Integer targetMillis;

        Kind(@Nullable Integer targetMillis) {
            this.targetMillis = targetMillis;
        }

        String getName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** {@code before} is the state just before the fault. The phase covers [{@code startSecond}, {@code endSecond}). */
    private record Phase(Kind kind, int nodeId, ClusterSnapshot before, long startSecond, long endSecond) {}

    private interface NodeAction {
        void run(int nodeId) throws IOException;
    }

    FailoverPhases(FaultControl faults, RunClock clock, FailoverScale scale, long rate) {
        this.faults = faults;
        this.clock = clock;
        this.scale = scale;
        this.bandwidthCap = new ObjectStoreFaults(Duration.ZERO, Duration.ZERO, rate * CAPPED_BYTES_PER_EVENT, 0);
    }

    /** Runs the phases of {@code selected}. A victim with too few segments is a violation in {@code report}. */
    void runPhases(Set<FailoverFault> selected, Report report) throws IOException, InterruptedException {
        faults.setObjectStoreFaults(bandwidthCap);
        if (selected.contains(FailoverFault.GRACEFUL_STOP)) {
            for (int nodeId : faults.getNodeIds()) {
                removeNode(Kind.GRACEFUL_STOP, nodeId, faults::stopNode);
                returnNode(nodeId, faults::startNode);
            }
        }
        if (selected.contains(FailoverFault.KILL)) {
            int killedId = failNode(Kind.KILL, this::findFollowerWithMostBacklog, faults::killNode, report);
            returnNode(killedId, faults::startNode);
        }
        if (selected.contains(FailoverFault.PAUSE)) {
            // The leader is the worst victim of a pause, which then needs both the failure timeout and an election.
            int pausedId = failNode(Kind.PAUSE, ClusterSnapshot::getLeaderId, faults::pauseNode, report);
            returnNode(pausedId, faults::resumeNode);
        }
        if (selected.contains(FailoverFault.LEADER_KILL)) {
            failNode(Kind.LEADER_KILL, ClusterSnapshot::getLeaderId, faults::killNode, report);
        }
        drainBacklog();
    }

    /** Adds the stall of each phase, the latencies of the other seconds in [{@code fromSecond}, {@code toSecond}), and verdicts. */
    void addFigures(Report report, LatencyRecorder latencies, long fromSecond, long toSecond) {
        Map<Kind, Double> stallsByKind = new EnumMap<>(Kind.class);
        List<Map<String, Object>> rows = new ArrayList<>();
        for (Phase phase : phases) {
            Latencies during = latencies.getLatencies(phase.startSecond, phase.endSecond);
            stallsByKind.merge(phase.kind, during.maxMillis(), Math::max);
            rows.add(describePhase(phase, during));
        }
        stallsByKind.forEach(
                (kind, millis) -> report.putDecimal(kind.getName() + "_stall_ms", millis, kind.targetMillis));
        LongPredicate isOutside = second -> second >= fromSecond
                && second < toSecond
                && phases.stream().noneMatch(phase -> second >= phase.startSecond && second < phase.endSecond);
        Latencies outside = latencies.getLatencies(isOutside);
        report.putDecimal("outside_faults_p99_ms", outside.p99Millis(), OUTSIDE_FAULTS_P99_TARGET_MILLIS);
        report.putDecimal("outside_faults_max_ms", outside.maxMillis());
        report.put("phases", rows);
        report.putVerdict();
    }

    private static Map<String, Object> describePhase(Phase phase, Latencies during) {
        Map<String, Object> row = new LinkedHashMap<>();
        row.put("phase", phase.kind.getName());
        row.put("start_s", phase.startSecond);
        row.put("end_s", phase.endSecond);
        row.put("max_key_stall_ms", during.maxMillis());
        row.put("p99_ms", during.p99Millis());
        if (phase.nodeId != ClusterView.NO_NODE) {
            row.put("node_id", phase.nodeId);
            row.put("controller_leader", phase.before.getLeaderId() == phase.nodeId);
            row.put("segment_count", phase.before.getSegmentCount(phase.nodeId));
            row.put("untiered_bytes", phase.before.getUntieredBytes(phase.nodeId));
        }
        return row;
    }

    /** Waits until the victim owns the required backlog, fails it, and returns its id. */
    private int failNode(Kind kind, ToIntFunction<ClusterSnapshot> chooseVictim, NodeAction fault, Report report)
            throws IOException, InterruptedException {
        ClusterSnapshot snapshot = waitUntil(
                "a victim with untieredBytes=" + scale.victimUntieredBytes(),
                state -> state.isBalanced(faults.getNodeIds())
                        && state.getUntieredBytes(chooseVictim.applyAsInt(state)) >= scale.victimUntieredBytes());
        int nodeId = chooseVictim.applyAsInt(snapshot);
        if (snapshot.getSegmentCount(nodeId) < scale.victimSegmentCount()) {
            report.addViolations(
                    1,
                    List.of("the victim of %s owns segmentCount=%d, below the required %d"
                            .formatted(kind.getName(), snapshot.getSegmentCount(nodeId), scale.victimSegmentCount())));
        }
        removeNode(kind, nodeId, fault);
        return nodeId;
    }

    private int findFollowerWithMostBacklog(ClusterSnapshot snapshot) {
        return faults.getNodeIds().stream()
                .filter(nodeId -> nodeId != snapshot.getLeaderId())
                .max(Comparator.comparingLong(snapshot::getUntieredBytes))
                .orElseThrow();
    }

    private void removeNode(Kind kind, int nodeId, NodeAction action) throws IOException, InterruptedException {
        runPhase(kind, nodeId, action, state -> state.isServing() && !state.isUp(nodeId));
    }

    private void returnNode(int nodeId, NodeAction action) throws IOException, InterruptedException {
        runPhase(Kind.RETURN, nodeId, action, state -> state.isBalanced(faults.getNodeIds()));
    }

    /** A backlog within the bytes of the open windows needs no drain, and would wait for their age limit. */
    private void drainBacklog() throws IOException, InterruptedException {
        ClusterSnapshot snapshot = waitUntil("all containers", ClusterSnapshot::isServing);
        long drainedBytes = Math.max(
                snapshot.getTotalUntieredBytes() / DRAINED_BACKLOG_DIVISOR,
                snapshot.status().containers().size() * DEFAULT_WINDOW_BYTES);
        runPhase(
                Kind.DRAIN,
                ClusterView.NO_NODE,
                _ -> faults.setObjectStoreFaults(ObjectStoreFaults.NONE),
                state -> state.isServing() && state.getTotalUntieredBytes() <= drainedBytes);
    }

    private void runPhase(Kind kind, int nodeId, NodeAction action, Predicate<ClusterSnapshot> isComplete)
            throws IOException, InterruptedException {
        long startSecond = clock.getElapsed().toSeconds() + 1;
        clock.sleepUntil(Duration.ofSeconds(startSecond));
        ClusterSnapshot before = waitUntil("all containers", ClusterSnapshot::isServing);
        clock.sleepUntil(Duration.ofSeconds(startSecond).plus(FAULT_DELAY));
        System.err.printf(
                "%4d s %s%s at %s%n",
                startSecond, kind.getName(), nodeId == ClusterView.NO_NODE ? "" : " of node " + nodeId, Instant.now());
        action.run(nodeId);
        waitUntil("the end of phase=" + kind.getName(), isComplete);
        Thread.sleep(SETTLING_TIME);
        phases.add(
                new Phase(kind, nodeId, before, startSecond, clock.getElapsed().toSeconds() + 1));
    }

    private ClusterSnapshot waitUntil(String description, Predicate<ClusterSnapshot> condition)
            throws IOException, InterruptedException {
        Duration deadline = clock.getElapsed().plus(STEP_TIMEOUT);
        while (clock.getElapsed().compareTo(deadline) < 0) {
            Optional<ClusterSnapshot> snapshot =
                    faults.fetchStatus(STATUS_TIMEOUT).map(ClusterSnapshot::new).filter(condition);
            if (snapshot.isPresent()) {
                return snapshot.get();
            }
            Thread.sleep(POLL_INTERVAL);
        }
        throw new IOException("waited %d s for %s; the logs are in directory=%s"
                .formatted(STEP_TIMEOUT.toSeconds(), description, faults.saveLogs()));
    }
}
