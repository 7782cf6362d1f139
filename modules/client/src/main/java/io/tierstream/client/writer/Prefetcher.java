package io.tierstream.client.writer;

import org.jspecify.annotations.Nullable;

/**
 * Loads the queues of many events into the CPU cache before they are used. With hundreds of segments, each event's queue is a cache
 * miss. The processor overlaps them in this short loop, and cannot in the code that does the work.
 */
final class Prefetcher {
    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long loadedSum;

    /** Loads {@code count} queues and their oldest events from a ring, whose length is a power of two. */
    void prefetchQueues(@Nullable SegmentQueue[] ring, int firstIndex, int count) {
        long sum = 0;
        for (int index = firstIndex; index < firstIndex + count; index++) {
            SegmentQueue queue = ring[index & (ring.length - 1)];
            if (queue != null) {
                PendingEvent event = queue.getOldestEvent();
                sum += queue.getAttempt() + (event == null ? 0 : event.sequence);
            }
        }
        loadedSum = sum;
    }
}
