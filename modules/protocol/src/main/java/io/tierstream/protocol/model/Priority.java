package io.tierstream.protocol.model;

/** The order in which streams are throttled when the journal fills: low first. Encoded by ordinal. */
public enum Priority {
    LOW,
    NORMAL,
    HIGH
}
