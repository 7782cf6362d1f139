package io.tierstream.cli.read;

import io.tierstream.client.Event;
import io.tierstream.text.EventPrinter;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/** Prints polls in small steps, so that the position can be saved within a poll that a slow consumer takes long to accept. */
public final class PollPrinter {
    private static final int STEP_BYTES = 16 << 10;

    /** An estimate of the bytes of a line besides its value. */
    private static final int LINE_OVERHEAD_BYTES = 64;

    private static final long SAVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final EventPrinter printer;
    private final LongSupplier nanoClock;

    public PollPrinter(EventPrinter printer, LongSupplier nanoClock) {
        this.printer = printer;
        this.nanoClock = nanoClock;
    }

    /**
     * Prints and flushes {@code events}, and returns false if {@code isStopping} has ended that early.
     *
     * @param saveAction receives the number of flushed events, between 1 and all but one, periodically and at an early end
     */
    public boolean printEvents(List<Event> events, IntConsumer saveAction, BooleanSupplier isStopping)
            throws IOException {
        long savedNanos = nanoClock.getAsLong();
        long stepBytes = 0;
        for (int index = 0; index < events.size(); index++) {
            if (stepBytes >= STEP_BYTES) {
                stepBytes = 0;
                printer.flush();
                boolean stopping = isStopping.getAsBoolean();
                if (stopping || nanoClock.getAsLong() - savedNanos >= SAVE_INTERVAL_NANOS) {
                    saveAction.accept(index);
                    savedNanos = nanoClock.getAsLong();
                }
                if (stopping) {
                    return false;
                }
            }
            Event event = events.get(index);
            printer.printEvent(event);
            byte[] value = event.value();
            stepBytes += LINE_OVERHEAD_BYTES + (value == null ? 0 : value.length);
        }
        printer.flush();
        return true;
    }
}
