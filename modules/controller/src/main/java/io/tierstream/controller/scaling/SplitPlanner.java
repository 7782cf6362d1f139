package io.tierstream.controller.scaling;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Chooses the boundaries of a split from a key sample in which each element stands for an equal share of the load. */
final class SplitPlanner {
    /** Bounds the work of one operation. A larger overload is spread by a second round. */
    static final int MAX_SUCCESSORS = 128;

    /** A key with this share of the segment target gets a range of its own. */
    private static final double HOT_KEY_FRACTION = 0.75;

    /** A successor that starts at {@code start} and is expected to receive {@code share} of the parent's load. */
    record Part(Bytes start, double share) {}

    private SplitPlanner() {}

    /**
     * Returns the successors in key order; only one when the range cannot be divided.
     *
     * @param sortedSample not empty, and within {@code range}
     * @param overload the segment's load divided by its target; more than 1
     */
    static List<Part> planSplit(KeyRange range, List<Bytes> sortedSample, double overload) {
        int sampleSize = sortedSample.size();
        long partCount = Math.clamp(Math.round(overload / ScalingPolicy.PREFERRED_FRACTION), 2, MAX_SUCCESSORS);
        double partSize = (double) sampleSize / partCount;
        // One occurrence in a sample says nothing about a key, however much load it stands for.
        double hotKeySize = Math.max(sampleSize * HOT_KEY_FRACTION / overload, Math.min(sampleSize / 2.0, 8));

        List<Part> parts = new ArrayList<>();
        Bytes start = range.start();
        int startIndex = 0;
        for (int index = 0, endIndex; index < sampleSize; index = endIndex) {
            Bytes key = sortedSample.get(index);
            endIndex = index + 1;
            while (endIndex < sampleSize && sortedSample.get(endIndex).equals(key)) {
                endIndex++;
            }
            boolean hot = endIndex - index >= hotKeySize;
            boolean full = index > startIndex && (index + endIndex) / 2.0 - startIndex > partSize;
            if ((hot && !key.equals(start)) || full) {
                parts.add(new Part(start, (double) (index - startIndex) / sampleSize));
                start = hot ? key : getShortestSeparator(sortedSample.get(index - 1), key);
                startIndex = index;
            }
            if (hot && range.contains(key.getSuccessor())) {
                parts.add(new Part(start, (double) (endIndex - index) / sampleSize));
                start = key.getSuccessor();
                startIndex = endIndex;
            }
        }
        parts.add(new Part(start, (double) (sampleSize - startIndex) / sampleSize));
        return parts;
    }

    /** Returns the shortest prefix of {@code upper} that is greater than {@code lower}. */
    private static Bytes getShortestSeparator(Bytes lower, Bytes upper) {
        return Bytes.copyOf(upper.getArray(), Arrays.mismatch(lower.getArray(), upper.getArray()) + 1);
    }
}
