package io.tierstream.chunk;

import java.util.List;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;

/** The leaf columns of the chunk schema, in stored order. {@link ChunkFooter} declares their logical types. */
enum Column {
    STREAM("stream", Type.BYTE_ARRAY, Encoding.RLE_DICTIONARY, 0),
    SEGMENT_ID("segment_id", Type.INT64, Encoding.RLE_DICTIONARY, 0),
    EVENT_OFFSET("event_offset", Type.INT64, Encoding.DELTA_BINARY_PACKED, 0),
    KEY("key", Type.BYTE_ARRAY, Encoding.DELTA_BYTE_ARRAY, 1),
    APPEND_TIME("append_time", Type.INT64, Encoding.DELTA_BINARY_PACKED, 0),
    EVENT_TIME("event_time", Type.INT64, Encoding.DELTA_BINARY_PACKED, 1),
    HEADER_NAME("headers.list.element.name", Type.BYTE_ARRAY, Encoding.DELTA_LENGTH_BYTE_ARRAY, 2),
    HEADER_VALUE("headers.list.element.value", Type.BYTE_ARRAY, Encoding.DELTA_LENGTH_BYTE_ARRAY, 3),
    VALUE("value", Type.BYTE_ARRAY, Encoding.DELTA_LENGTH_BYTE_ARRAY, 1);

    private final String path;
    private final Type type;
    private final Encoding encoding;
    private final byte maxDefinitionLevel;

    Column(String path, Type type, Encoding encoding, int maxDefinitionLevel) {
        this.path = path;
        this.type = type;
        this.encoding = encoding;
        this.maxDefinitionLevel = (byte) maxDefinitionLevel;
    }

    List<String> getPath() {
        return List.of(path.split("\\."));
    }

    String getLeafName() {
        return path.substring(path.lastIndexOf('.') + 1);
    }

    Type getType() {
        return type;
    }

    Encoding getEncoding() {
        return encoding;
    }

    /** Returns the definition level of an entry that is not null. */
    byte getMaxDefinitionLevel() {
        return maxDefinitionLevel;
    }

    /** Returns 1 for a column with several entries in a row, and otherwise 0. */
    int getMaxRepetitionLevel() {
        return this == HEADER_NAME || this == HEADER_VALUE ? 1 : 0;
    }

    @Override
    public String toString() {
        return path;
    }
}
