package io.tierstream.store.index;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.schema.Since;
import io.tierstream.protocol.schema.TypeId;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The sort key of an {@link IndexEntry}. The components that its kind does not use are 0 or empty. */
public record IndexKey(Kind kind, long streamId, long segmentId, long endOffset, String objectKey)
        implements Comparable<IndexKey> {
    /** Sorted by ordinal. */
    public enum Kind {
        @TypeId(0)
        SLICE,
        @TypeId(1)
        SEGMENT,
        @TypeId(2)
        SEGMENT_LINK,
        @TypeId(3)
        OBJECT,
        @TypeId(4)
        DROPPED_PREFIX,
        @TypeId(5)
        FINGERPRINTS,
        @TypeId(6)
        WINDOW_AGES,
        /** A stream's progress entries, then its keys, then its state. */
        @TypeId(7)
        @Since(4)
        KEY_INDEX
    }

    private static final long LATEST_KEYS_ID = Long.MAX_VALUE - 1;

    public static final IndexKey WINDOW_AGES = new IndexKey(Kind.WINDOW_AGES, 0, 0, 0, "");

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

    public static IndexKey ofDroppedPrefix(long segmentId) {
        return new IndexKey(Kind.DROPPED_PREFIX, 0, segmentId, 0, "");
    }

    /** A stream's newest window sorts first. */
    public static IndexKey ofFingerprints(long streamId, long windowNumber) {
        return new IndexKey(Kind.FINGERPRINTS, streamId, 0, -windowNumber, "");
    }

    public static IndexKey ofKeyProgress(long streamId, long segmentId) {
        return new IndexKey(Kind.KEY_INDEX, streamId, segmentId, 0, "");
    }

    /** One character for each byte keeps the order of the keys. A null {@code key} follows all others. */
    public static IndexKey ofLatestKey(long streamId, @Nullable Bytes key) {
        return key == null
                ? new IndexKey(Kind.KEY_INDEX, streamId, LATEST_KEYS_ID, 1, "")
                : new IndexKey(
                        Kind.KEY_INDEX,
                        streamId,
                        LATEST_KEYS_ID,
                        0,
                        new String(key.getArray(), StandardCharsets.ISO_8859_1));
    }

    public static IndexKey ofKeyIndexState(long streamId) {
        return new IndexKey(Kind.KEY_INDEX, streamId, Long.MAX_VALUE, 0, "");
    }

    @Override
    public int compareTo(IndexKey other) {
        if (kind != other.kind) {
            return kind.compareTo(other.kind);
        } else if (streamId != other.streamId) {
            return Long.compare(streamId, other.streamId);
        } else if (segmentId != other.segmentId) {
            return Long.compare(segmentId, other.segmentId);
        }
        return endOffset != other.endOffset
                ? Long.compare(endOffset, other.endOffset)
                : objectKey.compareTo(other.objectKey);
    }
}
