package io.tierstream.client;

import io.tierstream.client.cluster.Failures;
import io.tierstream.client.writer.EncodedEvent;
import io.tierstream.client.writer.EventIntake;
import io.tierstream.client.writer.EventList;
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
 * The thread-safe, bounded entrance to a {@link StreamWriter}. Callers assign sequences and add their events under one
 * lock; the event loop takes them all at once from the {@link EventIntake}. An event occupies the buffer until it is acknowledged.
 *
 * <p>While requests are paced, the loop takes the list just before each round of requests. That needs no wake-up by a caller,
 * and the events are still in the CPU cache when they are sent.
 */
final class AppendBuffer {
    /** This many bytes may fill a request, so they do not wait for a round. */
    private static final int MAX_DELAYED_BYTES = 256 << 10;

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
    private final EventIntake intake;
    private boolean drainExpected;

    /** A caller's sequence that found no space. A later one would make the stores take its resend for a duplicate. */
    private long refusedSequence = Long.MAX_VALUE;

    private @Nullable TierstreamException rejection;

    /**
     * Creates the buffer of {@code writer}. Called on the writer's loop.
     *
     * @param mayBlock tells whether the calling thread may wait for space
     */
    AppendBuffer(StreamWriter writer, DrainScheduler scheduler, WriterOptions options, BooleanSupplier mayBlock) {
        this.writer = writer;
        this.intake = writer.getIntake();
        this.scheduler = scheduler;
        this.options = options;
        this.mayBlock = mayBlock;
        writer.setReleaseListener(this::onSpaceReleased);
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
    void append(long callerSequence, EncodedEvent event, AppendCallback callback, long context) {
        lock.lock();
        try {
            if (callerSequence > refusedSequence) {
                rejectAppends(new TierstreamException(
                        ErrorCode.THROTTLED,
                        "sequence=%d skipped sequence=%d, which had no space, so this writer accepts no more events; resend from sequence=%d with a new writer"
                                .formatted(callerSequence, refusedSequence, refusedSequence)));
            }
            if (!intake.hasSpace(event)) {
                awaitSpaceForSequence(callerSequence, event);
            }
            if (rejection != null) {
                throw Failures.copyError(rejection);
            }
            long sequence = options.callerSequences() ? callerSequence : intake.getLastSequence() + 1;
            boolean wasSmall = intake.getListBytes() < MAX_DELAYED_BYTES;
            intake.addEvent(sequence, event, callback, context);
            refusedSequence = sequence == refusedSequence ? Long.MAX_VALUE : refusedSequence;
            if (!drainExpected || (wasSmall && intake.getListBytes() >= MAX_DELAYED_BYTES)) {
                drainExpected = true;
                scheduler.scheduleDrain(this);
            }
        } finally {
            lock.unlock();
        }
    }

    /** Returns whether {@link #append} would not wait for space now. */
    boolean hasSpace(EncodedEvent event) {
        lock.lock();
        try {
            return rejection != null || intake.hasSpace(event);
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
        EventList events;
        lock.lock();
        try {
            events = intake.takeEvents();
            if (!pacedDrainScheduled && events.getEventCount() > 1) {
                pacedDrainScheduled = writer.tryScheduleBeforeRequests(pacedDrainTask);
            }
            drainExpected = pacedDrainScheduled;
        } finally {
            lock.unlock();
        }
        int eventCount = events.getEventCount();
        writer.appendAll(events);
        return eventCount;
    }

    private void drainBeforeRequests() {
        pacedDrainScheduled = false;
        drainEvents();
    }

    private void awaitSpaceForSequence(long callerSequence, EncodedEvent event) {
        try {
            awaitSpace(event);
        } catch (TierstreamException exception) {
            if (options.callerSequences() && callerSequence > intake.getLastSequence()) {
                refusedSequence = Math.min(refusedSequence, callerSequence);
            }
            throw exception;
        }
    }

    private void awaitSpace(EncodedEvent event) {
        long timeoutNanos = mayBlock.getAsBoolean() ? options.bufferTimeout().toNanos() : 0;
        long remainingNanos = timeoutNanos;
        waiterCount.incrementAndGet();
        try {
            while (rejection == null && !intake.hasSpace(event)) {
                if (remainingNanos <= 0) {
                    throw new TierstreamException(
                            ErrorCode.THROTTLED,
                            "the writer's buffer of bufferBytes=%d had no space for eventBytes=%d within %d ms; %s"
                                    .formatted(
                                            options.bufferBytes(),
                                            event.getBufferBytes(),
                                            TimeUnit.NANOSECONDS.toMillis(timeoutNanos),
                                            intake.describeLimit(event)));
                }
                remainingNanos = spaceReleased.awaitNanos(remainingNanos);
            }
        } catch (InterruptedException interrupt) {
            throw Interrupts.convertInterrupt(interrupt);
        } finally {
            waiterCount.decrementAndGet();
        }
    }

    private void onSpaceReleased() {
        VarHandle.fullFence(); // A thread that starts to wait after this read sees the released bytes.
        if (waiterCount.get() > 0 || writer.isIdle()) {
            lock.lock();
            try {
                intake.releaseIdleSlabs();
                spaceReleased.signalAll();
            } finally {
                lock.unlock();
            }
        }
    }
}
