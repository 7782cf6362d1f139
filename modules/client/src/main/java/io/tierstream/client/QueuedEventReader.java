package io.tierstream.client;

import io.tierstream.client.cluster.Failures;
import io.tierstream.client.latest.LatestReader;
import io.tierstream.client.reader.EncodedEventCursor;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.StreamReader;
import io.tierstream.client.reader.UntieredReader;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link EventReader} that queues the batches of a {@link StreamReader} for a polling thread. The queue is bounded by
 * the reader's flow control, since a batch is released only when it is polled.
 */
final class QueuedEventReader implements ResumableReader, StreamReader.Listener {
    /** One poll merges queued batches until it has this many bytes. */
    private static final int POLL_TARGET_BYTES = 1 << 20;

    /** A tail arrives in small pushes from many containers, each of which would wake the loop and the polling thread. */
    private static final long SMALL_BATCH_POLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final ClientLoop loop;
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition stateChanged = lock.newCondition();

    /** Set before {@link #open} returns, and used on the loop. */
    private @Nullable StreamReader streamReader;

    /** Whether the last poll was for a cursor. */
    private volatile boolean cursorPolled;

    // Guarded by the lock.
    private final Deque<EventBatch> batches = new ArrayDeque<>();
    private boolean ended;
    private @Nullable TierstreamException failure;

    private QueuedEventReader(ClientLoop loop) {
        this.loop = loop;
    }

    static ResumableReader open(ClientLoop loop, Executor decoders, String streamName, ReaderOptions options) {
        var queue = new QueuedEventReader(loop);
        return queue.startReader(() -> StreamReader.open(loop.getCluster(), decoders, streamName, options, queue)
                .thenApply(reader -> {
                    queue.streamReader = reader;
                    return reader::close;
                }));
    }

    /** Opens a reader without a cut. */
    static EventReader openUntiered(ClientLoop loop, Executor decoders, String streamName, ReaderOptions options) {
        var queue = new QueuedEventReader(loop);
        return queue.startReader(() -> UntieredReader.open(loop.getCluster(), decoders, streamName, options, queue)
                .thenApply(reader -> reader::close));
    }

    /** Opens a reader without a cut. */
    static EventReader openLatest(ClientLoop loop, String streamName, ReaderOptions options) {
        var queue = new QueuedEventReader(loop);
        return queue.startReader(
                () -> LatestReader.open(loop.getCluster(), loop.getLayouts(), streamName, options, queue)
                        .thenApply(reader -> reader::close));
    }

    /** {@code opener} runs on the loop, and returns the action that closes what it has opened. */
    private QueuedEventReader startReader(Supplier<CompletableFuture<Runnable>> opener) {
        return loop.runOperation(
                () -> opener.get().thenApply(closeAction -> {
                    termination.thenRun(closeAction);
                    loop.registerResource(this::abort, termination);
                    return this;
                }),
                QueuedEventReader::close);
    }

    @Override
    public List<Event> poll(Duration timeout) {
        cursorPolled = false;
        return joinBatches(pollBatches(timeout));
    }

    @Override
    public EventCursor pollCursor(Duration timeout) {
        cursorPolled = true;
        List<EventBatch> polledBatches = pollBatches(timeout);
        return polledBatches.stream().allMatch(EventBatch::isEncoded)
                ? new EncodedEventCursor(polledBatches)
                : new ListCursor(joinBatches(polledBatches));
    }

    @Override
    public boolean prefersEncodedEvents() {
        return cursorPolled;
    }

    private static List<Event> joinBatches(List<EventBatch> polledBatches) {
        List<Event> events = new ArrayList<>();
        polledBatches.forEach(batch -> events.addAll(batch.events()));
        return events;
    }

    private List<EventBatch> pollBatches(Duration timeout) {
        if (timeout.compareTo(Duration.ZERO) > 0) {
            loop.checkMayBlock();
        }
        List<EventBatch> polledBatches = takeBatches(TimeUnit.NANOSECONDS.convert(timeout));
        if (polledBatches.isEmpty()) {
            return List.of();
        }
        List<Runnable> releaseActions =
                polledBatches.stream().map(EventBatch::releaseAction).toList();
        loop.getLoop().execute(() -> {
            if (streamReader != null) {
                streamReader.startPoll();
            }
            releaseActions.forEach(Runnable::run);
        });
        return polledBatches;
    }

    /** Runs on the loop after the release of every polled batch. */
    @Override
    public GroupStart.Cut getCut() {
        return loop.runOperation(() -> CompletableFuture.completedFuture(
                Objects.requireNonNull(streamReader).getCut()));
    }

    @Override
    public GroupStart.Cut getCutBefore(List<Event> remainingEvents) {
        return loop.runOperation(() -> CompletableFuture.completedFuture(
                Objects.requireNonNull(streamReader).getCutBefore(remainingEvents)));
    }

    @Override
    public boolean isEndOfStream() {
        lock.lock();
        try {
            return ended && batches.isEmpty();
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void close() {
        discardBatches(new TierstreamException(ErrorCode.CLOSED, "the reader is closed"));
        loop.getLoop().execute(() -> termination.complete(null));
    }

    @Override
    public void onEvents(EventBatch batch) {
        loop.getLoop().allowPollDelay(batch.byteCount() < POLL_TARGET_BYTES / 4 ? SMALL_BATCH_POLL_DELAY_NANOS : 0);
        lock.lock();
        try {
            if (failure == null) {
                if (batches.isEmpty()) {
                    loop.getLoop().execute(this::wakePollingThread); // Once for all batches of this iteration.
                }
                batches.add(batch);
            }
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void onEnd() {
        updateState(() -> ended = failure == null);
    }

    @Override
    public void onFailure(TierstreamException error) {
        updateState(() -> failure = failure == null ? error : failure);
    }

    private void abort(TierstreamException error) {
        discardBatches(error);
        termination.complete(null);
    }

    private void discardBatches(TierstreamException error) {
        updateState(() -> {
            ended &= batches.isEmpty(); // Discarded events must not look like the end of the stream.
            batches.clear();
            failure = error;
        });
    }

    private void wakePollingThread() {
        updateState(() -> {});
    }

    private void updateState(Runnable update) {
        lock.lock();
        try {
            update.run();
            stateChanged.signalAll();
        } finally {
            lock.unlock();
        }
    }

    private List<EventBatch> takeBatches(long timeoutNanos) {
        lock.lock();
        try {
            long remainingNanos = timeoutNanos;
            while (batches.isEmpty() && !ended && failure == null && remainingNanos > 0) {
                remainingNanos = stateChanged.awaitNanos(remainingNanos);
            }
            if (batches.isEmpty() && failure != null) {
                throw Failures.copyError(failure);
            }
            List<EventBatch> taken = new ArrayList<>();
            long byteCount = 0;
            while (!batches.isEmpty() && byteCount < POLL_TARGET_BYTES) {
                byteCount += batches.element().byteCount();
                taken.add(batches.remove());
            }
            return taken;
        } catch (InterruptedException interrupt) {
            throw Interrupts.convertInterrupt(interrupt);
        } finally {
            lock.unlock();
        }
    }
}
