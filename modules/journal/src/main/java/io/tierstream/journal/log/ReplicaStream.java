package io.tierstream.journal.log;

import static io.tierstream.protocolserver.runtime.Invariants.checkInvariant;

import io.tierstream.protocol.message.JournalMessage.AppendEntry;
import io.tierstream.protocol.message.JournalMessage.ConfirmSession;
import io.tierstream.protocol.message.JournalMessage.LogStart;
import io.tierstream.protocol.message.JournalMessage.OpenSession;
import io.tierstream.protocol.message.JournalMessage.ReserveSpace;
import io.tierstream.protocol.message.JournalMessage.SessionConfirmed;
import io.tierstream.protocol.message.JournalMessage.SessionStatus;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.model.Extent.Replica;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.ConnectionHandler;
import io.tierstream.protocol.runtime.Service;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The owner's end of one append session. A connection ends with its process, so everything that a stream acknowledges comes
 * from the one incarnation that opened it. Confined to the container's event loop.
 */
final class ReplicaStream implements ConnectionHandler {
    /** A replica that still reports, and that no other replica has overtaken, gets this many timeouts for one sync. */
    private static final int STALL_TIMEOUT_FACTOR = 10;

    /** Receives the events of a stream. */
    interface Listener {
        void onOpened();

        /** The replica has synced more entries, or has confirmed a round. */
        void onSynced();

        void onFailed(ReplicaStream stream, String cause);
    }

    private record SentEntry(long index, long logOffset) {}

    final int nodeId;
    final long createdNanos;

    private final LogContext context;
    private final Listener listener;
    private final Connection connection;
    private final Deque<SentEntry> unsyncedEntries = new ArrayDeque<>();
    private @Nullable SessionStatus status;
    private long lastStatusNanos;
    private long lastSyncNanos;
    private long confirmedRound;
    private long sentEndIndex;

    /** The entry whose sync is being timed, or -1. */
    private long timedIndex = -1;

    private long timedStartNanos;
    private long previousSyncNanos;

    ReplicaStream(LogContext context, NodeInfo node, Listener listener) {
        this.context = context;
        this.listener = listener;
        this.nodeId = node.nodeId();
        this.createdNanos = context.loop.getNanos();
        this.lastStatusNanos = createdNanos;
        this.connection = context.loop.connect(node.address(), Service.JOURNAL, this);
        connection.send(new OpenSession(context.createOrigin(nodeId)));
    }

    boolean isOpen() {
        return status != null;
    }

    /** Returns the latest report of an open stream. */
    SessionStatus getStatus() {
        return Objects.requireNonNull(status);
    }

    long getLastStatusNanos() {
        return lastStatusNanos;
    }

    Replica getReplica() {
        return new Replica(nodeId, getStatus().incarnation());
    }

    /** Sends the bytes of {@code entry} without copying them. */
    void sendEntry(PendingEntry entry, long commitIndex) {
        if (unsyncedEntries.isEmpty()) {
            lastSyncNanos = context.loop.getNanos();
        }
        sentEndIndex = entry.index() + 1;
        unsyncedEntries.add(new SentEntry(entry.index(), entry.logOffset()));
        connection.send(new AppendEntry(
                entry.index(), commitIndex, entry.checksum(), entry.content().retainedSlice()));
    }

    void sendReservation(long byteCount) {
        connection.send(new ReserveSpace(byteCount));
    }

    void requestConfirmation(long round) {
        connection.send(new ConfirmSession(round));
    }

    long getConfirmedRound() {
        return confirmedRound;
    }

    void sendStart(LogStart start) {
        connection.send(start);
    }

    /** Returns how many of the log's first {@code committedBytes} this replica was sent and has not synced. */
    long getLagBytes(long committedBytes) {
        return unsyncedEntries.isEmpty() ? 0 : Math.max(0, committedBytes - unsyncedEntries.element().logOffset);
    }

    /** Returns about how long this replica takes to sync an entry. It times one entry at a time, and is called each tick. */
    long sampleSyncNanos() {
        long nowNanos = context.loop.getNanos();
        if (unsyncedEntries.isEmpty()) {
            timedIndex = -1;
            return 0;
        }
        if (unsyncedEntries.element().index > timedIndex) {
            previousSyncNanos = timedIndex < 0 ? 0 : nowNanos - timedStartNanos;
            timedIndex = unsyncedEntries.getLast().index;
            timedStartNanos = nowNanos;
        }
        return Math.max(previousSyncNanos, nowNanos - timedStartNanos);
    }

    /** Returns which timeout has expired, or null. */
    @Nullable
    String findTimeout(long commitIndex) {
        long nowNanos = context.loop.getNanos();
        long timeoutNanos = context.config.replicaTimeoutNanos();
        if (nowNanos - lastStatusNanos > timeoutNanos) {
            return "no status for %d ms".formatted((nowNanos - lastStatusNanos) / 1_000_000);
        }
        SentEntry oldest = unsyncedEntries.peek();
        if (oldest != null
                && nowNanos - lastSyncNanos > timeoutNanos * (oldest.index < commitIndex ? 1 : STALL_TIMEOUT_FACTOR)) {
            return "no sync for %d ms".formatted((nowNanos - lastSyncNanos) / 1_000_000);
        }
        return null;
    }

    void close() {
        connection.close();
    }

    @Override
    public void onMessage(Connection source, Message message) {
        if (message instanceof SessionStatus newStatus) {
            handleStatus(newStatus);
        } else if (message instanceof SessionConfirmed(long round)) {
            confirmedRound = round;
            listener.onSynced();
        } else if (!context.closeIfFenced(message)) {
            listener.onFailed(this, message.toString());
            message.release();
        }
    }

    @Override
    public void onClosed(Connection source) {
        listener.onFailed(this, "the connection closed");
    }

    @Override
    public String toString() {
        return "nodeId=%d with sentEndIndex=%d".formatted(nodeId, sentEndIndex);
    }

    private void handleStatus(SessionStatus newStatus) {
        checkInvariant(
                newStatus.syncedEndIndex() <= sentEndIndex,
                "a replica syncs only the entries that it was sent",
                newStatus,
                this);
        SessionStatus previous = status;
        status = newStatus;
        lastStatusNanos = context.loop.getNanos();
        if (previous == null) {
            listener.onOpened();
        } else if (newStatus.syncedEndIndex() > previous.syncedEndIndex()) {
            lastSyncNanos = lastStatusNanos;
            while (!unsyncedEntries.isEmpty() && unsyncedEntries.element().index < newStatus.syncedEndIndex()) {
                unsyncedEntries.remove();
            }
            listener.onSynced();
        }
    }
}
