package io.tierstream.client.topic;

import io.tierstream.client.reader.MergeBudget;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.Timer;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Decides how much memory one {@link PartitionMerger} may hold, and when it yields its {@link MergeBudget} to others. Confined to its event loop. */
final class MergeTurn {
    /** From the first event that a turn passes on. Each turn decodes its first slices again. */
    private static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Ends a turn that waits for an unavailable segment. */
    private static final long LOAD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final EventLoop loop;
    private final long budgetBytes;
    private final MergeBudget.Account account;
    private final Runnable changeListener;
    private @Nullable Timer timer;
    private long demandBytes;
    private long peakBytes;
    private long usedBytes;
    private long endNanos;
    private boolean progressed;
    private boolean waiting;

    /** {@code changeListener} runs when a turn has begun or ended, and then calls {@link #computeLimitBytes}. */
    MergeTurn(EventLoop loop, MergeBudget budget, Runnable changeListener) {
        this.loop = loop;
        this.budgetBytes = budget.getBudgetBytes();
        this.account = budget.new Account(loop);
        this.changeListener = changeListener;
    }

    /**
     * Returns 0 while the merge must wait, and otherwise the most that it may hold.
     *
     * @param estimator returns what the merge needs, if that is more than it has
     */
    long computeLimitBytes(long byteCount, LongSupplier estimator) {
        usedBytes = byteCount;
        peakBytes = Math.max(peakBytes, byteCount);
        if (!waiting && !account.mayHold(byteCount) && account.getGrantedBytes() < budgetBytes) {
            demandBytes =
                    Math.min(Math.max(Math.max(demandBytes, byteCount * 3 / 2), estimator.getAsLong()), budgetBytes);
            if (!account.tryReserve(demandBytes)) {
                awaitTurn();
            } else if (timer == null) {
                startTurn();
            }
        }
        return waiting ? 0 : budgetBytes;
    }

    /** Records what the merge holds after it has applied its limit. */
    void recordUsage(long byteCount) {
        account.recordUsage(byteCount);
    }

    /** Returns how much the merge may read ahead, beyond the slices that it needs. */
    long getReadAheadBytes() {
        return Math.max(account.getGrantedBytes() / 6, budgetBytes / 24);
    }

    void recordProgress() {
        if (!progressed) {
            progressed = true;
            endNanos = loop.getNanos() + TURN_NANOS;
        }
    }

    void close() {
        waiting = false;
        stopTimer();
        account.release();
    }

    private void awaitTurn() {
        stopTimer();
        waiting = true;
        account.awaitReservation(demandBytes, () -> {
            if (waiting && account.getGrantedBytes() > 0) {
                waiting = false;
                startTurn();
                changeListener.run();
            }
        });
    }

    private void startTurn() {
        progressed = false;
        endNanos = loop.getNanos() + LOAD_TIMEOUT_NANOS;
        timer = loop.schedule(CHECK_INTERVAL_NANOS, this::checkTurn);
    }

    private void checkTurn() {
        timer = null;
        boolean over = loop.getNanos() - endNanos >= 0;
        if (over && peakBytes < budgetBytes / 32) { // The merge has reached the tail.
            demandBytes = 0;
            account.release();
        } else if (over && account.isDelayingOthers()) {
            awaitTurn();
            changeListener.run();
        } else {
            timer = loop.schedule(CHECK_INTERVAL_NANOS, this::checkTurn);
        }
        peakBytes = usedBytes;
    }

    private void stopTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
