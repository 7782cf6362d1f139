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
    private int symbolIndex;
    private int symbolCount;
    private int textIndex;
    private int textEndIndex;

    /** Neither an encoded nor a plain value may exceed {@code maxBytes}, which is at most 32,767. */
    public TemplateDecoder(int maxBytes) {
        symbols = new byte[2 * maxBytes + PADDING_BYTES];
        trace = new Trace(maxBytes);
    }

    /** Returns an object that each call of {@link #decodeValue} overwrites. */
    public Trace getTrace() {
        return trace;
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
        trace.clear();
        int first = input[inputIndex];
        textIndex = inputIndex + (first >= 0 ? 1 : 2);
        textEndIndex = textIndex + (first >= 0 ? first : (first & 0x7f) << Byte.SIZE | (input[inputIndex + 1] & 0xff));
        if (textEndIndex > inputIndex + length) {
            return false;
        }
        expandSymbols(input, textEndIndex, inputIndex + length - textEndIndex);
        return followPath(templates, input, output, outputIndex, outputIndex + plainLength);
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
        byte[] symbols = this.symbols;
        int[] steps = trace.steps;
        Edge[] candidates = templates.firstEdges;
        int index = startIndex;
        int nextSymbol = 0;
        for (int step = 0; nextSymbol <= symbolCount; step++) {
            int selector = 0;
            if (candidates.length > 1) {
                symbolIndex = nextSymbol;
                selector = readNumber();
                nextSymbol = symbolIndex;
                if (selector >= candidates.length) {
                    return false;
                }
            }
            Edge edge = candidates[selector];
            if (edge.length > endIndex - index) {
                return false;
            }
            writeConstant(edge, output, index);
            index += edge.length;
            int digitCount = symbols[nextSymbol];
            if (edge.kind == Edge.Kind.DECIMAL && digitCount <= Long.BYTES) {
                setWord(output, index, getWord(symbols, nextSymbol + 1) + DECIMAL_BASE);
                nextSymbol += 1 + digitCount;
                index += digitCount;
            } else if (edge.kind == Edge.Kind.END) {
                steps[step] = edge.index << Short.SIZE | (index - startIndex);
                boolean complete = index == endIndex && (nextSymbol + 1) >>> 1 == symbolCount >>> 1;
                trace.stepCount = complete && textIndex == textEndIndex ? step + 1 : 0;
                if (trace.templates != templates) {
                    trace.templates = templates;
                }
                return trace.stepCount > 0;
            } else if (edge.kind != Edge.Kind.NONE) {
                symbolIndex = nextSymbol;
                int fieldLength = readNumber();
                if (fieldLength > endIndex - index || !writeField(edge.kind, fieldLength, input, output, index)) {
                    return false;
                }
                nextSymbol = symbolIndex;
                index += fieldLength;
            }
            steps[step] = edge.index << Short.SIZE | (index - startIndex);
            candidates = edge.successors;
        }
        return false;
    }

    private static void writeConstant(Edge edge, byte[] output, int index) {
        setWord(output, index, edge.firstWord);
        setWord(output, index + Long.BYTES, edge.secondWord);
        setWord(output, index + 2 * Long.BYTES, edge.thirdWord);
        for (int offset = Edge.HEAD_BYTES; offset < edge.length; offset += Long.BYTES) {
            setWord(output, index + offset, getWord(edge.paddedConstant, offset));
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
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            long digits = getWord(symbols, symbolIndex + offset);
            setWord(output, index + offset, kind == Edge.Kind.HEX ? Words.formatHex(digits) : digits + DECIMAL_BASE);
        }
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
