package io.tierstream.chunk.shredding;

/**
 * Splits the error of a prediction into a symbol, which zstd compresses, and low bits, which are noise. The symbol has the sign, and
 * the position and the value of the two highest bits of the one's complement magnitude.
 */
final class Residuals {
    static final int SYMBOL_COUNT = 256;

    private Residuals() {}

    static int computeSymbol(long residual) {
        long magnitude = residual ^ (residual >> 63);
        int bitCount = Long.SIZE - 2 - Long.numberOfLeadingZeros(magnitude | 2);
        return (2 * bitCount + (int) (magnitude >>> bitCount)) << 1 | (int) (residual >>> 63);
    }

    /** Returns the number of the residual's low bits that {@code symbol} lacks, which is at most 62. */
    static int getBitCount(int symbol) {
        int count = (symbol >>> 2) - 1;
        return count - (count >> 31);
    }

    /** Returns the residual of {@code symbol} with its low bits clear. */
    static long getHighBits(int symbol) {
        int bitCount = getBitCount(symbol);
        return ((long) ((symbol >>> 1) - 2 * bitCount) ^ -(symbol & 1)) << bitCount;
    }
}
