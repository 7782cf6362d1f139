package io.tierstream.store.state;

import static io.tierstream.store.state.WriterSlots.NO_SLOTS;
import static io.tierstream.store.state.WriterSlots.SLOT_BYTES;
import static io.tierstream.store.state.WriterSlots.WRITER_NUMBER;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.EventDigest;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.WriterEntry;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The writers of a {@link WriterTable} whose ids have a common hash prefix: an open-addressing table with one
 * {@linkplain WriterSlots slot} for each. A full shard passes its slots to two halves, and stays as their parent in a trie.
 */
final class WriterShard {
    private static final int MAX_SIZE = 512;

    /** Only ids with colliding hashes fill a shard at this depth, which then grows instead. */
    private static final int MAX_DEPTH = 20;

    /** The heap of an {@link Overflow}, and of each of its ranges apart from the bytes of the bounds. */
    private static final int OVERFLOW_OBJECT_BYTES = 128;

    /** The heap in which {@link PartitionOffsets} keeps the latest batches of a producer that has a slot. */
    private static final int PRODUCER_BATCHES_BYTES = 400;

    /** Expiry visits all slots, so entries may outlive their window by this fraction of it. */
    private static final int EXPIRY_PASSES_PER_WINDOW = 8;

    private final WriterRegistry registry;
    private final WriterTable table;
    private final long serialNumber;
    private final long firstHash;
    private final int depth;
    private @Nullable Halves halves;
    private byte[] slots = NO_SLOTS;
    private int capacity;
    private int size;
    private long expiryMillis = Long.MAX_VALUE;
    private boolean discarded;
    private @Nullable Int2ObjectOpenHashMap<Overflow> overflows;

    private record Halves(WriterShard lower, WriterShard upper) {}

    /**
     * What does not fit in a slot.
     *
     * @param longRange the range of the slot's own entry, if its bounds are too long
     * @param frozenEntries the writer's other entries
     * @param digest see {@link SegmentWriter#findDigest}
     */
    record Overflow(
            @Nullable KeyRange longRange,
            List<FrozenEntry> frozenEntries,
            @Nullable EventDigest digest) {
        static final Overflow NONE = new Overflow(null, List.of(), null);

        boolean isEmpty() {
            return longRange == null && frozenEntries.isEmpty() && digest == null;
        }

        long estimateBytes() {
            long byteCount = isEmpty() ? 0 : OVERFLOW_OBJECT_BYTES + estimateBytes(longRange);
            for (FrozenEntry entry : frozenEntries) {
                byteCount += OVERFLOW_OBJECT_BYTES + estimateBytes(entry.range());
            }
            return byteCount;
        }

        long estimateEncodedBytes(Bytes segmentStart) {
            long byteCount = longRange == null ? 0 : WriterEntryPacker.countSuffixBytes(segmentStart, longRange);
            for (FrozenEntry entry : frozenEntries) {
                byteCount += WriterEntryPacker.countSuffixBytes(segmentStart, entry.range());
            }
            if (!frozenEntries.isEmpty()) {
                byteCount += (long) frozenEntries.size()
                        * WriterEntryPacker.estimateEntryBytes(
                                frozenEntries.getFirst().session());
            }
            return byteCount + (digest == null ? 0 : (1L + frozenEntries.size()) * WriterEntryPacker.MAX_DIGEST_BYTES);
        }

        private static int estimateBytes(@Nullable KeyRange range) {
            return range == null
                    ? 0
                    : OVERFLOW_OBJECT_BYTES
                            + range.start().getLength()
                            + (range.end() == null ? 0 : range.end().getLength());
        }
    }

    WriterShard(WriterRegistry registry, WriterTable table) {
        this(registry, table, 0, 0);
    }

    private WriterShard(WriterRegistry registry, WriterTable table, long firstHash, int depth) {
        this.registry = registry;
        this.table = table;
        this.serialNumber = registry.takeSerialNumber();
        this.firstHash = firstHash;
        this.depth = depth;
    }

    WriterTable getTable() {
        return table;
    }

    long getSerialNumber() {
        return serialNumber;
    }

    long getEndHash() {
        return firstHash + (WriterTable.END_HASH >> depth);
    }

    int getSize() {
        return size;
    }

    /** Returns the leaf below this shard that is responsible for {@code hash}. */
    WriterShard findShard(int hash) {
        WriterShard shard = this;
        for (Halves next = halves; next != null; next = shard.halves) {
            shard = (hash << shard.depth) < 0 ? next.upper : next.lower;
        }
        return shard;
    }

    /** Returns the registry's cursor at the slot of {@code number}, or null if there is none. */
    @Nullable
    SegmentWriter findWriter(int number) {
        if (size == 0) {
            return null;
        }
        int slotIndex = findSlotIndex(number);
        return isFree(slots, slotIndex) ? null : moveCursor(slotIndex);
    }

    /** Adds a slot for a retained {@code number}, whose session the caller must reset. */
    SegmentWriter addWriter(int number, int hash) {
        if (size >= MAX_SIZE && depth < MAX_DEPTH) {
            splitShard();
            return findShard(hash).addWriter(number, hash);
        }
        int slotIndex = takeSlot(number);
        slots[slotIndex + WriterSlots.FLAGS] = 0;
        table.countSlots(1);
        registry.addBytes(getPartitionBytesPerSlot());
        return moveCursor(slotIndex);
    }

    /** Returns a new list, in which the entries of one writer id are adjacent. */
    List<WriterEntry> listEntries(long nowNanos) {
        List<WriterEntry> entries = new ArrayList<>(size);
        long nowMillis = WriterTable.toMillis(nowNanos);
        forEachSlot(slotIndex -> visitEntries(moveCursor(slotIndex), nowMillis, entries::add));
        return entries;
    }

    /** Adds the entries of {@link #listEntries} to {@code packer}. */
    void packEntries(WriterEntryPacker packer, long nowNanos) {
        long nowMillis = WriterTable.toMillis(nowNanos);
        forEachSlot(slotIndex -> {
            SegmentWriter writer = moveCursor(slotIndex);
            if (writer.hasOnlyInlineEntry()) {
                packer.addSlotEntry(writer, slots, slotIndex, nowMillis);
            } else {
                visitEntries(writer, nowMillis, packer::addEntry);
            }
        });
    }

    private static void visitEntries(SegmentWriter writer, long nowMillis, Consumer<WriterEntry> visitor) {
        writer.listEntries().forEach(entry -> visitor.accept(entry.toWriterEntry(nowMillis, writer.getDigest())));
    }

    long getExpiryMillis() {
        return expiryMillis;
    }

    boolean isExpiryDue(long nowNanos) {
        return expiryMillis < WriterTable.toMillis(nowNanos);
    }

    /** Ensures that the registry visits this shard once {@code timeMillis} has passed. */
    void scheduleExpiry(long timeMillis) {
        if (timeMillis < expiryMillis) {
            cancelExpiry();
            expiryMillis = timeMillis;
            registry.getExpiryQueue().add(this);
        }
    }

    /** Removes the entries that have been idle for their window, and the slots that are left without an entry. */
    void expireEntries(long nowNanos) {
        if (discarded) {
            releaseSlots();
            return;
        }
        long nowMillis = WriterTable.toMillis(nowNanos);
        long nextMillis = Long.MAX_VALUE;
        int initialSize = size;
        for (int slotIndex = 0; slotIndex < slots.length; slotIndex += SLOT_BYTES) {
            while (!isFree(slots, slotIndex)) {
                SegmentWriter writer = moveCursor(slotIndex);
                long writerMillis = writer.expireEntries(nowMillis);
                if (writerMillis != Long.MAX_VALUE) {
                    long intervalMillis = 1000L * writer.getWindowSeconds() / EXPIRY_PASSES_PER_WINDOW;
                    nextMillis = Math.min(nextMillis, Math.max(writerMillis, nowMillis + intervalMillis));
                    break;
                }
                releaseWriter(slotIndex);
                closeGap(slotIndex);
            }
        }
        cancelExpiry();
        scheduleExpiry(nextMillis);
        if (size < initialSize) {
            table.countSlots(size - initialSize);
            table.getSegment().getStoredStream().invalidateEncoding();
            if (size <= capacity / 4) {
                resizeTable(2 * size);
            }
        }
    }

    /** Releases the slots below a root that has left its table: now if it has no halves, and otherwise with the next expiry steps. */
    void discardSlots() {
        if (halves != null) {
            halves.lower.discardSlots();
            halves.upper.discardSlots();
        } else if (depth == 0) {
            releaseSlots();
        } else {
            discarded = true;
            scheduleExpiry(Long.MIN_VALUE);
        }
    }

    Overflow getOverflow(int writerNumber) {
        return overflows == null ? Overflow.NONE : overflows.getOrDefault(writerNumber, Overflow.NONE);
    }

    void setOverflow(int writerNumber, Overflow overflow) {
        Overflow previous = getOverflow(writerNumber);
        Bytes segmentStart = table.getSegment().getRange().start();
        registry.addBytes(overflow.estimateBytes() - previous.estimateBytes());
        registry.addEncodedGrowth(
                overflow.estimateEncodedBytes(segmentStart) - previous.estimateEncodedBytes(segmentStart));
        if (!overflow.isEmpty()) {
            overflows = Objects.requireNonNullElseGet(overflows, () -> new Int2ObjectOpenHashMap<>(2));
            overflows.put(writerNumber, overflow);
        } else if (overflows != null) {
            overflows.remove(writerNumber);
        }
    }

    private void cancelExpiry() {
        if (expiryMillis != Long.MAX_VALUE) {
            registry.getExpiryQueue().remove(this);
            expiryMillis = Long.MAX_VALUE;
        }
    }

    private SegmentWriter moveCursor(int slotIndex) {
        return registry.getCursor().moveTo(this, slots, slotIndex);
    }

    private void forEachSlot(IntConsumer action) {
        for (int slotIndex = 0; slotIndex < slots.length; slotIndex += SLOT_BYTES) {
            if (!isFree(slots, slotIndex)) {
                action.accept(slotIndex);
            }
        }
    }

    private void splitShard() {
        var lower = new WriterShard(registry, table, firstHash, depth + 1);
        var upper = new WriterShard(registry, table, lower.getEndHash(), depth + 1);
        halves = new Halves(lower, upper);
        for (WriterShard half : List.of(lower, upper)) {
            half.resizeTable(size);
            half.scheduleExpiry(expiryMillis);
        }
        forEachSlot(slotIndex -> {
            int number = getNumber(slots, slotIndex);
            WriterShard half = findShard(registry.getHash(number));
            int halfIndex = half.takeSlot(number);
            System.arraycopy(slots, slotIndex, half.slots, halfIndex, SLOT_BYTES);
            half.setOverflow(number, getOverflow(number));
            setOverflow(number, Overflow.NONE);
        });
        dropSlots();
    }

    private void releaseSlots() {
        forEachSlot(this::releaseWriter);
        dropSlots();
    }

    private void dropSlots() {
        registry.addBytes(-slots.length);
        slots = NO_SLOTS;
        overflows = null;
        capacity = 0;
        size = 0;
        cancelExpiry();
    }

    private void releaseWriter(int slotIndex) {
        setOverflow(getNumber(slots, slotIndex), Overflow.NONE);
        registry.releaseNumber(getNumber(slots, slotIndex));
        registry.addBytes(-getPartitionBytesPerSlot());
    }

    /** Frees a slot, and moves back the later ones of its probe sequence that could otherwise not be found. */
    private void closeGap(int freedIndex) {
        int gapIndex = freedIndex;
        for (int index = getNextIndex(gapIndex); !isFree(slots, index); index = getNextIndex(index)) {
            int probeDistance = Math.floorMod(index - getHomeIndex(getNumber(slots, index)), slots.length);
            if (probeDistance >= Math.floorMod(index - gapIndex, slots.length)) {
                System.arraycopy(slots, index, slots, gapIndex, SLOT_BYTES);
                gapIndex = index;
            }
        }
        WriterSlots.setInt(slots, gapIndex + WRITER_NUMBER, 0);
        size--;
    }

    private int getPartitionBytesPerSlot() {
        return table.getSegment().getStream().config().isPartitioned() ? PRODUCER_BATCHES_BYTES : 0;
    }

    /** Returns the index of a new slot for {@code number}, and keeps the table at most three quarters full. */
    private int takeSlot(int number) {
        size++;
        if (4L * size > 3L * capacity) {
            resizeTable(2 * size);
        }
        int slotIndex = findSlotIndex(number);
        WriterSlots.setInt(slots, slotIndex + WRITER_NUMBER, number);
        return slotIndex;
    }

    private void resizeTable(int newCapacity) {
        byte[] oldSlots = slots;
        capacity = newCapacity;
        slots = newCapacity == 0 ? NO_SLOTS : new byte[Math.multiplyExact(newCapacity, SLOT_BYTES)];
        registry.addBytes(slots.length - oldSlots.length);
        for (int oldIndex = 0; oldIndex < oldSlots.length; oldIndex += SLOT_BYTES) {
            if (!isFree(oldSlots, oldIndex)) {
                int slotIndex = findSlotIndex(getNumber(oldSlots, oldIndex));
                System.arraycopy(oldSlots, oldIndex, slots, slotIndex, SLOT_BYTES);
            }
        }
    }

    /** Returns the slot of {@code number}, or the free one for it. */
    private int findSlotIndex(int number) {
        int slotIndex = getHomeIndex(number);
        while (getNumber(slots, slotIndex) != number && !isFree(slots, slotIndex)) {
            slotIndex = getNextIndex(slotIndex);
        }
        return slotIndex;
    }

    /** Fibonacci hashing spreads dense numbers evenly. */
    private int getHomeIndex(int number) {
        return (int) ((Integer.toUnsignedLong(number * 0x9E3779B9) * capacity) >>> Integer.SIZE) * SLOT_BYTES;
    }

    private int getNextIndex(int slotIndex) {
        return slotIndex + SLOT_BYTES == slots.length ? 0 : slotIndex + SLOT_BYTES;
    }

    private static int getNumber(byte[] slots, int slotIndex) {
        return WriterSlots.getInt(slots, slotIndex + WRITER_NUMBER);
    }

    private static boolean isFree(byte[] slots, int slotIndex) {
        return getNumber(slots, slotIndex) == 0;
    }
}
