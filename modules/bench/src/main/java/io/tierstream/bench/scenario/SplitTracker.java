package io.tierstream.bench.scenario;

import io.tierstream.bench.Report;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Derives the scaling figures of a rush from polled layouts, the first of which is from its start. Not thread-safe.
 *
 * <p>A range is overloaded while it has several keys and its offered load exceeds the segment target. An overload counts
 * from the poll before it is first seen to the poll that no longer shows it, so its duration is an upper bound.
 */
final class SplitTracker {
    private final OfferedLoad offeredLoad;
    private final long targetBytesPerSecond;
    private final Set<Bytes> boundaries = new HashSet<>();
    private final Map<KeyRange, Double> overloadStartSeconds = new HashMap<>();
    private final List<Overload> overloads = new ArrayList<>();
    private final List<Integer> segmentCounts = new ArrayList<>();
    private double previousSecond;
    private int splitCount;
    private int cooldownSplitCount;

    /** An overload that a split ended, or that lasted until the load subsided. */
    private record Overload(double startSecond, double durationSeconds, boolean split) {}

    SplitTracker(OfferedLoad offeredLoad, long targetBytesPerSecond) {
        this.offeredLoad = offeredLoad;
        this.targetBytesPerSecond = targetBytesPerSecond;
    }

    /** Records the layout at {@code second}. {@code inRush} is false during the cooldown, in which no overload starts. */
    void recordLayout(List<SegmentInfo> segments, double second, boolean inRush) {
        Set<KeyRange> ranges = segments.stream().map(SegmentInfo::range).collect(Collectors.toSet());
        int newBoundaryCount = (int)
                ranges.stream().map(KeyRange::start).filter(boundaries::add).count();
        if (segmentCounts.isEmpty()) {
            previousSecond = second;
        } else if (inRush) {
            splitCount += newBoundaryCount;
        } else {
            cooldownSplitCount += newBoundaryCount;
        }
        segmentCounts.add(segments.size());
        for (KeyRange range : List.copyOf(overloadStartSeconds.keySet())) {
            if (!ranges.contains(range) || !isOverloaded(range, second)) {
                double startSecond = Objects.requireNonNull(overloadStartSeconds.remove(range));
                overloads.add(new Overload(startSecond, second - startSecond, !ranges.contains(range)));
            }
        }
        for (KeyRange range : ranges) {
            if (inRush && isOverloaded(range, second)) {
                overloadStartSeconds.putIfAbsent(range, previousSecond);
            }
        }
        previousSecond = second;
    }

    void addFigures(Report report) {
        overloadStartSeconds
                .values()
                .forEach(start -> overloads.add(new Overload(start, previousSecond - start, false)));
        overloadStartSeconds.clear();
        report.put("split_count", splitCount);
        report.put("cooldown_split_count", cooldownSplitCount);
        double firstOverloadSecond =
                overloads.stream().mapToDouble(Overload::startSecond).min().orElse(Double.NaN);
        double firstSplitSecond = overloads.stream()
                .filter(Overload::split)
                .mapToDouble(overload -> overload.startSecond + overload.durationSeconds)
                .min()
                .orElse(Double.NaN);
        report.putDecimal("first_split_delay_s", firstSplitSecond - firstOverloadSecond);
        overloads.sort(Comparator.comparingDouble(Overload::durationSeconds));
        report.put("overload_count", overloads.size());
        report.putDecimal("overload_p50_s", getOverloadSeconds(0.5));
        report.putDecimal("overload_p99_s", getOverloadSeconds(0.99));
        report.putDecimal("overload_max_s", getOverloadSeconds(1));
        report.put("initial_segment_count", segmentCounts.getFirst());
        report.put("peak_segment_count", segmentCounts.stream().reduce(0, Math::max));
        report.put("final_segment_count", segmentCounts.getLast());
    }

    private double getOverloadSeconds(double quantile) {
        return overloads.isEmpty()
                ? Double.NaN
                : overloads.get((int) Math.ceil(quantile * overloads.size()) - 1).durationSeconds;
    }

    private boolean isOverloaded(KeyRange range, double second) {
        return offeredLoad.countKeys(range) > 1 && offeredLoad.computeLoad(range, second) > targetBytesPerSecond;
    }
}
