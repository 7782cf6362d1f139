package io.tierstream.store.log;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.event.CompactBlocks;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Writes {@link CompactBlocks}. It works on {@link ByteBuffer}s, whose accessors cost a fraction of Netty's. Not thread-safe. */
final class BlockCompactor {
    /** The most by which a block can grow: 8 bytes in its header, and one for each record of over 2 MiB. */
    private static final int MAX_BLOCK_GROWTH_BYTES = 16;

    private static final int INITIAL_SEGMENT_COUNT = 64;

    private final Long2IntOpenHashMap numbersBySegmentId = new Long2IntOpenHashMap(INITIAL_SEGMENT_COUNT);

    /** By segment number, the index of the segment's last record. */
    private int[] recordIndexes = new int[INITIAL_SEGMENT_COUNT];

    /** By segment number, the offset after its last block. */
    private long[] endOffsets = new long[INITIAL_SEGMENT_COUNT];

    /** Returns the most bytes that the encoding of a payload with {@code blockCount} blocks can have. */
    static int computeCapacity(int payloadLength, int blockCount) {
        return CompactBlocks.HEADER_BYTES + payloadLength + blockCount * MAX_BLOCK_GROWTH_BYTES;
    }

    /**
     * Appends the encoding of {@code payload} to {@code output}, which is contiguous and has the capacity for it. A segment whose
     * offsets are not consecutive gets a new number at each gap.
     */
    void compactPayload(ByteBuf payload, int blocksLength, ByteBuf output) {
        ByteBuffer source = payload.nioBuffer().slice();
        ByteBuffer target =
                output.nioBuffer(output.writerIndex(), output.writableBytes()).slice();
        target.putInt(source.limit()).putInt(blocksLength);
        int position = compactBlocks(source, blocksLength, target);
        int suffixLength = source.limit() - blocksLength;
        target.put(position, source, blocksLength, suffixLength);
        output.writerIndex(output.writerIndex() + position + suffixLength);
        numbersBySegmentId.clear();
        numbersBySegmentId.trim(Math.max(INITIAL_SEGMENT_COUNT, blocksLength / EventBlock.HEADER_BYTES));
    }

    /** Returns the end position in {@code target}, as the methods below do. */
    private int compactBlocks(ByteBuffer source, int blocksLength, ByteBuffer target) {
        int position = CompactBlocks.HEADER_BYTES;
        int previousRecordIndex = -1;
        int segmentCount = 0;
        long lastNewSegmentId = 0;
        long previousTimeMicros = 0;
        long previousSequence = 0;
        int previousSessionNumber = 0;
        for (int index = 0; index < blocksLength; ) {
            long segmentId = EventBlock.getSegmentId(source, index);
            long firstOffset = EventBlock.getFirstOffset(source, index);
            int segmentNumber = numbersBySegmentId.getOrDefault(segmentId, segmentCount);
            if (segmentNumber < segmentCount && endOffsets[segmentNumber] != firstOffset) {
                segmentNumber = segmentCount;
            }
            long timeMicros = EventBlock.getAppendTimeMicros(source, index);
            int sessionNumber = EventBlock.getSessionNumber(source, index);
            int eventCount = EventBlock.getEventCount(source, index);
            long sequence = EventBlock.getLastSequence(source, index);
            int flags = (timeMicros == previousTimeMicros ? 0 : CompactBlocks.NEW_TIME)
                    | (sessionNumber == previousSessionNumber ? 0 : CompactBlocks.NEW_SESSION)
                    | (eventCount == 1 ? 0 : CompactBlocks.EVENT_COUNT);
            position = putUnsigned(target, position, (long) segmentNumber << CompactBlocks.FLAG_BITS | flags);
            if (segmentNumber == segmentCount) {
                addSegment(segmentId, segmentCount++);
                position = putSigned(target, position, segmentId - lastNewSegmentId);
                position = putUnsigned(target, position, firstOffset);
                lastNewSegmentId = segmentId;
            } else {
                previousRecordIndex = recordIndexes[segmentNumber];
            }
            if (timeMicros != previousTimeMicros) {
                position = putSigned(target, position, timeMicros - previousTimeMicros);
                previousTimeMicros = timeMicros;
            }
            if (sessionNumber != previousSessionNumber) {
                position = putUnsigned(target, position, Integer.toUnsignedLong(sessionNumber));
                previousSessionNumber = sessionNumber;
            }
            if (eventCount != 1) {
                position = putUnsigned(target, position, eventCount);
            }
            position = putSigned(target, position, sequence - previousSequence);
            previousSequence = sequence;
            index = EventBlock.getRecordsIndex(index);
            for (int count = 0; count < eventCount; count++) {
                position = compactRecord(source, index, previousRecordIndex, target, position);
                previousRecordIndex = index;
                index += EventRecord.Cursor.getLength(source, index);
            }
            recordIndexes[segmentNumber] = previousRecordIndex;
            endOffsets[segmentNumber] = firstOffset + eventCount;
        }
        return position;
    }

    private void addSegment(long segmentId, int segmentNumber) {
        numbersBySegmentId.put(segmentId, segmentNumber);
        if (segmentNumber == recordIndexes.length) {
            recordIndexes = Arrays.copyOf(recordIndexes, 2 * segmentNumber);
            endOffsets = Arrays.copyOf(endOffsets, 2 * segmentNumber);
        }
    }

    private static int compactRecord(
            ByteBuffer source, int index, int previousIndex, ByteBuffer target, int startPosition) {
        int keyLength = getKeyLength(source, index);
        int keyIndex = EventRecord.getKeyIndex(index);
        int prefixLength = previousIndex < 0
                ? 0
                : countEqualBytes(
                        source,
                        EventRecord.getKeyIndex(previousIndex),
                        keyIndex,
                        Math.min(keyLength, getKeyLength(source, previousIndex)));
        int bodyLength = EventRecord.Cursor.getLength(source, index) - EventRecord.HEADER_BYTES;
        target.put(startPosition, source.get(index));
        int position = putUnsigned(target, startPosition + 1, prefixLength);
        position = putUnsigned(target, position, keyLength - prefixLength);
        position = putUnsigned(target, position, bodyLength - keyLength);
        target.put(position, source, keyIndex + prefixLength, bodyLength - prefixLength);
        return position + bodyLength - prefixLength;
    }

    private static int getKeyLength(ByteBuffer source, int recordIndex) {
        return source.getChar(recordIndex + 1);
    }

    /** Compares whole words, as far as {@code source} has them from the greater {@code index} on. */
    private static int countEqualBytes(ByteBuffer source, int earlierIndex, int index, int maxLength) {
        int length = 0;
        for (; length < maxLength && index + length + Long.BYTES <= source.limit(); length += Long.BYTES) {
            long difference = source.getLong(earlierIndex + length) ^ source.getLong(index + length);
            if (difference != 0) {
                return Math.min(maxLength, length + Long.numberOfLeadingZeros(difference) / Byte.SIZE);
            }
        }
        return Math.min(maxLength, length);
    }

    private static int putSigned(ByteBuffer target, int position, long value) {
        return putUnsigned(target, position, (value << 1) ^ (value >> 63));
    }

    private static int putUnsigned(ByteBuffer target, int startPosition, long value) {
        int position = startPosition;
        long remaining = value;
        for (; (remaining & ~0x7fL) != 0; remaining >>>= 7) {
            target.put(position++, (byte) (remaining | 0x80));
        }
        target.put(position, (byte) remaining);
        return position + 1;
    }
}
