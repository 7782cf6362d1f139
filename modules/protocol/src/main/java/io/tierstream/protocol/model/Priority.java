package io.tierstream.protocol.model;

import io.tierstream.protocol.schema.TypeId;

/** The order in which streams are throttled when the journal fills: low first. */
public enum Priority {
    @TypeId(0)
    LOW,
    @TypeId(1)
    NORMAL,
    @TypeId(2)
    HIGH
}
