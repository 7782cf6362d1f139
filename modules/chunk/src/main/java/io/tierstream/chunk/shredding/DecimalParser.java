package io.tierstream.chunk.shredding;

import static io.tierstream.chunk.shredding.DecimalFormats.MAX_DIGIT_COUNT;
import static io.tierstream.chunk.shredding.DecimalFormats.SEPARATOR_BITS;

import java.util.stream.LongStream;

/**
 * Finds an integer and one of {@link DecimalFormats} that print as a field's text. It keeps the previous format if that fits, so that
 * formats rarely change and the integers of {@code 1.5} and {@code 1.52} are near. Not thread-safe.
 */
final class DecimalParser {
    private static final long[] POWERS_OF_TEN = LongStream.iterate(1, power -> 10 * power)
            .limit(MAX_DIGIT_COUNT + 1)
            .toArray();

    private long format = DecimalFormats.createFormat(1, 0, false, 0);
    private long number;

    long getFormat() {
        return format;
    }

    long getNumber() {
        return number;
    }

    /** Returns false if no format prints the text, which has only characters from {@code -} to {@code <}. */
    boolean parseText(byte[] text, int startIndex, int endIndex) {
        int signLength = startIndex < endIndex && text[startIndex] == '-' ? 1 : 0;
        int digitsIndex = startIndex + signLength;
        long magnitude = 0;
        long separators = 0;
        int separatorCount = 0;
        int digitCount = 0;
        int leftmostScale = 0;
        if (endIndex - digitsIndex > MAX_DIGIT_COUNT + DecimalFormats.MAX_SEPARATOR_COUNT) {
            return false;
        }
        for (int index = endIndex - 1; index >= digitsIndex; index--) {
            int digit = text[index] - '0';
            if (digit >= 0 && digit <= 9 && digitCount < MAX_DIGIT_COUNT) {
                magnitude += digit * POWERS_OF_TEN[digitCount++];
            } else if ((digit >= 0 && digit <= 9)
                    || digitCount == leftmostScale
                    || separatorCount == DecimalFormats.MAX_SEPARATOR_COUNT) {
                return false;
            } else {
                separators |=
                        DecimalFormats.createSeparator(digitCount, text[index]) << (SEPARATOR_BITS * separatorCount++);
                leftmostScale = digitCount;
            }
        }
        if (digitCount == leftmostScale) {
            return false;
        }
        boolean padded = text[digitsIndex] == '0' && digitCount > leftmostScale + 1;
        boolean negativeZero = signLength > 0 && magnitude == 0;
        int minDigitCount = padded ? digitCount : leftmostScale + 1;
        long exactFormat = DecimalFormats.createFormat(minDigitCount, 0, negativeZero, separators);
        number = signLength > 0 ? -magnitude : magnitude;
        if (exactFormat != format) {
            boolean plainNumber = !padded && !negativeZero && separators == createPoint(leftmostScale);
            format = plainNumber
                    ? fitNumber(digitCount, leftmostScale, exactFormat)
                    : fitPadding(digitCount, padded, exactFormat);
        }
        return true;
    }

    /** Keeps the padding of {@code 09:59} for {@code 10:00}. */
    private long fitPadding(int digitCount, boolean padded, long exactFormat) {
        long paddedFormat = exactFormat - DecimalFormats.getMinDigitCount(exactFormat) + digitCount;
        return !padded && paddedFormat == format ? format : exactFormat;
    }

    /** Scales {@link #number} up to the longest fraction so far, if its trailing zeros can be omitted again. */
    private long fitNumber(int digitCount, int scale, long exactFormat) {
        int earlierScale = DecimalFormats.getScale(DecimalFormats.getSeparators(format));
        int newScale = Math.max(scale, earlierScale);
        if (DecimalFormats.getSeparators(format) != createPoint(earlierScale)
                || digitCount + newScale - scale > MAX_DIGIT_COUNT) {
            return exactFormat;
        } else if (newScale == 0) {
            return fitPadding(digitCount, false, exactFormat);
        }
        boolean trailingZero = scale > 0 && number % 10 == 0;
        int minScale = trailingZero ? scale : Math.min(scale, earlierScale - DecimalFormats.getOmittedCount(format));
        number *= POWERS_OF_TEN[newScale - scale];
        return DecimalFormats.createFormat(newScale + 1, newScale - minScale, false, createPoint(newScale));
    }

    private static long createPoint(int scale) {
        return scale == 0 ? 0 : DecimalFormats.createSeparator(scale, '.');
    }
}
