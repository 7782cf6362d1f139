package io.tierstream.store.log;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocolserver.log.ContainerLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads entries from the journal, and decompresses them. Confined to the container's loop. */
public final class EntryLoader {
    private final ContainerLog log;

    /** The stored bytes per uncompressed byte of the previous read, which sizes the next one. */
    private double storedFraction = 1;

    public EntryLoader(ContainerLog log) {
        this.log = log;
    }

    /** Does what {@link ContainerLog#read} does, with {@code maxBytes} applied to the uncompressed entries. */
    public void readEntries(long firstIndex, long endIndex, int maxBytes, Consumer<List<ByteBuf>> consumer) {
        int maxStoredBytes = (int) Math.ceil(maxBytes * storedFraction);
        log.read(firstIndex, endIndex, maxStoredBytes, stored -> consumer.accept(decompressEntries(stored, maxBytes)));
    }

    private List<ByteBuf> decompressEntries(List<ByteBuf> storedEntries, int maxBytes) {
        List<ByteBuf> entries = new ArrayList<>(storedEntries.size());
        long storedBytes = 0;
        long uncompressedBytes = 0;
        for (ByteBuf stored : storedEntries) {
            if (uncompressedBytes <= maxBytes) {
                entries.add(LogEntry.retainUncompressed(stored));
                storedBytes += stored.readableBytes();
                uncompressedBytes += entries.getLast().readableBytes();
                storedFraction = (double) storedBytes / uncompressedBytes;
            }
            stored.release();
        }
        return entries;
    }
}
