package io.tierstream.journal;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.message.JournalMessage.Entries;
import io.tierstream.protocol.message.JournalMessage.EntryInfo;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/** CRC32C over buffers, without copying them or moving their indexes. */
public final class Checksums {
    private Checksums() {}

    public static int computeChecksum(ByteBuf buffer, int index, int length) {
        var checksum = new CRC32C();
        for (ByteBuffer part : buffer.nioBuffers(index, length)) {
            checksum.update(part);
        }
        return (int) checksum.getValue();
    }

    public static int computeChecksum(ByteBuf buffer) {
        return computeChecksum(buffer, buffer.readerIndex(), buffer.readableBytes());
    }

    /** Returns how many of the leading entries in {@code content} have the lengths and checksums of {@code infos}. */
    public static int countIntactEntries(List<EntryInfo> infos, ByteBuf content) {
        int position = content.readerIndex();
        for (int count = 0; count < infos.size(); count++) {
            EntryInfo info = infos.get(count);
            if (info.length() < 0
                    || info.length() > content.writerIndex() - position
                    || computeChecksum(content, position, info.length()) != info.checksum()) {
                return count;
            }
            position += info.length();
        }
        return infos.size();
    }

    /** Returns whether there is at least one entry, and all are intact. */
    public static boolean isIntact(Entries entries) {
        return !entries.infos().isEmpty()
                && countIntactEntries(entries.infos(), entries.content())
                        == entries.infos().size();
    }
}
