package io.tierstream.chunk;

import io.netty.buffer.ByteBufAllocator;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.model.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.apache.parquet.format.ColumnMetaData;

/** Encodes slices as one Parquet file with a row group for each. Thread-safe; equal inputs give equal bytes. */
public final class ChunkWriter {
    /** The typical size of the page headers and footer entry of one slice. It only sizes buffers. */
    private static final int SLICE_METADATA_BYTES = 1536;

    private ChunkWriter() {}

    /**
     * Encodes {@code inputs}, each of which has at least one event. The result does not refer to their buffers.
     *
     * @param objectKey the name under which the caller will store the content
     */
    public static EncodedChunk writeChunk(ByteBufAllocator allocator, String objectKey, List<SliceInput> inputs) {
        long estimatedBytes = 0;
        for (SliceInput input : inputs) {
            if (input.getEventCount() == 0) {
                throw new IllegalArgumentException(
                        "slice of segmentId=%d has eventCount=0, expected at least 1".formatted(input.getSegmentId()));
            }
            estimatedBytes += input.getRecordBytes() + SLICE_METADATA_BYTES;
        }
        try (var output = new ChunkOutput(allocator, estimatedBytes);
                var compressor = new PageCompressor()) {
            var columnWriter = new ColumnWriter(new PageWriter(output, compressor));
            var footer = new ChunkFooter();
            List<Slice> slices = new ArrayList<>(inputs.size());
            output.reserveBytes(Integer.BYTES).writeInt(ChunkFormat.PARQUET_MAGIC);
            for (SliceInput input : inputs) {
                input.checkBuffers();
                slices.add(
                        writeSlice(objectKey, input, new SortedRows(input, compressor), output, columnWriter, footer));
            }
            footer.writeTo(output);
            return new EncodedChunk(output.detachContent(), List.copyOf(slices));
        }
    }

    private static Slice writeSlice(
            String objectKey,
            SliceInput input,
            SortedRows rows,
            ChunkOutput output,
            ColumnWriter writer,
            ChunkFooter footer) {
        long byteOffset = output.getFileOffset();
        output.resetChecksum();
        output.reserveBytes(Integer.BYTES).writeMedium(ChunkFormat.SLICE_MAGIC).writeByte(ChunkFormat.VERSION);
        long firstPageOffset = output.getFileOffset();
        List<PageIndex.Boundary> boundaries = new ArrayList<>();
        IntConsumer boundaryListener = rowIndex -> boundaries.add(new PageIndex.Boundary(
                rowIndex,
                Math.toIntExact(output.getFileOffset() - byteOffset),
                output.getChecksum(),
                rows.copyKey(Math.min(rowIndex, input.getEventCount() - 1))));
        footer.addRowGroup(
                firstPageOffset,
                input.getEventCount(),
                rows.isInKeyOrder(),
                writeColumns(writer, input, rows, boundaryListener));
        byte[] pageIndex = rows.isInKeyOrder() && boundaries.size() > 2
                ? RecordCodec.encodeToArray(PageIndex.class, new PageIndex(boundaries))
                : new byte[0];
        output.reserveBytes(pageIndex.length).writeBytes(pageIndex);
        return new Slice(
                objectKey,
                byteOffset,
                Math.toIntExact(output.getFileOffset() - byteOffset),
                output.getChecksum(),
                input.getFirstOffset(),
                input.getEventCount(),
                input.getAppendTimeMicros(0),
                input.getAppendTimeMicros(input.getBlockCount() - 1),
                input.getRecordBytes(),
                pageIndex.length,
                Checksums.computeChecksum(pageIndex),
                rows.coverEventTimes(),
                input.getPreviousAppendTimeMicros());
    }

    private static List<ColumnMetaData> writeColumns(
            ColumnWriter writer, SliceInput input, SortedRows rows, IntConsumer valueBoundaryListener) {
        HeaderColumns headers = rows.collectHeaders();
        return List.of(
                writer.writeStreamName(input.getStreamName(), input.getEventCount()),
                writer.writeSegmentId(input.getSegmentId(), input.getEventCount()),
                writer.writeLongs(Column.EVENT_OFFSET, rows.collectOffsets()),
                rows.isInKeyOrder()
                        ? writer.writeKeys(rows.getKeys(), rows.collectKeyIds())
                        : writer.writeKeysWithDictionary(rows.getKeys(), rows.collectKeyIds()),
                writer.writeLongs(Column.APPEND_TIME, rows.collectAppendTimes()),
                writer.writeLongs(Column.EVENT_TIME, rows.collectEventTimes()),
                writer.writeBinaries(headers.names(), entryIndex -> {}),
                writer.writeBinaries(headers.values(), entryIndex -> {}),
                writer.writeBinaries(rows.collectValues(), valueBoundaryListener));
    }
}
