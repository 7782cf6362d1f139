package io.tierstream.protocol.message;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocol.schema.InProcess;
import io.tierstream.protocol.schema.TypeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends with the rules of a Kafka partition: a batch is stored whole and at consecutive offsets, the sequences of a
 * session have no gaps, and the result names the offset. The request may be repeated, through any node.
 */
public sealed interface PartitionMessage extends Message {
    /** Starts the id of every writer that uses these messages. */
    String WRITER_ID_PREFIX = "kafka:";

    /** Starts the id of a writer that never reuses a sequence, so that its retries need no checksum. */
    String LISTENER_ID_PREFIX = WRITER_ID_PREFIX + "listener-";

    /** The number of a Kafka producer's latest batches whose retry is recognized, which is the most that it has in flight on one connection. */
    int MAX_RECENT_BATCH_COUNT = 5;

    /** Appends batches in order. The result is {@link PartitionResults}, once all that it reports is committed. Without batches, it waits for a new commit. */
    @TypeId(190)
    record AppendToPartitions(long streamId, List<PartitionBatch> batches) implements PartitionMessage {}

    /** One result for each batch. */
    @TypeId(191)
    record PartitionResults(List<PartitionResult> results) implements PartitionMessage {}

    /**
     * Consecutive {@code EventRecord}s for one segment.
     *
     * @param session has an epoch in the range of Kafka's, [0, 32767]
     * @param firstSequence the low 31 bits of the first event's sequence
     * @param permanentGap whether missing earlier sequences will never arrive. The batch of a listener or of an unknown producer is
     *     then stored. That of a known producer is refused, and so is every further batch of its epoch.
     * @param pipelineId differs from that of the producer's previous batch if the producer may send more than {@link
     *     #MAX_RECENT_BATCH_COUNT} batches before it has the answer to that one, as it does after a change of connection
     * @param kafkaFormat whether {@code records} is a compressed Kafka record batch, which the journal then holds as it is
     * @param convertedRecords the {@code EventRecord}s of that batch, which spares the container its conversion
     */
    record PartitionBatch(
            long segmentId,
            WriterSession session,
            int firstSequence,
            boolean permanentGap,
            long pipelineId,
            Bytes records,
            boolean kafkaFormat,
            @InProcess @Nullable Bytes convertedRecords) {
        /** The width of an unwrapped sequence, which leaves space for the epoch in the same {@code long}. */
        public static final int SEQUENCE_BITS = 47;

        /** Returns the sequence nearest to {@code nextSequence} whose low 31 bits are {@code wrappedSequence}. */
        public static long unwrapSequence(int wrappedSequence, long nextSequence) {
            long sequence = nextSequence + (((wrappedSequence - (int) nextSequence) << 1) >> 1);
            return sequence < 0 ? wrappedSequence : sequence;
        }
    }

    /**
     * The outcome of a batch.
     *
     * @param offset the partition offset of its first event, or {@link #UNKNOWN_OFFSET}. With {@code SEQUENCE_REUSED}, it is known if
     *     format version 1 has stored the sequences, whose records cannot be compared.
     * @param failure null if the batch is stored, by this request or an earlier one
     * @param successor set with {@code SEGMENT_SEALED}, if the container knows it
     */
    record PartitionResult(
            long offset,
            @Nullable Failure failure,
            @Nullable SegmentInfo successor) {
        /** The offset of a refused batch, and of a repeated one whose offset has been forgotten. */
        public static final long UNKNOWN_OFFSET = -1;
    }
}
