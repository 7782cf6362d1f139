package io.tierstream.client.writer;

import java.util.ArrayDeque;
import java.util.Deque;

/** The unused slabs of the writers of one event loop. The most recently used one is taken first. Thread-safe. */
final class SlabPool {
    /** About 6 MB with their events. The rest of a backlog is left to the collector. */
    private static final int MAX_SLAB_COUNT = 128;

    private final Deque<EventSlab> slabs = new ArrayDeque<>();

    EventSlab acquireSlab() {
        EventSlab slab;
        synchronized (this) {
            slab = slabs.pollLast();
        }
        return slab == null ? new EventSlab() : slab;
    }

    synchronized void releaseSlab(EventSlab slab) {
        if (slabs.size() < MAX_SLAB_COUNT) {
            slab.clear();
            slabs.addLast(slab);
        }
    }
}
