package io.tierstream.kafka.produce;

/** The scope of a Kafka producer's sequences. {@code producerId} is negative for the producers without idempotence. */
public record ProducerKey(long streamId, long producerId, int partition) {
    private static final long ACKNOWLEDGED_PRODUCER_ID = -1;
    private static final long UNACKNOWLEDGED_PRODUCER_ID = -2;

    /** Returns the key that all producers without idempotence share, apart from those with {@code acks=0}, which share another. */
    static ProducerKey createUnsequenced(long streamId, boolean expirable) {
        return new ProducerKey(streamId, expirable ? ACKNOWLEDGED_PRODUCER_ID : UNACKNOWLEDGED_PRODUCER_ID, 0);
    }

    /** Returns whether the producer receives a timeout error, and so can send its batch again. */
    public boolean isExpirable() {
        return producerId != UNACKNOWLEDGED_PRODUCER_ID;
    }
}
