package io.tierstream.protocol.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * One event value that its writer has compressed by itself, with a dictionary. It stays in this form through the journal and
 * to tail readers. Accessors take the absolute index of the value. Thread-safe.
 *
 * <pre>
 * 0 u8  slot          names the dictionary within a log entry or a reader's connection; 0 in an append request
 * 1 u16 plainLength
 * 3 u16 frameLength
 * 5 a zstd frame without magic number, dictionary id and content size
 *   zeros, until the value has plainLength / {@link CompressedPayload#MAX_RATIO} bytes
 * </pre>
 */
public final class PackedValue {
    /** Shorter values cost fewer cycles and bytes when a whole log entry is compressed. */
    public static final int MIN_PLAIN_BYTES = 200;

    /** Longer values gain nothing from a dictionary. */
    public static final int MAX_PLAIN_BYTES = 16 << 10;

    public static final int MAX_DICTIONARY_BYTES = 4 << 10;
    public static final int SLOT_COUNT = 64;

    /** A value that shrinks less is sent as it is. */
    public static final double MAX_USEFUL_FRACTION = 0.6;

    static final int LEVEL = 1;

    /** Shorter matches are chance repeats of digits, which cost time and save nothing. */
    private static final int MIN_MATCH_BYTES = 6;

    private static final int HEADER_BYTES = 5;
    private static final int MAX_FRAME_BYTES = (int) Zstd.compressBound(MAX_PLAIN_BYTES);
    private static final ContextPool<Compressor> COMPRESSORS = new ContextPool<>(Compressor::new);
    private static final ContextPool<Decompressor> DECOMPRESSORS = new ContextPool<>(Decompressor::new);

    private static final class Compressor {
        final byte[] frame = new byte[MAX_FRAME_BYTES];
        final DictionaryCache<ZstdCompressCtx> contexts = new DictionaryCache<>(
                () -> new ZstdCompressCtx()
                        .setLevel(LEVEL)
                        .setMinMatch(MIN_MATCH_BYTES)
                        .setMagicless(true)
                        .setDictID(false)
                        .setContentSize(false),
                ZstdCompressCtx::loadDict,
                ZstdCompressCtx::close);
    }

    /** Decompresses values, until it is closed. Not thread-safe. */
    public static final class Decompressor implements AutoCloseable {
        private final byte[] frame = new byte[MAX_FRAME_BYTES];
        private final byte[] plainValue = new byte[MAX_PLAIN_BYTES];
        private final DictionaryCache<ZstdDecompressCtx> contexts = new DictionaryCache<>(
                () -> new ZstdDecompressCtx().setMagicless(true),
                ZstdDecompressCtx::loadDict,
                ZstdDecompressCtx::close);

        private Decompressor() {}

        /** Returns the plain value, or throws as {@link #writeValue} does. */
        public byte[] copyValue(Bytes dictionary, ByteBuf buffer, int index) {
            return Arrays.copyOf(plainValue, decompressFrame(dictionary, buffer, index));
        }

        /**
         * Appends the plain form of a value that has passed {@link #validate} to {@code output}.
         *
         * @throws TierstreamException when the frame or the dictionary is malformed
         */
        public void writeValue(Bytes dictionary, ByteBuf buffer, int index, ByteBuf output) {
            output.writeBytes(plainValue, 0, decompressFrame(dictionary, buffer, index));
        }

        @Override
        public void close() {
            DECOMPRESSORS.releaseContext(this);
        }

        private int decompressFrame(Bytes dictionary, ByteBuf buffer, int index) {
            int plainLength = getPlainLength(buffer, index);
            int frameLength = getFrameLength(buffer, index);
            buffer.getBytes(index + HEADER_BYTES, frame, 0, frameLength);
            int actualLength;
            try {
                // zstd copies in wide steps only where the output has space to spare.
                actualLength = contexts.getContext(dictionary)
                        .decompressByteArray(plainValue, 0, plainValue.length, frame, 0, frameLength);
            } catch (ZstdException exception) {
                throw new TierstreamException(
                        ErrorCode.INVALID_ARGUMENT,
                        "packed value with plainLength=%d has an invalid zstd frame or dictionary: %s"
                                .formatted(plainLength, exception.getMessage()),
                        exception);
            }
            CompressedPayload.checkRange("decompressed length", actualLength, plainLength, plainLength);
            return plainLength;
        }
    }

    private PackedValue() {}

    public static boolean isPackable(int plainLength) {
        return plainLength >= MIN_PLAIN_BYTES && plainLength <= MAX_PLAIN_BYTES;
    }

    /** Returns the packed form of a {@linkplain #isPackable packable} value, whether or not it is shorter. */
    public static byte[] packValue(Bytes dictionary, byte[] value) {
        Compressor compressor = COMPRESSORS.acquireContext();
        try {

            int frameLength = compressor
                    .contexts
                    .getContext(dictionary)
                    .compressByteArray(compressor.frame, 0, MAX_FRAME_BYTES, value, 0, value.length);
            return ByteBuffer.allocate(Math.max(HEADER_BYTES + frameLength, value.length / CompressedPayload.MAX_RATIO))
                    .put((byte) 0)
                    .putShort((short) value.length)
                    .putShort((short) frameLength)
                    .put(compressor.frame, 0, frameLength)
                    .array();
        } finally {
            COMPRESSORS.releaseContext(compressor);
        }
    }

    public static Decompressor openDecompressor() {
        return DECOMPRESSORS.acquireContext();
    }

    /** Checks the header of an untrusted value of {@code length} bytes and returns its plain length, or throws. */
    public static int validate(ByteBuf buffer, int index, int length) {
        CompressedPayload.checkRange("length", length, HEADER_BYTES + 1, MAX_FRAME_BYTES);
        int plainLength = getPlainLength(buffer, index);
        CompressedPayload.checkRange(
                "plainLength",
                plainLength,
                length + 1,
                Math.min(MAX_PLAIN_BYTES, (length + 1) * CompressedPayload.MAX_RATIO - 1));
        CompressedPayload.checkRange("frameLength", getFrameLength(buffer, index), 1, length - HEADER_BYTES);
        return plainLength;
    }

    public static int getSlot(ByteBuf buffer, int index) {
        return Fields.getUnsignedByte(buffer, index);
    }

    public static void setSlot(ByteBuf buffer, int index, int slot) {
        buffer.setByte(index, slot);
    }

    public static int getPlainLength(ByteBuf buffer, int index) {
        return Fields.getUnsignedShort(buffer, index + 1);
    }

    private static int getFrameLength(ByteBuf buffer, int index) {
        return Fields.getUnsignedShort(buffer, index + 3);
    }
}
