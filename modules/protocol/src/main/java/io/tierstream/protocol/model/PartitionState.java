package io.tierstream.protocol.model;

import java.util.List;

/**
 * What a segment of a partitioned stream passes along its chain.
 *
 * @param baseOffset the partition offset of the segment's offset 0; in a handoff, that of the successor
 * @param recentRuns the offsets that producers' latest batches received, so that a retry gets the same answer
 * @param futureTimes of the whole chain so far
 */
public record PartitionState(long baseOffset, List<SequenceRun> recentRuns, FutureEventTimes futureTimes) {
    public static final PartitionState INITIAL = new PartitionState(0, List.of(), FutureEventTimes.NONE);

    /** Events of one session whose sequences and partition offsets are both consecutive. */
    public record SequenceRun(
            WriterSession session, long firstSequence, long firstOffset, long eventCount, long appendTimeMicros) {}
}
