package io.tierstream.bench.disturbance;

import io.tierstream.bench.payload.EventStamp;
import io.tierstream.client.EventWriter;
import io.tierstream.protocol.model.StreamConfig;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Function;

/** A writer appends to all keys of a stream at a low rate, and then to one of them as fast as the events are accepted. */
final class KeyFlood implements Disturbance {
    private static final int KEY_COUNT = 1000;
    private static final int SEGMENT_COUNT = 8;
    private static final int EVENTS_PER_SECOND = 5000;

    /** The low rate lasts for this part of the period. */
    private static final int LOW_RATE_DIVISOR = 4;

    private final DisturbanceContext context;
    private final StampedStream stream;
    private final int valueBytes;
    private final int floodKeyIndex;
    private final long maxFloodBytes;

    KeyFlood(DisturbanceContext context) {
        this.context = context;
        valueBytes = context.chooseInt(StampedStream.SMALL_VALUE_BYTES, 2048);
        floodKeyIndex = context.chooseInt(0, KEY_COUNT - 1);
        maxFloodBytes = context.chooseSize(2000) * 1_000_000L;
        stream = new StampedStream(context, "flood", StreamConfig.DEFAULT, KEY_COUNT, SEGMENT_COUNT);
    }

    @Override
    public String applyLoad() throws InterruptedException {
        Duration floodStart = context.getRemainingTime().dividedBy(LOW_RATE_DIVISOR);
        Function<EventStamp, byte[]> encoder = stream.createEncoder(valueBytes);
        long floodBytes = 0;
        try (EventWriter writer = context.getClient().createWriter(stream.getName())) {
            for (int index = 0; index < floodStart.toMillis() * EVENTS_PER_SECOND / 1000; index++) {
                context.getClock().sleepUntil(Duration.ofSeconds(index).dividedBy(EVENTS_PER_SECOND));
                stream.appendEvent(writer, encoder, index % KEY_COUNT);
            }
            for (; floodBytes < maxFloodBytes && !context.isOver(); floodBytes += valueBytes) {
                stream.appendEvent(writer, encoder, floodKeyIndex);
            }
        }
        return String.format(
                Locale.ROOT,
                "%d MB in %.1f s, values of %d bytes",
                floodBytes / 1_000_000,
                context.getClock().getElapsed().minus(floodStart).toMillis() / 1e3,
                valueBytes);
    }

    @Override
    public void verifyEvents() throws InterruptedException {
        stream.verifyEvents();
    }
}
