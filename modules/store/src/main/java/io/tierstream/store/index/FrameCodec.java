package io.tierstream.store.index;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.nio.ByteBuffer;

/**
 * The stored form of an index page, a manifest or a lineage mark. A pack is a sequence of frames.
 *
 * <pre>
 *  0 u8  format version
 *  1 i32 length         of the compressed value
 *  5 i32 checksum       CRC32C of the compressed value
 *  9 the value in the encoding of {@link RecordCodec}, as one zstd frame
 * </pre>
 */
public final class FrameCodec {
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 9;
    private static final int COMPRESSION_LEVEL = 1;
    private static final int MAX_CONTENT_BYTES = 1 << 30;

    private FrameCodec() {}

    public static <T> byte[] encodeFrame(Class<T> type, T value) {
        byte[] compressed = Zstd.compress(RecordCodec.encodeToArray(type, value), COMPRESSION_LEVEL);
        return ByteBuffer.allocate(HEADER_BYTES + compressed.length)
                .put((byte) FORMAT_VERSION)
                .putInt(compressed.length)
                .putInt(Checksums.computeChecksum(compressed))
                .put(compressed)
                .array();
    }

    /**
     * Reads one frame from {@code input}.
     *
     * @param description names the frame in an error
     * @throws TierstreamException with {@link ErrorCode#DATA_CORRUPT}
     */
    public static <T> T decodeFrame(Class<T> type, ByteBuf input, String description) {
        if (input.readableBytes() < HEADER_BYTES) {
            throw createCorruptionError(
                    description, "length=%d, expected at least %d".formatted(input.readableBytes(), HEADER_BYTES));
        }
        int version = input.readUnsignedByte();
        int length = input.readInt();
        int expectedChecksum = input.readInt();
        if (version != FORMAT_VERSION) {
            throw createCorruptionError(
                    description, "format version=%d, expected %d".formatted(version, FORMAT_VERSION));
        }
        if (length <= 0 || length > input.readableBytes()) {
            throw createCorruptionError(
                    description, "length=%d is outside the range [1, %d]".formatted(length, input.readableBytes()));
        }
        byte[] compressed = new byte[length];
        input.readBytes(compressed);
        int checksum = Checksums.computeChecksum(compressed);
        if (checksum != expectedChecksum) {
            throw createCorruptionError(
                    description, "checksum=%08x, expected %08x".formatted(checksum, expectedChecksum));
        }
        long contentLength = Zstd.getFrameContentSize(compressed);
        if (contentLength <= 0 || contentLength > MAX_CONTENT_BYTES) {
            throw createCorruptionError(
                    description,
                    "decompressed length=%d is outside the range [1, %d]".formatted(contentLength, MAX_CONTENT_BYTES));
        }
        try {
            return RecordCodec.decode(type, Zstd.decompress(compressed, (int) contentLength));
        } catch (ZstdException | TierstreamException exception) {
            throw createCorruptionError(description, String.valueOf(exception.getMessage()));
        }
    }

    static TierstreamException createCorruptionError(String description, String detail) {
        return new TierstreamException(ErrorCode.DATA_CORRUPT, description + " is corrupt: " + detail);
    }
}
