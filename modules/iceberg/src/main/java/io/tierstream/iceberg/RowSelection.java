package io.tierstream.iceberg;

import io.tierstream.chunk.ChunkMetadata;
import io.tierstream.chunk.ChunkMetadata.PositionColumn;
import io.tierstream.chunk.ChunkMetadata.SliceStatistics;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * The events of a stream that a snapshot shows.
 *
 * @param startMicros events with an earlier append time have expired
 * @param endOffsets the cut: a segment without an entry precedes it if its id is below the last entry's, and else follows it
 * @param discardedSegmentIds the segments that restores have left out
 */
record RowSelection(long startMicros, SortedMap<Long, Long> endOffsets, NavigableSet<Long> discardedSegmentIds) {
    static final RowSelection ALL = new RowSelection(
            Long.MIN_VALUE,
            Collections.unmodifiableSortedMap(new TreeMap<>(Map.of(Long.MAX_VALUE, 0L))),
            Collections.emptyNavigableSet());

    /** Returns whether {@code slice} has events that follow the cut, and that a later snapshot may show. */
    boolean hasLaterEvents(SliceStatistics slice) {
        return !isGone(slice) && slice.offsets().max() >= getEndOffset(endOffsets, slice.segmentId());
    }

    boolean hidesWholeSlice(SliceStatistics slice) {
        return isGone(slice) || slice.offsets().min() >= getEndOffset(endOffsets, slice.segmentId());
    }

    /** Passes on the ascending indexes of the chunk's rows that are not selected. It reads only slices that span a bound. */
    void findHiddenRows(ChunkMetadata chunk, ChunkMetadata.RangeReader reader, LongConsumer hiddenRows) {
        List<SliceStatistics> slices = chunk.listSlices();
        long firstRowIndex = 0;
        for (int sliceIndex = 0; sliceIndex < slices.size(); sliceIndex++) {
            SliceStatistics slice = slices.get(sliceIndex);
            long endOffset = getEndOffset(endOffsets, slice.segmentId());
            boolean hidden = hidesWholeSlice(slice);
            long[] times = !hidden && slice.appendTimes().min() < startMicros
                    ? chunk.readColumn(sliceIndex, PositionColumn.APPEND_TIME, reader)
                    : null;
            long[] offsets = !hidden && slice.offsets().max() >= endOffset
                    ? chunk.readColumn(sliceIndex, PositionColumn.EVENT_OFFSET, reader)
                    : null;
            for (int index = 0; (hidden || times != null || offsets != null) && index < slice.rowCount(); index++) {
                if (hidden
                        || (times != null && times[index] < startMicros)
                        || (offsets != null && offsets[index] >= endOffset)) {
                    hiddenRows.accept(firstRowIndex + index);
                }
            }
            firstRowIndex += slice.rowCount();
        }
    }

    private boolean isGone(SliceStatistics slice) {
        return slice.appendTimes().max() < startMicros || discardedSegmentIds.contains(slice.segmentId());
    }

    static long getEndOffset(SortedMap<Long, Long> endOffsets, long segmentId) {
        return endOffsets.getOrDefault(segmentId, endOffsets.tailMap(segmentId).isEmpty() ? 0 : Long.MAX_VALUE);
    }
}
