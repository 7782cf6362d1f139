package io.tierstream.store.index;

import java.util.List;
import java.util.stream.Stream;

/** An immutable node of the index tree. Exactly one of its lists has elements, in key order. */
public record IndexPage(List<IndexEntry> entries, List<PageReference> children) {
    public IndexKey getLastKey() {
        return children.isEmpty()
                ? entries.getLast().getKey()
                : children.getLast().lastKey();
    }

    public PageReference createReference(String objectKey, long byteOffset, int byteLength) {
        return new PageReference(
                objectKey,
                byteOffset,
                byteLength,
                children.isEmpty() ? 0 : children.getFirst().level() + 1,
                children.isEmpty()
                        ? entries.getFirst().getKey()
                        : children.getFirst().firstKey(),
                getLastKey(),
                Stream.concat(
                                entries.stream().map(IndexEntry::getSummary),
                                children.stream().map(PageReference::summary))
                        .reduce(IndexSummary.EMPTY, IndexSummary::combineWith));
    }

    /** Returns the index of the child that holds {@code key}, or into which it is inserted. */
    public int findChildIndex(IndexKey key) {
        int index = 0;
        while (index < children.size() - 1 && children.get(index).lastKey().compareTo(key) < 0) {
            index++;
        }
        return index;
    }
}
