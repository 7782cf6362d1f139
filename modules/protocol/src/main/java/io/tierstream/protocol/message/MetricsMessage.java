package io.tierstream.protocol.message;

import io.tierstream.protocol.schema.TypeId;
import java.util.List;

/** The monitoring of a container. It answers at once, without a commit, so that it also answers when it cannot commit. */
public sealed interface MetricsMessage extends Message {
    /** The result is {@link ContainerMetrics}, with at most {@code maxGroupCount} groups. */
    @TypeId(270)
    record GetContainerMetrics(int maxGroupCount) implements MetricsMessage {}

    /**
     * The state of a container under its present owner.
     *
     * @param tieringLagMicros the age of the oldest untiered event, or 0
     * @param journalFreeBytes the unreserved space of the fullest replica
     * @param writerSlotCount the pairs of a writer id and a segment for which the container keeps deduplication state
     * @param writerStateBytes an estimate of the heap that this state takes
     * @param groupCount the reader groups that the container coordinates, including those not in {@code groups}
     */
    @TypeId(271)
    record ContainerMetrics(
            int containerId,
            CommitTotals commits,
            int activeSegmentCount,
            long untieredBytes,
            long tieringLagMicros,
            long journalCapacityBytes,
            long journalFreeBytes,
            boolean pacing,
            long writerSlotCount,
            long writerStateBytes,
            long checkpointBytes,
            int groupCount,
            List<GroupName> groups)
            implements MetricsMessage {
        /** The inclusive upper bounds of the commit time buckets. One more bucket holds all longer times. */
        public static final List<Integer> COMMIT_BOUNDS_MICROS = List.of(
                250, 500, 1000, 2000, 3000, 5000, 7500, 10_000, 15_000, 20_000, 50_000, 100_000, 250_000, 1_000_000,
                5_000_000);
    }

    /**
     * Counters of the committed entries that hold events, since the owner's start.
     *
     * @param bucketCounts entries by the time from their first event to their commit; not cumulative
     * @param stages in the order of {@code AppendStage}
     */
    record CommitTotals(
            long eventCount, long eventBytes, long totalMicros, List<Long> bucketCounts, List<StageTotals> stages) {}

    /** A histogram with the buckets of {@link CommitTotals}. */
    record StageTotals(long totalMicros, List<Long> bucketCounts) {}

    record GroupName(String streamName, GroupMessage.GroupKey key) {}
}
