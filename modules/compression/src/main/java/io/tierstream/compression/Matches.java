package io.tierstream.compression;

import java.util.Arrays;

/**
 * Ranges of a page that equal earlier ones, in ascending order and without overlap. Nothing verifies them, so a wrong one makes
 * a wrong frame. They are numbered from 1, and number 0 is empty. Not thread-safe.
 */
public final class Matches {
    /** A page has fewer than 2 to this power bytes. */
    private static final int INDEX_BITS = 21;

    private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;

    private long[] matches = new long[1];
    private int count;

    public static long packMatch(int startIndex, int endIndex, int offset) {
        return startIndex | (long) endIndex << INDEX_BITS | (long) offset << (2 * INDEX_BITS);
    }

    public static int getStartIndex(long match) {
        return (int) match & INDEX_MASK;
    }

    public static int getEndIndex(long match) {
        return (int) (match >>> INDEX_BITS) & INDEX_MASK;
    }

    public static int getOffset(long match) {
        return (int) (match >>> (2 * INDEX_BITS));
    }

    public void clear() {
        count = 0;
    }

    public int getCount() {
        return count;
    }

    /** Returns the array of packed matches, in which the caller may change the last and add up to {@code addedCount}. */
    public long[] reserveMatches(int addedCount) {
        if (count + addedCount >= matches.length) {
            matches = Arrays.copyOf(matches, 2 * (count + addedCount));
        }
        return matches;
    }

    public void setCount(int newCount) {
        count = newCount;
    }

    /**
     * Converts the parts that lie, with their sources, in one zstd block, since a sequence producer has no history.
     *
     * @param firstNumber that of the first match that may end in the block
     * @return the same for the next block
     */
    int convertBlock(int firstNumber, int blockIndex, int blockEndIndex, Sequences sequences) {
        int literalIndex = blockIndex;
        int number = firstNumber;
        sequences.clear();
        for (; number <= count; number++) {
            long match = matches[number];
            int offset = getOffset(match);
            int startIndex = Math.max(getStartIndex(match), blockIndex + offset);
            int endIndex = Math.min(getEndIndex(match), blockEndIndex);
            if (endIndex - startIndex >= MatchScanner.MIN_MATCH_BYTES) {
                sequences.addMatch(startIndex - literalIndex, offset, endIndex - startIndex);
                literalIndex = endIndex;
            }
            if (endIndex == blockEndIndex) {
                break;
            }
        }
        sequences.addLastLiterals(blockEndIndex - literalIndex);
        return number;
    }
}
