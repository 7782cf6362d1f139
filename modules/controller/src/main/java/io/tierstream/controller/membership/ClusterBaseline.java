package io.tierstream.controller.membership;

import io.tierstream.protocol.model.WorkReport;
import io.tierstream.protocol.model.WorkReport.Requests;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * What the stores report at {@code timeNanos}, and what the {@link HealthPolicy} needs of their past.
 *
 * @param reports the latest of each live store, by node id
 * @param peakBytesPerSecond the highest recent rate of any store
 * @param slowEndNanosByNode until when each store counts as having been slow
 * @param lagReportCounts for each node, the number of prompt stores that report its replica as lagging
 * @param readSuccessAgeMillis the age of the latest success, or {@link Long#MAX_VALUE} if most stores fail
 */
record ClusterBaseline(
        long timeNanos,
        Map<Integer, WorkReport> reports,
        double peakBytesPerSecond,
        Map<Integer, Long> slowEndNanosByNode,
        long overloadEndNanos,
        long slowUploadEndNanos,
        int promptStoreCount,
        Map<Integer, Integer> lagReportCounts,
        long readSuccessAgeMillis,
        long writeSuccessAgeMillis) {
    static final ClusterBaseline EMPTY = new ClusterBaseline(0, Map.of(), 0, Map.of(), 0, 0, 0, Map.of(), 0, 0);

    /** Well below the timeout of an upload, which one store reaches before the others. */
    static final long SLOW_UPLOAD_MILLIS = 10_000;

    private static final long SLOW_COMMIT_MILLIS = 1000;

    /** A store with this delay at this rate already has a queue, and another container would make it the next slow one. */
    private static final long QUEUEING_COMMIT_MILLIS = 50;

    private static final long QUEUEING_BYTES_PER_SECOND = 20_000_000;

    /** How long a measured capacity is remembered. The peak rate decays to 1/e in this time. */
    private static final long CAPACITY_MEMORY_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** After an overload, the stores and replicas finish their backlogs at different times. */
    private static final long OVERLOAD_RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Covers the time in which a restarted store has only recent uploads, which are not known to be slow yet. */
    private static final long SLOW_UPLOAD_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** Returns the baseline that follows this one. */
    ClusterBaseline withReports(Map<Integer, WorkReport> newReports, long nowNanos) {
        double peak = peakBytesPerSecond * StrictMath.exp((double) (timeNanos - nowNanos) / CAPACITY_MEMORY_NANOS);
        Map<Integer, Long> slowEnds = new HashMap<>(slowEndNanosByNode);
        slowEnds.values().removeIf(endNanos -> endNanos < nowNanos);
        int promptCount = 0;
        Map<Integer, Integer> lagCounts = new HashMap<>();
        for (Map.Entry<Integer, WorkReport> entry : newReports.entrySet()) {
            WorkReport report = entry.getValue();
            peak = Math.max(peak, (double) report.commits().bytesPerSecond());
            if (hasLowCommitLatency(report)) {
                promptCount++;
                report.commits().laggingNodeIds().forEach(nodeId -> lagCounts.merge(nodeId, 1, Integer::sum));
            } else if (isSlow(report) && report.commits().bytesPerSecond() > 0) {
                slowEnds.put(entry.getKey(), nowNanos + CAPACITY_MEMORY_NANOS);
            }
        }
        Collection<WorkReport> all = newReports.values();
        long uploadEndNanos = holdsForMost(all, ClusterBaseline::hasSlowUpload)
                ? nowNanos + SLOW_UPLOAD_MEMORY_NANOS
                : slowUploadEndNanos;
        return new ClusterBaseline(
                nowNanos,
                newReports,
                peak,
                slowEnds,
                holdsForMost(all, ClusterBaseline::lacksCapacity)
                        ? nowNanos + OVERLOAD_RECOVERY_NANOS
                        : overloadEndNanos,
                uploadEndNanos,
                promptCount,
                lagCounts,
                findSuccessAgeMillis(all, WorkReport::objectReads),
                // A saturated object store completes an occasional upload, which says nothing about the stores that
                // time out.
                nowNanos < uploadEndNanos ? Long.MAX_VALUE : findSuccessAgeMillis(all, WorkReport::objectWrites));
    }

    boolean isOverloaded() {
        return timeNanos < overloadEndNanos;
    }

    boolean hasSlowUploads() {
        return timeNanos < slowUploadEndNanos;
    }

    /** Returns whether the capacity of a store other than {@code nodeId} has recently been measured. */
    boolean hasOtherSlowStore(int nodeId) {
        return slowEndNanosByNode.size() > (slowEndNanosByNode.containsKey(nodeId) ? 1 : 0);
    }

    static boolean isSlow(WorkReport report) {
        return report.commits().delayMillis() >= SLOW_COMMIT_MILLIS;
    }

    static boolean hasLowCommitLatency(WorkReport report) {
        return report.commits().delayMillis() < SLOW_COMMIT_MILLIS / HealthPolicy.OUTLIER_FACTOR;
    }

    private static boolean lacksCapacity(WorkReport report) {
        return isSlow(report)
                || (report.commits().delayMillis() >= QUEUEING_COMMIT_MILLIS
                        && report.commits().bytesPerSecond() >= QUEUEING_BYTES_PER_SECOND);
    }

    private static boolean hasSlowUpload(WorkReport report) {
        return report.objectWrites().failingMillis() > 0
                || report.objectWrites().pendingMillis() >= SLOW_UPLOAD_MILLIS;
    }

    private static long findSuccessAgeMillis(Collection<WorkReport> reports, Function<WorkReport, Requests> kind) {
        return holdsForMost(reports, report -> kind.apply(report).failingMillis() > 0)
                ? Long.MAX_VALUE
                : reports.stream()
                        .map(kind)
                        .filter(requests -> requests.failingMillis() == 0)
                        .mapToLong(Requests::successAgeMillis)
                        .min()
                        .orElse(Long.MAX_VALUE);
    }

    private static boolean holdsForMost(Collection<WorkReport> reports, Predicate<WorkReport> condition) {
        return reports.stream().filter(condition).count() > reports.size() / 2;
    }
}
