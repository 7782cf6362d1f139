package io.tierstream.journal.log;

import static io.tierstream.protocolserver.runtime.Invariants.checkInvariant;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.message.JournalMessage.LogStart;
import io.tierstream.protocol.message.JournalMessage.SessionStatus;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocolserver.log.ContainerLog.Space;
import io.tierstream.protocolserver.log.ContainerLog.Sync;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The append path: sends each entry to the attached streams, and commits it once a majority has synced it.
 *
 * <p>The attached streams are slots of the one active extent. Each was sent every entry from the commit index at which it
 * was attached, so its synced end covers all uncommitted entries below that end. Confined to the container's event loop.
 */
final class QuorumWriter {
    /** Reservations count against the limit on checkpoints, so their rounding must not grow with them. */
    private static final long MAX_ROUNDING_BYTES = 64 << 10;

    private final int majority;
    private final Deque<PendingEntry> pendingEntries = new ArrayDeque<>();
    private final List<ReplicaStream> streams = new ArrayList<>();

    /** One task for each round after {@link #confirmedRound}. */
    private final Deque<Runnable> confirmationTasks = new ArrayDeque<>();

    private long confirmedRound;
    private Space space;
    private long commitIndex;
    private long appendedBytes;
    private long reservedBytes;

    QuorumWriter(LogContext context) {
        this.majority = LogContext.computeMajority(context.config.replicationFactor());
        long capacityBytes = context.config.capacityBytes() - context.config.reserveBytes();
        this.space = new Space(capacityBytes, capacityBytes, 0);
    }

    /** Sets the end of the recovered log, before the first append. */
    void startAt(long endIndex) {
        commitIndex = endIndex;
    }

    /** Returns the index below which all entries are committed. */
    long getCommitIndex() {
        return commitIndex;
    }

    /** Returns the total length of the entries that this owner has committed. */
    long getCommittedBytes() {
        return pendingEntries.isEmpty()
                ? appendedBytes
                : pendingEntries.element().logOffset();
    }

    /** Returns the live list of attached streams. */
    List<ReplicaStream> getStreams() {
        return streams;
    }

    boolean hasQuorum() {
        return streams.size() >= majority;
    }

    /** Takes ownership of one reference to {@code content}, and returns its index. */
    long append(ByteBuf content) {
        var entry = new PendingEntry(
                commitIndex + pendingEntries.size(), appendedBytes, Checksums.computeChecksum(content), content);
        appendedBytes += content.readableBytes();
        pendingEntries.add(entry);
        for (ReplicaStream stream : streams) {
            stream.sendEntry(entry, commitIndex);
        }
        return entry.index();
    }

    /** Starts sending to an open stream that has never been attached. */
    void attachStream(ReplicaStream stream, LogStart start) {
        for (ReplicaStream attached : streams) {
            checkInvariant(
                    attached.nodeId != stream.nodeId,
                    "a node counts once towards a majority",
                    attached.getReplica(),
                    stream.getReplica());
        }
        streams.add(stream);
        stream.sendStart(start);
        stream.sendReservation(reservedBytes);
        pendingEntries.forEach(entry -> stream.sendEntry(entry, commitIndex));
        if (!confirmationTasks.isEmpty()) {
            stream.requestConfirmation(confirmedRound + confirmationTasks.size());
        }
    }

    void confirmOwnership(Runnable task) {
        confirmationTasks.add(task);
        streams.forEach(stream -> stream.requestConfirmation(confirmedRound + confirmationTasks.size()));
    }

    /** Runs the tasks of the rounds that a majority has confirmed. */
    void runConfirmedTasks() {
        while (!confirmationTasks.isEmpty()
                && streams.stream()
                                .filter(stream -> stream.getConfirmedRound() > confirmedRound)
                                .count()
                        >= majority) {
            confirmedRound++;
            confirmationTasks.remove().run();
        }
    }

    /** Rounds the reservation up, so that small changes need no message. */
    void reserveSpace(long byteCount) {
        long maxExcessBytes = Math.min(reservedBytes / 4, 2 * MAX_ROUNDING_BYTES);
        if (byteCount > reservedBytes || byteCount < reservedBytes - maxExcessBytes) {
            reservedBytes = byteCount + Math.min(byteCount / 8, MAX_ROUNDING_BYTES);
            streams.forEach(stream -> stream.sendReservation(reservedBytes));
        }
    }

    long getReservedBytes() {
        return reservedBytes;
    }

    void detachStream(ReplicaStream stream) {
        streams.remove(stream);
    }

    /** Commits what a majority has synced, and returns whether that is more than before. */
    boolean advanceCommitIndex() {
        long previousIndex = commitIndex;
        while (!pendingEntries.isEmpty() && countSyncedCopies(commitIndex) >= majority) {
            pendingEntries.remove().content().release();
            commitIndex++;
        }
        return commitIndex > previousIndex;
    }

    /** Describes the latest report of any attached replica. */
    Sync getLatestSync() {
        ReplicaStream latest = null;
        for (ReplicaStream stream : streams) {
            if (latest == null || stream.getLastStatusNanos() - latest.getLastStatusNanos() > 0) {
                latest = stream;
            }
        }
        return latest == null
                ? new Sync(ClusterView.NO_NODE, 0)
                : new Sync(latest.nodeId, latest.getStatus().syncMicros());
    }

    /** Returns the least free bytes and the greatest reservation of the attached replicas, or the last such value. */
    Space getSpace() {
        SessionStatus fullest = null;
        long maxReservedBytes = 0;
        for (ReplicaStream stream : streams) {
            maxReservedBytes = Math.max(maxReservedBytes, stream.getStatus().reservedBytes());
            if (fullest == null || stream.getStatus().freeBytes() < fullest.freeBytes()) {
                fullest = stream.getStatus();
            }
        }
        if (fullest != null
                && (space.capacityBytes() != fullest.capacityBytes()
                        || space.freeBytes() != fullest.freeBytes()
                        || space.reservedBytes() != maxReservedBytes)) { // Each append request calls this.
            space = new Space(fullest.capacityBytes(), fullest.freeBytes(), maxReservedBytes);
        }
        return space;
    }

    void close() {
        pendingEntries.forEach(entry -> entry.content().release());
        pendingEntries.clear();
        confirmationTasks.clear();
        streams.clear();
    }

    private int countSyncedCopies(long index) {
        int count = 0;
        for (ReplicaStream stream : streams) {
            if (stream.getStatus().syncedEndIndex() > index) {
                count++;
            }
        }
        return count;
    }
}
