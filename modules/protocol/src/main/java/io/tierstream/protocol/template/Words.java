package io.tierstream.protocol.template;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Operations on eight bytes at once. The first byte is the least significant. */
public final class Words {
    /** A 1 in each byte. */
    static final long ONES = 0x0101010101010101L;

    public static final long LOW_NIBBLES = ONES * 0x0f;

    /** Added to the symbols of a {@link Edge.Kind#DECIMAL} field, this gives its characters. */
    public static final long DECIMAL_BASE = ONES * '-';

    private static final VarHandle VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Words() {}

    public static long getWord(byte[] bytes, int index) {
        return (long) VIEW.get(bytes, index);
    }

    public static void setWord(byte[] bytes, int index, long word) {
        VIEW.set(bytes, index, word);
    }

    /** Returns the mask of the first {@code byteCount} bytes, which may be outside [0, 8]. */
    static long createMask(int byteCount) {
        return byteCount >= Long.BYTES ? -1 : (1L << (Byte.SIZE * Math.max(0, byteCount))) - 1;
    }

    /** Returns the number of zero bytes at the start of {@code word}. */
    public static int countZeroBytes(long word) {
        return Long.numberOfTrailingZeros(word) >>> 3;
    }

    /** Returns a word whose first nonzero byte is where {@code word} first has {@code character}. */
    static long markFirst(long word, char character) {
        long difference = word ^ (ONES * character);
        return (difference - ONES) & ~difference & (ONES << 7);
    }

    /** Returns a word whose first nonzero byte is the first of {@code word} that is no lowercase hexadecimal digit. */
    static long markFirstNonHex(long word) {
        return (word | ~(markRange(word, '0', '9') | markRange(word, 'a', 'f'))) & (ONES << 7);
    }

    /** Sets the high bit of each byte in [{@code min}, {@code max}], up to the first byte that is not ASCII. */
    private static long markRange(long word, char min, char max) {
        return (word + ONES * (0x80 - min)) & ~(word + ONES * (0x7f - max));
    }

    /** Returns the value of each hexadecimal digit, and some value below 16 for any other byte. */
    public static long parseHex(long characters) {
        return ((characters & LOW_NIBBLES) + ((characters >>> 6) & ONES) * 9) & LOW_NIBBLES;
    }

    public static long formatHex(long digits) {
        long letters = ((digits + ONES * 6) >>> 4) & ONES;
        return digits + ONES * '0' + letters * ('a' - '0' - 10);
    }
}
