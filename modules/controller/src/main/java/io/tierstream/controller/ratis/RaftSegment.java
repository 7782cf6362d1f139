package io.tierstream.controller.ratis;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/**
 * The valid prefix of one file of a Ratis log. The file is a header and entries, each a varint length, a
 * {@code LogEntryProto}, and the CRC32C of both. An open segment is padded with zeros.
 *
 * @param endIndex follows the last valid entry
 * @param closedEndIndex follows the last entry by the file's name, or is {@link #OPEN}
 * @param endOffset of the last valid entry
 */
record RaftSegment(
        Path file, long firstIndex, long endIndex, long closedEndIndex, int endOffset, boolean hasInvalidBytes) {
    static final long OPEN = Long.MAX_VALUE;

    private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);
    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_)?(?<first>\\d+)(?:-(?<last>\\d+))?");
    private static final int TERM_FIELD_TAG = 8;
    private static final int INVALID_OFFSET = -1;

    /** Reads those of {@code files} that are segments, and returns them in log order. */
    static List<RaftSegment> readSegments(List<Path> files) throws IOException {
        List<RaftSegment> segments = new ArrayList<>();
        for (Path file : files) {
            Matcher name = NAME.matcher(file.getFileName().toString());
            if (name.matches()) {
                String lastIndex = name.group("last");
                segments.add(readSegment(
                        file,
                        Long.parseLong(name.group("first")),
                        lastIndex == null ? OPEN : Long.parseLong(lastIndex) + 1));
            }
        }
        segments.sort(Comparator.comparingLong(RaftSegment::firstIndex));
        return segments;
    }

    private static RaftSegment readSegment(Path file, long firstIndex, long closedEndIndex) throws IOException {
        byte[] content = Files.readAllBytes(file);
        int offset = 0;
        long endIndex = firstIndex;
        if (Arrays.equals(Arrays.copyOf(content, HEADER.length), HEADER)) {
            offset = HEADER.length;
            for (int end = findEntryEnd(content, offset); end != INVALID_OFFSET; end = findEntryEnd(content, offset)) {
                offset = end;
                endIndex++;
            }
        }
        boolean hasInvalidBytes = IntStream.range(offset, content.length).anyMatch(index -> content[index] != 0);
        return new RaftSegment(file, firstIndex, endIndex, closedEndIndex, offset, hasInvalidBytes);
    }

    /** Returns the end offset of the valid entry that starts at {@code offset}, or {@link #INVALID_OFFSET}. */
    private static int findEntryEnd(byte[] content, int offset) {
        CodedInputStream input = CodedInputStream.newInstance(content, offset, content.length - offset);
        try {
            int entryBytes = input.readRawVarint32();
            int checksumOffset = offset + input.getTotalBytesRead() + entryBytes;
            // Every entry starts with its term. Testing that first avoids a checksum at most offsets of a search.
            if (entryBytes <= 0
                    || entryBytes > content.length
                    || checksumOffset > content.length - Integer.BYTES
                    || input.readRawByte() != TERM_FIELD_TAG) {
                return INVALID_OFFSET;
            }
            var checksum = new CRC32C();
            checksum.update(content, offset, checksumOffset - offset);
            return (int) checksum.getValue() == ByteBuffer.wrap(content).getInt(checksumOffset)
                    ? checksumOffset + Integer.BYTES
                    : INVALID_OFFSET;
        } catch (IOException malformedLength) {
            return INVALID_OFFSET;
        }
    }
}
