package io.tierstream.store.index;

/**
 * The location of a page within a pack, and what its subtree holds.
 *
 * @param level 0 for a leaf
 */
public record PageReference(
        String objectKey,
        long byteOffset,
        int byteLength,
        int level,
        IndexKey firstKey,
        IndexKey lastKey,
        IndexSummary summary) {}
