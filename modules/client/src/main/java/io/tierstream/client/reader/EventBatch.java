package io.tierstream.client.reader;

import io.tierstream.client.Event;
import io.tierstream.protocol.event.Header;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    private static final int HEADER_OVERHEAD_BYTES = 64;

    /** Returns an estimate of the memory of {@code event}. */
    public static long estimateBytes(Event event) {
        long byteCount = EVENT_OVERHEAD_BYTES + getLength(event.key()) + getLength(event.value());
        for (int index = 0; index < event.headers().size(); index++) {
            Header header = event.headers().get(index);
            byteCount += HEADER_OVERHEAD_BYTES + header.name().length() + getLength(header.value());
        }
        return byteCount;
    }

    private static long getLength(byte @Nullable [] bytes) {
        return bytes == null ? 0 : bytes.length;
    }

    /** Returns whether an {@link EncodedEventCursor} can read the events. */
    public boolean isEncoded() {
        return events instanceof EncodedEvents;
    }
}
