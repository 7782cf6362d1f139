package io.tierstream.client.reader;

import java.util.concurrent.Executor;

/**
 * Bounds the memory of all readers that a node runs for its HTTP and Kafka clients. A tiered slice waits before it is
 * fetched, and again before it is decoded. Events from the tail cannot wait, so the listeners stop readers while {@link
 * #isOverLimit}. Thread-safe.
 */
public final class ReadMemory {
    private final SharedBudget storedBudget;
    private final SharedBudget decodedBudget;
    private final long limitBytes;

    /** {@code targetBytes} applies to stored slices, which are in direct memory, and again to decoded events on the heap. */
    public ReadMemory(long targetBytes) {
        this.storedBudget = new SharedBudget(targetBytes);
        this.decodedBudget = new SharedBudget(targetBytes);
        this.limitBytes = 2 * targetBytes;
    }

    public Share openShare(Executor loop, Executor workers) {
        return new Share(loop, workers);
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public boolean isOverLimit() {
        return decodedBudget.getUsedBytes() > limitBytes;
    }

    public int countWaitingSlices() {
        return storedBudget.countWaitingAccounts() + decodedBudget.countWaitingAccounts();
    }

    /** The memory and the workers of one {@link SegmentReader} at a time. Confined to the reader's loop. */
    public final class Share implements SliceExecutor {
        private final Executor workers;
        private final SharedBudget.Account stored;
        private final SharedBudget.Account decoded;
        private long queuedBytes;

        private Share(Executor loop, Executor workers) {
            this.workers = workers;
            this.stored = storedBudget.new Account(loop);
            this.decoded = decodedBudget.new Account(loop);
        }

        public long getQueuedBytes() {
            return queuedBytes;
        }

        /** Counts events that the reader has delivered, or with a negative count, ones that were sent or discarded. */
        public void addQueuedBytes(long byteCount) {
            queuedBytes += byteCount;
            decoded.addBytes(byteCount);
        }

        public boolean isWaiting() {
            return stored.isWaiting() || decoded.isWaiting();
        }

        /** Returns whether this reader holds or awaits memory for which another one waits. */
        public boolean isDelayingOthers() {
            return stored.isDelayingOthers() || decoded.isDelayingOthers();
        }

        @Override
        public void execute(Runnable task) {
            workers.execute(task);
        }

        @Override
        public boolean tryStartFetch(long storedBytes, Runnable retry) {
            return stored.tryReserve(storedBytes, retry);
        }

        @Override
        public boolean tryStartDecoding(long storedBytes, long decodedBytes, Runnable retry) {
            boolean reserved = decoded.tryReserve(decodedBytes, retry);
            if (reserved) {
                stored.addBytes(-storedBytes);
            }
            return reserved;
        }

        @Override
        public void finishDecoding(long decodedBytes) {
            decoded.addBytes(-decodedBytes);
        }

        @Override
        public void cancelSlices() {
            stored.cancelWaiting();
            decoded.cancelWaiting();
            stored.addBytes(-stored.getHeldBytes());
        }
    }
}
