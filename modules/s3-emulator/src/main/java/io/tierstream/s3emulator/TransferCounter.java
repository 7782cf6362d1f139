package io.tierstream.s3emulator;

import java.util.concurrent.atomic.LongAdder;

/** Counts transfers in one direction and their bytes. Thread-safe. */
final class TransferCounter {
    private final LongAdder transferCount = new LongAdder();
    private final LongAdder byteCount = new LongAdder();

    void recordTransfer(long sizeBytes) {
        transferCount.increment();
        byteCount.add(sizeBytes);
    }

    long getTransferCount() {
        return transferCount.sum();
    }

    long getByteCount() {
        return byteCount.sum();
    }
}
