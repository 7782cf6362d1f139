package io.tierstream.client.writer;

import io.tierstream.client.AppendCallback;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.Header;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link StreamWriter} that an appending thread uses: it admits events, copies them into slabs and links them in sequence
 * order, until the loop takes the list. Calls must not overlap, except that of {@link #encodeEvent}. A caller on other threads than the
 * loop therefore holds a lock.
 */
public final class EventIntake {
    private final EventLoop loop;
    private final ValuePacker packer;
    private final SlabQueue slabs;
    private final BufferCredits credits;
    private @Nullable PendingEvent head;
    private @Nullable PendingEvent tail;
    private int listEventCount;
    private long listBytes;
    private long lastSequence = -1;

    /** Events that the loop has taken, linked in sequence order. */
    public static final class EventList {
        final @Nullable PendingEvent first;
        private final int eventCount;

        private EventList(@Nullable PendingEvent first, int eventCount) {
            this.first = first;
            this.eventCount = eventCount;
        }

        public int getEventCount() {
            return eventCount;
        }
    }

    EventIntake(EventLoop loop, ValuePacker packer, SlabQueue slabs, BufferCredits credits) {
        this.loop = loop;
        this.packer = packer;
        this.slabs = slabs;
        this.credits = credits;
    }

    /** Encodes an event, or throws as {@link EventRecord#encode} does. The result is valid until the thread's next call. Thread-safe. */
    public EncodedEvent encodeEvent(
            byte @Nullable [] key, byte @Nullable [] value, long eventTimeMicros, List<Header> headers) {
        return EncodedEvent.encodeEvent(packer, key, value, eventTimeMicros, headers);
    }

    /** Returns the sequence of the last accepted event, or -1. */
    public long getLastSequence() {
        return lastSequence;
    }

    /** Returns the buffer bytes of the events that the loop has not taken. */
    public long getListBytes() {
        return listBytes;
    }

    /** Returns whether the buffer and the credit of the event's container admit it. */
    public boolean hasSpace(EncodedEvent event) {
        return credits.hasSpace(event);
    }

    /** Describes the range and the limit that leave no space for {@code event}. */
    public String describeLimit(EncodedEvent event) {
        return credits.describeLimit(event);
    }

    /** Accepts an event regardless of space, or throws {@code INVALID_ARGUMENT} unless {@code sequence} exceeds the last one. */
    public void addEvent(long sequence, EncodedEvent source, AppendCallback callback, long context) {
        checkSequence(sequence);
        PendingEvent event = slabs.storeRecord(source, credits.estimatePendingBytes());
        event.initialize(sequence, source.getLength(), source.getPlainLength(), callback, context);
        BufferCredits.Account account = credits.chargeEvent(source);
        if (account != null) {
            event.account = account;
        }
        linkEvent(event);
    }

    /** Does the same for a plain record, of which it takes ownership. */
    void addRecord(long sequence, byte[] record, AppendCallback callback, long context) {
        checkSequence(sequence);
        var event = new PendingEvent(new EventSlab(record, null));
        event.initialize(sequence, record.length, record.length, callback, context);
        credits.chargeBytes(event.getBufferBytes());
        linkEvent(event);
    }

    /** Removes the accepted events, which the caller passes to {@link StreamWriter#appendAll}. Called on the loop. */
    public EventList takeEvents() {
        var events = new EventList(head, listEventCount);
        head = null;
        tail = null;
        listEventCount = 0;
        listBytes = 0;
        credits.readPendingBytes();
        return events;
    }

    /** Frees the slabs if every accepted event has completed. Called on the loop, outside callbacks. */
    public void releaseIdleSlabs() {
        if (credits.readPendingBytes() == 0) {
            slabs.releaseSlabs();
        }
    }

    private void linkEvent(PendingEvent event) {
        if (tail == null) {
            event.startNanos = loop.getNanos();
            head = event;
        } else {
            tail.next = event;
        }
        tail = event;
        listEventCount++;
        listBytes += event.getBufferBytes();
        lastSequence = event.sequence;
    }

    private void checkSequence(long sequence) {
        if (sequence <= lastSequence) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    sequence < 0
                            ? "sequence=%d must not be negative".formatted(sequence)
                            : "sequence=%d must be greater than the previous sequence=%d"
                                    .formatted(sequence, lastSequence));
        }
    }
}
