package io.tierstream.protocol.model;

import io.tierstream.protocol.schema.TypeId;

/** What a token may do with a stream. */
public enum Right {
    /** Read events, and use the principal's own reader groups. */
    @TypeId(0)
    READ,
    @TypeId(1)
    APPEND,
    /** Includes the other rights. With the empty prefix, it also administers nodes and tokens. */
    @TypeId(2)
    ADMIN
}
