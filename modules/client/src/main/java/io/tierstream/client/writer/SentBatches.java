package io.tierstream.client.writer;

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

    /** Records a batch of the current attempt of {@code queue}. */
    void addBatch(SegmentQueue queue, int eventCount) {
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
