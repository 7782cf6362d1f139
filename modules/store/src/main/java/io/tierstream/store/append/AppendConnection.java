package io.tierstream.store.append;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.FlatBuffer;
import io.tierstream.protocol.event.AppendBatch;
import io.tierstream.protocol.message.AppendMessage;
import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.AppendMessage.AppendResult;
import io.tierstream.protocol.message.AppendMessage.BatchPaced;
import io.tierstream.protocol.message.AppendMessage.CloseWriter;
import io.tierstream.protocol.message.AppendMessage.CompressedAppend;
import io.tierstream.protocol.message.AppendMessage.ContainerTimestamp;
import io.tierstream.protocol.message.AppendMessage.DictionaryOffered;
import io.tierstream.protocol.message.AppendMessage.Duplicates;
import io.tierstream.protocol.message.AppendMessage.GetStamp;
import io.tierstream.protocol.message.AppendMessage.OpenWriter;
import io.tierstream.protocol.message.AppendMessage.Refusal;
import io.tierstream.protocol.message.AppendMessage.ReportAppendTimes;
import io.tierstream.protocol.message.AppendMessage.SegmentReady;
import io.tierstream.protocol.message.AppendMessage.SetDictionary;
import io.tierstream.protocol.message.AppendMessage.WriterThrottled;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.AppendTimes;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.WriterSession;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.store.log.LogWriter;
import io.tierstream.store.throttle.InputGate;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The append side of one client connection: its writer handles, and the results that wait for a commit. Requests whose
 * events share a log entry share one result.
 */
public final class AppendConnection implements InputGate.Input {
    private static final long MAX_RESUMED_READ_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final int MAX_OPEN_WRITERS = 1 << 16;
    private static final int MAX_SUCCESSOR_BYTES_PER_RESULT = 4 << 20;

    private static final Failure DUPLICATE_UNVERIFIED = new Failure(
            ErrorCode.DUPLICATE_UNVERIFIED,
            "an earlier writer with this id has passed the sequences, whose lookup needs the object store for tiered events");

    private final AppendService service;
    private final LogWriter logWriter;
    private final Connection connection;
    private final Int2ObjectMap<WriterHandle> sessions = new Int2ObjectOpenHashMap<>(2);
    private final Deque<PendingResult> pendingResults = new ArrayDeque<>(2);
    private final Runnable sendTask = this::sendOldestResult;
    private List<Refusal> refusals = List.of();
    private List<Duplicates> duplicates = List.of();
    private long batchCount;
    private long answeredBatchCount;
    private int meterWindowNumber;

    private long streamId = InputGate.NO_STREAM_ID;
    private @Nullable Runnable resumeTask;
    private boolean closed;
    private long pauseChangeNanos;

    /** The length of the pause that ended at {@link #pauseChangeNanos}, or 0. */
    private long pausedNanos;

    /** The last stamp that was sent, or 0 if the client has not asked for any. */
    private int sentStamp;

    private record PendingResult(
            long endIndex, long arrivalNanos, long batchCount, List<Refusal> refusals, List<Duplicates> duplicates) {}

    AppendConnection(AppendService service, LogWriter logWriter, Connection connection) {
        this.service = service;
        this.logWriter = logWriter;
        this.connection = connection;
    }

    /**
     * Handles a message without taking ownership of it.
     *
     * @throws TierstreamException when the message is malformed; the caller then closes the connection
     */
    public void handleMessage(AppendMessage message) {
        switch (message) {
            case OpenWriter(int writerHandle, WriterSession session, boolean selfThrottled) ->
                openWriter(writerHandle, session, selfThrottled);
            case CloseWriter(int writerHandle) -> sessions.remove(writerHandle);
            case ReportAppendTimes(AppendTimes times) ->
                logWriter.getCommitMeter().recordClientTimes(times);
            case GetStamp _ -> {
                service.getPipeline().beginRequest();
                sendStamp();
            }
            case SetDictionary(int writerHandle, Bytes dictionary) ->
                getSession(writerHandle).dictionarySerialNumber = service.addDictionary(dictionary);
            case Append(ByteBuf payload) -> {
                ByteBuf batches = FlatBuffer.borrowView(payload);
                int plainBytes = batches.readableBytes() + AppendBatch.validateAll(batches);
                service.handleRequest(this, batches, plainBytes, estimateArrivalNanos());
            }
            case CompressedAppend compressed -> {
                Append append = compressed.decompressBatches();
                try {
                    handleMessage(append);
                } finally {
                    append.release();
                }
            }
            case AppendResult _,
                    SegmentReady _,
                    BatchPaced _,
                    WriterThrottled _,
                    ContainerTimestamp _,
                    DictionaryOffered _ ->
                throw new TierstreamException(ErrorCode.INVALID_ARGUMENT, "a client must not send " + message);
        }
    }

    /**
     * Returns whether {@code message} must wait for its turn. The caller then holds it and all later ones until {@code task} runs,
     * which must resume the connection's input.
     */
    public boolean tryPostponeMessage(Message message, Runnable task) {
        if (message instanceof Append(ByteBuf payload)
                && service.getInputGate().tryPostponeRequest(this, streamId, payload.readableBytes())) {
            resumeTask = task;
            return true;
        }
        return false;
    }

    @Override
    public void setStreamId(long newStreamId) {
        streamId = newStreamId;
    }

    public void close() {
        closed = true;
        service.removeConnection(this);
    }

    WriterHandle getSession(int writerHandle) {
        WriterHandle session = sessions.get(writerHandle);
        if (session == null) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT, "writerHandle=%d is not open".formatted(writerHandle));
        }
        return session;
    }

    boolean isOpen(WriterHandle handle) {
        return !closed && handle.equals(sessions.get(handle.number));
    }

    Connection getConnection() {
        return connection;
    }

    /** Delays the writer of the batch that is accepted or refused next. */
    void paceBatch(long delayNanos) {
        connection.send(new BatchPaced(batchCount, (int) TimeUnit.NANOSECONDS.toMicros(delayNanos)));
    }

    void acceptBatch(int duplicateCount) {
        if (duplicateCount > 0) {
            duplicates = concatenate(duplicates, List.of(new Duplicates(batchCount, duplicateCount)));
        }
        batchCount++;
    }

    void refuseBatch(Failure failure, List<SegmentInfo> successors) {
        refusals = concatenate(refusals, List.of(new Refusal(batchCount++, failure, successors)));
    }

    void refuseUnverifiedBatch(List<Long> sequences, boolean fingerprinted) {
        refusals = concatenate(
                refusals,
                List.of(new Refusal(batchCount++, DUPLICATE_UNVERIFIED, List.of(), sequences, fingerprinted)));
    }

    /** Asks for a {@link SegmentReady} once the segment is active. */
    void awaitSegment(long segmentId) {
        service.awaitSegment(this, segmentId);
    }

    /** Sends the notification behind the queued results, which hold the refusal that it answers. */
    void sendSegmentReady(long segmentId) {
        logWriter.runAfterCommit(() -> connection.send(new SegmentReady(segmentId)));
    }

    @Override
    public void setReadPaused(boolean paused) {
        if (resumeTask == null) {
            connection.setReadPaused(paused);
        } else {
            service.getInputGate().finishPostponement(this, resumeTask);
            resumeTask = null;
        }
        long nowNanos = service.getNanos();
        pausedNanos = paused ? 0 : nowNanos - pauseChangeNanos;
        pauseChangeNanos = nowNanos;
    }

    /** Repeats the last result without its refusals, which acknowledges nothing new. */
    @Override
    public void sendPauseNotice() {
        sendResult(new PendingResult(0, service.getNanos(), answeredBatchCount, List.of(), List.of()));
    }

    /** A request that is read just after a pause may have waited for all of it. */
    private long estimateArrivalNanos() {
        long arrivalNanos = service.getArrivalNanos();
        return pausedNanos > 0 && arrivalNanos - pauseChangeNanos < MAX_RESUMED_READ_NANOS
                ? pauseChangeNanos - pausedNanos
                : arrivalNanos;
    }

    private void openWriter(int writerHandle, WriterSession session, boolean selfThrottled) {
        int idLength = session.writerId().length();
        if (idLength == 0 || idLength > Limits.MAX_STORED_WRITER_ID_LENGTH) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "writerId length=%d is outside [1, %d]".formatted(idLength, Limits.MAX_STORED_WRITER_ID_LENGTH));
        }
        boolean mayBeAnonymous = session.epoch() == 0 && !session.callerSequences();
        Limits.checkRange(
                "windowSeconds", session.windowSeconds(), 0, mayBeAnonymous ? WriterSession.MAX_WINDOW_SECONDS : 0);
        if (session.fingerprinted() && !session.callerSequences()) {
            throw new TierstreamException(ErrorCode.INVALID_ARGUMENT, "fingerprinted=true needs callerSequences=true");
        }
        if (sessions.size() >= MAX_OPEN_WRITERS) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "a connection is limited to %d open writers".formatted(MAX_OPEN_WRITERS));
        }
        sessions.put(writerHandle, new WriterHandle(writerHandle, session, selfThrottled));
    }

    void queueResult(long requestArrivalNanos) {
        meterWindowNumber = service.getBatchingMeter().recordRequest(meterWindowNumber);
        long endIndex = logWriter.getEndIndex();
        PendingResult last = pendingResults.peekLast();
        boolean extendsLast = last != null && last.endIndex == endIndex;
        long arrivalNanos = requestArrivalNanos;
        if (extendsLast) {
            PendingResult earlier = pendingResults.removeLast();
            arrivalNanos = earlier.arrivalNanos;
            refusals = concatenate(earlier.refusals(), refusals);
            duplicates = concatenate(earlier.duplicates(), duplicates);
        }
        pendingResults.addLast(new PendingResult(endIndex, arrivalNanos, batchCount, refusals, duplicates));
        refusals = List.of();
        duplicates = List.of();
        if (!extendsLast) {
            logWriter.runAfterCommit(sendTask);
        }
    }

    private void sendOldestResult() {
        sendResult(pendingResults.removeFirst());
    }

    private void sendResult(PendingResult result) {
        answeredBatchCount = result.batchCount;
        limitSuccessors(result.refusals());
        if (sentStamp != 0 && sentStamp != service.getPipeline().getStamp()) {
            sendStamp();
        }
        connection.send(new AppendResult(
                result.batchCount,
                result.refusals,
                result.duplicates,
                AppendTimes.convertToMicros(
                        service.getBatchingMeter().getIntervals().requestNanos()),
                logWriter.getCommitMeter().computeTimes(result.arrivalNanos)));
    }

    private void sendStamp() {
        sentStamp = service.getPipeline().getStamp();
        connection.send(new ContainerTimestamp(sentStamp));
    }

    /** Thousands of writers can share a request. Those whose refusal has no successors look them up, or send again. */
    private static void limitSuccessors(List<Refusal> refusals) {
        long successorBytes = 0;
        for (int index = 0; index < refusals.size(); index++) {
            Refusal refusal = refusals.get(index);
            if (successorBytes < MAX_SUCCESSOR_BYTES_PER_RESULT) {
                successorBytes += SegmentInfo.estimateBytes(refusal.successors());
            } else if (!refusal.successors().isEmpty()) {
                refusals.set(index, new Refusal(refusal.batchNumber(), refusal.failure(), List.of()));
            }
        }
    }

    /** Extends {@code first} in place unless it is empty, so that the usual result allocates no list. */
    private static <T> List<T> concatenate(List<T> first, List<T> second) {
        if (second.isEmpty()) {
            return first;
        }
        List<T> result = first.isEmpty() ? new ArrayList<>() : first;
        result.addAll(second);
        return result;
    }
}
