package io.tierstream.journal.replica;

import io.tierstream.protocol.message.JournalMessage.EntryInfo;
import io.tierstream.protocolserver.runtime.Disk.Span;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where an entry is on disk: its last fragment, linked to the earlier ones.
 *
 * @param checksum the CRC32C of the whole entry
 */
record StoredEntry(
        String fileName,
        int position,
        int length,
        int checksum,
        @Nullable StoredEntry previous) {
    int getEntryLength() {
        return previous == null ? length : previous.getEntryLength() + length;
    }

    EntryInfo getInfo() {
        return new EntryInfo(getEntryLength(), checksum);
    }

    void addSpansTo(List<Span> spans) {
        if (previous != null) {
            previous.addSpansTo(spans);
        }
        spans.add(new Span(fileName, position, length));
    }
}
