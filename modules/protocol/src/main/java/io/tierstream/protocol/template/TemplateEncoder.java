package io.tierstream.protocol.template;

import static io.tierstream.protocol.template.Words.DECIMAL_BASE;
import static io.tierstream.protocol.template.Words.LOW_NIBBLES;
import static io.tierstream.protocol.template.Words.ONES;
import static io.tierstream.protocol.template.Words.countZeroBytes;
import static io.tierstream.protocol.template.Words.getWord;
import static io.tierstream.protocol.template.Words.setWord;

import org.jspecify.annotations.Nullable;

/**
 * Encodes a value as a path through {@link Templates}. Allocates nothing. Not thread-safe.
 *
 * <p>The path is a sequence of 4-bit symbols. Each step has the index of its edge, if the state has several; then the length of its
 * field, if it has one; then a symbol for each character of a {@code DECIMAL} or {@code HEX} field. An index or a length below 15
 * is one symbol. A greater one is 15, and then the rest in groups of three bits, least significant first, with 8 added to all
 * but the last.
 *
 * <pre>
 * u8 or u16  textLength; the first bit is set if it has 15 bits
 * the bytes of all TEXT fields
 * n bytes, whose low halves are the first n symbols, and whose high halves are the rest, and a 0 if their number is odd
 * </pre>
 *
 * Both directions thus work on a byte for each symbol, and convert between that and this layout a word at a time.
 */
public final class TemplateEncoder {
    /** The symbol that starts a longer number. */
    static final int ESCAPE = 15;

    static final int MAX_SHORT_TEXT_LENGTH = 0x7f;

    private static final long QUOTES = ONES * '"';

    /** Room for the words that one step reads or writes beyond its data. */
    private static final int PADDING_BYTES = 64;

    private final int maxValueBytes;
    private final byte[] input;
    private final byte[] symbols;
    private final byte[] text;
    private final Choice lastChoice = new Choice();
    private int symbolCount;
    private int textLength;

    /** {@code maxValueBytes} is at most 32,767. */
    public TemplateEncoder(int maxValueBytes) {
        this.maxValueBytes = maxValueBytes;
        input = new byte[maxValueBytes + PADDING_BYTES];
        text = new byte[maxValueBytes + PADDING_BYTES];
        // A step with a constant of one byte and an empty field can have four symbols.
        symbols = new byte[4 * maxValueBytes + PADDING_BYTES];
    }

    /**
     * Writes the encoding of {@code value} into {@code output} from {@code outputIndex} on, and may overwrite any of the
     * {@code capacity} bytes there.
     *
     * @return its length, or -1 if no path matches or fewer than 8 bytes of the capacity would remain
     */
    public int encodeValue(Templates templates, byte[] value, byte[] output, int outputIndex, int capacity) {
        if (value.length > maxValueBytes) {
            return -1;
        }
        System.arraycopy(value, 0, input, 0, value.length);
        setWord(input, value.length, QUOTES); // Ends the scan of any field.
        if (!findPath(templates, value.length)) {
            return -1;
        }
        int textIndex = outputIndex + (textLength <= MAX_SHORT_TEXT_LENGTH ? 1 : 2);
        int symbolsIndex = textIndex + textLength;
        int halfCount = (symbolCount + 1) >>> 1;
        int length = symbolsIndex + halfCount - outputIndex;
        if (length + Long.BYTES > capacity) {
            return -1;
        }
        output[outputIndex] = (byte) (0x80 | textLength >>> Byte.SIZE);
        output[textIndex - 1] = (byte) textLength;
        System.arraycopy(text, 0, output, textIndex, textLength);
        byte[] symbols = this.symbols;
        symbols[symbolCount] = 0;
        for (int index = 0; index < halfCount; index += Long.BYTES) {
            long lowHalves = getWord(symbols, index) & LOW_NIBBLES;
            long highHalves = getWord(symbols, halfCount + index) & LOW_NIBBLES;
            setWord(output, symbolsIndex + index, lowHalves | highHalves << 4);
        }
        return length;
    }

    /**
     * Takes the first edge that matches in each state. Where none does, it returns to the last choice, but no further, which
     * keeps the time linear.
     */
    private boolean findPath(Templates templates, int valueLength) {
        byte[] input = this.input;
        byte[] symbols = this.symbols;
        Edge[] candidates = templates.firstEdges;
        int selector = 0;
        int index = 0;
        int symbolIndex = 0;
        textLength = 0;
        lastChoice.candidates = null;
        while (true) {
            Edge edge = candidates[selector];
            int fieldIndex = index + edge.length;
            if (fieldIndex <= valueLength && matchesConstant(edge, input, index)) {
                int fieldSymbolIndex =
                        candidates.length > 1 ? writeNumber(symbols, symbolIndex, selector) : symbolIndex;
                int earlierTextLength = textLength;
                int fieldLength;
                long digits = getWord(input, fieldIndex) - DECIMAL_BASE;
                int digitCount = countZeroBytes(digits & ~LOW_NIBBLES);
                if (edge.kind == Edge.Kind.DECIMAL && digitCount > 0 && digitCount < Long.BYTES) {
                    setWord(symbols, fieldSymbolIndex, digits << Byte.SIZE | digitCount);
                    fieldLength = digitCount;
                    fieldSymbolIndex += 1 + digitCount;
                } else if (edge.kind == Edge.Kind.END && fieldIndex == valueLength) {
                    symbolCount = fieldSymbolIndex;
                    return true;
                } else {
                    symbolCount = fieldSymbolIndex;
                    fieldLength = writeField(edge.kind, fieldIndex);
                    fieldSymbolIndex = symbolCount;
                }
                if (fieldLength >= 0) {
                    if (selector + 1 < candidates.length) {
                        lastChoice.save(candidates, selector + 1, index, symbolIndex, earlierTextLength);
                    }
                    index = fieldIndex + fieldLength;
                    symbolIndex = fieldSymbolIndex;
                    candidates = edge.successors;
                    selector = 0;
                    continue;
                }
            }
            if (++selector == candidates.length) {
                Edge[] earlierCandidates = lastChoice.candidates;
                if (earlierCandidates == null) {
                    return false;
                }
                lastChoice.candidates = null;
                candidates = earlierCandidates;
                selector = lastChoice.selector;
                index = lastChoice.index;
                symbolIndex = lastChoice.symbolIndex;
                textLength = lastChoice.textLength;
            }
        }
    }

    private static boolean matchesConstant(Edge edge, byte[] input, int index) {
        long difference = ((getWord(input, index) ^ edge.firstWord) & edge.firstMask)
                | ((getWord(input, index + Long.BYTES) ^ edge.secondWord) & edge.secondMask)
                | ((getWord(input, index + 2 * Long.BYTES) ^ edge.thirdWord) & edge.thirdMask);
        return difference == 0 && (edge.length <= Edge.HEAD_BYTES || matchesTail(edge, input, index));
    }

    private static boolean matchesTail(Edge edge, byte[] input, int index) {
        for (int offset = edge.length - Long.BYTES; offset > Edge.HEAD_BYTES - Long.BYTES; offset -= Long.BYTES) {
            if (getWord(input, index + offset) != getWord(edge.paddedConstant, offset)) {
                return false;
            }
        }
        return true;
    }

    /** Appends the field at {@code index}, and returns its length, or -1 if there is none of that kind. */
    private int writeField(Edge.Kind kind, int index) {
        if (kind == Edge.Kind.NONE) {
            return 0;
        } else if (kind == Edge.Kind.TEXT) {
            return writeText(index);
        }
        return kind == Edge.Kind.END ? -1 : writeDigits(index, kind == Edge.Kind.HEX);
    }

    private int writeDigits(int index, boolean hex) {
        int length = 0;
        int count;
        do {
            long word = getWord(input, index + length);
            count = countZeroBytes(
                    hex ? Words.formatHex(Words.parseHex(word)) ^ word : (word - DECIMAL_BASE) & ~LOW_NIBBLES);
            length += count;
        } while (count == Long.BYTES);
        if (length == 0) {
            return -1;
        }
        int symbolIndex = writeNumber(symbols, symbolCount, length);
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            long word = getWord(input, index + offset);
            setWord(symbols, symbolIndex + offset, hex ? Words.parseHex(word) : word - DECIMAL_BASE);
        }
        symbolCount = symbolIndex + length;
        return length;
    }

    private int writeText(int index) {
        int length = 0;
        while (true) {
            long word = getWord(input, index + length);
            setWord(text, textLength + length, word);
            int count = countZeroBytes(Words.markFirst(word, '"') | Words.markFirst(word, '\\'));
            length += count;
            if (count < Long.BYTES) {
                if (input[index + length] == '"') {
                    break;
                }
                text[textLength + length + 1] = input[index + length + 1];
                length += 2;
            }
        }
        symbolCount = writeNumber(symbols, symbolCount, length);
        textLength += length;
        return length;
    }

    /** Returns the index after the number. */
    private static int writeNumber(byte[] symbols, int index, int number) {
        if (number < ESCAPE) {
            symbols[index] = (byte) number;
            return index + 1;
        }
        int endIndex = index;
        symbols[endIndex++] = ESCAPE;
        int rest = number - ESCAPE;
        for (; rest > 7; rest >>>= 3) {
            symbols[endIndex++] = (byte) (8 | (rest & 7));
        }
        symbols[endIndex++] = (byte) rest;
        return endIndex;
    }

    /** The next alternative in the last state that had an untried edge. */
    private static final class Choice {
        Edge @Nullable [] candidates;
        int selector;
        int index;
        int symbolIndex;
        int textLength;

        void save(Edge[] candidates, int selector, int index, int symbolIndex, int textLength) {
            this.candidates = candidates;
            this.selector = selector;
            this.index = index;
            this.symbolIndex = symbolIndex;
            this.textLength = textLength;
        }
    }
}
