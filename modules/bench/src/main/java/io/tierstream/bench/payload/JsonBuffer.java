package io.tierstream.bench.payload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tierstream.protocol.template.Words;

/** The text of one event, written without allocation. Not thread-safe. */
final class JsonBuffer {
    static final int DEFAULT_CAPACITY = 16 << 10;

    /** The least number with more digits than a word has bytes. */
    private static final long WORD_LIMIT = 100_000_000;

    private static final long ZERO_CHARACTERS = 0x3030_3030_3030_3030L;

    private final byte[] bytes;

    private int length;

    /** Constant text. */
    static final class Text {
        private final byte[] content;

        Text(byte[] content) {
            this.content = content;
        }

        Text(String ascii) {
            this(ascii.getBytes(US_ASCII));
        }

        void copyTo(byte[] output, int outputIndex) {
            System.arraycopy(content, 0, output, outputIndex, content.length);
        }
    }

    JsonBuffer() {
        this(DEFAULT_CAPACITY);
    }

    JsonBuffer(int capacity) {
        bytes = new byte[capacity + Long.BYTES];
    }

    byte[] getBytes() {
        return bytes;
    }

    int getLength() {
        return length;
    }

    JsonBuffer clear() {
        length = 0;
        return this;
    }

    JsonBuffer appendText(Text text) {
        text.copyTo(bytes, length);
        length += text.content.length;
        return this;
    }

    JsonBuffer appendBytes(byte[] source, int index, int count) {
        System.arraycopy(source, index, bytes, length, count);
        length += count;
        return this;
    }

    JsonBuffer appendCharacter(char ascii) {
        bytes[length++] = (byte) ascii;
        return this;
    }

    JsonBuffer appendHex(int value) {
        Words.setWord(bytes, length, formatHex(value));
        length += Long.BYTES;
        return this;
    }

    /** Returns the eight hexadecimal digits of {@code value}, as {@link Words#getWord} would read them. */
    static long formatHex(int value) {
        return Words.formatHex(Long.reverseBytes(Long.expand(value, Words.LOW_NIBBLES)));
    }

    /** Appends {@code value} divided by ten to the power of {@code fractionDigitCount}, with that many fraction digits, at most 7. */
    JsonBuffer appendDecimal(long value, int fractionDigitCount) {
        if (value < 0) {
            appendCharacter('-');
        }
        appendDigits(Math.abs(value), fractionDigitCount + 1);
        if (fractionDigitCount > 0) {
            int pointIndex = length++ - fractionDigitCount;
            Words.setWord(bytes, pointIndex, Words.getWord(bytes, pointIndex) << Byte.SIZE | '.');
        }
        return this;
    }

    /** Appends at least {@code minDigitCount} digits, which is at most 8. */
    private void appendDigits(long number, int minDigitCount) {
        if (number >= WORD_LIMIT) {
            appendDigits(number / WORD_LIMIT, 1);
        }
        long digits = splitDigits(number % WORD_LIMIT);
        int zeroCount = number >= WORD_LIMIT ? 0 : Math.min(Words.countZeroBytes(digits), Long.BYTES - minDigitCount);
        Words.setWord(bytes, length, (digits | ZERO_CHARACTERS) >>> (Byte.SIZE * zeroCount));
        length += Long.BYTES - zeroCount;
    }

    /** Returns the eight digits of {@code number} in one byte each. Each multiplication and shift divides all lanes of the word. */
    private static long splitDigits(long number) {
        long halves = number / 10_000 | (number % 10_000) << Integer.SIZE;
        long hundreds = ((halves * 10_486) >>> 20) & 0x7f_0000_007fL;
        long quarters = hundreds | (halves - 100 * hundreds) << Short.SIZE;
        long tens = ((quarters * 103) >>> 10) & 0x000f_000f_000f_000fL;
        return tens | (quarters - 10 * tens) << Byte.SIZE;
    }
}
