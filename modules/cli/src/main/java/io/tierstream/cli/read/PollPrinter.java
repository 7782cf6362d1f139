package io.tierstream.cli.read;

import io.tierstream.client.Event;
import io.tierstream.client.EventReader;
import io.tierstream.text.EventPrinter;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Prints the polls of a reader, and saves the position after the confirmed lines. A {@link CommandOutput} confirms a poll with its
 * exit status, and any other output a line by accepting it. It prints in small steps, so that a position can be saved within a poll
 * that a slow consumer takes long to accept. Not thread-safe.
 */
public final class PollPrinter {
    private static final int STEP_BYTES = 16 << 10;

    /** An estimate of the bytes of a line besides its value. */
    private static final int LINE_OVERHEAD_BYTES = 64;

    /** Bounds the delay of a signal. */
    private static final long MAX_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final OutputStream output;
    private final EventPrinter printer;
    private final LongSupplier nanoClock;
    private List<Event> unconfirmedEvents = List.of();
    private @Nullable Event lastUnsavedEvent;
    private long savedNanos;

    /** Where a reader's position is stored. */
    interface PositionStore {
        Duration getSaveInterval();

        /**
         * Stores the position after the confirmed events.
         *
         * @param lastEvent the last event that has been confirmed since the previous call, if any
         * @param unconfirmedEvents a suffix of the last poll
         */
        void savePosition(@Nullable Event lastEvent, List<Event> unconfirmedEvents);
    }

    public PollPrinter(OutputStream output, EventPrinter.Format format, LongSupplier nanoClock) throws IOException {
        this.output = output;
        this.printer = new EventPrinter(new BufferedOutputStream(output, 4 * STEP_BYTES), format);
        this.nanoClock = nanoClock;
    }

    /** Prints until the end of the stream, a signal or a failure, and saves the position in each case. */
    void printEvents(EventReader reader, PositionStore store, BooleanSupplier isStopping) throws IOException {
        savePosition(store);
        try (Closeable _ = () -> savePosition(store)) {
            while (!isStopping.getAsBoolean() && !reader.isEndOfStream()) {
                long timeoutNanos = Math.clamp(computeNanosUntilSave(store), 0, MAX_POLL_NANOS);
                printPoll(reader.poll(Duration.ofNanos(timeoutNanos)), store, isStopping);
                savePositionIfDue(store);
            }
        }
    }

    private void printPoll(List<Event> events, PositionStore store, BooleanSupplier isStopping) throws IOException {
        unconfirmedEvents = events;
        int printedCount = 0;
        while (printedCount < events.size() && !isStopping.getAsBoolean()) {
            for (long stepBytes = 0; stepBytes < STEP_BYTES && printedCount < events.size(); printedCount++) {
                Event event = events.get(printedCount);
                printer.printEvent(event);
                byte[] value = event.value();
                stepBytes += LINE_OVERHEAD_BYTES + (value == null ? 0 : value.length);
            }
            printer.flush();
            if (!(output instanceof CommandOutput)) {
                confirmEvents(events, printedCount);
            }
            savePositionIfDue(store);
        }
        if (output instanceof CommandOutput command && printedCount > 0) {
            command.endBatch();
            confirmEvents(events, printedCount);
            savePosition(store);
        }
    }

    private void confirmEvents(List<Event> events, int eventCount) {
        lastUnsavedEvent = events.get(eventCount - 1);
        unconfirmedEvents = events.subList(eventCount, events.size());
    }

    private long computeNanosUntilSave(PositionStore store) {
        return savedNanos + store.getSaveInterval().toNanos() - nanoClock.getAsLong();
    }

    private void savePositionIfDue(PositionStore store) {
        if (computeNanosUntilSave(store) <= 0) {
            savePosition(store);
        }
    }

    private void savePosition(PositionStore store) {
        store.savePosition(lastUnsavedEvent, unconfirmedEvents);
        lastUnsavedEvent = null;
        savedNanos = nanoClock.getAsLong();
    }
}
