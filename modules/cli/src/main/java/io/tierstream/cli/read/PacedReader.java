package io.tierstream.cli.read;

import io.tierstream.cli.cluster.Polling;
import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Delays the events of a reader to a multiple of the pace of their append times. For a single polling thread.
 *
 * <p>A reader returns each segment in runs, so a bounded queue sorts events by append time. Ties keep their arrival order,
 * and the append times of one key never decrease, so the order within a key is unchanged.
 */
public final class PacedReader implements EventReader {
    private static final long MAX_QUEUED_BYTES = 128 << 20;
    private static final int EVENT_OVERHEAD_BYTES = 128;
    /** How long the first event waits for older ones from other segments. */
    private static final long START_DELAY_NANOS = Duration.ofMillis(200).toNanos();

    private final EventReader source;
    private final double speed;
    private final LongSupplier nanoClock;
    private final PriorityQueue<Entry> queue =
            new PriorityQueue<>(Comparator.comparingLong((Entry entry) -> entry.event.appendTimeMicros())
                    .thenComparingLong(Entry::arrivalIndex));
    private long queuedBytes;
    private long arrivalCount;
    private long startNanos;
    /** The append time that is due at {@code startNanos}: the oldest one received before then. */
    private long startTimeMicros = Long.MAX_VALUE;

    private @Nullable TierstreamException sourceFailure;

    private record Entry(Event event, long arrivalIndex) {}

    /** Creates a reader that returns one second of append time in {@code 1 / speed} seconds. */
    public PacedReader(EventReader source, double speed, LongSupplier nanoClock) {
        this.source = source;
        this.speed = speed;
        this.nanoClock = nanoClock;
    }

    /** Returns the events that are due. The list can be empty before {@code timeout}. */
    @Override
    public List<Event> poll(Duration timeout) {
        if (sourceFailure != null && queue.isEmpty()) {
            throw sourceFailure;
        }
        Duration waitTime = Duration.ofNanos(Math.clamp(getNanosUntilDue(), 0, timeout.toNanos()));
        if (sourceFailure == null && queuedBytes < MAX_QUEUED_BYTES && !source.isEndOfStream()) {
            pollSource(waitTime);
        } else if (!queue.isEmpty()) {
            Polling.sleepFor(waitTime);
        }
        List<Event> events = new ArrayList<>();
        while (getNanosUntilDue() <= 0) {
            Event event = queue.remove().event;
            queuedBytes -= getSize(event);
            events.add(event);
        }
        return events;
    }

    @Override
    public boolean isEndOfStream() {
        return queue.isEmpty() && source.isEndOfStream();
    }

    @Override
    public void close() {
        source.close();
    }

    private void pollSource(Duration timeout) {
        try {
            source.poll(timeout).forEach(this::addEvent);
        } catch (TierstreamException exception) {
            sourceFailure = exception;
        }
    }

    private void addEvent(Event event) {
        long nowNanos = nanoClock.getAsLong();
        if (arrivalCount == 0) {
            startNanos = nowNanos + START_DELAY_NANOS;
        }
        if (nowNanos - startNanos < 0) {
            startTimeMicros = Math.min(startTimeMicros, event.appendTimeMicros());
        }
        queue.add(new Entry(event, arrivalCount++));
        queuedBytes += getSize(event);
    }

    private long getNanosUntilDue() {
        Entry entry = queue.peek();
        if (entry == null) {
            return Long.MAX_VALUE;
        }
        double dueNanos = (entry.event.appendTimeMicros() - startTimeMicros) * 1000.0 / speed;
        return (long) (dueNanos - (nanoClock.getAsLong() - startNanos));
    }

    private static long getSize(Event event) {
        return EVENT_OVERHEAD_BYTES
                + (event.key() == null ? 0L : event.key().length)
                + (event.value() == null ? 0L : event.value().length);
    }
}
