package io.tierstream.controller.membership;

import io.tierstream.protocol.model.WorkReport;
import io.tierstream.protocol.model.WorkReport.Delays;
import io.tierstream.protocol.model.WorkReport.Upload;
import io.tierstream.protocol.model.WorkReport.Uploads;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Judges a store by comparing its work with that of the others, as a pure function of their reports. Overload, or an outage or
 * saturation of the whole object store, affects most stores alike, and so lowers no weight. See {@code journal/health-policy.md}.
 */
final class HealthPolicy {
    static final int OUTLIER_FACTOR = 4;

    /** A store is compared with those that commit at least this part of its rate, so that more load is not taken for slowness. */
    private static final double PEER_RATE_FRACTION = 0.75;

    /** If the peers are late too, they have no capacity for all of a slow store's load. */
    private static final double MIN_OVERLOADED_WEIGHT = 0.3;

    /** A store that is slow at over this part of the capacity of a store is saturated, and another would be too. */
    private static final double SATURATED_RATE_FRACTION = 0.5;

    /** Any server's link and disk are assumed to commit this many bytes a second, until a second store has been slow. */
    private static final double MIN_ASSUMED_CAPACITY = 20_000_000;

    /** Replaces {@link ClusterBaseline#SLOW_UPLOAD_MILLIS} once the journal is half full, since all appends are about to be paced. */
    private static final long URGENT_UPLOAD_MILLIS = 2000;

    /** A smaller upload can pass a link that limits the rate, or that drops large packets, at full speed. */
    private static final long MIN_LINK_SAMPLE_BYTES = 256 << 10;

    private static final long STALLED_WORKER_MICROS = TimeUnit.SECONDS.toMicros(10);

    private static final List<DelayRule> DELAY_RULES = List.of(
            new DelayRule(Cause.LATE_THREADS, Delays::idlestLoopMicros, 2_000, OUTLIER_FACTOR),
            new DelayRule(Cause.LATE_COMMITS, Delays::appendMicros, 10_000, 2),
            new DelayRule(Cause.LATE_TIERING, Delays::workerMicros, 1_000_000, OUTLIER_FACTOR));

    /**
     * The verdict on a store.
     *
     * @param weight the part of its present load that the store can handle in time, from 0 to 1
     * @param minWeight the part of an equal share that it must keep, because the others have no capacity for it
     * @param cause null if {@code weight} is 1
     */
    record Health(double weight, double minWeight, @Nullable Cause cause) {
        static final Health GOOD = new Health(1, 1, null);

        static Health createFailure(Cause cause) {
            return new Health(0, 0, cause);
        }
    }

    /** Why a store's weight is below 1. It counts once it has lasted for {@code minNanos}. */
    enum Cause {
        LATE_THREADS(1250, "its threads wait much longer for a core than those of the other stores; check its CPU"),
        LATE_COMMITS(
                1250, "its appends take much longer than those of the other stores; check its network link and CPU"),
        LATE_TIERING(1250, "its tiering waits much longer for a core than that of the other stores; check its CPU"),
        SLOW_COMMITS(500, "its commits are much slower than those of the other stores; check its network link and CPU"),
        LAGGING_REPLICA(1000, "its journal replica is far behind the others; check its network link and disk"),
        SLOW_RECOVERY(3000, "it did not recover a container in time; check its network link and CPU"),
        SILENT_AFTER_MOVE(0, "its heartbeats stopped when it received a container; check its network link and CPU"),
        /** Lasts longer than the delay between the stores' retries at the end of an outage. */
        OBJECT_STORE(3000, "its requests to the object store fail, while those of other stores succeed"),
        SLOW_UPLOADS(
                500, "its uploads are much slower than those of the other stores; check its link to the object store"),
        STALLED_TIERING(500, "its tiering threads do not run, while those of the other stores do; check its CPU"),
        UNREACHABLE(0, "it accepts no connections; check its firewall and advertised.host");

        final long minNanos;
        final String description;

        Cause(int minMillis, String description) {
            this.minNanos = TimeUnit.MILLISECONDS.toNanos(minMillis);
            this.description = description;
        }

        /** Returns whether the store's containers must move. Otherwise it still works well enough to hand over segments. */
        boolean isFailure() {
            return this != LATE_THREADS && this != LATE_COMMITS && this != LATE_TIERING;
        }

        /** Returns whether a controller leader or a journal replica on the node would be slow too. */
        boolean slowsOtherRoles() {
            return this != OBJECT_STORE && this != SLOW_UPLOADS && this != STALLED_TIERING && this != LATE_TIERING;
        }
    }

    /** A delay is too long beyond both {@code minMicros} and {@code peerFactor} times the median of the peers. */
    private record DelayRule(Cause cause, ToLongFunction<Delays> delay, long minMicros, int peerFactor) {}

    private HealthPolicy() {}

    /** {@code recovering} says whether the store has yet to recover a container that it received from a running store. */
    static Health assessStore(int nodeId, WorkReport report, boolean recovering, ClusterBaseline cluster) {
        Cause failure = findFailure(nodeId, report, recovering, cluster);
        if (failure != null) {
            return Health.createFailure(failure);
        }
        Health worst = Health.GOOD;
        for (DelayRule rule : DELAY_RULES) {
            Health health = applyRule(rule, nodeId, report, cluster);
            worst = health.minWeight < worst.minWeight ? health : worst;
        }
        return worst;
    }

    private static Health applyRule(DelayRule rule, int nodeId, WorkReport report, ClusterBaseline cluster) {
        long delayMicros = rule.delay.applyAsLong(report.delays());
        if (delayMicros <= rule.minMicros) {
            return Health.GOOD;
        }
        double minRate = PEER_RATE_FRACTION * report.commits().bytesPerSecond();
        long peerMicros = findPeerMedian(nodeId, rule.delay, minRate, cluster);
        double weight = Math.max((double) rule.minMicros, (double) rule.peerFactor * peerMicros) / delayMicros;
        if (weight >= 1) {
            return Health.GOOD;
        } else if (findPeerMedian(nodeId, Delays::appendMicros, minRate, cluster) <= Delays.MAX_PROMPT_APPEND_MICROS) {
            return new Health(weight, 0, rule.cause);
        }
        // Less load may not shorten a delay that other tenants cause, so the weight follows it instead of falling until
        // it ends.
        double minWeight = Math.max(weight * weight, rule.cause == Cause.LATE_THREADS ? 0 : MIN_OVERLOADED_WEIGHT);
        return new Health(weight, minWeight, rule.cause);
    }

    private static @Nullable Cause findFailure(
            int nodeId, WorkReport report, boolean recovering, ClusterBaseline cluster) {
        int otherHalfCount = (cluster.reports().size() - 1) / 2;
        boolean othersPrompt = !cluster.isOverloaded()
                && cluster.promptStoreCount() - (ClusterBaseline.hasLowCommitLatency(report) ? 1 : 0) > otherHalfCount;
        if (!cluster.isOverloaded()
                && ClusterBaseline.isSlow(report)
                && countFasterStores(report, cluster) > otherHalfCount
                && !isSaturated(nodeId, report, cluster)) {
            return Cause.SLOW_COMMITS;
        } else if (othersPrompt && isReplicaLagging(nodeId, report, cluster) && !isSaturated(nodeId, report, cluster)) {
            return Cause.LAGGING_REPLICA;
        } else if (othersPrompt && recovering) {
            return Cause.SLOW_RECOVERY;
        } else if (report.objectReads().failingMillis() > cluster.readSuccessAgeMillis()
                || report.objectWrites().failingMillis() > cluster.writeSuccessAgeMillis()) {
            return Cause.OBJECT_STORE;
        } else if (!cluster.hasSlowUploads() && isUploadOutlier(report, cluster)) {
            return Cause.SLOW_UPLOADS;
        } else if (report.delays().workerMicros() > STALLED_WORKER_MICROS
                && findPeerMedian(nodeId, Delays::workerMicros, 0, cluster)
                        < STALLED_WORKER_MICROS / OUTLIER_FACTOR / OUTLIER_FACTOR
                && !cluster.isOverloaded()) {
            return Cause.STALLED_TIERING;
        }
        return null;
    }

    /** Returns the upper median of the other stores that commit at least {@code minRate}, or the greatest value if there is none. */
    private static long findPeerMedian(
            int nodeId, ToLongFunction<Delays> delay, double minRate, ClusterBaseline cluster) {
        long[] delays = cluster.reports().entrySet().stream()
                .filter(peer ->
                        peer.getKey() != nodeId && peer.getValue().commits().bytesPerSecond() >= minRate)
                .mapToLong(peer -> delay.applyAsLong(peer.getValue().delays()))
                .filter(delayMicros -> delayMicros >= 0)
                .sorted()
                .toArray();
        return delays.length == 0 ? Long.MAX_VALUE : delays[delays.length / 2];
    }

    /** The busiest store sets the peak rate itself. If its loops are idle, then its link limits it, and the others may do better. */
    private static boolean isSaturated(int nodeId, WorkReport report, ClusterBaseline cluster) {
        boolean mayBeLink = ClusterBaseline.isSlow(report)
                && report.delays().busiestLoopMicros() < Delays.MAX_LOOP_MICROS / OUTLIER_FACTOR
                && !cluster.hasOtherSlowStore(nodeId);
        return report.commits().bytesPerSecond()
                > SATURATED_RATE_FRACTION
                        * Math.max(cluster.peakBytesPerSecond(), mayBeLink ? MIN_ASSUMED_CAPACITY : 0);
    }

    /**
     * Untiered entries fill the journal of every replica. Another store must have uploaded several times as many bytes a second
     * meanwhile: small uploads are quick on a saturated object store too, and so are earlier ones.
     */
    private static boolean isUploadOutlier(WorkReport report, ClusterBaseline cluster) {
        Uploads uploads = report.uploads();
        if (uploads.oldestMillis()
                < (report.commits().journalHalfFull() ? URGENT_UPLOAD_MILLIS : ClusterBaseline.SLOW_UPLOAD_MILLIS)) {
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
        for (WorkReport other : cluster.reports().values()) {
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
    private static boolean isReplicaLagging(int nodeId, WorkReport report, ClusterBaseline cluster) {
        boolean commitsPromptly = ClusterBaseline.hasLowCommitLatency(report)
                && report.commits().bytesPerSecond() > 0
                && !report.commits().laggingNodeIds().contains(nodeId);
        return cluster.lagReportCounts().getOrDefault(nodeId, 0) >= (commitsPromptly ? 2 : 1);
    }

    private static long countFasterStores(WorkReport slowReport, ClusterBaseline cluster) {
        return cluster.reports().values().stream()
                .filter(other -> OUTLIER_FACTOR * other.commits().delayMillis()
                        < slowReport.commits().delayMillis())
                .count();
    }
}
