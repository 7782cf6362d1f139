package io.tierstream.client.reader;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;

/** A number of bytes, or of tasks, that readers on several loops reserve, in arrival order. Thread-safe. */
final class SharedBudget {
    private final long targetBytes;
    private final Map<Account, Reservation> waitingReservations = new LinkedHashMap<>();
    private long usedBytes;

    private record Reservation(Account account, long byteCount, Runnable retry) {}

    /** Reservations wait while {@code targetBytes} or more are in use, so one of any size can succeed. */
    SharedBudget(long targetBytes) {
        this.targetBytes = targetBytes;
    }

    synchronized long getUsedBytes() {
        return usedBytes;
    }

    synchronized int countWaitingAccounts() {
        return waitingReservations.size();
    }

    private synchronized void addUsedBytes(long byteCount) {
        usedBytes += byteCount;
        while (usedBytes < targetBytes && !waitingReservations.isEmpty()) {
            Reservation next = waitingReservations.values().iterator().next();
            waitingReservations.remove(next.account);
            usedBytes += next.byteCount;
            next.account.loop.execute(() -> next.account.retryReservation(next));
        }
    }

    /** The bytes of one reader. Confined to its loop. */
    final class Account {
        private final Executor loop;
        private long heldBytes;
        private boolean granted;

        Account(Executor loop) {
            this.loop = loop;
        }

        long getHeldBytes() {
            return heldBytes;
        }

        /** Reserves {@code byteCount}, or returns false and runs {@code retry} when the next call will succeed. */
        boolean tryReserve(long byteCount, Runnable retry) {
            synchronized (SharedBudget.this) {
                if (!granted && usedBytes >= targetBytes) {
                    waitingReservations.put(this, new Reservation(this, byteCount, retry));
                    return false;
                }
                granted = false;
                cancelWaiting();
                addBytes(byteCount);
                return true;
            }
        }

        /** Counts bytes without waiting, or frees them if {@code byteCount} is negative. */
        void addBytes(long byteCount) {
            heldBytes += byteCount;
            addUsedBytes(byteCount);
        }

        boolean isWaiting() {
            synchronized (SharedBudget.this) {
                return waitingReservations.containsKey(this);
            }
        }

        /** Returns whether this account holds or awaits bytes for which another one waits. */
        boolean isDelayingOthers() {
            synchronized (SharedBudget.this) {
                return isWaiting() ? waitingReservations.size() > 1 : heldBytes > 0 && !waitingReservations.isEmpty();
            }
        }

        void cancelWaiting() {
            synchronized (SharedBudget.this) {
                waitingReservations.remove(this);
            }
        }

        /** The budget counts the reservation until now, so that a later arrival cannot take its bytes. */
        private void retryReservation(Reservation reservation) {
            granted = true;
            reservation.retry.run();
            granted = false;
            addUsedBytes(-reservation.byteCount);
        }
    }
}
