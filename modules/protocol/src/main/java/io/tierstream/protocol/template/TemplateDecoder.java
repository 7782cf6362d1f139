package io.tierstream.protocol.template;

import static io.tierstream.protocol.template.TemplateEncoder.ESCAPE;
import static io.tierstream.protocol.template.Words.DECIMAL_BASE;
import static io.tierstream.protocol.template.Words.LOW_NIBBLES;
import static io.tierstream.protocol.template.Words.getWord;
import static io.tierstream.protocol.template.Words.setWord;

/** Reverses {@link TemplateEncoder}, for untrusted input. Allocates nothing. Not thread-safe. */
public final class TemplateDecoder {
    /** The bytes beyond the end of the input and of the output that must be within their arrays. */
    public static final int PADDING_BYTES = 32;

    /** A number has at most this many groups of bits, which cover any length. */
    private static final int MAX_GROUP_COUNT = 5;

    private final byte[] symbols;
    private final Trace trace;
    private boolean tracePending;
    private int outputIndex;
    private int symbolIndex;
    private int symbolCount;
    private int textIndex;
    private int textEndIndex;

    /** Neither an encoded nor a plain value may exceed {@code maxBytes}, which is at most 32,767. */
    public TemplateDecoder(int maxBytes) {
        // Between two checks of symbolIndex, a step reads at most one symbol for each byte that it writes.
        symbols = new byte[3 * maxBytes + 2 * PADDING_BYTES];
        trace = new Trace(maxBytes);
    }

    /** Returns the path of the last value, in an object that is valid until the next one. The first call for a value computes it. */
    public Trace getTrace() {
        if (tracePending) {
            tracePending = false;
            tracePath(trace.getTemplates());
        }
        return trace;
    }

    /** Makes the trace empty. */
    public void clearTrace() {
        tracePending = false;
        trace.stepCount = 0;
    }

    private void tracePath(Templates templates) {
        int[] steps = trace.steps;
        int stepCount = 0;
        int offset = 0;
        symbolIndex = 0;
        for (Edge[] edges = templates.states[0].edges; ; ) {
            Edge edge = edges[edges.length > 1 ? readNumber() : 0];
            int fieldLength = edge.kind == Edge.Kind.NONE || edge.kind == Edge.Kind.END ? 0 : readNumber();
            symbolIndex += edge.kind == Edge.Kind.TEXT ? 0 : fieldLength;
            offset += edge.length + fieldLength;
            steps[stepCount++] = edge.index << Short.SIZE | offset;
            if (edge.kind == Edge.Kind.END) {
                trace.stepCount = stepCount;
                return;
            }
            edges = edge.successors;
        }
    }

    /**
     * Decodes the {@code length} bytes at {@code inputIndex} into {@code output}, and may overwrite the padding. The result
     * depends on nothing but the arguments.
     *
     * @return whether they are the encoding of exactly {@code plainLength} bytes
     */
    public boolean decodeValue(
            Templates templates,
            byte[] input,
            int inputIndex,
            int length,
            byte[] output,
            int outputIndex,
            int plainLength) {
        clearTrace();
        int first = input[inputIndex];
        textIndex = inputIndex + (first >= 0 ? 1 : 2);
        textEndIndex = textIndex + (first >= 0 ? first : (first & 0x7f) << Byte.SIZE | (input[inputIndex + 1] & 0xff));
        if (textEndIndex > inputIndex + length) {
            return false;
        }
        expandSymbols(input, textEndIndex, inputIndex + length - textEndIndex);
        if (trace.templates != templates) {
            trace.templates = templates;
        }
        tracePending = followPath(templates, input, output, outputIndex, outputIndex + plainLength);
        return tracePending;
    }

    private void expandSymbols(byte[] input, int inputIndex, int halfCount) {
        byte[] symbols = this.symbols;
        for (int index = 0; index < halfCount; index += Long.BYTES) {
            setWord(symbols, index, getWord(input, inputIndex + index) & LOW_NIBBLES);
        }
        for (int index = 0; index < halfCount; index += Long.BYTES) {
            setWord(symbols, halfCount + index, (getWord(input, inputIndex + index) >>> 4) & LOW_NIBBLES);
        }
        symbolCount = 2 * halfCount;
    }

    /** A step may read stale symbols beyond {@code symbolCount}, but the path then fails whatever they are. */
    private boolean followPath(Templates templates, byte[] input, byte[] output, int startIndex, int endIndex) {
        Edge[] edges = templates.states[0].edges;
        int index = startIndex;
        int nextSymbol = 0;
        while (nextSymbol <= symbolCount) {
            int selector = 0;
            if (edges.length > 1) {
                symbolIndex = nextSymbol;
                selector = readNumber();
                nextSymbol = symbolIndex;
                if (selector >= edges.length) {
                    return false;
                }
            }
            Edge edge = edges[selector];
            if (edge.length > endIndex - index) {
                return false;
            }
            writeConstant(edge, output, index);
            index += edge.length;
            if (edge.kind == Edge.Kind.END) {
                return index == endIndex && (nextSymbol + 1) >>> 1 == symbolCount >>> 1 && textIndex == textEndIndex;
            } else if (edge.kind != Edge.Kind.NONE) {
                symbolIndex = nextSymbol;
                int fieldLength = readNumber();
                if (fieldLength > endIndex - index || !writeField(edge.kind, fieldLength, input, output, index)) {
                    return false;
                }
                nextSymbol = symbolIndex;
                index += fieldLength;
            }
            if (edge.nextNumber != null) {
                symbolIndex = nextSymbol;
                outputIndex = index;
                edge = writeNumbers(edge, output, endIndex);
                nextSymbol = symbolIndex;
                index = outputIndex;
            }
            edges = edge.successors;
        }
        return false;
    }

    /** Takes the steps after {@code previous} that have no choice and a length of one symbol, and returns the last edge taken. */
    private Edge writeNumbers(Edge previous, byte[] output, int endIndex) {
        byte[] symbols = this.symbols;
        int index = outputIndex;
        int nextSymbol = symbolIndex;
        Edge last = previous;
        for (Edge next = last.nextNumber; next != null; next = next.nextNumber) {
            int fieldIndex = index + next.length;
            long digits = getWord(symbols, nextSymbol);
            int digitCount = (int) digits & 0xff;
            if (fieldIndex > endIndex) {
                break;
            }
            setWord(output, index, next.firstWord);
            setWord(output, index + Long.BYTES, next.secondWord);
            if (next.length > 2 * Long.BYTES) {
                setWord(output, index + 2 * Long.BYTES, next.thirdWord);
                setWord(output, index + 3 * Long.BYTES, next.fourthWord);
            }
            setWord(output, fieldIndex, (digits >>> Byte.SIZE) + DECIMAL_BASE);
            if (digitCount >= Long.BYTES) {
                if (digitCount == ESCAPE) {
                    break;
                }
                setWord(output, fieldIndex + Long.BYTES - 1, getWord(symbols, nextSymbol + Long.BYTES) + DECIMAL_BASE);
            }
            nextSymbol += 1 + digitCount;
            index = fieldIndex + digitCount;
            last = next;
        }
        outputIndex = index;
        symbolIndex = nextSymbol;
        return last;
    }

    private static void writeConstant(Edge edge, byte[] output, int index) {
        setWord(output, index, edge.firstWord);
        setWord(output, index + Long.BYTES, edge.secondWord);
        setWord(output, index + 2 * Long.BYTES, edge.thirdWord);
        setWord(output, index + 3 * Long.BYTES, edge.fourthWord);
        if (edge.length > Edge.HEAD_BYTES) {
            System.arraycopy(edge.paddedConstant, 0, output, index, edge.length);
        }
    }

    /** Returns false if the input ends before the field does. */
    private boolean writeField(Edge.Kind kind, int length, byte[] input, byte[] output, int index) {
        if (kind == Edge.Kind.TEXT) {
            if (length > textEndIndex - textIndex) {
                return false;
            }
            System.arraycopy(input, textIndex, output, index, length);
            textIndex += length;
            return true;
        }
        if (length > symbolCount - symbolIndex) {
            return false;
        }
        int offset = 0;
        do {
            long digits = getWord(symbols, symbolIndex + offset);
            setWord(output, index + offset, kind == Edge.Kind.HEX ? Words.formatHex(digits) : digits + DECIMAL_BASE);
            offset += Long.BYTES;
        } while (Integer.compareUnsigned(offset, length) < 0); // A signed comparison would get the loop unrolled.
        symbolIndex += length;
        return true;
    }

    /** Returns {@link Integer#MAX_VALUE} for a number that has too many groups. */
    private int readNumber() {
        int number = symbols[symbolIndex++];
        if (number < ESCAPE) {
            return number;
        }
        for (int shift = 0; shift < 3 * MAX_GROUP_COUNT; shift += 3) {
            int group = symbols[symbolIndex++];
            number += (group & 7) << shift;
            if (group < 8) {
                return number;
            }
        }
        return Integer.MAX_VALUE;
    }
}
