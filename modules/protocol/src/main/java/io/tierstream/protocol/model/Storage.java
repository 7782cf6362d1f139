package io.tierstream.protocol.model;

import io.tierstream.protocol.schema.TypeId;

/** How tiering stores the values of a stream. Stream readers get the same bytes from both. */
public enum Storage {
    /** In the column {@code value}. */
    @TypeId(0)
    ROWS,

    /** Field by field, where that is smaller. SQL engines then see the declared columns and a null {@code value}. */
    @TypeId(1)
    COLUMNS
}
