package io.tierstream.store.index;

/** Aggregates over the slices of a subtree, by which a search skips it or answers without reading it. */
public record IndexSummary(
        long minFirstTimeMicros,
        long minLastTimeMicros,
        long maxLastTimeMicros,
        long storedBytes,
        long minWindowNumber) {
    public static final IndexSummary EMPTY =
            new IndexSummary(Long.MAX_VALUE, Long.MAX_VALUE, Long.MIN_VALUE, 0, IndexEntry.SliceEntry.FINAL);

    public IndexSummary combineWith(IndexSummary other) {
        return new IndexSummary(
                Math.min(minFirstTimeMicros, other.minFirstTimeMicros),
                Math.min(minLastTimeMicros, other.minLastTimeMicros),
                Math.max(maxLastTimeMicros, other.maxLastTimeMicros),
                storedBytes + other.storedBytes,
                Math.min(minWindowNumber, other.minWindowNumber));
    }
}
