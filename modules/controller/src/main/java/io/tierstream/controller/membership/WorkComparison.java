package io.tierstream.controller.membership;

import io.tierstream.protocol.model.WorkReport;
import io.tierstream.protocol.model.WorkReport.Requests;
import io.tierstream.protocol.model.WorkReport.Upload;
import io.tierstream.protocol.model.WorkReport.Uploads;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stores that fail at work which the others complete. Overload, or an outage or saturation of the whole
 * object store, affects most stores alike, and so gives no symptom.
 */
final class WorkComparison {
    private static final long SLOW_COMMIT_MILLIS = 1000;
    private static final int OUTLIER_FACTOR = 4;
    private static final long PROMPT_COMMIT_MILLIS = SLOW_COMMIT_MILLIS / OUTLIER_FACTOR;

    /** A store with this delay at this rate already has a queue, and another container would make it the next slow one. */
    private static final long QUEUEING_COMMIT_MILLIS = 50;

    private static final long QUEUEING_BYTES_PER_SECOND = 20_000_000;

    /** A store that is slow at over this part of the peak rate of any store is saturated, and another would be too. */
    private static final double SATURATED_RATE_FRACTION = 0.5;

    /** The time in which the peak rate decays to 1/e. */
    private static final long PEAK_DECAY_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** After an overload, the stores and replicas finish their backlogs at different times. */
    private static final long OVERLOAD_RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Well below the timeout of an upload, which one store reaches before the others. */
    private static final long SLOW_UPLOAD_MILLIS = 10_000;

    /** Covers the time in which a restarted store has only recent uploads, which are not known to be slow yet. */
    private static final long SLOW_UPLOAD_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** Replaces {@link #SLOW_UPLOAD_MILLIS} once the journal is half full, since all appends are about to be paced. */
    private static final long URGENT_UPLOAD_MILLIS = 2000;

    /** A smaller upload can pass a link that limits the rate, or that drops large packets, at full speed. */
    private static final long MIN_LINK_SAMPLE_BYTES = 256 << 10;

    /** For each node, the number of prompt stores that report its replica as lagging. */
    private final Map<Integer, Integer> lagReportCounts = new HashMap<>();

    private Collection<WorkReport> reports = List.of();
    private long timeNanos;
    private double peakBytesPerSecond;
    private long overloadEndNanos;
    private long slowUploadEndNanos;
    private long readSuccessAgeMillis;
    private long writeSuccessAgeMillis;
    private int promptStoreCount;

    /** A reason for probation, once it has lasted for {@code minNanos}. */
    enum Symptom {
        SLOW_COMMITS(500, "its commits are much slower than those of the other stores; check its network link and CPU"),
        LAGGING_REPLICA(1000, "its journal replica is far behind the others; check its network link and disk"),
        SLOW_RECOVERY(3000, "it did not recover a container in time; check its network link and CPU"),
        SILENT_AFTER_MOVE(0, "its heartbeats stopped when it received a container; check its network link and CPU"),
        /** Lasts longer than the delay between the stores' retries at the end of an outage. */
        OBJECT_STORE(3000, "its requests to the object store fail, while those of other stores succeed"),
        SLOW_UPLOADS(
                500, "its uploads are much slower than those of the other stores; check its link to the object store"),
        UNREACHABLE(0, "it accepts no connections; check its firewall and advertised.host");

        final long minNanos;
        final String description;

        Symptom(int minMillis, String description) {
            this.minNanos = TimeUnit.MILLISECONDS.toNanos(minMillis);
            this.description = description;
        }
    }

    /** Takes the latest report of each live store. */
    void recordReports(Collection<WorkReport> newReports, long nowNanos) {
        reports = newReports;
        peakBytesPerSecond *= StrictMath.exp((double) (timeNanos - nowNanos) / PEAK_DECAY_NANOS);
        timeNanos = nowNanos;
        promptStoreCount = 0;
        lagReportCounts.clear();
        for (WorkReport report : reports) {
            peakBytesPerSecond =
                    Math.max(peakBytesPerSecond, (double) report.commits().bytesPerSecond());
            if (isPrompt(report)) {
                promptStoreCount++;
                report.commits().laggingNodeIds().forEach(nodeId -> lagReportCounts.merge(nodeId, 1, Integer::sum));
            }
        }
        if (reports.stream().filter(WorkComparison::lacksCapacity).count() > reports.size() / 2) {
            overloadEndNanos = nowNanos + OVERLOAD_RECOVERY_NANOS;
        }
        readSuccessAgeMillis = findSuccessAgeMillis(WorkReport::objectReads);
        if (reports.stream().filter(WorkComparison::hasSlowUploads).count() > reports.size() / 2) {
            slowUploadEndNanos = nowNanos + SLOW_UPLOAD_MEMORY_NANOS;
        }
        // A saturated object store completes an occasional upload, which says nothing about the stores that time out.
        writeSuccessAgeMillis =
                nowNanos < slowUploadEndNanos ? Long.MAX_VALUE : findSuccessAgeMillis(WorkReport::objectWrites);
    }

    /** {@code recovering} says whether the store has yet to recover a container that it received from a running store. */
    @Nullable
    Symptom findSymptom(int nodeId, WorkReport report, boolean recovering) {
        boolean othersPrompt = timeNanos >= overloadEndNanos
                && promptStoreCount - (isPrompt(report) ? 1 : 0) > (reports.size() - 1) / 2;
        boolean outlier =
                timeNanos >= overloadEndNanos && isSlow(report) && countFasterStores(report) > (reports.size() - 1) / 2;
        boolean saturated = report.commits().bytesPerSecond() > SATURATED_RATE_FRACTION * peakBytesPerSecond;
        if (outlier && !saturated) {
            return Symptom.SLOW_COMMITS;
        } else if (othersPrompt && !saturated && isReplicaLagging(nodeId, report)) {
            return Symptom.LAGGING_REPLICA;
        } else if (othersPrompt && recovering) {
            return Symptom.SLOW_RECOVERY;
        } else if (report.objectReads().failingMillis() > readSuccessAgeMillis
                || report.objectWrites().failingMillis() > writeSuccessAgeMillis) {
            return Symptom.OBJECT_STORE;
        } else if (timeNanos >= slowUploadEndNanos && isUploadOutlier(report)) {
            return Symptom.SLOW_UPLOADS;
        }
        return null;
    }

    /**
     * Untiered entries fill the journal of every replica. Another store must have uploaded several times as many bytes a second
     * meanwhile: small uploads are quick on a saturated object store too, and so are earlier ones.
     */
    private boolean isUploadOutlier(WorkReport report) {
        Uploads uploads = report.uploads();
        if (uploads.oldestMillis() < (report.commits().journalHalfFull() ? URGENT_UPLOAD_MILLIS : SLOW_UPLOAD_MILLIS)) {
            return false;
        }
        if (uploads.recentSuccesses().stream()
                .anyMatch(upload -> upload.ageMillis() < uploads.oldestMillis()
                        && upload.bytesPerSecond() * upload.durationMillis() / 1000 >= MIN_LINK_SAMPLE_BYTES
                        && upload.bytesPerSecond() > OUTLIER_FACTOR * uploads.oldestBytesPerSecond())) {
            return false; // A later upload shows that the request is slow, and not the link.
        }
        long maxPromptMillis = uploads.oldestMillis() / OUTLIER_FACTOR;
        int fasterCount = 0;
        int slowCount = 0;
        for (WorkReport other : reports) {
            List<Upload> successes = other.uploads().recentSuccesses();
            if (other.uploads().oldestMillis() > maxPromptMillis
                    || successes.stream().anyMatch(upload -> upload.durationMillis() > maxPromptMillis)) {
                slowCount++;
            } else if (successes.stream()
                    .anyMatch(upload -> upload.ageMillis() < uploads.oldestMillis() / 2
                            && upload.bytesPerSecond() > OUTLIER_FACTOR * uploads.oldestBytesPerSecond())) {
                fasterCount++;
            }
        }
        return fasterCount >= slowCount; // The latter includes this store.
    }

    /** A single report can be caused by the reporter's own link, and the prompt commits of the node itself refute it. */
    private boolean isReplicaLagging(int nodeId, WorkReport report) {
        boolean commitsPromptly = isPrompt(report)
                && report.commits().bytesPerSecond() > 0
                && !report.commits().laggingNodeIds().contains(nodeId);
        return lagReportCounts.getOrDefault(nodeId, 0) >= (commitsPromptly ? 2 : 1);
    }

    private long countFasterStores(WorkReport slowReport) {
        return reports.stream()
                .filter(other -> OUTLIER_FACTOR * other.commits().delayMillis()
                        < slowReport.commits().delayMillis())
                .count();
    }

    private static boolean lacksCapacity(WorkReport report) {
        return isSlow(report)
                || (report.commits().delayMillis() >= QUEUEING_COMMIT_MILLIS
                        && report.commits().bytesPerSecond() >= QUEUEING_BYTES_PER_SECOND);
    }

    private static boolean isSlow(WorkReport report) {
        return report.commits().delayMillis() >= SLOW_COMMIT_MILLIS;
    }

    private static boolean hasSlowUploads(WorkReport report) {
        return report.objectWrites().failingMillis() > 0
                || report.objectWrites().pendingMillis() >= SLOW_UPLOAD_MILLIS;
    }

    private static boolean isPrompt(WorkReport report) {
        return report.commits().delayMillis() < PROMPT_COMMIT_MILLIS;
    }

    /** Returns the age of the latest success, or {@link Long#MAX_VALUE} if most stores fail. */
    private long findSuccessAgeMillis(Function<WorkReport, Requests> kind) {
        int failingCount = 0;
        long ageMillis = Long.MAX_VALUE;
        for (WorkReport report : reports) {
            Requests requests = kind.apply(report);
            if (requests.failingMillis() > 0) {
                failingCount++;
            } else {
                ageMillis = Math.min(ageMillis, requests.successAgeMillis());
            }
        }
        return failingCount > reports.size() / 2 ? Long.MAX_VALUE : ageMillis;
    }
}
