package io.tierstream.chunk;

/** The columns with which every chunk starts. */
final class BuiltInColumns {
    static final Column STREAM = getColumn(ChunkSchema.STREAM);
    static final Column SEGMENT_ID = getColumn(ChunkSchema.SEGMENT_ID);
    static final Column EVENT_OFFSET = getColumn(ChunkSchema.EVENT_OFFSET);
    static final Column KEY = getColumn(ChunkSchema.KEY);
    static final Column APPEND_TIME = getColumn(ChunkSchema.APPEND_TIME);
    static final Column EVENT_TIME = getColumn(ChunkSchema.EVENT_TIME);
    static final Column HEADER_NAME = getColumn(ChunkSchema.HEADER_NAME);
    static final Column HEADER_VALUE = getColumn(ChunkSchema.HEADER_VALUE);
    static final Column VALUE = getColumn(ChunkSchema.VALUE);

    private BuiltInColumns() {}

    private static Column getColumn(ChunkSchema.Field field) {
        return ParquetSchema.BUILT_IN.getColumn(field.id());
    }
}
