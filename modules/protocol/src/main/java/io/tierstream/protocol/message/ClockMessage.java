package io.tierstream.protocol.message;

import io.tierstream.protocol.codec.TypeId;
import org.jspecify.annotations.Nullable;

/** The <i>cluster time</i>, which the controller keeps, stores stamp events with, and retention measures ages in. */
public sealed interface ClockMessage extends Message {
    /** A node's wall clock agrees with the cluster time if they differ by at most this much. */
    long TOLERANCE_MICROS = 1_000_000;

    /** Returns the wall time if it agrees with the cluster time, and otherwise the cluster time. */
    static long selectTime(long wallMicros, long clusterMicros) {
        return Math.abs(wallMicros - clusterMicros) <= TOLERANCE_MICROS ? wallMicros : clusterMicros;
    }

    /** A reading. {@code version} increases whenever the time is set, instead of advancing with a monotonic clock. */
    record ClusterTime(long version, long timeMicros) {}

    /**
     * Sent periodically by every node to the leader. The result is {@link ClockSample}.
     *
     * @param sentNanos the node's monotonic clock
     * @param clusterTime the node's estimate, or null if it has had no sample since its start
     */
    @TypeId(280)
    record ReportClock(
            int nodeId,
            long sentNanos,
            long wallTimeMicros,
            @Nullable ClusterTime clusterTime) implements ClockMessage {}

    /**
     * The cluster time when the leader handled a {@link ReportClock}, or null while it waits for more reports.
     *
     * @param sentNanos from that report
     */
    @TypeId(281)
    record ClockSample(long sentNanos, @Nullable ClusterTime clusterTime) implements ClockMessage {}

    /**
     * Sets the cluster time to the clocks of most nodes, provided that those are near {@code timeMicros}, the operator's
     * own time. The result is {@code Success}.
     */
    @TypeId(282)
    record ConfirmClocks(long timeMicros) implements ClockMessage {}

    /**
     * Asks for the cluster time of {@code ageMicros} ago. As in retention, forward steps and downtimes of all nodes do not
     * count, so every event with an earlier append time has at least that age. The result is {@link ClusterTimeReading}.
     */
    @TypeId(585)
    record GetClusterTime(long ageMicros) implements ClockMessage {}

    @TypeId(586)
    record ClusterTimeReading(long timeMicros) implements ClockMessage {}
}
