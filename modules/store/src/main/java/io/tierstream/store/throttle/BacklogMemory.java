package io.tierstream.store.throttle;

import io.tierstream.protocol.model.Priority;
import java.util.concurrent.atomic.AtomicLong;

/** The heap of the closed, untiered windows of all containers of a node, and its limits. Thread-safe. */
public final class BacklogMemory {
    private static final long MIN_LIMIT_BYTES = 4 << 20;

    /** The rest must hold the encodings of checkpoints, and the windows that a failover adds, which are never refused. */
    private static final int HEAP_DIVISOR = 6;

    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    /** {@code storeMemoryBytes} is half of the node's memory budget. */
    public BacklogMemory(long storeMemoryBytes) {
        this.limitBytes = Math.max(
                MIN_LIMIT_BYTES,
                Math.min(2 * storeMemoryBytes, Runtime.getRuntime().maxMemory()) / HEAP_DIVISOR);
    }

    /** Returns the total at which appends of {@code priority} are refused. */
    long getLimitBytes(Priority priority) {
        return switch (priority) {
            case LOW -> limitBytes / 100 * 70;
            case NORMAL -> limitBytes / 100 * 85;
            case HIGH -> limitBytes;
        };
    }

    /** Returns the new total. */
    long addBytes(long byteCountChange) {
        return usedBytes.addAndGet(byteCountChange);
    }
}
