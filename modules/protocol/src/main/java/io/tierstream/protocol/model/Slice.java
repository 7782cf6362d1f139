package io.tierstream.protocol.model;

/**
 * Consecutive events of one segment, stored as one Parquet row group of a chunk.
 *
 * @param checksum CRC32C of the {@code byteLength} bytes at {@code byteOffset}
 */
public record Slice(
        String objectKey,
        long byteOffset,
        int byteLength,
        int checksum,
        long firstOffset,
        int eventCount,
        long firstAppendTimeMicros,
        long lastAppendTimeMicros) {
    public long getEndOffset() {
        return firstOffset + eventCount;
    }
}
