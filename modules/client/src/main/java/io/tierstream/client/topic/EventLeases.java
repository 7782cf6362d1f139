package io.tierstream.client.topic;

import io.tierstream.client.reader.EventBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongConsumer;

/**
 * The memory of the events that one partition has received and not passed on. Events own their arrays, so the leases are released in the
 * order of their arrival, whichever events have left. Confined to its event loop.
 */
public final class EventLeases {
    private final Deque<Lease> leases = new ArrayDeque<>();
    private Runnable releaseListener = () -> {};

    /** A batch whose events have gone to several partitions. Its reader gets the credit back when all of them have returned it. */
    public static final class SharedBatch {
        private final EventBatch batch;
        private final LongConsumer memoryListener;
        private int creditCount;
        private int leaseCount;

        public SharedBatch(EventBatch batch, LongConsumer memoryListener) {
            this.batch = batch;
            this.memoryListener = memoryListener;
            memoryListener.accept(batch.byteCount());
        }

        public Lease createLease(int eventCount) {
            creditCount++;
            leaseCount++;
            return new Lease(this, eventCount);
        }
    }

    /** One partition's part of a batch. */
    public static final class Lease {
        private final SharedBatch shared;
        private int eventCount;
        private boolean creditReturned;

        private Lease(SharedBatch shared, int eventCount) {
            this.shared = shared;
            this.eventCount = eventCount;
        }

        public void release() {
            if (--shared.leaseCount == 0) {
                shared.memoryListener.accept(-shared.batch.byteCount());
            }
            returnCredit();
        }

        private void returnCredit() {
            if (!creditReturned) {
                creditReturned = true;
                if (--shared.creditCount == 0) {
                    shared.batch.releaseAction().run();
                }
            }
        }
    }

    public void addLease(Lease lease) {
        leases.add(lease);
    }

    /** {@code listener} runs at each call of {@link #releaseEvents}. */
    void setReleaseListener(Runnable listener) {
        releaseListener = listener;
    }

    public void releaseEvents(long eventCount) {
        releaseListener.run();
        for (long remainingCount = eventCount; remainingCount > 0 && !leases.isEmpty(); ) {
            Lease first = leases.element();
            int releasedCount = (int) Math.min(remainingCount, first.eventCount);
            remainingCount -= releasedCount;
            first.eventCount -= releasedCount;
            if (first.eventCount == 0) {
                leases.remove().release();
            }
        }
    }

    public void releaseAll() {
        releaseEvents(Long.MAX_VALUE);
    }

    boolean holdsCredit() {
        return !leases.isEmpty() && !leases.getLast().creditReturned;
    }

    /** Lets the readers continue, although the events stay in memory. */
    void returnCredit() {
        leases.forEach(Lease::returnCredit);
    }
}
