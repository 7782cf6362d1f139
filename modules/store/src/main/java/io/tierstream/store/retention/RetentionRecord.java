package io.tierstream.store.retention;

import io.tierstream.protocol.codec.TypeId;
import io.tierstream.protocol.model.LineageMark;
import org.jspecify.annotations.Nullable;

/** A change to a container's {@link RetentionState}. */
public sealed interface RetentionRecord {
    /**
     * Sets the start of a stream, or with null forgets the stream.
     *
     * @param start before the first truncation, only this container's part of the first segments
     */
    @TypeId(1)
    record StartChanged(long streamId, @Nullable LineageMark start) implements RetentionRecord {}

    /** Every segment with a smaller id has been created. */
    @TypeId(2)
    record SegmentsCreatedBelow(long segmentId) implements RetentionRecord {}
}
