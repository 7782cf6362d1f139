package io.tierstream.store.throttle;

import io.tierstream.protocol.model.Priority;
import io.tierstream.store.log.ContainerContext;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The backpressure on one container's appends. As the journal fills, each priority is first paced and then refused.
 *
 * <p>The paced rate would use the priority's remaining space in {@link #HORIZON_NANOS}. It therefore settles at the rate at
 * which tiering frees space, and decays to zero during an outage. Confined to the container's loop.
 */
public final class AppendThrottle {
    /** Long enough to smooth the steps in which whole windows free space. */
    private static final long HORIZON_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** Writers are delayed by at most about this long; beyond it, batches are refused. */
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A burst of this duration at the paced rate causes no delay. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Paused connections can still deliver what was already read; this multiple of the limit bounds the sum. */
    private static final int MAX_UNCOMMITTED_OVERSHOOT = 4;

    private final ContainerContext context;
    private final OversizedBatchGate oversizedBatchGate;
    private final Level[] levels = new Level[Priority.values().length];
    private long requestNumber;
    private long nowNanos;

    /** The limits of one priority, as computed for the request {@code requestNumber}. */
    private static final class Level {
        long requestNumber = -1;
        long admissibleBytes;
        boolean paced;

        /** While paced, the time at which the rate has covered every accepted batch. */
        long coveredNanos;
    }

    public AppendThrottle(ContainerContext context) {
        this.context = context;
        this.oversizedBatchGate = new OversizedBatchGate(context);
        Arrays.setAll(levels, _ -> new Level());
    }

    /** Starts a request, whose batches share one reading of the clock and of the journal's space. */
    public void beginRequest(long requestNanos) {
        nowNanos = requestNanos;
        requestNumber++;
    }

    /** Returns whether a batch may be appended now. If not, its writer retries it. */
    public boolean hasSpaceFor(Priority priority, int batchBytes) {
        Level level = getLevel(priority);
        long uncommittedBytes = context.writer().getUncommittedBytes();
        if (uncommittedBytes > MAX_UNCOMMITTED_OVERSHOOT * context.config().maxUncommittedBytes()
                || (level.paced && level.coveredNanos - nowNanos > MAX_DELAY_NANOS)) {
            return false;
        }
        return uncommittedBytes + batchBytes <= level.admissibleBytes
                || oversizedBatchGate.admitBatch(batchBytes, level.admissibleBytes > 0);
    }

    /** Counts an accepted batch, and returns how long its writer must wait before the next one to that segment. */
    public long chargeBatch(Priority priority, int batchBytes) {
        Level level = getLevel(priority);
        if (!level.paced) {
            return 0;
        }
        long costNanos = batchBytes * HORIZON_NANOS / Math.max(level.admissibleBytes, batchBytes);
        level.coveredNanos += costNanos;
        return Math.clamp(level.coveredNanos - nowNanos, 0, MAX_DELAY_NANOS);
    }

    @SuppressWarnings("EnumOrdinal") // An array, since this runs for every batch.
    private Level getLevel(Priority priority) {
        Level level = levels[priority.ordinal()];
        if (level.requestNumber != requestNumber) {
            level.requestNumber = requestNumber;
            level.admissibleBytes = context.budget().getAdmissibleBytes(priority);
            if (!level.paced || nowNanos - level.coveredNanos > BURST_NANOS) {
                level.coveredNanos = nowNanos - BURST_NANOS;
            }
            level.paced = context.budget().isPaced(priority);
        }
        return level;
    }
}
