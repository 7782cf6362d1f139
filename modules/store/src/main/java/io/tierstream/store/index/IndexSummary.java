package io.tierstream.store.index;

import io.tierstream.protocol.model.EventTimeRanges;
import io.tierstream.protocol.schema.Since;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates over the slices of a subtree, by which a search skips it or answers without reading it.
 *
 * @param eventTimes null if the event times of any slice are unknown
 */
public record IndexSummary(
        long minFirstTimeMicros,
        long minLastTimeMicros,
        long maxLastTimeMicros,
        long storedBytes,
        long minWindowNumber,
        @Since(2) @Nullable EventTimeRanges eventTimes) {
    public static final IndexSummary EMPTY = new IndexSummary(
            Long.MAX_VALUE, Long.MAX_VALUE, Long.MIN_VALUE, 0, IndexEntry.SliceEntry.FINAL, EventTimeRanges.EMPTY);

    public IndexSummary {
        if (storedBytes == 0) { // Format version 1 stores no event times, even for a subtree without slices.
            eventTimes = EventTimeRanges.EMPTY;
        }
    }

    public IndexSummary combineWith(IndexSummary other) {
        return new IndexSummary(
                Math.min(minFirstTimeMicros, other.minFirstTimeMicros),
                Math.min(minLastTimeMicros, other.minLastTimeMicros),
                Math.max(maxLastTimeMicros, other.maxLastTimeMicros),
                storedBytes + other.storedBytes,
                Math.min(minWindowNumber, other.minWindowNumber),
                eventTimes == null || other.eventTimes == null ? null : eventTimes.combineWith(other.eventTimes));
    }
}
