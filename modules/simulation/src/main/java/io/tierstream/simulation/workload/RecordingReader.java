package io.tierstream.simulation.workload;

import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.StreamReader;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.simulation.history.ReadOperation;
import org.jspecify.annotations.Nullable;

/** One reader, whose events go to the stream's history. A reader that has opened must never fail. */
final class RecordingReader implements StreamReader.Listener {
    private final TestStream stream;
    private final ClientProcess client;
    private final ReaderOptions options;
    private final long releaseDelayNanos;
    private final ReadOperation operation;
    private @Nullable StreamReader reader;
    private int unreleasedBatchCount;
    private int remainingResumeCount;
    private boolean ended;
    private boolean closed;

    /** Starts opening the reader. Each batch occupies its buffer for {@code releaseDelayNanos}. */
    RecordingReader(
            TestStream stream, ClientProcess client, String name, ReaderOptions options, long releaseDelayNanos) {
        this.stream = stream;
        this.client = client;
        this.options = options;
        this.releaseDelayNanos = releaseDelayNanos;
        this.operation = stream.history.startRead(name, options);
        boolean created = stream.created;
        client.process().getWorld().trace(() -> "open " + operation);
        client.handleOutcome(
                StreamReader.open(client.cluster(), client.process().getWorkers(), stream.name, options, this),
                this::handleOpened,
                error -> {
                    stream.checkError("opening " + operation, error, created);
                    closed = true;
                });
    }

    /** Makes a follower close itself {@code count} times between batches, and continue from its cut in a new reader. */
    void resumeFromCuts(int count) {
        remainingResumeCount = options.follow() && options.toTime() == null ? count : 0;
    }

    /** Returns whether the reader has returned all events that its options select. */
    boolean isEnded() {
        return ended;
    }

    /** Returns whether the reader has ended, could not be opened or was closed. */
    boolean isClosed() {
        return closed;
    }

    /** Returns whether the reader has received all that it must, once no further event is acknowledged. */
    boolean isCaughtUp() {
        boolean timeBounded = options.fromTime() != null
                || options.toTime() != null
                || options.eventTimes().to() != null;
        return closed
                || (reader != null && options.follow() && (timeBounded || operation.hasReadAllAcknowledgedEvents()));
    }

    void close() {
        closed = true;
        if (reader != null) {
            reader.close();
        }
    }

    @Override
    public void onEvents(EventBatch batch) {
        batch.events().forEach(operation::recordEvent);
        stream.coverage.addToCounter("reader.events", batch.events().size());
        stream.appendTimesMicros.add(batch.events().getLast().appendTimeMicros());
        unreleasedBatchCount++;
        client.loop().schedule(releaseDelayNanos, () -> {
            batch.releaseAction().run();
            if (--unreleasedBatchCount == 0 && remainingResumeCount > 0 && reader != null && !closed) {
                remainingResumeCount--;
                stream.coverage.incrementCounter("reader.resumed");
                reader.close();
                resumeAt(reader.getCut());
            }
        });
    }

    /** Both forms occur, and follow each other in one reader. */
    @Override
    public boolean prefersEncodedEvents() {
        return unreleasedBatchCount % 2 == 0;
    }

    @Override
    public void onEnd() {
        operation.recordEnd();
        stream.coverage.incrementCounter("reader.ended");
        ended = true;
        closed = true;
    }

    @Override
    public void onFailure(TierstreamException error) {
        // In a task of its own, since the caller may be a future's callback, which would absorb the exception.
        client.loop().execute(() -> {
            throw stream.createViolation(operation.toString(), error);
        });
    }

    @Override
    public String toString() {
        return "%s, opened=%b, eventCount=%d".formatted(operation, reader != null, operation.getEventCount());
    }

    private void resumeAt(GroupStart.Cut cut) {
        reader = null;
        client.handleOutcome(
                StreamReader.open(
                        client.cluster(), client.process().getWorkers(), stream.name, options.withFromCut(cut), this),
                resumed -> {
                    reader = resumed;
                    if (closed) {
                        resumed.close();
                    }
                },
                error -> {
                    stream.checkError("resuming " + operation, error, true);
                    closed = true;
                });
    }

    private void handleOpened(StreamReader openedReader) {
        reader = openedReader;
        operation.recordOpened();
        if (closed) {
            openedReader.close();
        }
    }
}
