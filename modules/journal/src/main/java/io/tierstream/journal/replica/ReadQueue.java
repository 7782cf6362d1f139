package io.tierstream.journal.replica;

import io.tierstream.protocol.message.JournalMessage.ReadEntries;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.runtime.Connection;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Holds reads back while the disk is busy, so that those of a closed connection can be dropped instead of delaying the
 * others. Confined to the replica's event loop.
 */
final class ReadQueue {
    /** Enough to keep every read thread of the disk busy. */
    private static final int MAX_ACTIVE_COUNT = 32;

    private record Read(
            Connection connection, ContainerEntries container, ReadEntries request, Consumer<Message> respond) {}

    private final EntryStore store;
    private final Deque<Read> waitingReads = new ArrayDeque<>();
    private int activeCount;
    private boolean starting;

    ReadQueue(EntryStore store) {
        this.store = store;
    }

    /** Unless the read is dropped, {@code respond} receives and owns its result, possibly inside this call. */
    void addRead(Connection connection, ContainerEntries container, ReadEntries request, Consumer<Message> respond) {
        waitingReads.add(new Read(connection, container, request, respond));
        startReads();
    }

    void dropReads(Connection connection) {
        waitingReads.removeIf(read -> read.connection.equals(connection));
    }

    /** A read of absent entries completes inside its start, which must not recurse. */
    private void startReads() {
        if (starting) {
            return;
        }
        starting = true;
        while (activeCount < MAX_ACTIVE_COUNT && !waitingReads.isEmpty()) {
            Read read = waitingReads.remove();
            activeCount++;
            store.readEntries(read.container, read.request, result -> {
                activeCount--;
                read.respond.accept(result);
                startReads();
            });
        }
        starting = false;
    }
}
