package io.tierstream.client.writer;

import io.tierstream.client.AppendCallback;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The pooled slabs of one writer, oldest first. One thread at a time copies events into the newest, and the loop returns the oldest to
 * the pool. A few events of a slow range cannot hold many slabs: beyond twice the pending bytes, those of the oldest are evicted.
 */
final class SlabQueue {
    /** With fewer pending bytes a writer takes no slab, since a process can have tens of thousands of slow writers. */
    private static final int MIN_PENDING_BYTES = 8 << 10;

    private static final int MAX_RECORD_BYTES = EventSlab.POOLED_BYTES / 4;

    /** The slabs that a writer may hold regardless of its pending bytes. */
    private static final int MIN_EVICTION_SLAB_COUNT = 8;

    private final SlabPool pool;

    /** The slabs of which the loop has received an event. Confined to the loop. */
    private final Deque<EventSlab> slabs = new ArrayDeque<>(1);

    /** Confined to the appending thread. */
    private @Nullable EventSlab openSlab;

    SlabQueue(SlabPool pool) {
        this.pool = pool;
    }

    /** Returns a pending event with a copy of the record in {@code source}. The loop must receive the events in the order of these calls. */
    @SuppressWarnings("ReferenceEquality") // Each offer of a dictionary is a new instance.
    PendingEvent storeEvent(
            EncodedEvent source, long pendingBytes, long sequence, AppendCallback callback, long context) {
        int length = source.getLength();
        EventSlab slab = openSlab;
        if (slab == null || !slab.hasSpace(length) || slab.dictionary != source.getDictionary()) {
            if (length > MAX_RECORD_BYTES || pendingBytes < MIN_PENDING_BYTES) {
                var event = new PendingEvent(new EventSlab(source.takeRecord(), source.getDictionary()));
                event.initialize(event.slab, sequence, length, source.getPlainLength(), callback, context);
                return event;
            }
            slab = pool.acquireSlab();
            slab.dictionary = source.getDictionary();
            openSlab = slab;
        }
        PendingEvent event = slab.addRecord(source.getArray(), length);
        event.initialize(slab, sequence, length, source.getPlainLength(), callback, context);
        return event;
    }

    /** Counts an event that the loop has received. */
    void retainEvent(PendingEvent event) {
        EventSlab slab = event.slab;
        if (slab.pendingCount++ == 0 && slab.isPooled() && !slab.equals(slabs.peekLast())) {
            slabs.addLast(slab);
        }
    }

    /** Frees old slabs, but not the last, which may be open. Called on the loop after events have completed. */
    void reclaimSlabs(long pendingBytes) {
        long maxSlabCount = MIN_EVICTION_SLAB_COUNT + 2 * pendingBytes / EventSlab.POOLED_BYTES;
        while (slabs.size() > 1) {
            if (slabs.getFirst().pendingCount == 0) {
                pool.releaseSlab(slabs.removeFirst());
            } else if (slabs.size() > maxSlabCount) {
                slabs.removeFirst().evictEvents();
            } else {
                return;
            }
        }
    }

    /** Frees every slab. Called on the loop while all stored events have completed, and no thread is storing one. */
    void releaseSlabs() {
        openSlab = null;
        while (!slabs.isEmpty()) {
            pool.releaseSlab(slabs.removeFirst());
        }
    }
}
