package io.tierstream.client.group;

import io.tierstream.client.Event;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The greatest event time among the processed events of one assignment. */
final class EventTimeWatermark {
    /** Beyond this count, the last entry is replaced, so that a commit of a part of the events may report an earlier time. */
    private static final int MAX_PENDING_COUNT = 256;

    /** The unprocessed events whose event time exceeds that of all earlier ones, in offset order. */
    private final Deque<Maximum> pendingMaxima = new ArrayDeque<>(0);

    private long polledMicros = Long.MIN_VALUE;
    private @Nullable Long processedMicros;

    private record Maximum(long offset, long timeMicros) {}

    void addPolledEvent(Event event) {
        if (event.eventTimeMicros() > polledMicros) {
            polledMicros = event.eventTimeMicros();
            if (pendingMaxima.size() == MAX_PENDING_COUNT) {
                pendingMaxima.removeLast();
            }
            pendingMaxima.add(new Maximum(event.offset(), polledMicros));
        }
    }

    void markProcessed(long endOffset) {
        while (!pendingMaxima.isEmpty() && pendingMaxima.element().offset() < endOffset) {
            processedMicros = pendingMaxima.remove().timeMicros();
        }
    }

    @Nullable
    Long getProcessedMicros() {
        return processedMicros;
    }
}
