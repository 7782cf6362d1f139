package io.tierstream.iceberg;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;

import io.tierstream.chunk.ChunkMetadata.Bounds;
import io.tierstream.chunk.ChunkMetadata.SliceStatistics;
import io.tierstream.chunk.ChunkSchema;
import io.tierstream.chunk.ChunkSchema.Field;
import io.tierstream.chunk.ColumnStatistics;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.DeclaredColumn;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * The columns and partitions that all tables have, and the description of a chunk in those terms.
 *
 * <p>A file belongs to one partition, but a chunk can span any boundary in time. There is therefore one partition spec for
 * each of hours, days, months and years, and one without partitions. A chunk uses the finest in which it has one partition.
 */
final class TableSchema {
    static final String APPEND_TIME = ChunkSchema.APPEND_TIME.name();

    private static final int KEY_ID = ChunkSchema.KEY.id();
    private static final int APPEND_TIME_ID = ChunkSchema.APPEND_TIME.id();
    private static final int EVENT_TIME_ID = ChunkSchema.EVENT_TIME.id();
    private static final int SEGMENT_ID = ChunkSchema.SEGMENT_ID.id();

    /** Manifests have the statistics of this many declared columns, which bounds the size of an entry. Footers have all. */
    private static final int MAX_STATISTICS_COLUMN_COUNT = 16;

    private static final Schema BUILT_IN_SCHEMA = createSchema(List.of());

    /** A name mapping must cover every column of a file, so the stream's name is like a column that was dropped. */
    static final Schema CHUNK_SCHEMA = TypeUtil.join(BUILT_IN_SCHEMA, new Schema(convertField(ChunkSchema.STREAM)));

    /** Finest first. The index is the spec id. */
    static final List<PartitionSpec> SPECS = List.of(
            createSpec(0, "hour"),
            createSpec(1, "day"),
            createSpec(2, "month"),
            createSpec(3, "year"),
            PartitionSpec.builderFor(BUILT_IN_SCHEMA).withSpecId(4).build());

    static final Map<String, String> PROPERTIES = Map.of(
            // Chunks before format version 4 have no field ids.
            TableProperties.DEFAULT_NAME_MAPPING,
            NameMappingParser.toJson(MappingUtil.create(CHUNK_SCHEMA)),
            // A query for one hour reads a few whole manifests, and a commit rewrites the newest.
            TableProperties.MANIFEST_TARGET_SIZE_BYTES,
            Integer.toString(1 << 20),
            TableProperties.MANIFEST_MIN_MERGE_COUNT,
            "8",
            // Forbids the procedures of query engines that delete files.
            TableProperties.GC_ENABLED,
            "false",
            // Before Iceberg 1.11, Spark's vectorized reader fails on Parquet's delta encodings.
            TableProperties.PARQUET_VECTORIZATION_ENABLED,
            "false");

    private TableSchema() {}

    /** Returns the built-in columns in the order of their ids, the declared ones, and their statuses. */
    static Schema createSchema(List<DeclaredColumn> columns) {
        Map<String, String> docs = new HashMap<>();
        columns.forEach(column -> docs.put(
                column.name(),
                "The field %s of the value. %s.%s says why it is null, and is itself null in rows from before the column."
                        .formatted(column.formatPointer(), ChunkSchema.DECODE_STATUS, column.name())));
        return new Schema(ChunkSchema.listFields(columns).stream()
                .filter(field -> !field.equals(ChunkSchema.STREAM))
                .sorted(Comparator.comparing((Field field) -> field.name().equals(ChunkSchema.DECODE_STATUS))
                        .thenComparingInt(Field::id))
                .map(field -> NestedField.from(convertField(field))
                        .withDoc(docs.get(field.name()))
                        .build())
                .toList());
    }

    static DataFile describeChunk(
            String url, long sizeBytes, List<SliceStatistics> slices, List<ColumnStatistics> declaredColumns) {
        long rowCount = slices.stream().mapToLong(SliceStatistics::rowCount).sum();
        Map<Integer, ByteBuffer> lowerBounds = new HashMap<>();
        Map<Integer, ByteBuffer> upperBounds = new HashMap<>();
        BiConsumer<Integer, Function<SliceStatistics, @Nullable Bounds<Long>>> addBounds =
                (fieldId, getter) -> combineBounds(slices, getter).ifPresent(bounds -> {
                    lowerBounds.put(fieldId, Conversions.toByteBuffer(Types.LongType.get(), bounds.min()));
                    upperBounds.put(fieldId, Conversions.toByteBuffer(Types.LongType.get(), bounds.max()));
                });
        addBounds.accept(APPEND_TIME_ID, SliceStatistics::appendTimes);
        addBounds.accept(EVENT_TIME_ID, SliceStatistics::eventTimes);
        addBounds.accept(SEGMENT_ID, slice -> new Bounds<>(slice.segmentId(), slice.segmentId()));
        combineBounds(slices, SliceStatistics::keys).ifPresent(keys -> {
            lowerBounds.put(KEY_ID, ByteBuffer.wrap(keys.min().getArray()));
            upperBounds.put(KEY_ID, ByteBuffer.wrap(keys.max().getArray()));
        });
        Map<Integer, Long> nullCounts = new HashMap<>(Map.of(
                KEY_ID, slices.stream().mapToLong(SliceStatistics::nullKeyCount).sum(),
                EVENT_TIME_ID,
                        slices.stream()
                                .mapToLong(SliceStatistics::nullEventTimeCount)
                                .sum()));
        for (ColumnStatistics column :
                declaredColumns.stream().limit(MAX_STATISTICS_COLUMN_COUNT).toList()) {
            nullCounts.put(column.fieldId(), column.nullCount());
            Bounds<Bytes> bounds = column.bounds();
            if (bounds != null) {
                lowerBounds.put(column.fieldId(), ByteBuffer.wrap(bounds.min().getArray()));
                upperBounds.put(column.fieldId(), ByteBuffer.wrap(bounds.max().getArray()));
            }
        }
        Map<Integer, Long> valueCounts = new HashMap<>();
        nullCounts.keySet().forEach(fieldId -> valueCounts.put(fieldId, rowCount));
        var metrics = new Metrics(rowCount, null, valueCounts, nullCounts, null, lowerBounds, upperBounds);
        Bounds<Long> times = combineBounds(slices, SliceStatistics::appendTimes).orElseThrow();
        PartitionSpec spec = SPECS.stream()
                .filter(candidate -> getPartition(candidate, times.min()).equals(getPartition(candidate, times.max())))
                .findFirst()
                .orElseThrow();
        return DataFiles.builder(spec)
                .withPath(url)
                .withFormat(FileFormat.PARQUET)
                .withPartition(getPartition(spec, times.min()))
                .withFileSizeInBytes(sizeBytes)
                .withMetrics(metrics)
                .build();
    }

    static DeleteFile describeDeletes(String url, long sizeBytes, long rowCount, DataFile chunk) {
        // Some readers match a delete file with its chunk only by these bounds.
        Map<Integer, ByteBuffer> pathBounds = Map.of(
                MetadataColumns.DELETE_FILE_PATH.fieldId(),
                Conversions.toByteBuffer(Types.StringType.get(), chunk.location()));
        return FileMetadata.deleteFileBuilder(SPECS.get(chunk.specId()))
                .ofPositionDeletes()
                .withPath(url)
                .withFormat(FileFormat.PARQUET)
                .withPartition(chunk.partition())
                .withFileSizeInBytes(sizeBytes)
                .withMetrics(new Metrics(rowCount, null, null, null, null, pathBounds, pathBounds))
                .withReferencedDataFile(chunk.location())
                .build();
    }

    static Bounds<Long> getAppendTimes(DataFile chunk) {
        return getBounds(chunk, APPEND_TIME_ID);
    }

    static Bounds<Long> getSegmentIds(DataFile chunk) {
        return getBounds(chunk, SEGMENT_ID);
    }

    private static NestedField convertField(Field field) {
        List<NestedField> children =
                field.children().stream().map(TableSchema::convertField).toList();
        Type type = switch (field.type()) {
            case BOOLEAN -> Types.BooleanType.get();
            case LONG -> Types.LongType.get();
            case DOUBLE -> Types.DoubleType.get();
            case STRING -> Types.StringType.get();
            case TIMESTAMP -> Types.TimestampType.withZone();
            case BINARY -> Types.BinaryType.get();
            case LIST ->
                Types.ListType.ofRequired(
                        children.getFirst().fieldId(), children.getFirst().type());
            case STRUCT -> Types.StructType.of(children);
        };
        return field.required() ? required(field.id(), field.name(), type) : optional(field.id(), field.name(), type);
    }

    private static Bounds<Long> getBounds(DataFile chunk, int fieldId) {
        return new Bounds<>(
                Conversions.fromByteBuffer(
                        Types.LongType.get(), chunk.lowerBounds().get(fieldId)),
                Conversions.fromByteBuffer(
                        Types.LongType.get(), chunk.upperBounds().get(fieldId)));
    }

    private static <T extends Comparable<T>> Optional<Bounds<T>> combineBounds(
            List<SliceStatistics> slices, Function<SliceStatistics, @Nullable Bounds<T>> getter) {
        return slices.stream()
                .flatMap(slice -> Stream.ofNullable(getter.apply(slice)))
                .reduce((first, second) -> new Bounds<>(
                        Collections.min(List.of(first.min(), second.min())),
                        Collections.max(List.of(first.max(), second.max()))));
    }

    private static PartitionData getPartition(PartitionSpec spec, long timeMicros) {
        var partition = new PartitionData(spec.partitionType());
        for (PartitionField field : spec.fields()) {
            @SuppressWarnings("unchecked")
            var transform = (Transform<Long, Integer>) field.transform();
            partition.set(0, transform.bind(Types.TimestampType.withZone()).apply(timeMicros));
        }
        return partition;
    }

    /** The builder would give every spec's field the same id. */
    private static PartitionSpec createSpec(int specId, String unit) {
        return PartitionSpecParser.fromJson(
                BUILT_IN_SCHEMA, """
                {"spec-id": %d, "fields": [{"source-id": %d, "field-id": %d, "name": "append_%s", "transform": "%s"}]}
                """.formatted(specId, APPEND_TIME_ID, 1000 + specId, unit, unit));
    }
}
