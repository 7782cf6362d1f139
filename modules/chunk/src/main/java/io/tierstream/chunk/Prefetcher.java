package io.tierstream.chunk;

import java.nio.ByteBuffer;

/**
 * Loads the headers of length-prefixed items into the CPU cache shortly before their use. The index of an item depends on the
 * length of the previous one, so a scan of cold memory waits for one cache miss after another. This class follows the items of
 * several ranges in turn, in a loop that is short enough for the misses to overlap. Java has no prefetch instruction. Not
 * thread-safe.
 */
final class Prefetcher {
    /** The number of ranges to load together. */
    static final int GROUP_SIZE = 64;

    /** The headers of a group's items must stay in the level 2 cache, and their pages in the TLB. */
    private static final int MAX_GROUP_BYTES = 2 << 20;

    static final int CACHE_LINE_BYTES = 64;

    private final LengthReader lengthReader;
    private final int headerBytes;
    private final ByteBuffer[] buffers = new ByteBuffer[GROUP_SIZE];
    private final int[] indexes = new int[GROUP_SIZE];
    private final int[] endIndexes = new int[GROUP_SIZE];
    private int rangeCount;
    private long groupBytes;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("unused")
    private int sum;

    @FunctionalInterface
    interface LengthReader {
        int getLength(ByteBuffer buffer, int index);
    }

    /** {@code headerBytes} is the prefix of each item to load. */
    Prefetcher(LengthReader lengthReader, int headerBytes) {
        this.lengthReader = lengthReader;
        this.headerBytes = headerBytes;
    }

    boolean isGroupFull() {
        return rangeCount == GROUP_SIZE || groupBytes >= MAX_GROUP_BYTES;
    }

    /** Adds the validated items in {@code [startIndex, endIndex)} to the group, which must not be full. */
    void addRange(ByteBuffer buffer, int startIndex, int endIndex) {
        buffers[rangeCount] = buffer;
        indexes[rangeCount] = startIndex;
        endIndexes[rangeCount++] = endIndex;
        groupBytes += endIndex - startIndex;
    }

    /** Loads every byte of a range, which is faster than following its items if those are short. */
    void loadBytes(ByteBuffer buffer, int startIndex, int endIndex) {
        int loadedSum = 0;
        for (int index = startIndex; index < endIndex; index += CACHE_LINE_BYTES) {
            loadedSum += buffer.get(index);
        }
        sum += loadedSum;
    }

    /** Loads the group and empties it. */
    void loadGroup() {
        int loadedSum = 0;
        while (removeFinishedRanges()) {
            for (int number = 0; number < rangeCount; number++) {
                ByteBuffer buffer = buffers[number];
                int index = indexes[number];
                for (int length = headerBytes; length > 0; length -= CACHE_LINE_BYTES) {
                    loadedSum += buffer.get(Math.min(index + length, endIndexes[number]) - 1);
                }
                indexes[number] = index + lengthReader.getLength(buffer, index);
            }
        }
        sum += loadedSum;
        groupBytes = 0;
    }

    /** Returns whether any range remains. */
    private boolean removeFinishedRanges() {
        for (int number = rangeCount - 1; number >= 0; number--) {
            if (indexes[number] >= endIndexes[number] && number < --rangeCount) {
                buffers[number] = buffers[rangeCount];
                indexes[number] = indexes[rangeCount];
                endIndexes[number] = endIndexes[rangeCount];
            }
        }
        return rangeCount > 0;
    }
}
