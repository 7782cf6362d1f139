package io.tierstream.store.append;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.Checksums;
import io.tierstream.protocol.event.AppendBatch;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.PackedRecords;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.SegmentMessage.QuotaShare;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.EventDigest;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.security.SharedNames;
import io.tierstream.store.log.AcceptedEvents;
import io.tierstream.store.log.AppendClock;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.log.LoggedDictionary;
import io.tierstream.store.log.LoggedSession;
import io.tierstream.store.state.KeyScanner;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.SegmentWriter;
import io.tierstream.store.state.SegmentWriter.StoredBy;
import io.tierstream.store.state.StoreRecord.AppendTimeAdvanced;
import io.tierstream.store.state.WriterKey;
import io.tierstream.store.throttle.AppendThrottle;
import io.tierstream.store.throttle.BacklogMemory;
import io.tierstream.store.throttle.InputGate;
import io.tierstream.store.throttle.SteadyRates;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Decides on each batch of a container: refuses it, or appends those of its events that are not duplicates. */
public final class AppendService {
    /** Leaves an hour for a batch to travel, so that no accepted batch is older than an expired writer entry. */
    private static final long MAX_BATCH_AGE_SECONDS =
            Limits.DEDUPLICATION_WINDOW.minusHours(1).toSeconds();

    private static final long MAX_POLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long MAX_CUT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long OVER_QUOTA_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);

    private static final Failure OUT_OF_ORDER =
            new Failure(ErrorCode.OUT_OF_ORDER, "the batch does not follow the last accepted batch of its attempt");

    private static final Failure UNKNOWN_DICTIONARY =
            new Failure(ErrorCode.UNKNOWN_DICTIONARY, "the writer's dictionary is not set, or has been evicted");

    private final ContainerContext context;
    private final LoadMeter loadMeter;
    private final AppendClock clock;
    private final AppendThrottle throttle;
    private final ThrottleNotifier throttleNotifier;
    private final BatchingLevel batchingLevel;
    private final WriterAdmission admission;
    private final StampClock stampClock;
    private final DictionaryTrainer trainer;
    private final DictionaryTable dictionaries = new DictionaryTable();
    private final KeyScanner scanner = new KeyScanner();
    private final InputGate gate;
    private final LongConsumer hourListener;
    private final Map<Long, Set<AppendConnection>> connectionsByAwaitedSegment = new TreeMap<>();
    private long nowNanos;
    private long appendTimeMicros;
    private long nextHourMicros;
    private int stamp;

    /** The uncommitted bytes at the last {@link #beginRequest}. */
    private long requestStartBytes;

    /** The stream of the latest accepted batch, which stands for its request. */
    private long lastStreamId;

    /** The batch at {@code index} of {@code buffer}, which has passed every check but may hold duplicates. */
    private record AcceptedBatch(
            LoggedSession session,
            Segment segment,
            SegmentWriter writer,
            ByteBuf buffer,
            int index,
            @Nullable LoggedDictionary dictionary) {}

    /** {@code hourListener} gets the start of each hour of append time, before the first append in it. */
    public AppendService(
            ContainerContext context,
            LoadMeter loadMeter,
            WriterMemory writerMemory,
            SteadyRates steadyRates,
            BacklogMemory backlogMemory,
            Executor workers,
            LongConsumer hourListener) {
        this.hourListener = hourListener;
        this.trainer = new DictionaryTrainer(context, workers);
        this.context = context;
        this.gate = new InputGate(context, steadyRates);
        this.loadMeter = loadMeter;
        this.clock = context.clock();
        this.throttle = new AppendThrottle(context, backlogMemory);
        this.throttleNotifier = new ThrottleNotifier(context, throttle, loadMeter);
        this.batchingLevel = new BatchingLevel(context.loop().getNanos());
        this.admission =
                new WriterAdmission(context.loop(), context.state().getWriters(), writerMemory, context.budget());
        this.stampClock = new StampClock(context);
    }

    public void close() {
        admission.close();
        throttle.close();
    }

    public AppendConnection createConnection(Connection connection) {
        return new AppendConnection(this, context.writer(), connection);
    }

    public void setQuotaShares(List<QuotaShare> shares) {
        throttle.setQuotaShares(shares);
    }

    /** See {@link BatchingLevel}. */
    public int getBatchingPercent() {
        return batchingLevel.getPercent();
    }

    public int getSlowNetworkPercent() {
        return batchingLevel.getSlowNetworkPercent();
    }

    /** A loop that the gate keeps below saturation counts as full, or the controller would never activate another. */
    public int getCpuDemandPercent() {
        return gate.isLimitedByCpu() ? 100 : context.loop().getCpuPercent();
    }

    public AppendThrottle getThrottle() {
        return throttle;
    }

    public boolean isPacing() {
        return throttle.isPacing();
    }

    /** Resumes the paused connections whose turn has come. */
    public void onCommitted() {
        batchingLevel.recordCommit(context.writer().getCommitMeter().getTransitMicros());
        context.writer().setSlowNetworkPercent(batchingLevel.getSlowNetworkPercent());
        gate.onCommitted();
    }

    /** Tells the connections that were refused by a pending segment to resend. */
    public void notifySegmentReady(long segmentId) {
        Set<AppendConnection> connections = connectionsByAwaitedSegment.remove(segmentId);
        if (connections != null) {
            connections.forEach(connection -> connection.sendSegmentReady(segmentId));
        }
    }

    /**
     * Ensures that no later append is stamped before {@code timeMicros}, even by an owner with a slower clock. Throws a
     * retryable failure while that time is in the future, so that a reader's clock cannot move append times.
     */
    public void advanceAppendTime(long timeMicros) {
        if (timeMicros <= context.state().getMinAppendTimeMicros()) {
            return;
        }
        long clockMicros = clock.getTimeMicros();
        if (clockMicros < timeMicros) {
            throw new TierstreamException(
                    ErrorCode.UNAVAILABLE,
                    "timeMicros=%d is after the store's clockMicros=%d".formatted(timeMicros, clockMicros));
        }
        context.writer().appendRecord(new AppendTimeAdvanced(timeMicros));
    }

    long getNanos() {
        return context.loop().getNanos();
    }

    /** Returns the earliest time at which the message that is being handled may have arrived. */
    long getArrivalNanos() {
        return context.loop().getNanos() - context.loop().getInputDelayNanos();
    }

    /** Returns the stamp as of the last {@link #readClocks}. */
    int getStamp() {
        return stamp;
    }

    /** Returns the refusal of a writer id that {@code segment} does not know, or null if it is admitted. */
    @Nullable
    Failure checkNewWriter(Segment segment) {
        return admission.checkNewWriter(segment);
    }

    /** Only caller sequences are compared between sessions, so only they need the state of the same id without an owner. */
    private static @Nullable Failure checkSharedWriterId(
            AppendConnection connection, Segment segment, WriterSession session) {
        String sharedId = session.callerSequences()
                ? SharedNames.findSharedWriterId(
                        session.writerId(), connection.getConnection().getPrincipal())
                : null;
        return sharedId != null && segment.findWriter(new WriterKey(session.withWriterId(sharedId))) != null
                ? Failure.of(SharedNames.createRefusal("writerId", sharedId))
                : null;
    }

    void removeConnection(AppendConnection connection) {
        gate.removeInput(connection);
        connectionsByAwaitedSegment.values().removeIf(waiters -> waiters.remove(connection) && waiters.isEmpty());
    }

    long addDictionary(Bytes dictionary) {
        return dictionaries.addDictionary(dictionary);
    }

    /** Handles a validated request, and queues its result. */
    void handleRequest(AppendConnection connection, ByteBuf batches, long arrivalNanos) {
        beginRequest();
        int endIndex = batches.writerIndex();
        for (int index = batches.readerIndex(); index < endIndex; index = AppendBatch.getEndIndex(batches, index)) {
            appendBatch(connection, connection.getSession(AppendBatch.getWriterHandle(batches, index)), batches, index);
        }
        gate.recordRequest(
                connection, lastStreamId, context.writer().getUncommittedBytes() - requestStartBytes, nowNanos);
        connection.queueResult(arrivalNanos);
    }

    /** Sets the delays of batching for a request with events, and {@linkplain #readClocks reads the clocks}. */
    void beginRequest() {
        context.writer().setMinCutInterval(MAX_CUT_INTERVAL_NANOS * batchingLevel.getPercent() / 100);
        context.loop().allowPollDelay(MAX_POLL_DELAY_NANOS * batchingLevel.getPercent() / 100);
        requestStartBytes = context.writer().getUncommittedBytes();
        readClocks();
    }

    /** Fixes the times of the events of one request. */
    void readClocks() {
        nowNanos = context.loop().getNanos();
        throttle.beginRequest(nowNanos);
        long clockMicros = clock.getTimeMicros();
        appendTimeMicros = Math.max(clockMicros, context.state().getMinAppendTimeMicros());
        stamp = stampClock.getStamp(nowNanos, clockMicros);
        if (appendTimeMicros >= nextHourMicros) {
            nextHourMicros = (appendTimeMicros / HOUR_MICROS + 1) * HOUR_MICROS;
            hourListener.accept(nextHourMicros - HOUR_MICROS);
        }
    }

    private void appendBatch(AppendConnection connection, WriterHandle handle, ByteBuf batches, int index) {
        int recordsIndex = AppendBatch.getRecordsIndex(batches, index);
        int endIndex = AppendBatch.getEndIndex(batches, index);
        int growthBytes = PackedRecords.computeGrowth(batches, recordsIndex, endIndex);
        LoggedDictionary dictionary =
                growthBytes == 0 ? null : dictionaries.findDictionary(handle.dictionarySerialNumber);
        if (growthBytes > 0 && dictionary == null) {
            connection.refuseBatch(UNKNOWN_DICTIONARY, List.of());
            return;
        }
        LoggedSession session = handle.logged;
        long segmentId = AppendBatch.getSegmentId(batches, index);
        Segment segment = context.state().findSegment(segmentId);
        // The request may have been authorized before its segment existed.
        if (segment != null
                && !connection
                        .getConnection()
                        .hasRight(Right.APPEND, segment.getStream().name())) {
            String message = "principal='%s' lacks the append right on the stream of segmentId=%d"
                    .formatted(connection.getConnection().getPrincipal(), segmentId);
            connection.refuseBatch(new Failure(ErrorCode.PERMISSION_DENIED, message), List.of());
            return;
        }
        if (segment == null && context.state().mayBeArchived(segmentId)) {
            // The writer asks for the successors separately, so that an append never waits for the object store.
            connection.refuseBatch(
                    new Failure(ErrorCode.SEGMENT_SEALED, "segmentId=" + segmentId + " is not active"), List.of());
            return;
        }
        if (segment == null || segment.getStatus() == Segment.Status.PENDING) {
            connectionsByAwaitedSegment
                    .computeIfAbsent(segmentId, _ -> new LinkedHashSet<>())
                    .add(connection);
            connection.refuseBatch(
                    new Failure(ErrorCode.SEGMENT_NOT_READY, "segmentId=" + segmentId + " is not active yet"),
                    List.of());
            return;
        }
        if (segment.getStatus() == Segment.Status.SEALED) {
            connection.refuseBatch(
                    new Failure(ErrorCode.SEGMENT_SEALED, "segmentId=" + segmentId + " is sealed"),
                    segment.getSuccessors());
            return;
        }
        SegmentWriter writer = segment.findWriter(session);
        if (writer == null) {
            Failure refusal = checkSharedWriterId(connection, segment, session.getSession());
            if (refusal == null) {
                refusal = checkNewWriter(segment);
            }
            if (refusal != null) {
                connection.refuseBatch(refusal, List.of());
                return;
            }
            writer = segment.getWriter(session);
        } else if (writer.getEpoch() > session.getSession().epoch() && !writer.hasEntries()) {
            writer.resetSession(session.getSession()); // The later session's batches were all refused.
        }
        Failure failure = checkBatch(segment, writer, handle, batches, index, growthBytes, dictionary);
        if (failure != null) {
            if (failure.code() == ErrorCode.THROTTLED
                    && throttle.isOverQuota(segment.getStream(), handle.selfThrottledId)) {
                connection.paceBatch(OVER_QUOTA_DELAY_NANOS);
            }
            connection.refuseBatch(failure, List.of());
            return;
        }
        KeyRange addedRange = scanner.findAddedRange(writer, segment.getRouting(), batches, recordsIndex, endIndex);
        if (addedRange != null && !segment.getRange().encloses(addedRange)) {
            String message = "the keys %s are outside the range %s of segmentId=%d"
                    .formatted(addedRange, segment.getRange(), segmentId);
            connection.refuseBatch(new Failure(ErrorCode.INVALID_ARGUMENT, message), List.of());
            return;
        }
        if (tryRefuseUnverified(connection, session, segment, writer, batches, index)) {
            return;
        }
        lastStreamId = segment.getStream().streamId();
        int attempt = AppendBatch.getAttempt(batches, index);
        int counter = AppendBatch.getCounter(batches, index);
        int eventCount = AppendBatch.getEventCount(batches, index);
        if (session.getSession().epoch() > writer.getEpoch()) {
            // Only a new event supersedes. A request that its client has abandoned and repeated has none.
            if (isStored(new AcceptedBatch(session, segment, writer, batches, index, dictionary))) {
                handle.recordDuplicateBatch(segmentId, attempt, counter);
                connection.acceptBatch(eventCount);
                return;
            }
            writer.selectSession(session.getSession());
            // That may have merged the previous session's entries into one that covers more keys.
            if (tryRefuseUnverified(connection, session, segment, writer, batches, index)) {
                return;
            }
            addedRange = scanner.findAddedRange(writer, segment.getRouting(), batches, recordsIndex, endIndex);
        }
        writer.recordBatch(attempt, counter);
        long firstSequence = AppendBatch.getSequence(batches, index, 0);
        if (writer.mayHaveStored(firstSequence)) {
            connection.acceptBatch(appendNewEvents(
                    connection, handle, new AcceptedBatch(session, segment, writer, batches, index, dictionary)));
            return;
        }
        chargeBatch(connection, handle, segment, endIndex - index + growthBytes);
        long lastSequence = AppendBatch.getSequence(batches, index, eventCount - 1);
        appendEvents(
                session,
                new AcceptedEvents(
                        segment,
                        writer,
                        addedRange,
                        batches,
                        recordsIndex,
                        endIndex,
                        endIndex - recordsIndex + growthBytes,
                        eventCount,
                        lastSequence,
                        AppendBatch.getSequenceIndex(index, 0),
                        dictionary,
                        null));
        if (counter == 0) {
            writer.absorbEntriesBefore(firstSequence); // An attempt starts at the oldest unacknowledged event.
        }
        connection.acceptBatch(0);
        trainer.recordBatch(
                connection.getConnection(),
                handle,
                segment.getStream().streamId(),
                batches,
                index,
                dictionary,
                nowNanos);
    }

    private void chargeBatch(AppendConnection connection, WriterHandle handle, Segment segment, int byteCount) {
        long delayNanos = throttle.chargeBatch(segment.getStream(), handle.selfThrottledId, byteCount);
        throttleNotifier.checkWriter(connection, handle, segment);
        if (delayNanos != AppendThrottle.NOT_PACED) {
            connection.paceBatch(delayNanos);
        }
    }

    private @Nullable Failure checkBatch(
            Segment segment,
            SegmentWriter writer,
            WriterHandle handle,
            ByteBuf batches,
            int index,
            int growthBytes,
            @Nullable LoggedDictionary dictionary) {
        WriterSession session = handle.logged.getSession();
        if (session.epoch() < writer.getEpoch()) {
            return new Failure(
                    ErrorCode.SESSION_SUPERSEDED,
                    "writerId=%s was opened again after session epoch=%d"
                            .formatted(session.writerId(), session.epoch()));
        }
        boolean latest = session.epoch() == writer.getEpoch();
        int attempt = AppendBatch.getAttempt(batches, index);
        int counter = AppendBatch.getCounter(batches, index);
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
        EventDigest digest =
                session.callerSequences() ? writer.findDigest(AppendBatch.getSequence(batches, index, 0)) : null;
        if (digest != null && contradictsDigest(digest, batches, index, dictionary)) {
            return new Failure(
                    ErrorCode.SEQUENCE_REUSED,
                    "writerId=%s has already stored another key or value with sequence=%d; use a new writer id for sequences that start again"
                            .formatted(session.writerId(), digest.sequence()));
        }
        if (!throttle.hasSpaceFor(
                segment.getStream(),
                handle.selfThrottledId,
                AppendBatch.getEndIndex(batches, index) - index + growthBytes)) {
            return new Failure(ErrorCode.THROTTLED, throttle.describeRefusal(segment.getStream()));
        }
        if (ageSeconds > 0) {
            loadMeter.recordBacklog(
                    segment,
                    AppendBatch.getEventCount(batches, index),
                    AppendBatch.getEndIndex(batches, index) - AppendBatch.getRecordsIndex(batches, index) + growthBytes,
                    ageSeconds);
        }
        return null;
    }

    private static EventDigest computeDigest(
            long sequence, ByteBuf buffer, int recordIndex, @Nullable LoggedDictionary dictionary) {
        if (dictionary != null) {
            byte[] record = ByteBufUtil.getBytes(buffer, recordIndex, EventRecord.getLength(buffer, recordIndex));
            return computeDigest(
                    sequence,
                    Unpooled.wrappedBuffer(PackedRecords.unpackRecord(dictionary.content(), record)),
                    0,
                    null);
        }
        int keyChecksum = Checksums.computeChecksum(
                buffer, EventRecord.getKeyIndex(recordIndex), EventRecord.getKeyLength(buffer, recordIndex));
        int valueChecksum = Checksums.computeChecksum(
                buffer,
                EventRecord.getValueIndex(buffer, recordIndex),
                EventRecord.getValueLength(buffer, recordIndex));
        return new EventDigest(sequence, 31 * keyChecksum + valueChecksum);
    }

    /** Returns whether a batch has the sequence of {@code digest} for another event. */
    private static boolean contradictsDigest(
            EventDigest digest, ByteBuf batches, int index, @Nullable LoggedDictionary dictionary) {
        int recordIndex = AppendBatch.getRecordsIndex(batches, index);
        for (int eventIndex = 0; eventIndex < AppendBatch.getEventCount(batches, index); eventIndex++) {
            long sequence = AppendBatch.getSequence(batches, index, eventIndex);
            if (sequence >= digest.sequence()) {
                return sequence == digest.sequence()
                        && !digest.equals(computeDigest(sequence, batches, recordIndex, dictionary));
            }
            recordIndex += EventRecord.getLength(batches, recordIndex);
        }
        return false;
    }

    /**
     * Refuses a batch with sequences that an earlier session has passed. The entries cannot tell whether those events are the
     * stored ones, so the writer looks up their fingerprints, and never sends the duplicates again.
     */
    private boolean tryRefuseUnverified(
            AppendConnection connection,
            LoggedSession session,
            Segment segment,
            SegmentWriter writer,
            ByteBuf batches,
            int index) {
        if (!session.getSession().callerSequences()
                || !writer.mayNeedVerification(session.getSession(), AppendBatch.getSequence(batches, index, 0))) {
            return false;
        }
        List<Long> sequences = new ArrayList<>();
        int recordIndex = AppendBatch.getRecordsIndex(batches, index);
        for (int eventIndex = 0; eventIndex < AppendBatch.getEventCount(batches, index); eventIndex++) {
            scanner.loadKey(segment.getRouting(), batches, recordIndex);
            long sequence = AppendBatch.getSequence(batches, index, eventIndex);
            if (writer.needsVerification(session.getSession(), sequence, scanner)) {
                sequences.add(sequence);
            }
            recordIndex += EventRecord.getLength(batches, recordIndex);
        }
        if (!sequences.isEmpty()) {
            connection.refuseUnverifiedBatch(sequences);
        }
        return !sequences.isEmpty();
    }

    /** Returns whether earlier sessions have stored every event of a batch whose session the segment does not know. */
    private boolean isStored(AcceptedBatch batch) {
        if (!batch.session.getSession().callerSequences()
                || !batch.writer.getSession().callerSequences()) {
            return false;
        }
        int recordIndex = AppendBatch.getRecordsIndex(batch.buffer, batch.index);
        for (int eventIndex = 0; eventIndex < AppendBatch.getEventCount(batch.buffer, batch.index); eventIndex++) {
            scanner.loadKey(batch.segment.getRouting(), batch.buffer, recordIndex);
            long sequence = AppendBatch.getSequence(batch.buffer, batch.index, eventIndex);
            if (batch.writer.findStoringSession(sequence, scanner) == StoredBy.NONE) {
                return false;
            }
            recordIndex += EventRecord.getLength(batch.buffer, recordIndex);
        }
        return true;
    }

    /** Admits a batch of a client that cannot be paced. It counts against the paced rate, and is refused beyond it. */
    boolean admitUnpacedBatch(Segment segment, int batchBytes) {
        boolean admitted = throttle.hasSpaceFor(segment.getStream(), null, batchBytes);
        if (admitted) {
            throttle.chargeBatch(segment.getStream(), null, batchBytes);
        }
        return admitted;
    }

    /** Appends the runs of events between the duplicates of a batch, and returns the number that an earlier session had stored.
     * Duplicates use no quota, so that a repeated upload reaches its new events at once. */
    private int appendNewEvents(AppendConnection connection, WriterHandle handle, AcceptedBatch batch) {
        ByteBuf batches = batch.buffer;
        int eventCount = AppendBatch.getEventCount(batches, batch.index);
        int earlierSessionCount = 0;
        int newBytes = 0;
        int recordIndex = AppendBatch.getRecordsIndex(batches, batch.index);
        int runEventIndex = 0;
        int runRecordIndex = recordIndex;
        for (int eventIndex = 0; eventIndex < eventCount; eventIndex++) {
            scanner.loadKey(batch.segment.getRouting(), batches, recordIndex);
            StoredBy storedBy =
                    batch.writer.findStoringSession(AppendBatch.getSequence(batches, batch.index, eventIndex), scanner);
            int nextRecordIndex = recordIndex + EventRecord.getLength(batches, recordIndex);
            if (storedBy != StoredBy.NONE) {
                appendRun(batch, runEventIndex, eventIndex, runRecordIndex, recordIndex);
                earlierSessionCount += storedBy == StoredBy.EARLIER_SESSION ? 1 : 0;
                runEventIndex = eventIndex + 1;
                runRecordIndex = nextRecordIndex;
            } else {
                newBytes += Long.BYTES
                        + nextRecordIndex
                        - recordIndex
                        + PackedRecords.computeGrowth(batches, recordIndex, nextRecordIndex);
            }
            recordIndex = nextRecordIndex;
        }
        appendRun(batch, runEventIndex, eventCount, runRecordIndex, recordIndex);
        if (newBytes > 0) {
            chargeBatch(connection, handle, batch.segment, AppendBatch.HEADER_BYTES + newBytes);
        }
        return earlierSessionCount;
    }

    /** Appends the events [{@code firstEventIndex}, {@code endEventIndex}) of a batch, whose records are [{@code recordsIndex}, {@code endIndex}). */
    private void appendRun(
            AcceptedBatch batch, int firstEventIndex, int endEventIndex, int recordsIndex, int endIndex) {
        if (firstEventIndex == endEventIndex) {
            return;
        }
        int growthBytes = PackedRecords.computeGrowth(batch.buffer, recordsIndex, endIndex);
        appendEvents(
                batch.session,
                new AcceptedEvents(
                        batch.segment,
                        batch.writer,
                        scanner.findAddedRange(
                                batch.writer, batch.segment.getRouting(), batch.buffer, recordsIndex, endIndex),
                        batch.buffer,
                        recordsIndex,
                        endIndex,
                        endIndex - recordsIndex + growthBytes,
                        endEventIndex - firstEventIndex,
                        AppendBatch.getSequence(batch.buffer, batch.index, endEventIndex - 1),
                        AppendBatch.getSequenceIndex(batch.index, firstEventIndex),
                        growthBytes == 0 ? null : batch.dictionary,
                        null));
    }

    /** Returns the append time as of the last {@link #readClocks}. */
    long getAppendTimeMicros() {
        return appendTimeMicros;
    }

    void appendEvents(LoggedSession session, AcceptedEvents events) {
        session.setStamp(session.getSession().isAnonymous() ? stamp : 0);
        context.writer().appendEvents(session, events, appendTimeMicros, nowNanos);
        events.writer().recordStamp(stamp);
        loadMeter.recordEvents(events);
        batchingLevel.recordEvents(events.eventCount(), nowNanos);
    }

    /** Returns how much writer state a split may add to this node. */
    public long getInheritableBytes() {
        return admission.getInheritableBytes();
    }

    public long getInheritanceLimitBytes() {
        return admission.getInheritanceLimitBytes();
    }
}
