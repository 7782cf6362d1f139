package io.tierstream.client.writer;

import io.tierstream.client.AppendCallback;
import io.tierstream.protocol.model.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The records of consecutive events of one writer, and their {@link PendingEvent}s. A pooled slab reuses both, so an event allocates
 * nothing, and the appending thread and the loop pass through memory in order. An unpooled one holds a single event.
 */
final class EventSlab {
    static final int POOLED_BYTES = 32 << 10;

    private static final int INITIAL_EVENT_CAPACITY = 128;
    private static final PendingEvent[] NO_EVENTS = {};

    final byte[] bytes;

    /** That of all packed values in the slab. If it is null, all are plain. */
    @Nullable
    Bytes dictionary;

    /**
     * That of the first event, and of all that name no other. Storing a reference in an event makes the collector's barrier read it,
     * and the appending thread would wait for that cache miss.
     */
    @Nullable
    AppendCallback callback;

    /** The events that the loop has received and not completed. Confined to the loop. */
    int pendingCount;

    // Written only by the appending thread, until the loop has received an event of a later slab.
    private PendingEvent[] events;
    private int eventCount;
    private int usedBytes;

    /** Creates a pooled slab. */
    EventSlab() {
        this.bytes = new byte[POOLED_BYTES];
        this.events = new PendingEvent[INITIAL_EVENT_CAPACITY];
    }

    /** Creates an unpooled slab, which takes ownership of {@code record}. */
    EventSlab(byte[] record, @Nullable Bytes dictionary) {
        this.bytes = record;
        this.dictionary = dictionary;
        this.events = NO_EVENTS;
    }

    boolean isPooled() {
        return events.length > 0;
    }

    boolean hasSpace(int recordLength) {
        return usedBytes + recordLength <= POOLED_BYTES;
    }

    /** Copies the first {@code length} bytes of {@code record}, and returns an event that refers to the copy. */
    PendingEvent addRecord(byte[] record, int length) {
        if (eventCount == events.length) {
            events = Arrays.copyOf(events, 2 * eventCount);
        }
        PendingEvent event = events[eventCount];
        if (event == null) {
            event = new PendingEvent(this);
            events[eventCount] = event;
        }
        eventCount++;
        System.arraycopy(record, 0, bytes, usedBytes, length);
        event.recordIndex = usedBytes;
        usedBytes += length;
        return event;
    }

    /** Moves each pending event to an unpooled slab. This slab must not be used again. */
    void evictEvents() {
        for (int index = 0; index < eventCount; index++) {
            PendingEvent event = events[index];
            if (event.isPending()) {
                event.slab = new EventSlab(event.copyRecord(), dictionary);
                event.slab.callback = callback;
                event.recordIndex = 0;
            }
        }
    }

    /** Prepares a pooled slab without pending events for reuse. */
    void clear() {
        dictionary = null;
        callback = null;
        eventCount = 0;
        usedBytes = 0;
    }
}
