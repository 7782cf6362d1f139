package io.tierstream.controller.scaling;

import io.tierstream.protocol.model.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the scaling policy remembers about one segment. Loads are in cost bytes per second. */
final class SegmentHistory {
    private static final double RECENT_AVERAGING_NANOS = 0.4e9;

    /** A burst must hold this much time's worth of the target to cause a split. */
    private static final double SUSTAINED_AVERAGING_NANOS = 1.5e9;

    /** A stall of one second, and the backlog after it, then do not count as a change of the load. */
    private static final double SMOOTHED_AVERAGING_NANOS = 5e9;

    final long segmentId;

    /** The moving average by which the segment is placed. */
    double recentLoad;

    /** The moving average by which the segment is split or merged. */
    double sustainedLoad;

    /** The moving average by which the {@link LoadChangeDetector} judges, and its value at the last change. */
    double smoothedLoad;

    double referenceLoad;

    /** Reports from before this time include the pause of the segment's activation, so its inherited load counts instead. */
    long measuredFromNanos;

    /** How much time the averages stand for. An estimate from a key sample stands for little, so that reports soon replace it. */
    double averagedNanos = SUSTAINED_AVERAGING_NANOS;

    /** The last time at which the segment was too loaded to merge, or was created by a split or merge. */
    long lastWarmNanos;

    /** The earliest time for the next attempt to split the segment. */
    long nextSplitNanos;

    /** Whether the segment was over its target in the previous report. */
    boolean overloaded;

    /** Whether the policy has planned to replace the segment. Otherwise a user's request replaces it. */
    boolean replacementPlanned;

    /** The greatest sampled key of the last attempt to split this segment, or its parent within this range. */
    @Nullable
    Bytes greatestSampledKey;

    /** The sorted sample from which a split was planned, until its successors have inherited from it. */
    List<Bytes> splitSample = List.of();

    SegmentHistory(long segmentId, long nowNanos) {
        this.segmentId = segmentId;
        this.measuredFromNanos = nowNanos;
        this.lastWarmNanos = nowNanos;
        this.nextSplitNanos = nowNanos;
    }

    /** Records the {@code load} of a report, of which writers produced {@code presentLoad} during its interval. */
    void recordLoad(double load, double presentLoad, long intervalNanos) {
        recentLoad +=
                (load - recentLoad) * computeWeight(intervalNanos, Math.min(averagedNanos, RECENT_AVERAGING_NANOS));
        sustainedLoad += (presentLoad - sustainedLoad) * computeWeight(intervalNanos, averagedNanos);
        smoothedLoad += (load - smoothedLoad) * computeWeight(intervalNanos, SMOOTHED_AVERAGING_NANOS);
        averagedNanos = Math.min(averagedNanos + (double) intervalNanos, SUSTAINED_AVERAGING_NANOS);
    }

    /** Returns whether the segment has less than {@code minLoad}, and then forgets its older load. */
    boolean clearIfBelow(double minLoad) {
        boolean below = Math.max(recentLoad, sustainedLoad) < minLoad;
        if (below) {
            smoothedLoad = 0;
            referenceLoad = 0;
        }
        return below;
    }

    /** Returns the weight of a sample of {@code intervalNanos} in an exponential moving average. */
    static double computeWeight(long intervalNanos, double averagingNanos) {
        return intervalNanos / (intervalNanos + averagingNanos);
    }
}
