package io.tierstream.controller.state;

/**
 * What determines the size of a stream's metadata.
 *
 * @param layoutBytes about the encoded length of the latest segments
 * @param startBytes the same for the segments at the stream's start
 * @param containerCount the containers that have the stream
 */
public record StreamSize(int segmentCount, long layoutBytes, long startBytes, int containerCount) {
    private static final long SEGMENT_OVERHEAD_BYTES = 48;
    private static final long STREAM_OVERHEAD_BYTES = 128;

    /**
     * Returns the bytes in the checkpoints of all containers together, without writers and groups. After a truncation, each
     * container stores the whole start, which can advance to the latest layout.
     */
    public long estimateCheckpointBytes(String streamName) {
        return layoutBytes
                + segmentCount * SEGMENT_OVERHEAD_BYTES
                + containerCount * (STREAM_OVERHEAD_BYTES + streamName.length() + Math.max(layoutBytes, startBytes));
    }
}
