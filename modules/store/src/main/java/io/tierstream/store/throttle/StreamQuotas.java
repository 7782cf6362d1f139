package io.tierstream.store.throttle;

import io.tierstream.protocol.message.SegmentMessage.QuotaShare;
import io.tierstream.protocol.model.StreamInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The rate quotas of one container's streams. A stream gets its whole quota here until the controller, which sees its load
 * in all containers, assigns a share. Confined to the container's loop.
 */
final class StreamQuotas {
    /** Unused quota of this duration can be spent at once. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Writers are delayed by at most this long; beyond it, batches are refused. */
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final double MAX_BATCH_COST_SECONDS = 1e6;

    private final Map<Long, Debt> debtsByStream = new HashMap<>();

    private Map<Long, Long> sharesByStream = Map.of();

    /** The time at which the rate has covered every batch that was accepted under {@code quota}. */
    private record Debt(long quota, long coveredNanos) {}

    /** Replaces all shares, and forgets the streams that have been idle. */
    void setShares(List<QuotaShare> shares, long nowNanos) {
        sharesByStream =
                shares.stream().collect(Collectors.toMap(QuotaShare::streamId, QuotaShare::bytesPerSecond, Math::min));
        debtsByStream.values().removeIf(debt -> nowNanos - debt.coveredNanos > BURST_NANOS);
    }

    boolean isOverLimit(StreamInfo stream, long nowNanos) {
        return stream.config().quotaBytesPerSecond() > 0 && getDebtNanos(stream, nowNanos) > MAX_DELAY_NANOS;
    }

    /** Counts an accepted batch, and returns its writer's delay or {@link AppendThrottle#NOT_PACED}. */
    long chargeBatch(StreamInfo stream, int batchBytes, long nowNanos) {
        long quota = stream.config().quotaBytesPerSecond();
        if (quota == 0) {
            return AppendThrottle.NOT_PACED;
        }
        double rate = (double) Math.clamp(sharesByStream.getOrDefault(stream.streamId(), quota), 1, quota);
        long debtNanos =
                getDebtNanos(stream, nowNanos) + (long) (Math.min(batchBytes / rate, MAX_BATCH_COST_SECONDS) * 1e9);
        debtsByStream.put(stream.streamId(), new Debt(quota, nowNanos + debtNanos));
        return debtNanos <= 0 ? AppendThrottle.NOT_PACED : Math.min(debtNanos, MAX_DELAY_NANOS);
    }

    /** A changed quota starts without debt, so that raising it takes effect at once. */
    private long getDebtNanos(StreamInfo stream, long nowNanos) {
        Debt debt = debtsByStream.get(stream.streamId());
        return debt == null || debt.quota != stream.config().quotaBytesPerSecond()
                ? -BURST_NANOS
                : Math.max(debt.coveredNanos - nowNanos, -BURST_NANOS);
    }
}
