package io.tierstream.store.log;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The most recent consecutive entries of a container's log. It serves tail reads and tiering without disk reads. */
public final class EntryCache {
    private final Long2ObjectMap<ByteBuf> entries = new Long2ObjectOpenHashMap<>();
    private long firstIndex;
    private long byteCount;

    /** Returns an entry, or null. The cache keeps its reference, which is valid until the next eviction. */
    public @Nullable ByteBuf findEntry(long index) {
        return entries.get(index);
    }

    /** Evicts the oldest entries below {@code endIndex} until at most {@code maxBytes} remain. */
    public void evictEntries(long endIndex, long maxBytes) {
        while (byteCount > maxBytes && firstIndex < endIndex) {
            ByteBuf entry = entries.remove(firstIndex++);
            byteCount -= LogEntry.getCostBytes(entry);
            entry.release();
        }
    }

    /** Takes ownership of the entry that follows the last one added. */
    void addEntry(long index, ByteBuf entry) {
        if (entries.isEmpty()) {
            firstIndex = index;
        }
        entries.put(index, entry);
        byteCount += LogEntry.getCostBytes(entry);
    }
}
