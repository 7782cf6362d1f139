package io.tierstream.protocol.runtime;

import java.util.List;
import java.util.Locale;

/** The metrics of a node's {@link MetricRegistry}. One whose name ends in {@code _SECONDS} is a histogram, and any other a counter. */
public enum NodeMetric {
    STREAM_APPENDED_EVENTS("Accepted events, without duplicates.", "stream"),
    STREAM_APPENDED_BYTES("The uncompressed size of accepted events.", "stream"),
    STREAM_REFUSED_BATCHES("Batches that a segment has refused.", "stream", "code"),
    READ_BYTES("The bytes of events that were sent to readers, as stored.", "source"),
    HISTORY_FETCH_SECONDS("From the start of a reader's fetch of a slice to its result.", "outcome"),
    KAFKA_REQUEST_SECONDS("From the start of a Kafka request to its response.", "api"),
    OBJECT_STORE_REQUEST_SECONDS("The duration of requests to the object store.", "operation", "outcome");

    private final String help;

    @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
    private final List<String> labelNames;

    NodeMetric(String help, String... labelNames) {
        this.help = help;
        this.labelNames = List.of(labelNames);
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public String getHelp() {
        return help;
    }

    public List<String> getLabelNames() {
        return labelNames;
    }

    public boolean isHistogram() {
        return name().endsWith("_SECONDS");
    }
}
