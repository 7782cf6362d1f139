package io.tierstream.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.schema.Since;
import io.tierstream.protocol.schema.TypeId;
import org.jspecify.annotations.Nullable;

/**
 * The binary encoding of messages, log records and snapshots, derived from their record declarations. Thread-safe.
 *
 * <p>A record is its components in declaration order. Integers are zigzag varints and an enum constant is its {@link TypeId}. Strings, byte
 * strings and lists are a length and their content. A {@code @Nullable} component has a presence byte. A value of a
 * sealed interface starts with its {@link TypeId}. A value may contain one {@link ByteBuf}, the payload: only its length
 * is encoded in place, and its bytes follow the whole value, so that they are never copied.
 *
 * <p>A record gains a component through {@link Since}. The first record with such a component in the value's version is preceded by the bytes
 * {@code 80 00}, which are no canonical varint or boolean, and by the format version of the whole value. A value without that
 * marker has version 1.
 *
 * <p>A value is written in the earliest version that holds it, from {@link #MIN_VERSION} on. So the previous release reads
 * everything that uses no new feature, and only the use of a feature needs to wait for the cluster's feature level.
 */
public final class RecordCodec {
    /** The latest version of the stored formats and of the protocol. This release reads the stored data of all earlier ones. */
    public static final int FORMAT_VERSION = 5;

    /** The earliest version that this release writes, and with whose nodes and clients it works. At least {@code FORMAT_VERSION - 1}. */
    public static final int MIN_VERSION = 4;

    static final short VERSION_MARKER = (short) 0x8000;

    private RecordCodec() {}

    /**
     * Appends {@code value} to {@code output}, without the bytes of its payload.
     *
     * @return the payload that must follow those bytes, with its reference count unchanged, or null
     */
    public static <T> @Nullable ByteBuf encode(Class<T> type, T value, ByteBuf output) {
        return encode(type, value, output, FORMAT_VERSION);
    }

    /** Like {@link #encode(Class, Object, ByteBuf)}, but omits or replaces what {@link Since} allows for {@code peerVersion}. */
    public static <T> @Nullable ByteBuf encode(Class<T> type, T value, ByteBuf output, int peerVersion) {
        return writeValue(type, value, output, false, MIN_VERSION, peerVersion).getPayload();
    }

    /** Returns the version in which {@code value} is stored. */
    public static <T> int computeVersion(Class<T> type, T value) {
        return writeValue(type, value, Unpooled.buffer(), true, MIN_VERSION, FORMAT_VERSION)
                .getVersion();
    }

    /** Starts again at a later version whenever {@code value} needs one. */
    static <T> Encoder writeValue(
            Class<T> type, T value, ByteBuf output, boolean skipsArrays, int minVersion, int peerVersion) {
        int startIndex = output.writerIndex();
        int version = minVersion;
        while (true) {
            var encoder = new Encoder(output, skipsArrays, version, peerVersion);
            ValueCodecs.getCodec(type).write(encoder, value);
            if (encoder.getRequiredVersion() == version) {
                return encoder;
            }
            version = encoder.getRequiredVersion();
            output.writerIndex(startIndex);
        }
    }

    /** Returns the length of the encoding of {@code value} and its payload, without copying its arrays. Overwrites {@code scratch}. */
    public static <T> int computeLength(Class<T> type, T value, ByteBuf scratch) {
        Encoder encoder = writeValue(type, value, scratch.clear(), true, MIN_VERSION, FORMAT_VERSION);
        ByteBuf payload = encoder.getPayload();
        return scratch.readableBytes() + encoder.getSkippedBytes() + (payload == null ? 0 : payload.readableBytes());
    }

    /** Encodes {@code value}, followed by a copy of its payload if it has one. */
    public static <T> byte[] encodeToArray(Class<T> type, T value) {
        ByteBuf output = Unpooled.buffer();
        ByteBuf payload = encode(type, value, output);
        if (payload != null) {
            output.writeBytes(payload, payload.readerIndex(), payload.readableBytes());
        }
        return ByteBufUtil.getBytes(output);
    }

    /**
     * Decodes all readable bytes of {@code input}. A payload is a slice of {@code input} with a reference of its own.
     *
     * @throws TierstreamException when the input is malformed; no reference is then retained
     */
    public static <T> T decode(Class<T> type, ByteBuf input) {
        return decode(type, input, Integer.MAX_VALUE);
    }

    /** Like {@link #decode(Class, ByteBuf)}, but refuses a value whose lists together exceed {@code maxListElements}. */
    public static <T> T decode(Class<T> type, ByteBuf input, int maxListElements) {
        var decoder = new Decoder(input, maxListElements);
        try {
            T value = type.cast(ValueCodecs.getCodec(type).read(decoder));
            decoder.finish();
            return value;
        } catch (IndexOutOfBoundsException | IllegalArgumentException exception) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "malformed %s: %s".formatted(type.getSimpleName(), exception.getMessage()),
                    exception);
        }
    }

    public static <T> T decode(Class<T> type, byte[] input) {
        return decode(type, Unpooled.wrappedBuffer(input));
    }
}
