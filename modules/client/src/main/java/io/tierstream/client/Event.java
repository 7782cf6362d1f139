package io.tierstream.client;

import io.tierstream.protocol.event.Header;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stored event. Its arrays belong to the caller, and {@code equals} compares them by identity. Times are microseconds
 * since the Unix epoch. The position ({@code segmentId}, {@code offset}) never changes.
 *
 * @param eventTimeMicros the writer's value, or {@link EventWriter#NO_EVENT_TIME}
 * @param appendTimeMicros assigned by the store; it never decreases for one key
 */
public record Event(
        byte @Nullable [] key,
        byte @Nullable [] value,
        List<Header> headers,
        long eventTimeMicros,
        long appendTimeMicros,
        long segmentId,
        long offset) {
    /** Returns the event time, or null if the writer gave none. */
    public @Nullable Instant getEventTime() {
        return eventTimeMicros == EventWriter.NO_EVENT_TIME
                ? null
                : Instant.EPOCH.plus(eventTimeMicros, ChronoUnit.MICROS);
    }

    /** Returns the time that Kafka consumers see: the event time, or else the append time. */
    public long getTimestampMicros() {
        return eventTimeMicros == EventWriter.NO_EVENT_TIME ? appendTimeMicros : eventTimeMicros;
    }

    public Instant getAppendTime() {
        return Instant.EPOCH.plus(appendTimeMicros, ChronoUnit.MICROS);
    }
}
