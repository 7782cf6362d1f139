package io.tierstream.cli.append;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Splits bytes into lines that end with LF, CRLF or the end of the input, without decoding them. Drops empty lines and a
 * leading UTF-8 byte order mark. Its memory is bounded by the line limit. Not thread-safe.
 */
final class LineReader {
    private static final int READ_BYTES = 256 << 10;
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

    private final InputStream input;
    private final int maxLineBytes;
    /** Its readable bytes are the lines that have not been returned. Unpooled, so it needs no release. */
    private final ByteBuf buffer = Unpooled.buffer(2 * READ_BYTES);
    /** The number of readable bytes that are known to contain no LF. */
    private int scannedBytes;

    private long lineNumber = 1;
    private boolean endOfInput;

    LineReader(InputStream input, int maxLineBytes) {
        this.input = input;
        this.maxLineBytes = maxLineBytes;
    }

    /**
     * Returns the next lines, and blocks only while there are none. The list is empty at the end of the input.
     *
     * @throws InvalidLineException for a line over the limit, once all the lines before it have been returned
     */
    List<Line> readLines() throws IOException {
        List<Line> lines = new ArrayList<>();
        while (true) {
            int newlineIndex = buffer.indexOf(buffer.readerIndex() + scannedBytes, buffer.writerIndex(), (byte) '\n');
            int endIndex = newlineIndex >= 0 ? newlineIndex : buffer.writerIndex();
            int contentStart = skipByteOrderMark(endIndex);
            int contentEnd = endIndex > contentStart && buffer.getByte(endIndex - 1) == '\r' ? endIndex - 1 : endIndex;
            if (contentEnd - contentStart > maxLineBytes) {
                if (lines.isEmpty()) {
                    throw new InvalidLineException(
                            lineNumber, "its length exceeds the event limit of %d bytes".formatted(maxLineBytes));
                }
                return lines;
            }
            if (newlineIndex >= 0 || (endOfInput && buffer.isReadable())) {
                if (contentEnd > contentStart) {
                    lines.add(new Line(lineNumber, Arrays.copyOfRange(buffer.array(), contentStart, contentEnd)));
                }
                buffer.readerIndex(Math.min(endIndex + 1, buffer.writerIndex()));
                scannedBytes = 0;
                lineNumber++;
            } else if (endOfInput || !lines.isEmpty()) {
                return lines;
            } else {
                scannedBytes = buffer.readableBytes();
                endOfInput = buffer.discardReadBytes().writeBytes(input, READ_BYTES) < 0;
            }
        }
    }

    /** Returns the index of the content of the line that ends at {@code endIndex}. */
    private int skipByteOrderMark(int endIndex) {
        int startIndex = buffer.readerIndex();
        int markEnd = startIndex + BYTE_ORDER_MARK.length;
        boolean hasMark = lineNumber == 1
                && markEnd <= endIndex
                && Arrays.equals(buffer.array(), startIndex, markEnd, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length);
        return hasMark ? markEnd : startIndex;
    }
}
