package io.tierstream.client;

import java.time.Duration;
import java.util.List;

/**
 * Reads one stream without gaps and in append order for each key, from whichever tier holds the events. There is no order
 * between different keys. Thread-safe, but only a single polling thread observes the order.
 *
 * <pre>{@code
 * while (!reader.isEndOfStream()) {
 *     for (Event event : reader.poll(Duration.ofSeconds(1))) { ... }
 * }
 * }</pre>
 */
public interface EventReader extends AutoCloseable {
    /**
     * Returns the next events, waiting up to {@code timeout} for the first. The list is empty after the timeout or at the
     * end of the stream. The reader waits through outages; a permanent failure is thrown after the events that precede it,
     * and again by every later call.
     */
    List<Event> poll(Duration timeout);

    /**
     * Like {@link #poll}, for a caller that keeps few of the events. At the tail it allocates no array for an event, and decodes
     * only the values that the caller asks for. All events of the cursor count as returned.
     */
    default EventCursor pollCursor(Duration timeout) {
        return new ListCursor(poll(timeout));
    }

    /** Returns whether {@link #poll} has returned every event that the reader's options select. */
    boolean isEndOfStream();

    /** Releases the reader. A concurrent or later {@link #poll} fails with {@code CLOSED}. Idempotent. */
    @Override
    void close();
}
