package io.tierstream.compression;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * The sequences of one block, as an array of {@code ZSTD_Sequence}. That has four integers: offset, literal length, match
 * length, and one that zstd ignores on input and that holds the index of the match here. Not thread-safe.
 */
final class Sequences {
    static final int SEQUENCE_BYTES = 4 * Integer.BYTES;

    // Two integers are stored at once.
    private static final int FIRST_SHIFT = ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN ? 0 : Integer.SIZE;
    private static final int SECOND_SHIFT = Integer.SIZE - FIRST_SHIFT;

    private final long[] fields;
    private int count;

    Sequences(int maxCount) {
        fields = new long[2 * maxCount];
    }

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

    void addMatch(int literalLength, int offset, int matchLength) {
        fields[2 * count] = packIntegers(offset, literalLength);
        fields[2 * count++ + 1] = packIntegers(matchLength, 0);
    }

    /** Adds the sequence that ends a block. */
    void addLastLiterals(int literalLength) {
        fields[2 * count] = packIntegers(0, literalLength);
        fields[2 * count++ + 1] = 0;
    }

    void copyTo(MemorySegment output) {
        MemorySegment.copy(fields, 0, output, ValueLayout.JAVA_LONG_UNALIGNED, 0, 2 * count);
    }

    private static long packIntegers(int first, int second) {
        return (long) first << FIRST_SHIFT | (long) second << SECOND_SHIFT;
    }
}
