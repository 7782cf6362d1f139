package io.tierstream.journal;

import java.util.concurrent.TimeUnit;

/**
 * The settings of a node's journal replica and of the logs that it owns.
 *
 * @param replicationFactor the number of slots of a new extent: 1, 3 or 5
 * @param capacityBytes the disk space for data files
 * @param fileBytes the size of a data file, which is the unit of recycling
 * @param reserveBytes the part of the capacity that only recovery may use
 * @param batchBytes the limit on one disk write
 * @param extentBytes the size at which a log rolls, and chooses its replicas again
 * @param maxReplicaLagBytes the committed bytes of one log that a replica may lack before it is dropped
 * @param repairBytesPerSecond the limit on the repair traffic of one log
 * @param tickNanos the interval of timeout checks, space reports and truncation requests
 * @param replicaTimeoutNanos the time after which a silent replica is dropped
 * @param repairIntervalNanos the interval at which sealed extents are checked for missing copies
 * @param maxFileAgeNanos the age at which a full file is reclaimed even though space is not short
 * @param maxIndexBytes the heap of the index of entries at which the replica reports no free space
 */
public record JournalConfig(
        int replicationFactor,
        long capacityBytes,
        int fileBytes,
        long reserveBytes,
        int batchBytes,
        long extentBytes,
        long maxReplicaLagBytes,
        long repairBytesPerSecond,
        long tickNanos,
        long replicaTimeoutNanos,
        long repairIntervalNanos,
        long maxFileAgeNanos,
        long maxIndexBytes) {
    /** The smallest capacity that holds entries of the maximum size beside the reserve. */
    public static final long MIN_CAPACITY_BYTES = 64 << 20;

    private static final int MIN_FILE_BYTES = 2048;
    private static final int MIN_FILE_COUNT = 8;
    private static final int DEFAULT_FILE_COUNT = 32;
    private static final int INDEX_HEAP_DIVISOR = 4;

    public JournalConfig {
        if (replicationFactor != 1 && replicationFactor != 3 && replicationFactor != 5) {
            throw new IllegalArgumentException("replicationFactor=%d is not 1, 3 or 5".formatted(replicationFactor));
        }
        checkRange("fileBytes", fileBytes, MIN_FILE_BYTES, capacityBytes / MIN_FILE_COUNT);
        checkRange("reserveBytes", reserveBytes, fileBytes, capacityBytes / 4);
        checkRange("batchBytes", batchBytes, MIN_FILE_BYTES / 2, fileBytes);
        checkRange("extentBytes", extentBytes, 1, Long.MAX_VALUE);
        checkRange("maxReplicaLagBytes", maxReplicaLagBytes, 1, Long.MAX_VALUE);
        checkRange("repairBytesPerSecond", repairBytesPerSecond, 1, Long.MAX_VALUE);
        checkRange("tickNanos", tickNanos, 1, replicaTimeoutNanos / 4);
        checkRange("repairIntervalNanos", repairIntervalNanos, 1, Long.MAX_VALUE);
        checkRange("maxFileAgeNanos", maxFileAgeNanos, 1, Long.MAX_VALUE);
        checkRange("maxIndexBytes", maxIndexBytes, 1, Long.MAX_VALUE);
    }

    /** Limits the index of entries to a quarter of the heap. */
    public JournalConfig(
            int replicationFactor,
            long capacityBytes,
            int fileBytes,
            long reserveBytes,
            int batchBytes,
            long extentBytes,
            long maxReplicaLagBytes,
            long repairBytesPerSecond,
            long tickNanos,
            long replicaTimeoutNanos,
            long repairIntervalNanos,
            long maxFileAgeNanos) {
        this(
                replicationFactor,
                capacityBytes,
                fileBytes,
                reserveBytes,
                batchBytes,
                extentBytes,
                maxReplicaLagBytes,
                repairBytesPerSecond,
                tickNanos,
                replicaTimeoutNanos,
                repairIntervalNanos,
                maxFileAgeNanos,
                Runtime.getRuntime().maxMemory() / INDEX_HEAP_DIVISOR);
    }

    /** Returns the production settings for {@code capacityBytes}, which is at least {@link #MIN_CAPACITY_BYTES}. */
    public static JournalConfig createDefault(int replicationFactor, long capacityBytes) {
        checkRange("capacityBytes", capacityBytes, MIN_CAPACITY_BYTES, Long.MAX_VALUE);
        int fileBytes = (int) Math.min(Long.highestOneBit(capacityBytes / DEFAULT_FILE_COUNT), 64 << 20);
        return new JournalConfig(
                replicationFactor,
                capacityBytes,
                fileBytes,
                Math.clamp(capacityBytes / 16, 16 << 20, 512 << 20),
                2 << 20,
                1 << 30,
                32 << 20,
                32 << 20,
                TimeUnit.MILLISECONDS.toNanos(50),
                TimeUnit.SECONDS.toNanos(2),
                TimeUnit.SECONDS.toNanos(1),
                TimeUnit.SECONDS.toNanos(60));
    }

    /**
     * Returns settings under which little data and time cause rolls, fragmented entries and recycling.
     *
     * @param capacityBytes at least 64 KiB; the uncommitted entries of all logs should fit in an eighth of it
     */
    public static JournalConfig createSmall(int replicationFactor, int capacityBytes) {
        int fileBytes = Integer.highestOneBit(capacityBytes / DEFAULT_FILE_COUNT);
        return new JournalConfig(
                replicationFactor,
                capacityBytes,
                fileBytes,
                capacityBytes / 8,
                fileBytes / 2,
                capacityBytes / 8,
                capacityBytes / 8,
                capacityBytes * 4L,
                TimeUnit.MILLISECONDS.toNanos(50),
                TimeUnit.MILLISECONDS.toNanos(500),
                TimeUnit.MILLISECONDS.toNanos(300),
                TimeUnit.SECONDS.toNanos(5));
    }

    private static void checkRange(String name, long value, long min, long max) {
        if (value < min) {
            throw new IllegalArgumentException("%s=%d is below the minimum of %d".formatted(name, value, min));
        }
        if (value > max) {
            throw new IllegalArgumentException("%s=%d exceeds the maximum of %d".formatted(name, value, max));
        }
    }
}
