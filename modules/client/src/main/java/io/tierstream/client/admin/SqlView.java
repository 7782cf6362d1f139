package io.tierstream.client.admin;

import io.tierstream.client.cluster.TimeBounds;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.DeclaredColumn;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Collectors;

/**
 * A DuckDB view of the selected events of a stream. Its filters exclude the other rows of the chunks: those of other
 * streams, of an earlier stream of the same name, of expired times, and of segments that a restore has left out.
 *
 * @param start the layout at the stream's start
 * @param endOffsets the positions of a {@link TieredCut}
 */
record SqlView(
        Layout start,
        List<String> files,
        List<Long> discardedSegmentIds,
        SortedMap<Long, Long> endOffsets,
        KeyRange keys,
        TimeBounds times) {
    /** Matches the hexadecimal form of valid UTF-8, with one line for each length of a character (RFC 3629). */
    private static final String UTF8_HEX_PATTERN = "(?:[0-7]."
            + "|(?:C[2-9A-F]|D.)[89AB]."
            + "|(?:E0[AB].|E[1-9ABCEF][89AB].|ED[89].)[89AB]."
            + "|(?:F0[9AB].|F[1-3][89AB].|F48.)[89AB].[89AB].)*";

    /**
     * DuckDB casts a {@code BLOB} to JSON as a string of escapes, in which every field is null. So {@code value} is text: the
     * decoded bytes, or those escapes if they are not UTF-8.
     *
     * <p>In DuckDB 1.5.1, a filter on {@code try(decode(value))} selects wrong rows, and {@code decode(value, 'replace')}
     * overwrites its input. See journal/bugs/sql-view-drops-filtered-rows.md.
     */
    private static final String COLUMNS = """
            key,
              CASE WHEN regexp_full_match(hex(value), '%s')
                THEN decode(value) ELSE value::VARCHAR END AS value,
              headers, append_time, event_time, segment_id, event_offset, value AS value_bytes""".formatted(UTF8_HEX_PATTERN);

    /** Makes {@code decode(value)} mean the same in the view as in a chunk, where the column is a {@code BLOB}. */
    private static final String DECODE_MACRO = """
            CREATE OR REPLACE TEMP MACRO decode(input) AS
              CASE WHEN typeof(input) = 'VARCHAR' THEN input::VARCHAR ELSE system.main.decode(input::BLOB) END,
              (input, mode) AS system.main.decode(input, mode);
            """;

    /** The same columns for a stream without chunks, since {@code read_parquet} needs a file. */
    private static final String EMPTY_SELECT = """
            SELECT NULL::BLOB AS key, NULL::VARCHAR AS value, NULL::STRUCT(name VARCHAR, value BLOB)[] AS headers,
              NULL::TIMESTAMPTZ AS append_time, NULL::TIMESTAMPTZ AS event_time,
              NULL::BIGINT AS segment_id, NULL::BIGINT AS event_offset, NULL::BLOB AS value_bytes""";

    private static final String NULL_COLUMN = "NULL::%2$s AS \"%1$s\"";
    private static final String NULL_STATUS = "NULL::%s AS decode_status";

    /** Keeps a filter on a field out of the scan, where DuckDB 1.5.1 fails on a chunk without the struct. */
    private static final String STATUS = "CASE WHEN decode_status IS NOT NULL THEN decode_status END AS decode_status";

    /** Returns a script. A stream name contains no quote. */
    String formatStatement() {
        String select = files.isEmpty()
                ? EMPTY_SELECT + formatDeclaredColumns(NULL_COLUMN, NULL_STATUS) + "\nWHERE false"
                : "SELECT " + COLUMNS + formatDeclaredColumns("\"%s\"", STATUS) + "\nFROM " + formatSource()
                        + "\nWHERE " + String.join("\n  AND ", getConditions());
        return DECODE_MACRO + "CREATE OR REPLACE VIEW \"" + start.stream().name() + "\" AS\n" + select + ";";
    }

    /** A declared column is missing from earlier chunks, and may be missing from all. An empty relation then supplies it. */
    private String formatSource() {
        String chunks =
                "read_parquet([\n  " + files.stream().map(SqlView::quoteText).collect(Collectors.joining(",\n  "))
                        + "\n], hive_partitioning = false";
        return start.stream().config().columns().isEmpty()
                ? chunks + ")"
                : "(SELECT NULL::VARCHAR AS stream" + formatDeclaredColumns(NULL_COLUMN, NULL_STATUS)
                        + " WHERE false\nUNION ALL BY NAME FROM " + chunks + ", union_by_name = true))";
    }

    /** {@code columnFormat} takes a name and a type, and {@code statusFormat} the type of {@code decode_status}. */
    private String formatDeclaredColumns(String columnFormat, String statusFormat) {
        List<DeclaredColumn> columns = start.stream().config().columns();
        if (columns.isEmpty()) {
            return "";
        }
        String statusType = columns.stream()
                .map(column -> "\"" + column.name() + "\" VARCHAR")
                .collect(Collectors.joining(", ", "STRUCT(", ")"));
        return columns.stream()
                .map(column -> columnFormat.formatted(column.name(), getSqlType(column.type())))
                .collect(Collectors.joining(", ", ",\n  ", ", " + statusFormat.formatted(statusType)));
    }

    private static String getSqlType(DeclaredColumn.Type type) {
        return switch (type) {
            case BOOLEAN -> "BOOLEAN";
            case LONG -> "BIGINT";
            case DOUBLE -> "DOUBLE";
            case STRING -> "VARCHAR";
            case TIMESTAMP -> "TIMESTAMPTZ";
        };
    }

    private List<String> getConditions() {
        List<String> conditions = new ArrayList<>();
        conditions.add("stream = " + quoteText(start.stream().name()));
        conditions.add("segment_id >= "
                + start.segments().stream()
                        .mapToLong(SegmentInfo::segmentId)
                        .min()
                        .orElseThrow());
        if (!discardedSegmentIds.isEmpty()) {
            conditions.add(discardedSegmentIds.stream()
                    .map(String::valueOf)
                    .collect(Collectors.joining(", ", "segment_id NOT IN (", ")")));
        }
        conditions.add("segment_id <= " + endOffsets.lastKey());
        conditions.add(endOffsets.entrySet().stream()
                .map(end -> "(" + end.getKey() + ", " + end.getValue() + ")")
                .collect(Collectors.joining(
                        ", ",
                        "NOT EXISTS (FROM (VALUES ",
                        ")\n    AS ends(id, end_offset) WHERE segment_id = id AND event_offset >= end_offset)")));
        long fromMicros = Math.max(times.fromMicros(), start.startTimeMicros());
        if (fromMicros > 0) {
            conditions.add("append_time >= " + formatTime(fromMicros));
        }
        if (times.toMicros() != Long.MAX_VALUE) {
            conditions.add("append_time < " + formatTime(Math.max(times.toMicros(), 0)));
        }
        if (keys.start().getLength() > 0) {
            conditions.add("key >= " + formatKey(keys.start()));
        }
        Bytes endKey = keys.end();
        if (endKey != null) {
            conditions.add("key < " + formatKey(endKey));
        }
        return conditions;
    }

    private static String formatTime(long timeMicros) {
        return "TIMESTAMPTZ "
                + quoteText(Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS).toString());
    }

    private static String formatKey(Bytes key) {
        return "from_hex('" + HexFormat.of().formatHex(key.getArray()) + "')";
    }

    private static String quoteText(String text) {
        return "'" + text.replace("'", "''") + "'";
    }
}
