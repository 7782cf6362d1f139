package io.tierstream.protocol.model;

/**
 * The settings of a stream. {@code routing} and {@code partitionCount} are fixed at creation.
 *
 * @param segmentTargetBytesPerSecond the load above which a segment is split
 * @param retentionMillis the minimum time for which events are kept, or 0 to keep them indefinitely
 * @param partitionCount 0 unless {@code routing} is {@code PARTITIONED}
 */
public record StreamConfig(
        Routing routing,
        long segmentTargetBytesPerSecond,
        long retentionMillis,
        Priority priority,
        int partitionCount) {
    public static final StreamConfig DEFAULT = new StreamConfig(Routing.ORDERED, 4_000_000, 0, Priority.NORMAL);

    /** Creates the settings of a stream that is not partitioned. */
    public StreamConfig(Routing routing, long segmentTargetBytesPerSecond, long retentionMillis, Priority priority) {
        this(routing, segmentTargetBytesPerSecond, retentionMillis, priority, 0);
    }

    /** Returns these settings with {@code PARTITIONED} routing. */
    public StreamConfig withPartitions(int count) {
        return new StreamConfig(Routing.PARTITIONED, segmentTargetBytesPerSecond, retentionMillis, priority, count);
    }

    public boolean isPartitioned() {
        return routing == Routing.PARTITIONED;
    }

    public StreamConfig {
        if (routing == Routing.PARTITIONED
                ? partitionCount < 1 || partitionCount > Partitions.MAX_COUNT
                : partitionCount != 0) {
            throw new IllegalArgumentException(
                    "partitionCount=%d must be in [1, %d] with routing=PARTITIONED, and 0 with any other; routing=%s"
                            .formatted(partitionCount, Partitions.MAX_COUNT, routing));
        }
        if (segmentTargetBytesPerSecond <= 0) {
            throw new IllegalArgumentException(
                    "segmentTargetBytesPerSecond=%d must be positive".formatted(segmentTargetBytesPerSecond));
        }
        if (retentionMillis < 0) {
            throw new IllegalArgumentException("retentionMillis=%d must not be negative".formatted(retentionMillis));
        }
    }
}
