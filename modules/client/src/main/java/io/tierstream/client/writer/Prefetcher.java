package io.tierstream.client.writer;

import org.jspecify.annotations.Nullable;

/**
 * Loads many events and queues into the CPU cache before they are used. Each is a cache miss, since another core has written it or a
 * round has passed. The processor overlaps the misses in these short loops, and cannot in the code that does the work.
 */
final class Prefetcher {
    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long loadedSum;

    /** Loads the events of {@code list}, and their queues. */
    void prefetchList(EventList list, @Nullable SegmentQueue[] queuesByInterval) {
        long sum = 0;
        for (int index = 0; index < list.getEventCount(); index++) {
            SegmentQueue queue = queuesByInterval[list.intervalIndexes[index]];
            sum += list.events[index].loadFields() + (queue == null ? 0 : queue.loadFields());
        }
        loadedSum = sum;
    }

    /** Loads {@code count} queues from a ring, whose length is a power of two. */
    void prefetchQueues(@Nullable SegmentQueue[] ring, long firstNumber, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            SegmentQueue queue = ring[(int) (firstNumber + index) & (ring.length - 1)];
            sum += queue == null ? 0 : queue.loadFields();
        }
        loadedSum = sum;
    }

    /** Does the same for a ring of events. */
    void prefetchEvents(@Nullable PendingEvent[] ring, long firstNumber, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            PendingEvent event = ring[(int) (firstNumber + index) & (ring.length - 1)];
            sum += event == null ? 0 : event.loadFields();
        }
        loadedSum = sum;
    }

    /** Does the same for the records of pending events. */
    void prefetchRecords(@Nullable PendingEvent[] ring, long firstNumber, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            PendingEvent event = ring[(int) (firstNumber + index) & (ring.length - 1)];
            sum += event == null ? 0 : event.loadRecord();
        }
        loadedSum = sum;
    }
}
