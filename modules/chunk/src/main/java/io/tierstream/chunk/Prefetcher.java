package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;

/**
 * Loads scattered bytes into the CPU cache shortly before their use. The events of a slice lie among those of other segments,
 * so each costs a cache miss; in a loop that does nothing else, those misses overlap. Java has no prefetch instruction. Not
 * thread-safe.
 */
final class Prefetcher {
    /** The number of ranges to load together. */
    static final int GROUP_SIZE = 64;

    private static final int CACHE_LINE_BYTES = 64;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("unused")
    private int sum;

    /** Loads the first cache lines of a range, after which the hardware follows it. {@code length} is positive. */
    void loadRange(ByteBuf buffer, int index, int length) {
        sum += buffer.getByte(index)
                + buffer.getByte(index + Math.min(length - 1, CACHE_LINE_BYTES))
                + buffer.getByte(index + Math.min(length - 1, 2 * CACHE_LINE_BYTES));
    }
}
