package io.tierstream.kafka;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.TableMessage.TableEntry;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;

/** The values of the listener's table entries: a format version, and a record in {@link RecordCodec}'s encoding. */
final class TableCodec {
    private static final byte FORMAT_VERSION = 1;

    private TableCodec() {}

    static <T> TableEntry encode(String key, Class<T> type, T value) {
        ByteBuf output = Unpooled.buffer().writeByte(FORMAT_VERSION);
        RecordCodec.encode(type, value, output);
        return new TableEntry(key, Bytes.wrap(ByteBufUtil.getBytes(output)));
    }

    static <T> T decode(Class<T> type, TableEntry entry) {
        ByteBuf input = Unpooled.wrappedBuffer(requireNonNull(entry.value()).getArray());
        byte version = input.readByte();
        if (version != FORMAT_VERSION) {
            throw new TierstreamException(
                    ErrorCode.DATA_CORRUPT,
                    "table entry='%s' has version=%d, expected %d".formatted(entry.key(), version, FORMAT_VERSION));
        }
        return RecordCodec.decode(type, input);
    }
}
