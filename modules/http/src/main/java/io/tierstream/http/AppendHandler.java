package io.tierstream.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tierstream.client.AppendCallback;
import io.tierstream.client.EventWriter;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.security.Right;
import io.tierstream.text.InvalidLineException;
import io.tierstream.text.JsonReports;
import io.tierstream.text.Line;
import io.tierstream.text.LineEvent;
import io.tierstream.text.LineParser;
import io.tierstream.text.LineSplitter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends the lines of a body as they arrive, and answers when all are acknowledged. It stops reading the socket while too
 * many bytes are unacknowledged. At an invalid line it sends nothing more, and answers once the earlier lines are stored.
 */
final class AppendHandler implements RequestHandler {
    private static final long MAX_PENDING_BYTES = 16 << 20;

    /** An estimate of the memory that an unacknowledged event occupies besides its record. */
    private static final int EVENT_OVERHEAD_BYTES = 96;

    private final Exchange exchange;
    private final String streamName;
    private final @Nullable String writerId;
    private final LineParser parser;
    private final MemoryBudget budget;
    private final LineSplitter splitter = new LineSplitter(Limits.MAX_EVENT_BYTES);
    private final AppendCallback callback = this::recordOutcome;
    private TokenClients.@Nullable SharedWriter sharedWriter;
    private @Nullable StreamWriter writer;

    /**
     * The records since the start, until one is acknowledged. A shared writer may belong to a deleted stream of the same
     * name; these are then sent to the present one.
     */
    private @Nullable List<byte[]> resendableRecords;

    private long sentCount;
    private long acknowledgedCount;
    private long failedCount;
    private long pendingBytes;
    private long chargedBytes;
    private boolean inputEnded;
    private boolean advanceScheduled;
    private @Nullable IOException inputFailure;
    private @Nullable TierstreamException writerFailure;

    AppendHandler(Exchange exchange, Parameters parameters) {
        this.exchange = exchange;
        this.streamName = parameters.getStreamName();
        this.writerId = parameters.findText("writer_id");
        this.budget = exchange.getLoop().getInputBudget();
        Bytes key = parameters.findKey("key");
        String keyField = parameters.findText("key_field");
        String sequenceField = parameters.findText("sequence_field");
        if ((key == null) == (keyField == null)) {
            throw HttpErrors.createInvalid("pass exactly one of key_field and key");
        }
        if ((writerId == null) != (sequenceField == null)) {
            throw HttpErrors.createInvalid("pass both writer_id and sequence_field, or neither");
        }
        this.parser = new LineParser(key, keyField, sequenceField, "key_field", "sequence_field");
    }

    void start() {
        exchange.checkRight(Right.APPEND, streamName);
        budget.checkLimit();
        exchange.setHandler(this);
        exchange.pauseInput();
        if (writerId == null) {
            resendableRecords = new ArrayList<>();
            useSharedWriter(List.of());
            return;
        }
        CompletableFuture<StreamWriter> opening = exchange.getClients()
                .openNamedWriter(streamName, writerId)
                .thenApply(opened -> {
                    writer = opened;
                    if (exchange.isFinished()) {
                        opened.close();
                    }
                    return opened;
                });
        exchange.awaitResult(opening, _ -> exchange.resumeInput());
    }

    @Override
    public void onContent(ByteBuf content, boolean last) {
        splitter.addBytes(content);
        if (last) {
            splitter.endInput();
            inputEnded = true;
        }
        try {
            for (List<Line> lines = splitter.takeLines(); !lines.isEmpty(); lines = splitter.takeLines()) {
                for (Line line : lines) {
                    appendLine(line);
                }
            }
        } catch (IOException exception) {
            inputFailure = exception;
            inputEnded = true;
        }
        advanceRequest();
    }

    @Override
    public void describeProgress(Map<String, Object> fields) {
        fields.put("acknowledged_count", acknowledgedCount);
        fields.put("uncertain_count", sentCount - acknowledgedCount);
        if (inputFailure instanceof InvalidLineException invalidLine && writerFailure == null) {
            fields.put("line", invalidLine.getLineNumber());
        }
    }

    @Override
    public void onClosed() {
        updateBudget();
        if (sharedWriter != null) {
            sharedWriter.requestCount--;
        } else if (writer != null) {
            writer.close();
        }
    }

    private void useSharedWriter(List<byte[]> records) {
        var shared = exchange.getClients().acquireSharedWriter(streamName);
        sharedWriter = shared;
        writer = null;
        Consumer<StreamWriter> onOpened = opened -> {
            writer = opened;
            records.forEach(record -> sendRecord(shared.nextSequence++, record));
            advanceRequest();
        };
        if (shared.opening.state() == Future.State.SUCCESS) {
            onOpened.accept(shared.opening.resultNow());
        } else {
            exchange.awaitResult(shared.opening, onOpened);
        }
    }

    private void appendLine(Line line) throws IOException {
        LineEvent event = parser.parseLine(line);
        if (event == null) {
            return;
        }
        try {
            byte[] record = EventRecord.encode(event.key(), line.bytes(), EventWriter.NO_EVENT_TIME, List.of());
            if (resendableRecords != null) {
                resendableRecords.add(record);
            }
            sendRecord(sharedWriter == null ? event.sequence() : sharedWriter.nextSequence++, record);
        } catch (TierstreamException exception) {
            throw new InvalidLineException(line.number(), String.valueOf(exception.getMessage()));
        }
    }

    private void sendRecord(long sequence, byte[] record) {
        long byteCount = (long) record.length + EVENT_OVERHEAD_BYTES;
        requireNonNull(writer).append(sequence, record, callback, byteCount);
        sentCount++;
        pendingBytes += byteCount;
    }

    /** Runs inside the writer, so it defers everything that could call the writer. */
    private void recordOutcome(long byteCount, @Nullable TierstreamException error) {
        pendingBytes -= byteCount;
        if (error == null) {
            acknowledgedCount++;
            resendableRecords = null;
        } else {
            failedCount++;
            writerFailure = error;
        }
        if (!advanceScheduled) {
            advanceScheduled = true;
            exchange.getLoop().getEventLoop().execute(() -> {
                advanceScheduled = false;
                updateBudget();
                exchange.runStep(this::advanceRequest);
            });
        }
    }

    /** Events in a shared writer outlive a closed connection, and stay charged until they complete. */
    private void updateBudget() {
        long heldBytes = pendingBytes + (exchange.isFinished() ? 0 : splitter.getCapacityBytes());
        budget.addBytes(heldBytes - chargedBytes);
        chargedBytes = heldBytes;
    }

    private void advanceRequest() {
        updateBudget();
        boolean idle = acknowledgedCount + failedCount == sentCount;
        if (writer == null
                || (!idle
                        && (inputEnded
                                || writerFailure != null
                                || pendingBytes > MAX_PENDING_BYTES
                                || budget.isAboveTarget()))) {
            exchange.pauseInput();
        } else if (writerFailure != null) {
            handleWriterFailure(writerFailure);
        } else if (inputFailure != null) {
            throw HttpErrors.createInvalid(
                    inputFailure.getMessage() + ". The lines before it are stored, and none after it.");
        } else if (inputEnded) {
            exchange.sendJson(
                    HttpResponseStatus.OK, JsonReports.describeAppend(acknowledgedCount, writer.getDuplicateCount()));
        } else {
            budget.checkLimit();
            exchange.resumeInput();
        }
    }

    private void handleWriterFailure(TierstreamException error) {
        List<byte[]> records = resendableRecords;
        if (records == null || error.getCode() != ErrorCode.STREAM_NOT_FOUND) {
            throw error;
        }
        resendableRecords = null;
        writerFailure = null;
        sentCount = 0;
        failedCount = 0;
        requireNonNull(sharedWriter).requestCount--;
        exchange.pauseInput();
        useSharedWriter(records);
    }
}
