package io.tierstream.protocol.model;

/** A segment, and the offset of the next event to read in it. */
public record SegmentPosition(SegmentInfo segment, long offset) {
    public SegmentPosition {
        if (offset < 0) {
            throw new IllegalArgumentException(
                    "offset=%d of segmentId=%d must not be negative".formatted(offset, segment.segmentId()));
        }
    }

    public long getSegmentId() {
        return segment.segmentId();
    }
}
