package io.tierstream.chunk;

import io.netty.buffer.ByteBufAllocator;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.StreamConfig;
import java.util.List;

/** Encodes slices as one Parquet file with a row group for each. Thread-safe; equal inputs give equal bytes. */
public final class ChunkWriter {
    /** The typical size of the page headers and footer entry of one slice. It only sizes buffers. */
    private static final int SLICE_METADATA_BYTES = 1536;

    private ChunkWriter() {}

    /** Encodes a chunk with only the built-in columns, whose slices may be of several streams. */
    public static EncodedChunk writeChunk(ByteBufAllocator allocator, String objectKey, List<SliceInput> inputs) {
        return writeChunk(allocator, objectKey, StreamConfig.DEFAULT, inputs);
    }

    /**
     * Encodes {@code inputs}, each of which has at least one event. The result does not refer to their buffers.
     *
     * @param objectKey the name under which the caller will store the content
     * @param config has the declared columns and the storage of the inputs
     */
    public static EncodedChunk writeChunk(
            ByteBufAllocator allocator, String objectKey, StreamConfig config, List<SliceInput> inputs) {
        long estimatedBytes = 0;
        for (SliceInput input : inputs) {
            if (input.getEventCount() == 0) {
                throw new IllegalArgumentException(
                        "slice of segmentId=%d has eventCount=0, expected at least 1".formatted(input.getSegmentId()));
            }
            estimatedBytes += input.getRecordBytes() + SLICE_METADATA_BYTES;
        }
        try (var output = new ChunkOutput(allocator, estimatedBytes);
                var workspace = ChunkWorkspace.acquireWorkspace()) {
            var writer = new SliceWriter(objectKey, config, output, workspace);
            output.reserveBytes(Integer.BYTES).writeInt(ChunkFormat.PARQUET_MAGIC);
            List<Slice> slices = inputs.stream().map(writer::writeSlice).toList();
            writer.getFooter().writeTo(output);
            return new EncodedChunk(output.detachContent(), slices);
        }
    }
}
