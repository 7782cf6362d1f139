package io.tierstream.cli.read;

import io.tierstream.client.Event;
import io.tierstream.client.GroupReader;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Prints the events of a group member. An event counts as processed only after the output has confirmed it. On SIGINT or SIGTERM
 * the member commits and leaves, so that the next one neither waits for its session nor repeats a line.
 */
public final class GroupPrinter implements PollPrinter.PositionStore {
    private final GroupReader reader;

    /** {@code reader} must commit manually. */
    public GroupPrinter(GroupReader reader) {
        this.reader = reader;
    }

    /** Prints until the end of the stream or a signal, and leaves the group. */
    public void printEvents(PollPrinter printer, BooleanSupplier isStopping) throws IOException {
        printer.printEvents(reader, this, isStopping);
        reader.commitAndClose();
    }

    /** Successors and other members wait for the commits. */
    @Override
    public Duration getSaveInterval() {
        return Duration.ofMillis(100);
    }

    /** Also shows the member that its events are being processed. After an expiry, the member joins again by itself. */
    @Override
    public void savePosition(@Nullable Event lastEvent, List<Event> unconfirmedEvents) {
        if (lastEvent == null) {
            return;
        }
        try {
            reader.commit(lastEvent);
        } catch (TierstreamException exception) {
            if (exception.getCode() != ErrorCode.TIMEOUT && exception.getCode() != ErrorCode.MEMBER_EXPIRED) {
                throw exception;
            }
        }
    }

    /** Returns a member name that no other process has. The pid alone is the same in every container. */
    public static String createMemberName() {
        return "read-%d-%08x".formatted(ProcessHandle.current().pid(), new SecureRandom().nextInt());
    }
}
