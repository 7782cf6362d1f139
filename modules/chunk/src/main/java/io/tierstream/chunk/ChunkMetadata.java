package io.tierstream.chunk;

import com.github.luben.zstd.ZstdException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** The decoded footer of a stored chunk, which describes each of its slices. */
public final class ChunkMetadata {
    /** The start of the key of every shared chunk since format version 2. */
    public static final String SHARED_PREFIX = "data/shared/";

    /** The start of the file name of a chunk that a compaction has made from slices of shared chunks. */
    public static final String UNSHARED_NAME_PREFIX = "compacted-unshared-";

    /** The footer length and the magic number that end a Parquet file. */
    public static final int TRAILER_BYTES = 2 * Integer.BYTES;

    private final String objectKey;
    private final List<SchemaElement> schema;
    private final List<RowGroup> rowGroups;

    /** The least and the greatest value of a column, both included. */
    public record Bounds<T>(T min, T max) {}

    /** The columns that decide whether a row belongs to a selection of events. */
    public enum PositionColumn {
        EVENT_OFFSET,
        APPEND_TIME
    }

    /**
     * The statistics of one slice.
     *
     * @param keys null if every key is null
     * @param eventTimes null if no event has an event time
     */
    public record SliceStatistics(
            long segmentId,
            int rowCount,
            long firstPageOffset,
            Bounds<Long> offsets,
            Bounds<Long> appendTimes,
            @Nullable Bounds<Bytes> keys,
            long nullKeyCount,
            @Nullable Bounds<Long> eventTimes,
            long nullEventTimeCount) {}

    /** Reads a range of the chunk. The result needs no release. */
    public interface RangeReader {
        ByteBuf readRange(long offset, int length);
    }

    private ChunkMetadata(String objectKey, FileMetaData footer) {
        this.objectKey = objectKey;
        // Earlier formats have the same columns without field ids.
        schema = footer.getSchema().size() > ParquetSchema.BUILT_IN.elements().size()
                ? footer.getSchema()
                : ParquetSchema.BUILT_IN.elements();
        rowGroups = footer.getRow_groups();
    }

    /** Returns whether the chunk with {@code objectKey} holds the slices of several streams. */
    public static boolean isShared(String objectKey) {
        // Format version 1 has no prefix for them.
        return objectKey.startsWith(SHARED_PREFIX) || objectKey.endsWith("-shared.parquet");
    }

    /** Returns whether a compaction or a merge, and not tiering, has written the chunk {@code objectKey}. */
    public static boolean isCompacted(String objectKey) {
        return objectKey.contains("/compacted-");
    }

    /** Returns whether the events of a stream's own chunk were in none before, or else all were. */
    public static boolean hasNewEvents(String objectKey) {
        return !isCompacted(objectKey) || objectKey.contains("/" + UNSHARED_NAME_PREFIX);
    }

    /** Returns the length of the footer with its trailer. {@code tail} is the end of a chunk, of at least the trailer. */
    public static int getFooterLength(String objectKey, ByteBuf tail) {
        int trailerIndex = tail.writerIndex() - TRAILER_BYTES;
        if (tail.readableBytes() < TRAILER_BYTES
                || tail.getInt(trailerIndex + Integer.BYTES) != ChunkFormat.PARQUET_MAGIC
                || tail.getIntLE(trailerIndex) + TRAILER_BYTES <= TRAILER_BYTES) {
            throw createCorruptionError(objectKey, "it has no Parquet trailer", null);
        }
        return tail.getIntLE(trailerIndex) + TRAILER_BYTES;
    }

    /** Decodes the footer that ends {@code tail}, whose indexes are left unchanged. */
    public static ChunkMetadata decodeFooter(String objectKey, ByteBuf tail) {
        int footerLength = getFooterLength(objectKey, tail);
        try {
            // Thrift reads single bytes, which from a ByteBuf would dominate the type profiles that appends share.
            var input = new ByteArrayInputStream(
                    ByteBufUtil.getBytes(tail, tail.writerIndex() - footerLength, footerLength));
            return new ChunkMetadata(objectKey, Util.readFileMetaData(input));
        } catch (IOException | IndexOutOfBoundsException exception) {
            throw createCorruptionError(objectKey, String.valueOf(exception.getMessage()), exception);
        }
    }

    /** Returns the statistics of the slices, in the order of their rows. */
    public List<SliceStatistics> listSlices() {
        return rowGroups.stream().map(ChunkMetadata::describeSlice).toList();
    }

    /** Returns the statistics of the declared columns, in order of declaration. */
    public List<ColumnStatistics> listDeclaredColumns() {
        int firstIndex = ParquetSchema.BUILT_IN.columns().size();
        int declaredCount = (rowGroups.get(0).getColumnsSize() - firstIndex) / 2; // Each has a status column too.
        return IntStream.range(0, declaredCount)
                .mapToObj(index -> ColumnStatistics.combineSlices(
                        ChunkSchema.getDeclaredFieldId(index),
                        rowGroups.stream()
                                .map(group -> group.getColumns()
                                        .get(firstIndex + index)
                                        .getMeta_data())
                                .toList()))
                .toList();
    }

    /** Returns the values of {@code positionColumn} in the slice with {@code sliceIndex}, in row order. */
    public long[] readColumn(int sliceIndex, PositionColumn positionColumn, RangeReader reader) {
        Column column = positionColumn == PositionColumn.EVENT_OFFSET
                ? BuiltInColumns.EVENT_OFFSET
                : BuiltInColumns.APPEND_TIME;
        RowGroup group = rowGroups.get(sliceIndex);
        ColumnMetaData metadata = getColumn(group, column);
        ByteBuf input =
                reader.readRange(metadata.getData_page_offset(), Math.toIntExact(metadata.getTotal_compressed_size()));
        try (var pages = new PageReader(input)) {
            return new ColumnReader(pages, Math.toIntExact(group.getNum_rows())).readLongs(column);
        } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException | ZstdException exception) {
            throw createCorruptionError(objectKey, String.valueOf(exception.getMessage()), exception);
        }
    }

    List<SchemaElement> getSchema() {
        return schema;
    }

    List<RowGroup> getRowGroups() {
        return rowGroups;
    }

    static TierstreamException createCorruptionError(String objectKey, String detail, @Nullable Throwable cause) {
        return new TierstreamException(
                ErrorCode.DATA_CORRUPT,
                "the chunk with objectKey=%s is corrupt: %s".formatted(objectKey, detail),
                cause);
    }

    private static SliceStatistics describeSlice(RowGroup group) {
        Statistics keys = getColumn(group, BuiltInColumns.KEY).getStatistics();
        Statistics eventTimes = getColumn(group, BuiltInColumns.EVENT_TIME).getStatistics();
        return new SliceStatistics(
                decodeBounds(getColumn(group, BuiltInColumns.SEGMENT_ID).getStatistics())
                        .min(),
                Math.toIntExact(group.getNum_rows()),
                group.getFile_offset(),
                decodeBounds(getColumn(group, BuiltInColumns.EVENT_OFFSET).getStatistics()),
                decodeBounds(getColumn(group, BuiltInColumns.APPEND_TIME).getStatistics()),
                keys.isSetMin_value()
                        ? new Bounds<>(Bytes.wrap(keys.getMin_value()), Bytes.wrap(keys.getMax_value()))
                        : null,
                keys.getNull_count(),
                eventTimes.isSetMin_value() ? decodeBounds(eventTimes) : null,
                eventTimes.getNull_count());
    }

    private static ColumnMetaData getColumn(RowGroup group, Column column) {
        return group.getColumns().get(column.index()).getMeta_data();
    }

    private static Bounds<Long> decodeBounds(Statistics statistics) {
        return new Bounds<>(
                ColumnStatistics.decodeLong(statistics.getMin_value()),
                ColumnStatistics.decodeLong(statistics.getMax_value()));
    }
}
