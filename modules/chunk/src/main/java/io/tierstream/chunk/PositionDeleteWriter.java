package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierstream.chunk.ChunkSchema.FieldType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;

/**
 * Encodes the Parquet file with which an Iceberg table hides rows of one chunk: the columns {@code file_path} and {@code pos}.
 * A chunk can have hundreds of millions of rows, so it holds only one row group's indexes unencoded. Not thread-safe.
 */
public final class PositionDeleteWriter implements AutoCloseable {
    /** Reserved by the Iceberg specification. */
    private static final int FILE_PATH_FIELD_ID = 2147483546;

    private static final int POSITION_FIELD_ID = 2147483545;

    private static final ParquetSchema SCHEMA = ParquetSchema.convertFields(
            "table",
            List.of(
                    ChunkSchema.createLeaf(FILE_PATH_FIELD_ID, "file_path", FieldType.STRING, true),
                    ChunkSchema.createLeaf(POSITION_FIELD_ID, "pos", FieldType.LONG, true)));

    private static final int GROUP_ROW_COUNT = 1 << 18;

    private final String chunkUrl;
    private final ChunkOutput output = new ChunkOutput(UnpooledByteBufAllocator.DEFAULT, 0);
    private final PageCompressor compressor = new PageCompressor();
    private final ColumnWriter writer = new ColumnWriter(new PageWriter(output, compressor));
    private final List<RowGroup> groups = new ArrayList<>();
    private final LongArrayList pendingIndexes = new LongArrayList();
    private long rowCount;

    public PositionDeleteWriter(String chunkUrl) {
        this.chunkUrl = chunkUrl;
        output.reserveBytes(Integer.BYTES).writeInt(ChunkFormat.PARQUET_MAGIC);
    }

    /** {@code rowIndex} is greater than the previous one. */
    public void addRow(long rowIndex) {
        if (pendingIndexes.size() == GROUP_ROW_COUNT) {
            writeRowGroup();
        }
        pendingIndexes.add(rowIndex);
        rowCount++;
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Returns the file. Call it once, after at least one row. */
    public byte[] encodeDeletes() {
        writeRowGroup();
        ByteBuf footer = ChunkFooter.encodeFooter(SCHEMA.elements(), groups);
        output.reserveBytes(footer.readableBytes()).writeBytes(footer);
        ByteBuf content = output.detachContent();
        try {
            return ByteBufUtil.getBytes(content);
        } finally {
            content.release();
        }
    }

    @Override
    public void close() {
        compressor.close();
        output.close();
    }

    private void writeRowGroup() {
        long fileOffset = output.getFileOffset();
        long[] rowIndexes = pendingIndexes.toLongArray();
        pendingIndexes.clear();
        List<ColumnMetaData> columns = List.of(
                writer.writeConstantText(SCHEMA.getColumn(FILE_PATH_FIELD_ID), chunkUrl, rowIndexes.length),
                writer.writeLongs(SCHEMA.getColumn(POSITION_FIELD_ID), rowIndexes, rowIndexes.length));
        groups.add(ChunkFooter.createRowGroup(fileOffset, rowIndexes.length, columns));
    }
}
