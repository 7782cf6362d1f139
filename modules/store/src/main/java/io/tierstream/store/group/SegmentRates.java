package io.tierstream.store.group;

import io.tierstream.protocol.model.SegmentInfo;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;

/**
 * Estimates the event rate of each segment of a group from the progress of its saved positions. The estimates are not
 * logged; a new owner starts with equal ones.
 */
final class SegmentRates {
    /** The share of the mean rate that every segment weighs in addition, which spreads idle segments evenly too. */
    private static final double IDLE_WEIGHT_SHARE = 0.1;

    private static final double SMOOTHING_FACTOR = 0.5;

    private final Long2ObjectMap<Meter> meters = new Long2ObjectLinkedOpenHashMap<>();
    private double meanRate;

    private static final class Meter {
        /** Events per interval. */
        double rate;

        double intervalEventCount;
    }

    void addEvents(long segmentId, long eventCount) {
        getMeter(segmentId).intervalEventCount += (double) eventCount;
    }

    /** Divides the rate of a finished segment evenly among the successors that overlap it. */
    void finishSegment(SegmentInfo segment, List<SegmentInfo> successors) {
        Meter parent = getMeter(segment.segmentId());
        meters.remove(segment.segmentId());
        List<SegmentInfo> overlapping = successors.stream()
                .filter(successor -> successor.range().overlaps(segment.range()))
                .toList();
        for (SegmentInfo successor : overlapping) {
            Meter meter = getMeter(successor.segmentId());
            meter.rate += parent.rate / overlapping.size();
            meter.intervalEventCount += parent.intervalEventCount / overlapping.size();
        }
    }

    /** Ends a measurement interval in a group of {@code segmentCount} segments. */
    void finishInterval(int segmentCount) {
        double totalRate = 0;
        for (Meter meter : meters.values()) {
            meter.rate += SMOOTHING_FACTOR * (meter.intervalEventCount - meter.rate);
            meter.intervalEventCount = 0;
            totalRate += meter.rate;
        }
        meanRate = totalRate / segmentCount;
    }

    /**
     * Returns a segment's positive share of the load.
     *
     * @param backlogged whether its member is behind. The rate then measures the member and not the segment, and a slow
     *     member would attract ever more segments if they counted as less than average.
     */
    double getWeight(long segmentId, boolean backlogged) {
        Meter meter = meters.get(segmentId);
        double rate = meter == null ? 0 : meter.rate;
        return (backlogged ? Math.max(rate, meanRate) : rate) + IDLE_WEIGHT_SHARE * meanRate + 1;
    }

    void clear() {
        meters.clear();
        meanRate = 0;
    }

    private Meter getMeter(long segmentId) {
        return meters.computeIfAbsent(segmentId, (long _) -> new Meter());
    }
}
