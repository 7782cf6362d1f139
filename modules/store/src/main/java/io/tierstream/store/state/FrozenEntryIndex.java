package io.tierstream.store.state;

import io.tierstream.protocol.model.KeyRange;
import java.util.ArrayList;
import java.util.List;

/** An interval tree of the entry list that was searched last, so that the events of a resent batch do not each scan it. */
final class FrozenEntryIndex {
    private static final int MAX_UNINDEXED_ENTRIES = 32;

    private List<FrozenEntry> indexedEntries = List.of();

    /** The root of each index range is its middle element. */
    private List<FrozenEntry> sortedEntries = List.of();

    /** For each root, the range that encloses its subtree. */
    private KeyRange[] subtreeRanges = new KeyRange[0];

    /** Returns at least those of {@code entries} whose range contains the key in {@code scanner}. The list must never change. */
    @SuppressWarnings("ReferenceEquality")
    List<FrozenEntry> findCandidates(List<FrozenEntry> entries, KeyScanner scanner) {
        if (entries.size() <= MAX_UNINDEXED_ENTRIES) {
            return entries;
        }
        if (entries != indexedEntries) {
            indexedEntries = entries;
            sortedEntries = entries.stream().sorted(FrozenEntry.START_ORDER).toList();
            subtreeRanges = new KeyRange[entries.size()];
            buildSubtree(0, entries.size());
        }
        List<FrozenEntry> candidates = new ArrayList<>();
        searchSubtree(0, entries.size(), scanner, candidates);
        return candidates;
    }

    private KeyRange buildSubtree(int startIndex, int endIndex) {
        int rootIndex = (startIndex + endIndex) >>> 1;
        KeyRange range = sortedEntries.get(rootIndex).range();
        if (startIndex < rootIndex) {
            range = range.span(buildSubtree(startIndex, rootIndex));
        }
        if (rootIndex + 1 < endIndex) {
            range = range.span(buildSubtree(rootIndex + 1, endIndex));
        }
        subtreeRanges[rootIndex] = range;
        return range;
    }

    private void searchSubtree(int startIndex, int endIndex, KeyScanner scanner, List<FrozenEntry> candidates) {
        int rootIndex = (startIndex + endIndex) >>> 1;
        if (startIndex < endIndex && scanner.isKeyIn(subtreeRanges[rootIndex])) {
            candidates.add(sortedEntries.get(rootIndex));
            searchSubtree(startIndex, rootIndex, scanner, candidates);
            searchSubtree(rootIndex + 1, endIndex, scanner, candidates);
        }
    }
}
