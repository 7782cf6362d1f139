package io.tierstream.protocol.model;

/** How tiering stores the values of a stream. Stream readers get the same bytes from both. Encoded by ordinal. */
public enum Storage {
    /** In the column {@code value}. */
    ROWS,

    /** Field by field, where that is smaller. SQL engines then see the declared columns and a null {@code value}. */
    COLUMNS
}
