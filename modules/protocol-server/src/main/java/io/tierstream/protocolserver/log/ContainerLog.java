package io.tierstream.protocolserver.log;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;

/**
 * One owner's handle on a container's replicated log of opaque entries, confined to the container's event loop.
 *
 * <p>Indexes start at 0 and are dense. An entry commits when a majority of its replicas has synced it and every earlier
 * entry has committed. Every later owner recovers all committed entries, and possibly some that follow them. The log
 * retries every failure itself, so an operation either succeeds or waits, until the owner is fenced. No callback runs
 * inside a call to this interface, or after {@link #close}.
 */
public interface ContainerLog {
    int MAX_ENTRY_BYTES = Limits.MAX_APPEND_REQUEST_BYTES + (3 << 20);

    /**
     * Appends the readable bytes of {@code entry} and takes ownership of one reference to it. Valid after
     * {@link Listener#onRecovered}. The log queues without limit; the caller bounds its uncommitted bytes.
     *
     * @return the index of the entry
     */
    long append(ByteBuf entry);

    /**
     * Reads committed, untruncated entries from {@code firstIndex}: at least one, then more while they are below
     * {@code endIndex} and within about {@code maxBytes}. The consumer owns the buffers. It receives an empty list if
     * {@code firstIndex} is truncated before the read completes.
     */
    void read(long firstIndex, long endIndex, int maxBytes, Consumer<List<ByteBuf>> consumer);

    /** Allows the entries below {@code index}, which are all committed, to be discarded. The last entry is never one. */
    void truncate(long index);

    /**
     * Runs {@code task} once a majority of replicas has confirmed that no later owner had recovered before this call, and
     * has reported its space. It writes nothing. Valid after {@link Listener#onRecovered}.
     */
    void confirmOwnership(Runnable task);

    /** Returns the latest known space of the fullest replica that this log writes to. */
    Space getSpace();

    /** Tells the replicas how much this log must still be able to append before all its entries can be truncated. */
    void reserveSpace(long byteCount);

    /** Returns about how many logs share the space of one replica, according to the latest view. It is at least 1. */
    int getSharingLogCount();

    /** Returns what blocks recovery or commits and how an operator resolves it, or an empty string. */
    String getAwaitedCondition();

    /** Describes the sync that caused the running {@link Listener#onCommitted}. */
    default Sync getCommittingSync() {
        return new Sync(ClusterView.NO_NODE, 0);
    }

    /** Names all nodes that the log should write to only if their zone has no other. */
    default void avoidNodes(List<Integer> nodeIds) {}

    /** Returns the replicas that take over a second to sync an entry. */
    default List<Integer> listLaggingNodeIds() {
        return List.of();
    }

    void onViewChanged(ClusterView view);

    /** Releases connections, timers and buffers. The outcome of uncommitted entries is unknown. */
    void close();

    /**
     * The disk space of a replica, which all containers share.
     *
     * @param freeBytes what appends can still use, without the space that the replica reserves for recovery
     * @param reservedBytes the sum of {@link #reserveSpace} over the logs that write to the replica. Owners keep it free.
     */
    record Space(long capacityBytes, long freeBytes, long reservedBytes) {
        /** The level of the final reserve, which holds the records without which nothing can be freed. */
        public static final int FINAL_RESERVE_PERCENT = 7;

        /** The space kept for checkpoints is limited to this part of the journal, so that some always remains for appends. */
        private static final int CHECKPOINT_RESERVE_DIVISOR = 3;

        /**
         * Returns the free bytes above a level, which may be negative. Levels are scaled into the space between the checkpoint
         * reserve and half of the capacity. Replicas ask for truncation only until half is free, so a higher level could refuse
         * appends forever.
         */
        public long computeBytesAboveLevel(int levelPercent) {
            long checkpointReserveBytes = Math.min(reservedBytes, capacityBytes / CHECKPOINT_RESERVE_DIVISOR);
            return freeBytes
                    - checkpointReserveBytes
                    - (capacityBytes - 2 * checkpointReserveBytes) / 100 * levelPercent;
        }
    }

    /** The replica that completed a majority, and how long its disk took. */
    record Sync(int nodeId, int durationMicros) {}

    /** Receives the progress of the log. */
    interface Listener {
        /**
         * The end of the log is known, and the entries below {@code endIndex} can be read. They count as committed only from
         * {@link #onRecovered}, so nothing that follows from them may be revealed yet. Called once, normally before that.
         */
        void onReadable(long endIndex);

        /** Earlier owners are fenced, and the entries below {@code endIndex} are committed. Called once. */
        void onRecovered(long endIndex);

        /** The entries below {@code endIndex} are committed, which also proves that no later owner had recovered. */
        void onCommitted(long endIndex);

        /** Asks for a truncation at or beyond {@code index} soon: a replica lacks space, or the replication factor was lowered. */
        void onTruncationRequested(long index);

        /** A later owner exists. The log has closed itself. */
        void onFenced();
    }

    /** Opens logs. Thread-safe. */
    interface Factory {
        /** Starts recovery under {@code ownerEpoch}. Called on {@code loop}, once for each epoch. */
        ContainerLog openLog(EventLoop loop, int containerId, long ownerEpoch, ClusterView view, Listener listener);
    }
}
