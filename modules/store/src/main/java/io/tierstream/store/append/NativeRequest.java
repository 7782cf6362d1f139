package io.tierstream.store.append;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.event.AppendBatch;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.PackedRecords;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.EventDigest;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.store.log.AcceptedEvents;
import io.tierstream.store.log.LoggedDictionary;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.KeyScanner;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.SegmentWriter;
import io.tierstream.store.state.SegmentWriter.StoredBy;
import io.tierstream.store.state.SegmentWriter.Verification;
import io.tierstream.store.throttle.AppendThrottle;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides on each batch of one validated request of native writers: refuses it, or appends those of its events that are not
 * duplicates. It is a cursor over the batches, so that a batch costs no allocation.
 */
final class NativeRequest {
    /** Leaves an hour for a batch to travel, so that no accepted batch is older than an expired writer entry. */
    private static final long MAX_BATCH_AGE_SECONDS =
            Limits.DEDUPLICATION_WINDOW.minusHours(1).toSeconds();

    private static final long OVER_QUOTA_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long NO_STREAM = -1;

    private static final Failure OUT_OF_ORDER =
            new Failure(ErrorCode.OUT_OF_ORDER, "the batch does not follow the last accepted batch of its attempt");

    private static final Failure UNKNOWN_DICTIONARY =
            new Failure(ErrorCode.UNKNOWN_DICTIONARY, "the writer's dictionary is not set, or has been evicted");

    private final Services services;
    private final AppendPipeline pipeline;
    private final KeyScanner scanner;
    private final AppendConnection connection;
    private final ByteBuf batches;
    private final AcceptedEvents events;

    /** The stream of the latest batch on which the connection had the append right. */
    private long streamId = NO_STREAM;

    // The present batch.
    private int index;
    private int recordsIndex;
    private int endIndex;
    private int eventCount;
    private int growthBytes;
    private int attempt;
    private int counter;
    private long firstSequence;
    private @Nullable LoggedDictionary dictionary;

    /** What the requests to one container share. */
    record Services(
            ContainerState state,
            AppendPipeline pipeline,
            AppendThrottle throttle,
            ThrottleNotifier throttleNotifier,
            LoadMeter loadMeter,
            DictionaryTable dictionaries,
            DictionaryTrainer trainer,
            KeyScanner scanner) {}

    NativeRequest(Services services, AppendConnection connection, ByteBuf batches) {
        this.services = services;
        this.pipeline = services.pipeline;
        this.scanner = services.scanner;
        this.connection = connection;
        this.batches = batches;
        this.events = new AcceptedEvents(batches, null);
    }

    /** Returns the stream that stands for the request, after {@link #appendBatches}. */
    long getStreamId() {
        return streamId;
    }

    void appendBatches() {
        WriterHandle handle = null;
        for (index = batches.readerIndex(); index < batches.writerIndex(); index = endIndex) {
            int handleNumber = AppendBatch.getWriterHandle(batches, index);
            if (handle == null || handle.number != handleNumber) {
                handle = connection.getSession(handleNumber);
                dictionary = services.dictionaries.findDictionary(handle.dictionarySerialNumber);
            }
            readHeader();
            long segmentId = AppendBatch.getSegmentId(batches, index);
            Segment segment = services.state.findSegment(segmentId);
            Failure refusal = checkTarget(segmentId, segment);
            if (refusal == null) {
                appendBatch(handle, Objects.requireNonNull(segment));
            } else {
                refuseTarget(segmentId, segment, refusal);
            }
        }
    }

    private void readHeader() {
        eventCount = AppendBatch.getEventCount(batches, index);
        recordsIndex = AppendBatch.getSequenceIndex(index, eventCount);
        endIndex = AppendBatch.getEndIndex(batches, index);
        attempt = AppendBatch.getAttempt(batches, index);
        counter = AppendBatch.getCounter(batches, index);
        firstSequence = getSequence(0);
        growthBytes = PackedRecords.computeGrowth(batches, recordsIndex, endIndex);
    }

    private long getSequence(int eventIndex) {
        return AppendBatch.getSequence(batches, index, eventIndex);
    }

    /** Returns the length of the batch with plain values. */
    private int getBatchBytes() {
        return endIndex - index + growthBytes;
    }

    private @Nullable Failure checkTarget(long segmentId, @Nullable Segment segment) {
        if (growthBytes > 0 && dictionary == null) {
            return UNKNOWN_DICTIONARY;
        }
        if (segment != null && segment.getStream().streamId() != streamId) {
            if (!connection
                    .getConnection()
                    .hasRight(Right.APPEND, segment.getStream().name())) {
                return new Failure(
                        ErrorCode.PERMISSION_DENIED,
                        "principal='%s' lacks the append right on the stream of segmentId=%d"
                                .formatted(connection.getConnection().getPrincipal(), segmentId));
            }
            streamId = segment.getStream().streamId();
        }
        return pipeline.checkSegment(segmentId, segment);
    }

    private void refuseTarget(long segmentId, @Nullable Segment segment, Failure refusal) {
        if (refusal.code() == ErrorCode.SEGMENT_NOT_READY) {
            connection.awaitSegment(segmentId);
        }
        boolean sealed = segment != null && refusal.code() == ErrorCode.SEGMENT_SEALED;
        connection.refuseBatch(refusal, sealed ? Objects.requireNonNull(segment).getSuccessors() : List.of());
    }

    private void refuseBatch(Segment segment, Failure refusal) {
        pipeline.recordRefusal(segment, refusal.code());
        connection.refuseBatch(refusal, List.of());
    }

    private void appendBatch(WriterHandle handle, Segment segment) {
        WriterSession session = handle.logged.getSession();
        SegmentWriter writer = segment.findWriter(handle.logged);
        if (writer == null) {
            writer = tryAddWriter(handle, segment);
            if (writer == null) {
                return;
            }
        } else if (writer.getEpoch() > session.epoch() && !writer.hasEntries()) {
            writer.resetSession(session); // The later session's batches were all refused.
        }
        Failure refusal = checkSequences(handle, segment, writer);
        if (refusal == null) {
            refusal = checkSpace(handle, segment);
        }
        if (refusal != null) {
            refuseBatch(segment, refusal);
            return;
        }
        KeyRange addedRange = scanner.findAddedRange(writer, segment.getRouting(), batches, recordsIndex, endIndex);
        if (addedRange != null && !segment.getRange().encloses(addedRange)) {
            refuseKeys(segment, addedRange);
            return;
        }
        if (session.callerSequences() && tryRefuseUnverified(session, segment, writer)) {
            return;
        }
        if (session.epoch() > writer.getEpoch()) {
            if (!trySupersedeSession(handle, segment, writer)) {
                return;
            }
            addedRange = scanner.findAddedRange(writer, segment.getRouting(), batches, recordsIndex, endIndex);
        }
        writer.recordBatch(attempt, counter);
        if (writer.mayHaveStored(firstSequence)) {
            connection.acceptBatch(appendNewEvents(handle, segment, writer));
            return;
        }
        chargeBatch(handle, segment, getBatchBytes());
        events.setTarget(segment, writer, addedRange);
        events.setRecords(recordsIndex, endIndex, growthBytes, dictionary);
        appendEvents(handle, 0, eventCount);
        if (counter == 0) {
            writer.absorbEntriesBefore(firstSequence); // An attempt starts at the oldest unacknowledged event.
        }
        connection.acceptBatch(0);
        services.trainer.recordBatch(
                connection.getConnection(), handle, streamId, batches, index, dictionary, pipeline.getNanos());
    }

    /** Returns the new state of a writer id that {@code segment} does not know, or refuses the batch. */
    private @Nullable SegmentWriter tryAddWriter(WriterHandle handle, Segment segment) {
        Failure refusal = checkSharedWriterId(segment, handle.logged.getSession());
        if (refusal == null) {
            refusal = pipeline.checkNewWriter(segment);
        }
        if (refusal != null) {
            refuseBatch(segment, refusal);
            return null;
        }
        return segment.getWriter(handle.logged);
    }

    /** Only caller sequences are compared between sessions, so only they need the state of the same id without an owner. */
    private @Nullable Failure checkSharedWriterId(Segment segment, WriterSession session) {
        return session.callerSequences()
                ? SharedWriterIds.findRefusal(
                        segment, session.writerId(), connection.getConnection().getPrincipal())
                : null;
    }

    private @Nullable Failure checkSequences(WriterHandle handle, Segment segment, SegmentWriter writer) {
        WriterSession session = handle.logged.getSession();
        if (session.epoch() < writer.getEpoch()) {
            return new Failure(
                    ErrorCode.SESSION_SUPERSEDED,
                    "writerId=%s was opened again after session epoch=%d"
                            .formatted(session.writerId(), session.epoch()));
        }
        boolean latest = session.epoch() == writer.getEpoch();
        if (!(latest ? writer.isNextBatch(attempt, counter) : handle.isNextBatch(segment.getId(), attempt, counter))) {
            return OUT_OF_ORDER;
        }
        int ageSeconds = AppendBatch.getAgeSeconds(batches, index);
        if (ageSeconds > MAX_BATCH_AGE_SECONDS) {
            return new Failure(
                    ErrorCode.BATCH_EXPIRED,
                    "ageSeconds=%d exceeds the deduplication limit of %d; the events may or may not be stored"
                            .formatted(ageSeconds, MAX_BATCH_AGE_SECONDS));
        }
        if (latest && writer.isStampExpired(AppendBatch.getStamp(batches, index))) {
            return new Failure(
                    ErrorCode.BATCH_EXPIRED,
                    "the batch was first sent more than windowSeconds=%d ago by the store's clock; the events may or may not be stored"
                            .formatted(session.windowSeconds()));
        }
        EventDigest digest = session.callerSequences() ? writer.findDigest(firstSequence) : null;
        if (digest != null && contradictsDigest(digest)) {
            return new Failure(
                    ErrorCode.SEQUENCE_REUSED,
                    "writerId=%s has already stored another key or value with sequence=%d; use a new writer id for sequences that start again"
                            .formatted(session.writerId(), digest.sequence()));
        }
        return null;
    }

    private @Nullable Failure checkSpace(WriterHandle handle, Segment segment) {
        Failure refusal = pipeline.checkSpace(segment, handle.selfThrottledId, getBatchBytes());
        int ageSeconds = AppendBatch.getAgeSeconds(batches, index);
        if (refusal == null && ageSeconds > 0) {
            services.loadMeter.recordBacklog(segment, eventCount, endIndex - recordsIndex + growthBytes, ageSeconds);
        } else if (refusal != null && services.throttle.isOverQuota(segment.getStream(), handle.selfThrottledId)) {
            connection.paceBatch(OVER_QUOTA_DELAY_NANOS);
        }
        return refusal;
    }

    private void refuseKeys(Segment segment, KeyRange range) {
        String message = "the keys %s are outside the range %s of segmentId=%d"
                .formatted(range, segment.getRange(), segment.getId());
        refuseBatch(segment, new Failure(ErrorCode.INVALID_ARGUMENT, message));
    }

    /** Makes the batch's session the latest one and returns true, or answers the batch. */
    private boolean trySupersedeSession(WriterHandle handle, Segment segment, SegmentWriter writer) {
        WriterSession session = handle.logged.getSession();
        // Only a new event supersedes. A request that its client has abandoned and repeated has none.
        if (isStored(session, segment, writer)) {
            handle.recordDuplicateBatch(segment.getId(), attempt, counter);
            connection.acceptBatch(eventCount);
            return false;
        }
        writer.selectSession(session);
        // That may have merged the previous session's entries into one that covers more keys.
        return !(session.callerSequences() && tryRefuseUnverified(session, segment, writer));
    }

    private void chargeBatch(WriterHandle handle, Segment segment, int byteCount) {
        long delayNanos = pipeline.chargeBatch(segment, handle.selfThrottledId, byteCount);
        services.throttleNotifier.checkWriter(connection, handle, segment);
        if (delayNanos != AppendThrottle.NOT_PACED) {
            connection.paceBatch(delayNanos);
        }
    }

    /** Returns whether the batch has the sequence of {@code digest} for another event. */
    private boolean contradictsDigest(EventDigest digest) {
        int recordIndex = recordsIndex;
        for (int eventIndex = 0; eventIndex < eventCount; eventIndex++) {
            long sequence = getSequence(eventIndex);
            if (sequence >= digest.sequence()) {
                return sequence == digest.sequence() && !digest.equals(computeDigest(sequence, recordIndex));
            }
            recordIndex += EventRecord.getLength(batches, recordIndex);
        }
        return false;
    }

    private EventDigest computeDigest(long sequence, int recordIndex) {
        byte[] sent = ByteBufUtil.getBytes(batches, recordIndex, EventRecord.getLength(batches, recordIndex));
        ByteBuf record = Unpooled.wrappedBuffer(
                dictionary == null ? sent : PackedRecords.unpackRecord(dictionary.content(), sent));
        int keyChecksum =
                Checksums.computeChecksum(record, EventRecord.getKeyIndex(0), EventRecord.getKeyLength(record, 0));
        int valueChecksum = Checksums.computeChecksum(
                record, EventRecord.getValueIndex(record, 0), EventRecord.getValueLength(record, 0));
        return new EventDigest(sequence, 31 * keyChecksum + valueChecksum);
    }

    /**
     * Refuses a batch with caller sequences that an earlier session has passed. The entries cannot tell whether those events are the
     * stored ones, so the writer looks them up, and never sends the duplicates again.
     */
    private boolean tryRefuseUnverified(WriterSession session, Segment segment, SegmentWriter writer) {
        if (!writer.mayNeedVerification(session, firstSequence)) {
            return false;
        }
        List<Long> sequences = new ArrayList<>();
        Verification firstVerification = Verification.NONE;
        int recordIndex = recordsIndex;
        for (int eventIndex = 0; eventIndex < eventCount; eventIndex++) {
            scanner.loadKey(segment.getRouting(), batches, recordIndex);
            long sequence = getSequence(eventIndex);
            Verification verification = writer.findVerification(session, sequence, scanner);
            if (verification != Verification.NONE && (sequences.isEmpty() || verification == firstVerification)) {
                firstVerification = verification;
                sequences.add(sequence);
            }
            recordIndex += EventRecord.getLength(batches, recordIndex);
        }
        if (!sequences.isEmpty()) {
            connection.refuseUnverifiedBatch(sequences, firstVerification == Verification.FINGERPRINT);
        }
        return !sequences.isEmpty();
    }

    /** Returns whether earlier sessions have stored every event of the batch, whose session the segment does not know. */
    private boolean isStored(WriterSession session, Segment segment, SegmentWriter writer) {
        if (!session.callerSequences() || !writer.getSession().callerSequences()) {
            return false;
        }
        int recordIndex = recordsIndex;
        for (int eventIndex = 0; eventIndex < eventCount; eventIndex++) {
            scanner.loadKey(segment.getRouting(), batches, recordIndex);
            if (writer.findStoringSession(getSequence(eventIndex), scanner) == StoredBy.NONE) {
                return false;
            }
            recordIndex += EventRecord.getLength(batches, recordIndex);
        }
        return true;
    }

    /**
     * Appends the runs of events between the duplicates of the batch, and returns the number that an earlier session had stored.
     * Duplicates use no quota, so that a repeated upload reaches its new events at once.
     */
    private int appendNewEvents(WriterHandle handle, Segment segment, SegmentWriter writer) {
        int earlierSessionCount = 0;
        int newBytes = 0;
        int recordIndex = recordsIndex;
        int runEventIndex = 0;
        int runRecordIndex = recordIndex;
        for (int eventIndex = 0; eventIndex < eventCount; eventIndex++) {
            scanner.loadKey(segment.getRouting(), batches, recordIndex);
            StoredBy storedBy = writer.findStoringSession(getSequence(eventIndex), scanner);
            int nextRecordIndex = recordIndex + EventRecord.getLength(batches, recordIndex);
            if (storedBy != StoredBy.NONE) {
                newBytes += appendRun(handle, segment, writer, runEventIndex, eventIndex, runRecordIndex, recordIndex);
                earlierSessionCount += storedBy == StoredBy.EARLIER_SESSION ? 1 : 0;
                runEventIndex = eventIndex + 1;
                runRecordIndex = nextRecordIndex;
            }
            recordIndex = nextRecordIndex;
        }
        newBytes += appendRun(handle, segment, writer, runEventIndex, eventCount, runRecordIndex, recordIndex);
        if (newBytes > 0) {
            chargeBatch(handle, segment, AppendBatch.HEADER_BYTES + newBytes);
        }
        return earlierSessionCount;
    }

    /**
     * Appends the events [{@code firstEventIndex}, {@code endEventIndex}) of the batch, whose records are [{@code startIndex},
     * {@code runEndIndex}). Returns the length of their sequences and plain records.
     */
    private int appendRun(
            WriterHandle handle,
            Segment segment,
            SegmentWriter writer,
            int firstEventIndex,
            int endEventIndex,
            int startIndex,
            int runEndIndex) {
        if (firstEventIndex == endEventIndex) {
            return 0;
        }
        events.setTarget(
                segment,
                writer,
                scanner.findAddedRange(writer, segment.getRouting(), batches, startIndex, runEndIndex));
        events.setRecords(
                startIndex, runEndIndex, PackedRecords.computeGrowth(batches, startIndex, runEndIndex), dictionary);
        appendEvents(handle, firstEventIndex, endEventIndex);
        return events.getEventCount() * Long.BYTES + events.getRecordBytes();
    }

    private void appendEvents(WriterHandle handle, int firstEventIndex, int endEventIndex) {
        events.setSequences(
                endEventIndex - firstEventIndex,
                getSequence(endEventIndex - 1),
                AppendBatch.getSequenceIndex(index, firstEventIndex));
        pipeline.appendEvents(handle.logged, events);
    }
}
