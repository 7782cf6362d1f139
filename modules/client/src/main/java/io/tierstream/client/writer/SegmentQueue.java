package io.tierstream.client.writer;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.event.AppendBatch;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.rpc.Backoff;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Timer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One writer's unacknowledged events for one segment, in sequence order, and its current attempt. A prefix of the events
 * is in flight. Every resend starts a new attempt at the oldest event, and results of earlier attempts are ignored.
 * Confined to its event loop.
 *
 * <pre>
 * OPEN, PROBE_SENT --refusal or pacing--> BLOCKED --delay--> PROBE_DUE --send--> PROBE_SENT --acknowledgement--> OPEN
 * BLOCKED, PROBE_DUE --SegmentReady--> OPEN
 * any --a refusal of unverified duplicates--> VERIFYING --some are verified--> OPEN
 * any --a successor is known--> SUPERSEDED (final; never sends)
 * </pre>
 */
final class SegmentQueue {
    /** The size of a batch that tests whether a segment or an owner accepts appends. It holds at least one event. */
    static final int PROBE_BYTES = AppendBatch.HEADER_BYTES + (4 << 10);

    private static final long INITIAL_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int MAX_PACED_BYTES = 256 << 10;

    /** A longer delay shows that the container's queues together send more than its rate in one round. */
    private static final int MAX_EFFICIENT_DELAY_MICROS = 50_000;

    private enum State {
        OPEN,
        BLOCKED,
        PROBE_DUE,
        PROBE_SENT,
        VERIFYING,
        SUPERSEDED
    }

    /** Events that are linked from {@code first}. */
    private record UnlinkedEvents(PendingEvent first, int eventCount, long bufferBytes) {}

    private final EventLoop loop;
    private final StreamWriter writer;
    private final SegmentInfo segment;

    /** A copy, which saves a cache miss for each batch. */
    private final long segmentId;

    private final AppendChannel channel;
    private State state = State.OPEN;
    private @Nullable PendingEvent head;
    private @Nullable PendingEvent tail;
    private @Nullable PendingEvent firstUnsent;
    private int attempt = 1;
    private int counter;
    private int connectionNumber;
    private int stamp;
    private int probeBytes = PROBE_BYTES;
    private int selectedEventCount;
    private int selectedRecordBytes;
    private @Nullable Backoff backoff;
    private @Nullable Timer retryTimer;
    private @Nullable Failure lastRefusal;
    private @Nullable DuplicateVerifier verifier;

    /** Whether a batch was refused or lost since the last acknowledgement or pacing, or the queue is superseded. */
    private boolean stalled;

    /** The time of the last progress before the latest stall, or else the creation time. */
    private long progressNanos;

    /** Whether the queue is in its channel's send order. Owned by the channel. */
    boolean scheduled;

    /** How many ancestors in succession refused as sealed, with no acknowledgement since. Set by the writer. */
    int sealedAncestorCount;

    SegmentQueue(EventLoop loop, StreamWriter writer, SegmentInfo segment, AppendChannel channel) {
        this.loop = loop;
        this.writer = writer;
        this.segment = segment;
        this.segmentId = segment.segmentId();
        this.channel = channel;
        this.progressNanos = loop.getNanos();
        channel.addQueue();
    }

    StreamWriter getWriter() {
        return writer;
    }

    SegmentInfo getSegment() {
        return segment;
    }

    int getAttempt() {
        return attempt;
    }

    /** Reads a field in each cache line that an append uses, for a {@link Prefetcher}. */
    int loadFields() {
        return attempt + (scheduled ? 1 : 0) + (tail == null ? 0 : 1) + (lastRefusal == null ? 0 : 1);
    }

    @Nullable
    PendingEvent getOldestEvent() {
        return head;
    }

    /** Returns the first event of the next batch, which must exist. */
    PendingEvent getFirstUnsentEvent() {
        return Objects.requireNonNull(firstUnsent);
    }

    /** Returns when the queue last made progress. Unless it is stalled, its turn comes nearer with any progress of its channel. */
    long getProgressNanos() {
        long channelNanos = channel.getProgressNanos();
        return stalled || channelNanos - progressNanos < 0 ? progressNanos : channelNanos;
    }

    /** Stops counting the progress of the channel, until the next acknowledgement or pacing. */
    void markStalled() {
        progressNanos = getProgressNanos();
        stalled = true;
    }

    /** Describes why the oldest event is not acknowledged. */
    String describeDelay() {
        return lastRefusal == null
                ? "containerId=%d did not answer".formatted(segment.containerId())
                : "the last refusal was %s: %s".formatted(lastRefusal.code(), lastRefusal.message());
    }

    boolean isSuperseded() {
        return state == State.SUPERSEDED;
    }

    boolean hasSendableEvents() {
        return firstUnsent != null && (state == State.OPEN || state == State.PROBE_DUE);
    }

    /** Adds an event whose sequence is greater than all in the queue. */
    void addEvent(PendingEvent event) {
        event.next = null;
        if (tail == null) {
            head = event;
        } else {
            tail.next = event;
        }
        tail = event;
        if (firstUnsent == null) {
            firstUnsent = event;
        }
        if (hasSendableEvents()) {
            channel.scheduleQueue(this, event.getRecordLength());
        }
    }

    /** Sends the unsent events without a batching delay. */
    void expediteEvents() {
        if (hasSendableEvents()) {
            channel.scheduleQueueUrgently(this);
        }
    }

    /** Removes the withdrawn events among those that {@link #selectBatch} could select with {@code maxBytes}. */
    void removeWithdrawnEvents(int maxBytes) {
        if (!writer.isWithdrawalEnabled() || !hasSendableEvents()) {
            return;
        }
        long scannedBytes = 0;
        for (PendingEvent event = firstUnsent; event != null && scannedBytes <= maxBytes; event = event.next) {
            if (event.isWithdrawn()) {
                removeEvents(
                        event,
                        PendingEvent::isWithdrawn,
                        new TierstreamException(ErrorCode.CLOSED, "the event was withdrawn by its caller"));
                return;
            }
            scannedBytes += event.getBatchBytes();
        }
    }

    private void removeEvents(PendingEvent firstRemoved, Predicate<PendingEvent> condition, TierstreamException error) {
        writer.failEvents(firstRemoved, unlinkEvents(firstRemoved, condition).bufferBytes, error);
    }

    /** Moves {@code firstRemoved}, which is unsent, and all later events that match {@code condition} to a list of their own. */
    private UnlinkedEvents unlinkEvents(PendingEvent firstRemoved, Predicate<PendingEvent> condition) {
        tail = null;
        for (PendingEvent event = head; event != null && !event.equals(firstRemoved); event = event.next) {
            tail = event;
        }
        PendingEvent lastRemoved = null;
        int eventCount = 0;
        long bufferBytes = 0;
        for (PendingEvent event = firstRemoved, next; event != null; event = next) {
            next = event.next;
            if (!condition.test(event)) {
                tail = event;
                continue;
            }
            if (tail == null) {
                head = next;
            } else {
                tail.next = next;
            }
            if (event.equals(firstUnsent)) {
                firstUnsent = next;
            }
            if (lastRemoved != null) {
                lastRemoved.next = event;
            }
            lastRemoved = event;
            event.next = null;
            bufferBytes += event.getBufferBytes();
            eventCount++;
        }
        return new UnlinkedEvents(firstRemoved, eventCount, bufferBytes);
    }

    /**
     * Selects the events of the next batch, and returns its length with plain values. The batch exceeds {@code maxBytes} only if its
     * first event does, and has one dictionary. The selection has no effect until {@link #writeBatch}.
     */
    @SuppressWarnings("ReferenceEquality") // Each offer of a dictionary is a new instance.
    int selectBatch(int maxBytes) {
        // A new owner knows no attempt, also of a queue that was idle, and would refuse every counter except 0.
        if (counter == Integer.MAX_VALUE || (counter > 0 && connectionNumber != channel.getConnectionNumber())) {
            startAttempt();
        }
        // After a pause, the attempt may have expired with the session's entry.
        if (stamp != channel.getStamp() && counter > 0 && Objects.equals(head, firstUnsent)) {
            startAttempt();
        }
        stamp = channel.getStamp();
        connectionNumber = channel.getConnectionNumber();
        int limitBytes = state == State.PROBE_DUE ? Math.min(maxBytes, probeBytes) : maxBytes;
        PendingEvent first = Objects.requireNonNull(firstUnsent);
        int plainBytes = AppendBatch.HEADER_BYTES + first.getBatchBytes();
        selectedEventCount = 1;
        selectedRecordBytes = first.getRecordLength();
        for (PendingEvent event = first.next; event != null; event = event.next) {
            if (plainBytes + event.getBatchBytes() > limitBytes || event.getDictionary() != first.getDictionary()) {
                break;
            }
            plainBytes += event.getBatchBytes();
            selectedEventCount++;
            selectedRecordBytes += event.getRecordLength();
        }
        return plainBytes;
    }

    /** Returns the length of the selected batch as it is sent. */
    int getSelectedBytes() {
        return AppendBatch.HEADER_BYTES + selectedEventCount * Long.BYTES + selectedRecordBytes;
    }

    int getSelectedEventCount() {
        return selectedEventCount;
    }

    /** Writes the selected batch. */
    void writeBatch(ByteBuf output, long nowNanos) {
        PendingEvent first = Objects.requireNonNull(firstUnsent);
        int batchIndex = output.writerIndex();
        int minStamp = stamp;
        AppendBatch.writeHeader(
                output,
                segmentId,
                writer.getHandle(),
                attempt,
                counter++,
                writer.isDeliveryTimeoutDisabled()
                        ? 0
                        : (int) TimeUnit.NANOSECONDS.toSeconds(nowNanos - first.startNanos),
                selectedEventCount,
                selectedRecordBytes);
        int sequencesIndex = output.writerIndex();
        output.writerIndex(sequencesIndex + selectedEventCount * Long.BYTES);
        for (int eventIndex = 0; eventIndex < selectedEventCount; eventIndex++) {
            PendingEvent event = Objects.requireNonNull(firstUnsent);
            output.setLong(sequencesIndex + eventIndex * Long.BYTES, event.sequence);
            event.writeRecord(output);
            event.stamp = event.inDoubt ? Math.min(event.stamp, stamp) : stamp;
            minStamp = Math.min(minStamp, event.stamp);
            firstUnsent = event.next;
        }
        AppendBatch.setStamp(output, batchIndex, minStamp);
        if (state == State.PROBE_DUE) {
            state = State.PROBE_SENT;
        }
    }

    /** Handles the acknowledgement of the current attempt's oldest batch in flight. */
    void onAcknowledged(int eventCount, int duplicateCount) {
        PendingEvent first = Objects.requireNonNull(head);
        PendingEvent last = first;
        long bufferBytes = first.getBufferBytes();
        for (int count = 1; count < eventCount; count++) {
            last = Objects.requireNonNull(last.next);
            bufferBytes += last.getBufferBytes();
        }
        head = last.next;
        last.next = null;
        if (head == null) {
            tail = null;
        }
        if (lastRefusal != null || backoff != null) {
            backoff = null;
            lastRefusal = null;
        }
        stalled = false;
        sealedAncestorCount = 0;
        if (state == State.PROBE_SENT && Objects.equals(head, firstUnsent)) {
            resume();
        }
        writer.completeEvents(first, bufferBytes, duplicateCount);
    }

    /** Handles a retryable refusal of the current attempt: waits, and then probes with one small batch. */
    void onRefused(Failure refusal) {
        markStalled();
        lastRefusal = refusal;
        probeBytes = PROBE_BYTES;
        startAttempt();
        state = State.BLOCKED;
        if (backoff == null) {
            backoff = new Backoff(loop, INITIAL_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
        }
        cancelRetry();
        retryTimer = backoff.scheduleRetry(this::startProbe);
    }

    /** Handles the refusal of {@code sequences} as passed by an earlier session: sends nothing until the first is verified. */
    void onUnverified(Failure refusal, List<Long> sequences, boolean fingerprinted) {
        markStalled();
        lastRefusal = refusal;
        startAttempt();
        cancelRetry();
        state = State.VERIFYING;
        if (verifier == null) {
            verifier = writer.createVerifier(this);
        }
        verifier.verifyEvents(sequences, fingerprinted);
    }

    /** Notes that a container has searched a further part of its history. */
    void onLookupAdvanced() {
        progressNanos = loop.getNanos();
    }

    void onLookupFailed(Failure failure) {
        lastRefusal = failure;
    }

    /** Acknowledges the verified duplicates, of which {@code first} is the oldest, and sends the other events. */
    void onDuplicatesVerified(PendingEvent first) {
        UnlinkedEvents duplicates = unlinkEvents(first, event -> event.verifiedDuplicate);
        lastRefusal = null;
        stalled = false;
        progressNanos = loop.getNanos();
        state = State.OPEN;
        expediteEvents();
        writer.completeEvents(duplicates.first, duplicates.bufferBytes, duplicates.eventCount);
    }

    /** Handles the container's request for a delay. The batches in flight remain valid, and the next one's size adapts. */
    void onPaced(int delayMicros) {
        stalled = false;
        if (delayMicros == 0) {
            probeBytes = Math.min(probeBytes + PROBE_BYTES, MAX_PACED_BYTES);
        } else if (delayMicros > MAX_EFFICIENT_DELAY_MICROS) {
            probeBytes = Math.max(probeBytes / 2, PROBE_BYTES);
        }
        state = State.BLOCKED;
        cancelRetry();
        retryTimer = loop.schedule(TimeUnit.MICROSECONDS.toNanos(delayMicros), this::startProbe);
    }

    private void startProbe() {
        state = State.PROBE_DUE;
        expediteEvents();
    }

    /** Ends a wait or a probe. */
    void resume() {
        if (state != State.SUPERSEDED && state != State.VERIFYING) {
            cancelRetry();
            state = State.OPEN;
            expediteEvents();
        }
    }

    /** Handles the loss of a connection on which the current attempt had a batch in flight. */
    void onDisconnected() {
        startAttempt();
        if (state == State.PROBE_SENT) {
            state = State.PROBE_DUE;
        }
        expediteEvents();
    }

    /** Returns whether any of the events may be stored. */
    boolean hasEventsInDoubt() {
        for (PendingEvent event = head; event != null; event = event.next) {
            if (event.inDoubt) {
                return true;
            }
        }
        return false;
    }

    /** Fails the events that may be stored with {@code refusal}. No batch of the current attempt may be in flight. */
    void dropEventsInDoubt(Failure refusal) {
        for (PendingEvent event = head; event != null; event = event.next) {
            if (event.inDoubt) {
                removeEvents(event, other -> other.inDoubt, refusal.toException());
                return;
            }
        }
    }

    /** Notes that the container has stored none of the batches in flight, since it refused the oldest. */
    void markBatchesRefused() {
        firstUnsent = head;
    }

    /** Starts a new attempt at the oldest event. The results of the batches in flight will remain unknown. */
    void startAttempt() {
        for (PendingEvent event = head; event != null && !event.equals(firstUnsent); event = event.next) {
            event.inDoubt = true;
        }
        attempt++;
        counter = 0;
        firstUnsent = head;
    }

    /** Stops sending for good, and moves all events to {@code destination}. */
    void supersede(List<PendingEvent> destination) {
        markStalled();
        startAttempt();
        for (PendingEvent event = head; event != null; event = event.next) {
            destination.add(event);
        }
        head = null;
        tail = null;
        firstUnsent = null;
        cancelRetry();
        if (state != State.SUPERSEDED) {
            state = State.SUPERSEDED;
            channel.removeQueue(this);
        }
    }

    private void cancelRetry() {
        if (retryTimer != null) {
            retryTimer.cancel();
            retryTimer = null;
        }
    }
}
