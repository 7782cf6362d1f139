package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.Storage;
import io.tierstream.protocol.model.StreamConfig;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.apache.parquet.format.ColumnMetaData;
import org.jspecify.annotations.Nullable;

/** Writes the slices of one chunk, and collects its footer. Not thread-safe. */
final class SliceWriter {
    private final String objectKey;
    private final StreamConfig config;
    private final ChunkOutput output;
    private final EventValues values;
    private final SortedRows rows;
    private final @Nullable SliceShredder shredder;
    private final ColumnWriter writer;
    private final ParquetSchema schema;
    private final ChunkFooter footer;

    SliceWriter(String objectKey, StreamConfig config, ChunkOutput output, ChunkWorkspace workspace) {
        this.objectKey = objectKey;
        this.config = config;
        this.output = output;
        values = workspace.values();
        rows = workspace.rows();
        shredder = config.storage() == Storage.COLUMNS ? new SliceShredder(values, workspace.compressor()) : null;
        writer = new ColumnWriter(new PageWriter(output, workspace.compressor()));
        schema = ParquetSchema.convertColumns(config.columns());
        footer = new ChunkFooter(schema.elements());
    }

    ChunkFooter getFooter() {
        return footer;
    }

    Slice writeSlice(SliceInput input) {
        rows.loadSlice(input);
        List<ExtractedColumn> declaredColumns = config.columns().isEmpty() ? List.of() : extractColumns();
        ByteBuf section = shredder != null && rows.isInKeyOrder() ? shredder.shredValues(rows.collectKeyIds()) : null;
        long byteOffset = output.getFileOffset();
        output.resetChecksum();
        output.reserveBytes(Integer.BYTES)
                .writeMedium(ChunkFormat.SLICE_MAGIC)
                .writeByte(section == null ? ChunkFormat.VERSION : ChunkFormat.SHREDDED_VERSION);
        long firstPageOffset = output.getFileOffset();
        List<PageIndex.Boundary> boundaries = new ArrayList<>();
        IntConsumer boundaryListener = rowIndex -> boundaries.add(new PageIndex.Boundary(
                rowIndex,
                Math.toIntExact(output.getFileOffset() - byteOffset),
                output.getChecksum(),
                rows.copyKey(Math.min(rowIndex, input.getEventCount() - 1))));
        List<ColumnMetaData> columns = new ArrayList<>(writeLeadingColumns(input));
        columns.add(writer.writeValues(values, boundaryListener));
        if (section != null) {
            output.reserveBytes(section.readableBytes()).writeBytes(section);
        }
        declaredColumns.forEach(
                column -> columns.add(column.writeValues(schema.columns().get(columns.size()), writer)));
        declaredColumns.forEach(
                column -> columns.add(column.writeStatuses(schema.columns().get(columns.size()), writer)));
        footer.addRowGroup(firstPageOffset, input.getEventCount(), rows.isInKeyOrder(), columns);
        byte[] pageIndex = rows.isInKeyOrder() && section == null && boundaries.size() > 2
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

    private List<ColumnMetaData> writeLeadingColumns(SliceInput input) {
        int rowCount = input.getEventCount();
        HeaderColumns headers = rows.collectHeaders();
        return List.of(
                writer.writeConstantText(BuiltInColumns.STREAM, input.getStreamName(), rowCount),
                writer.writeSegmentId(input.getSegmentId(), rowCount),
                writer.writeLongs(BuiltInColumns.EVENT_OFFSET, rows.collectOffsets(), rowCount),
                rows.isInKeyOrder()
                        ? writer.writeKeys(rows.getKeys(), rows.collectKeyIds(), rowCount)
                        : writer.writeInterned(BuiltInColumns.KEY, rows.getKeys(), rows.collectKeyIds(), rowCount),
                writer.writeLongs(BuiltInColumns.APPEND_TIME, rows.collectAppendTimes(), rowCount),
                writer.writeLongs(BuiltInColumns.EVENT_TIME, rows.collectEventTimes(), rowCount),
                headers == null
                        ? writer.writeNulls(BuiltInColumns.HEADER_NAME, rowCount)
                        : writer.writeRepeated(headers.names()),
                headers == null
                        ? writer.writeNulls(BuiltInColumns.HEADER_VALUE, rowCount)
                        : writer.writeRepeated(headers.values()));
    }

    private List<ExtractedColumn> extractColumns() {
        var extractor = new FieldExtractor(config.columns(), values.getRowCount());
        byte[] value = {};
        for (int rowIndex = 0; rowIndex < values.getRowCount(); rowIndex++) {
            if (values.isNull(rowIndex)) {
                extractor.addNullRow();
            } else {
                value = ByteArrays.grow(value, values.getLength(rowIndex) + EventValues.PADDING_BYTES, 0);
                values.copyValue(rowIndex, value, 0);
                extractor.addRow(value, 0, values.getLength(rowIndex));
            }
        }
        return extractor.getColumns();
    }
}
