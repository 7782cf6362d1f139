package io.tierstream.bench.load;

import java.util.Arrays;

/** Draws weighted values in constant time, by Walker's alias method. Immutable. */
final class AliasTable {
    private static final int COLUMN_INTS = 3;

    /** For each column: the 31-bit threshold, the value below it, and the value at or above it. */
    private final int[] columns;

    private final int columnCount;

    AliasTable(int[] values, double[] weights) {
        columnCount = values.length;
        columns = new int[columnCount * COLUMN_INTS];
        double scale = columnCount / Arrays.stream(weights).sum();
        double[] heights = Arrays.stream(weights).map(weight -> weight * scale).toArray();
        // Two stacks in one array: the columns below height 1 from its start, and the others from its end.
        int[] stacks = new int[columnCount];
        int lowEnd = 0;
        int highStart = columnCount;
        for (int index = 0; index < columnCount; index++) {
            stacks[heights[index] < 1 ? lowEnd++ : --highStart] = index;
            columns[index * COLUMN_INTS + 1] = values[index];
            columns[index * COLUMN_INTS + 2] = values[index];
        }
        while (lowEnd > 0 && highStart < columnCount) {
            int low = stacks[--lowEnd];
            int high = stacks[highStart];
            columns[low * COLUMN_INTS] = (int) (heights[low] * Integer.MAX_VALUE);
            columns[low * COLUMN_INTS + 2] = values[high];
            heights[high] -= 1 - heights[low];
            if (heights[high] < 1) {
                highStart++;
                stacks[lowEnd++] = high;
            }
        }
    }

    int drawValue(long randomBits) {
        int start = (int) (((randomBits >>> 32) * columnCount) >>> 32) * COLUMN_INTS;
        return columns[start + (((int) randomBits >>> 1) < columns[start] ? 1 : 2)];
    }
}
