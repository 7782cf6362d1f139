package io.tierstream.store.index;

import io.tierstream.protocol.model.KeyRange;

/** The keys from {@code firstKey} to {@code lastKey}, both included. */
public record IndexRange(IndexKey firstKey, IndexKey lastKey) {
    public static final IndexRange ALL =
            new IndexRange(IndexKey.ofSlice(0, 0, 0), IndexKey.ofKeyIndexState(Long.MAX_VALUE));

    public static IndexRange ofKey(IndexKey key) {
        return new IndexRange(key, key);
    }

    /** Returns the slices of a stream. */
    public static IndexRange ofStream(long streamId) {
        return ofStreamFrom(streamId, Long.MIN_VALUE, 0);
    }

    /** Returns the slices of a stream from the one with the given position on, in segment and offset order. */
    public static IndexRange ofStreamFrom(long streamId, long segmentId, long offset) {
        return new IndexRange(
                IndexKey.ofSlice(streamId, segmentId, offset + 1),
                IndexKey.ofSlice(streamId, Long.MAX_VALUE, Long.MAX_VALUE));
    }

    /** Returns the slices of a segment from the one with {@code offset} on. */
    public static IndexRange ofSegmentFrom(long streamId, long segmentId, long offset) {
        return new IndexRange(
                IndexKey.ofSlice(streamId, segmentId, offset + 1),
                IndexKey.ofSlice(streamId, segmentId, Long.MAX_VALUE));
    }

    /** Returns a stream's fingerprints in a range of windows, newest first. */
    public static IndexRange ofFingerprints(long streamId, long minWindowNumber, long maxWindowNumber) {
        return new IndexRange(
                IndexKey.ofFingerprints(streamId, maxWindowNumber), IndexKey.ofFingerprints(streamId, minWindowNumber));
    }

    /** Returns the fingerprints of all streams from {@code streamId} on. */
    public static IndexRange ofFingerprintsFrom(long streamId) {
        return new IndexRange(
                IndexKey.ofFingerprints(streamId, Long.MAX_VALUE), IndexKey.ofFingerprints(Long.MAX_VALUE, 0));
    }

    /** Returns all entries of the key indexes of a range of streams. */
    public static IndexRange ofKeyIndexes(long firstStreamId, long lastStreamId) {
        return new IndexRange(IndexKey.ofKeyProgress(firstStreamId, 0), IndexKey.ofKeyIndexState(lastStreamId));
    }

    public static IndexRange ofKeyProgress(long streamId) {
        return new IndexRange(
                IndexKey.ofKeyProgress(streamId, 0), IndexKey.ofKeyProgress(streamId, Long.MAX_VALUE - 2));
    }

    /** Includes the end of {@code keys}. */
    public static IndexRange ofLatestKeys(long streamId, KeyRange keys) {
        return new IndexRange(IndexKey.ofLatestKey(streamId, keys.start()), IndexKey.ofLatestKey(streamId, keys.end()));
    }

    boolean contains(IndexKey key) {
        return firstKey.compareTo(key) <= 0 && key.compareTo(lastKey) <= 0;
    }

    boolean overlaps(PageReference page) {
        return firstKey.compareTo(page.lastKey()) <= 0 && page.firstKey().compareTo(lastKey) <= 0;
    }

    boolean encloses(PageReference page) {
        return contains(page.firstKey()) && contains(page.lastKey());
    }
}
