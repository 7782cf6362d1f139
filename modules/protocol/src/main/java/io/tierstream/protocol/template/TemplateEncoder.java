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
    private int inputIndex;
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
        Edge[] candidates = templates.firstEdges;
        int selector = 0;
        inputIndex = 0;
        symbolCount = 0;
        textLength = 0;
        lastChoice.candidates = null;
        while (true) {
            Edge edge = candidates[selector++];
            int startIndex = inputIndex;
            int startSymbolCount = symbolCount;
            int startTextLength = textLength;
            int fieldIndex = startIndex + edge.length;
            if (fieldIndex <= valueLength && matchesConstant(edge, input, startIndex)) {
                if (candidates.length > 1) {
                    symbolCount = writeNumber(symbols, symbolCount, selector - 1);
                }
                if (edge.kind == Edge.Kind.END && fieldIndex == valueLength) {
                    return true;
                }
                int fieldLength = writeField(edge.kind, fieldIndex);
                if (fieldLength >= 0) {
                    if (selector < candidates.length) {
                        lastChoice.save(candidates, selector, startIndex, startSymbolCount, startTextLength);
                    }
                    inputIndex = fieldIndex + fieldLength;
                    candidates = writeShortNumbers(edge, valueLength).successors;
                    selector = 0;
                    continue;
                }
                symbolCount = startSymbolCount;
            }
            if (selector == candidates.length) {
                candidates = lastChoice.candidates;
                if (candidates == null) {
                    return false;
                }
                lastChoice.candidates = null;
                selector = lastChoice.selector;
                inputIndex = lastChoice.inputIndex;
                symbolCount = lastChoice.symbolCount;
                textLength = lastChoice.textLength;
            }
        }
    }

    /** Takes the steps after {@code previous} that have no choice and at most seven digits, and returns the last edge taken. */
    private Edge writeShortNumbers(Edge previous, int valueLength) {
        byte[] input = this.input;
        byte[] symbols = this.symbols;
        int index = inputIndex;
        int symbolIndex = symbolCount;
        Edge last = previous;
        for (Edge next = last.nextNumber; next != null; next = next.nextNumber) {
            int fieldIndex = index + next.length;
            long digits = getWord(input, fieldIndex) - DECIMAL_BASE;
            int digitCount = countZeroBytes(digits & ~LOW_NIBBLES);
            if (fieldIndex > valueLength
                    || digitCount == 0
                    || digitCount == Long.BYTES
                    || !matchesHead(next, input, index)) {
                break;
            }
            setWord(symbols, symbolIndex, digits << Byte.SIZE | digitCount);
            symbolIndex += 1 + digitCount;
            index = fieldIndex + digitCount;
            last = next;
        }
        inputIndex = index;
        symbolCount = symbolIndex;
        return last;
    }

    private static boolean matchesConstant(Edge edge, byte[] input, int index) {
        return matchesHead(edge, input, index) && (edge.length <= Edge.HEAD_BYTES || matchesTail(edge, input, index));
    }

    private static boolean matchesHead(Edge edge, byte[] input, int index) {
        long difference = ((getWord(input, index) ^ edge.firstWord) & edge.firstMask)
                | ((getWord(input, index + Long.BYTES) ^ edge.secondWord) & edge.secondMask)
                | ((getWord(input, index + 2 * Long.BYTES) ^ edge.thirdWord) & edge.thirdMask);
        return difference == 0;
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
        if (kind == Edge.Kind.DECIMAL) {
            return writeDecimal(index);
        } else if (kind == Edge.Kind.NONE) {
            return 0;
        } else if (kind == Edge.Kind.HEX) {
            return writeHex(index);
        }
        return kind == Edge.Kind.TEXT ? writeText(index) : -1;
    }

    private int writeDecimal(int index) {
        int length = 0;
        int count;
        do {
            long digits = getWord(input, index + length) - DECIMAL_BASE;
            setWord(symbols, symbolCount + 1 + length, digits);
            count = countZeroBytes(digits & ~LOW_NIBBLES);
            length += count;
        } while (count == Long.BYTES);
        return finishDigits(length);
    }

    private int writeHex(int index) {
        int length = 0;
        int count;
        do {
            long characters = getWord(input, index + length);
            long digits = Words.parseHex(characters);
            setWord(symbols, symbolCount + 1 + length, digits);
            count = countZeroBytes(Words.formatHex(digits) ^ characters);
            length += count;
        } while (count == Long.BYTES);
        return finishDigits(length);
    }

    /** Writes the length before digits that have left one symbol for it. Returns it, or -1 if it is 0. */
    private int finishDigits(int length) {
        if (length >= ESCAPE) {
            int groupCount = (Integer.SIZE - Integer.numberOfLeadingZeros((length - ESCAPE) | 1) + 2) / 3;
            System.arraycopy(symbols, symbolCount + 1, symbols, symbolCount + 1 + groupCount, length);
        }
        symbolCount = writeNumber(symbols, symbolCount, length) + length;
        return length == 0 ? -1 : length;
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
        int inputIndex;
        int symbolCount;
        int textLength;

        void save(Edge[] candidates, int selector, int inputIndex, int symbolCount, int textLength) {
            this.candidates = candidates;
            this.selector = selector;
            this.inputIndex = inputIndex;
            this.symbolCount = symbolCount;
            this.textLength = textLength;
        }
    }
}
