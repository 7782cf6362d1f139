package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.tierstream.chunk.transcoding.PageSequences;
import io.tierstream.chunk.transcoding.TemplateTranscoder;
import java.nio.ByteBuffer;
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

    /** Appends the plain values to a heap buffer. */
    void unpackTo(ByteBuf output) {
        byte[] page = output.ensureWritable(length + EventValues.PADDING_BYTES).array();
        int pageIndex = output.writerIndex();
        for (int rowIndex = startIndex; rowIndex < endIndex; rowIndex++) {
            if (values.getLength(rowIndex) > 0) {
                values.copyValue(rowIndex, page, pageIndex);
                pageIndex += values.getLength(rowIndex);
            }
        }
        output.writerIndex(pageIndex);
    }

    /** Converts a page of the heap buffer {@code prefix} and the values. Returns null unless each that is not empty is a valid frame of templates. */
    @Nullable
    PageSequences transcodeValues(ByteBuf prefix, TemplateTranscoder transcoder) {
        if (!values.loadTemplateFrames(startIndex, endIndex)) {
            return null;
        }
        transcoder.startPage(
                prefix.ensureWritable(TemplateTranscoder.PADDING_BYTES).array(),
                prefix.writerIndex(),
                prefix.writerIndex() + length);
        for (int rowIndex = startIndex; rowIndex < endIndex; rowIndex++) {
            if (values.getLength(rowIndex) > 0 && !values.transcodeValue(rowIndex, transcoder)) {
                return null;
            }
        }
        return transcoder.finishPage();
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
