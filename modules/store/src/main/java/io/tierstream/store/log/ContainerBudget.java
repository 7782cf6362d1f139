package io.tierstream.store.log;

import io.tierstream.protocol.log.ContainerLog;
import io.tierstream.protocol.model.Priority;
import io.tierstream.store.StoreConfig;

/** One container's share of the node's memory and of the journal space, which changes as containers move. */
public final class ContainerBudget {
    /** A journal node has replicas of about this many containers for each one that a store node owns. */
    private static final int REPLICAS_PER_OWNED_CONTAINER = 3;

    private final StoreConfig config;
    private final ContainerLog log;
    private int localContainerCount = 1;

    public ContainerBudget(StoreConfig config, ContainerLog log) {
        this.config = config;
        this.log = log;
    }

    public void setLocalContainerCount(int count) {
        localContainerCount = Math.max(count, 1);
    }

    /** Returns the limit on cached entries, which is also the limit on windows that are being tiered. */
    public long getMemoryBytes() {
        return config.memoryBytes() / 2 / localContainerCount;
    }

    /** Returns the window size: small enough that open windows fill only a part of the memory and of the journal. */
    public long getWindowBytes() {
        long journalShareBytes = log.getSpace().capacityBytes() / getSharingContainerCount();
        return Math.min(config.windowBytes(), Math.min(getMemoryBytes() / 2, journalShareBytes / 4));
    }

    /** Returns the uncommitted bytes above which the container stops reading appends. */
    public long getMaxUncommittedBytes() {
        return Math.min(config.maxUncommittedBytes(), getWindowBytes());
    }

    /**
     * Returns the uncommitted bytes that appends of {@code priority} may add up to, which is not positive when the journal
     * is too full for them. All containers together then leave space for the records that advance truncation.
     */
    public long getAdmissibleBytes(Priority priority) {
        ContainerLog.Space space = log.getSpace();
        int reservedPercent = switch (priority) {
            case LOW -> 35;
            case NORMAL -> 20;
            case HIGH -> 10;
        };
        return (space.freeBytes() - space.capacityBytes() / 100 * reservedPercent) / getSharingContainerCount();
    }

    private int getSharingContainerCount() {
        return REPLICAS_PER_OWNED_CONTAINER * localContainerCount;
    }
}
