package io.tierstream.http;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.netty.buffer.ByteBuf;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.latest.LatestReader;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.ReadMemory;
import io.tierstream.client.reader.StreamReader;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Timer;
import io.tierstream.text.EventPrinter;
import io.tierstream.text.JsonReports;
import io.tierstream.text.TimeArgument;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Streams events as lines. A batch is released to the reader only when it has been written to a socket that is below its
 * water mark, so the reader's flow control follows the client.
 */
final class ReadHandler implements RequestHandler, StreamReader.Listener {
    static final String JSON_LINES_TYPE = "application/x-ndjson";

    private static final String RESOLVED_TIMES_HEADER = "resolved-times";
    private static final long MAX_LIMIT_WITH_SMALL_BUFFER = 1000;

    /** A larger part holds a large event, and counts as read memory until the socket has taken it. */
    private static final int MAX_UNCOUNTED_PART_BYTES = 512 << 10;

    private static final long CUT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Exchange exchange;
    private final EventLoop loop;
    private final ReadAdmission.Permit permit;
    private final ReadMemory.Share memory;
    private final String streamName;
    private final ReaderOptions options;
    private final EventPrinter.Format format;
    private final boolean sendsCuts;
    private final PartEncoder encoder;
    private final boolean latest;

    /** Null until the read has started. */
    private @Nullable Runnable closeAction;

    /** Null in a read of the latest events. */
    private @Nullable StreamReader reader;

    private @Nullable Timer cutTimer;
    private GroupStart.@Nullable Cut sentCut;

    /** Whether the last line that was sent ends a batch. A cut is exact only there. */
    private boolean atBatchEnd = true;

    private long countedOutputBytes;
    private boolean cutDue = true;
    private boolean writeScheduled;
    private boolean ended;
    private @Nullable TierstreamException failure;

    /** {@code cut} takes the place of the parameter {@code from}, unless it is null. */
    ReadHandler(Exchange exchange, Parameters parameters, GroupStart.@Nullable Cut cut) {
        this.exchange = exchange;
        this.loop = exchange.getLoop().getEventLoop();
        this.streamName = parameters.getStreamName();
        this.format = requireNonNullElse(
                parameters.findValue("format", Parameters.createConstantParser(EventPrinter.Format.class)),
                EventPrinter.Format.JSON);
        this.sendsCuts = parameters.getFlag("cuts");
        Long limit = parameters.findValue("limit", Long::valueOf);
        if (limit != null && limit < 1) {
            throw HttpErrors.createInvalid("limit=%d must be at least 1".formatted(limit));
        }
        if (sendsCuts && (limit != null || format != EventPrinter.Format.JSON)) {
            throw HttpErrors.createInvalid("cuts=true needs format=json and no limit");
        }
        long maxEventCount = requireNonNullElse(limit, Long.MAX_VALUE);
        ReaderOptions selection = parseOptions(parameters, cut);
        this.latest = parameters.getFlag("latest");
        if (latest && sendsCuts) {
            throw HttpErrors.createInvalid("latest=true excludes cuts=true");
        } else if (latest) {
            LatestReader.checkOptions(selection);
        }
        exchange.checkRight(Right.READ, streamName);
        exchange.getResponseHeaders().set(RESOLVED_TIMES_HEADER, formatTimes(selection));
        boolean bulk = !latest && !selection.follow() && maxEventCount > MAX_LIMIT_WITH_SMALL_BUFFER;
        this.permit = exchange.getLoop().getReadAdmission().admitRead(bulk, selection.speed() != null);
        this.encoder = new PartEncoder(exchange, format, maxEventCount, permit.hasLargeBuffer(), this::scheduleWrite);
        this.memory = permit.getShare();
        this.options = selection.withBufferBytes(permit.getBufferBytes());
    }

    void start() {
        exchange.setHandler(this);
        CompletableFuture<Void> opening = openReader().thenAccept(action -> {
            closeAction = action;
            if (exchange.isFinished()) {
                action.run();
            }
        });
        exchange.awaitResult(opening, _ -> writeOutput());
    }

    /** Returns the action that closes the reader. */
    private CompletableFuture<Runnable> openReader() {
        TokenClients clients = exchange.getClients();
        if (latest) {
            ClusterClient scope = clients.getCluster().createCallScope(exchange::isFinished);
            return LatestReader.open(scope, clients.getLayouts(), streamName, options, this, this::countPages)
                    .thenApply(opened -> opened::close);
        }
        return StreamReader.open(clients.getCluster(), memory, streamName, options, this)
                .thenApply(opened -> {
                    reader = opened;
                    return opened::close;
                });
    }

    /** The size of a page is known only when it has arrived, so it cannot wait for memory, and is refused like a large line. */
    private void countPages(long byteCount) {
        if (byteCount > 0) {
            permit.checkLimit();
        }
        memory.addOutputBytes(byteCount);
    }

    @Override
    public void onEvents(EventBatch batch) {
        encoder.addBatch(batch);
        memory.addQueuedBytes(batch.byteCount());
        scheduleWrite();
    }

    @Override
    public void onEnd() {
        ended = true;
        scheduleWrite();
    }

    @Override
    public void onFailure(TierstreamException error) {
        failure = error;
        scheduleWrite();
    }

    @Override
    public void onWritable() {
        writeOutput();
    }

    @Override
    public void checkProgress() {
        try {
            permit.checkProgress(exchange.isWritable(), exchange.isStreaming());
        } catch (TierstreamException exception) {
            if (countedOutputBytes > 0) {
                exchange.abortChannel();
            } // The error would wait behind that output, and keep it.
            throw exception;
        }
    }

    @Override
    public void onClosed() {
        if (closeAction != null) {
            closeAction.run();
        }
        if (cutTimer != null) {
            cutTimer.cancel();
        }
        encoder.close();
        permit.close();
    }

    private static ReaderOptions parseOptions(Parameters parameters, GroupStart.@Nullable Cut bodyCut) {
        GroupStart start = bodyCut != null
                ? bodyCut
                : requireNonNullElse(parameters.findValue("from", parameters::parseStart), GroupStart.Boundary.START);
        ReaderOptions defaults = ReaderOptions.DEFAULT.withFollow(parameters.getFlag("follow"));
        ReaderOptions options = switch (start) {
            case GroupStart.Boundary boundary ->
                boundary == GroupStart.Boundary.TAIL ? defaults.withFromTail() : defaults;
            case GroupStart.Time(Instant time) -> defaults.withFromTime(time);
            case GroupStart.Cut cut -> defaults.withFromCut(cut);
        };
        Instant toTime = parameters.findTime("to");
        Double speed = parameters.findValue("speed", Double::valueOf);
        Bytes key = parameters.findKey("key");
        Bytes keyPrefix = parameters.findKey("key_prefix");
        if (key != null && keyPrefix != null) {
            throw HttpErrors.createInvalid("pass at most one of key and key_prefix");
        }
        options = toTime == null ? options : options.withToTime(toTime);
        options = options.withEventTimes(parameters.findTime("event_from"), parameters.findTime("event_to"));
        if (parameters.findValue("event_from", Parameters::parseTime) instanceof TimeArgument.Relative(Duration age)) {
            options = options.withEventFromAge(age);
        }
        options = speed == null ? options : options.withSpeed(speed);
        return key == null ? options.withKeyPrefix(requireNonNullElse(keyPrefix, Bytes.EMPTY)) : options.withKey(key);
    }

    /** Returns the time bounds as a query string, with which a client repeats a read that named durations ago. */
    private static String formatTimes(ReaderOptions options) {
        Map<String, @Nullable Instant> times = new LinkedHashMap<>();
        times.put("from", options.fromTime());
        times.put("to", options.toTime());
        times.put("event_from", options.eventTimes().from());
        times.put("event_to", options.eventTimes().to());
        return times.entrySet().stream()
                .filter(entry -> entry.getValue() != null)
                .map(entry -> entry.getKey() + "=" + entry.getValue())
                .collect(Collectors.joining("&"));
    }

    private void scheduleWrite() {
        if (!writeScheduled) {
            writeScheduled = true;
            loop.execute(() -> {
                writeScheduled = false;
                exchange.runStep(this::writeOutput);
            });
        }
    }

    /** Writes one part, so that the loop's other connections are served in between. */
    private void writeOutput() {
        if (closeAction == null) {
            return;
        }
        if (!exchange.isWritable()) {
            permit.checkTailLimit();
            return;
        }
        if (failure != null && encoder.isEmpty()) {
            throw failure;
        }
        // A bounded read keeps its status back until it has a result, so that an early error gets its own.
        if (!exchange.isStreaming() && (options.follow() || ended || !encoder.isEmpty())) {
            exchange.startStreaming(format == EventPrinter.Format.JSON ? JSON_LINES_TYPE : "text/plain; charset=utf-8");
        }
        if (exchange.isStreaming() && sendsCuts && atBatchEnd && (cutDue || (ended && encoder.isEmpty()))) {
            sendCut(requireNonNull(reader).getCut());
        }
        if (encoder.hasReachedLimit() || (ended && encoder.isEmpty())) {
            exchange.endResponse();
        } else {
            sendNextPart();
        }
    }

    private void sendNextPart() {
        PartEncoder.Part part = encoder.pollPart(sendsCuts && cutDue);
        if (part == null) {
            return;
        }
        atBatchEnd = part.endsBatch();
        for (EventBatch batch : part.completedBatches()) {
            memory.addQueuedBytes(-batch.byteCount());
            batch.releaseAction().run();
        }
        sendLines(part.lines());
        permit.recordProgress();
        scheduleWrite();
    }

    private void sendLines(ByteBuf lines) {
        int byteCount = lines.readableBytes();
        if (byteCount <= MAX_UNCOUNTED_PART_BYTES) {
            exchange.sendPart(lines);
            return;
        }
        try {
            permit.checkLimit();
        } // Escapes can make a line six times as long as its event.
        catch (TierstreamException exception) {
            lines.release();
            throw exception;
        }
        countOutput(byteCount);
        exchange.sendPart(lines, () -> countOutput(-byteCount));
    }

    private void countOutput(int byteCount) {
        countedOutputBytes += byteCount;
        memory.addOutputBytes(byteCount);
    }

    private void sendCut(GroupStart.Cut cut) {
        if (!cut.equals(sentCut)) {
            sentCut = cut;
            exchange.sendJsonPart(Map.of(JsonReports.CUT_FIELD, cut.encodeText()));
        }
        if (cutDue) {
            cutDue = false;
            cutTimer = loop.schedule(CUT_INTERVAL_NANOS, () -> {
                cutDue = true;
                scheduleWrite();
            });
        }
    }
}
