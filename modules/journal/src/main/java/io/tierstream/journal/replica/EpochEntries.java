package io.tierstream.journal.replica;

import static io.tierstream.protocolserver.runtime.Invariants.checkInvariant;

import io.tierstream.journal.IndexRanges;
import io.tierstream.protocol.message.JournalMessage.EpochRanges;
import io.tierstream.protocol.message.JournalMessage.IndexRange;
import io.tierstream.protocolserver.runtime.Disk.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The durable entries that one owner epoch wrote to one container's log. They can have gaps. */
final class EpochEntries {
    /** Bounds the time for which verifying one read delays appends. */
    private static final int MAX_READ_BYTES = 4 << 20;

    private static final int MAX_READ_ENTRY_COUNT = 2048;

    /** Bounds the I/O operations of one read, which cannot be cancelled once it has started. */
    private static final int MAX_READ_SEEK_COUNT = 128;

    private final LongConsumer heapListener;
    private final NavigableMap<Long, EntryPage> pages = new TreeMap<>();
    private final IndexRanges intactIndexes = new IndexRanges();
    private final NavigableSet<Long> damagedIndexes = new TreeSet<>();
    private long commitIndex;

    /** {@code heapListener} gets each change of the heap of the pages, in bytes. */
    EpochEntries(LongConsumer heapListener) {
        this.heapListener = heapListener;
    }

    /** Adds an entry, or replaces an earlier copy, which has the same content. */
    void putEntry(long index, long entryCommitIndex, StoredEntry entry) {
        commitIndex = Math.max(commitIndex, entryCommitIndex);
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

    /** Returns the greatest commit index that the owner of this epoch sent with one of these entries. */
    long getCommitIndex() {
        return commitIndex;
    }

    /** Returns the entries that one read covers, and adds their bytes to {@code spans}. */
    List<StoredEntry> selectEntries(IndexRange range, int maxBytes, List<Span> spans) {
        List<StoredEntry> entries = new ArrayList<>();
        int seekCount = 0;
        long remainingBytes = Math.min(maxBytes, MAX_READ_BYTES);
        for (long index = range.firstIndex(); index < range.endIndex(); index++) {
            StoredEntry entry = findIntactEntry(index);
            if (entry == null
                    || entries.size() == MAX_READ_ENTRY_COUNT
                    || seekCount == MAX_READ_SEEK_COUNT
                    || (entry.getEntryLength() > remainingBytes && !entries.isEmpty())) {
                break;
            }
            entries.add(entry);
            int spanIndex = spans.size();
            entry.addSpansTo(spans);
            seekCount += spanIndex > 0 && spans.get(spanIndex).isCloseAfter(spans.get(spanIndex - 1)) ? 0 : 1;
            remainingBytes -= entry.getEntryLength();
        }
        return entries;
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
