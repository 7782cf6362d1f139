package io.tierstream.protocol.template;

import static io.tierstream.protocol.template.Words.DECIMAL_BASE;
import static io.tierstream.protocol.template.Words.LOW_NIBBLES;
import static io.tierstream.protocol.template.Words.ONES;
import static io.tierstream.protocol.template.Words.countZeroBytes;
import static io.tierstream.protocol.template.Words.getWord;
import static io.tierstream.protocol.template.Words.setWord;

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
 * n bytes, whose low halves are the first n buffer, and whose high halves are the rest, and a 0 if their number is odd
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
    private static final int PADDING_BYTES = Templates.MAX_CONSTANT_BYTES + 64;

    private final int maxValueBytes;

    /** The value, and then its symbols. One array needs fewer registers than two. */
    private final byte[] buffer;

    private final int firstSymbolIndex;
    private final byte[] text;
    private final Choice lastChoice = new Choice();
    private int inputIndex;
    private int symbolIndex;
    private int textLength;

    /** {@code maxValueBytes} is at most 32,767. */
    public TemplateEncoder(int maxValueBytes) {
        this.maxValueBytes = maxValueBytes;
        text = new byte[maxValueBytes + PADDING_BYTES];
        firstSymbolIndex = maxValueBytes + PADDING_BYTES;
        // A step with a constant of one byte and an empty field can have four symbols.
        buffer = new byte[firstSymbolIndex + 4 * maxValueBytes + PADDING_BYTES];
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
        System.arraycopy(value, 0, buffer, 0, value.length);
        setWord(buffer, value.length, QUOTES); // Ends the scan of any field.
        if (!findPath(templates, value.length)) {
            return -1;
        }
        int textIndex = outputIndex + (textLength <= MAX_SHORT_TEXT_LENGTH ? 1 : 2);
        int symbolsIndex = textIndex + textLength;
        int halfCount = (symbolIndex - firstSymbolIndex + 1) >>> 1;
        int length = symbolsIndex + halfCount - outputIndex;
        if (length + Long.BYTES > capacity) {
            return -1;
        }
        output[outputIndex] = (byte) (0x80 | textLength >>> Byte.SIZE);
        output[textIndex - 1] = (byte) textLength;
        if (textLength > 0) {
            System.arraycopy(text, 0, output, textIndex, textLength);
        }
        buffer[symbolIndex] = 0;
        for (int index = 0; index < halfCount; index += Long.BYTES) {
            long lowHalves = getWord(buffer, firstSymbolIndex + index) & LOW_NIBBLES;
            long highHalves = getWord(buffer, firstSymbolIndex + halfCount + index) & LOW_NIBBLES;
            setWord(output, symbolsIndex + index, lowHalves | highHalves << 4);
        }
        return length;
    }

    /**
     * Takes the first edge that matches in each state. Where none does, it returns to the last choice, but no further, which
     * keeps the time linear.
     */
    private boolean findPath(Templates templates, int valueLength) {
        State state = templates.states[0];
        inputIndex = 0;
        symbolIndex = firstSymbolIndex;
        textLength = 0;
        lastChoice.candidates = 0;
        int candidates = state.findCandidates(buffer, inputIndex);
        while (true) {
            if (candidates == 0) {
                candidates = lastChoice.candidates;
                if (candidates == 0) {
                    return false;
                }
                lastChoice.candidates = 0;
                state = templates.states[lastChoice.state];
                inputIndex = lastChoice.inputIndex;
                symbolIndex = lastChoice.symbolIndex;
                textLength = lastChoice.textLength;
            }
            int selector = Integer.numberOfTrailingZeros(candidates);
            candidates &= candidates - 1;
            Edge edge = state.edges[selector];
            int startIndex = inputIndex;
            int startSymbolIndex = symbolIndex;
            int startTextLength = textLength;
            int fieldIndex = startIndex + edge.length;
            if (fieldIndex <= valueLength && matchesConstant(edge, buffer, startIndex)) {
                if (state.edges.length > 1) {
                    symbolIndex = writeNumber(buffer, symbolIndex, selector);
                }
                if (edge.kind == Edge.Kind.END && fieldIndex == valueLength) {
                    return true;
                }
                int fieldLength = writeField(edge.kind, fieldIndex);
                if (fieldLength >= 0) {
                    if (candidates != 0) {
                        lastChoice.save(
                                edge.getSourceState(), candidates, startIndex, startSymbolIndex, startTextLength);
                    }
                    inputIndex = fieldIndex + fieldLength;
                    state = (edge.nextNumber == null ? edge : writeNumbers(edge, valueLength)).target;
                    candidates = state.findCandidates(buffer, inputIndex);
                } else {
                    symbolIndex = startSymbolIndex;
                }
            }
        }
    }

    /** Takes the steps after {@code previous} that have no choice and a length of one symbol, and returns the last edge taken. */
    private Edge writeNumbers(Edge previous, int valueLength) {
        byte[] buffer = this.buffer;
        int index = inputIndex;
        int nextSymbol = symbolIndex;
        Edge last = previous;
        for (Edge next = last.nextNumber; next != null; next = next.nextNumber) {
            int fieldIndex = index + next.length;
            if (fieldIndex > valueLength || !matchesHead(next, buffer, index)) {
                break;
            }
            long digits = getWord(buffer, fieldIndex) - DECIMAL_BASE;
            long others = digits & ~LOW_NIBBLES;
            int digitCount;
            if (others != 0) {
                digitCount = countZeroBytes(others);
                if (digitCount == 0) {
                    break;
                }
                setWord(buffer, nextSymbol, digits << Byte.SIZE | digitCount);
            } else {
                long laterDigits = getWord(buffer, fieldIndex + Long.BYTES) - DECIMAL_BASE;
                digitCount = Long.BYTES + countZeroBytes(laterDigits & ~LOW_NIBBLES);
                if (digitCount >= ESCAPE) {
                    break;
                }
                setWord(buffer, nextSymbol, digits << Byte.SIZE | digitCount);
                setWord(buffer, nextSymbol + Long.BYTES, laterDigits << Byte.SIZE | digits >>> (Long.SIZE - Byte.SIZE));
            }
            nextSymbol += 1 + digitCount;
            index = fieldIndex + digitCount;
            last = next;
        }
        inputIndex = index;
        symbolIndex = nextSymbol;
        return last;
    }

    private static boolean matchesConstant(Edge edge, byte[] buffer, int index) {
        return matchesHead(edge, buffer, index) && (edge.length <= Edge.HEAD_BYTES || matchesTail(edge, buffer, index));
    }

    private static boolean matchesHead(Edge edge, byte[] buffer, int index) {
        long difference = ((getWord(buffer, index) & edge.firstMask) ^ edge.firstWord)
                | ((getWord(buffer, index + Long.BYTES) & edge.secondMask) ^ edge.secondWord);
        if (edge.length > 2 * Long.BYTES) {
            difference |= ((getWord(buffer, index + 2 * Long.BYTES) & edge.thirdMask) ^ edge.thirdWord)
                    | ((getWord(buffer, index + 3 * Long.BYTES) & edge.fourthMask) ^ edge.fourthWord);
        }
        return difference == 0;
    }

    private static boolean matchesTail(Edge edge, byte[] buffer, int index) {
        for (int offset = edge.length - Long.BYTES; offset > Edge.HEAD_BYTES - Long.BYTES; offset -= Long.BYTES) {
            if (getWord(buffer, index + offset) != getWord(edge.paddedConstant, offset)) {
                return false;
            }
        }
        return true;
    }

    /** Appends the field at {@code index}, and returns its length, or -1 if there is none of that kind. */
    private int writeField(Edge.Kind kind, int index) {
        if (kind == Edge.Kind.DECIMAL) {
            return writeDigits(false, index);
        } else if (kind == Edge.Kind.NONE) {
            return 0;
        } else if (kind == Edge.Kind.HEX) {
            return writeDigits(true, index);
        }
        return kind == Edge.Kind.TEXT ? writeText(index) : -1;
    }

    private int writeDigits(boolean hex, int index) {
        byte[] buffer = this.buffer;
        int length = 0;
        long others;
        while ((others = markOthers(hex, getWord(buffer, index + length))) == 0) {
            length += Long.BYTES;
        }
        length += countZeroBytes(others);
        int digitsIndex = writeNumber(buffer, symbolIndex, length);
        int offset = 0;
        do {
            long characters = getWord(buffer, index + offset);
            setWord(buffer, digitsIndex + offset, hex ? Words.parseHex(characters) : characters - DECIMAL_BASE);
            offset += Long.BYTES;
        } while (Integer.compareUnsigned(offset, length) < 0);
        symbolIndex = digitsIndex + length;
        return length == 0 ? -1 : length;
    }

    private static long markOthers(boolean hex, long characters) {
        return hex ? Words.markFirstNonHex(characters) : (characters - DECIMAL_BASE) & ~LOW_NIBBLES;
    }

    private int writeText(int index) {
        int length = 0;
        while (true) {
            long word = getWord(buffer, index + length);
            setWord(text, textLength + length, word);
            long marks = Words.markFirst(word, '"') | Words.markFirst(word, '\\');
            if (marks == 0) {
                length += Long.BYTES;
                continue;
            }
            length += countZeroBytes(marks);
            if (buffer[index + length] == '"') {
                break;
            }
            text[textLength + length + 1] = buffer[index + length + 1];
            length += 2;
        }
        symbolIndex = writeNumber(buffer, symbolIndex, length);
        textLength += length;
        return length;
    }

    /** Returns the index after the number. */
    private static int writeNumber(byte[] buffer, int index, int number) {
        if (number < ESCAPE) {
            buffer[index] = (byte) number;
            return index + 1;
        }
        int endIndex = index;
        buffer[endIndex++] = ESCAPE;
        int rest = number - ESCAPE;
        for (; rest > 7; rest >>>= 3) {
            buffer[endIndex++] = (byte) (8 | (rest & 7));
        }
        buffer[endIndex++] = (byte) rest;
        return endIndex;
    }

    /** The last state that had an untried candidate. */
    private static final class Choice {
        int state;
        int candidates;
        int inputIndex;
        int symbolIndex;
        int textLength;

        void save(int state, int candidates, int inputIndex, int symbolIndex, int textLength) {
            this.state = state;
            this.candidates = candidates;
            this.inputIndex = inputIndex;
            this.symbolIndex = symbolIndex;
            this.textLength = textLength;
        }
    }
}
