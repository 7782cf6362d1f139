package io.tierstream.client.reader;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory of events that wait in merges for those of other segments. A merge of history needs a slice of each of its segments before it
 * can pass any event on, so merges that each held a part of that would all stall. They take turns instead, with reservations that are
 * granted in arrival order. A merge of the tail holds little, and needs none. These bytes never delay the decoding of a slice, for which
 * their merge may be waiting. Thread-safe.
 */
public final class MergeBudget {
    private final long budgetBytes;
    private final Map<Account, Runnable> waitingAccounts = new LinkedHashMap<>();
    private final AtomicLong unreservedBytes = new AtomicLong();
    private final AtomicLong usedBytes = new AtomicLong();
    private long reservedBytes;

    /** The merges without a reservation hold at most half of {@code budgetBytes} more. */
    public MergeBudget(long budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    public long getBudgetBytes() {
        return budgetBytes;
    }

    long getUsedBytes() {
        return usedBytes.get();
    }

    private synchronized void grantReservations() {
        for (Iterator<Map.Entry<Account, Runnable>> entries =
                        waitingAccounts.entrySet().iterator();
                entries.hasNext(); ) {
            Map.Entry<Account, Runnable> next = entries.next();
            Account account = next.getKey();
            if (reservedBytes + account.requestedBytes > budgetBytes) {
                return;
            }
            reservedBytes += account.requestedBytes;
            account.grantedBytes = account.requestedBytes;
            account.loop.execute(next.getValue());
            entries.remove();
        }
    }

    /** The bytes of one merge. Confined to its loop. */
    public final class Account {
        private final Executor loop;
        private long requestedBytes;
        private volatile long grantedBytes;
        private long heldBytes;

        /** The part of {@code heldBytes} that has no reservation. */
        private long countedBytes;

        public Account(Executor loop) {
            this.loop = loop;
        }

        public long getGrantedBytes() {
            return grantedBytes;
        }

        public boolean mayHold(long byteCount) {
            if (grantedBytes > 0) {
                return byteCount <= grantedBytes;
            }
            long totalBytes = unreservedBytes.get() - countedBytes + byteCount;
            return byteCount
                    <= (totalBytes > budgetBytes / 2
                            ? 0
                            : totalBytes > budgetBytes / 4 ? budgetBytes / 512 : budgetBytes / 16);
        }

        public void recordUsage(long byteCount) {
            long newCountedBytes = grantedBytes > 0 ? 0 : byteCount;
            if (byteCount != heldBytes || newCountedBytes != countedBytes) {
                usedBytes.addAndGet(byteCount - heldBytes);
                unreservedBytes.addAndGet(newCountedBytes - countedBytes);
                heldBytes = byteCount;
                countedBytes = newCountedBytes;
            }
        }

        /** Raises the reservation to {@code byteCount}, unless that would wait or overtake another merge. */
        public boolean tryReserve(long byteCount) {
            synchronized (MergeBudget.this) {
                if (!waitingAccounts.isEmpty() || reservedBytes + byteCount - grantedBytes > budgetBytes) {
                    return false;
                }
                reservedBytes += byteCount - grantedBytes;
                grantedBytes = byteCount;
                return true;
            }
        }

        /** Gives up the reservation, and runs {@code task} when it has one of {@code byteCount} again. */
        public void awaitReservation(long byteCount, Runnable task) {
            synchronized (MergeBudget.this) {
                release();
                requestedBytes = byteCount;
                waitingAccounts.put(this, task);
                grantReservations();
            }
        }

        public boolean isDelayingOthers() {
            synchronized (MergeBudget.this) {
                return !waitingAccounts.isEmpty();
            }
        }

        /** Ends the reservation, or the wait for it. */
        public void release() {
            recordUsage(0);
            synchronized (MergeBudget.this) {
                waitingAccounts.remove(this);
                reservedBytes -= grantedBytes;
                grantedBytes = 0;
                grantReservations();
            }
        }
    }
}
