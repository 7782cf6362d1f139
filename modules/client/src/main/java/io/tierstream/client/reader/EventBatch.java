package io.tierstream.client.reader;

import io.tierstream.client.Event;
import java.util.List;

/**
 * Events that a {@link SegmentReader} hands to its consumer. They count against the reader's buffer until it runs
 * {@code releaseAction}, once, on the reader's loop.
 *
 * @param events not empty; owned by the consumer
 * @param byteCount the estimated memory of the events
 */
public record EventBatch(List<Event> events, long byteCount, Runnable releaseAction) {
    /** An estimate of the memory that an event occupies besides its key, headers and value. */
    static final int EVENT_OVERHEAD_BYTES = 96;

    /** Returns whether an {@link EncodedEventCursor} can read the events. */
    public boolean isEncoded() {
        return events instanceof EncodedEvents;
    }
}
