package io.tierstream.kafka.context;

import java.util.concurrent.atomic.AtomicLong;

/** Counts the estimated heap of one kind of state that clients make the listener hold. Thread-safe; loops that check the capacity at the same time can each exceed it by one item. */
public final class HeapLimit {
    private final String purpose;
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    HeapLimit(String purpose, long limitBytes) {
        this.purpose = purpose;
        this.limitBytes = limitBytes;
    }

    public boolean hasCapacity(long byteCount) {
        return usedBytes.get() + byteCount <= limitBytes;
    }

    /** Counts {@code byteCount} and returns true, unless that exceeds the limit. */
    public boolean tryAddBytes(long byteCount) {
        boolean added = hasCapacity(byteCount);
        addBytes(added ? byteCount : 0);
        return added;
    }

    /** Counts state that cannot be refused, or with a negative count, state that is gone. */
    public void addBytes(long byteCount) {
        usedBytes.addAndGet(byteCount);
    }

    public boolean isHalfFull() {
        return usedBytes.get() > limitBytes / 2;
    }

    public String describeUsage() {
        return "%s take %d bytes on this node; the limit is %d".formatted(purpose, usedBytes.get(), limitBytes);
    }
}
