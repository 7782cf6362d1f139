package io.tierstream.client.writer;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The batches of one connection that have no result yet, addressed by batch number. A ring of parallel arrays, because with
 * many segments a batch is often a single event.
 */
final class SentBatches {
    private static final int INITIAL_CAPACITY = 4;

    private @Nullable SegmentQueue[] queues = new SegmentQueue[INITIAL_CAPACITY];
    private int[] attempts = new int[INITIAL_CAPACITY];
    private int[] eventCounts = new int[INITIAL_CAPACITY];
    private long firstNumber;
    private long endNumber;

    /** The events of the batches, only for prefetching. One of an abandoned attempt may have been reused. */
    private @Nullable PendingEvent[] events = new PendingEvent[INITIAL_CAPACITY];

    private long firstEventNumber;
    private long endEventNumber;

    long getFirstNumber() {
        return firstNumber;
    }

    /** Returns the number of the next batch to be sent. */
    long getEndNumber() {
        return endNumber;
    }

    boolean contains(long batchNumber) {
        return batchNumber >= firstNumber && batchNumber < endNumber;
    }

    boolean isEmpty() {
        return firstNumber == endNumber;
    }

    /** Records the selected batch of {@code queue}. */
    void addBatch(SegmentQueue queue) {
        int eventCount = queue.getSelectedEventCount();
        PendingEvent event = queue.getFirstUnsentEvent();
        for (int count = 0; count < eventCount; count++) {
            addEvent(Objects.requireNonNull(event));
            event = event.next;
        }
        if (endNumber - firstNumber == queues.length) {
            doubleCapacity();
        }
        int index = getIndex(endNumber++);
        queues[index] = queue;
        attempts[index] = queue.getAttempt();
        eventCounts[index] = eventCount;
    }

    /** Returns the queue of a batch, or null if that queue has since abandoned the batch's attempt. */
    @Nullable
    SegmentQueue findCurrentQueue(long batchNumber) {
        int index = getIndex(batchNumber);
        SegmentQueue queue = queues[index];
        return queue != null && queue.getAttempt() == attempts[index] ? queue : null;
    }

    /** Prefetches the queues of the batches below {@code batchCount}. */
    void prefetchQueues(Prefetcher prefetcher, long batchCount) {
        prefetcher.prefetchQueues(queues, firstNumber, (int) (batchCount - firstNumber));
    }

    /** Prefetches the records of the last {@code eventCount} events. */
    void prefetchLastRecords(Prefetcher prefetcher, int eventCount) {
        prefetcher.prefetchRecords(events, endEventNumber - eventCount, eventCount);
    }

    /** Prefetches the oldest {@code eventCount} events, and forgets them. */
    void removeEvents(Prefetcher prefetcher, int eventCount) {
        prefetcher.prefetchEvents(events, firstEventNumber, eventCount);
        for (int count = 0; count < eventCount; count++) {
            events[(int) firstEventNumber++ & (events.length - 1)] = null;
        }
    }

    private void addEvent(PendingEvent event) {
        if (endEventNumber - firstEventNumber == events.length) {
            @Nullable PendingEvent[] newEvents = new PendingEvent[2 * events.length];
            for (long number = firstEventNumber; number < endEventNumber; number++) {
                newEvents[(int) number & (newEvents.length - 1)] = events[(int) number & (events.length - 1)];
            }
            events = newEvents;
        }
        events[(int) endEventNumber++ & (events.length - 1)] = event;
    }

    /** Removes the oldest batch, and returns its event count. */
    int removeFirst() {
        int index = getIndex(firstNumber++);
        queues[index] = null;
        return eventCounts[index];
    }

    private int getIndex(long batchNumber) {
        return (int) batchNumber & (queues.length - 1);
    }

    private void doubleCapacity() {
        int capacity = 2 * queues.length;
        @Nullable SegmentQueue[] newQueues = new SegmentQueue[capacity];
        int[] newAttempts = new int[capacity];
        int[] newEventCounts = new int[capacity];
        for (long batchNumber = firstNumber; batchNumber < endNumber; batchNumber++) {
            int index = getIndex(batchNumber);
            int newIndex = (int) batchNumber & (capacity - 1);
            newQueues[newIndex] = queues[index];
            newAttempts[newIndex] = attempts[index];
            newEventCounts[newIndex] = eventCounts[index];
        }
        queues = newQueues;
        attempts = newAttempts;
        eventCounts = newEventCounts;
    }
}
