package io.tierstream.iceberg;

import io.tierstream.chunk.ChunkMetadata;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The offsets that a table's cut must reach. Until it does, the stream's shared slices are compacted.
 *
 * @param renewable whether the stream's tails become the next target once this one is reached. That includes the last
 *     events of a burst, which follow its last unshared chunk.
 */
record CutTarget(Map<Long, Long> offsetsBySegmentId, boolean renewable) {
    static final CutTarget NONE = new CutTarget(Map.of(), false);

    /** Replaces the target that an earlier writer of the table may have had. */
    static final CutTarget UNKNOWN = new CutTarget(Map.of(), true);

    static CutTarget ofTieredEvents(List<SegmentTail> tails) {
        return ofTails(tails, tail -> tail.usage().tieredEventCount(), false);
    }

    private static CutTarget ofTails(
            List<SegmentTail> tails, Function<SegmentTail, Long> offsetMapper, boolean renewable) {
        return new CutTarget(tails.stream().collect(Collectors.toMap(SegmentTail::segmentId, offsetMapper)), renewable);
    }

    boolean isReachedBy(SortedMap<Long, Long> endOffsets) {
        return countMissingEvents(endOffsets) == 0;
    }

    long countMissingEvents(SortedMap<Long, Long> endOffsets) {
        return offsetsBySegmentId.entrySet().stream()
                .mapToLong(target ->
                        Math.max(0, target.getValue() - RowSelection.getEndOffset(endOffsets, target.getKey())))
                .sum();
    }

    /**
     * Returns the target after {@code changes}: a table that advances for some keys must do so for all.
     *
     * @param compactionRequested whether the writer itself has caused the compacted chunks. Those set no target, since a
     *     small stream would then get a chunk in every interval.
     */
    CutTarget applyChanges(StreamChanges changes, boolean compactionRequested) {
        SortedMap<Long, Long> endOffsets = changes.selection().endOffsets();
        if (!changes.addedKeys().stream().allMatch(ChunkMetadata::isCompacted)) {
            return ofTails(changes.laterTails(), SegmentTail::endOffset, true);
        } else if (!isReachedBy(endOffsets)) {
            return this;
        } else if (renewable) {
            return ofTails(changes.laterTails(), SegmentTail::endOffset, false);
        }
        CutTarget tieredTarget = ofTieredEvents(changes.laterTails());
        return compactionRequested || changes.addedKeys().isEmpty() || tieredTarget.isReachedBy(endOffsets)
                ? NONE
                : tieredTarget;
    }
}
