package io.tierstream.protocol.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a stream at one epoch, from which every event at or after a time can be reached.
 *
 * @param timeMicros every event in an ancestor of {@code segments} has an earlier append time
 * @param segments cover the key space, in key order
 */
public record LineageMark(long timeMicros, List<SegmentInfo> segments) {
    /** The least number of epochs between two marks of a stream. A stream with fewer epochs has none. */
    public static final int INTERVAL_EPOCHS = 8;

    /**
     * Returns an id above those of {@code segments}. The stream's other segments with a smaller id are their ancestors,
     * and of two marks of a stream, the later one has the greater limit.
     */
    public long getSegmentIdLimit() {
        return segments.stream().mapToLong(SegmentInfo::segmentId).max().orElse(0) + 1;
    }

    /** Returns {@code other} if it is a mark of a later epoch of the same stream, and otherwise this one. */
    public LineageMark selectLater(@Nullable LineageMark other) {
        return other != null && other.getSegmentIdLimit() > getSegmentIdLimit() ? other : this;
    }
}
