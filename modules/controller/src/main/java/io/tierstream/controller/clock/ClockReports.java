package io.tierstream.controller.clock;

import io.tierstream.controller.state.MetadataState;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The wall clocks that nodes have recently reported to a leader. Confined to its event loop. */
final class ClockReports {
    private static final long MAX_REPORT_AGE_MICROS = TimeUnit.SECONDS.toMicros(2);

    private final EventLoop loop;
    private final MetadataState state;
    private final Map<Integer, Report> reportsByNode = new TreeMap<>();

    private record Report(long receivedNanos, long wallTimeMicros, boolean delayBounded) {}

    /** The clocks of a majority of the nodes have reached {@code lowMicros}; those of a majority have not passed {@code highMicros}. */
    record Median(long lowMicros, long highMicros) {}

    ClockReports(EventLoop loop, MetadataState state) {
        this.loop = loop;
        this.state = state;
    }

    /** Unless {@code delayBounded}, the report may have been queued for any time, so its clock may seem slow. */
    void addReport(int nodeId, long wallTimeMicros, boolean delayBounded) {
        reportsByNode.put(nodeId, new Report(loop.getNanos(), wallTimeMicros, delayBounded));
    }

    boolean areAllDelaysBounded() {
        return reportsByNode.values().stream().allMatch(Report::delayBounded);
    }

    /** Returns whether every running member and each of {@code voterIds} has reported. */
    boolean isComplete(Collection<Integer> voterIds) {
        return reportsByNode.keySet().containsAll(voterIds)
                && state.getView().members().stream()
                        .filter(Member::isRunning)
                        .allMatch(member ->
                                reportsByNode.containsKey(member.node().nodeId()));
    }

    /** Returns the present readings of the reported clocks, in ascending order. */
    List<Long> listClocks() {
        reportsByNode.values().removeIf(report -> getAgeMicros(report) > MAX_REPORT_AGE_MICROS);
        return reportsByNode.values().stream()
                .map(report -> report.wallTimeMicros + getAgeMicros(report))
                .sorted()
                .toList();
    }

    /** Returns null unless a majority has reported. */
    @Nullable
    Median findMedian() {
        List<Long> clocks = listClocks();
        int majorityCount = getMajorityCount();
        return clocks.size() < majorityCount
                ? null
                : new Median(clocks.get(clocks.size() - majorityCount), clocks.get(majorityCount - 1));
    }

    /** Returns the low median if the clocks of a majority are within {@code maxSpreadMicros} of each other, or null. */
    @Nullable
    Long findAgreedTime(long maxSpreadMicros) {
        List<Long> clocks = listClocks();
        int majorityCount = getMajorityCount();
        for (int index = majorityCount - 1; index < clocks.size(); index++) {
            if (clocks.get(index) - clocks.get(index - majorityCount + 1) <= maxSpreadMicros) {
                return clocks.get(clocks.size() - majorityCount);
            }
        }
        return null;
    }

    /** Silent nodes count, unless they are lost or drained. */
    private int getMajorityCount() {
        long silentCount = state.getView().members().stream()
                .filter(member -> member.state() != NodeState.LOST)
                .map(member -> member.node().nodeId())
                .filter(nodeId -> !reportsByNode.containsKey(nodeId)
                        && !state.getCluster().isDraining(nodeId))
                .count();
        return (int) (reportsByNode.size() + silentCount) / 2 + 1;
    }

    private long getAgeMicros(Report report) {
        return (loop.getNanos() - report.receivedNanos) / 1000;
    }
}
