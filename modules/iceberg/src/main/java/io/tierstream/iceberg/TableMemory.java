package io.tierstream.iceberg;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Bounds the heap that updates of tables retain: an eighth of it for each update, and a quarter for all. Thread-safe. */
final class TableMemory {
    /** The heap of a footer and its decoded form, as a multiple of its stored size. */
    private static final int FOOTER_EXPANSION_FACTOR = 8;

    private final long heapBytes;
    private final int maxFooterBytes;
    private final Semaphore footerPermits;
    private long totalBytes;

    TableMemory(long heapBytes) {
        this.heapBytes = heapBytes;
        this.maxFooterBytes = Math.clamp(heapBytes / 8 / FOOTER_EXPANSION_FACTOR, 1, Integer.MAX_VALUE);
        this.footerPermits = new Semaphore(maxFooterBytes, true);
    }

    Reservation openReservation() {
        return new Reservation();
    }

    /** The share of one update. */
    final class Reservation implements AutoCloseable {
        private long reservedBytes;
        private boolean closed;

        /** Returns the number of files that an update may process at a time without reserving their 2.5 KB each. */
        int getBatchSize() {
            return Math.clamp(heapBytes >> 19, 16, 16_384);
        }

        /** Runs {@code task}, which decodes a footer, once all footers fit in a further eighth of the heap, or it is the only one. */
        <T> T runWithFooter(int footerBytes, Supplier<T> task) {
            int permitCount = Math.min(footerBytes, maxFooterBytes);
            try {
                footerPermits.acquire(permitCount);
            } catch (InterruptedException exception) {
                throw Blocking.handleInterrupt(exception);
            }
            try {
                return task.get();
            } finally {
                footerPermits.release(permitCount);
            }
        }

        /** Runs {@code task}, which holds {@code byteCount} bytes twice, within the limit of {@link #runWithFooter}. */
        <T> T runWithCopy(int byteCount, Supplier<T> task) {
            return runWithFooter(byteCount / (FOOTER_EXPANSION_FACTOR / 2), task);
        }

        boolean tryReserveBytes(long byteCount) {
            synchronized (TableMemory.this) {
                if (closed || reservedBytes + byteCount > heapBytes / 8 || totalBytes + byteCount > heapBytes / 4) {
                    return false;
                }
                reservedBytes += byteCount;
                totalBytes += byteCount;
                return true;
            }
        }

        /** Fails with {@code THROTTLED} at either limit. {@code purpose} names the retained data in the message. */
        void reserveBytes(long byteCount, String purpose) {
            if (!tryReserveBytes(byteCount)) {
                throw new TierstreamException(
                        ErrorCode.THROTTLED,
                        ("%s exceed the memory for tables, which is %d bytes for one and %d for all; "
                                        + "raise -Xmx or truncate the stream")
                                .formatted(purpose, heapBytes / 8, heapBytes / 4));
            }
        }

        void releaseAllBytes() {
            synchronized (TableMemory.this) {
                totalBytes -= reservedBytes;
                reservedBytes = 0;
            }
        }

        @Override
        public void close() {
            synchronized (TableMemory.this) {
                closed = true;
                releaseAllBytes();
            }
        }
    }
}
