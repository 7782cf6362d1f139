package io.tierstream.kafka.context;

import org.apache.kafka.common.message.ApiVersionsRequestData;

/** Selects among equivalent answers. Clients differ in the errors that they retry or show, and in how they pass offsets without records. */
public enum ClientKind {
    /** Kafka's own client, on which Flink and Spark are built. */
    JAVA,
    OTHER,

    /** Has not sent its software's name, like kafka-go, kafkajs and all clients before Kafka 2.4. */
    UNNAMED;

    public static ClientKind of(ApiVersionsRequestData request) {
        return switch (request.clientSoftwareName()) {
            case "apache-kafka-java" -> JAVA;
            case "" -> UNNAMED;
            default -> OTHER;
        };
    }
}
