package io.tierstream.chunk.shredding;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.Varints;
import java.util.function.UnaryOperator;

/**
 * Collects byte streams and the numbers between them. A long stream is compressed by itself, since its bytes have a distribution of
 * their own. The short ones share a frame with the numbers. Lengths are varints. Not thread-safe.
 *
 * <pre>
 * length, storedLength, a zstd frame   the directory: numbers, and for each stream its length and storedLength,
 *                                      followed by its bytes if that is 0
 * the other streams                    each a zstd frame, or its bytes if both lengths are equal
 * </pre>
 */
final class StreamOutput {
    private static final int MIN_SEPARATE_BYTES = 192;

    private final UnaryOperator<ByteBuf> compressor;
    private final ByteBuf directory = Unpooled.buffer();
    private final ByteBuf streams = Unpooled.buffer();

    /** {@code compressor} returns a zstd frame that is valid until its next call. */
    StreamOutput(UnaryOperator<ByteBuf> compressor) {
        this.compressor = compressor;
    }

    void writeNumber(long number) {
        Varints.writeSigned(number, directory);
    }

    /** {@code stream} is a heap buffer that starts at index 0. */
    void writeStream(ByteBuf stream) {
        int length = stream.writerIndex();
        if (length < MIN_SEPARATE_BYTES) {
            writeNumber(length);
            writeNumber(0);
            directory.writeBytes(stream, 0, length);
        } else {
            ByteBuf frame = compressor.apply(stream);
            writeSeparateStream(length, frame.writerIndex() < length ? frame : stream);
        }
    }

    void writeIncompressibleStream(ByteBuf stream) {
        writeSeparateStream(stream.writerIndex(), stream);
    }

    /** Appends the section to {@code output}, and starts another. */
    void drainTo(ByteBuf output) {
        ByteBuf frame = compressor.apply(directory);
        Varints.writeSigned(directory.writerIndex(), output);
        Varints.writeSigned(frame.writerIndex(), output);
        output.writeBytes(frame, 0, frame.writerIndex()).writeBytes(streams);
        directory.clear();
        streams.clear();
    }

    private void writeSeparateStream(int length, ByteBuf stored) {
        writeNumber(length);
        writeNumber(stored.writerIndex());
        streams.writeBytes(stored, 0, stored.writerIndex());
    }
}
