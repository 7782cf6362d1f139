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

    static long combineResidual(int symbol, long lowBits) {
        int bitCount = getBitCount(symbol);
        long highBits = (long) ((symbol >>> 1) - 2 * bitCount) ^ -(symbol & 1);
        return highBits << bitCount | lowBits;
    }
}
