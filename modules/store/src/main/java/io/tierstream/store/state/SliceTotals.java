package io.tierstream.store.state;

import io.tierstream.store.index.IndexEntry.SliceEntry;
import io.tierstream.store.state.StoreRecord.StreamChange;

/**
 * What a container keeps in memory about the live slices of a stream, so that background work needs no search to find out
 * whether it is due.
 *
 * @param minLastTimeMicros no slice ends before this time
 * @param compactableBytes the uncompressed size of the slices that await compaction
 * @param compactableSinceMicros about the time of the oldest of those
 */
public record SliceTotals(
        long storedBytes,
        long minLastTimeMicros,
        long compactableBytes,
        long compactableSinceMicros,
        long compactionCount) {
    public static final SliceTotals EMPTY = new SliceTotals(0, Long.MAX_VALUE, 0, 0, 0);

    SliceTotals addSlice(SliceEntry entry) {
        long lastTimeMicros = entry.slice().lastAppendTimeMicros();
        return new SliceTotals(
                storedBytes + entry.slice().byteLength(),
                Math.min(minLastTimeMicros, lastTimeMicros),
                compactableBytes + entry.getCompactableBytes(),
                compactableBytes == 0 ? lastTimeMicros : compactableSinceMicros,
                compactionCount);
    }

    SliceTotals applyChange(StreamChange change) {
        long newMinMicros = change.minLastTimeMicros() == null ? minLastTimeMicros : change.minLastTimeMicros();
        return new SliceTotals(
                storedBytes + change.storedBytesChange(),
                newMinMicros,
                compactableBytes + change.compactableBytesChange(),
                Math.max(compactableSinceMicros, Math.max(newMinMicros, change.compactedUntilMicros())),
                compactionCount + (change.compactedUntilMicros() == Long.MIN_VALUE ? 0 : 1));
    }
}
