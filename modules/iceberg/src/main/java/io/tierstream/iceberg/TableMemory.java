package io.tierstream.iceberg;

import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;

/** Bounds the heap that updates of tables retain: an eighth of it for each update, and a quarter for all. Thread-safe. */
final class TableMemory {
    private final long heapBytes;
    private long totalBytes;

    TableMemory(long heapBytes) {
        this.heapBytes = heapBytes;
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
