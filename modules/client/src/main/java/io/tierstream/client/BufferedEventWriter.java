package io.tierstream.client;

import io.tierstream.client.writer.EncodedEvent;
import io.tierstream.client.writer.EventIntake;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.protocol.event.Header;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The {@link EventWriter} that encodes events on the calling thread and passes them on through an {@link AppendBuffer}. */
final class BufferedEventWriter implements EventWriter {
    private final ClientLoop loop;
    private final StreamWriter writer;
    private final EventIntake intake;
    private final AppendBuffer buffer;
    private final boolean callerSequences;
    private final AtomicBoolean closed = new AtomicBoolean();

    private BufferedEventWriter(ClientLoop loop, StreamWriter writer, WriterOptions options) {
        this.loop = loop;
        this.writer = writer;
        this.intake = writer.getIntake();
        this.buffer = loop.createAppendBuffer(writer, options);
        this.callerSequences = options.callerSequences();
    }

    static EventWriter open(ClientLoop loop, String streamName, WriterOptions options) {
        return loop.runOperation(
                () -> loop.getWriterFactory().openWriter(streamName, options).thenApply(writer -> {
                    loop.registerResource(writer::abort, writer.getTermination());
                    return new BufferedEventWriter(loop, writer, options);
                }),
                abandoned -> abandoned.writer.close());
    }

    @Override
    public void append(
            byte @Nullable [] key,
            byte @Nullable [] value,
            @Nullable Instant eventTime,
            List<Header> headers,
            AppendCallback callback,
            long context) {
        appendEvent(intake.encodeEvent(key, value, EventTimes.toMicros(eventTime), headers), callback, context);
    }

    @Override
    public void append(
            byte @Nullable [] key,
            byte @Nullable [] value,
            long eventTimeMicros,
            List<Header> headers,
            AppendCallback callback,
            long context) {
        appendEvent(
                intake.encodeEvent(key, value, EventTimes.checkMicros(eventTimeMicros), headers), callback, context);
    }

    @Override
    public void appendWithSequence(
            long sequence,
            byte @Nullable [] key,
            byte @Nullable [] value,
            @Nullable Instant eventTime,
            List<Header> headers,
            AppendCallback callback,
            long context) {
        appendSequencedEvent(
                sequence, intake.encodeEvent(key, value, EventTimes.toMicros(eventTime), headers), callback, context);
    }

    @Override
    public void appendWithSequence(
            long sequence,
            byte @Nullable [] key,
            byte @Nullable [] value,
            long eventTimeMicros,
            List<Header> headers,
            AppendCallback callback,
            long context) {
        appendSequencedEvent(
                sequence,
                intake.encodeEvent(key, value, EventTimes.checkMicros(eventTimeMicros), headers),
                callback,
                context);
    }

    private void appendEvent(EncodedEvent event, AppendCallback callback, long context) {
        if (callerSequences) {
            throw OptionChecks.createError("a writer with callerSequences=true needs appendWithSequence");
        }
        buffer.append(0, event, callback, context);
    }

    private void appendSequencedEvent(long sequence, EncodedEvent event, AppendCallback callback, long context) {
        if (!callerSequences) {
            throw OptionChecks.createError("appendWithSequence needs a writer with callerSequences=true");
        }
        buffer.append(sequence, event, callback, context);
    }

    @Override
    public boolean hasSpace(byte @Nullable [] key, byte @Nullable [] value) {
        return buffer.hasSpace(intake.encodeEvent(key, value, NO_EVENT_TIME, List.of()));
    }

    @Override
    public void flush() {
        loop.runOperation(() -> {
            buffer.drainEvents();
            return writer.flush();
        });
    }

    @Override
    public long getDuplicateCount() {
        return writer.getDuplicateCount();
    }

    @Override
    public void close() {
        loop.checkMayBlock();
        if (closed.getAndSet(true)) {
            return;
        }
        buffer.rejectAppends(new TierstreamException(ErrorCode.CLOSED, "the writer is closed"));
        try {
            flush();
        } finally {
            loop.getLoop().execute(writer::close);
        }
    }
}
