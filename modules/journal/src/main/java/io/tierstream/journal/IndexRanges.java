package io.tierstream.journal;

import io.tierstream.protocol.message.JournalMessage.IndexRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of log indexes, held as disjoint ranges that do not touch. Not thread-safe. */
public final class IndexRanges {
    private final NavigableMap<Long, Long> endsByFirstIndex = new TreeMap<>();

    public void add(long firstIndex, long endIndex) {
        if (firstIndex >= endIndex) {
            return;
        }
        Map.Entry<Long, Long> previous = endsByFirstIndex.floorEntry(firstIndex);
        long mergedFirst = previous != null && previous.getValue() >= firstIndex ? previous.getKey() : firstIndex;
        long mergedEnd = findFirstAbsent(endIndex);
        endsByFirstIndex.subMap(mergedFirst, false, endIndex, true).clear();
        endsByFirstIndex.put(mergedFirst, mergedEnd);
    }

    public void addAll(List<IndexRange> ranges) {
        ranges.forEach(range -> add(range.firstIndex(), range.endIndex()));
    }

    public void remove(long firstIndex, long endIndex) {
        if (firstIndex >= endIndex) {
            return;
        }
        long remainderEnd = findFirstAbsent(endIndex);
        endsByFirstIndex.subMap(firstIndex, endIndex).clear();
        Map.Entry<Long, Long> previous = endsByFirstIndex.lowerEntry(firstIndex);
        if (previous != null && previous.getValue() > firstIndex) {
            endsByFirstIndex.put(previous.getKey(), firstIndex);
        }
        if (remainderEnd > endIndex) {
            endsByFirstIndex.put(endIndex, remainderEnd);
        }
    }

    /** Returns the smallest index at or beyond {@code index} that is not in the set. */
    public long findFirstAbsent(long index) {
        Map.Entry<Long, Long> range = endsByFirstIndex.floorEntry(index);
        return range == null ? index : Math.max(index, range.getValue());
    }

    /** Returns the parts of [{@code firstIndex}, {@code endIndex}) that are not in the set, in order. */
    public List<IndexRange> findGaps(long firstIndex, long endIndex) {
        List<IndexRange> gaps = new ArrayList<>();
        long gapFirst = findFirstAbsent(firstIndex);
        while (gapFirst < endIndex) {
            Long nextFirst = endsByFirstIndex.higherKey(gapFirst);
            long gapEnd = nextFirst == null ? endIndex : Math.min(nextFirst, endIndex);
            gaps.add(new IndexRange(gapFirst, gapEnd));
            gapFirst = findFirstAbsent(gapEnd);
        }
        return gaps;
    }

    public List<IndexRange> toList() {
        return endsByFirstIndex.entrySet().stream()
                .map(range -> new IndexRange(range.getKey(), range.getValue()))
                .toList();
    }
}
