package io.tierstream.kafka.context;

import org.apache.kafka.common.message.ApiVersionsRequestData;

/** Selects among error codes, because clients differ in which ones they retry without end, and in which they show a message. */
public enum ClientKind {
    /** Kafka's own client, on which Flink and Spark are built. */
    JAVA,
    OTHER;

    public static ClientKind of(ApiVersionsRequestData request) {
        return request.clientSoftwareName().equals("apache-kafka-java") ? JAVA : OTHER;
    }
}
