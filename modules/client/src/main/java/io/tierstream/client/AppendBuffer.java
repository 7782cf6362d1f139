package io.tierstream.client;

import io.tierstream.client.cluster.Failures;
import io.tierstream.client.writer.PendingEvent;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.lang.invoke.VarHandle;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The thread-safe, bounded entrance to a {@link StreamWriter}. Callers assign sequences and link their events under one
 * lock; the event loop takes the whole list at once. An event occupies the buffer until it is acknowledged.
 */
final class AppendBuffer {
    private final StreamWriter writer;
    private final DrainScheduler scheduler;
    private final WriterOptions options;
    private final BooleanSupplier mayBlock;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition spaceReleased = lock.newCondition();
    private final AtomicInteger waiterCount = new AtomicInteger();

    // Guarded by the lock.
    private @Nullable PendingEvent head;
    private @Nullable PendingEvent tail;
    private long lastSequence = -1;
    private long acceptedBytes;
    private long observedReleasedBytes;
    private @Nullable TierstreamException rejection;

    /**
     * Creates the buffer of {@code writer}. Called on the writer's loop.
     *
     * @param mayBlock tells whether the calling thread may wait for space
     */
    AppendBuffer(StreamWriter writer, DrainScheduler scheduler, WriterOptions options, BooleanSupplier mayBlock) {
        this.writer = writer;
        this.scheduler = scheduler;
        this.options = options;
        this.mayBlock = mayBlock;
        writer.setReleaseListener(this::signalWaiters);
        writer.getTermination().thenAccept(error -> {
            rejectAppends(error);
            drainEvents(0); // Fails the events that the writer has not seen, even if the loop is stopping.
        });
    }

    /**
     * Accepts an event, waiting for space if necessary, or throws without accepting it.
     *
     * @param callerSequence ignored unless the writer has caller sequences
     */
    void append(long callerSequence, byte[] record, AppendCallback callback, long context) {
        var event = new PendingEvent(record, callback, context);
        lock.lock();
        try {
            if (!hasSpace(event.getBufferBytes())) {
                awaitSpace(event.getBufferBytes());
            }
            if (rejection != null) {
                throw Failures.copyError(rejection);
            }
            long sequence = options.callerSequences() ? callerSequence : lastSequence + 1;
            event.assignSequence(sequence, lastSequence);
            lastSequence = sequence;
            acceptedBytes += event.getBufferBytes();
            if (tail == null) {
                head = event;
                scheduler.scheduleDrain(this);
            } else {
                tail.linkNext(event);
            }
            tail = event;
        } finally {
            lock.unlock();
        }
    }

    /** Makes waiting and later appends throw {@code error}, unless an earlier call has set one. */
    void rejectAppends(TierstreamException error) {
        lock.lock();
        try {
            if (rejection == null) {
                rejection = error;
            }
            spaceReleased.signalAll();
        } finally {
            lock.unlock();
        }
    }

    /** Passes the accepted events to the writer, and returns their number. Called on the loop. */
    int drainEvents(long nowNanos) {
        PendingEvent event;
        lock.lock();
        try {
            event = head;
            head = null;
            tail = null;
        } finally {
            lock.unlock();
        }
        return event == null ? 0 : writer.appendAll(event, nowNanos);
    }

    /** Reads the counter that the loop writes only when the last observed value does not suffice. */
    private boolean hasSpace(int eventBytes) {
        if (acceptedBytes - observedReleasedBytes + eventBytes <= options.bufferBytes()) {
            return true;
        }
        observedReleasedBytes = writer.getReleasedBytes();
        long bufferedBytes = acceptedBytes - observedReleasedBytes;
        return bufferedBytes == 0 || bufferedBytes + eventBytes <= options.bufferBytes();
    }

    private void awaitSpace(int eventBytes) {
        long timeoutNanos = mayBlock.getAsBoolean() ? options.bufferTimeout().toNanos() : 0;
        long remainingNanos = timeoutNanos;
        waiterCount.incrementAndGet();
        try {
            while (rejection == null && !hasSpace(eventBytes)) {
                if (remainingNanos <= 0) {
                    throw new TierstreamException(
                            ErrorCode.THROTTLED,
                            "the writer's buffer of bufferBytes=%d had no space for eventBytes=%d within %d ms"
                                    .formatted(
                                            options.bufferBytes(),
                                            eventBytes,
                                            TimeUnit.NANOSECONDS.toMillis(timeoutNanos)));
                }
                remainingNanos = spaceReleased.awaitNanos(remainingNanos);
            }
        } catch (InterruptedException interrupt) {
            throw Interrupts.convertInterrupt(interrupt);
        } finally {
            waiterCount.decrementAndGet();
        }
    }

    private void signalWaiters() {
        VarHandle.fullFence(); // A thread that starts to wait after this read sees the released bytes.
        if (waiterCount.get() > 0) {
            lock.lock();
            try {
                spaceReleased.signalAll();
            } finally {
                lock.unlock();
            }
        }
    }
}
