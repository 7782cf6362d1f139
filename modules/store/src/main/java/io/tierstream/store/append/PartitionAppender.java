package io.tierstream.store.append;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.kafkabatch.KafkaBatches;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.PartitionMessage;
import io.tierstream.protocol.message.PartitionMessage.AppendToPartitions;
import io.tierstream.protocol.message.PartitionMessage.PartitionBatch;
import io.tierstream.protocol.message.PartitionMessage.PartitionResult;
import io.tierstream.protocol.message.PartitionMessage.PartitionResults;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocolserver.event.BatchChecksums;
import io.tierstream.store.group.GroupLog;
import io.tierstream.store.log.AcceptedEvents;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.log.LoggedSession;
import io.tierstream.store.state.PartitionOffsets;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.SegmentWriter;
import io.tierstream.store.state.StoreRecord.ProducerBatchesOvertaken;
import io.tierstream.store.state.StoreRecord.ProducerEpochEnded;
import io.tierstream.store.state.WriterKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Applies Kafka's sequence rules to the batches of {@link AppendToPartitions}, within the {@link AppendPipeline}. An accepted
 * batch becomes one event block. Confined to the container's event loop.
 */
public final class PartitionAppender {
    private static final int MAX_CACHED_SESSIONS = 1 << 14;

    private final ContainerContext context;
    private final AppendPipeline pipeline;
    private final Map<WriterSession, LoggedSession> sessions = new HashMap<>();

    public PartitionAppender(ContainerContext context, AppendService appendService) {
        this.context = context;
        this.pipeline = appendService.getPipeline();
    }

    /** Returns the results, which the caller sends once every change so far is committed. */
    public PartitionResults appendBatches(AppendToPartitions request) {
        pipeline.beginRequest();
        List<PartitionResult> results = new ArrayList<>(request.batches().size());
        for (PartitionBatch batch : request.batches()) {
            try {
                results.add(appendBatch(request.streamId(), batch));
            } catch (TierstreamException exception) {
                results.add(new PartitionResult(PartitionResult.UNKNOWN_OFFSET, Failure.of(exception), null));
            }
            Failure refusal = results.getLast().failure();
            Segment segment = refusal == null ? null : context.state().findSegment(batch.segmentId());
            if (refusal != null && segment != null && segment.getStatus() == Segment.Status.ACTIVE) {
                pipeline.recordRefusal(segment, refusal.code());
            }
        }
        pipeline.finishRequest();
        return new PartitionResults(results);
    }

    private PartitionResult appendBatch(long streamId, PartitionBatch batch) {
        Segment segment = context.state().findSegment(batch.segmentId());
        Failure refusal = pipeline.checkSegment(batch.segmentId(), segment);
        if (segment == null || segment.getStatus() == Segment.Status.PENDING) {
            return new PartitionResult(PartitionResult.UNKNOWN_OFFSET, refusal, null);
        }
        if (segment.getStream().streamId() != streamId
                || !segment.getStream().config().isPartitioned()) {
            return refuseBatch(
                    ErrorCode.INVALID_ARGUMENT,
                    "segmentId=%d is not a partition of streamId=%d".formatted(segment.getId(), streamId));
        }
        if (refusal != null) {
            List<SegmentInfo> successors = segment.getSuccessors();
            return new PartitionResult(
                    PartitionResult.UNKNOWN_OFFSET, refusal, successors.isEmpty() ? null : successors.getFirst());
        }
        return appendToActiveSegment(segment, batch);
    }

    private PartitionResult appendToActiveSegment(Segment segment, PartitionBatch batch) {
        ByteBuf records = getEventRecords(batch);
        int eventCount = validateBatch(batch, records);
        long restoredOffset = segment.getPartition()
                .getRestoredBatches()
                .findBatchOffset(
                        batch, eventCount, () -> BatchChecksums.computeChecksum(records, 0, records.writerIndex()));
        if (restoredOffset != PartitionResult.UNKNOWN_OFFSET) {
            return new PartitionResult(restoredOffset, null, null);
        }
        WriterSession session = createStoredSession(batch, 0);
        var key = new WriterKey(session);
        Failure refusal = segment.findWriter(key) == null ? pipeline.checkNewWriter(segment) : null;
        if (refusal != null) {
            return new PartitionResult(PartitionResult.UNKNOWN_OFFSET, refusal, null);
        }
        PartitionOffsets partition = segment.getPartition();
        if (!partition.hasCapacity(session, pipeline.getAppendTimeMicros())) {
            return refuseBatch(
                    ErrorCode.THROTTLED,
                    "segmentId=%d has reached the limit of %d producers in %d minutes; reuse producers"
                            .formatted(
                                    segment.getId(),
                                    PartitionOffsets.MAX_WRITER_COUNT,
                                    PartitionOffsets.MIN_RETENTION.toMinutes()));
        }
        SegmentWriter writer = segment.getWriter(key);
        boolean known = writer.getMaxStoredSequence() >= 0 || partition.hasWriter(session);
        if (!writer.hasEntries()) {
            writer.resetSession(session);
        }
        // Only a stored batch selects its session, so that a refused one does not fence the earlier epoch.
        long startSequence = writer.getSession().epoch() - session.epoch();
        boolean sameEpoch = startSequence >>> PartitionBatch.SEQUENCE_BITS == 0;
        if (sameEpoch) {
            session = writer.getSession();
        } else if (startSequence > 0) {
            return refuseBatch(
                    ErrorCode.SESSION_SUPERSEDED,
                    "writerId=%s has a later epoch than %d"
                            .formatted(session.writerId(), batch.session().epoch()));
        }
        long nextSequence = sameEpoch ? writer.getMaxStoredSequence() + 1 : 0;
        long firstSequence = PartitionBatch.unwrapSequence(batch.firstSequence(), nextSequence);
        if (firstSequence < nextSequence) {
            return answerRetry(partition, session, firstSequence, eventCount, records);
        }
        // librdkafka takes a success for that of all earlier batches, so the gap of a known producer is never skipped.
        boolean skipsGap = batch.permanentGap() && (!known || PartitionOffsets.isListener(session));
        boolean ended = partition.hasEpochEnded(session);
        if (ended || (firstSequence > nextSequence && !skipsGap)) {
            if (batch.permanentGap() && !ended) {
                new GroupLog(context).checkSpace();
                context.writer().appendRecord(new ProducerEpochEnded(segment.getId(), session));
            }
            return refuseBatch(
                    ErrorCode.OUT_OF_ORDER,
                    "writerId=%s sent sequence=%d, expected %s"
                            .formatted(session.writerId(), firstSequence, ended ? "a new epoch" : nextSequence));
        }
        refusal = pipeline.checkSpace(segment, null, records.readableBytes());
        if (refusal != null) {
            return new PartitionResult(PartitionResult.UNKNOWN_OFFSET, refusal, null);
        }
        // A Kafka client cannot be paced. Its batch counts against the paced rate, and is refused beyond it.
        pipeline.chargeBatch(segment, null, records.readableBytes());
        if (firstSequence > nextSequence) {
            session = createStoredSession(batch, firstSequence);
        }
        writer.selectSession(session);
        if (partition.changePipeline(session, batch.pipelineId()) && known && !PartitionOffsets.isListener(session)) {
            context.writer().appendRecord(new ProducerBatchesOvertaken(segment.getId(), session));
        }
        long offset = segment.getBaseOffset() + segment.getEndOffset();
        KeyRange ownRange = writer.getOwnRange();
        var events = new AcceptedEvents(records, batch.kafkaFormat() ? batch.records() : null);
        events.setTarget(
                segment,
                writer,
                ownRange == null ? KeyRange.ofKey(segment.getRange().start()) : null);
        events.setRecords(records.readerIndex(), records.writerIndex(), 0, null);
        events.setSequences(eventCount, firstSequence + eventCount - 1, -1);
        pipeline.appendEvents(getLoggedSession(session), events);
        return new PartitionResult(offset, null, null);
    }

    /** Acknowledges a batch with used sequences only if its records are the stored ones. */
    private static PartitionResult answerRetry(
            PartitionOffsets partition, WriterSession session, long firstSequence, int eventCount, ByteBuf records) {
        long startSequence = session.epoch() & ((1L << PartitionBatch.SEQUENCE_BITS) - 1);
        if (PartitionOffsets.isListener(session) && firstSequence >= startSequence) {
            return new PartitionResult(partition.findOffset(session, firstSequence), null, null);
        }
        long offset = partition.findBatchOffset(
                session, firstSequence, eventCount, BatchChecksums.computeChecksum(records, 0, records.writerIndex()));
        if (offset != PartitionResult.UNKNOWN_OFFSET) {
            return new PartitionResult(offset, null, null);
        }
        return new PartitionResult(
                partition.findUnverifiedOffset(session, firstSequence, eventCount),
                new Failure(
                        ErrorCode.SEQUENCE_REUSED,
                        "writerId=%s has already used sequence=%d, and the batch is not one of its last %d"
                                .formatted(session.writerId(), firstSequence, PartitionMessage.MAX_RECENT_BATCH_COUNT)),
                null);
    }

    /** The low bits of a stored session's epoch are the sequence after its last gap, so that no missing one counts as stored. */
    private static WriterSession createStoredSession(PartitionBatch batch, long startSequence) {
        return new WriterSession(
                batch.session().writerId(),
                (batch.session().epoch() << PartitionBatch.SEQUENCE_BITS) + startSequence,
                false);
    }

    /** A session that is evicted is only defined in the log once more. */
    private LoggedSession getLoggedSession(WriterSession session) {
        if (sessions.size() > MAX_CACHED_SESSIONS) {
            sessions.clear();
        }
        return sessions.computeIfAbsent(session, LoggedSession::new);
    }

    private static ByteBuf getEventRecords(PartitionBatch batch) {
        if (!batch.kafkaFormat()) {
            return Unpooled.wrappedBuffer(batch.records().getArray());
        }
        return batch.convertedRecords() == null
                ? KafkaBatches.convertForwardedBatch(batch.records())
                : Unpooled.wrappedBuffer(batch.convertedRecords().getArray());
    }

    /** Checks an untrusted batch, and returns its event count. */
    private static int validateBatch(PartitionBatch batch, ByteBuf records) {
        String writerId = batch.session().writerId();
        if (!writerId.startsWith(PartitionMessage.WRITER_ID_PREFIX)
                || writerId.length() > Limits.MAX_STORED_WRITER_ID_LENGTH
                || batch.session().callerSequences()
                || batch.firstSequence() < 0) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "a partition batch needs a writerId with prefix '%s' of at most %d characters, callerSequences=false and firstSequence=%d >= 0"
                            .formatted(
                                    PartitionMessage.WRITER_ID_PREFIX,
                                    Limits.MAX_STORED_WRITER_ID_LENGTH,
                                    batch.firstSequence()));
        }
        if (batch.session().epoch() < 0 || batch.session().epoch() > Short.MAX_VALUE) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "epoch=%d is outside the range [0, %d]"
                            .formatted(batch.session().epoch(), Short.MAX_VALUE));
        }
        int byteCount = records.readableBytes();
        if (byteCount == 0 || byteCount > Limits.MAX_APPEND_REQUEST_BYTES) {
            throw new TierstreamException(
                    ErrorCode.EVENT_TOO_LARGE,
                    "batch length=%d is outside the range [1, %d]"
                            .formatted(byteCount, Limits.MAX_APPEND_REQUEST_BYTES));
        }
        int eventCount = 0;
        for (int index = 0; index < byteCount; index += EventRecord.validate(records, index, byteCount)) {
            eventCount++;
        }
        return eventCount;
    }

    private static PartitionResult refuseBatch(ErrorCode code, String message) {
        return new PartitionResult(PartitionResult.UNKNOWN_OFFSET, new Failure(code, message), null);
    }
}
