package io.tierstream.protocol.model;

import io.tierstream.protocol.schema.Since;
import java.util.List;
import java.util.stream.Stream;

/**
 * The settings of a stream. {@code routing} and {@code partitionCount} are fixed at creation.
 *
 * @param segmentTargetBytesPerSecond the load above which a segment is split
 * @param retentionMillis the age at which events expire, or 0 to keep them indefinitely
 * @param partitionCount 0 unless {@code routing} is {@code PARTITIONED}
 * @param retentionBytes the stored size of the newest events beyond which older ones expire at any age, or 0
 * @param quotaBytesPerSecond the append rate beyond which writers are delayed, or 0 for no limit
 * @param columns in order of declaration. They can be added, but not changed or removed.
 */
public record StreamConfig(
        Routing routing,
        long segmentTargetBytesPerSecond,
        long retentionMillis,
        Priority priority,
        int partitionCount,
        long retentionBytes,
        long quotaBytesPerSecond,
        @Since(4) List<DeclaredColumn> columns,
        @Since(4) Storage storage) {
    public static final StreamConfig DEFAULT = new StreamConfig(Routing.ORDERED, 16_000_000, 0, Priority.NORMAL);

    /** Creates the settings of a stream without declared columns. */
    public StreamConfig(
            Routing routing,
            long segmentTargetBytesPerSecond,
            long retentionMillis,
            Priority priority,
            int partitionCount,
            long retentionBytes,
            long quotaBytesPerSecond) {
        this(
                routing,
                segmentTargetBytesPerSecond,
                retentionMillis,
                priority,
                partitionCount,
                retentionBytes,
                quotaBytesPerSecond,
                List.of(),
                Storage.ROWS);
    }

    /** Creates the settings of a stream that is not partitioned. */
    public StreamConfig(Routing routing, long segmentTargetBytesPerSecond, long retentionMillis, Priority priority) {
        this(routing, segmentTargetBytesPerSecond, retentionMillis, priority, 0, 0, 0);
    }

    /** Returns these settings with other limits on the age and the size of the retained events; 0 means no limit. */
    public StreamConfig withRetention(long millis, long bytes) {
        return new StreamConfig(
                routing,
                segmentTargetBytesPerSecond,
                millis,
                priority,
                partitionCount,
                bytes,
                quotaBytesPerSecond,
                columns,
                storage);
    }

    /** Returns these settings with {@code PARTITIONED} routing. */
    public StreamConfig withPartitions(int count) {
        return new StreamConfig(
                Routing.PARTITIONED,
                segmentTargetBytesPerSecond,
                retentionMillis,
                priority,
                count,
                retentionBytes,
                quotaBytesPerSecond,
                columns,
                storage);
    }

    /** Returns these settings with another append rate quota; 0 means no limit. */
    public StreamConfig withQuota(long bytesPerSecond) {
        return new StreamConfig(
                routing,
                segmentTargetBytesPerSecond,
                retentionMillis,
                priority,
                partitionCount,
                retentionBytes,
                bytesPerSecond,
                columns,
                storage);
    }

    /** Returns these settings with {@code newStorage}, and with those of {@code addedColumns} that they lack. */
    public StreamConfig withColumns(List<DeclaredColumn> addedColumns, Storage newStorage) {
        return new StreamConfig(
                routing,
                segmentTargetBytesPerSecond,
                retentionMillis,
                priority,
                partitionCount,
                retentionBytes,
                quotaBytesPerSecond,
                Stream.concat(columns.stream(), addedColumns.stream())
                        .distinct()
                        .toList(),
                newStorage);
    }

    public boolean isPartitioned() {
        return routing == Routing.PARTITIONED;
    }

    public StreamConfig {
        columns = List.copyOf(columns);
        DeclaredColumn.checkColumns(columns);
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
        if (quotaBytesPerSecond < 0) {
            throw new IllegalArgumentException(
                    "quotaBytesPerSecond=%d must not be negative".formatted(quotaBytesPerSecond));
        }
        if (retentionBytes < 0) {
            throw new IllegalArgumentException("retentionBytes=%d must not be negative".formatted(retentionBytes));
        }
        if (retentionMillis < 0) {
            throw new IllegalArgumentException("retentionMillis=%d must not be negative".formatted(retentionMillis));
        }
    }
}
