package io.tierstream.client;

import io.tierstream.client.cluster.Failures;
import io.tierstream.client.writer.PendingEvent;
import io.tierstream.client.writer.StreamWriter;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The thread-safe, bounded entrance to a {@link StreamWriter}. Callers assign sequences and add their events under one
 * lock; the event loop takes the whole list at once. An event occupies the buffer until it is acknowledged.
 *
 * <p>While requests are paced, the loop takes the list just before each round of requests. That needs no wake-up by a caller,
 * and the events are still in the CPU cache when they are sent.
 */
final class AppendBuffer {
    /** This many bytes may fill a request, so they do not wait for a round. */
    private static final int MAX_DELAYED_BYTES = 256 << 10;

    private static final int MAX_INITIAL_LIST_CAPACITY = 256;

    private final StreamWriter writer;
    private final DrainScheduler scheduler;
    private final WriterOptions options;
    private final BooleanSupplier mayBlock;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition spaceReleased = lock.newCondition();
    private final AtomicInteger waiterCount = new AtomicInteger();
    private final Runnable pacedDrainTask = this::drainBeforeRequests;

    // Confined to the loop.
    private boolean pacedDrainScheduled;

    // Guarded by the lock.
    private List<PendingEvent> events = new ArrayList<>();
    private long undrainedBytes;
    private long undrainedStartNanos;
    private boolean drainExpected;
    private long lastSequence = -1;

    /** A caller's sequence that found no space. A later one would make the stores take its resend for a duplicate. */
    private long refusedSequence = Long.MAX_VALUE;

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
            drainEvents(); // Fails the events that the writer has not seen, even if the loop is stopping.
        });
    }

    /**
     * Accepts an event, waiting for space if necessary, or throws without accepting it.
     *
     * @param callerSequence ignored unless the writer has caller sequences
     */
    void append(long callerSequence, PendingEvent event) {
        lock.lock();
        try {
            if (callerSequence > refusedSequence) {
                rejectAppends(new TierstreamException(
                        ErrorCode.THROTTLED,
                        "sequence=%d skipped sequence=%d, which had no space, so this writer accepts no more events; resend from sequence=%d with a new writer"
                                .formatted(callerSequence, refusedSequence, refusedSequence)));
            }
            if (!hasSpace(event.getBufferBytes())) {
                awaitSpaceForSequence(callerSequence, event.getBufferBytes());
            }
            if (rejection != null) {
                throw Failures.copyError(rejection);
            }
            long sequence = options.callerSequences() ? callerSequence : lastSequence + 1;
            event.assignSequence(sequence, lastSequence);
            lastSequence = sequence;
            refusedSequence = sequence == refusedSequence ? Long.MAX_VALUE : refusedSequence;
            acceptedBytes += event.getBufferBytes();
            if (events.isEmpty()) {
                undrainedStartNanos = writer.getNanos();
            }
            events.add(event);
            boolean wasSmall = undrainedBytes < MAX_DELAYED_BYTES;
            undrainedBytes += event.getBufferBytes();
            if (!drainExpected || (wasSmall && undrainedBytes >= MAX_DELAYED_BYTES)) {
                drainExpected = true;
                scheduler.scheduleDrain(this);
            }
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
    int drainEvents() {
        List<PendingEvent> drained;
        long startNanos;
        lock.lock();
        try {
            drained = events;
            startNanos = undrainedStartNanos;
            events = new ArrayList<>(Math.min(2 * drained.size(), MAX_INITIAL_LIST_CAPACITY));
            undrainedBytes = 0;
            if (!pacedDrainScheduled && drained.size() > 1) {
                pacedDrainScheduled = writer.tryScheduleBeforeRequests(pacedDrainTask);
            }
            drainExpected = pacedDrainScheduled;
        } finally {
            lock.unlock();
        }
        writer.appendAll(drained, startNanos);
        return drained.size();
    }

    private void drainBeforeRequests() {
        pacedDrainScheduled = false;
        drainEvents();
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

    private void awaitSpaceForSequence(long callerSequence, int eventBytes) {
        try {
            awaitSpace(eventBytes);
        } catch (TierstreamException exception) {
            if (options.callerSequences() && callerSequence > lastSequence) {
                refusedSequence = Math.min(refusedSequence, callerSequence);
            }
            throw exception;
        }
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
