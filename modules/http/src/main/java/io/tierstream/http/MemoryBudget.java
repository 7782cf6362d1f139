package io.tierstream.http;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.TierstreamException;
import org.jspecify.annotations.Nullable;

/** Counts the heap that the requests of one loop hold. They pause above the target, and are refused above twice that. */
final class MemoryBudget {
    private final String purpose;
    private final long targetBytes;
    private long usedBytes;

    MemoryBudget(String purpose, long targetBytes) {
        this.purpose = purpose;
        this.targetBytes = Math.max(targetBytes, 4L * Limits.MAX_EVENT_BYTES);
    }

    void addBytes(long byteCount) {
        usedBytes += byteCount;
    }

    long getLimitBytes() {
        return 2 * targetBytes;
    }

    boolean isAboveTarget() {
        return usedBytes > targetBytes;
    }

    /** Throws {@code THROTTLED} above the limit. */
    void checkLimit() {
        TierstreamException failure = findLimitFailure();
        if (failure != null) {
            throw failure;
        }
    }

    /** Returns {@code THROTTLED} above the limit, and otherwise null. */
    @Nullable
    TierstreamException findLimitFailure() {
        if (usedBytes > getLimitBytes()) {
            return new TierstreamException(
                    ErrorCode.THROTTLED,
                    "%s take %d bytes on this thread; the limit is %d".formatted(purpose, usedBytes, getLimitBytes()));
        }
        return null;
    }
}
