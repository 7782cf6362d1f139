package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.SortingColumn;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/** Collects the row groups of one chunk and writes the Parquet footer, which declares the schema. Not thread-safe. */
final class ChunkFooter {
    /** The footer version that the Parquet specification asks every writer to state. */
    private static final int PARQUET_VERSION = 1;

    /** Ascending, with null keys first. */
    private static final List<SortingColumn> SORTING_COLUMNS = List.of(
            new SortingColumn(BuiltInColumns.KEY.index(), false, true),
            new SortingColumn(BuiltInColumns.EVENT_OFFSET.index(), false, true));

    private final List<SchemaElement> schema;
    private final List<RowGroup> rowGroups = new ArrayList<>();

    ChunkFooter(List<SchemaElement> schema) {
        this.schema = schema;
    }

    List<SchemaElement> getSchema() {
        return schema;
    }

    /** Adds a row group whose first page is at {@code fileOffset}. */
    void addRowGroup(long fileOffset, int groupRowCount, boolean keyOrder, List<ColumnMetaData> columns) {
        rowGroups.add(createRowGroup(fileOffset, groupRowCount, columns)
                .setSorting_columns(SORTING_COLUMNS.subList(keyOrder ? 0 : 1, SORTING_COLUMNS.size())));
    }

    /** Adds, and modifies, a row group of another chunk whose pages are {@code shiftBytes} later in this one. */
    void addMovedRowGroup(RowGroup group, long shiftBytes) {
        for (ColumnChunk chunk : group.getColumns()) {
            ColumnMetaData column = chunk.getMeta_data();
            column.setData_page_offset(column.getData_page_offset() + shiftBytes);
            if (column.isSetDictionary_page_offset()) {
                column.setDictionary_page_offset(column.getDictionary_page_offset() + shiftBytes);
            }
        }
        rowGroups.add(group.setFile_offset(group.getFile_offset() + shiftBytes));
    }

    /** Writes everything that follows the last row group. */
    void writeTo(ChunkOutput output) {
        ByteBuf encoded = encodeFooter();
        output.reserveBytes(encoded.readableBytes()).writeBytes(encoded);
    }

    ByteBuf encodeFooter() {
        return encodeFooter(schema, rowGroups);
    }

    static RowGroup createRowGroup(long fileOffset, int groupRowCount, List<ColumnMetaData> columns) {
        List<ColumnChunk> columnChunks = new ArrayList<>(columns.size());
        long uncompressedBytes = 0;
        long compressedBytes = 0;
        for (ColumnMetaData column : columns) {
            columnChunks.add(new ColumnChunk(0).setMeta_data(column));
            uncompressedBytes += column.getTotal_uncompressed_size();
            compressedBytes += column.getTotal_compressed_size();
        }
        return new RowGroup(columnChunks, uncompressedBytes, groupRowCount)
                .setFile_offset(fileOffset)
                .setTotal_compressed_size(compressedBytes);
    }

    /** Returns the footer and the trailer of a Parquet file, in a heap buffer. */
    static ByteBuf encodeFooter(List<SchemaElement> schema, List<RowGroup> groups) {
        long rowCount = groups.stream().mapToLong(RowGroup::getNum_rows).sum();
        int leafCount = (int) schema.stream().filter(SchemaElement::isSetType).count();
        FileMetaData metadata = new FileMetaData(PARQUET_VERSION, schema, rowCount, groups)
                .setCreated_by("tierstream version %d.0.0".formatted(ChunkFormat.VERSION))
                .setKey_value_metadata(List.of(
                        new KeyValue("tierstream.format.version").setValue(Integer.toString(ChunkFormat.VERSION))))
                .setColumn_orders(Collections.nCopies(leafCount, ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
        ByteBuf encoded = Unpooled.buffer(512 + 768 * groups.size());
        try {
            Util.writeFileMetaData(metadata, new ByteBufOutputStream(encoded));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return encoded.writeIntLE(encoded.readableBytes()).writeInt(ChunkFormat.PARQUET_MAGIC);
    }
}
