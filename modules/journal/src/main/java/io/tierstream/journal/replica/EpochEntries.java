package io.tierstream.journal.replica;

import static io.tierstream.protocol.runtime.Invariants.checkInvariant;

import io.tierstream.journal.IndexRanges;
import io.tierstream.protocol.message.JournalMessage.EpochRanges;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The durable entries that one owner epoch wrote to one container's log. They can have gaps. */
final class EpochEntries {
    private final LongConsumer heapListener;
    private final NavigableMap<Long, EntryPage> pages = new TreeMap<>();
    private final IndexRanges intactIndexes = new IndexRanges();
    private final NavigableSet<Long> damagedIndexes = new TreeSet<>();

    /** {@code heapListener} gets each change of the heap of the pages, in bytes. */
    EpochEntries(LongConsumer heapListener) {
        this.heapListener = heapListener;
    }

    /** Adds an entry, or replaces an earlier copy, which has the same content. */
    void putEntry(long index, StoredEntry entry) {
        EntryPage page = pages.get(index / EntryPage.ENTRY_COUNT);
        int earlierHeapBytes = page == null ? 0 : page.getHeapBytes();
        if (page == null) {
            page = new EntryPage();
            pages.put(index / EntryPage.ENTRY_COUNT, page);
        }
        StoredEntry earlier = page.findEntry(index);
        checkInvariant(
                earlier == null || earlier.checksum() == entry.checksum(),
                "an owner never writes two values at one index",
                earlier,
                entry);
        page.putEntry(index, entry);
        heapListener.accept(page.getHeapBytes() - earlierHeapBytes);
        intactIndexes.add(index, index + 1);
        damagedIndexes.remove(index);
    }

    @Nullable
    StoredEntry findIntactEntry(long index) {
        EntryPage page = pages.get(index / EntryPage.ENTRY_COUNT);
        return page == null || intactIndexes.findFirstAbsent(index) == index ? null : page.findEntry(index);
    }

    /** Records that {@code entry} failed its checksum, unless it has been replaced or discarded since it was read. */
    void markDamaged(long index, StoredEntry entry) {
        if (entry.equals(findIntactEntry(index))) {
            intactIndexes.remove(index, index + 1);
            damagedIndexes.add(index);
        }
    }

    void discardBelow(long index) {
        Map<Long, EntryPage> discardedPages = pages.headMap(index / EntryPage.ENTRY_COUNT);
        discardedPages.values().forEach(page -> heapListener.accept(-page.getHeapBytes()));
        discardedPages.clear();
        intactIndexes.remove(0, index);
        damagedIndexes.headSet(index).clear();
    }

    EpochRanges getRanges(long writerEpoch) {
        return new EpochRanges(
                writerEpoch, intactIndexes.toList(), damagedIndexes.isEmpty() ? 0 : damagedIndexes.last() + 1);
    }
}
