package io.tierstream.store.state;

import io.tierstream.protocol.model.Slice;
import java.util.ArrayList;
import java.util.List;

/** The tiered prefix of a segment: consecutive slices from offset 0, searchable by offset and append time. */
public final class SliceIndex {
    private final List<Slice> slices = new ArrayList<>(0);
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

    List<Slice> getSlices() {
        return List.copyOf(slices);
    }

    void addSlice(Slice slice) {
        if (slice.firstOffset() != getEndOffset()) {
            throw new IllegalStateException("slice=%s does not start at offset=%d".formatted(slice, getEndOffset()));
        }
        slices.add(slice);
        storedBytes += slice.byteLength();
    }
}
