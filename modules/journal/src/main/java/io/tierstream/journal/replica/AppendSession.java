package io.tierstream.journal.replica;

import io.netty.buffer.ByteBuf;
import io.tierstream.journal.replica.EntryStore.Purpose;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.message.JournalMessage.AppendEntry;
import io.tierstream.protocol.message.JournalMessage.Origin;
import io.tierstream.protocol.message.JournalMessage.SessionConfirmed;
import io.tierstream.protocol.message.JournalMessage.SessionStatus;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.AppendTimes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.OutlierLog;
import io.tierstream.protocolserver.log.ContainerLog;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;

/**
 * The replica's end of one owner's stream of appends. While the store has no space, entries wait here and the connection is
 * not read. A closed session acknowledges nothing, which is what makes a fence effective. Confined to the replica's loop.
 */
final class AppendSession {
    private static final long NO_INDEX = -1;
    private static final OutlierLog OUTLIERS = new OutlierLog("journal sync", Level.INFO);

    private final EventLoop loop;
    private final Connection connection;
    private final Origin origin;
    private final EntryStore store;
    private final long incarnation;
    private final Deque<AppendEntry> waitingEntries = new ArrayDeque<>();
    private @Nullable SessionStatus sentStatus;
    private long nextIndex = NO_INDEX;
    private long syncedEndIndex;
    private long unreportedSyncNanos;
    private long reservedBytes;
    private long damagedEndIndex;
    private boolean closed;

    AppendSession(Connection connection, Origin origin, EntryStore store, long incarnation) {
        this.loop = store.getLoop();
        this.connection = connection;
        this.origin = origin;
        this.store = store;
        this.incarnation = incarnation;
    }

    /** Takes ownership of {@code message}, and returns why it is refused, or null. */
    @Nullable
    Failure acceptEntry(AppendEntry message) {
        Failure failure = validateEntry(message);
        if (failure != null) {
            message.release();
            return failure;
        }
        nextIndex = message.index() + 1;
        if (waitingEntries.isEmpty() && hasSpace(message)) {
            writeEntry(message);
        } else {
            waitingEntries.add(message);
            connection.setReadPaused(true);
        }
        return null;
    }

    /** Writes the waiting entries that now fit, and reports new syncs and large changes of the free space. */
    void handleStoreProgress() {
        while (!waitingEntries.isEmpty() && hasSpace(waitingEntries.element())) {
            writeEntry(waitingEntries.remove());
            if (waitingEntries.isEmpty()) {
                connection.setReadPaused(false);
            }
        }
        if (sentStatus != null
                && (sentStatus.syncedEndIndex() != syncedEndIndex
                        || Math.abs(sentStatus.freeBytes() - store.getFreeBytes()) > store.getCapacityBytes() / 64)) {
            sendStatus();
        }
    }

    /** Reports the state if the free or reserved space has changed at all, or unconditionally as a {@code heartbeat}. */
    void refreshStatus(boolean heartbeat) {
        if (heartbeat) {
            EpochEntries epoch =
                    store.getEntryIndex().getContainer(origin.containerId()).findEpoch(origin.ownerEpoch());
            damagedEndIndex =
                    epoch == null ? 0 : epoch.getRanges(origin.ownerEpoch()).damagedEndIndex();
        }
        if (sentStatus != null
                && (heartbeat
                        || sentStatus.freeBytes() != store.getFreeBytes()
                        || sentStatus.reservedBytes() != store.getReservedBytes())) {
            sendStatus();
        }
    }

    /** The first call, made once the fence is durable, tells the owner that the session is open. */
    void sendStatus() {
        if (!closed) {
            sentStatus = new SessionStatus(
                    incarnation,
                    syncedEndIndex,
                    store.getCapacityBytes(),
                    store.getFreeBytes(),
                    store.getReservedBytes(),
                    AppendTimes.convertToMicros(unreportedSyncNanos),
                    damagedEndIndex);
            unreportedSyncNanos = 0;
            connection.send(sentStatus);
        }
    }

    void confirmRound(long round) {
        if (!closed && sentStatus != null) {
            refreshStatus(false);
            connection.send(new SessionConfirmed(round));
        }
    }

    void reserveSpace(long byteCount) {
        long boundedBytes = Math.clamp(byteCount, 0, store.getCapacityBytes());
        store.addReservedBytes(boundedBytes - reservedBytes);
        reservedBytes = boundedBytes;
    }

    Origin getOrigin() {
        return origin;
    }

    void close() {
        closed = true;
        reserveSpace(0);
        waitingEntries.forEach(AppendEntry::release);
        waitingEntries.clear();
    }

    private @Nullable Failure validateEntry(AppendEntry message) {
        ByteBuf entry = message.entry();
        if (message.index() < 0 || (nextIndex != NO_INDEX && message.index() != nextIndex)) {
            return new Failure(
                    ErrorCode.OUT_OF_ORDER,
                    "index=%d does not follow index=%d".formatted(message.index(), nextIndex - 1));
        }
        if (entry.readableBytes() > ContainerLog.MAX_ENTRY_BYTES) {
            return new Failure(
                    ErrorCode.INVALID_ARGUMENT,
                    "an entry of %d bytes exceeds the limit of %d"
                            .formatted(entry.readableBytes(), ContainerLog.MAX_ENTRY_BYTES));
        }
        // An owner in this process has just computed the checksum from the same memory, and every read verifies it.
        if (!connection.isInProcess() && Checksums.computeChecksum(entry) != message.checksum()) {
            return new Failure(ErrorCode.DATA_CORRUPT, "index=%d failed its checksum".formatted(message.index()));
        }
        return null;
    }

    private boolean hasSpace(AppendEntry message) {
        return store.hasSpace(Purpose.APPEND, message.entry().readableBytes());
    }

    private void writeEntry(AppendEntry message) {
        long index = message.index();
        long startNanos = loop.getNanos();
        store.writeEntry(
                new BatchWriter.Entry(
                        origin.containerId(),
                        origin.ownerEpoch(),
                        index,
                        message.commitIndex(),
                        message.checksum(),
                        message.entry()),
                () -> recordSync(index, startNanos));
        message.release();
    }

    private void recordSync(long index, long startNanos) {
        syncedEndIndex = index + 1;
        long nowNanos = loop.getNanos();
        unreportedSyncNanos = Math.max(unreportedSyncNanos, nowNanos - startNanos);
        if (OUTLIERS.admitOutlier(nowNanos - startNanos, nowNanos)) {
            OUTLIERS.logOutlier(loop, nowNanos - startNanos, "stage=sync containerId=" + origin.containerId());
        }
    }
}
