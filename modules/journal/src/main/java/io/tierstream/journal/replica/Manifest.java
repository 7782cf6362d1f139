package io.tierstream.journal.replica;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.JournalMessage.LogStart;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocolserver.runtime.Disk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of a replica. It lives outside the data files, so that a full journal can still be fenced.
 *
 * <pre>
 *  0  int  CRC32C of everything from byte 4 to the end of the body
 *  4  int  body length
 *  8  int  format version
 * 12  body: this record in {@link RecordCodec} encoding, then zeros up to a block boundary
 * </pre>
 *
 * @param version increases with each write
 * @param incarnations the process starts on this disk since it last lost data, oldest first
 * @param files the data files in use, in write order
 */
record Manifest(
        long version,
        String clusterId,
        List<Long> incarnations,
        List<ContainerState> containers,
        List<FileState> files) {
    static final Manifest EMPTY = new Manifest(0, "", List.of(), List.of(), List.of());

    private static final int HEADER_BYTES = 12;

    /** Owners before {@code fenceEpoch} are refused. */
    record ContainerState(int containerId, long fenceEpoch, LogStart start) {}

    /**
     * One use of a data file.
     *
     * @param syncedBytes a lower bound on the length of its synced batches; exact once it has a footer
     * @param footerBytes the length of the footer that follows the batches, or 0
     */
    record FileState(int fileIndex, long generation, int syncedBytes, int footerBytes) {}

    /**
     * Returns the manifest in {@code content}, or null if it is torn or corrupt.
     *
     * @throws TierstreamException when it is intact and has another format version
     */
    static @Nullable Manifest decode(ByteBuf content) {
        int bodyBytes = content.readableBytes() < HEADER_BYTES ? 0 : content.getInt(4);
        if (bodyBytes <= 0
                || bodyBytes > content.readableBytes() - HEADER_BYTES
                || content.getInt(0) != Checksums.computeChecksum(content, 4, HEADER_BYTES - 4 + bodyBytes)) {
            return null;
        }
        if (content.getInt(8) != BatchFormat.FORMAT_VERSION) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "the journal directory has formatVersion=%d, expected %d"
                            .formatted(content.getInt(8), BatchFormat.FORMAT_VERSION));
        }
        return RecordCodec.decode(Manifest.class, content.slice(HEADER_BYTES, bodyBytes));
    }

    /** Returns a buffer, which the caller owns, that can be written to {@code disk}. */
    ByteBuf encode(Disk disk) {
        byte[] body = RecordCodec.encodeToArray(Manifest.class, this);
        int length = (HEADER_BYTES + body.length + disk.getBlockBytes() - 1) & -disk.getBlockBytes();
        ByteBuf output = disk.allocateBuffer(length)
                .writeInt(0)
                .writeInt(body.length)
                .writeInt(BatchFormat.FORMAT_VERSION)
                .writeBytes(body);
        output.setInt(0, Checksums.computeChecksum(output, 4, output.writerIndex() - 4));
        return output.writeZero(length - output.writerIndex());
    }
}
