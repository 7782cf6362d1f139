package io.tierstream.protocol.netty;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Service;
import org.jspecify.annotations.Nullable;

/**
 * The first bytes that the connecting side sends. Frames follow without waiting for an answer.
 *
 * <pre>
 * 0 i32 magic            "TSTM"
 * 4 u8  maxVersion       the newest protocol version that the sender supports
 * 5 u8  minVersion       the oldest one
 * 6 u16 serviceKind      the ordinal of {@link Service.Kind}
 * 8 i32 serviceId
 * </pre>
 *
 * <p>The connection's version is the newest one that both sides support. The sender assumes {@code minVersion}, so it needs no
 * round trip, and the node names a later one in its first frame. Without a common version, the node answers
 * {@code UNSUPPORTED_VERSION} with its own range.
 */
record Preamble(int maxVersion, int minVersion, Service service) {
    static final int BYTES = 12;
    static final int MAGIC = 0x5453544d;

    int getAgreedVersion() {
        return Math.min(maxVersion, RecordCodec.FORMAT_VERSION);
    }

    static void write(ByteBuf output, Service service) {
        output.writeInt(MAGIC).writeByte(RecordCodec.FORMAT_VERSION).writeByte(RecordCodec.MIN_VERSION);
        output.writeShort(service.kind().ordinal()).writeInt(service.id());
    }

    /**
     * Consumes a preamble, or returns null and consumes nothing when more input is needed.
     *
     * @throws TierstreamException when the magic, version or service kind is not supported
     */
    static @Nullable Preamble read(ByteBuf input) {
        if (input.readableBytes() >= Integer.BYTES && input.getInt(input.readerIndex()) != MAGIC) {
            throw createRefusal("magic=0x%08x is not 0x%08x: this port serves only the tierstream protocol"
                    .formatted(input.getInt(input.readerIndex()), MAGIC));
        }
        if (input.readableBytes() < BYTES) {
            return null;
        }
        int maxVersion = input.skipBytes(Integer.BYTES).readUnsignedByte();
        int minVersion = input.readUnsignedByte();
        if (Math.max(minVersion, RecordCodec.MIN_VERSION) > Math.min(maxVersion, RecordCodec.FORMAT_VERSION)) {
            throw new TierstreamException(
                    ErrorCode.UNSUPPORTED_VERSION,
                    "protocolVersion=%d to %d is not supported: this node supports version %d to %d"
                            .formatted(minVersion, maxVersion, RecordCodec.MIN_VERSION, RecordCodec.FORMAT_VERSION));
        }
        Service.Kind[] kinds = Service.Kind.values();
        int kindIndex = input.readUnsignedShort();
        if (kindIndex >= kinds.length) {
            throw createRefusal("serviceKind=%d is outside the range [0, %d]".formatted(kindIndex, kinds.length - 1));
        }
        return new Preamble(maxVersion, minVersion, new Service(kinds[kindIndex], input.readInt()));
    }

    private static TierstreamException createRefusal(String message) {
        return new TierstreamException(ErrorCode.INVALID_ARGUMENT, message);
    }
}
