package io.tierstream.store.state;

import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.index.IndexSummary;

/** Bounds on a stream's readable slices in shared chunks, by which a search for them skips its other uncompacted slices. */
public record SharedSliceBounds(long minLastTimeMicros, long maxWindowNumber) {
    public static final SharedSliceBounds EMPTY = new SharedSliceBounds(Long.MAX_VALUE, Long.MIN_VALUE);
    static final SharedSliceBounds UNKNOWN = new SharedSliceBounds(Long.MIN_VALUE, SliceEntry.FINAL - 1);

    public static SharedSliceBounds ofSlice(SliceEntry entry) {
        return new SharedSliceBounds(entry.slice().lastAppendTimeMicros(), entry.windowNumber());
    }

    public SharedSliceBounds combineWith(SharedSliceBounds other) {
        return new SharedSliceBounds(
                Math.min(minLastTimeMicros, other.minLastTimeMicros), Math.max(maxWindowNumber, other.maxWindowNumber));
    }

    /** Returns whether the subtree of {@code summary} may have a slice within these bounds. */
    public boolean overlapsSummary(IndexSummary summary) {
        return summary.minWindowNumber() <= maxWindowNumber && summary.maxLastTimeMicros() >= minLastTimeMicros;
    }
}
