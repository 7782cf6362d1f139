package io.tierstream.controller.membership;

import io.tierstream.protocol.message.ControllerMessage.Heartbeat;
import io.tierstream.protocol.message.FenceMessage.ContainerPhase;
import io.tierstream.protocol.message.FenceMessage.FenceReport;
import io.tierstream.protocol.message.FenceMessage.FenceState;
import io.tierstream.protocol.message.FenceMessage.Phase;
import io.tierstream.protocol.message.FenceMessage.Witness;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.runtime.Connection;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Sends each store a summary of the {@link FenceReport}s of all running stores. It stores nothing, since a copy of the cluster
 * would inherit it. Confined to the voter's loop.
 *
 * <p>A session outlasts its process, and a heartbeat can be delayed. So a store gets a phase only from reporters that have seen a
 * view with its incarnation: that proves that they ran after its start. The view's version would not, since a rolled-back log
 * repeats versions.
 */
public final class FenceRelay {
    private static final int MAX_AWAITED_COUNT = 16;

    /** A summary visits every node, so the heartbeats of this period share one. */
    private static final long SUMMARY_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final FailureDetector detector;
    private FenceState summary = new FenceState(Phase.UNCHECKED, List.of(), List.of());
    private long summaryNanos = -SUMMARY_LIFETIME_NANOS;
    private long summaryViewVersion;
    private Phase greatestPhase = Phase.UNCHECKED;

    public FenceRelay(FailureDetector detector) {
        this.detector = detector;
    }

    /** Only a leader's {@code view} is known to have all containers, so other voters pass on only what a store has learned. */
    public void answerHeartbeat(Connection connection, Heartbeat heartbeat, ClusterView view, boolean leading) {
        if (!heartbeat.node().roles().contains(NodeInfo.Role.STORE)
                || view.version() == 0
                || !heartbeat.clusterId().equals(view.clusterId())) {
            return;
        }
        if (detector.getClockNanos() - summaryNanos >= SUMMARY_LIFETIME_NANOS || summaryViewVersion != view.version()) {
            summaryViewVersion = view.version();
            summaryNanos = detector.getClockNanos();
            summary = summarizeSessions(view, leading ? view.containers() : List.of());
            greatestPhase = selectGreater(greatestPhase, summary.phase());
        }
        FenceReport report = heartbeat.fence();
        if (report.clusterPhase() == Phase.EXTENDED
                ? !report.witnesses().equals(summary.witnesses())
                : FailureDetector.isRegistered(view, heartbeat.node())
                        && (leading || summary.phase() == Phase.EXTENDED)) {
            connection.send(summary);
        }
    }

    /** Returns whether this process has learned that the cluster has reached {@code phase}. */
    public boolean hasReached(Phase phase) {
        return greatestPhase.compareTo(phase) >= 0;
    }

    /** Witnesses stay valid after the reporter's end, but its phases do not. */
    private FenceState summarizeSessions(ClusterView view, List<ClusterView.Ownership> owners) {
        long memberDigest = FenceReport.computeMemberDigest(view);
        Map<Integer, FenceReport> reports = new TreeMap<>();
        detector.selectLiveSessions(view).forEach((nodeId, session) -> {
            FenceReport report = session.heartbeat.fence();
            reports.put(
                    nodeId,
                    report.memberDigest() == memberDigest
                            ? report
                            : new FenceReport(Phase.UNCHECKED, false, 0, List.of(), report.witnesses()));
        });
        return summarizeReports(reports, owners);
    }

    static FenceState summarizeReports(Map<Integer, FenceReport> reportsByNode, List<ClusterView.Ownership> owners) {
        Collection<FenceReport> reports = reportsByNode.values();
        List<Witness> witnesses = Witness.selectNewest(reports.stream().flatMap(report -> report.witnesses().stream()));
        if (reports.stream().anyMatch(report -> report.clusterPhase() == Phase.EXTENDED)) {
            return new FenceState(Phase.EXTENDED, List.of(), witnesses);
        }
        Map<Integer, Phase> phases = new TreeMap<>();
        owners.forEach(owner -> phases.put(owner.containerId(), Phase.UNCHECKED));
        for (FenceReport report : reports) {
            for (ContainerPhase container : report.containers()) {
                int id = container.containerId();
                if (phases.containsKey(id) && owners.get(id).epoch() == container.epoch()) {
                    phases.put(id, container.phase());
                }
            }
        }
        Phase phase = phases.isEmpty() ? Phase.UNCHECKED : Collections.min(phases.values());
        List<Integer> awaitedIds = IntStream.range(0, owners.size())
                .filter(id -> phase != Phase.EXTENDED && phases.get(id) == phase)
                .limit(MAX_AWAITED_COUNT)
                .boxed()
                .toList();
        boolean outage = !owners.isEmpty()
                && owners.stream()
                        .allMatch(owner -> reportsByNode
                                .getOrDefault(owner.nodeId(), FenceReport.EMPTY)
                                .bucketUnreachable());
        boolean serving = outage || reports.stream().anyMatch(report -> report.clusterPhase() != Phase.UNCHECKED);
        return new FenceState(serving ? selectGreater(phase, Phase.COMPARED) : phase, awaitedIds, witnesses);
    }

    private static Phase selectGreater(Phase first, Phase second) {
        return first.compareTo(second) >= 0 ? first : second;
    }
}
