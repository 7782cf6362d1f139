package io.tierstream.protocol.model;

import io.tierstream.protocol.schema.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive events of one segment, stored as one Parquet row group of a chunk.
 *
 * @param checksum CRC32C of the {@code byteLength} bytes at {@code byteOffset}
 * @param recordBytes the length of the events before compression
 * @param pageIndexLength the length of the page index that ends the slice, or 0 if it has none
 * @param eventTimes covers the event times; null if they are unknown, as in a slice of format version 1
 * @param previousAppendTimeMicros of the segment's event before {@code firstOffset}, which may have been dropped; null if
 *     it is unknown, as in a slice of format version 2
 */
public record Slice(
        String objectKey,
        long byteOffset,
        int byteLength,
        int checksum,
        long firstOffset,
        int eventCount,
        long firstAppendTimeMicros,
        long lastAppendTimeMicros,
        int recordBytes,
        int pageIndexLength,
        int pageIndexChecksum,
        @Since(2) @Nullable EventTimeRanges eventTimes,
        @Since(3) @Nullable Long previousAppendTimeMicros) {
    /** Creates a slice without {@code previousAppendTimeMicros}. */
    public Slice(
            String objectKey,
            long byteOffset,
            int byteLength,
            int checksum,
            long firstOffset,
            int eventCount,
            long firstAppendTimeMicros,
            long lastAppendTimeMicros,
            int recordBytes,
            int pageIndexLength,
            int pageIndexChecksum,
            @Nullable EventTimeRanges eventTimes) {
        this(
                objectKey,
                byteOffset,
                byteLength,
                checksum,
                firstOffset,
                eventCount,
                firstAppendTimeMicros,
                lastAppendTimeMicros,
                recordBytes,
                pageIndexLength,
                pageIndexChecksum,
                eventTimes,
                null);
    }

    public long getEndOffset() {
        return firstOffset + eventCount;
    }

    /** Describes {@code length} bytes at {@code byteIndex} of this slice, so that they can be fetched and verified alone. */
    public Slice withByteRange(int byteIndex, int length, int rangeChecksum) {
        return new Slice(
                objectKey,
                byteOffset + byteIndex,
                length,
                rangeChecksum,
                firstOffset,
                eventCount,
                firstAppendTimeMicros,
                lastAppendTimeMicros,
                recordBytes,
                0,
                0,
                null);
    }

    /**
     * Describes {@code length} bytes at {@code byteIndex} of this slice, whose own checksum is unknown. The result has no events. Its
     * reader must verify the whole slice.
     */
    public Slice withUnverifiedRange(int byteIndex, int length) {
        return new Slice(
                objectKey,
                byteOffset + byteIndex,
                length,
                0,
                firstOffset,
                0,
                firstAppendTimeMicros,
                lastAppendTimeMicros,
                0,
                0,
                0,
                null);
    }

    /** Returns false for a result of {@link #withUnverifiedRange}. */
    public boolean hasChecksum() {
        return eventCount > 0;
    }

    public Slice withObjectKey(String key) {
        return withLocation(key, byteOffset);
    }

    /** Describes a copy of this slice's bytes at {@code newByteOffset} of the object with {@code key}. */
    public Slice withLocation(String key, long newByteOffset) {
        return copySlice(key, newByteOffset, eventTimes, previousAppendTimeMicros);
    }

    public Slice withPreviousAppendTime(long timeMicros) {
        return copySlice(objectKey, byteOffset, eventTimes, timeMicros);
    }

    /** Returns this slice with at most one range, which covers all of {@code eventTimes}. */
    public Slice mergeEventTimeRanges() {
        EventTimeRanges.Range bounds = eventTimes == null ? null : eventTimes.getBounds();
        return bounds == null
                ? this
                : copySlice(objectKey, byteOffset, new EventTimeRanges(List.of(bounds)), previousAppendTimeMicros);
    }

    /** Returns false if all events of the segment before this slice are known to precede {@code timeMicros}. */
    public boolean mayFollowEventFrom(long timeMicros) {
        return (previousAppendTimeMicros == null ? firstAppendTimeMicros : previousAppendTimeMicros) >= timeMicros;
    }

    private Slice copySlice(
            String key, long newByteOffset, @Nullable EventTimeRanges newEventTimes, @Nullable Long previousMicros) {
        return new Slice(
                key,
                newByteOffset,
                byteLength,
                checksum,
                firstOffset,
                eventCount,
                firstAppendTimeMicros,
                lastAppendTimeMicros,
                recordBytes,
                pageIndexLength,
                pageIndexChecksum,
                newEventTimes,
                previousMicros);
    }
}
