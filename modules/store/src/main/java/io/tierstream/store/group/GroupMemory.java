package io.tierstream.store.group;

import java.util.concurrent.atomic.AtomicLong;

/** The heap that the reader groups of all containers of a node take, and its limit. Thread-safe. */
public final class GroupMemory {
    private static final long MIN_LIMIT_BYTES = 16 << 20;
    private static final int HEAP_DIVISOR = 5;
    private static final int SMALL_STREAM_DIVISOR = 16;

    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    /** The rest of the heap must also hold the groups of the containers that a failover adds, which are never refused. */
    public GroupMemory(long storeMemoryBytes) {
        this.limitBytes = Math.max(
                MIN_LIMIT_BYTES,
                Math.min(2 * storeMemoryBytes, Runtime.getRuntime().maxMemory()) / HEAP_DIVISOR);
    }

    void addBytes(long byteCountChange) {
        usedBytes.addAndGet(byteCountChange);
    }

    long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns the limit for a stream if the groups of the others take {@code otherStreamBytes}. It leaves a part to those. */
    long computeStreamLimitBytes(long otherStreamBytes) {
        return Math.max(0, limitBytes - otherStreamBytes) / 4 * 3;
    }

    /** Returns the higher limit for groups that follow splits. A stream with small groups never reaches it. */
    long computeProgressLimitBytes(long otherStreamBytes) {
        return Math.max(limitBytes / SMALL_STREAM_DIVISOR, 2 * limitBytes - otherStreamBytes);
    }
}
