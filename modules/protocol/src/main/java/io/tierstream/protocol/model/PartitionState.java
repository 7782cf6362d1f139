package io.tierstream.protocol.model;

import io.tierstream.protocol.schema.Since;
import java.util.List;

/**
 * What a segment of a partitioned stream passes along its chain.
 *
 * @param baseOffset the partition offset of the segment's offset 0; in a handoff, that of the successor
 * @param recentRuns producers' latest batches, so that a retry is recognized and gets the same offset
 * @param futureTimes of the whole chain so far
 * @param overtakenRuns the batches that were the latest when their producer changed its connection
 * @param restoredRuns the latest batches that restores have kept, or that a sealed segment keeps for a restore
 */
public record PartitionState(
        long baseOffset,
        List<SequenceRun> recentRuns,
        FutureEventTimes futureTimes,
        @Since(2) List<SequenceRun> overtakenRuns,
        @Since(4) List<SequenceRun> restoredRuns) {
    public static final PartitionState INITIAL =
            new PartitionState(0, List.of(), FutureEventTimes.NONE, List.of(), List.of());

    /** A restore skips a multiple of this number of offsets. */
    public static final long SKIP_UNIT = 1L << 30;

    /** The offsets of each generation. The upper half is beyond every start, and holds more events than a partition gets. */
    private static final long OFFSETS_PER_GENERATION = 1L << 47;

    /** Selects 16 bits of a segment id that, in a restored cluster, are a hash of the cluster id. */
    private static final int CLUSTER_HASH_SHIFT = 24;

    /**
     * Returns what {@code successorId} inherits from {@code parentId}. After a restore, it starts among the offsets of its
     * generation, so that a position from an earlier cluster never names another event. Where it starts depends on the cluster,
     * since those that restore copies of one bucket have the same generation.
     */
    public PartitionState skipLostOffsets(long parentId, long successorId) {
        long generation = Generations.getGeneration(successorId);
        if (generation == Generations.getGeneration(parentId)) {
            return this;
        }
        long startOffset = Math.multiplyExact(generation, OFFSETS_PER_GENERATION)
                + ((successorId >> CLUSTER_HASH_SHIFT) & 0xFFFF) * SKIP_UNIT
                + baseOffset % SKIP_UNIT;
        return new PartitionState(startOffset, recentRuns, futureTimes, overtakenRuns, restoredRuns);
    }

    /**
     * Returns whether {@code offset}, which the segment with {@code baseOffset} has skipped, is of that segment's generation, so
     * that only another cluster can have assigned it.
     */
    public static boolean isOfOtherCluster(long offset, long baseOffset) {
        return offset >= OFFSETS_PER_GENERATION
                && offset < baseOffset
                && offset / OFFSETS_PER_GENERATION == baseOffset / OFFSETS_PER_GENERATION;
    }

    /**
     * Events of one session whose sequences and partition offsets are both consecutive. For a Kafka producer it is one batch, or
     * without events, the end of the session's epoch.
     */
    public record SequenceRun(
            WriterSession session,
            long firstSequence,
            long firstOffset,
            long eventCount,
            long appendTimeMicros,
            @Since(2) int checksum) {}
}
