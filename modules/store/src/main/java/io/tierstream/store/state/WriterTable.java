package io.tierstream.store.state;

import io.tierstream.protocol.model.WriterEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The writers of one segment, and the expiry horizon that stands for the entries that it has removed. The writers are
 * divided among {@linkplain WriterShard shards} by the hash of their id. Growth, expiry, checkpoints and handoffs all work
 * on one shard at a time, so none of their steps grows with the number of writers.
 *
 * <p>Expiry is not logged. A later owner may therefore have entries again that this one has removed, and then it has the
 * horizon from before their removal.
 */
public final class WriterTable {
    /** The end of the range of unsigned hashes. */
    public static final long END_HASH = 1L << Integer.SIZE;

    private final WriterRegistry registry;
    private final Segment segment;
    private WriterShard root;
    private int size;
    private int expiryHorizon;

    /** The entries of the writer ids whose unsigned hash is in a range that ends before {@code endHash}. */
    public record Page(List<WriterEntry> entries, long endHash) {}

    WriterTable(WriterRegistry registry, Segment segment) {
        this.registry = registry;
        this.segment = segment;
        this.root = new WriterShard(registry, this);
    }

    static long toMillis(long nanos) {
        return Math.floorDiv(nanos, 1_000_000);
    }

    Segment getSegment() {
        return segment;
    }

    int getSize() {
        return size;
    }

    void countSlots(int countChange) {
        size += countChange;
    }

    int getExpiryHorizon() {
        return expiryHorizon;
    }

    void raiseExpiryHorizon(int horizon) {
        expiryHorizon = Math.max(expiryHorizon, horizon);
        registry.raiseMaxStamp(horizon);
    }

    /** Returns the registry's cursor at the slot of the key's writer id, or null if there is none. */
    @Nullable
    SegmentWriter findWriter(WriterKey key) {
        int number = registry.findNumber(key);
        return number == 0 ? null : root.findShard(key.hash).findWriter(number);
    }

    /** Like {@link #findWriter}, but creates a missing slot. */
    SegmentWriter getWriter(WriterKey key) {
        SegmentWriter writer = findWriter(key);
        if (writer == null) {
            writer = root.findShard(key.hash).addWriter(registry.retainNumber(key), key.hash);
            writer.resetSession(key.getSession());
        }
        return writer;
    }

    void addEntries(List<WriterEntry> entries, long nowNanos) {
        for (List<WriterEntry> group : groupByWriterId(entries)) {
            addWriterEntries(getWriter(new WriterKey(group.getFirst().session())), group, nowNanos);
        }
    }

    /** Replaces all that is known of the writer ids of {@code entries}, in which those of one id are adjacent. */
    void replaceEntries(List<WriterEntry> entries, long nowNanos) {
        for (List<WriterEntry> group : groupByWriterId(entries)) {
            SegmentWriter writer = getWriter(new WriterKey(group.getFirst().session()));
            writer.resetSession(group.getFirst().session());
            addWriterEntries(writer, group, nowNanos);
        }
    }

    /** Removes the expired entries of the shard that has {@code hash}, and returns it. */
    WriterShard expireShard(long hash, long nowNanos) {
        WriterShard shard = root.findShard((int) hash);
        shard.expireEntries(nowNanos);
        return shard;
    }

    /** Returns about {@code maxBytes} of the unexpired entries from {@code firstHash} on. Another owner can continue. */
    Page collectPage(long firstHash, int maxBytes, long nowNanos) {
        List<WriterEntry> entries = new ArrayList<>();
        long byteCount = 0;
        long nextHash = firstHash;
        while (nextHash < END_HASH) {
            WriterShard shard = expireShard(nextHash, nowNanos);
            List<WriterEntry> shardEntries = shard.listEntries(nowNanos);
            shardEntries.sort(Comparator.comparingLong(WriterTable::computeHash));
            for (WriterEntry entry : shardEntries) {
                long hash = computeHash(entry);
                if (hash >= nextHash && byteCount >= maxBytes) {
                    return new Page(entries, hash);
                } else if (hash >= firstHash) {
                    entries.add(entry);
                    byteCount += entry.estimateBytes();
                    nextHash = hash + 1;
                }
            }
            nextHash = shard.getEndHash();
        }
        return new Page(entries, END_HASH);
    }

    void clear() {
        root.discardSlots();
        root = new WriterShard(registry, this);
        size = 0;
    }

    private void addWriterEntries(SegmentWriter writer, List<WriterEntry> entries, long nowNanos) {
        List<FrozenEntry> frozenEntries = new ArrayList<>(entries.size());
        entries.forEach(entry -> frozenEntries.add(FrozenEntry.of(entry, toMillis(nowNanos))));
        writer.addEntries(frozenEntries);
        for (WriterEntry entry : entries) {
            writer.inheritDigest(entry.digest());
            registry.raiseMaxStamp(entry.stamp());
        }
    }

    private static Collection<List<WriterEntry>> groupByWriterId(List<WriterEntry> entries) {
        Map<String, List<WriterEntry>> groups = new LinkedHashMap<>();
        for (WriterEntry entry : entries) {
            groups.computeIfAbsent(entry.session().writerId(), _ -> new ArrayList<>(1))
                    .add(entry);
        }
        return groups.values();
    }

    private static long computeHash(WriterEntry entry) {
        return Integer.toUnsignedLong(WriterIds.computeHash(entry.session().writerId()));
    }
}
