package io.tierstream.controller.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.util.List;

/** The stored form of log entries and snapshots: one format version byte, then a {@link RecordCodec} value. */
public final class MetadataFormat {
    private static final int VERSION = 1;

    /**
     * One entry of the consensus log.
     *
     * @param entryId a random value by which the proposer recognizes the entry
     * @param commands encoded {@link Command} values, which are applied in order
     */
    public record Entry(long entryId, List<Bytes> commands) {}

    private MetadataFormat() {}

    public static <T> byte[] encode(Class<T> type, T value) {
        ByteBuf output = Unpooled.buffer().writeByte(VERSION);
        RecordCodec.encode(type, value, output);
        return ByteBufUtil.getBytes(output);
    }

    public static <T> T decode(Class<T> type, byte[] bytes) {
        ByteBuf input = Unpooled.wrappedBuffer(bytes);
        int version = input.readUnsignedByte();
        if (version != VERSION) {
            throw new TierstreamException(
                    ErrorCode.DATA_CORRUPT,
                    "controller metadata has formatVersion=%d; this release reads only %d".formatted(version, VERSION));
        }
        return RecordCodec.decode(type, input);
    }
}
