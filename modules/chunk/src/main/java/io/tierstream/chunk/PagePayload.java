package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;

/**
 * The concatenated bytes of a page's entries, which are still in the input buffers.
 *
 * @param length the total length of the entries in {@code [startIndex, endIndex)}
 */
record PagePayload(BinaryColumn entries, int startIndex, int endIndex, int length) {
    void writeTo(ByteBuf output) {
        output.ensureWritable(length);
        for (int entryIndex = startIndex; entryIndex < endIndex; entryIndex++) {
            if (entryIndex % Prefetcher.GROUP_SIZE == 0) {
                entries.prefetchEntries(entryIndex);
            }
            int entryLength = entries.getLength(entryIndex);
            if (entryLength > 0) {
                entries.writeBytes(entryIndex, 0, entryLength, output);
            }
        }
    }

    /** Appends {@code rangeCount} evenly spaced ranges of {@code rangeLength} bytes, which must fit in the payload. */
    void writeSample(int rangeCount, int rangeLength, ByteBuf output) {
        output.ensureWritable(rangeCount * rangeLength);
        int entryIndex = startIndex;
        int entryPosition = 0;
        for (int rangeIndex = 0; rangeIndex < rangeCount; rangeIndex++) {
            // An odd stride does not fall on the same field of every entry when their length is a power of two.
            int position = rangeIndex * ((length / rangeCount - 1) | 1);
            int endPosition = position + rangeLength;
            while (position < endPosition) {
                while (entryPosition + entries.getLength(entryIndex) <= position) {
                    entryPosition += entries.getLength(entryIndex++);
                }
                int copiedLength = Math.min(endPosition, entryPosition + entries.getLength(entryIndex)) - position;
                entries.writeBytes(entryIndex, position - entryPosition, copiedLength, output);
                position += copiedLength;
            }
        }
    }
}
