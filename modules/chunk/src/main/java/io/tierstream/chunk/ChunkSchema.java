package io.tierstream.chunk;

import io.tierstream.protocol.model.DeclaredColumn;
import java.util.ArrayList;
import java.util.List;

/**
 * The fields of a chunk, from which its Parquet schema, its {@link Column}s and the Iceberg schema of its stream are derived.
 * Field ids are never changed or reused. Chunks before format version 4 have the built-in fields without their ids.
 */
public final class ChunkSchema {
    public static final Field STREAM = createLeaf(11, "stream", FieldType.STRING, true);
    public static final Field SEGMENT_ID = createLeaf(6, "segment_id", FieldType.LONG, true);
    public static final Field EVENT_OFFSET = createLeaf(7, "event_offset", FieldType.LONG, true);
    public static final Field KEY = createLeaf(1, "key", FieldType.BINARY, false);
    public static final Field APPEND_TIME = createLeaf(4, "append_time", FieldType.TIMESTAMP, true);
    public static final Field EVENT_TIME = createLeaf(5, "event_time", FieldType.TIMESTAMP, false);

    /** Has a field for each declared column, which says why that is null. */
    public static final String DECODE_STATUS = "decode_status";

    static final Field HEADER_NAME = createLeaf(9, "name", FieldType.STRING, true);
    static final Field HEADER_VALUE = createLeaf(10, "value", FieldType.BINARY, false);
    static final Field VALUE = createLeaf(2, "value", FieldType.BINARY, false);

    private static final Field HEADERS = new Field(
            3,
            "headers",
            FieldType.LIST,
            false,
            List.of(new Field(8, "element", FieldType.STRUCT, true, List.of(HEADER_NAME, HEADER_VALUE))));

    private static final int DECODE_STATUS_ID = 12;
    private static final int FIRST_DECLARED_ID = 100;

    public enum FieldType {
        BOOLEAN,
        LONG,
        DOUBLE,
        STRING,
        TIMESTAMP,
        BINARY,
        LIST,
        STRUCT
    }

    /** {@code children} are the fields of a struct, or the element of a list. */
    public record Field(int id, String name, FieldType type, boolean required, List<Field> children) {}

    private ChunkSchema() {}

    /** Returns the top-level fields in stored order. */
    public static List<Field> listFields(List<DeclaredColumn> columns) {
        List<Field> fields = new ArrayList<>(
                List.of(STREAM, SEGMENT_ID, EVENT_OFFSET, KEY, APPEND_TIME, EVENT_TIME, HEADERS, VALUE));
        List<Field> statuses = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            DeclaredColumn column = columns.get(index);
            int id = getDeclaredFieldId(index);
            fields.add(createLeaf(
                    id, column.name(), FieldType.valueOf(column.type().name()), false));
            statuses.add(createLeaf(id + 1, column.name(), FieldType.STRING, false));
        }
        if (!statuses.isEmpty()) {
            fields.add(new Field(DECODE_STATUS_ID, DECODE_STATUS, FieldType.STRUCT, false, List.copyOf(statuses)));
        }
        return fields;
    }

    /** {@code columnIndex} counts the stream's declared columns, which can only be added. */
    public static int getDeclaredFieldId(int columnIndex) {
        return FIRST_DECLARED_ID + 2 * columnIndex;
    }

    static Field createLeaf(int id, String name, FieldType type, boolean required) {
        return new Field(id, name, type, required, List.of());
    }
}
