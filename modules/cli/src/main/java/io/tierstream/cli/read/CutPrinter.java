package io.tierstream.cli.read;

import io.tierstream.client.Event;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ResumableReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Prints the events of a reader, and saves the cuts that follow confirmed lines. */
public final class CutPrinter implements PollPrinter.PositionStore {
    private final ResumableReader reader;
    private final Consumer<GroupStart.Cut> saveAction;

    public CutPrinter(ResumableReader reader, Consumer<GroupStart.Cut> saveAction) {
        this.reader = reader;
        this.saveAction = saveAction;
    }

    /** Prints until the end of the stream or a signal. */
    public void printEvents(PollPrinter printer, BooleanSupplier isStopping) throws IOException {
        printer.printEvents(reader, this, isStopping);
    }

    /** A cut takes time in proportion to its segments. */
    @Override
    public Duration getSaveInterval() {
        return Duration.ofMillis(500);
    }

    @Override
    public void savePosition(@Nullable Event lastEvent, List<Event> unconfirmedEvents) {
        saveAction.accept(unconfirmedEvents.isEmpty() ? reader.getCut() : reader.getCutBefore(unconfirmedEvents));
    }
}
