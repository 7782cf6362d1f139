package io.tierstream.store.log;

import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.CheckpointSpace;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocolserver.log.ContainerLog;
import io.tierstream.store.config.StoreConfig;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One container's share of the node's memory and of the journal space, which changes as containers move. */
public final class ContainerBudget {
    /** Automatic splits stop when the space kept for checkpoints reaches this part of the journal. */
    private static final int SPLIT_RESERVE_DIVISOR = 8;

    /** Groups and tables stop growing when the space kept for checkpoints reaches this part of the journal. */
    private static final int GROWTH_LIMIT_PERCENT = 25;

    private static final int GUARANTEED_STATE_DIVISOR = 32;

    /** Closed windows may always reserve this part of the journal, which is less than the smallest final reserve. */
    private static final int GUARANTEED_BACKLOG_DIVISOR = 64;

    private final StoreConfig config;
    private final LongSupplier nodeMemoryBytes;
    private final ContainerLog log;
    private int localContainerCount = 1;
    private double loadShare = 1;
    private long releaseReservationBytes;
    private long batchReservationBytes;
    private long backlogReservationBytes;

    public ContainerBudget(StoreConfig config, LongSupplier nodeMemoryBytes, ContainerLog log) {
        this.config = config;
        this.nodeMemoryBytes = nodeMemoryBytes;
        this.log = log;
    }

    public void setLocalContainerCount(int count) {
        localContainerCount = Math.max(count, 1);
    }

    /** Sets this container's share as a multiple of an equal one; see {@link LoadShares}. */
    public void setLoadShare(double share) {
        loadShare = share;
    }

    /** Returns this container's part of what the containers of its node share. */
    public double getNodeFraction() {
        return loadShare / localContainerCount;
    }

    /** Returns the limit on cached entries, which is also the limit on windows that are being tiered. */
    public long getMemoryBytes() {
        return scaleByLoad(nodeMemoryBytes.getAsLong() / 2 / localContainerCount);
    }

    /** Returns the base for the limits of caches on the heap, which does not grow with the node's memory. */
    public long getHeapBytes() {
        return scaleByLoad(getEqualHeapBytes());
    }

    /** Like {@link #getHeapBytes}, for work that does not depend on the rate of appends. */
    public long getEqualHeapBytes() {
        return Math.min(nodeMemoryBytes.getAsLong(), Runtime.getRuntime().maxMemory()) / 2 / localContainerCount;
    }

    public long getWindowBytes() {
        return limitWindowBytes(config.windowBytes(), 4);
    }

    /** Returns the window size for events that compress well, which gain from more events of each key. */
    public long getCompressibleWindowBytes() {
        return limitWindowBytes(Math.max(2 * config.windowBytes(), scaleByLoad(2 * config.windowBytes())), 3);
    }

    private long scaleByLoad(long equalShare) {
        return (long) (equalShare * loadShare);
    }

    /** Limits a window size, so that open windows fill only a part of the memory and of the journal. */
    private long limitWindowBytes(long windowBytes, int journalDivisor) {
        long journalShareBytes = scaleByLoad(log.getSpace().capacityBytes() / log.getSharingLogCount());
        return Math.min(windowBytes, Math.min(getMemoryBytes() / 2, journalShareBytes / journalDivisor));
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
        return getShareOfFreeBytes(getRefusalPercent(priority));
    }

    /** Returns whether the journal is close enough to refusing appends of {@code priority} that they are paced. */
    public boolean isPaced(Priority priority) {
        return getShareOfFreeBytes(
                        switch (priority) {
                            case LOW -> 50;
                            case NORMAL -> getRefusalPercent(Priority.LOW);
                            case HIGH -> 15;
                        })
                < 0;
    }

    private static int getRefusalPercent(Priority priority) {
        return switch (priority) {
            case LOW -> 35;
            case NORMAL -> 20;
            case HIGH -> 10;
        };
    }

    /**
     * Returns the uncommitted bytes that requests and optional checkpoints may add up to. The space below this level is the
     * final reserve: it holds the chunk commits and one checkpoint of every container, without which nothing can be freed.
     */
    public long getAdmissibleRequestBytes() {
        return getShareOfFreeBytes(ContainerLog.Space.FINAL_RESERVE_PERCENT);
    }

    /** Returns whether the final reserve remains after every log has written all that it has reserved. */
    public boolean areReservationsCovered() {
        ContainerLog.Space space = log.getSpace();
        return space.freeBytes() - space.reservedBytes()
                >= space.capacityBytes() / 100 * ContainerLog.Space.FINAL_RESERVE_PERCENT;
    }

    /** Reserves the space of the records without which this log cannot be truncated, {@code backlogBytes} of it for closed windows. */
    public void reserveForRelease(long byteCount, long backlogBytes) {
        backlogReservationBytes = backlogBytes;
        releaseReservationBytes = byteCount;
        log.reserveSpace(releaseReservationBytes + batchReservationBytes);
    }

    /**
     * Returns whether appends of {@code priority} must wait for the tiering of this container's closed windows. Only a third of
     * the journal is kept free for reservations, and the record of a slice can be many times larger than its events.
     */
    public boolean isBacklogReservationExcessive(Priority priority) {
        if (backlogReservationBytes == 0) {
            return false;
        }
        CheckpointSpace space = getCheckpointSpace();
        return backlogReservationBytes > space.capacityBytes() / GUARANTEED_BACKLOG_DIVISOR / space.containerCount()
                && space.reservedBytes() >= getReservationLimitBytes(priority);
    }

    /** Returns the sum of all reservations at which a backlog refuses appends of {@code priority}. */
    public long getReservationLimitBytes(Priority priority) {
        int limitPercent = switch (priority) {
            case LOW -> GROWTH_LIMIT_PERCENT;
            case NORMAL -> 30;
            case HIGH -> CheckpointSpace.MAX_PERCENT;
        };
        return getCheckpointSpace().computeLimitBytes(limitPercent);
    }

    /** Returns whether {@code byteCount} unreserved bytes fit in the log after {@code uncommittedBytes}, and again in a checkpoint. */
    public boolean hasSpaceForUnreservedState(long byteCount, long uncommittedBytes) {
        CheckpointSpace space = getCheckpointSpace();
        return uncommittedBytes + 2 * byteCount <= getAdmissibleRequestBytes()
                && space.reservedBytes() + byteCount * space.containerCount()
                        <= space.computeLimitBytes(CheckpointSpace.MAX_PERCENT);
    }

    /** Reserves the space of one batch that exceeds this log's share. */
    public void reserveForBatch(long byteCount) {
        batchReservationBytes = byteCount;
        log.reserveSpace(releaseReservationBytes + batchReservationBytes);
    }

    /** Returns whether checkpoints may grow. Each successor of a split inherits the entries of the writers of its keys. */
    public boolean hasSpaceForSplits() {
        return !isCheckpointSpaceLow() && getAdmissibleBytes(Priority.NORMAL) > 0;
    }

    public CheckpointSpace getCheckpointSpace() {
        ContainerLog.Space space = log.getSpace();
        return new CheckpointSpace(space.capacityBytes(), space.reservedBytes(), log.getSharingLogCount());
    }

    /**
     * Returns why this container's groups and tables, of {@code usedBytes}, cannot grow by {@code growthBytes}, or null.
     * A small share is theirs regardless of the reservations, which also cover large batches and the tiering backlog. The
     * refusal has {@code permanentCode} only if the growth would not fit without those reservations either.
     */
    public @Nullable Failure findGrowthRefusal(long usedBytes, long growthBytes, ErrorCode permanentCode) {
        String excess = describeExcess(usedBytes, growthBytes, GROWTH_LIMIT_PERCENT);
        if (excess.isEmpty()) {
            return null;
        }
        return new Failure(
                usedBytes + growthBytes <= getCheckpointGrowthLimitBytes() ? ErrorCode.THROTTLED : permanentCode,
                excess);
    }

    /** Returns the limit of {@link #findGrowthRefusal} in a journal without other reservations. */
    public long getCheckpointGrowthLimitBytes() {
        return getCheckpointSpace().computeLimitBytes(GROWTH_LIMIT_PERCENT);
    }

    /** Like {@link #findGrowthRefusal}, for the state that running writers and readers add, which is refused last. */
    public String describeCheckpointOverflow(long usedBytes) {
        return describeExcess(usedBytes, 1, CheckpointSpace.MAX_PERCENT);
    }

    /** Returns whether the reservations exceed their limit, but would not if each log reserved {@code byteCount} less. */
    boolean canEndCheckpointOverflow(long byteCount) {
        CheckpointSpace space = getCheckpointSpace();
        long excessBytes = space.reservedBytes() - space.computeLimitBytes(CheckpointSpace.MAX_PERCENT);
        return excessBytes >= 0 && excessBytes < byteCount * space.containerCount();
    }

    private String describeExcess(long usedBytes, long growthBytes, int limitPercent) {
        CheckpointSpace space = getCheckpointSpace();
        return usedBytes + growthBytes <= space.capacityBytes() / GUARANTEED_STATE_DIVISOR / space.containerCount()
                ? ""
                : space.describeExcess(growthBytes, limitPercent);
    }

    /** Returns whether the space kept for checkpoints is large enough to delay some growth. */
    boolean isCheckpointSpaceLow() {
        ContainerLog.Space space = log.getSpace();
        return space.reservedBytes() >= space.capacityBytes() / SPLIT_RESERVE_DIVISOR;
    }

    private long getShareOfFreeBytes(int reservedPercent) {
        return log.getSpace().computeBytesAboveLevel(reservedPercent) / log.getSharingLogCount();
    }
}
