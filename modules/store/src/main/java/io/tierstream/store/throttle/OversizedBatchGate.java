package io.tierstream.store.throttle;

import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.state.Window;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Admits a batch that exceeds its container's share of the free journal space, so that a large event cannot starve.
 *
 * <p>The first attempt is refused, and reserves the batch's size at the replicas. A retry is admitted if the free space covers
 * the reservations of all logs, as a majority reported them after it had this one. Of two containers that reserve at once, at
 * least one therefore sees both reservations. Confined to the container's loop.
 */
final class OversizedBatchGate {
    /** Several times the longest retry delay of a writer. */
    private static final long RETRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private enum State {
        REQUESTED,
        CONFIRMED,
        ADMITTED
    }

    private static final class Reservation {
        final int byteCount;
        State state = State.REQUESTED;

        Reservation(int byteCount) {
            this.byteCount = byteCount;
        }
    }

    private final ContainerContext context;
    private @Nullable Reservation reservation;

    /** The first index of the newest window at the first request since the last admission, or -1. */
    private long awaitedWindowIndex = -1;

    OversizedBatchGate(ContainerContext context) {
        this.context = context;
    }

    /**
     * Returns whether the batch may be appended now. It first waits for the tiering of the windows that it finds, so that such
     * batches cannot fill the journal in an outage of the object store. Later windows do not delay it.
     *
     * @param priorityAdmissible whether the batch's priority may append at all, which a reservation itself can change
     */
    boolean admitBatch(int batchBytes, boolean priorityAdmissible) {
        Reservation current = reservation;
        if (isAwaitingTiering()) {
            return false;
        }
        if (current == null) {
            if (priorityAdmissible) {
                requestReservation(batchBytes);
            }
            return false;
        }
        if (current.state != State.CONFIRMED || batchBytes > current.byteCount) {
            return false;
        }
        if (!context.budget().areReservationsCovered()) {
            releaseReservation(current);
            return false;
        }
        current.state = State.ADMITTED;
        awaitedWindowIndex = -1;
        // The caller appends the batch first. After its commit, the replicas count it as used space.
        context.loop().execute(() -> context.writer().runAfterCommit(() -> releaseReservation(current)));
        return true;
    }

    private boolean isAwaitingTiering() {
        Deque<Window> windows = context.state().getWindows();
        if (windows.isEmpty()) {
            return false;
        }
        if (awaitedWindowIndex < 0) {
            awaitedWindowIndex = windows.getLast().getFirstIndex();
        }
        return windows.getFirst().getFirstIndex() <= awaitedWindowIndex;
    }

    private void requestReservation(int batchBytes) {
        var requested = new Reservation(batchBytes);
        reservation = requested;
        context.budget().reserveForBatch(batchBytes);
        context.log().confirmOwnership(() -> {
            requested.state = State.CONFIRMED;
            context.loop().schedule(RETRY_TIMEOUT_NANOS, () -> {
                if (requested.state == State.CONFIRMED) {
                    releaseReservation(requested);
                }
            });
        });
    }

    private void releaseReservation(Reservation released) {
        if (released.equals(reservation)) {
            reservation = null;
            context.budget().reserveForBatch(0);
        }
    }
}
