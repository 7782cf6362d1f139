package io.tierstream.store.config;

import java.util.concurrent.TimeUnit;

/**
 * The sizes and intervals of a segment store.
 *
 * @param memoryBytes shared by the node's containers: half for cached entries, half for windows that are being tiered
 * @param entryBytes the size at which a log entry is cut; a larger batch gets an entry of its own
 * @param maxUncommittedBytes for each container; beyond it, connections are not read
 * @param checkpointIntervalBytes the least log growth between checkpoints, which is what a recovery replays
 * @param windowBytes the size at which a window is closed and tiered
 * @param windowAgeNanos the age at which a smaller window is closed
 * @param sliceBytes the uncompressed size at which a slice is cut
 * @param journalReadBytesPerSecond for each container, the rate at which lagging readers may read journal disks
 */
public record StoreConfig(
        long memoryBytes,
        int entryBytes,
        long maxUncommittedBytes,
        long checkpointIntervalBytes,
        long windowBytes,
        long windowAgeNanos,
        int sliceBytes,
        long journalReadBytesPerSecond,
        CatalogConfig catalog) {
    public static StoreConfig createDefault(long memoryBytes) {
        return new StoreConfig(
                memoryBytes,
                512 << 10,
                16 << 20,
                8 << 20,
                64 << 20,
                TimeUnit.SECONDS.toNanos(30),
                16 << 20,
                256 << 20,
                CatalogConfig.DEFAULT);
    }

    public StoreConfig withWindow(long newWindowBytes, long newWindowAgeNanos) {
        return new StoreConfig(
                memoryBytes,
                entryBytes,
                maxUncommittedBytes,
                checkpointIntervalBytes,
                newWindowBytes,
                newWindowAgeNanos,
                sliceBytes,
                journalReadBytesPerSecond,
                catalog);
    }

    public StoreConfig withCheckpointIntervalBytes(long byteCount) {
        return new StoreConfig(
                memoryBytes,
                entryBytes,
                maxUncommittedBytes,
                byteCount,
                windowBytes,
                windowAgeNanos,
                sliceBytes,
                journalReadBytesPerSecond,
                catalog);
    }

    public StoreConfig withCatalog(CatalogConfig newCatalog) {
        return new StoreConfig(
                memoryBytes,
                entryBytes,
                maxUncommittedBytes,
                checkpointIntervalBytes,
                windowBytes,
                windowAgeNanos,
                sliceBytes,
                journalReadBytesPerSecond,
                newCatalog);
    }
}
