package io.tierstream.store.state;

import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Slice;
import java.util.ArrayList;
import java.util.List;

/** The tiered prefix of a segment: consecutive slices from offset 0, searchable by offset and append time. */
public final class SliceIndex {
    private final List<Slice> slices = new ArrayList<>(0);

    /** The encodings of a prefix of the slices, which every checkpoint repeats. */
    private List<Bytes> encodedSlices = new ArrayList<>(0);

    private long storedBytes;

    public long getEndOffset() {
        return slices.isEmpty() ? 0 : slices.getLast().getEndOffset();
    }

    public long getStoredBytes() {
        return storedBytes;
    }

    /** Returns up to {@code maxCount} slices, from the first that has an event at or after both lower bounds. */
    public List<Slice> findSlices(long offset, long minAppendTimeMicros, int maxCount) {
        int low = 0;
        int high = slices.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            Slice slice = slices.get(middle);
            if (slice.getEndOffset() > offset && slice.lastAppendTimeMicros() >= minAppendTimeMicros) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return List.copyOf(slices.subList(low, low + Math.min(maxCount, slices.size() - low)));
    }

    /** Returns the encoding of each slice. Only those that were added since the last call are encoded now. */
    List<Bytes> encodeSlices() {
        for (Slice slice : slices.subList(encodedSlices.size(), slices.size())) {
            encodedSlices.add(Bytes.wrap(RecordCodec.encodeToArray(Slice.class, slice)));
        }
        return List.copyOf(encodedSlices);
    }

    /** Fills an empty index from the result of {@link #encodeSlices}. */
    void restoreSlices(List<Bytes> encodings) {
        encodings.forEach(encoding -> addSlice(RecordCodec.decode(Slice.class, encoding.getArray())));
        encodedSlices.addAll(encodings);
    }

    void discardEncodedSlices() {
        encodedSlices = new ArrayList<>(0);
    }

    void addSlice(Slice slice) {
        if (slice.firstOffset() != getEndOffset()) {
            throw new IllegalStateException("slice=%s does not start at offset=%d".formatted(slice, getEndOffset()));
        }
        slices.add(slice);
        storedBytes += slice.byteLength();
    }
}
