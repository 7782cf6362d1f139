package io.tierstream.protocol.message;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.CompressedPayload;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.AppendTimes;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocol.schema.TypeId;
import java.util.List;

/**
 * The append protocol between a client and a container. Its messages are not wrapped in a request. Many writers can share
 * a connection. A container that is still recovering queues its input; one that loses ownership closes the connection.
 */
public sealed interface AppendMessage extends Message {
    /**
     * Binds {@code writerHandle} to a session on this connection. It has no response.
     *
     * @param selfThrottled whether a quota answers the writer's batches with {@link WriterThrottled} instead of pacing and refusals.
     *     A secured cluster ignores it unless a node sends it.
     */
    @TypeId(10)
    record OpenWriter(int writerHandle, WriterSession session, boolean selfThrottled) implements AppendMessage {
        public OpenWriter(int writerHandle, WriterSession session) {
            this(writerHandle, session, false);
        }
    }

    /**
     * Asks a self-throttled writer to accept no further events for {@code delayMicros}. It is repeated before that time ends, until the
     * stream's quota has covered the writer's batches.
     *
     * @param wholeStream whether it also applies to the client's other self-throttled writers of the stream, and to new ones
     */
    @TypeId(920)
    record WriterThrottled(int writerHandle, int delayMicros, boolean wholeStream) implements AppendMessage {}

    /** Frees {@code writerHandle} on this connection. It has no response. */
    @TypeId(11)
    record CloseWriter(int writerHandle) implements AppendMessage {}

    /** Offers a writer a dictionary that was trained at {@code timeMicros} on its principal's events in its stream. */
    @TypeId(420)
    record DictionaryOffered(int writerHandle, long streamId, long timeMicros, Bytes dictionary)
            implements AppendMessage {}

    /**
     * Sets the dictionary of the packed values in a writer's later batches. It has no response. A container that has evicted it
     * refuses a batch with {@code UNKNOWN_DICTIONARY}, and the writer sets it again.
     */
    @TypeId(421)
    record SetDictionary(int writerHandle, Bytes dictionary) implements AppendMessage {}

    /** A sequence of {@code AppendBatch}. The batches of a connection are numbered from 0 in the order sent. */
    @TypeId(12)
    record Append(ByteBuf batches) implements AppendMessage {
        @Override
        public void release() {
            batches.release();
        }
    }

    /** The batches of an {@link Append} as a {@link CompressedPayload}. */
    @TypeId(19)
    record CompressedAppend(ByteBuf payload) implements AppendMessage {
        /** Returns a message that the caller owns, or throws a {@code TierstreamException} if the payload is malformed. */
        public Append decompressBatches() {
            return new Append(CompressedPayload.decompressBytes(payload));
        }

        @Override
        public void release() {
            payload.release();
        }
    }

    /**
     * A cumulative result. Of the batches below {@code batchCount} that no earlier result covered, those in
     * {@code refusals} were not stored, and every other one is durable. Both lists are in batch order.
     *
     * @param requestIntervalMicros the container's {@link io.tierstream.protocol.runtime.BatchPolicy.Intervals#requestNanos}
     * @param times the stages that the container observed, for the first request that this result covers
     */
    @TypeId(13)
    record AppendResult(
            long batchCount,
            List<Refusal> refusals,
            List<Duplicates> duplicates,
            int requestIntervalMicros,
            AppendTimes times)
            implements AppendMessage {}

    /** The stages of a sampled request, for the container's metrics. It has no response. */
    @TypeId(460)
    record ReportAppendTimes(AppendTimes times) implements AppendMessage {}

    /** Tells a connection that was refused with {@code SEGMENT_NOT_READY} that the segment is now active. */
    @TypeId(14)
    record SegmentReady(long segmentId) implements AppendMessage {}

    /**
     * Asks the writer of an accepted batch to send nothing more to its segment for {@code delayMicros}, and then one
     * batch of limited size. It precedes the batch's result, and acknowledges nothing. A batch that is refused for its stream's
     * quota gets one too, so that the wait does not count against the writer's delivery timeout.
     */
    @TypeId(15)
    record BatchPaced(long batchNumber, int delayMicros) implements AppendMessage {}

    /** Asks for a {@link ContainerTimestamp} now, and for each newer one before a later result. */
    @TypeId(410)
    record GetStamp() implements AppendMessage {}

    /**
     * A reading of the container's clock. An anonymous session sends no batch with a greater stamp than the latest on the
     * connection, and never raises the stamp of an event that may have been stored.
     */
    @TypeId(411)
    record ContainerTimestamp(int stamp) implements AppendMessage {}

    /**
     * A batch of which nothing was stored. Later batches of the same attempt are refused too.
     *
     * @param successors for {@code SEGMENT_SEALED}, all segments created by the scaling operation, which together cover
     *     exactly the ranges of all its parents. Otherwise empty, as it is once a result holds several MiB of them.
     * @param unverifiedSequences for {@code DUPLICATE_UNVERIFIED}, those that an earlier session has passed; otherwise empty
     * @param fingerprinted whether those have fingerprints. Of a batch with both kinds, only the kind of the first is listed.
     */
    record Refusal(
            long batchNumber,
            Failure failure,
            List<SegmentInfo> successors,
            List<Long> unverifiedSequences,
            boolean fingerprinted) {
        public Refusal(long batchNumber, Failure failure, List<SegmentInfo> successors) {
            this(batchNumber, failure, successors, List.of(), false);
        }
    }

    /** The number of events in a durable batch that an earlier session of the writer had already stored. */
    record Duplicates(long batchNumber, int eventCount) {}
}
