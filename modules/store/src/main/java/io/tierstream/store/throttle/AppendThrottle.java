package io.tierstream.store.throttle;

import io.tierstream.protocol.message.SegmentMessage.QuotaShare;
import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.store.log.ContainerContext;
import java.util.Arrays;
import java.util.List;

/**
 * The backpressure on one container's appends. As the journal fills, each priority is first paced and then refused. So is a stream beyond its quota.
 * Confined to the container's loop.
 */
public final class AppendThrottle {
    /** The result of {@link #chargeBatch} when the writer may send freely. */
    public static final long NOT_PACED = -1;

    /** Paused connections can still deliver what was already read; this multiple of the limit bounds the sum. */
    private static final int MAX_UNCOMMITTED_OVERSHOOT = 4;

    private final ContainerContext context;
    private final OversizedBatchGate oversizedBatchGate;
    private final Level[] levels = new Level[Priority.values().length];
    private final StreamQuotas quotas = new StreamQuotas();
    private long requestNumber;
    private long nowNanos;

    /** The limits of one priority, as computed for the request {@code requestNumber}. */
    private static final class Level {
        final AppendPacer pacer;
        long requestNumber = -1;
        long admissibleBytes;

        Level(AppendPacer pacer) {
            this.pacer = pacer;
        }
    }

    public AppendThrottle(ContainerContext context) {
        this.context = context;
        this.oversizedBatchGate = new OversizedBatchGate(context);
        Arrays.setAll(levels, _ -> new Level(new AppendPacer(context.loop().getNanos())));
    }

    /** Starts a request, whose batches share one reading of the clock and of the journal's space. */
    public void beginRequest(long requestNanos) {
        nowNanos = requestNanos;
        requestNumber++;
    }

    /** Returns whether a batch may be appended now. If not, its writer retries it. */
    public boolean hasSpaceFor(StreamInfo stream, int batchBytes) {
        Level level = getLevel(stream.config().priority());
        long uncommittedBytes = context.writer().getUncommittedBytes();
        if (uncommittedBytes > MAX_UNCOMMITTED_OVERSHOOT * context.config().maxUncommittedBytes()
                || level.pacer.isOverLimit()
                || isOverQuota(stream)) {
            return false;
        }
        return uncommittedBytes + batchBytes <= level.admissibleBytes
                || oversizedBatchGate.admitBatch(batchBytes, level.admissibleBytes > 0);
    }

    public boolean isOverQuota(StreamInfo stream) {
        return quotas.isOverLimit(stream, nowNanos);
    }

    /** Counts an accepted batch, and returns how long its writer must wait before the next one to that segment. */
    public long chargeBatch(StreamInfo stream, int batchBytes) {
        return Math.max(
                getLevel(stream.config().priority()).pacer.chargeBatch(batchBytes),
                quotas.chargeBatch(stream, batchBytes, nowNanos));
    }

    public void setQuotaShares(List<QuotaShare> shares) {
        quotas.setShares(shares, context.loop().getNanos());
    }

    /** Returns whether any writers are paced, so that the measured load is not the offered load. */
    public boolean isPacing() {
        return Arrays.stream(levels)
                .anyMatch(level -> level.pacer.isPacing(context.loop().getNanos()));
    }

    @SuppressWarnings("EnumOrdinal") // An array, since this runs for every batch.
    private Level getLevel(Priority priority) {
        Level level = levels[priority.ordinal()];
        if (level.requestNumber != requestNumber) {
            level.requestNumber = requestNumber;
            level.admissibleBytes = context.budget().getAdmissibleBytes(priority);
            level.pacer.updateRate(nowNanos, context.budget().isPaced(priority), level.admissibleBytes);
        }
        return level;
    }
}
