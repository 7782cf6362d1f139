package io.tierstream.kafka;

/** The scope of a Kafka producer's sequences. {@code producerId} is negative for the producers without idempotence. */
record ProducerKey(long streamId, long producerId, int partition) {}
