package io.tierstream.http;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts what a node's responses hold beyond their reservations in a {@link ReportQueue}: the parts whose size is learned late, and
 * the bodies that clients have not read. One response can exceed the limit, so that none is refused for good. Thread-safe.
 */
final class ResponseMemory {
    /** A response up to this size takes about as much memory as its connection, and is never refused. */
    private static final long MAX_SMALL_BYTES = 64 << 10;

    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    ResponseMemory(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** The part of one response. Confined to its loop. */
    final class Share {
        private long ownBytes;
        private boolean closed;

        /** Throws {@code THROTTLED} if the other responses exceed the limit, and {@code UNAVAILABLE} after {@link #close}. */
        void addBytes(long byteCount) {
            if (closed) {
                throw new TierstreamException(ErrorCode.UNAVAILABLE, "the request has ended");
            }
            long otherBytes = usedBytes.getAndAdd(byteCount) - ownBytes;
            if (otherBytes > limitBytes && ownBytes + byteCount > MAX_SMALL_BYTES) {
                usedBytes.addAndGet(-byteCount);
                throw new TierstreamException(
                        ErrorCode.THROTTLED,
                        "other responses take %d bytes on this node; the limit is %d"
                                .formatted(otherBytes, limitBytes));
            }
            ownBytes += byteCount;
        }

        void close() {
            usedBytes.addAndGet(-ownBytes);
            ownBytes = 0;
            closed = true;
        }
    }

    Share openShare() {
        return new Share();
    }
}
