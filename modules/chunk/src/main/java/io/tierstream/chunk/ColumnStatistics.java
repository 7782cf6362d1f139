package io.tierstream.chunk;

import io.netty.buffer.Unpooled;
import io.tierstream.protocol.model.Bytes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Comparator;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * The statistics of one column in a whole chunk. Bounds have Parquet's plain encoding without a length, which is also Iceberg's.
 *
 * @param bounds null if all values are null, or if a string is too long
 */
public record ColumnStatistics(int fieldId, long nullCount, ChunkMetadata.@Nullable Bounds<Bytes> bounds) {
    /** Combines the column chunks of all slices. */
    static ColumnStatistics combineSlices(int fieldId, List<ColumnMetaData> columns) {
        long nullCount = columns.stream()
                .mapToLong(column -> column.getStatistics().getNull_count())
                .sum();
        List<Statistics> withValues = columns.stream()
                .filter(column -> column.getStatistics().getNull_count() < column.getNum_values())
                .map(ColumnMetaData::getStatistics)
                .toList();
        if (withValues.isEmpty() || !withValues.stream().allMatch(Statistics::isSetMin_value)) {
            return new ColumnStatistics(fieldId, nullCount, null);
        }
        Comparator<Bytes> order = getOrder(columns.get(0).getType());
        return new ColumnStatistics(
                fieldId,
                nullCount,
                new ChunkMetadata.Bounds<>(
                        withValues.stream()
                                .map(statistics -> Bytes.wrap(statistics.getMin_value()))
                                .min(order)
                                .orElseThrow(),
                        withValues.stream()
                                .map(statistics -> Bytes.wrap(statistics.getMax_value()))
                                .max(order)
                                .orElseThrow()));
    }

    static byte[] encodeLong(long value) {
        return ByteBuffer.allocate(Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(value)
                .array();
    }

    static long decodeLong(byte[] encoded) {
        return Unpooled.wrappedBuffer(encoded).readLongLE();
    }

    private static Comparator<Bytes> getOrder(Type type) {
        return switch (type) {
            case INT64 -> Comparator.comparingLong(value -> decodeLong(value.getArray()));
            case DOUBLE -> Comparator.comparingDouble(value -> Double.longBitsToDouble(decodeLong(value.getArray())));
            default -> Comparator.naturalOrder();
        };
    }
}
