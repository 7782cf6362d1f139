package io.tierstream.store.throttle;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The bytes that one container has charged to streams' quotas, and that their writers have yet to append. Confined to its loop. */
final class QuotaCredits {
    /** Owns the bytes that writers have returned. No session can append with it. */
    static final String POOL_WRITER_ID = "";

    private static final int MAX_CREDIT_COUNT = 4096;
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

    private final Map<CreditKey, Credit> credits = new HashMap<>();
    private final Map<Long, Long> bytesByStream = new HashMap<>();

    private record CreditKey(long streamId, String writerId) {}

    final class Credit {
        private final long streamId;
        private final long creationNanos;
        private long byteCount;
        private long usedNanos;

        private Credit(long streamId, long nowNanos) {
            this.streamId = streamId;
            this.creationNanos = nowNanos;
            this.usedNanos = nowNanos;
        }

        long getId() {
            return creationNanos;
        }

        long getByteCount() {
            return byteCount;
        }

        /** Also restarts the idle timeout. */
        void addBytes(long deltaBytes, long nowNanos) {
            byteCount += deltaBytes;
            usedNanos = nowNanos;
            bytesByStream.merge(streamId, deltaBytes, Long::sum);
            bytesByStream.remove(streamId, 0L);
        }
    }

    @Nullable
    Credit findCredit(long streamId, String writerId) {
        return credits.isEmpty() ? null : credits.get(new CreditKey(streamId, writerId));
    }

    /** Returns null if a new credit would exceed {@link #MAX_CREDIT_COUNT}. */
    @Nullable
    Credit openCredit(long streamId, String writerId, long nowNanos) {
        return credits.size() < MAX_CREDIT_COUNT
                ? credits.computeIfAbsent(new CreditKey(streamId, writerId), _ -> new Credit(streamId, nowNanos))
                : findCredit(streamId, writerId);
    }

    long getTotalBytes(long streamId) {
        return bytesByStream.getOrDefault(streamId, 0L);
    }

    void removeIdleCredits(long nowNanos) {
        credits.values().removeIf(credit -> {
            boolean idle = nowNanos - credit.usedNanos > IDLE_TIMEOUT_NANOS;
            if (idle) {
                credit.addBytes(-credit.byteCount, nowNanos);
            }
            return idle;
        });
    }
}
