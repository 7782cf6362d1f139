package io.tierstream.client.reader;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the memory of all readers that a node runs for its HTTP and Kafka clients. A tiered slice waits before it is
 * fetched, and again before it is decoded. So does a push from the tail that exceeds its reader's window. Smaller ones do not
 * wait: the windows shrink as readers are added, and the listeners stop readers while {@link #isOverLimit}. Thread-safe.
 */
public final class ReadMemory {
    /** Decoded events are counted when they reach their loop, so the workers must not run far ahead of it. */
    private static final int MAX_RUNNING_TASK_COUNT = 32;

    private static final long MIN_TAIL_WINDOW_BYTES = 64 << 10;

    private final SharedBudget taskBudget = new SharedBudget(MAX_RUNNING_TASK_COUNT);
    private final AtomicInteger subscriberCount = new AtomicInteger();
    private final long totalWindowBytes;
    private final SharedBudget storedBudget;
    private final SharedBudget decodedBudget;
    private final long limitBytes;
    private final MergeBudget mergeBudget;

    /** {@code targetBytes} applies to stored slices, which are in direct memory, and again to decoded events on the heap. */
    public ReadMemory(long targetBytes) {
        this.storedBudget = new SharedBudget(targetBytes);
        this.decodedBudget = new SharedBudget(targetBytes);
        this.totalWindowBytes = targetBytes / 4; // Credit that was granted to fewer readers cannot be taken back.
        this.limitBytes = 2 * targetBytes;
        this.mergeBudget =
                new MergeBudget(targetBytes / 3 * 2); // With the unreserved half, merges hold up to the target.
    }

    public Share openShare(Executor loop, Executor workers) {
        return new Share(loop, workers);
    }

    public MergeBudget getMergeBudget() {
        return mergeBudget;
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public boolean isOverLimit() {
        return decodedBudget.getUsedBytes() + mergeBudget.getUsedBytes() > limitBytes;
    }

    public int countWaitingSlices() {
        return storedBudget.countWaitingAccounts() + decodedBudget.countWaitingAccounts();
    }

    /** The memory and the workers of one {@link SegmentReader} at a time. Confined to the reader's loop. */
    public final class Share implements Executor {
        private final Executor loop;
        private final Deque<Runnable> waitingTasks = new ArrayDeque<>(1);
        private final SharedBudget.Account runningTasks;
        private final Executor workers;
        private final SharedBudget.Account stored;
        private final SharedBudget.Account decoded;
        private final List<SharedBudget.Account> pushAccounts = new ArrayList<>(0);
        private long queuedBytes;
        private boolean subscribed;

        private Share(Executor loop, Executor workers) {
            this.loop = loop;
            this.runningTasks = taskBudget.new Account(loop);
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

        /** Counts a large response that waits in a socket, or with a negative count, frees it. It may outlive the reader. */
        public void addOutputBytes(long byteCount) {
            decoded.addBytes(byteCount);
        }

        public boolean isWaiting() {
            return stored.isWaiting()
                    || decoded.isWaiting()
                    || pushAccounts.stream().anyMatch(SharedBudget.Account::isWaiting);
        }

        /** Returns whether this reader holds or awaits memory for which another one waits. */
        public boolean isDelayingOthers() {
            return stored.isDelayingOthers()
                    || decoded.isDelayingOthers()
                    || pushAccounts.stream().anyMatch(SharedBudget.Account::isDelayingOthers);
        }

        @Override
        public void execute(Runnable task) {
            waitingTasks.add(task);
            startTasks();
        }

        private void startTasks() {
            while (!waitingTasks.isEmpty() && runningTasks.tryReserve(1, this::startTasks)) {
                Runnable task = waitingTasks.remove();
                workers.execute(() -> {
                    task.run();
                    loop.execute(() -> runningTasks.addBytes(-1)); // Follows the delivery of the task's result.
                });
            }
        }

        /** Returns the limit on the reader's credit and unreleased events from the tail. */
        long computeTailWindowBytes() {
            int count = subscribed ? subscriberCount.get() : subscriberCount.incrementAndGet();
            subscribed = true;
            return Math.max(totalWindowBytes / count, MIN_TAIL_WINDOW_BYTES);
        }

        /** Returns an account for the large pushes of one container, which {@link #releaseReader} empties. */
        SharedBudget.Account openPushAccount() {
            var account = decodedBudget.new Account(loop);
            pushAccounts.add(account);
            return account;
        }

        /** Reserves {@code storedBytes}, or returns false and runs {@code retry} in a later task. */
        boolean tryStartFetch(long storedBytes, Runnable retry) {
            return stored.tryReserve(storedBytes, retry);
        }

        /** Replaces the reservation of a fetch by {@code decodedBytes}, or returns false and runs {@code retry} later. */
        boolean tryStartDecoding(long storedBytes, long decodedBytes, Runnable retry) {
            boolean reserved = decoded.tryReserve(decodedBytes, retry);
            if (reserved) {
                stored.addBytes(-storedBytes);
            }
            return reserved;
        }

        void finishDecoding(long decodedBytes) {
            decoded.addBytes(-decodedBytes);
        }

        /** Frees a closed reader's tail window, and the slices whose decoding has not started. */
        void releaseReader() {
            if (subscribed) {
                subscribed = false;
                subscriberCount.decrementAndGet();
            }
            pushAccounts.forEach(SharedBudget.Account::cancelWaiting);
            pushAccounts.forEach(account -> account.addBytes(-account.getHeldBytes()));
            pushAccounts.clear();
            stored.cancelWaiting();
            decoded.cancelWaiting();
            stored.addBytes(-stored.getHeldBytes());
        }
    }
}
