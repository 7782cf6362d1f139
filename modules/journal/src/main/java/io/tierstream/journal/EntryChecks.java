package io.tierstream.journal;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.message.JournalMessage.Entries;
import io.tierstream.protocol.message.JournalMessage.EntryInfo;
import java.util.List;

/** Verifies entries against their lengths and checksums. */
public final class EntryChecks {
    private EntryChecks() {}

    /** Returns how many of the leading entries in {@code content} have the lengths and checksums of {@code infos}. */
    public static int countIntactEntries(List<EntryInfo> infos, ByteBuf content) {
        int position = content.readerIndex();
        for (int count = 0; count < infos.size(); count++) {
            EntryInfo info = infos.get(count);
            if (info.length() < 0
                    || info.length() > content.writerIndex() - position
                    || Checksums.computeChecksum(content, position, info.length()) != info.checksum()) {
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
