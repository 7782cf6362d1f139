package io.tierstream.chunk.shredding;

import io.tierstream.protocol.template.Words;
import java.util.stream.IntStream;

/**
 * Prints an integer as a number, a date, a time or a version. A format is a long, so that a column stores it like any other.
 * These rules are part of the stored format.
 *
 * <pre>
 * bits 0-4   the least number of digits, at least 1; zeros are added in front
 *      5-9   how many trailing zeros of the fraction are omitted, and the separator with the last of its digits
 *      10    a minus sign precedes 0
 *      11-   up to 5 separators, last first: 5 bits for the digits that follow it, at least 1, and 4 for its character from '-'
 * </pre>
 */
final class DecimalFormats {
    static final int MAX_DIGIT_COUNT = 18;
    static final int MAX_SEPARATOR_COUNT = 5;
    static final int SEPARATOR_BITS = 9;

    private static final int COUNT_BITS = 5;
    private static final int COUNT_MASK = (1 << COUNT_BITS) - 1;
    private static final long NEGATIVE_ZERO = 1 << (2 * COUNT_BITS);
    private static final int SEPARATORS_SHIFT = 2 * COUNT_BITS + 1;

    /** The bits that are clear in a format with at most 8 digits, one separator and nothing else. */
    private static final long UNCOMMON_BITS = ~(7L | 7L << SEPARATORS_SHIFT | 15L << (SEPARATORS_SHIFT + COUNT_BITS));

    private static final long ZEROS = 0x3030303030303030L;

    private static final int GROUP_COUNT = 10_000;

    /** The four digits of each index, the most significant in the lowest byte. */
    private static final int[] DIGITS_BY_GROUP = IntStream.range(0, GROUP_COUNT)
            .map(group -> group / 1000 | (group / 100 % 10) << 8 | (group / 10 % 10) << 16 | (group % 10) << 24)
            .toArray();

    private DecimalFormats() {}

    static long createFormat(int minDigitCount, int omittedCount, boolean negativeZero, long separators) {
        return minDigitCount
                | (long) omittedCount << COUNT_BITS
                | (negativeZero ? NEGATIVE_ZERO : 0)
                | separators << SEPARATORS_SHIFT;
    }

    static long createSeparator(int followingDigitCount, int character) {
        return followingDigitCount | (long) (character - '-') << COUNT_BITS;
    }

    static int getMinDigitCount(long format) {
        return (int) format & COUNT_MASK;
    }

    static int getOmittedCount(long format) {
        return (int) (format >>> COUNT_BITS) & COUNT_MASK;
    }

    static long getSeparators(long format) {
        return format >>> SEPARATORS_SHIFT;
    }

    /** Returns the number of digits after the last of {@code separators}, or 0 if there is none. */
    static int getScale(long separators) {
        return (int) separators & COUNT_MASK;
    }

    /** Returns the end of the text. It may overwrite 16 bytes after it. */
    static int printNumber(long number, long format, byte[] output, int index) {
        long magnitude = Math.abs(number);
        output[index] = '-';
        int digitsIndex = index + (int) (number >>> 63);
        if ((format & UNCOMMON_BITS) != 0 || magnitude >= 100_000_000) {
            return printDigits(
                    magnitude, format, output, (format & NEGATIVE_ZERO) != 0 && number == 0 ? index + 1 : digitsIndex);
        }
        long digits = splitDigits((int) magnitude);
        int digitCount = Long.BYTES
                - (Long.numberOfTrailingZeros(digits | (1L << (Long.SIZE - Byte.SIZE * getMinDigitCount(format))))
                        >>> 3);
        Words.setWord(output, digitsIndex, (digits + ZEROS) >>> (Long.SIZE - Byte.SIZE * digitCount));
        int scale = getScale(getSeparators(format));
        int separatorIndex = digitsIndex + digitCount - scale;
        long fraction = (digits + ZEROS) >>> (Long.SIZE - Byte.SIZE * scale);
        Words.setWord(output, separatorIndex, fraction << Byte.SIZE | ('-' + (getSeparators(format) >>> COUNT_BITS)));
        return separatorIndex + scale + Integer.signum(scale);
    }

    /** Returns the 8 digits of {@code number} in the bytes of a word, the most significant in the lowest. */
    private static long splitDigits(int number) {
        return number < GROUP_COUNT
                ? (long) DIGITS_BY_GROUP[number] << Integer.SIZE
                : DIGITS_BY_GROUP[number / GROUP_COUNT] | (long) DIGITS_BY_GROUP[number % GROUP_COUNT] << Integer.SIZE;
    }

    private static int printDigits(long magnitude, long format, byte[] output, int index) {
        int digitCount = 1;
        for (long limit = 10; digitCount < MAX_DIGIT_COUNT && magnitude >= limit; limit *= 10) {
            digitCount++;
        }
        digitCount = Math.max(digitCount, getMinDigitCount(format));
        long separators = getSeparators(format);
        int endIndex = index
                + digitCount
                + (Long.SIZE - Long.numberOfLeadingZeros(separators) + SEPARATOR_BITS - 1) / SEPARATOR_BITS;
        int nextIndex = endIndex;
        long rest = magnitude;
        for (int count = 1; count <= digitCount; count++, rest /= 10) {
            output[--nextIndex] = (byte) ('0' + rest % 10);
            if (count == getScale(separators)) {
                output[--nextIndex] = (byte) ('-' + (separators >>> COUNT_BITS & 15));
                separators >>>= SEPARATOR_BITS;
            }
        }
        int omittedCount = 0;
        while (omittedCount < getOmittedCount(format) && output[endIndex - omittedCount - 1] == '0') {
            omittedCount++;
        }
        return endIndex - omittedCount - (omittedCount > 0 && omittedCount == getScale(getSeparators(format)) ? 1 : 0);
    }
}
