package io.tierstream.bench.payload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tierstream.protocol.template.Words;

/** The text of one event, written without allocation. Not thread-safe. */
final class JsonBuffer {
    static final int DEFAULT_CAPACITY = 16 << 10;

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
        bytes = new byte[capacity];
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

    /** Appends {@code value} divided by ten to the power of {@code fractionDigitCount}, with that many fraction digits. */
    JsonBuffer appendDecimal(long value, int fractionDigitCount) {
        if (value < 0) {
            appendCharacter('-');
        }
        long remaining = Math.abs(value);
        int digitCount = 1;
        for (long limit = 10; limit <= remaining; limit *= 10) {
            digitCount++;
        }
        digitCount = Math.max(digitCount, fractionDigitCount + 1);
        length += digitCount + Integer.signum(fractionDigitCount);
        int index = length;
        for (int digitIndex = 0; digitIndex < digitCount; digitIndex++, remaining /= 10) {
            if (digitIndex == fractionDigitCount && digitIndex > 0) {
                bytes[--index] = '.';
            }
            bytes[--index] = (byte) ('0' + remaining % 10);
        }
        return this;
    }
}
