package io.tierstream.protocol.model;

/** What a token may do with a stream. Encoded by ordinal: add constants only at the end. */
public enum Right {
    /** Read events, and use the principal's own reader groups. */
    READ,
    APPEND,
    /** Includes the other rights. With the empty prefix, it also administers nodes and tokens. */
    ADMIN
}
