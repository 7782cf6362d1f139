package io.tierstream.store.state;

import io.tierstream.protocol.model.LineageMark;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.schema.Since;
import io.tierstream.protocol.schema.TypeId;
import java.util.List;

/** A change to a container's {@link RetentionState}. */
public sealed interface RetentionRecord {
    /**
     * Sets the start of a stream.
     *
     * @param start has no segments in a container that joined the stream after its creation and its last truncation
     */
    @TypeId(1)
    record StartChanged(long streamId, LineageMark start) implements RetentionRecord {}

    /** Every segment with a smaller id has been created. */
    @TypeId(2)
    record SegmentsCreatedBelow(long segmentId) implements RetentionRecord {}

    /** Replaces the successors of a finished segment, whose own were lost in a restore. */
    @TypeId(3)
    record SuccessorsReplaced(long streamId, long segmentId, List<SegmentInfo> successors) implements RetentionRecord {}

    /**
     * Notes the segments that a restore has left out, of which shared chunks may still hold rows.
     *
     * @param eventCount with {@code appendedBytes}, the totals of this container's segments that no earlier record names
     */
    @TypeId(4)
    record SegmentsDiscarded(
            long streamId,
            List<Long> segmentIds,
            @Since(3) long eventCount,
            @Since(3) long appendedBytes) implements RetentionRecord {}

    /** Lowers the time before which the last restore lacks no event. */
    @TypeId(5)
    record RestoreTimeLowered(long completeBeforeMicros) implements RetentionRecord {}

    /** Has no effect. Only format version 3 writes it. */
    @TypeId(6)
    record TombstoneAdded(long streamId) implements RetentionRecord {}
}
