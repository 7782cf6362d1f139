package io.tierstream.client.topic;

import io.tierstream.client.Event;
import io.tierstream.protocol.model.TierstreamException;

/** Receives the events of one partition, with their Kafka offsets. Called on the loop. */
public interface PartitionListener {
    /** Returns the leases to which the reader adds. The listener releases one event for each that it has received. */
    EventLeases getLeases();

    /** Offsets ascend. */
    void onEvent(long offset, Event event);

    /** Follows each series of events. No further event has an offset before {@code nextOffset}. */
    void onProgress(long nextOffset);

    /** Returns the size of the events that wait for the listener's consumer. */
    long getBacklogBytes();

    /** The reader has stopped. Unless {@code attributed}, the cause may be another partition of its feed. */
    void onFailure(TierstreamException error, boolean attributed);
}
