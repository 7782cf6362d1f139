package io.tierstream.protocol.model;

/**
 * The journal space for checkpoints, which repeat all segments, writer entries, groups and tables. A journal is freed only
 * by writing a checkpoint beside the previous one, so that state must stay within a third of it.
 *
 * @param capacityBytes that of a journal replica, or 0 if it is unknown
 * @param reservedBytes about the size of the next checkpoints of all containers that write to the replica
 * @param containerCount about how many containers write to the replica
 */
public record CheckpointSpace(long capacityBytes, long reservedBytes, int containerCount) {
    public static final CheckpointSpace UNKNOWN = new CheckpointSpace(0, 0, 1);

    /** Checkpoints of this size fit in a journal of any valid capacity. */
    public static final long MIN_LIMIT_BYTES = 4 << 20;

    /** The part of a journal beyond which nothing may add to its checkpoints. */
    public static final int MAX_PERCENT = 33;

    /** Returns why checkpoints cannot grow by {@code growthBytes} within {@code limitPercent} of the journal, or an empty string. */
    public String describeExcess(long growthBytes, int limitPercent) {
        long limitBytes = computeLimitBytes(limitPercent);
        return growthBytes <= 0 || capacityBytes == 0 || reservedBytes + growthBytes <= limitBytes
                ? ""
                : formatExcess(reservedBytes + growthBytes, limitBytes);
    }

    public long computeLimitBytes(int limitPercent) {
        return Math.max(MIN_LIMIT_BYTES, capacityBytes / 100 * limitPercent);
    }

    public static String formatExcess(long checkpointBytes, long limitBytes) {
        return "would need checkpointBytes=%d, over the limit of %d; delete streams or groups, or raise journal.capacity"
                .formatted(checkpointBytes, limitBytes);
    }
}
