package io.tierstream.chunk.shredding;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.template.Words;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;

/**
 * Collects a column of integers. A key's first entry is far from its prediction and the others are near, so each of these two groups has
 * its own {@link Predictor} and stream of symbols. Not thread-safe.
 *
 * <pre>
 * the number of leading entries that equal the first, or -1 if all do; the first entry
 * for the other entries: the predictors of first and of later ones, their symbols in that order, and the low bits of all
 * </pre>
 */
final class IntegerEncoder {
    static final int ALL_ENTRIES = -1;

    /** The predictors are chosen from this many entries. */
    private static final int SAMPLE_COUNT = 512;

    private static final int INITIAL_CAPACITY = 8;
    private static final double LOG_OF_TWO = StrictMath.log(2);

    private int leadingCount;
    private long leadingValue;

    // The entries after the leading ones.
    private long[] values = new long[INITIAL_CAPACITY];
    private boolean[] keyStarts = new boolean[INITIAL_CAPACITY];
    private int count;
    private int lastKeyNumber = -1;

    /** Scratch space that all columns share. */
    static final class Workspace {
        private final int[] symbolCounts = new int[2 * Residuals.SYMBOL_COUNT];
        private byte[] firstSymbols = {};
        private byte[] laterSymbols = {};
        private byte[] lowBits = {};
    }

    /** {@code keyNumber} changes with the key of the row. */
    void addEntry(long value, int keyNumber) {
        if (count == 0 && (value == leadingValue || leadingCount == 0)) {
            leadingValue = value;
            leadingCount++;
            return;
        }
        if (count == values.length) {
            values = Arrays.copyOf(values, 2 * count);
            keyStarts = Arrays.copyOf(keyStarts, 2 * count);
        }
        keyStarts[count] = keyNumber != lastKeyNumber;
        values[count++] = value;
        lastKeyNumber = keyNumber;
    }

    /** Returns the number of entries that take memory. */
    int getBufferedCount() {
        return count;
    }

    /** Writes the column and empties it. It retains memory only in proportion to these entries, since the next slice may fill other columns. */
    void drainTo(StreamOutput output, Workspace workspace) {
        output.writeNumber(count == 0 ? ALL_ENTRIES : leadingCount);
        output.writeNumber(leadingValue);
        if (count > 0) {
            Predictor[] predictors = choosePredictors(workspace.symbolCounts);
            output.writeNumber(predictors[0].ordinal());
            output.writeNumber(predictors[1].ordinal());
            writeResiduals(predictors[0], predictors[1], output, workspace);
        }
        if (values.length > Math.max(INITIAL_CAPACITY, 2 * count)) {
            values = new long[Math.max(INITIAL_CAPACITY, count)];
            keyStarts = new boolean[values.length];
        }
        leadingCount = 0;
        leadingValue = 0;
        count = 0;
        lastKeyNumber = -1;
    }

    /** Returns the predictors with the least entropy for first and for later entries. */
    private Predictor[] choosePredictors(int[] symbolCounts) {
        Predictor[] best = {Predictor.ZERO, Predictor.ZERO};
        double[] bestBits = {Double.MAX_VALUE, Double.MAX_VALUE};
        for (Predictor predictor : Predictor.values()) {
            Arrays.fill(symbolCounts, 0);
            long previous = leadingValue;
            long slope = 0;
            for (int index = 0; index < Math.min(count, SAMPLE_COUNT); index++) {
                boolean first = keyStarts[index];
                long predicted = (previous & predictor.valueMask) + (first ? 0 : slope & predictor.slopeMask);
                symbolCounts[
                        (first ? 0 : Residuals.SYMBOL_COUNT) + Residuals.computeSymbol(values[index] - predicted)]++;
                slope = first ? 0 : values[index] - previous;
                previous = values[index];
            }
            for (int group = 0; group < best.length; group++) {
                double bits = estimateBits(symbolCounts, group * Residuals.SYMBOL_COUNT);
                if (bits < bestBits[group]) {
                    bestBits[group] = bits;
                    best[group] = predictor;
                }
            }
        }
        return best;
    }

    private static double estimateBits(int[] symbolCounts, int startIndex) {
        double bits = 0;
        int totalCount = 0;
        for (int symbol = 0; symbol < Residuals.SYMBOL_COUNT; symbol++) {
            int symbolCount = symbolCounts[startIndex + symbol];
            if (symbolCount > 0) {
                bits += symbolCount * (Residuals.getBitCount(symbol) - computeLog2(symbolCount));
                totalCount += symbolCount;
            }
        }
        return totalCount == 0 ? 0 : bits + totalCount * computeLog2(totalCount);
    }

    /** Gives the same result on every machine. */
    private static double computeLog2(int number) {
        return StrictMath.log(number) / LOG_OF_TWO;
    }

    private void writeResiduals(
            Predictor firstPredictor, Predictor laterPredictor, StreamOutput output, Workspace workspace) {
        workspace.firstSymbols = ByteArrays.grow(workspace.firstSymbols, count, 0);
        workspace.laterSymbols = ByteArrays.grow(workspace.laterSymbols, count, 0);
        workspace.lowBits = ByteArrays.grow(workspace.lowBits, (count + 2) * Long.BYTES, 0);
        byte[] lowBits = workspace.lowBits;
        int firstCount = 0;
        int byteIndex = 0;
        int pendingCount = 0;
        long pendingBits = 0;
        long previous = leadingValue;
        long slope = 0;
        for (int index = 0; index < count; index++) {
            long value = values[index];
            boolean first = keyStarts[index];
            long residual = value
                    - (first
                            ? previous & firstPredictor.valueMask
                            : (previous & laterPredictor.valueMask) + (slope & laterPredictor.slopeMask));
            int symbol = Residuals.computeSymbol(residual);
            if (first) {
                workspace.firstSymbols[firstCount++] = (byte) symbol;
            } else {
                workspace.laterSymbols[index - firstCount] = (byte) symbol;
            }
            int bitCount = Residuals.getBitCount(symbol);
            long bits = residual & ((1L << bitCount) - 1);
            pendingBits |= bits << pendingCount;
            pendingCount += bitCount;
            if (pendingCount >= Long.SIZE) {
                Words.setWord(lowBits, byteIndex, pendingBits);
                byteIndex += Long.BYTES;
                pendingCount -= Long.SIZE;
                pendingBits = bits >>> (bitCount - pendingCount);
            }
            slope = first ? 0 : value - previous;
            previous = value;
        }
        Words.setWord(lowBits, byteIndex, pendingBits);
        output.writeStream(wrapPrefix(workspace.firstSymbols, firstCount));
        output.writeStream(wrapPrefix(workspace.laterSymbols, count - firstCount));
        output.writeIncompressibleStream(wrapPrefix(lowBits, byteIndex + (pendingCount + Byte.SIZE - 1) / Byte.SIZE));
    }

    private static ByteBuf wrapPrefix(byte[] array, int length) {
        return Unpooled.wrappedBuffer(array).writerIndex(length);
    }
}
