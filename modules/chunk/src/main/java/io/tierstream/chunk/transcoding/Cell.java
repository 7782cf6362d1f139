package io.tierstream.chunk.transcoding;

import io.tierstream.protocol.template.Words;

/**
 * Up to eight symbols of the last step that took an edge, as a prediction of the next. A step's first cell has its choice, its length and its
 * constant, and further cells have the rest of a long field. Not thread-safe.
 */
final class Cell {
    /** Set in {@link #flags} for hexadecimal digits. It is above the bits of an index within a word. */
    static final int HEX_FLAG = 0x80;

    private static final EdgeHistory[] NO_EDGES = {};

    int symbolCount;

    /** That of the constant and the digits. It is at least the length of a match, if the cell can be predicted. */
    int plainLength;

    int flags;

    /** The symbols, in the last bytes. */
    long word;

    long mask;

    /** The bytes of {@link #word} that must repeat for the prediction to hold. */
    long fixedMask;

    /** The end of the last occurrence in the plain page. */
    int pageEndIndex;

    int symbolEndIndex;

    /** The cell that followed the last occurrence. */
    Cell next = this;

    /** The edges that can follow, or none if the step has more cells. */
    EdgeHistory[] successors = NO_EDGES;

    /** Takes the {@code count} symbols that end at {@code endIndex}, of which the first {@code fixedCount} must repeat. */
    void recordSymbols(byte[] symbols, int endIndex, int count, int fixedCount) {
        symbolCount = count;
        symbolEndIndex = endIndex;
        mask = maskLastBytes(count);
        fixedMask = mask & ~maskLastBytes(count - fixedCount);
        word = Words.getWord(symbols, endIndex - Long.BYTES) & mask;
        successors = NO_EDGES;
    }

    /** Makes every prediction fail, since no symbol has the high bits of a byte. */
    void disablePrediction() {
        word = -1;
        fixedMask = -1;
    }

    /** Returns whether the fixed symbols repeat at {@code index}. */
    boolean matchesSymbols(byte[] symbols, int index) {
        return (((Words.getWord(symbols, index + symbolCount - Long.BYTES) & mask) ^ word) & fixedMask) == 0;
    }

    private static long maskLastBytes(int count) {
        return count == 0 ? 0 : -1L << (Long.SIZE - Byte.SIZE * count);
    }
}
