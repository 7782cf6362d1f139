package io.tierstream.chunk.shredding;

import static io.tierstream.chunk.shredding.FieldEncoder.HEX_GROUP_DIGITS;

import io.tierstream.protocol.template.Edge;
import io.tierstream.protocol.template.Words;
import java.util.stream.Stream;

/** Prints the fields of a {@link FieldEncoder} in order. Not thread-safe. */
final class FieldDecoder {
    private final boolean decimal;
    private final IntegerDecoder formats;
    private final IntegerDecoder[] numbers;
    private final byte[] texts;

    /** The format of every entry if it is a decimal one, and otherwise 0. */
    private final long constantFormat;

    private final IntegerDecoder firstNumbers;
    private int textIndex;
    private int textLength;

    FieldDecoder(Edge.Kind kind, StreamInput input) {
        decimal = kind == Edge.Kind.DECIMAL;
        formats = new IntegerDecoder(input);
        numbers = Stream.generate(() -> new IntegerDecoder(input))
                .limit(FieldEncoder.countNumberColumns(kind))
                .toArray(IntegerDecoder[]::new);
        texts = input.readStream();
        constantFormat = decimal ? Math.max(0, formats.getConstant(0)) : 0;
        firstNumbers = decimal ? numbers[0] : formats;
    }

    /** Returns the end of the field. It may overwrite 16 bytes after it. */
    int printField(int keyNumber, byte[] output, int index) {
        long format = constantFormat > 0 ? constantFormat : formats.readEntry(keyNumber);
        if (format <= 0) {
            return copyText(format, output, index);
        }
        return decimal
                ? DecimalFormats.printNumber(firstNumbers.readEntry(keyNumber), format, output, index)
                : printHex(Math.toIntExact(format), keyNumber, output, index);
    }

    /** Does what {@link #printField} does, without the printing. */
    void skipField(int keyNumber) {
        long format = constantFormat > 0 ? constantFormat : formats.readEntry(keyNumber);
        if (format <= 0) {
            selectText(format);
        }
        long digitCount = decimal ? Math.min(format, 1) : format;
        for (int group = 0; (long) group * HEX_GROUP_DIGITS < digitCount; group++) {
            numbers[group].readEntry(keyNumber);
        }
    }

    private int printHex(int length, int keyNumber, byte[] output, int index) {
        for (int offset = 0; offset < length; offset += HEX_GROUP_DIGITS) {
            long number = numbers[offset / HEX_GROUP_DIGITS].readEntry(keyNumber)
                    << (4 * Math.max(0, offset + HEX_GROUP_DIGITS - length));
            long shorts = (number | number << 16) & 0x0000ffff0000ffffL;
            long bytes = (shorts | shorts << 8) & 0x00ff00ff00ff00ffL;
            Words.setWord(
                    output,
                    index + offset,
                    Words.formatHex(Long.reverseBytes((bytes | bytes << 4) & Words.LOW_NIBBLES)));
        }
        return index + length;
    }

    private void selectText(long format) {
        if (format < 0) {
            textIndex += textLength;
            textLength = Math.toIntExact(-1 - format);
        }
    }

    private int copyText(long format, byte[] output, int index) {
        selectText(format);
        System.arraycopy(texts, textIndex, output, index, textLength);
        return index + textLength;
    }
}
