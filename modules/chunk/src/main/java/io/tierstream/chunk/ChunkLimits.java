package io.tierstream.chunk;

import io.tierstream.protocol.model.DeclaredColumn;
import io.tierstream.protocol.model.StreamConfig;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the heap with which a chunk is encoded, and the stored length of its slices. Both grow with rows, slices and declared
 * columns, and not only with the bytes of the events.
 *
 * @param maxSliceCount of a chunk
 * @param maxEventCount of a slice
 * @param maxRecordBytes of a slice
 */
public record ChunkLimits(int maxSliceCount, int maxEventCount, int maxRecordBytes) {
    /** About what a declared column adds to a stored slice in page headers and footer entries. */
    public static final int DECLARED_COLUMN_BYTES = 128;

    /** Slices times Parquet columns. Each is an object of about 400 bytes while the footer is written or read. */
    private static final int MAX_COLUMN_CHUNK_COUNT = 128 << 10;

    /** Events times declared columns. Each takes at least 9 bytes of heap, and at most about as many in the slice. */
    private static final int MAX_CELL_COUNT = 1 << 20;

    /** String columns can store a slice's values a second time, and the slice should fit in one message. */
    private static final int MAX_RECORD_BYTES_WITH_STRINGS = 17 << 20;

    public static ChunkLimits computeLimits(StreamConfig config) {
        int columnCount = config.columns().size();
        boolean hasStrings = config.columns().stream().anyMatch(column -> column.type() == DeclaredColumn.Type.STRING);
        return new ChunkLimits(
                MAX_COLUMN_CHUNK_COUNT / (ParquetSchema.BUILT_IN.columns().size() + 2 * columnCount),
                2 * computeMinFullEventCount(columnCount),
                hasStrings ? MAX_RECORD_BYTES_WITH_STRINGS : SliceInput.MAX_RECORD_BYTES);
    }

    /** Returns the least event count of a slice that ends because of its event count, with {@code columnCount} declared columns. */
    public static int computeMinFullEventCount(int columnCount) {
        return Math.min(SliceInput.FULL_EVENT_COUNT, MAX_CELL_COUNT / 2 / Math.max(columnCount, 1));
    }

    /** Returns the slices of each chunk, with the events of {@code inputs} in order. A chunk also ends at {@code fullChunkBytes} of records. */
    public List<List<SliceInput>> planChunks(List<SliceInput> inputs, long fullChunkBytes) {
        List<SliceInput> slices = new ArrayList<>(inputs.size());
        inputs.forEach(input -> addSlices(input, slices));
        List<List<SliceInput>> chunks = new ArrayList<>(1);
        for (int startIndex = 0, endIndex = 0; startIndex < slices.size(); startIndex = endIndex) {
            int maxEndIndex = Math.min(slices.size(), startIndex + maxSliceCount);
            for (long byteCount = 0; endIndex < maxEndIndex && byteCount < fullChunkBytes; endIndex++) {
                byteCount += slices.get(endIndex).getRecordBytes();
            }
            chunks.add(slices.subList(startIndex, endIndex));
        }
        return chunks;
    }

    /** A single event is within the limits. */
    private void addSlices(SliceInput input, List<SliceInput> slices) {
        if (input.getEventCount() <= maxEventCount && input.getRecordBytes() <= maxRecordBytes) {
            slices.add(input);
        } else {
            input.splitInHalves().forEach(half -> addSlices(half, slices));
        }
    }
}
