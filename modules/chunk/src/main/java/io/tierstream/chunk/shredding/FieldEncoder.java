package io.tierstream.chunk.shredding;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.template.Edge;
import io.tierstream.protocol.template.Words;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Collects the texts of one field, as a column of formats, columns of numbers and a stream of texts. Not thread-safe.
 *
 * <pre>
 * format &gt; 0, decimal field   one of {@link DecimalFormats}, for a number in the first column
 * format &gt; 0, hex field       the number of digits, of which each 8 are a number in a column of their own
 * format = 0                  the field's last text from the stream, which is initially empty
 * format &lt; 0                  the next -format - 1 bytes of the stream
 * </pre>
 */
final class FieldEncoder {
    static final int HEX_GROUP_DIGITS = 8;
    private static final int MAX_HEX_GROUP_COUNT = 8;

    private final Edge.Kind kind;
    private final IntegerEncoder formats = new IntegerEncoder();
    private final IntegerEncoder[] numbers;
    private final ByteBuf texts = Unpooled.buffer(16);
    private final DecimalParser parser = new DecimalParser();
    private int lastTextIndex;

    FieldEncoder(Edge.Kind kind) {
        this.kind = kind;
        numbers = Stream.generate(IntegerEncoder::new)
                .limit(countNumberColumns(kind))
                .toArray(IntegerEncoder[]::new);
    }

    static int countNumberColumns(Edge.Kind kind) {
        return switch (kind) {
            case DECIMAL -> 1;
            case HEX -> MAX_HEX_GROUP_COUNT;
            default -> 0;
        };
    }

    void addField(byte[] value, int startIndex, int endIndex, int keyNumber) {
        int length = endIndex - startIndex;
        if (kind == Edge.Kind.DECIMAL && parser.parseText(value, startIndex, endIndex)) {
            formats.addEntry(parser.getFormat(), keyNumber);
            numbers[0].addEntry(parser.getNumber(), keyNumber);
        } else if (kind == Edge.Kind.HEX && length > 0 && length <= HEX_GROUP_DIGITS * MAX_HEX_GROUP_COUNT) {
            formats.addEntry(length, keyNumber);
            for (int index = startIndex, group = 0; index < endIndex; index += HEX_GROUP_DIGITS) {
                long number = parseHex(Words.getWord(value, index))
                        >>> (4 * Math.max(0, index + HEX_GROUP_DIGITS - endIndex));
                numbers[group++].addEntry(number, keyNumber);
            }
        } else if (Arrays.equals(value, startIndex, endIndex, texts.array(), lastTextIndex, texts.writerIndex())) {
            formats.addEntry(0, keyNumber);
        } else {
            formats.addEntry(-1L - length, keyNumber);
            lastTextIndex = texts.writerIndex();
            texts.writeBytes(value, startIndex, length);
        }
    }

    int countBufferedEntries() {
        int count = formats.getBufferedCount();
        for (IntegerEncoder column : numbers) {
            count += column.getBufferedCount();
        }
        return count;
    }

    /** Writes the columns and empties them. */
    void drainTo(StreamOutput output, IntegerEncoder.Workspace workspace) {
        formats.drainTo(output, workspace);
        for (IntegerEncoder column : numbers) {
            column.drainTo(output, workspace);
        }
        output.writeStream(texts);
        texts.clear();
        lastTextIndex = 0;
    }

    /** Returns the number whose 8 digits are the bytes of {@code word}. A byte that is no digit affects only its own. */
    private static long parseHex(long word) {
        long digits = Long.reverseBytes(Words.parseHex(word));
        long bytes = (digits | digits >>> 4) & 0x00ff00ff00ff00ffL;
        long shorts = (bytes | bytes >>> 8) & 0x0000ffff0000ffffL;
        return (shorts | shorts >>> 16) & 0xffffffffL;
    }
}
