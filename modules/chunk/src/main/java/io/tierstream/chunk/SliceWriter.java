package io.tierstream.chunk;

import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.StreamConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.apache.parquet.format.ColumnMetaData;

/** Writes the slices of one chunk, and collects its footer. Not thread-safe. */
final class SliceWriter {
    private final String objectKey;
    private final StreamConfig config;
    private final ChunkOutput output;
    private final PageCompressor compressor;
    private final ColumnWriter writer;
    private final ParquetSchema schema;
    private final ChunkFooter footer;

    SliceWriter(String objectKey, StreamConfig config, ChunkOutput output, PageCompressor compressor) {
        this.objectKey = objectKey;
        this.config = config;
        this.output = output;
        this.compressor = compressor;
        writer = new ColumnWriter(new PageWriter(output, compressor));
        schema = ParquetSchema.convertColumns(config.columns());
        footer = new ChunkFooter(schema.elements());
    }

    ChunkFooter getFooter() {
        return footer;
    }

    Slice writeSlice(SliceInput input) {
        input.checkBuffers();
        var rows = new SortedRows(input, compressor);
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
        List<ColumnMetaData> columns = new ArrayList<>(writeLeadingColumns(input, rows));
        BinaryColumn values = rows.collectValues();
        columns.add(writer.writeBinaries(values, boundaryListener));
        if (!config.columns().isEmpty()) {
            writeDeclaredColumns(values, columns);
        }
        footer.addRowGroup(firstPageOffset, input.getEventCount(), rows.isInKeyOrder(), columns);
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

    private List<ColumnMetaData> writeLeadingColumns(SliceInput input, SortedRows rows) {
        HeaderColumns headers = rows.collectHeaders();
        return List.of(
                writer.writeConstantText(BuiltInColumns.STREAM, input.getStreamName(), input.getEventCount()),
                writer.writeSegmentId(input.getSegmentId(), input.getEventCount()),
                writer.writeLongs(BuiltInColumns.EVENT_OFFSET, rows.collectOffsets()),
                rows.isInKeyOrder()
                        ? writer.writeKeys(rows.getKeys(), rows.collectKeyIds())
                        : writer.writeInterned(BuiltInColumns.KEY, rows.getKeys(), rows.collectKeyIds()),
                writer.writeLongs(BuiltInColumns.APPEND_TIME, rows.collectAppendTimes()),
                writer.writeLongs(BuiltInColumns.EVENT_TIME, rows.collectEventTimes()),
                writer.writeBinaries(headers.names(), entryIndex -> {}),
                writer.writeBinaries(headers.values(), entryIndex -> {}));
    }

    private void writeDeclaredColumns(BinaryColumn values, List<ColumnMetaData> columns) {
        var extractor = new FieldExtractor(config.columns(), values.getEntryCount());
        for (int rowIndex = 0; rowIndex < values.getEntryCount(); rowIndex++) {
            byte[] value = values.copyEntry(rowIndex);
            if (value == null) {
                extractor.addNullRow();
            } else {
                extractor.addRow(value, 0, value.length);
            }
        }
        for (ExtractedColumn column : extractor.getColumns()) {
            columns.add(column.writeValues(schema.columns().get(columns.size()), writer));
        }
        for (ExtractedColumn column : extractor.getColumns()) {
            columns.add(column.writeStatuses(schema.columns().get(columns.size()), writer));
        }
    }
}
