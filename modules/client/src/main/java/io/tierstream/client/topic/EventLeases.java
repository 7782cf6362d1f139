package io.tierstream.client.topic;

import io.tierstream.client.reader.EventBatch;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The credit of the events that one partition has received and not passed on. It is returned in the order of arrival, whichever events have
 * left, so it limits reading ahead and is no account of memory. Confined to its event loop.
 */
public final class EventLeases {
    private final Deque<Lease> leases = new ArrayDeque<>();
    private Runnable releaseListener = () -> {};

    /** A batch whose events have gone to several partitions. Its reader gets the credit back when all of them have returned it. */
    public static final class SharedBatch {
        private final Runnable releaseAction;
        private int leaseCount;

        public SharedBatch(EventBatch batch) {
            this.releaseAction = batch.releaseAction();
        }

        public Lease createLease(int eventCount) {
            leaseCount++;
            return new Lease(this, eventCount);
        }
    }

    /** One partition's part of a batch. */
    public static final class Lease {
        private final SharedBatch shared;
        private int eventCount;
        private boolean released;

        private Lease(SharedBatch shared, int eventCount) {
            this.shared = shared;
            this.eventCount = eventCount;
        }

        /** Only the first call has an effect. */
        public void release() {
            if (!released) {
                released = true;
                if (--shared.leaseCount == 0) {
                    shared.releaseAction.run();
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
        return !leases.isEmpty() && !leases.getLast().released;
    }

    /** Lets the readers continue, although the events stay in memory. */
    void returnCredit() {
        leases.forEach(Lease::release);
    }
}
