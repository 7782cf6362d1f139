package io.tierstream.bench.payload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** The text of one event, written without allocation. Not thread-safe. */
final class JsonBuffer {
    static final int DEFAULT_CAPACITY = 16 << 10;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(US_ASCII);

    private final byte[] bytes;

    private int length;

    /** Constant text. */
    static final class Text {
        private static final int CACHE_LINE_BYTES = 64;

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

        /** Reads a byte of each cache line, and returns their sum. */
        int prefetchContent() {
            int sum = content[content.length - 1];
            for (int index = 0; index < content.length; index += CACHE_LINE_BYTES) {
                sum += content[index];
            }
            return sum;
        }
    }

    JsonBuffer() {
        this(DEFAULT_CAPACITY);
    }

    JsonBuffer(int capacity) {
        bytes = new byte[capacity];
    }

    Text copyText() {
        return new Text(Arrays.copyOf(bytes, length));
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

    JsonBuffer appendCharacter(char ascii) {
        bytes[length++] = (byte) ascii;
        return this;
    }

    JsonBuffer appendHex(int value) {
        long digits = 0;
        for (int shift = 0; shift < Integer.SIZE; shift += 4) {
            digits = digits << Byte.SIZE | HEX_DIGITS[(value >>> shift) & 15];
        }
        WORDS.set(bytes, length, digits);
        length += Long.BYTES;
        return this;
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
