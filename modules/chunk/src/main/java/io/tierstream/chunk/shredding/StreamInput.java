package io.tierstream.chunk.shredding;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.Varints;
import io.tierstream.protocol.model.Limits;

/** Reads what {@link StreamOutput} wrote. It owns native memory until it is closed. Not thread-safe. */
final class StreamInput implements AutoCloseable {
    /** What all streams together may expand to. A field of two bytes with its constant can take a few entries. */
    private static final int MAX_TOTAL_BYTES = 4 * Limits.MAX_FRAME_BYTES;

    private final ZstdDecompressCtx context = new ZstdDecompressCtx();
    private final ByteBuf section;
    private ByteBuf directory = Unpooled.EMPTY_BUFFER;
    private int remainingBytes = MAX_TOTAL_BYTES;

    /** Advances the reader index of {@code section}. */
    StreamInput(ByteBuf section) {
        this.section = section;
    }

    /** Precedes all other reads. */
    void readDirectory() {
        int length = reserveBytes(Varints.readSigned(section));
        directory = Unpooled.wrappedBuffer(decompressFrame(Math.toIntExact(Varints.readSigned(section)), length));
    }

    long readNumber() {
        return Varints.readSigned(directory);
    }

    byte[] readStream() {
        int length = reserveBytes(readNumber());
        int storedLength = Math.toIntExact(readNumber());
        return storedLength == 0 || storedLength == length
                ? ByteBufUtil.getBytes((storedLength == 0 ? directory : section).readSlice(length))
                : decompressFrame(storedLength, length);
    }

    @Override
    public void close() {
        context.close();
    }

    private byte[] decompressFrame(int storedLength, int length) {
        byte[] stream = context.decompress(ByteBufUtil.getBytes(section.readSlice(storedLength)), length);
        if (stream.length != length) {
            throw new IllegalArgumentException("stream has length=%d, expected %d".formatted(stream.length, length));
        }
        return stream;
    }

    private int reserveBytes(long length) {
        if (length < 0 || length > remainingBytes) {
            throw new IllegalArgumentException(
                    "stream length=%d is outside the range [0, %d]".formatted(length, remainingBytes));
        }
        remainingBytes -= (int) length;
        return (int) length;
    }
}
