package io.tierstream.controller.ratis;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/**
 * Verifies a single voter's log, read-only, before Ratis truncates it at the first invalid entry. Only the end of the open
 * segment may be invalid, which is what a torn write leaves.
 *
 * <p>A segment is a header and entries, each a varint length, a {@code LogEntryProto}, and the CRC32C of both.
 */
final class RaftLogVerifier {
    private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);
    private static final Pattern SEGMENT_NAME = Pattern.compile("log_(?:inprogress_\\d+|(?<first>\\d+)-(?<last>\\d+))");
    private static final int TERM_FIELD_TAG = 8;
    private static final int INVALID_OFFSET = -1;

    private RaftLogVerifier() {}

    /** Throws if a closed segment lacks an entry, or if a valid entry follows invalid bytes in the open one. */
    static void verifyLog(Path raftDirectory) throws IOException {
        Path logDirectory =
                raftDirectory.resolve(RatisConsensus.GROUP_ID.getUuid().toString(), "current");
        if (Files.notExists(logDirectory)) {
            return;
        }
        try (Stream<Path> files = Files.list(logDirectory)) {
            for (Path file : files.toList()) {
                Matcher name = SEGMENT_NAME.matcher(file.getFileName().toString());
                if (name.matches()) {
                    verifySegment(file, name);
                }
            }
        }
    }

    private static void verifySegment(Path file, Matcher name) throws IOException {
        byte[] content = Files.readAllBytes(file);
        int offset = Arrays.equals(Arrays.copyOf(content, HEADER.length), HEADER) ? HEADER.length : 0;
        long entryCount = 0;
        for (int end = findEntryEnd(content, offset); end != INVALID_OFFSET; end = findEntryEnd(content, offset)) {
            offset = end;
            entryCount++;
        }
        // The length of an invalid entry is unreliable, so the next one can start at any offset.
        boolean corrupt = name.group("last") == null
                ? IntStream.range(offset, content.length)
                        .anyMatch(start -> findEntryEnd(content, start) != INVALID_OFFSET)
                : Long.parseLong(name.group("first")) + entryCount <= Long.parseLong(name.group("last"));
        if (corrupt) {
            throw new IOException(
                    ("the controller's log file=%s is corrupt at offset=%d, and the only voter would lose committed entries"
                                    + " by starting. The log is unchanged; restore a new cluster from the bucket")
                            .formatted(file, offset));
        }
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
