package io.tierstream.compression;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The sequences of one block, as an array of {@code ZSTD_Sequence}. That has four integers: offset, literal length, match
 * length, and one that zstd ignores on input and that holds the index of the match here. Nothing verifies them, so a wrong one makes a wrong frame. Not thread-safe.
 */
public final class Sequences {
    public static final int MIN_MATCH_BYTES = MatchScanner.MIN_MATCH_BYTES;

    static final int SEQUENCE_BYTES = 4 * Integer.BYTES;

    // Two integers are stored at once.
    private static final int FIRST_SHIFT = ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN ? 0 : Integer.SIZE;
    private static final int SECOND_SHIFT = Integer.SIZE - FIRST_SHIFT;

    private long[] fields;
    private int count;

    public Sequences(int capacity) {
        fields = new long[2 * capacity + 2];
    }

    public void clear() {
        count = 0;
    }

    public int getCount() {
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

    /** Makes space for {@code addedCount} sequences, and for the last literals. */
    public void reserveSequences(int addedCount) {
        if (fields.length < 2 * (count + addedCount + 2)) {
            fields = Arrays.copyOf(fields, 4 * (count + addedCount + 2));
        }
    }

    /** Extends the last match if this one continues it. Otherwise it adds a sequence, or returns false if that would be too short. */
    public boolean tryAddMatch(int literalLength, int offset, int matchLength) {
        if (count > 0 && literalLength == 0 && offset == getLastOffset()) {
            fields[2 * count - 1] = packIntegers(getLastMatchLength() + matchLength, 0);
        } else if (matchLength >= MIN_MATCH_BYTES) {
            fields[2 * count] = packIntegers(offset, literalLength);
            fields[2 * count++ + 1] = packIntegers(matchLength, 0);
        } else {
            return false;
        }
        return true;
    }

    public int getLastOffset() {
        return (int) (fields[2 * count - 2] >>> FIRST_SHIFT);
    }

    public int getLastMatchLength() {
        return (int) (fields[2 * count - 1] >>> FIRST_SHIFT);
    }

    /** Returns two elements for each sequence, for a loop that keeps its state in registers and then calls {@link #setCount}. */
    public long[] getFields() {
        return fields;
    }

    public void setCount(int newCount) {
        count = newCount;
    }

    /** Adds the sequence that ends a block. */
    public void addLastLiterals(int literalLength) {
        fields[2 * count] = packIntegers(0, literalLength);
        fields[2 * count++ + 1] = 0;
    }

    void copyTo(MemorySegment output) {
        MemorySegment.copy(fields, 0, output, ValueLayout.JAVA_LONG_UNALIGNED, 0, 2 * count);
    }

    /** Returns an element of {@link #getFields}. Neither integer is negative. */
    public static long packIntegers(int first, int second) {
        return (long) first << FIRST_SHIFT | (long) second << SECOND_SHIFT;
    }
}
