package io.tierstream.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;

/** A stored format of one version byte and a {@link RecordCodec} value. */
public record VersionedCodec(int version) {
    public <T> byte[] encode(Class<T> type, T value) {
        ByteBuf output = Unpooled.buffer().writeByte(version);
        RecordCodec.encode(type, value, output);
        return ByteBufUtil.getBytes(output);
    }

    /** Throws {@code DATA_CORRUPT} for another version. {@code description} names the value in that error. */
    public <T> T decode(Class<T> type, byte[] bytes, String description) {
        ByteBuf input = Unpooled.wrappedBuffer(bytes);
        int storedVersion = input.isReadable() ? input.readUnsignedByte() : 0;
        if (storedVersion != version) {
            throw new TierstreamException(
                    ErrorCode.DATA_CORRUPT,
                    "%s has formatVersion=%d, expected %d".formatted(description, storedVersion, version));
        }
        return RecordCodec.decode(type, input);
    }
}
