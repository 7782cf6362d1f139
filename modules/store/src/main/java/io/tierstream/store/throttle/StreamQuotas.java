package io.tierstream.store.throttle;

import io.tierstream.protocol.event.AppendBatch;
import io.tierstream.protocol.message.SegmentMessage.CreditChange;
import io.tierstream.protocol.message.SegmentMessage.QuotaReserved;
import io.tierstream.protocol.message.SegmentMessage.QuotaShare;
import io.tierstream.protocol.message.SegmentMessage.ReserveQuota;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.store.throttle.QuotaCredits.Credit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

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

    /** One reservation adds about as much as a paced batch: the bytes of {@link #BURST_NANOS}, within these limits. */
    private static final int MIN_RESERVATION_BYTES = 4 << 10;

    private static final int MAX_RESERVATION_BYTES = 16 << 20;

    private static final long RESERVATION_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A stream's credits, which can be spent at once, are limited to this plus the quota of {@link #MAX_CREDIT_SECONDS}. */
    private static final long BASE_CREDIT_BYTES = 32 << 20;

    private static final double MAX_CREDIT_SECONDS = 60;

    private final Map<Long, Debt> debtsByStream = new HashMap<>();
    private final QuotaCredits credits = new QuotaCredits();
    private final Map<Long, Long> creditChangesByStream = new HashMap<>();

    private Map<Long, Long> sharesByStream = Map.of();

    /** The time at which the rate has covered every batch that was accepted under {@code quota}. */
    private record Debt(long quota, long coveredNanos) {}

    /** Replaces all shares, and forgets the streams that have been idle. */
    void setShares(List<QuotaShare> shares, long nowNanos) {
        sharesByStream =
                shares.stream().collect(Collectors.toMap(QuotaShare::streamId, QuotaShare::bytesPerSecond, Math::min));
        debtsByStream.values().removeIf(debt -> nowNanos - debt.coveredNanos > BURST_NANOS);
        credits.removeIdleCredits(nowNanos);
    }

    /** Returns the changes since the previous call. */
    List<CreditChange> takeCreditChanges() {
        List<CreditChange> changes = creditChangesByStream.entrySet().stream()
                .map(entry -> new CreditChange(entry.getKey(), entry.getValue()))
                .toList();
        creditChangesByStream.clear();
        return changes;
    }

    /** Returns null if the stream has no quota, or its credits are at a limit. */
    @Nullable
    QuotaReserved reserveQuota(StreamInfo stream, ReserveQuota request, long nowNanos) {
        long quota = stream.config().quotaBytesPerSecond();
        if (quota == 0) {
            return null;
        }
        Credit pool = credits.openCredit(stream.streamId(), QuotaCredits.POOL_WRITER_ID, nowNanos);
        Credit credit = credits.openCredit(stream.streamId(), request.session().writerId(), nowNanos);
        if (pool == null || credit == null) {
            return null;
        }
        long movedBytes = Math.clamp(
                request.byteCount(), -credit.getByteCount(), request.takesReturnedBytes() ? pool.getByteCount() : 0);
        pool.addBytes(-movedBytes, nowNanos);
        credit.addBytes(movedBytes, nowNanos);
        if (request.byteCount() <= movedBytes) {
            return createResult(credit, Math.max(movedBytes, 0), 0);
        }
        if (credits.getTotalBytes(stream.streamId()) - BASE_CREDIT_BYTES
                >= (long) (MAX_CREDIT_SECONDS * (double) quota)) {
            return null;
        }
        if (isOverLimit(stream, nowNanos)) {
            return createResult(credit, movedBytes, RESERVATION_RETRY_NANOS);
        }
        int maxBytes = Math.clamp(
                (long) (getRate(stream) * (double) BURST_NANOS / 1e9), MIN_RESERVATION_BYTES, MAX_RESERVATION_BYTES);
        int chargedBytes = (int) Math.min(request.byteCount() - movedBytes, maxBytes);
        changeCredit(stream, credit, chargedBytes, nowNanos);
        return createResult(
                credit, movedBytes + chargedBytes, Math.max(chargeBatch(stream, chargedBytes, nowNanos), 0));
    }

    /** Returns the writer's credit if it covers a batch without its header. */
    @Nullable
    Credit findCoveringCredit(StreamInfo stream, @Nullable String writerId, int batchBytes) {
        Credit credit = writerId == null || stream.config().quotaBytesPerSecond() == 0
                ? null
                : credits.findCredit(stream.streamId(), writerId);
        return credit != null && credit.getByteCount() >= batchBytes - AppendBatch.HEADER_BYTES ? credit : null;
    }

    /** Counts an accepted batch against {@code credit}. Its header delays only later reservations. */
    void spendCredit(StreamInfo stream, Credit credit, int batchBytes, long nowNanos) {
        changeCredit(stream, credit, AppendBatch.HEADER_BYTES - batchBytes, nowNanos);
        chargeBatch(stream, AppendBatch.HEADER_BYTES, nowNanos);
    }

    private void changeCredit(StreamInfo stream, Credit credit, int deltaBytes, long nowNanos) {
        credit.addBytes(deltaBytes, nowNanos);
        creditChangesByStream.merge(stream.streamId(), (long) deltaBytes, Long::sum);
    }

    private static QuotaReserved createResult(Credit credit, long addedBytes, long delayNanos) {
        return new QuotaReserved(credit.getId(), addedBytes, (int) TimeUnit.NANOSECONDS.toMicros(delayNanos));
    }

    private double getRate(StreamInfo stream) {
        long quota = stream.config().quotaBytesPerSecond();
        return (double) Math.clamp(sharesByStream.getOrDefault(stream.streamId(), quota), 1, quota);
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
        double rate = getRate(stream);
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
