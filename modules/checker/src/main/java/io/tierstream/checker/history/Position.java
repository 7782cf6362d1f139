package io.tierstream.checker.history;

/** Where the cluster says that an event is stored. */
public sealed interface Position {
    /** The position that the Java client, HTTP, the CLI and SQL report. */
    record Native(long segmentId, long offset, long appendMicros) implements Position {}

    /** The position that Kafka's clients report. */
    record Kafka(int partition, long offset) implements Position {}
}
