package io.tierstream.controller.scaling;

import io.tierstream.controller.state.StreamCatalog;
import io.tierstream.protocol.message.SegmentMessage.LoadReport;
import io.tierstream.protocol.model.CheckpointSpace;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/** The load and the capacity of one container, as measured and as planned. Loads are in cost bytes per second. Not thread-safe. */
final class ContainerLoad {
    /** Load leaves a store of at most this weight at once, also while the load is steady. */
    static final double MAX_SLOW_WEIGHT = 0.35;

    /** The load that each segment counts for even when idle, so that idle segments are spread as well. */
    private static final double SEGMENT_BASE_LOAD = 1000;

    /** A segment below this load is idle. */
    private static final double MIN_SEGMENT_LOAD = 10;

    private static final double EFFICIENCY_AVERAGING_NANOS = 1e9;

    final int containerId;
    private final StreamCatalog catalog;
    private final Set<SegmentHistory> loadedSegments = new LinkedHashSet<>();

    /** Set by the {@link ContainerPacker}. */
    Use use = Use.SPARE;

    /** The placement weight of the owner, from 0 to 1. */
    double storeWeight = 1;

    /** The {@link #storeWeight} that the load last followed without a limit on moves. Set by the {@link ContainerPacker}. */
    double balancedWeight = 1;

    /** The load that the loop handles for each unit of CPU, relative to the other containers. */
    double relativeEfficiency = 1;

    int cpuPercent;
    long delayNanos;
    boolean throttled;

    /** Whether the journal has no space for more segments. */
    boolean full;

    double averageCpuPercent;
    double averageAcceptedLoad;
    private double measuredLoad;

    /** The load at the last {@link #resetLoadChange}, plus what the policy has moved here since. */
    double referenceLoad;

    /** The changes of this round, which the metadata may not have yet. */
    private double plannedLoad;

    private int plannedSegmentCount;

    enum Use {
        /** It receives the load of splits and moves. */
        ACTIVE,
        /** Its loaded segments move to the active containers. */
        DRAINING,
        /** It has no load, or too little to be worth a move. */
        SPARE
    }

    ContainerLoad(int containerId, StreamCatalog catalog) {
        this.containerId = containerId;
        this.catalog = catalog;
    }

    static double computeSum(List<ContainerLoad> containers, ToDoubleFunction<ContainerLoad> figure) {
        return containers.stream().mapToDouble(figure).sum();
    }

    /** Records a report whose segments have {@code acceptedLoad} together, after their histories have been updated. */
    void recordReport(LoadReport report, double acceptedLoad) {
        cpuPercent = report.cpuPercent();
        delayNanos = report.commitLatencyNanos();
        throttled = report.throttled();
        full = !report.checkpointSpace()
                .describeExcess(1, CheckpointSpace.MAX_PERCENT)
                .isEmpty();
        double weight = SegmentHistory.computeWeight(report.intervalNanos(), EFFICIENCY_AVERAGING_NANOS);
        averageCpuPercent += (cpuPercent - averageCpuPercent) * weight;
        averageAcceptedLoad += (acceptedLoad - averageAcceptedLoad) * weight;
        loadedSegments.removeIf(segment -> segment.clearIfBelow(MIN_SEGMENT_LOAD));
        measuredLoad = 0;
        loadedSegments.forEach(segment -> measuredLoad += segment.recentLoad);
    }

    /** Returns by how much the load has risen or fallen since {@link #resetLoadChange}, apart from the policy's own plans. */
    double computeLoadChange() {
        return Math.abs(loadedSegments.stream()
                        .mapToDouble(segment -> segment.smoothedLoad)
                        .sum()
                - referenceLoad);
    }

    void resetLoadChange() {
        referenceLoad = 0;
        for (SegmentHistory segment : loadedSegments) {
            segment.referenceLoad = segment.smoothedLoad;
            referenceLoad += segment.smoothedLoad;
        }
    }

    boolean isOnSlowStore() {
        return storeWeight <= MAX_SLOW_WEIGHT;
    }

    Collection<SegmentHistory> getLoadedSegments() {
        return loadedSegments;
    }

    void addSegment(SegmentHistory segment) {
        if (loadedSegments.add(segment)) {
            measuredLoad += segment.recentLoad;
        }
    }

    void removeSegment(SegmentHistory segment) {
        if (loadedSegments.remove(segment)) {
            measuredLoad -= segment.recentLoad;
        }
    }

    void planAddition(double load) {
        plannedLoad += load;
        plannedSegmentCount++;
    }

    void planRemoval(double load) {
        plannedLoad -= load;
        plannedSegmentCount--;
    }

    void clearPlans() {
        plannedLoad = 0;
        plannedSegmentCount = 0;
    }

    int getSegmentCount() {
        return catalog.getSegmentCount(containerId) + plannedSegmentCount;
    }

    double getLoad() {
        return measuredLoad + plannedLoad + SEGMENT_BASE_LOAD * getSegmentCount();
    }

    /** Returns the capacity relative to a typical container of a healthy store. */
    double getCapacity() {
        return storeWeight * relativeEfficiency;
    }

    /** Returns the load that a container of capacity 1 would need to be as full. */
    double getUtilization() {
        return getLoad() / getCapacity();
    }

    @Override
    public String toString() {
        return "%d: %d MB/s, %d%% CPU, %d us, capacity %d%%"
                .formatted(
                        containerId,
                        Math.round(getLoad() / 1e6),
                        cpuPercent,
                        delayNanos / 1000,
                        Math.round(100 * getCapacity()));
    }
}
