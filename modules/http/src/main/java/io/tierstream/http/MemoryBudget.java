package io.tierstream.http;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.TierstreamException;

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

    boolean isAboveTarget() {
        return usedBytes > targetBytes;
    }

    /** Throws {@code THROTTLED} above the limit. */
    void checkLimit() {
        if (usedBytes > 2 * targetBytes) {
            throw new TierstreamException(
                    ErrorCode.THROTTLED,
                    "%s take %d bytes on this thread; the limit is %d".formatted(purpose, usedBytes, 2 * targetBytes));
        }
    }
}
