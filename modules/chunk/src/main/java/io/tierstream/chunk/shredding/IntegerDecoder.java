package io.tierstream.chunk.shredding;

import io.tierstream.protocol.template.Words;
import java.util.Arrays;

/** Returns the entries of an {@link IntegerEncoder} in order. Not thread-safe. */
final class IntegerDecoder {
    private static final byte[] EMPTY = {};

    private final boolean constant;
    private final Predictor firstPredictor;
    private final Predictor laterPredictor;
    private final byte[] firstSymbols;
    private final byte[] laterSymbols;
    private final byte[] lowBits;

    private int firstCount;
    private int laterCount;
    private int bitIndex;
    private int lastKeyNumber = -1;
    private long previous;
    private long slope;

    IntegerDecoder(StreamInput input) {
        constant = input.readNumber() == IntegerEncoder.CONSTANT;
        previous = constant ? input.readNumber() : 0;
        firstPredictor = constant ? Predictor.ZERO : Predictor.values()[(int) input.readNumber()];
        laterPredictor = constant ? Predictor.ZERO : Predictor.values()[(int) input.readNumber()];
        firstSymbols = constant ? EMPTY : input.readStream();
        laterSymbols = constant ? EMPTY : input.readStream();
        byte[] bits = constant ? EMPTY : input.readStream();
        lowBits = Arrays.copyOf(bits, bits.length + 2 * Long.BYTES);
    }

    long readEntry(int keyNumber) {
        return constant ? previous : decodeEntry(keyNumber);
    }

    private long decodeEntry(int keyNumber) {
        boolean first = keyNumber != lastKeyNumber;
        lastKeyNumber = keyNumber;
        int symbol = Byte.toUnsignedInt(first ? firstSymbols[firstCount++] : laterSymbols[laterCount++]);
        long predicted = first
                ? previous & firstPredictor.valueMask
                : (previous & laterPredictor.valueMask) + (slope & laterPredictor.slopeMask);
        long value = predicted + Residuals.combineResidual(symbol, readBits(Residuals.getBitCount(symbol)));
        slope = first ? 0 : value - previous;
        previous = value;
        return value;
    }

    private long readBits(int bitCount) {
        int byteIndex = bitIndex >>> 3;
        int shift = bitIndex & 7;
        long bits = Words.getWord(lowBits, byteIndex) >>> shift;
        if (shift + bitCount > Long.SIZE) {
            bits |= (long) lowBits[byteIndex + Long.BYTES] << (Long.SIZE - shift);
        }
        bitIndex += bitCount;
        return bits & ((1L << bitCount) - 1);
    }
}
