package io.tierstream.protocol.message;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.CheckpointSpace;
import io.tierstream.protocol.model.FutureEventTimes;
import io.tierstream.protocol.model.Handoff;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TopicCounts;
import io.tierstream.protocol.model.WriterEntry;
import io.tierstream.protocol.schema.Since;
import io.tierstream.protocol.schema.TypeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Requests to a container about its segments, and their results. Every request is idempotent, may be delayed or repeated,
 * and, except {@link GetLoad}, is answered only after a journal commit that follows its arrival.
 */
public sealed interface SegmentMessage extends Message {
    /**
     * Creates those of {@code segments} that belong to the container and do not exist yet.
     * The result is {@code Success}.
     *
     * @param active true for the first segments of a stream, as the container's part of {@code PartialLayouts};
     *     successors are pending until {@link ActivateSegment}
     */
    @TypeId(70)
    record CreateSegments(StreamInfo stream, List<SegmentInfo> segments, boolean active) implements SegmentMessage {}

    /**
     * Seals an active segment. The result is {@link SegmentSealed}, with the same handoff every time until
     * {@link ReleaseHandoff}.
     *
     * @param successors all segments created by the scaling operation
     */
    @TypeId(71)
    record SealSegment(long segmentId, List<SegmentInfo> successors) implements SegmentMessage {}

    /**
     * A handoff with one page of its writer entries. Only the last has the partition state.
     *
     * @param nextHash the argument of the {@link GetHandoffPage} for the next page, or null after the last
     */
    @TypeId(72)
    record SegmentSealed(Handoff handoff, @Nullable Long nextHash) implements SegmentMessage {}

    /** Continues the handoff of a sealed segment from a hash of writer ids on. The result is {@link SegmentSealed}. */
    @TypeId(88)
    record GetHandoffPage(long segmentId, long firstHash) implements SegmentMessage {}

    /** Asks what a split of a segment at ascending {@code boundaries} adds to the writer state. The result is {@link SplitEstimate}. */
    @TypeId(640)
    record EstimateSplit(long segmentId, List<Bytes> boundaries) implements SegmentMessage {}

    /**
     * The heap of the writer entries that a split would copy, and how much the answering node may still add.
     *
     * @param limitBytes how much it could add if it had no writer state
     * @param checkpointGrowthBytes the size of those copies in the journal
     */
    @TypeId(641)
    record SplitEstimate(
            long growthBytes,
            long availableBytes,
            long limitBytes,
            long checkpointGrowthBytes,
            CheckpointSpace checkpointSpace)
            implements SegmentMessage {}

    /**
     * Gives a pending segment the writer entries that do not fit in its {@link ActivateSegment}; has no effect on any other.
     * The result is {@code Success}.
     */
    @TypeId(89)
    record InheritWriterEntries(long segmentId, List<WriterEntry> writerEntries) implements SegmentMessage {}

    /**
     * Activates a pending segment; has no effect on an active or sealed one. The result is {@code Success}.
     *
     * @param handoffs from every parent that overlaps the segment
     */
    @TypeId(73)
    record ActivateSegment(long segmentId, List<Handoff> handoffs) implements SegmentMessage {}

    /**
     * Lets a sealed segment drop its writer entries. Sent only after all its successors have confirmed activation, so that
     * the empty handoff of a later {@link SealSegment} has no effect. The result is {@code Success}.
     */
    @TypeId(74)
    record ReleaseHandoff(long segmentId) implements SegmentMessage {}

    /** Replaces the settings of a stream if {@code configVersion} is greater. The result is {@code Success}. */
    @TypeId(75)
    record UpdateStream(StreamInfo stream) implements SegmentMessage {}

    /**
     * Asks for the load since the previous {@code GetLoad}. Only the controller leader sends it, several times a second. The
     * result is {@link LoadReport}.
     *
     * @param slowNodeIds the nodes that the container's log should use as replicas only if it has no others
     */
    @TypeId(76)
    record GetLoad(List<QuotaShare> quotaShares, List<Integer> slowNodeIds) implements SegmentMessage {
        public GetLoad() {
            this(List.of(), List.of());
        }
    }

    /** The part of a stream's rate quota that a container may use until the next {@link GetLoad}. */
    record QuotaShare(long streamId, long bytesPerSecond) {}

    /**
     * The active segments that received events during {@code intervalNanos}. Other segments had no load.
     *
     * @param acceptsSplits false when the journal has no space for the state that more segments would add
     * @param commitLatencyNanos the recent mean time from the arrival of an append to its commit
     * @param cpuPercent the part of a core that the container's loop used, or 100 while it holds back writers for lack of CPU
     * @param throttled whether writers are held back until tiering catches up, so that the load is less than their demand
     */
    @TypeId(77)
    record LoadReport(
            long intervalNanos,
            List<SegmentLoad> segments,
            boolean acceptsSplits,
            long commitLatencyNanos,
            int cpuPercent,
            CheckpointSpace checkpointSpace,
            boolean throttled)
            implements SegmentMessage {
        public LoadReport(
                long intervalNanos,
                List<SegmentLoad> segments,
                boolean acceptsSplits,
                long commitLatencyNanos,
                int cpuPercent) {
            this(
                    intervalNanos,
                    segments,
                    acceptsSplits,
                    commitLatencyNanos,
                    cpuPercent,
                    CheckpointSpace.UNKNOWN,
                    false);
        }
    }

    /**
     * The load of a segment, with a sample of routing bytes in which each element stands for an equal share of it. The
     * sample is empty if the load is clearly below the stream's target.
     *
     * @param backlogCostBytes the part of the cost that writers produced before the report's interval
     */
    record SegmentLoad(
            long streamId,
            long segmentId,
            long eventCount,
            long byteCount,
            long backlogCostBytes,
            List<Bytes> keySample) {
        /** What each event adds to a load: the bytes whose handling costs about as much as its fixed work. */
        public static final int EVENT_COST_BYTES = 128;
    }

    /**
     * Asks for the current ends of segments, as of a time after the request arrived. It waits for pending segments to
     * become active. The result is {@link SegmentTails}.
     */
    @TypeId(78)
    record GetSegmentTails(List<Long> segmentIds) implements SegmentMessage {}

    /**
     * Like {@link GetSegmentTails}, but no event that follows the tails, in these segments or their descendants, will ever
     * have an append time before {@code timeMicros}. It waits until the container's clock has reached that time.
     */
    @TypeId(87)
    record GetTailsAfterTime(List<Long> segmentIds, long timeMicros) implements SegmentMessage {}

    /**
     * Asks for the successors of a segment, even one that has left memory. Unlike {@link GetSegmentTails}, it takes the right to
     * append. The result is a {@link SegmentList}. For a segment that is removed, unknown or of another stream, it has the segments
     * with greater ids in the first retained layout of {@code streamId}, whatever their key ranges.
     */
    @TypeId(90)
    record GetSuccessors(long streamId, long segmentId) implements SegmentMessage {}

    @TypeId(79)
    record SegmentTails(List<SegmentTail> tails) implements SegmentMessage {}

    /**
     * The end of a segment. {@code successors} is empty unless the segment is sealed.
     *
     * @param lastAppendTimeMicros exactly the append time of the event before {@code endOffset}; any value if there is none
     * @param baseOffset the partition offset of the segment's offset 0; 0 unless the stream is partitioned
     * @param topicCounts null if the stream is partitioned, or the segment was activated before format version 4
     * @param futureTimes of the partition up to this end; none unless the stream is partitioned
     */
    record SegmentTail(
            long segmentId,
            long endOffset,
            long lastAppendTimeMicros,
            List<SegmentInfo> successors,
            long baseOffset,
            FutureEventTimes futureTimes,
            SegmentUsage usage,
            @Nullable TopicCounts topicCounts) {}

    /** Asks where the first events at or after {@code timeMicros} are in segments. The result is {@link TimeOffsets}. */
    @TypeId(1140)
    record FindTimeOffsets(List<Long> segmentIds, long timeMicros) implements SegmentMessage {}

    /** {@code bounds} are in the order of the request. */
    @TypeId(1141)
    record TimeOffsets(List<OffsetBounds> bounds) implements SegmentMessage {}

    /** Both are included. Without such an event, both are the segment's end. */
    record OffsetBounds(long minOffset, long maxOffset) {}

    /**
     * The size of a segment's events, and how many are in object storage.
     *
     * @param lastTieredTimeMicros any value if no event is tiered
     * @param firstAppendTimeMicros any value if there is no event; 0 if format version 1 stored the event
     * @param sealTimeMicros any value unless the segment is sealed; 0 if format version 1 stored the seal
     */
    record SegmentUsage(
            long appendedBytes,
            long tieredEventCount,
            long lastTieredTimeMicros,
            long firstAppendTimeMicros,
            long sealTimeMicros) {}

    /** Asks for this container's share of a stream's totals. The result is {@link StreamTotals}. */
    @TypeId(80)
    record GetStreamTotals(long streamId) implements SegmentMessage {}

    /** Totals over active and sealed segments. {@code appendedBytes} counts encoded event records. */
    @TypeId(81)
    record StreamTotals(long eventCount, long appendedBytes, long untieredBytes, long storedBytes)
            implements SegmentMessage {}

    /** Asks for the stream's sealed segments that have untiered events. The result is {@link SegmentList}. */
    @TypeId(96)
    record GetUntieredSealedSegments(long streamId) implements SegmentMessage {}

    @TypeId(97)
    record SegmentList(List<SegmentInfo> segments) implements SegmentMessage {}

    /**
     * Asks for the stream's segments that are active, or have untiered events at or after {@code fromMicros}. It needs no
     * object store. The result is {@link JournalSegments}.
     */
    @TypeId(587)
    record GetJournalSegments(long streamId, long fromMicros) implements SegmentMessage {}

    /** No tiered, unexpired event of the stream in this container has an append time after {@code lastTieredMicros}. */
    @TypeId(588)
    record JournalSegments(List<JournalSegment> segments, long lastTieredMicros) implements SegmentMessage {}

    /** A segment whose events from {@code tieredEndOffset} on are only in the journal. */
    record JournalSegment(SegmentInfo segment, long tieredEndOffset) {}

    /** Starts to tier every event of the stream that this container has accepted. The result is {@link FlushStarted}. */
    @TypeId(82)
    record FlushStream(long streamId) implements SegmentMessage {}

    /** The flush is complete when the log is tiered below {@code endIndex}, under this or any later owner. */
    @TypeId(85)
    record FlushStarted(long endIndex) implements SegmentMessage {}

    /** Waits until no event below {@code endIndex} is untiered, and a manifest says so. The result is {@code Success}. */
    @TypeId(86)
    record AwaitTiered(long endIndex) implements SegmentMessage {}

    /** Asks a container that is about to move for a checkpoint, if the journal has space. Result: {@code Success}. */
    @TypeId(95)
    record WriteCheckpoint() implements SegmentMessage {}

    /**
     * Lists the committed chunks with a slice of the stream whose segment overlaps {@code range} and whose append times
     * overlap [{@code fromMicros}, {@code toMicros}), from {@code cursor} on. The result is {@link ChunkUrls}.
     */
    @TypeId(83)
    record ListChunks(long streamId, KeyRange range, long fromMicros, long toMicros, ChunkCursor cursor)
            implements SegmentMessage {}

    /**
     * Asks a container to read the stored slice that contains the first byte of {@code slice}. Fails with {@code OBJECT_NOT_FOUND}
     * or {@code DATA_CORRUPT} if it is damaged. The result is {@code Success} if it is intact, or if no stream needs it.
     */
    @TypeId(660)
    record CheckSlice(Slice slice) implements SegmentMessage {}

    /**
     * Fails with {@code PERMISSION_DENIED} if a segment of the stream in this container would refuse the sender's writer id, as one from
     * before security was enabled, and none has events of that id. Otherwise the result is a {@link WriterIdStatus}.
     */
    @TypeId(1470)
    @Since(5)
    record CheckWriterId(long streamId, String writerId) implements SegmentMessage {}

    /** {@code stored} is whether a segment of the stream in this container has events of the sender's own writer id. */
    @TypeId(1471)
    @Since(5)
    record WriterIdStatus(boolean stored) implements SegmentMessage {}

    /** A position in the order of segment ids and then offsets. */
    record ChunkCursor(long segmentId, long offset) {
        public static final ChunkCursor START = new ChunkCursor(0, 0);
    }

    /**
     * One page of a chunk list. Pages can repeat a chunk.
     *
     * @param nextCursor null after the last page
     * @param compactionCount pages with different values may list the same events in different chunks
     */
    @TypeId(84)
    record ChunkUrls(List<String> urls, @Nullable ChunkCursor nextCursor, long compactionCount)
            implements SegmentMessage {}
}
