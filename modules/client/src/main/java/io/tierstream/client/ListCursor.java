package io.tierstream.client;

import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link EventCursor} over events that are already decoded. */
final class ListCursor implements EventCursor {
    private final Iterator<Event> remainingEvents;
    private @Nullable Event event;

    ListCursor(List<Event> events) {
        remainingEvents = events.iterator();
    }

    @Override
    public boolean advance() {
        event = remainingEvents.hasNext() ? remainingEvents.next() : null;
        return event != null;
    }

    @Override
    public @Nullable ByteBuffer getKey() {
        return wrapArray(toEvent().key());
    }

    @Override
    public @Nullable ByteBuffer getValue() {
        return wrapArray(toEvent().value());
    }

    @Override
    public long getEventTimeMicros() {
        return toEvent().eventTimeMicros();
    }

    @Override
    public long getAppendTimeMicros() {
        return toEvent().appendTimeMicros();
    }

    @Override
    public Event toEvent() {
        if (event == null) {
            throw new IllegalStateException("the cursor is at no event, since advance() has not returned true");
        }
        return event;
    }

    private static @Nullable ByteBuffer wrapArray(byte @Nullable [] array) {
        return array == null ? null : ByteBuffer.wrap(array);
    }
}
