package io.tierstream.protocol.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.template.TemplateDecoder;
import io.tierstream.protocol.template.TemplateEncoder;
import io.tierstream.protocol.template.Templates;
import io.tierstream.protocol.template.Trace;
import java.util.Arrays;
import java.util.Optional;

/**
 * One event value that its writer has compressed by itself, with a dictionary. It stays in this form through the journal and
 * to tail readers. Accessors take the absolute index of the value. Thread-safe.
 *
 * <p>A dictionary is either {@link Templates} or one of zstd's. A value that no template matches is a zstd frame too, for which
 * the bytes of the templates are the dictionary.
 *
 * <p>Only the header is validated, so a frame that does not decode to plainLength bytes has a defined value too: the frame itself,
 * followed by zeros. Its writer could have sent those bytes directly.
 *
 * <pre>
 * 0 u8  slot          names the dictionary within a log entry or a reader's connection; 0 in an append request
 * 1 u16 plainLength
 * 3 u16 frameLength   plus 0x8000 for a frame of {@link TemplateEncoder}
 * 5 that frame, or a zstd frame without magic number, dictionary id and content size
 *   zeros, until the value has plainLength / {@link CompressedPayload#MAX_RATIO} bytes
 * </pre>
 */
public final class PackedValue {
    /** Shorter values cost fewer cycles and bytes when a whole log entry is compressed. */
    public static final int MIN_PLAIN_BYTES = 200;

    /** Longer values gain nothing from a dictionary. */
    public static final int MAX_PLAIN_BYTES = 16 << 10;

    /** The decoders copy whole words, so they need this much space after a value. */
    public static final int OUTPUT_PADDING_BYTES = TemplateDecoder.PADDING_BYTES;

    /** A value can grow by this much when it is packed. */
    public static final int MAX_GROWTH_BYTES = 256;

    public static final int MAX_DICTIONARY_BYTES = 4 << 10;
    public static final int SLOT_COUNT = 64;

    /** A value that shrinks less is sent as it is. */
    public static final double MAX_USEFUL_FRACTION = 0.6;

    public static final int LEVEL = 1;

    /** Shorter matches are chance repeats of digits, which cost time and save nothing. */
    private static final int MIN_MATCH_BYTES = 6;

    public static final int HEADER_BYTES = 5;
    private static final int TEMPLATE_FLAG = 0x8000;
    private static final int MAX_FRAME_BYTES = (int) Zstd.compressBound(MAX_PLAIN_BYTES);
    private static final ContextPool<Compressor> COMPRESSORS = new ContextPool<>(Compressor::new);
    private static final ContextPool<Decompressor> DECOMPRESSORS = new ContextPool<>(Decompressor::new);

    private static final class Compressor {
        private final TemplateEncoder encoder = new TemplateEncoder(MAX_PLAIN_BYTES);
        private final DictionaryCache<Optional<Templates>> templatesCache = createTemplatesCache();
        private final DictionaryCache<ZstdCompressCtx> contexts = new DictionaryCache<>(
                () -> new ZstdCompressCtx()
                        .setLevel(LEVEL)
                        .setMinMatch(MIN_MATCH_BYTES)
                        .setMagicless(true)
                        .setDictID(false)
                        .setContentSize(false),
                ZstdCompressCtx::loadDict,
                ZstdCompressCtx::close);

        int packValue(Bytes dictionary, byte[] value, byte[] output, int index) {
            int frameIndex = index + HEADER_BYTES;
            Optional<Templates> templates = templatesCache.getContext(dictionary);
            int frameLength = templates.isEmpty()
                    ? -1
                    : encoder.encodeValue(
                            templates.get(), value, output, frameIndex, (int) (value.length * MAX_USEFUL_FRACTION));
            int flag = frameLength < 0 ? 0 : TEMPLATE_FLAG;
            if (frameLength < 0) {
                frameLength = contexts.getContext(dictionary)
                        .compressByteArray(output, frameIndex, output.length - frameIndex, value, 0, value.length);
            }
            output[index] = 0;
            setShort(output, index + 1, value.length);
            setShort(output, index + 3, flag | frameLength);
            int length = Math.max(HEADER_BYTES + frameLength, value.length / CompressedPayload.MAX_RATIO);
            Arrays.fill(output, frameIndex + frameLength, index + length, (byte) 0);
            return length;
        }

        private static void setShort(byte[] output, int index, int number) {
            output[index] = (byte) (number >>> Byte.SIZE);
            output[index + 1] = (byte) number;
        }
    }

    /** Decompresses values that have passed {@link #validate}, until it is closed. Not thread-safe. */
    public static final class Decompressor implements AutoCloseable {
        private final byte[] packedValue = new byte[HEADER_BYTES + MAX_FRAME_BYTES + TemplateDecoder.PADDING_BYTES];
        private final byte[] plainValue = new byte[MAX_PLAIN_BYTES + OUTPUT_PADDING_BYTES];
        private final TemplateDecoder decoder = new TemplateDecoder(MAX_FRAME_BYTES);
        private final DictionaryCache<Optional<Templates>> templatesCache = createTemplatesCache();
        private final DictionaryCache<ZstdDecompressCtx> contexts = new DictionaryCache<>(
                () -> new ZstdDecompressCtx().setMagicless(true),
                ZstdDecompressCtx::loadDict,
                ZstdDecompressCtx::close);

        private Decompressor() {}

        /** Returns the plain value. */
        public byte[] copyValue(Bytes dictionary, ByteBuf buffer, int index) {
            return Arrays.copyOf(plainValue, decodeValue(dictionary, buffer, index, plainValue, 0));
        }

        /** Appends the plain value to {@code output}. */
        public void writeValue(Bytes dictionary, ByteBuf buffer, int index, ByteBuf output) {
            output.writeBytes(plainValue, 0, decodeValue(dictionary, buffer, index, plainValue, 0));
        }

        /**
         * Writes the plain value into {@code output}, and returns its length. The {@link #OUTPUT_PADDING_BYTES} after it must be
         * within the array, and may be overwritten.
         */
        public int decodeValue(Bytes dictionary, ByteBuf buffer, int index, byte[] output, int outputIndex) {
            buffer.getBytes(index, packedValue, 0, HEADER_BYTES + getFrameLength(buffer, index));
            return decodeValue(dictionary, packedValue, 0, output, outputIndex);
        }

        /** The same for a value in an array, which has as much padding. */
        public int decodeValue(Bytes dictionary, byte[] input, int index, byte[] output, int outputIndex) {
            int plainLength = getPlainLength(input, index);
            int frameIndex = index + HEADER_BYTES;
            int frameLength = getShort(input, index + 3) & ~TEMPLATE_FLAG;
            decoder.clearTrace();
            boolean decoded;
            if (frameLength != getShort(input, index + 3)) {
                Optional<Templates> templates = templatesCache.getContext(dictionary);
                decoded = templates.isPresent()
                        && decoder.decodeValue(
                                templates.get(), input, frameIndex, frameLength, output, outputIndex, plainLength);
            } else {
                decoded = decompressFrame(dictionary, input, frameIndex, frameLength, output, outputIndex, plainLength);
            }
            if (!decoded) {
                System.arraycopy(input, frameIndex, output, outputIndex, frameLength);
                Arrays.fill(output, outputIndex + frameLength, outputIndex + plainLength, (byte) 0);
            }
            return plainLength;
        }

        /** Returns the path of the last value through its templates. */
        public Trace getTrace() {
            return decoder.getTrace();
        }

        @Override
        public void close() {
            DECOMPRESSORS.releaseContext(this);
        }

        /** The capacity is the same for every caller, so that a malformed frame has the same result for each. */
        private boolean decompressFrame(
                Bytes dictionary,
                byte[] input,
                int frameIndex,
                int frameLength,
                byte[] output,
                int outputIndex,
                int plainLength) {
            int capacity = plainLength + OUTPUT_PADDING_BYTES;
            try {
                return contexts.getContext(dictionary)
                                .decompressByteArray(output, outputIndex, capacity, input, frameIndex, frameLength)
                        == plainLength;
            } catch (ZstdException exception) {
                return false;
            }
        }
    }

    private PackedValue() {}

    public static boolean isPackable(int plainLength) {
        return plainLength >= MIN_PLAIN_BYTES && plainLength <= MAX_PLAIN_BYTES;
    }

    /** Returns the packed form of a {@linkplain #isPackable packable} value, whether or not it is shorter. */
    public static byte[] packValue(Bytes dictionary, byte[] value) {
        byte[] output = new byte[value.length + MAX_GROWTH_BYTES];
        return Arrays.copyOf(output, packValue(dictionary, value, output, 0));
    }

    /**
     * Writes that form into {@code output}, and returns its length. Allocates nothing. It may overwrite anything from
     * {@code outputIndex} on, where the value and {@link #MAX_GROWTH_BYTES} must fit.
     */
    public static int packValue(Bytes dictionary, byte[] value, byte[] output, int outputIndex) {
        Compressor compressor = COMPRESSORS.acquireContext();
        try {
            return compressor.packValue(dictionary, value, output, outputIndex);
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

    public static int getSlot(byte[] array, int index) {
        return array[index] & 0xff;
    }

    public static void setSlot(ByteBuf buffer, int index, int slot) {
        buffer.setByte(index, slot);
    }

    public static int getPlainLength(ByteBuf buffer, int index) {
        return Fields.getUnsignedShort(buffer, index + 1);
    }

    public static int getPlainLength(byte[] array, int index) {
        return getShort(array, index + 1);
    }

    private static int getShort(byte[] array, int index) {
        return (array[index] & 0xff) << Byte.SIZE | (array[index + 1] & 0xff);
    }

    public static int getFrameLength(ByteBuf buffer, int index) {
        return Fields.getUnsignedShort(buffer, index + 3) & ~TEMPLATE_FLAG;
    }

    public static boolean isTemplateFrame(ByteBuf buffer, int index) {
        return (Fields.getUnsignedShort(buffer, index + 3) & TEMPLATE_FLAG) != 0;
    }

    private static DictionaryCache<Optional<Templates>> createTemplatesCache() {
        return new DictionaryCache<>(PackedValue::findTemplates, templates -> {});
    }

    /** Returns nothing for a dictionary of zstd, or for malformed templates. */
    public static Optional<Templates> findTemplates(Bytes dictionary) {
        try {
            return Templates.isTemplates(dictionary) ? Optional.of(Templates.parse(dictionary)) : Optional.empty();
        } catch (TierstreamException exception) {
            return Optional.empty();
        }
    }
}
