package io.tierstream.controller.scaling;

import io.tierstream.protocol.model.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the scaling policy remembers about one segment. Loads are in cost bytes per second. */
final class SegmentHistory {
    private final double averagingNanos;
    private double averageLoad;
    private long lastReportNanos;

    /** The last time at which the segment was too loaded to merge, or was created. */
    long lastWarmNanos;

    /** The number of the container's last report in which the segment was over its target. */
    long overloadedReportNumber = -1;

    /** The greatest sampled key of the last overloaded report, of this segment or of its parent within this range. */
    @Nullable
    Bytes greatestSampledKey;

    /** The sorted sample from which a split was planned, until its successors have inherited from it. */
    List<Bytes> splitSample = List.of();

    SegmentHistory(long lastWarmNanos, long averagingNanos) {
        this.lastWarmNanos = lastWarmNanos;
        this.lastReportNanos = lastWarmNanos;
        this.averagingNanos = averagingNanos;
    }

    void recordLoad(long nowNanos, double load, long intervalNanos) {
        averageLoad = getAverageLoad(nowNanos) + load * (1 - StrictMath.exp(-intervalNanos / averagingNanos));
        lastReportNanos = nowNanos;
    }

    /** Returns an exponential moving average. It decays on demand, so that an idle segment costs nothing. */
    double getAverageLoad(long nowNanos) {
        return averageLoad * StrictMath.exp((lastReportNanos - nowNanos) / averagingNanos);
    }
}
