package io.tierstream.store.retention;

import io.tierstream.protocol.message.RetentionMessage.StoredInterval;
import java.util.ArrayList;
import java.util.List;

/**
 * The stored size of a stream's unexpired slices in one container, by append time. The number of intervals is bounded, and
 * they grow with age, so the size of the events after any time is known to within a fraction of itself.
 */
final class SizeHistogram {
    private static final int MAX_INTERVALS = 64;

    /** An interval grows until it has this size, so that a nearly idle stream has only a few. */
    private static final long MIN_INTERVAL_BYTES = 16 << 10;

    private final List<StoredInterval> intervals;

    SizeHistogram(List<StoredInterval> intervals) {
        this.intervals = new ArrayList<>(intervals);
    }

    List<StoredInterval> getIntervals() {
        return List.copyOf(intervals);
    }

    void addInterval(StoredInterval interval) {
        boolean extendsLast = !intervals.isEmpty() && intervals.getLast().storedBytes() < MIN_INTERVAL_BYTES;
        intervals.add(extendsLast ? intervals.removeLast().mergeWith(interval) : interval);
        if (intervals.size() > MAX_INTERVALS) {
            int index = findSmallestPair();
            intervals.set(index, intervals.get(index).mergeWith(intervals.remove(index + 1)));
        }
    }

    void removeBefore(long timeMicros) {
        intervals.removeIf(interval -> interval.lastMicros() < timeMicros);
    }

    /** Returns the first of the two neighbours that are smallest in relation to all that is newer. */
    private int findSmallestPair() {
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
