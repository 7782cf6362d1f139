package io.tierstream.journal.replica;

import io.tierstream.protocol.message.JournalMessage.ReadEntries;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.runtime.Connection;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Holds reads back while the disk is busy, so that they leave it time for appends, and those of a closed connection can be
 * dropped. The reads of a recovery precede the others and ignore the {@link ReadWindow}, since its container's appends wait for
 * them. Confined to the replica's event loop.
 */
final class ReadQueue {
    /** Enough to keep every read thread of the disk busy. */
    private static final int MAX_ACTIVE_COUNT = 32;

    private static final class Read {
        final Connection connection;
        final ContainerEntries container;
        final ReadEntries request;
        final Consumer<Message> respond;
        int byteCount;

        Read(Connection connection, ContainerEntries container, ReadEntries request, Consumer<Message> respond) {
            this.connection = connection;
            this.container = container;
            this.request = request;
            this.respond = respond;
        }
    }

    private final EntryStore store;
    private final ReadWindow window;
    private final Deque<Read> recoveryReads = new ArrayDeque<>();
    private final Deque<Read> waitingReads = new ArrayDeque<>();
    private int activeCount;
    private long activeBytes;
    private boolean starting;

    ReadQueue(EntryStore store) {
        this.store = store;
        this.window = new ReadWindow(store.getLoop().getNanos());
    }

    /** Unless the read is dropped, {@code respond} receives and owns its result, possibly inside this call. */
    void addRead(Connection connection, ContainerEntries container, ReadEntries request, Consumer<Message> respond) {
        long ownerEpoch = request.origin().ownerEpoch();
        boolean recovering = request.writerEpoch() < ownerEpoch && container.findEpoch(ownerEpoch) == null;
        (recovering ? recoveryReads : waitingReads).add(new Read(connection, container, request, respond));
        startReads();
    }

    void dropReads(Connection connection) {
        recoveryReads.removeIf(read -> read.connection.equals(connection));
        waitingReads.removeIf(read -> read.connection.equals(connection));
    }

    void recordWrite(long durationNanos) {
        window.recordWrite(durationNanos, activeBytes, store.getLoop().getNanos());
        startReads();
    }

    /** A read of absent entries completes inside its start, which must not recurse. */
    private void startReads() {
        if (starting) {
            return;
        }
        starting = true;
        while (activeCount < MAX_ACTIVE_COUNT && !recoveryReads.isEmpty()) {
            startRead(recoveryReads.remove(), Long.MAX_VALUE);
        }
        while (activeCount < MAX_ACTIVE_COUNT && !waitingReads.isEmpty()) {
            long freeBytes = window.getBytes(store.getLoop().getNanos()) - activeBytes;
            if (freeBytes < ReadWindow.MIN_BYTES / 2) {
                break;
            }
            startRead(waitingReads.remove(), freeBytes);
        }
        starting = false;
    }

    private void startRead(Read read, long maxBytes) {
        ReadEntries request = read.request;
        var shortened = new ReadEntries(
                request.origin(), request.writerEpoch(), request.range(), (int) Math.min(request.maxBytes(), maxBytes));
        activeCount++;
        read.byteCount = store.readEntries(read.container, shortened, result -> {
            activeCount--;
            activeBytes -= read.byteCount;
            read.respond.accept(result);
            startReads();
        });
        activeBytes += read.byteCount;
    }
}
