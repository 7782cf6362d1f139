package io.tierstream.protocol.message;

import io.tierstream.protocol.model.AppendTimeBound;
import io.tierstream.protocol.schema.TypeId;
import org.jspecify.annotations.Nullable;

/** The <i>cluster time</i>, which the controller keeps, and stores stamp events with. */
public sealed interface ClockMessage extends Message {
    /** A node's wall clock agrees with the cluster time if they differ by at most this much. */
    long TOLERANCE_MICROS = 1_000_000;

    /** Returns the wall time if it agrees with the cluster time, and otherwise the cluster time. */
    static long selectTime(long wallMicros, long clusterMicros) {
        return Math.abs(wallMicros - clusterMicros) <= TOLERANCE_MICROS ? wallMicros : clusterMicros;
    }

    /**
     * A reading of the cluster time.
     *
     * @param version increases when the time is set anew: after a stop of all nodes, and by {@link ConfirmClocks}
     * @param adjustmentMicros the sum of the steps towards the nodes' clocks within the version. Without them, the time advances
     *     with a monotonic clock.
     */
    record ClusterTime(long version, long timeMicros, long adjustmentMicros) {}

    /** The last {@link ClockSample} that a node has received, {@code holdNanos} before it created its report. */
    record SampleEcho(long leadershipId, long leaderNanos, long holdNanos) {}

    /**
     * A store's reading of the object store's clock.
     *
     * @param timeMicros null if no request for it has succeeded
     * @param pending whether the first requests may still succeed
     */
    record BucketClock(@Nullable Long timeMicros, boolean pending) {}

    /**
     * Sent periodically by every node to the leader. The result is {@link ClockSample}.
     *
     * @param sentNanos the node's monotonic clock
     * @param echo lets the leader bound the delay of this report, which otherwise counts only for {@code bound}
     * @param bucketClock null unless the node is a store
     * @param clusterTime the node's estimate, or null if it has had no sample since its start
     * @param bound the one that the node's store applies
     */
    @TypeId(280)
    record ReportClock(
            int nodeId,
            long incarnation,
            long sentNanos,
            @Nullable SampleEcho echo,
            long wallTimeMicros,
            @Nullable BucketClock bucketClock,
            @Nullable ClusterTime clusterTime,
            AppendTimeBound bound)
            implements ClockMessage {}

    /**
     * The leader's clocks when it handled a {@link ReportClock}.
     *
     * @param sentNanos from that report
     * @param leadershipId random, and identifies the monotonic clock of {@code leaderNanos}
     * @param clusterTime null while it is not known
     */
    @TypeId(281)
    record ClockSample(
            long sentNanos,
            long leadershipId,
            long leaderNanos,
            @Nullable ClusterTime clusterTime,
            AppendTimeBound bound)
            implements ClockMessage {}

    /**
     * Sets the cluster time to the clocks of most nodes, provided that those are near {@code timeMicros}, the operator's
     * own time. The result is {@code Success}.
     */
    @TypeId(282)
    record ConfirmClocks(long timeMicros) implements ClockMessage {}

    /**
     * Asks for the cluster time or, if {@code ageMicros} is positive, for a time such that every event with an earlier append time
     * has at least that age, as retention measures it. The result is {@link ClusterTimeReading}.
     */
    @TypeId(585)
    record GetClusterTime(long ageMicros) implements ClockMessage {}

    @TypeId(586)
    record ClusterTimeReading(long timeMicros, long timeVersion) implements ClockMessage {}
}
