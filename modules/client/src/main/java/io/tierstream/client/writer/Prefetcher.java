package io.tierstream.client.writer;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads the objects of many events into the CPU cache before they are used. With hundreds of segments, each event's record and
 * queue are cache misses. The processor overlaps them in these short loops, and cannot in the code that does the work.
 */
final class Prefetcher {
    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long loadedSum;

    void prefetchRecords(List<PendingEvent> events) {
        if (io.tierstream.protocol.runtime.Knobs.pre == 0) { return; } //KNOB
        long sum = 0;
        for (int index = 0; index < events.size(); index++) {
            sum += events.get(index).record[0];
        }
        loadedSum = sum;
    }

    /** Loads {@code count} queues and their oldest events from a ring, whose length is a power of two. */
    void prefetchQueues(@Nullable SegmentQueue[] ring, int firstIndex, int count) {
        if (io.tierstream.protocol.runtime.Knobs.pre == 0) { return; } //KNOB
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
