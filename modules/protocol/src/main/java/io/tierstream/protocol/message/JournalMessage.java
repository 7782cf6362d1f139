package io.tierstream.protocol.message;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.TypeId;

/** The protocol between the owner of a container log and a journal replica. */
public sealed interface JournalMessage extends Message {
    /** One entry of an extent. */
    @TypeId(40)
    record AppendEntry(int containerId, long ownerEpoch, long extentId, long index, int checksum, ByteBuf entry)
            implements JournalMessage {
        @Override
        public void release() {
            entry.release();
        }
    }
}
