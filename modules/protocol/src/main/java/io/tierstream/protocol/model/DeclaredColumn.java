package io.tierstream.protocol.model;

import io.tierstream.protocol.schema.TypeId;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A field of a stream's JSON values that tiering stores as a typed column.
 *
 * @param path the member names and array indexes that lead to the field
 */
public record DeclaredColumn(String name, Type type, List<String> path) {
    public static final int MAX_COUNT = 128;

    private static final int MAX_POINTER_LENGTH = 256;
    private static final Pattern NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_]{0,63}");
    private static final Pattern DECLARATION = Pattern.compile("([^:=]*):([^=]*)=(.*)", Pattern.DOTALL);
    private static final Pattern INVALID_ESCAPE = Pattern.compile("~(?![01])");

    /** The other columns of chunks, tables and views, and the partition fields of tables. */
    private static final Set<String> RESERVED_NAMES =
            Set.of(("stream segment_id event_offset key value value_bytes headers"
                            + " append_time event_time decode_status append_hour append_day append_month append_year"
                            + " _file _pos _deleted _spec_id _partition _row_id _last_updated_sequence_number")
                    .split(" "));

    public enum Type {
        @TypeId(0)
        BOOLEAN,
        @TypeId(1)
        LONG,
        @TypeId(2)
        DOUBLE,
        @TypeId(3)
        STRING,
        @TypeId(4)
        TIMESTAMP
    }

    public DeclaredColumn {
        path = List.copyOf(path);
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "column name='%s' must be 1 to 64 characters of [A-Za-z0-9_], and must not start with a digit"
                            .formatted(name));
        }
        if (RESERVED_NAMES.contains(name.toLowerCase(Locale.ROOT))) {
            throw new IllegalArgumentException("column name='%s' is reserved for a built-in column".formatted(name));
        }
        int pointerLength = formatPointer(path).length();
        if (pointerLength > MAX_POINTER_LENGTH) {
            throw new IllegalArgumentException("the JSON pointer of column='%s' has length=%d, above the limit of %d"
                    .formatted(name, pointerLength, MAX_POINTER_LENGTH));
        }
    }

    /** Parses {@code NAME:TYPE=JSON_POINTER}, such as {@code speed:double=/gps/speed}. */
    public static DeclaredColumn parseDeclaration(String text) {
        Matcher matcher = DECLARATION.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "column='%s' must be NAME:TYPE=JSON_POINTER, such as speed:double=/gps/speed".formatted(text));
        }
        Type type = Arrays.stream(Type.values())
                .filter(candidate -> candidate.name().equalsIgnoreCase(matcher.group(2)))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "column type='%s' must be boolean, long, double, string or timestamp"
                                .formatted(matcher.group(2))));
        String pointer = matcher.group(3);
        if (!pointer.startsWith("/") || INVALID_ESCAPE.matcher(pointer).find()) {
            throw new IllegalArgumentException(
                    "JSON pointer='%s' must start with '/', and write '~' as '~0' and a '/' in a name as '~1'"
                            .formatted(pointer));
        }
        List<String> path = Arrays.stream(pointer.substring(1).split("/", -1))
                .map(token -> token.replace("~1", "/").replace("~0", "~"))
                .toList();
        return new DeclaredColumn(matcher.group(1), type, path);
    }

    public String formatPointer() {
        return formatPointer(path);
    }

    /** Returns the text that {@link #parseDeclaration} accepts. */
    @Override
    public String toString() {
        return name + ":" + type.name().toLowerCase(Locale.ROOT) + "=" + formatPointer();
    }

    /** Throws unless {@code columns} can be those of one stream. Some SQL engines ignore the letter case of names. */
    static void checkColumns(List<DeclaredColumn> columns) {
        if (columns.size() > MAX_COUNT) {
            throw new IllegalArgumentException(
                    "columnCount=%d exceeds the limit of %d".formatted(columns.size(), MAX_COUNT));
        }
        for (int index = 0; index < columns.size(); index++) {
            DeclaredColumn column = columns.get(index);
            for (DeclaredColumn earlier : columns.subList(0, index)) {
                if (earlier.name.equalsIgnoreCase(column.name)
                        || (earlier.type == column.type && earlier.path.equals(column.path))) {
                    throw new IllegalArgumentException(
                            "column='%s' repeats the name, or the type and the pointer, of column='%s', which cannot be changed"
                                    .formatted(column, earlier));
                }
            }
        }
    }

    private static String formatPointer(List<String> path) {
        return path.stream()
                .map(token -> "/" + token.replace("~", "~0").replace("/", "~1"))
                .collect(Collectors.joining());
    }
}
