package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.tierstream.compression.Sequences;
import io.tierstream.protocol.template.Trace;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The concatenated values of a page's rows, which are still in the input buffers.
 *
 * @param length the total plain length of the rows in {@code [startIndex, endIndex)}
 */
record PagePayload(EventValues values, int startIndex, int endIndex, int length) {
    /** Selects the rows of the page that starts at {@code startIndex}, of which there is at least one. */
    static PagePayload selectRows(EventValues values, int startIndex) {
        int length = 0;
        int endIndex = startIndex;
        do {
            length += values.getLength(endIndex++);
        } while (endIndex < values.getRowCount()
                && !ColumnWriter.isPageFull(endIndex - startIndex, length + values.getLength(endIndex)));
        return new PagePayload(values, startIndex, endIndex, length);
    }

    /** Appends the plain values to a heap buffer. Returns their matches if there is a {@code matcher} and every value has a trace. */
    @Nullable
    List<Sequences> unpackTo(ByteBuf output, @Nullable TraceMatcher matcher) {
        byte[] page = output.ensureWritable(length + EventValues.PADDING_BYTES).array();
        int pageIndex = output.writerIndex();
        TraceMatcher activeMatcher = matcher == null ? null : matcher.startPage();
        for (int rowIndex = startIndex; rowIndex < endIndex; rowIndex++) {
            int valueLength = values.getLength(rowIndex);
            if (valueLength > 0) {
                Trace trace = values.copyValue(rowIndex, page, pageIndex);
                if (trace == null) {
                    activeMatcher = null;
                } else if (activeMatcher != null) {
                    activeMatcher.addRow(trace, page, pageIndex);
                }
                pageIndex += valueLength;
            }
        }
        output.writerIndex(pageIndex);
        return activeMatcher == null ? null : activeMatcher.finishPage(pageIndex);
    }

    /** Appends the values, none of which is packed. */
    void writeTo(ByteBuf output) {
        ByteBuffer target = appendRange(length, output);
        int targetIndex = 0;
        for (int rowIndex = startIndex; rowIndex < endIndex; rowIndex++) {
            values.copyPlainBytes(rowIndex, 0, values.getLength(rowIndex), target, targetIndex);
            targetIndex += values.getLength(rowIndex);
        }
    }

    /** Appends {@code rangeCount} evenly spaced ranges of {@code rangeLength} bytes, which must fit in the payload. No value is packed. */
    void writeSample(int rangeCount, int rangeLength, ByteBuf output) {
        ByteBuffer target = appendRange(rangeCount * rangeLength, output);
        int targetIndex = 0;
        int rowIndex = startIndex;
        int rowPosition = 0;
        for (int rangeIndex = 0; rangeIndex < rangeCount; rangeIndex++) {
            // An odd stride does not fall on the same field of every value when their length is a power of two.
            int position = rangeIndex * ((length / rangeCount - 1) | 1);
            int endPosition = position + rangeLength;
            while (position < endPosition) {
                while (rowPosition + values.getLength(rowIndex) <= position) {
                    rowPosition += values.getLength(rowIndex++);
                }
                int copiedLength = Math.min(endPosition, rowPosition + values.getLength(rowIndex)) - position;
                values.copyPlainBytes(rowIndex, position - rowPosition, copiedLength, target, targetIndex);
                targetIndex += copiedLength;
                position += copiedLength;
            }
        }
    }

    /** Lengthens {@code output}, which is not composite, and returns a view of the new bytes. */
    private static ByteBuffer appendRange(int length, ByteBuf output) {
        int outputIndex = output.ensureWritable(length).writerIndex();
        return output.writerIndex(outputIndex + length)
                .nioBuffer(outputIndex, length)
                .slice();
    }
}
