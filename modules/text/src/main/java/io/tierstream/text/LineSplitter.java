package io.tierstream.text;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * Splits bytes into lines that end with LF, CRLF or the end of the input, without decoding them. Drops empty lines and a
 * leading UTF-8 byte order mark. Its memory is bounded by the line limit plus the bytes of one addition. Not thread-safe.
 */
public final class LineSplitter implements InputSplitter {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

    /** The first bytes of files whose lines this class would cut into garbage. None of them starts UTF-8 text. */
    private static final Map<String, String> FORMATS_BY_HEX_PREFIX =
            Map.of("fffe", "UTF-16 or UTF-32", "feff", "UTF-16", "0000feff", "UTF-32", "1f8b08", "gzip");

    private final int maxLineBytes;

    /** Its readable bytes are the lines that have not been returned. Unpooled, so it needs no release. */
    private final ByteBuf buffer = Unpooled.buffer(0);

    /** The number of readable bytes that are known to contain no LF. */
    private int scannedBytes;

    private long lineNumber = 1;
    private boolean endOfInput;

    public LineSplitter(int maxLineBytes) {
        this.maxLineBytes = maxLineBytes;
    }

    @Override
    public void addBytes(ByteBuf bytes) {
        buffer.discardReadBytes().writeBytes(bytes);
    }

    @Override
    public void endInput() {
        endOfInput = true;
    }

    @Override
    public int getCapacityBytes() {
        return buffer.capacity();
    }

    /** Reads once from {@code input}, and ends the input at its end. */
    void readBytes(InputStream input, int maxBytes) throws IOException {
        endOfInput = buffer.discardReadBytes().writeBytes(input, maxBytes) < 0;
    }

    boolean isEndOfInput() {
        return endOfInput;
    }

    /**
     * Removes and returns the complete lines. The caller repeats this until the list is empty.
     *
     * @throws InvalidLineException for a line over the limit, once all the lines before it have been returned
     */
    public List<Line> takeLines() throws InvalidLineException {
        return takeLines(Integer.MAX_VALUE);
    }

    @Override
    public List<Line> takeLines(int maxLineCount) throws InvalidLineException {
        List<Line> lines = new ArrayList<>();
        while (lines.size() < maxLineCount) {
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
                if (lineNumber == 1) {
                    checkFormat(endIndex);
                }
                if (contentEnd > contentStart) {
                    lines.add(new Line(lineNumber, Arrays.copyOfRange(buffer.array(), contentStart, contentEnd)));
                }
                buffer.readerIndex(Math.min(endIndex + 1, buffer.writerIndex()));
                scannedBytes = 0;
                lineNumber++;
            } else {
                scannedBytes = buffer.readableBytes();
                break;
            }
        }
        return lines;
    }

    private void checkFormat(int endIndex) throws InvalidLineException {
        int startIndex = buffer.readerIndex();
        String prefix = HexFormat.of().formatHex(buffer.array(), startIndex, Math.min(endIndex, startIndex + 4));
        for (Map.Entry<String, String> format : FORMATS_BY_HEX_PREFIX.entrySet()) {
            if (prefix.startsWith(format.getKey())) {
                throw new InvalidLineException(
                        lineNumber, "the input is %s; convert it to uncompressed UTF-8".formatted(format.getValue()));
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
