package io.tierstream.controller.state;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.SegmentInfo;

/**
 * A segment of the latest layout of a stream.
 *
 * @param operationId the operation that created it; the segment is pending until that operation has activated it
 * @param userBoundary whether a user created the boundary at its start. The start of the key space counts as one.
 */
public record Segment(SegmentInfo info, long streamId, long operationId, boolean userBoundary) {
    public long getId() {
        return info.segmentId();
    }

    public Bytes getStart() {
        return info.range().start();
    }
}
