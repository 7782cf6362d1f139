package io.tierstream.protocol.codec;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Decides which payloads of one source become a {@link CompressedPayload}. Each attempt that saves too little doubles the
 * number of payloads that are skipped, so incompressible data costs almost nothing. Not thread-safe.
 */
public final class AdaptiveCompressor {
    /** A shorter payload has too few repetitions to repay the set-up of zstd (see {@code journal/compression.md}). */
    public static final int MIN_ORIGINAL_BYTES = 2000;

    static final int MAX_SKIP_COUNT = 255;

    /** A result is used if it is shorter by at least the original length divided by this. */
    private static final int MIN_SAVING_DIVISOR = 4;

    private int skipCount;
    private int remainingSkipCount;

    /** Returns the compressed form of the borrowed {@code original}, or null if it should be sent as it is. */
    public @Nullable ByteBuf tryCompress(ByteBuf original) {
        int length = original.readableBytes();
        if (length < MIN_ORIGINAL_BYTES || length > CompressedPayload.MAX_ORIGINAL_BYTES) {
            return null;
        }
        if (remainingSkipCount > 0) {
            remainingSkipCount--;
            return null;
        }
        ByteBuf payload = CompressedPayload.compressBytes(original);
        if (payload.readableBytes() <= length - length / MIN_SAVING_DIVISOR) {
            skipCount = 0;
            return payload;
        }
        payload.release();
        remainingSkipCount = skipCount;
        skipCount = Math.min(2 * skipCount + 1, MAX_SKIP_COUNT);
        return null;
    }
}
