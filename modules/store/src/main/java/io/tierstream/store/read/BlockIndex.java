package io.tierstream.store.read;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.store.log.LogEntry;
import java.util.Arrays;

/**
 * The position and the segment of each block of one log entry. The readers at the tail share it, so that each skips the blocks of
 * other segments without reading the entry. Confined to the container's loop.
 */
final class BlockIndex {
    private long entryIndex = -1;
    private int entryBytes;
    private int blockCount;

    /** Relative to the entry's reader index, with one more element for the end of the last block. */
    private int[] startOffsets = new int[1];

    private short[] segmentBits = new short[0];

    /** The indexes of the entries that were read last. */
    static final class Cache {
        /** Covers the entries of one push. */
        private static final int ENTRY_COUNT = 8;

        private final BlockIndex[] indexes = new BlockIndex[ENTRY_COUNT];

        Cache() {
            Arrays.setAll(indexes, _ -> new BlockIndex());
        }

        /** The result is valid until the next call. */
        BlockIndex getIndex(long entryIndex, ByteBuf entry) {
            BlockIndex index = indexes[(int) (entryIndex % ENTRY_COUNT)];
            // An entry that the journal held with Kafka batches returns unpacked, and so longer.
            if (index.entryIndex != entryIndex || index.entryBytes != entry.readableBytes()) {
                index.scanEntry(entryIndex, entry);
            }
            return index;
        }
    }

    /** A Bloom filter of segment ids, with one bit for each. */
    static final class SegmentFilter {
        private static final int BIT_COUNT = 4096;

        private final long[] words = new long[BIT_COUNT / Long.SIZE];

        void addSegment(long segmentId) {
            int bit = computeBit(segmentId);
            words[bit / Long.SIZE] |= 1L << bit;
        }

        void clear() {
            Arrays.fill(words, 0);
        }

        /** A stream's ids are nearly consecutive. */
        private static short computeBit(long segmentId) {
            return (short) (segmentId & (BIT_COUNT - 1));
        }
    }

    /** Returns the first block from {@code firstNumber} on whose segment may be in {@code filter}, or -1. */
    int findBlock(int firstNumber, SegmentFilter filter) {
        for (int number = firstNumber; number < blockCount; number++) {
            int bit = segmentBits[number];
            if ((filter.words[bit >>> 6] & 1L << bit) != 0) {
                return number;
            }
        }
        return -1;
    }

    /** Returns the distance of a block, or of the end of the last one, from the start of the entry. */
    int getOffset(int blockNumber) {
        return startOffsets[blockNumber];
    }

    private void scanEntry(long newEntryIndex, ByteBuf entry) {
        entryIndex = newEntryIndex;
        entryBytes = entry.readableBytes();
        blockCount = 0;
        int endIndex = LogEntry.getBlocksEndIndex(entry);
        for (int index = LogEntry.getBlocksIndex(entry);
                index < endIndex;
                index += EventBlock.getLength(entry, index)) {
            if (blockCount == segmentBits.length) {
                segmentBits = Arrays.copyOf(segmentBits, 2 * blockCount + 1);
                startOffsets = Arrays.copyOf(startOffsets, segmentBits.length + 1);
            }
            startOffsets[blockCount] = index - entry.readerIndex();
            segmentBits[blockCount++] = SegmentFilter.computeBit(EventBlock.getSegmentId(entry, index));
        }
        startOffsets[blockCount] = endIndex - entry.readerIndex();
    }
}
