package io.tierstream.checker.workload;

import java.util.ArrayList;
import java.util.List;

/** Appends batches under one writer id, and resends each until it is acknowledged. */
final class BatchWriter {
    /** Returns when all {@code events} are acknowledged, or throws. */
    interface Sender {
        void sendBatch(ClientContext context, String writerId, List<EventSource.SentEvent> events);
    }

    private BatchWriter() {}

    static void runWriter(ClientContext context, Sender sender, double eventsPerSecond, long intervalMillis) {
        var source = new EventSource(context.stream(), context.random(), eventsPerSecond, EventCodec.MetadataKind.NONE);
        List<EventSource.SentEvent> previousEvents = List.of();
        while (context.isRunning()) {
            List<EventSource.SentEvent> events = source.awaitEvents(intervalMillis);
            // A restarted application also resends events that were acknowledged.
            List<EventSource.SentEvent> batch = new ArrayList<>(
                    previousEvents.subList(context.random().nextInt(previousEvents.size() + 1), previousEvents.size()));
            batch.addAll(events);
            context.retryOperation(() -> sender.sendBatch(context, source.getWriterId(), batch));
            events.forEach(EventSource.SentEvent::recordAcknowledgement);
            previousEvents = events;
        }
    }
}
