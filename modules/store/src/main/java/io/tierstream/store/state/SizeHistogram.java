package io.tierstream.store.state;

import io.tierstream.protocol.message.RetentionMessage.StoredInterval;
import java.util.ArrayList;
import java.util.List;

/**
 * The size that a stream's unexpired slices in one container had when they were tiered, by append time. The number of
 * intervals is bounded, and they grow with age. Compaction and restores do not change it, so it only proposes the times at
 * which a size limit measures the index.
 */
public record SizeHistogram(List<StoredInterval> intervals) {
    private static final int MAX_INTERVALS = 64;

    /** An interval grows until it has this size, so that a nearly idle stream has only a few. */
    private static final long MIN_INTERVAL_BYTES = 16 << 10;

    SizeHistogram addInterval(StoredInterval interval) {
        List<StoredInterval> result = new ArrayList<>(intervals);
        boolean extendsLast = !result.isEmpty() && result.getLast().storedBytes() < MIN_INTERVAL_BYTES;
        result.add(extendsLast ? result.removeLast().mergeWith(interval) : interval);
        if (result.size() > MAX_INTERVALS) {
            int index = findSmallestPair(result);
            result.set(index, result.get(index).mergeWith(result.remove(index + 1)));
        }
        return new SizeHistogram(List.copyOf(result));
    }

    SizeHistogram removeBefore(long timeMicros) {
        return new SizeHistogram(intervals.stream()
                .filter(interval -> interval.lastMicros() >= timeMicros)
                .toList());
    }

    /** Returns the first of the two neighbours that are smallest in relation to all that is newer. */
    private static int findSmallestPair(List<StoredInterval> intervals) {
        int smallestIndex = 0;
        double smallestRatio = Double.MAX_VALUE;
        long newerBytes = 1;
        for (int index = intervals.size() - 2; index >= 0; index--) {
            long secondBytes = intervals.get(index + 1).storedBytes();
            double ratio = (double) (intervals.get(index).storedBytes() + secondBytes) / newerBytes;
            if (ratio < smallestRatio) {
                smallestRatio = ratio;
                smallestIndex = index;
            }
            newerBytes += secondBytes;
        }
        return smallestIndex;
    }
}
