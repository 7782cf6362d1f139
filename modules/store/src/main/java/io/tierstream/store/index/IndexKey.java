package io.tierstream.store.index;

import java.util.Comparator;

/** The sort key of an {@link IndexEntry}. The components that its kind does not use are 0 or empty. */
public record IndexKey(Kind kind, long streamId, long segmentId, long endOffset, String objectKey)
        implements Comparable<IndexKey> {
    private static final Comparator<IndexKey> ORDER = Comparator.comparing(IndexKey::kind)
            .thenComparingLong(IndexKey::streamId)
            .thenComparingLong(IndexKey::segmentId)
            .thenComparingLong(IndexKey::endOffset)
            .thenComparing(IndexKey::objectKey);

    /** Encoded and sorted by ordinal. */
    public enum Kind {
        SLICE,
        SEGMENT,
        SEGMENT_LINK,
        OBJECT
    }

    public static IndexKey ofSlice(long streamId, long segmentId, long endOffset) {
        return new IndexKey(Kind.SLICE, streamId, segmentId, endOffset, "");
    }

    public static IndexKey ofSegment(long segmentId) {
        return new IndexKey(Kind.SEGMENT, 0, segmentId, 0, "");
    }

    public static IndexKey ofSegmentLink(long streamId, long segmentId) {
        return new IndexKey(Kind.SEGMENT_LINK, streamId, segmentId, 0, "");
    }

    public static IndexKey ofObject(String objectKey) {
        return new IndexKey(Kind.OBJECT, 0, 0, 0, objectKey);
    }

    @Override
    public int compareTo(IndexKey other) {
        return ORDER.compare(this, other);
    }
}
