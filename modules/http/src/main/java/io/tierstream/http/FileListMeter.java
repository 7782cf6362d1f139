package io.tierstream.http;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Charges the URLs that one request collects to a budget. Confined to its loop. */
final class FileListMeter {
    /** The string, and the buffers of the JSON encoder. */
    private static final int COPY_COUNT = 3;

    private static final int URL_OVERHEAD_BYTES = 96;

    private final MemoryBudget budget;
    private long chargedBytes;
    private @Nullable TierstreamException failure;

    FileListMeter(MemoryBudget budget) {
        this.budget = budget;
    }

    /**
     * Throws {@code INVALID_ARGUMENT} if this list alone exceeds the budget, and {@code THROTTLED} if all lists do. Later calls then
     * throw too, which ends the listings of the other containers.
     */
    void chargeUrls(List<String> urls) {
        if (failure == null) {
            long byteCount = urls.stream()
                    .mapToLong(url -> (long) COPY_COUNT * url.length() + URL_OVERHEAD_BYTES)
                    .sum();
            chargedBytes += byteCount;
            budget.addBytes(byteCount);
            failure = chargedBytes > budget.getLimitBytes()
                    ? HttpErrors.createInvalid(
                            "the file list exceeds the limit of %d bytes of memory; narrow it with from, to or key_prefix"
                                    .formatted(budget.getLimitBytes()))
                    : budget.findLimitFailure();
        }
        if (failure != null) {
            throw failure;
        }
    }

    void close() {
        budget.addBytes(-chargedBytes);
        chargedBytes = 0;
        failure = new TierstreamException(ErrorCode.UNAVAILABLE, "the request has ended");
    }
}
