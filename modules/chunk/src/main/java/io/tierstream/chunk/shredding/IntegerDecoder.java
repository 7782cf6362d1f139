package io.tierstream.chunk.shredding;

import io.tierstream.protocol.template.Words;
import java.nio.ByteBuffer;

/** Returns the entries of an {@link IntegerEncoder} in order. Not thread-safe. */
final class IntegerDecoder {
    /** For each symbol: its high bits, the mask of its low bits, and their number. A fourth element aligns them. */
    private static final long[] SYMBOL_TABLE = new long[4 * Residuals.SYMBOL_COUNT];

    static {
        for (int symbol = 0; symbol < Residuals.SYMBOL_COUNT; symbol++) {
            SYMBOL_TABLE[4 * symbol] = Residuals.getHighBits(symbol);
            SYMBOL_TABLE[4 * symbol + 1] = (1L << Residuals.getBitCount(symbol)) - 1;
            SYMBOL_TABLE[4 * symbol + 2] = Residuals.getBitCount(symbol);
        }
    }

    private final boolean constant;
    private int leadingCount;
    private long previous;
    private long slope;
    private int lastKeyNumber = -1;

    // A rebuilder visits dozens of columns for each row, so each has as few objects as possible.
    private long firstValueMask;
    private long laterValueMask;
    private long slopeMask;

    /** The low bits, the first symbols and the later symbols. */
    private byte[] streams = {};

    private int bitIndex;
    private int firstSymbolIndex;
    private int laterSymbolIndex;

    IntegerDecoder(StreamInput input) {
        leadingCount = Math.toIntExact(input.readNumber());
        previous = input.readNumber();
        constant = leadingCount == IntegerEncoder.ALL_ENTRIES;
        if (!constant) {
            firstValueMask = Predictor.values()[(int) input.readNumber()].valueMask;
            Predictor laterPredictor = Predictor.values()[(int) input.readNumber()];
            laterValueMask = laterPredictor.valueMask;
            slopeMask = laterPredictor.slopeMask;
            byte[] firstSymbols = input.readStream();
            byte[] laterSymbols = input.readStream();
            byte[] lowBits = input.readStream();
            firstSymbolIndex = lowBits.length;
            laterSymbolIndex = firstSymbolIndex + firstSymbols.length;
            streams = ByteBuffer.allocate(laterSymbolIndex + laterSymbols.length + Long.BYTES)
                    .put(lowBits)
                    .put(firstSymbols)
                    .put(laterSymbols)
                    .array();
        }
    }

    /** Returns the value of every entry, or {@code otherwise} if they differ. */
    long getConstant(long otherwise) {
        return constant ? previous : otherwise;
    }

    long readEntry(int keyNumber) {
        if (leadingCount != 0) {
            leadingCount -= constant ? 0 : 1;
        } else if (keyNumber != lastKeyNumber) {
            lastKeyNumber = keyNumber;
            previous = (previous & firstValueMask) + readResidual(streams[firstSymbolIndex++]);
            slope = 0;
        } else {
            long value = (previous & laterValueMask) + (slope & slopeMask) + readResidual(streams[laterSymbolIndex++]);
            slope = value - previous;
            previous = value;
        }
        return previous;
    }

    private long readResidual(byte storedSymbol) {
        int tableIndex = 4 * Byte.toUnsignedInt(storedSymbol);
        int bitCount = (int) SYMBOL_TABLE[tableIndex + 2];
        int byteIndex = bitIndex >>> 3;
        int shift = bitIndex & 7;
        long bits = Words.getWord(streams, byteIndex) >>> shift;
        if (shift + bitCount > Long.SIZE) {
            bits |= (long) streams[byteIndex + Long.BYTES] << (Long.SIZE - shift);
        }
        bitIndex += bitCount;
        return SYMBOL_TABLE[tableIndex] | (bits & SYMBOL_TABLE[tableIndex + 1]);
    }
}
