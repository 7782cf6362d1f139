package io.tierstream.client;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The events of one {@link EventReader#pollCursor}, one at a time. It starts before the first. A returned buffer has an
 * {@linkplain ByteBuffer#array array}, whose content must not be changed, and is valid until the next {@link #advance}. The
 * other methods throw an {@link IllegalStateException} unless the last {@link #advance} has returned true. Not thread-safe.
 *
 * <pre>{@code
 * for (EventCursor cursor = reader.pollCursor(Duration.ofSeconds(1)); cursor.advance(); ) {
 *     processValue(cursor.getValue());
 * }
 * }</pre>
 */
public interface EventCursor {
    /** Moves to the next event, and returns false if there is none. */
    boolean advance();

    @Nullable
    ByteBuffer getKey();

    /** Returns the value, which each call decodes on the caller's thread. */
    @Nullable
    ByteBuffer getValue();

    /** Returns the writer's value, or {@link EventWriter#NO_EVENT_TIME}. */
    long getEventTimeMicros();

    long getAppendTimeMicros();

    /** Returns the event with its headers and position, and with arrays that belong to the caller. */
    Event toEvent();
}
