package io.tierstream.checker.workload;

import io.tierstream.checker.history.RunClock;
import io.tierstream.client.EventWriter;
import io.tierstream.client.WriterOptions;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.List;

/** Appends through the Java client. */
final class JavaWriters {
    /** Makes appends throw and writers fail during most faults. */
    static final WriterOptions SHORT_TIMEOUTS = WriterOptions.DEFAULT
            .withBufferBytes(64 * 1024)
            .withBufferTimeout(Duration.ofMillis(100))
            .withDeliveryTimeout(Duration.ofSeconds(3));

    private JavaWriters() {}

    /** Runs one writer until it fails. An event whose append throws is sent again, so storing it would duplicate it. */
    static void runWriter(ClientContext context, WriterOptions options, double eventsPerSecond) {
        try (EventWriter writer = context.client().createWriter(context.getStreamName(), options)) {
            var source = new EventSource(
                    context.stream(),
                    context.random(),
                    eventsPerSecond,
                    context.random().nextBoolean() ? EventCodec.MetadataKind.FULL : EventCodec.MetadataKind.NONE);
            while (context.isRunning()) {
                source.awaitEvents(10).forEach(event -> appendEvent(context, writer, event));
            }
        }
    }

    static void appendEvent(ClientContext context, EventWriter writer, EventSource.SentEvent event) {
        while (true) {
            try {
                writer.append(
                                event.getKeyBytes(),
                                event.value(),
                                event.metadata().eventTimeMicros(),
                                event.metadata().toNativeHeaders())
                        .thenRun(event::recordAcknowledgement);
                return;
            } catch (TierstreamException exception) {
                if (exception.getCode() != ErrorCode.THROTTLED) {
                    throw exception;
                }
                context.recordFailure(exception);
            }
        }
    }

    /** Sends a batch with caller sequences. Before that, other clients send prefixes of it and end without a flush. */
    static void sendBatchWithCrashes(ClientContext context, String writerId, List<EventSource.SentEvent> events) {
        for (int crashCount = context.random().nextInt(3); crashCount > 0; crashCount--) {
            context.runWithNewClient(crashing -> {
                startWriter(
                        crashing, writerId, events.subList(0, context.random().nextInt(events.size() + 1)));
                RunClock.sleepMillis(context.random().nextInt(20));
            });
        }
        context.runWithNewClient(last -> startWriter(last, writerId, events).close());
    }

    private static EventWriter startWriter(ClientContext context, String writerId, List<EventSource.SentEvent> events) {
        EventWriter writer = context.client()
                .createWriter(context.getStreamName(), WriterOptions.DEFAULT.withCallerSequences(writerId));
        for (EventSource.SentEvent event : events) {
            writer.appendWithSequence(event.sequence(), event.getKeyBytes(), event.value())
                    .thenRun(event::recordAcknowledgement);
        }
        return writer;
    }
}
