package io.tierstream.controller.scaling;

import io.tierstream.controller.state.Operation;
import io.tierstream.controller.state.Segment;
import io.tierstream.controller.state.StreamCatalog;
import io.tierstream.protocol.message.SegmentMessage.LoadReport;
import io.tierstream.protocol.message.SegmentMessage.SegmentLoad;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.SegmentInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the load that writers offer to each segment, for one leadership. A successor inherits its parents' load until it has
 * been measured, and a throttled segment keeps the load that it had before, so neither looks idle. Load is measured in cost bytes:
 * a segment's bytes plus a fixed amount per event. Not thread-safe.
 */
final class LoadTracker {
    /** A container whose last report is older has an unknown load. */
    static final long MAX_REPORT_AGE_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A segment above this part of its target does not merge. */
    private static final double COLD_FRACTION = 0.25;

    /** For this long after a gap in the reports, they can include the events that waited for a new owner. */
    private static final long BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

    /** With fewer events, one report does not show an overload. */
    private static final int MIN_OVERLOAD_EVENT_COUNT = 16;

    private final StreamCatalog catalog;
    private final Placement placement;
    private final long pollIntervalNanos;
    private final long startNanos;
    private final Map<Long, SegmentHistory> histories = new HashMap<>();
    private final Map<Integer, Reporting> reportingByContainer = new HashMap<>();

    /** A segment that is over its target, both on average and with the {@code load} of the latest report. */
    record Overload(SegmentHistory history, double load, List<Bytes> keySample, boolean acceptsSplits) {}

    /** The reports of one container. */
    private static final class Reporting {
        long lastNanos;

        /** Since then, no report has been missing or from a throttled container. */
        long completeFromNanos;

        long backlogEndNanos;
    }

    LoadTracker(StreamCatalog catalog, Placement placement, long pollIntervalNanos, long nowNanos) {
        this.catalog = catalog;
        this.placement = placement;
        this.pollIntervalNanos = pollIntervalNanos;
        this.startNanos = nowNanos;
    }

    /** Records a container's report, and returns its overloaded segments. */
    List<Overload> recordReport(int containerId, LoadReport report, long nowNanos) {
        long intervalNanos = report.intervalNanos();
        if (intervalNanos < pollIntervalNanos / 4) {
            return List.of(); // A rate over a short interval is mostly noise.
        }
        boolean mayIncludeBacklog = recordReportTime(containerId, report, nowNanos);
        ContainerLoad container = placement.getContainer(containerId);
        Map<Long, SegmentLoad> loadsById = HashMap.newHashMap(report.segments().size());
        double acceptedLoad = 0;
        for (SegmentLoad load : report.segments()) {
            acceptedLoad += computeCostBytes(load) * 1e9 / intervalNanos;
            if (catalog.findSegment(load.segmentId()) != null) {
                loadsById.put(load.segmentId(), load);
                container.addSegment(histories.computeIfAbsent(
                        load.segmentId(),
                        id -> new SegmentHistory(id, Math.min(startNanos, nowNanos - intervalNanos))));
            }
        }
        List<Overload> overloads = new ArrayList<>();
        for (SegmentHistory history : container.getLoadedSegments()) {
            Segment segment = catalog.findSegment(history.segmentId);
            if (segment == null) {
                history.recentLoad = 0;
                history.sustainedLoad = 0;
            } else if (catalog.isPending(segment)) {
                history.measuredFromNanos = nowNanos;
            } else if (nowNanos - intervalNanos - history.measuredFromNanos >= 0) {
                Overload overload = measureSegment(
                        segment, history, loadsById.get(history.segmentId), report, mayIncludeBacklog, nowNanos);
                if (overload != null) {
                    history.recentLoad =
                            Math.max(history.recentLoad, overload.load); // Its successors are placed by it.
                    overloads.add(overload);
                }
            }
        }
        container.recordReport(report, acceptedLoad);
        return overloads;
    }

    /** Passes the load and the history of the parents of a committed operation to its successors. */
    void onSegmentsReplaced(Operation operation, long nowNanos) {
        List<SegmentHistory> parents = new ArrayList<>();
        double referenceLoad = 0;
        for (SegmentInfo parent : operation.parents()) {
            SegmentHistory history = histories.remove(parent.segmentId());
            if (history != null) {
                parents.add(history);
                ContainerLoad container = placement.getContainer(parent.containerId());
                container.removeSegment(history);
                if (history.replacementPlanned) {
                    container.referenceLoad -= history.referenceLoad;
                    referenceLoad += history.referenceLoad;
                }
            }
        }
        double recentLoad =
                parents.stream().mapToDouble(parent -> parent.recentLoad).sum();
        double sustainedLoad =
                parents.stream().mapToDouble(parent -> parent.sustainedLoad).sum();
        double smoothedLoad =
                parents.stream().mapToDouble(parent -> parent.smoothedLoad).sum();
        boolean oneParent = operation.parents().size() == 1 && parents.size() == 1;
        List<Bytes> sample = oneParent ? parents.getFirst().splitSample : List.of();
        int endIndex = 0;
        for (SegmentInfo successor : operation.successors()) {
            int startIndex = endIndex;
            while (endIndex < sample.size() && successor.range().contains(sample.get(endIndex))) {
                endIndex++;
            }
            double share = sample.isEmpty()
                    ? 1.0 / operation.successors().size()
                    : (double) (endIndex - startIndex) / sample.size();
            var history = new SegmentHistory(successor.segmentId(), nowNanos);
            history.recentLoad = share * recentLoad;
            history.sustainedLoad = share * sustainedLoad;
            history.smoothedLoad = share * smoothedLoad;
            history.referenceLoad = share * referenceLoad;
            if (endIndex > 0) {
                history.greatestSampledKey = sample.get(endIndex - 1);
                history.averagedNanos = pollIntervalNanos / 2.0;
            }
            if (oneParent && operation.successors().size() == 1) {
                history.lastWarmNanos = parents.getFirst().lastWarmNanos;
                history.averagedNanos = parents.getFirst().averagedNanos;
            }
            histories.put(successor.segmentId(), history);
            if (history.recentLoad > 0) {
                ContainerLoad container = placement.getContainer(successor.containerId());
                container.addSegment(history);
                container.referenceLoad += history.referenceLoad;
            }
        }
    }

    void recordPlannedReplacement(long segmentId) {
        SegmentHistory history = histories.get(segmentId);
        if (history != null) {
            history.replacementPlanned = true;
        }
    }

    @Nullable
    SegmentHistory findHistory(Segment segment) {
        return histories.get(segment.getId());
    }

    boolean hasRecentReport(int containerId, long nowNanos) {
        Reporting reporting = reportingByContainer.get(containerId);
        return reporting != null && nowNanos - reporting.lastNanos <= MAX_REPORT_AGE_NANOS;
    }

    /** Neither missing reports nor those of a throttled container are evidence of a missing load. */
    boolean isColdFor(Segment segment, long durationNanos, long nowNanos) {
        Reporting reporting = reportingByContainer.get(segment.info().containerId());
        SegmentHistory history = histories.get(segment.getId());
        return reporting != null
                && nowNanos - reporting.lastNanos <= MAX_REPORT_AGE_NANOS
                && nowNanos - reporting.completeFromNanos >= durationNanos
                && (history == null || nowNanos - history.lastWarmNanos >= durationNanos);
    }

    double getTarget(Segment segment) {
        return (double) catalog.getStream(segment.streamId()).getInfo().config().segmentTargetBytesPerSecond();
    }

    /** {@code measured} is null if the segment received no events. */
    private @Nullable Overload measureSegment(
            Segment segment,
            SegmentHistory history,
            @Nullable SegmentLoad measured,
            LoadReport report,
            boolean mayIncludeBacklog,
            long nowNanos) {
        double perSecond = 1e9 / report.intervalNanos();
        double load = measured == null ? 0 : computeCostBytes(measured) * perSecond;
        // A split pauses writers, so splitting on a backlog would cause the next one.
        double presentLoad = measured == null ? 0 : load - measured.backlogCostBytes() * perSecond;
        history.recordLoad(
                report.throttled() ? Math.max(load, history.recentLoad) : load,
                mayIncludeBacklog ? Math.min(presentLoad, history.sustainedLoad) : presentLoad,
                report.intervalNanos());
        double target = getTarget(segment);
        if (history.sustainedLoad > target * COLD_FRACTION) {
            history.lastWarmNanos = nowNanos;
        }
        boolean wasOverloaded = history.overloaded;
        history.overloaded = presentLoad > target && !mayIncludeBacklog;
        return measured != null
                        && history.overloaded
                        && history.sustainedLoad > target
                        && (wasOverloaded || measured.eventCount() >= MIN_OVERLOAD_EVENT_COUNT)
                ? new Overload(history, presentLoad, measured.keySample(), report.acceptsSplits())
                : null;
    }

    /** Returns whether the report may include a backlog: a new owner measures from its recovery, but receives older events too. */
    private boolean recordReportTime(int containerId, LoadReport report, long nowNanos) {
        boolean continued = hasRecentReport(containerId, nowNanos);
        boolean first = !reportingByContainer.containsKey(containerId);
        Reporting reporting = reportingByContainer.computeIfAbsent(containerId, _ -> new Reporting());
        if (first) {
            reporting.backlogEndNanos = nowNanos;
        } else if (nowNanos - reporting.lastNanos - report.intervalNanos() > pollIntervalNanos) {
            reporting.backlogEndNanos = nowNanos + BACKLOG_NANOS;
        }
        if (!continued || report.throttled()) {
            reporting.completeFromNanos = nowNanos;
        }
        reporting.lastNanos = nowNanos;
        return nowNanos - reporting.backlogEndNanos <= 0;
    }

    private static double computeCostBytes(SegmentLoad load) {
        return load.byteCount() + (double) load.eventCount() * SegmentLoad.EVENT_COST_BYTES;
    }
}
