package io.tierstream.client.writer;

import io.tierstream.client.AppendCallback;
import io.tierstream.client.cluster.SegmentMap;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.Header;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRouter;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link StreamWriter} that an appending thread uses: it admits events, routes them, copies them into slabs and lists them in
 * sequence order, until the loop takes the list. Calls must not overlap, except that of {@link #encodeEvent}. A caller on other threads than the
 * loop therefore holds a lock.
 */
public final class EventIntake {
    private final EventLoop loop;
    private final ValuePacker packer;
    private final SlabQueue slabs;
    private final BufferCredits credits;
    private final KeyRouter keyRouter;
    private final Supplier<SegmentMap> segments;
    private EventList list = new EventList();
    private long lastSequence = -1;

    /** Confined to the loop. */
    private @Nullable EventList spareList;

    /** {@code segments} returns the writer's current map on any thread. */
    EventIntake(
            EventLoop loop,
            ValuePacker packer,
            SlabQueue slabs,
            BufferCredits credits,
            KeyRouter keyRouter,
            Supplier<SegmentMap> segments) {
        this.loop = loop;
        this.packer = packer;
        this.slabs = slabs;
        this.credits = credits;
        this.keyRouter = keyRouter;
        this.segments = segments;
    }

    /** Encodes an event, or throws as {@link EventRecord#encode} does. The result is valid until the thread's next call. Thread-safe. */
    public EncodedEvent encodeEvent(
            byte @Nullable [] key, byte @Nullable [] value, long eventTimeMicros, List<Header> headers) {
        EncodedEvent event = EncodedEvent.encodeEvent(packer, key, value, eventTimeMicros, headers);
        event.routeEvent(segments.get(), keyRouter);
        return event;
    }

    /** Returns the sequence of the last accepted event, or -1. */
    public long getLastSequence() {
        return lastSequence;
    }

    /** Returns the length of the records that the loop has not taken. */
    public long getListBytes() {
        return list.getRecordBytes();
    }

    /** Returns whether the buffer and the credit of the event's container admit it. */
    public boolean hasSpace(EncodedEvent event) {
        event.routeEvent(segments.get(), keyRouter); // A split may have moved the key of an event that waits.
        return credits.hasSpace(event);
    }

    /** Describes the range and the limit that leave no space for {@code event}. */
    public String describeLimit(EncodedEvent event) {
        return credits.describeLimit(event);
    }

    /** Accepts an event regardless of space, or throws {@code INVALID_ARGUMENT} unless {@code sequence} exceeds the last one. */
    public void addEvent(long sequence, EncodedEvent source, AppendCallback callback, long context) {
        checkSequence(sequence);
        PendingEvent event = slabs.storeEvent(source, credits.estimatePendingBytes(), sequence, callback, context);
        BufferCredits.Account account = credits.chargeEvent(source);
        if (account != null) {
            event.account = account;
        }
        listEvent(event, source.getSegments(), source.getIntervalIndex());
    }

    /** Does the same for a plain record, of which it takes ownership. */
    void addRecord(long sequence, byte[] record, AppendCallback callback, long context) {
        checkSequence(sequence);
        var event = new PendingEvent(new EventSlab(record, null));
        event.initialize(event.slab, sequence, record.length, record.length, callback, context);
        credits.chargeBytes(event.getBufferBytes());
        listEvent(event, null, 0);
    }

    /** Removes the accepted events, which the caller passes to {@link StreamWriter#appendAll}. Called on the loop. */
    public EventList takeEvents() {
        EventList events = list;
        list = spareList == null ? new EventList() : spareList;
        spareList = null;
        credits.readPendingBytes();
        return events;
    }

    /** Takes back a list from {@link #takeEvents}. Called on the loop, and needs no lock. */
    void recycleList(EventList events) {
        if (events.clear()) {
            spareList = events;
        }
    }

    /** Frees the slabs if every accepted event has completed. Called on the loop, outside callbacks. */
    public void releaseIdleSlabs() {
        if (credits.readPendingBytes() == 0) {
            slabs.releaseSlabs();
        }
    }

    private void listEvent(PendingEvent event, @Nullable SegmentMap eventSegments, int intervalIndex) {
        if (list.getEventCount() == 0) {
            list.startNanos = loop.getNanos();
        }
        list.addEvent(event, eventSegments, intervalIndex);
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
