package io.tierstream.protocol.model;

import java.util.List;

/**
 * The immutable identity of a segment.
 *
 * @param segmentId unique in the cluster and increasing with creation, so of two overlapping segments of one stream, the
 *     one with the smaller id is an ancestor of the other
 */
public record SegmentInfo(long segmentId, KeyRange range, int containerId) {
    /** Returns about the encoded length of {@code segments}. */
    public static long estimateBytes(List<SegmentInfo> segments) {
        return segments.stream()
                .mapToLong(segment -> estimateBytes(segment.range.start()))
                .sum();
    }

    /** Returns about the encoded length of a segment in a list, in which its start is also the end of the previous one. */
    public static int estimateBytes(Bytes start) {
        return 2 * (Long.BYTES + start.getLength());
    }
}
