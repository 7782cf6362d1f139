package io.tierstream.store.index;

import io.tierstream.protocol.message.LatestMessage.LatestEvent;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.schema.Since;
import io.tierstream.protocol.schema.TypeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An element of a container's index. */
public sealed interface IndexEntry {
    IndexKey getKey();

    /** Returns the key of the object that has a reference from this entry, or null. */
    default @Nullable String getReferencedKey() {
        return null;
    }

    default IndexSummary getSummary() {
        return IndexSummary.EMPTY;
    }

    /**
     * A live slice.
     *
     * @param windowNumber for a slice that awaits compaction, the number of its window in the container; otherwise
     *     {@link #FINAL}
     */
    @TypeId(1)
    record SliceEntry(long streamId, long segmentId, Slice slice, long windowNumber) implements IndexEntry {
        public static final long FINAL = Long.MAX_VALUE;

        @Override
        public IndexKey getKey() {
            return IndexKey.ofSlice(streamId, segmentId, slice.getEndOffset());
        }

        @Override
        public IndexSummary getSummary() {
            return new IndexSummary(
                    slice.firstAppendTimeMicros(),
                    slice.lastAppendTimeMicros(),
                    slice.lastAppendTimeMicros(),
                    slice.byteLength(),
                    windowNumber,
                    slice.eventTimes());
        }

        @Override
        public String getReferencedKey() {
            return slice.objectKey();
        }

        public long getCompactableBytes() {
            return windowNumber == FINAL ? 0 : slice.recordBytes();
        }
    }

    /** A sealed, fully tiered segment, as an encoded {@code SegmentSnapshot}. It outlives its slices. */
    @TypeId(2)
    record SegmentEntry(long streamId, long segmentId, Bytes snapshot) implements IndexEntry {
        @Override
        public IndexKey getKey() {
            return IndexKey.ofSegment(segmentId);
        }
    }

    /** Lists a {@link SegmentEntry} under its stream. */
    @TypeId(4)
    record SegmentLink(long streamId, long segmentId) implements IndexEntry {
        @Override
        public IndexKey getKey() {
            return IndexKey.ofSegmentLink(streamId, segmentId);
        }
    }

    /**
     * The end of the slices that retention has dropped from a segment. It is stored only for slices of formats 1 and 2, since the
     * slice after a later one has that time as its {@code previousAppendTimeMicros}.
     */
    @TypeId(900)
    record DroppedPrefix(long segmentId, long endOffset, long lastAppendTimeMicros) implements IndexEntry {
        @Override
        public IndexKey getKey() {
            return IndexKey.ofDroppedPrefix(segmentId);
        }
    }

    /** The fingerprints of a stream's events in the container's window {@code windowNumber}. They outlive expired slices. */
    @TypeId(940)
    record FingerprintEntry(long windowNumber, WindowFingerprints fingerprints) implements IndexEntry {
        @Override
        public IndexKey getKey() {
            return IndexKey.ofFingerprints(fingerprints.streamId(), windowNumber);
        }

        @Override
        public String getReferencedKey() {
            return fingerprints.objectKey();
        }
    }

    /** The container's number of tiered windows at regular intervals, oldest first. Fingerprints expire by it. */
    @TypeId(941)
    record WindowAges(List<Long> windowCounts) implements IndexEntry {
        @Override
        public IndexKey getKey() {
            return IndexKey.WINDOW_AGES;
        }
    }

    /** The last event of a key among those that the {@link KeyProgress} entries of its stream cover. */
    @TypeId(1380)
    @Since(4)
    record LatestKey(long streamId, Bytes key, long appendTimeMicros, long segmentId, long offset)
            implements IndexEntry {
        public static LatestKey of(long streamId, LatestEvent event) {
            return new LatestKey(streamId, event.key(), event.appendTimeMicros(), event.segmentId(), event.offset());
        }

        @Override
        public IndexKey getKey() {
            return IndexKey.ofLatestKey(streamId, key);
        }

        public LatestEvent toEvent() {
            return new LatestEvent(key, appendTimeMicros, segmentId, offset, null);
        }
    }

    /** The {@link LatestKey} entries cover the segment's events before {@code endOffset}. */
    @TypeId(1381)
    @Since(4)
    record KeyProgress(long streamId, long segmentId, long endOffset) implements IndexEntry {
        /** They cover all events of a sealed segment. */
        public static final long COMPLETE = Long.MAX_VALUE;

        @Override
        public IndexKey getKey() {
            return IndexKey.ofKeyProgress(streamId, segmentId);
        }
    }

    /**
     * Marks a stream whose keys are indexed.
     *
     * @param startMicros the {@link LatestKey} entries before this time have been removed
     * @param discardedSegmentCount the segments that restores had discarded before the first key was indexed
     */
    @TypeId(1382)
    @Since(4)
    record KeyIndexState(long streamId, int keyCount, long startMicros, int discardedSegmentCount)
            implements IndexEntry {
        @Override
        public IndexKey getKey() {
            return IndexKey.ofKeyIndexState(streamId);
        }

        public KeyIndexState withKeyCount(int count) {
            return new KeyIndexState(streamId, count, startMicros, discardedSegmentCount);
        }
    }

    /** The last object in an extra bucket. It occurs only among the recent entries of a checkpoint, and never in the index. */
    @TypeId(5)
    record LastExtraObject(int bucketIndex, String objectKey) implements IndexEntry {
        @Override
        public IndexKey getKey() {
            return IndexKey.ofObject(objectKey);
        }
    }

    /**
     * The number of live slices in a chunk, pages in a pack or streams in a fingerprint object, or a change to that number.
     *
     * @param pageCount the pages that a pack was written with; 0 for a chunk
     */
    @TypeId(3)
    record ObjectEntry(String objectKey, int referenceCount, int pageCount) implements IndexEntry {
        @Override
        public IndexKey getKey() {
            return IndexKey.ofObject(objectKey);
        }

        public ObjectEntry addChange(ObjectEntry change) {
            return new ObjectEntry(objectKey, referenceCount + change.referenceCount, pageCount + change.pageCount);
        }
    }
}
