package io.tierstream.protocol.message;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.schema.Since;
import io.tierstream.protocol.schema.TypeId;
import java.util.List;

/**
 * The protocol between the owner of a container log and a journal replica.
 *
 * <p>An entry is identified by its container, the epoch of the owner that appended it (the writer epoch) and its index.
 * Every message with an {@link Origin} fences the earlier owners of the container, and is refused with {@code FENCED} if
 * the replica knows a later one. A connection carries either one append session or requests, so that reads never queue
 * in front of appends.
 */
public sealed interface JournalMessage extends Message {
    /**
     * The owner that sends a message.
     *
     * @param replicaNodeId the node that the owner expects at the address
     */
    record Origin(String clusterId, int replicaNodeId, int containerId, long ownerEpoch) {}

    /** The indexes in [{@code firstIndex}, {@code endIndex}). */
    record IndexRange(long firstIndex, long endIndex) {}

    /** The length and the CRC32C of an entry. */
    record EntryInfo(int length, int checksum) {}

    /**
     * The entries of one writer epoch that a replica has synced.
     *
     * @param damagedEndIndex one more than the greatest index whose stored copy failed its checksum, or 0
     */
    record EpochRanges(long writerEpoch, List<IndexRange> ranges, long damagedEndIndex) {}

    /** Starts an append session. Once the fence is durable, the replica sends its first {@link SessionStatus}. */
    @TypeId(40)
    record OpenSession(Origin origin) implements JournalMessage {}

    /**
     * The next entry of a session. The first may have any index; the others follow it without gaps.
     *
     * @param commitIndex the entries below it are committed
     */
    @TypeId(41)
    record AppendEntry(long index, long commitIndex, int checksum, ByteBuf entry) implements JournalMessage {
        @Override
        public void release() {
            entry.release();
        }
    }

    /**
     * Sent after each sync, when the free space changes, and periodically.
     *
     * @param syncedEndIndex the entries of this session below it are durable
     * @param syncMicros how long the oldest entry that this status is the first to report took to become durable
     * @param damagedEndIndex as in {@link EpochRanges}, for the session's epoch and as of the last heartbeat
     */
    @TypeId(42)
    record SessionStatus(
            long incarnation,
            long syncedEndIndex,
            long capacityBytes,
            long freeBytes,
            long reservedBytes,
            int syncMicros,
            long damagedEndIndex)
            implements JournalMessage {}

    /** Replaces the session's part of {@link SessionStatus#reservedBytes}, which starts at 0. */
    @TypeId(50)
    record ReserveSpace(long byteCount) implements JournalMessage {}

    /** Asks whether the session is still open. Rounds increase. The answer follows a current {@link SessionStatus}. */
    @TypeId(51)
    record ConfirmSession(long round) implements JournalMessage {}

    /** No later owner had fenced the replica when it received the {@link ConfirmSession} of {@code round}. */
    @TypeId(52)
    record SessionConfirmed(long round) implements JournalMessage {}

    /**
     * The start of a log. Entries below {@code index}, and all entries of epochs before {@code writerEpoch}, may be
     * discarded. An owner sends it in a session, and a replica returns it for a read of discarded entries.
     */
    @TypeId(43)
    record LogStart(long writerEpoch, long index) implements JournalMessage {
        public static final LogStart INITIAL = new LogStart(0, 0);

        public boolean discards(long entryWriterEpoch, long entryIndex) {
            return entryWriterEpoch < writerEpoch || entryIndex < index;
        }

        /** Returns the start that discards what this one or {@code other} discards. */
        public LogStart advanceTo(LogStart other) {
            return new LogStart(Math.max(writerEpoch, other.writerEpoch), Math.max(index, other.index));
        }
    }

    /**
     * Asks what a replica holds. The result, once the fence is durable, is {@link Inventory}.
     *
     * @param incarnations the incarnations of the replica that the owner's extents name
     */
    @TypeId(44)
    record Fence(Origin origin, List<Long> incarnations) implements JournalMessage {}

    /**
     * What a replica holds of one container.
     *
     * @param knownIncarnations those of the requested incarnations that wrote to this disk, with no loss detected since.
     *     For any other, an entry that is not listed is unknown, not absent.
     * @param commitIndex the greatest commit index that an owner has sent
     */
    @TypeId(45)
    record Inventory(
            long incarnation, List<Long> knownIncarnations, LogStart start, long commitIndex, List<EpochRanges> epochs)
            implements JournalMessage {}

    /**
     * Reads at least one entry, then more while they are present, in {@code range} and within {@code maxBytes}. The result
     * is {@link Entries}, {@link LogStart}, or a failure when the replica has no intact copy of the first entry.
     */
    @TypeId(46)
    record ReadEntries(Origin origin, long writerEpoch, IndexRange range, int maxBytes) implements JournalMessage {}

    /** Consecutive entries; {@code content} is their concatenation. */
    @TypeId(47)
    record Entries(long writerEpoch, long firstIndex, List<EntryInfo> infos, ByteBuf content)
            implements JournalMessage {
        @Override
        public void release() {
            content.release();
        }
    }

    /**
     * Stores copies of entries. The result is {@code Success} once they are durable, or {@code THROTTLED}.
     *
     * @param recovery true for recovery, which may use the replica's reserve; false for repair
     * @param surplus true if the entries still have all their copies, some on nodes that may return or are draining. The replica
     *     then keeps the space of high-priority appends free.
     */
    @TypeId(48)
    record WriteEntries(
            Origin origin,
            boolean recovery,
            Entries entries,
            @Since(value = 5, ignorable = true) boolean surplus) implements JournalMessage {
        public WriteEntries(Origin origin, boolean recovery, Entries entries) {
            this(origin, recovery, entries, false);
        }

        @Override
        public void release() {
            entries.release();
        }
    }

    /**
     * Sent by a replica to the owner's {@code CONTAINER_LOG} service. The result is the current {@link LogStart}.
     *
     * @param index the index at or beyond which the replica needs the log truncated, or 0 if it only asks for the start
     */
    @TypeId(49)
    record RequestTruncation(String clusterId, long index) implements JournalMessage {}

    /**
     * Sent by a replica that gets no answer to {@link RequestTruncation} to another replica, which sends that request for it.
     * The result is the {@link LogStart} that the other replica then knows. It fences nothing.
     */
    @TypeId(53)
    record RelayTruncation(String clusterId, int containerId, long index) implements JournalMessage {}

    /** Asks whether a replica that is slow to answer still works. The result, which needs no I/O, is {@link ReplicaProgress}. */
    @TypeId(54)
    record ProbeReplica(Origin origin) implements JournalMessage {}

    /** For how long the replica's disk has completed none of its pending writes. */
    @TypeId(55)
    record ReplicaProgress(long stalledNanos) implements JournalMessage {}
}
