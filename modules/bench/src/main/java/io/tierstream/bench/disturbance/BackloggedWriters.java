package io.tierstream.bench.disturbance;

import io.tierstream.bench.payload.EventStamp;
import io.tierstream.client.EventWriter;
import io.tierstream.client.WriterOptions;
import io.tierstream.protocol.model.StreamConfig;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** Thousands of named writers with connections of their own open at once, and each uploads a backlog under its own key. */
final class BackloggedWriters implements Disturbance {
    private static final int SEGMENT_COUNT = 24;
    private static final int VALUE_BYTES = 1024;
    private static final long BUFFER_BYTES = 256 << 10;

    private final DisturbanceContext context;
    private final StampedStream stream;
    private final int writerCount;
    private final int eventsPerWriter;

    BackloggedWriters(DisturbanceContext context) {
        this.context = context;
        writerCount = SEGMENT_COUNT + context.chooseSize(4000);
        eventsPerWriter = context.chooseInt(250, 750);
        stream = new StampedStream(context, "returning", StreamConfig.DEFAULT, writerCount, SEGMENT_COUNT);
    }

    @Override
    public String applyLoad() throws InterruptedException {
        var eventCount = new LongAdder();
        WriterOptions options =
                WriterOptions.DEFAULT.withDedicatedConnections(true).withBufferBytes(BUFFER_BYTES);
        context.runConcurrently(writerCount, writerIndex -> {
            Function<EventStamp, byte[]> encoder = stream.createEncoder(VALUE_BYTES);
            try (EventWriter writer =
                    context.getClient().createWriter(stream.getName(), options.withWriterId("truck-" + writerIndex))) {
                for (int index = 0; index < eventsPerWriter && !context.isOver(); index++) {
                    stream.appendEvent(writer, encoder, writerIndex);
                    eventCount.increment();
                }
            }
        });
        return String.format(
                Locale.ROOT,
                "%d writers, %d MB in %.1f s",
                writerCount,
                eventCount.sum() * VALUE_BYTES / 1_000_000,
                context.getClock().getMicros() / 1e6);
    }

    @Override
    public void verifyEvents() throws InterruptedException {
        stream.verifyEvents();
    }
}
