package io.tierstream.compression;

import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The sequences of a frame, as an array of {@code ZSTD_Sequence}. That has four integers: offset, literal length, match length, and one that
 * zstd ignores on input and that holds the index of the match here. One with only literals ends each block. Not thread-safe.
 */
public final class Sequences {
    public static final int MIN_MATCH_BYTES = MatchScanner.MIN_MATCH_BYTES;

    /** The largest block of the zstd format. */
    public static final int MAX_BLOCK_BYTES = 128 << 10;

    static final int SEQUENCE_BYTES = 4 * Integer.BYTES;

    // Two integers are stored at once.
    private static final int FIRST_SHIFT = ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN ? 0 : Integer.SIZE;
    private static final int SECOND_SHIFT = Integer.SIZE - FIRST_SHIFT;

    private long[] fields = {};
    private int count;

    Sequences() {}

    void clear() {
        count = 0;
    }

    int getCount() {
        return count;
    }

    int getMatchIndex(int number) {
        return (int) (fields[2 * number + 1] >>> SECOND_SHIFT);
    }

    /**
     * Adds the result of {@link MatchScanner#scanMatches}, and returns the end of the last match. The literals of the first
     * sequence start at {@code literalIndex}.
     */
    int addMatches(int literalIndex, int offset, int[] boundaries, int boundaryCount) {
        int fieldIndex = 2 * count;
        int endIndex = literalIndex;
        for (int number = 0; number < boundaryCount; number += 2) {
            int startIndex = boundaries[number] - MatchScanner.START_DELAY_BYTES;
            fields[fieldIndex + number] = packIntegers(offset, startIndex - endIndex);
            endIndex = boundaries[number + 1];
            fields[fieldIndex + number + 1] = packIntegers(endIndex - startIndex, startIndex);
        }
        count += boundaryCount / 2;
        return endIndex;
    }

    /** Makes space for {@code addedCount} sequences. */
    void reserveSequences(int addedCount) {
        if (fields.length < 2 * (count + addedCount)) {
            fields = Arrays.copyOf(fields, 3 * (count + addedCount));
        }
    }

    /** Returns two elements for each sequence. */
    long[] getFields() {
        return fields;
    }

    /** Adds the sequence that ends a block. */
    void addLastLiterals(int literalLength) {
        reserveSequences(1);
        fields[2 * count] = packIntegers(0, literalLength);
        fields[2 * count++ + 1] = 0;
    }

    /** Returns half of a sequence. Neither integer is negative. */
    public static long packIntegers(int first, int second) {
        return (long) first << FIRST_SHIFT | (long) second << SECOND_SHIFT;
    }
}
