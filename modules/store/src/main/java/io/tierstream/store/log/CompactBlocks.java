package io.tierstream.store.log;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.Varints;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The journal's encoding of a payload with small events. Most of their blocks hold one event, whose headers and key would take a
 * quarter of the bytes. Numbers are varints, and differences are signed and from the previous block, or from 0.
 *
 * <pre>
 * i32 the length of the original payload
 * i32 the length of its blocks
 * for each block:
 *   segmentNumber * 8 + flags      segments are numbered as they occur in the payload
 *   of a new segment: the difference of its id from that of the last new one, and firstOffset
 *   with flag 1, the difference of appendTimeMicros; with flag 2, sessionNumber; with flag 4, eventCount, which is otherwise 1
 *   the difference of lastSequence
 *   for each record: u8 flags, the length of the key prefix that the segment's previous key shares, the length of the rest of the
 *   key, the length of what follows the key, and the bytes of those two. A new segment continues from the previous key of any.
 * the rest of the original payload
 * </pre>
 */
final class CompactBlocks {
    static final int HEADER_BYTES = 2 * Integer.BYTES;
    static final int NEW_TIME = 1;
    static final int NEW_SESSION = 2;
    static final int EVENT_COUNT = 4;
    static final int FLAG_BITS = 3;

    private CompactBlocks() {}

    static int getOriginalLength(ByteBuf payload) {
        return payload.getInt(payload.readerIndex());
    }

    /** Appends the original of {@code payload}, which it consumes, to {@code output}. */
    static void expandPayload(ByteBuf payload, ByteBuf output) {
        int blocksEndIndex =
                output.writerIndex() + payload.skipBytes(Integer.BYTES).readInt();
        var segmentIds = new LongArrayList();
        var nextOffsets = new LongArrayList();
        var keyIndexes = new IntArrayList();
        int keyIndex = 0;
        long segmentId = 0;
        long timeMicros = 0;
        long sequence = 0;
        int sessionNumber = 0;
        while (output.writerIndex() < blocksEndIndex) {
            long control = Varints.readUnsigned(payload);
            int segmentNumber = (int) (control >>> FLAG_BITS);
            if (segmentNumber == segmentIds.size()) {
                segmentId += Varints.readSigned(payload);
                segmentIds.add(segmentId);
                nextOffsets.add(Varints.readUnsigned(payload));
                keyIndexes.add(keyIndex);
            }
            timeMicros += (control & NEW_TIME) == 0 ? 0 : Varints.readSigned(payload);
            sessionNumber = (control & NEW_SESSION) == 0 ? sessionNumber : (int) Varints.readUnsigned(payload);
            int eventCount = (control & EVENT_COUNT) == 0 ? 1 : (int) Varints.readUnsigned(payload);
            sequence += Varints.readSigned(payload);
            long firstOffset = nextOffsets.set(segmentNumber, nextOffsets.getLong(segmentNumber) + eventCount);
            int blockIndex = output.writerIndex();
            EventBlock.writeHeader(
                    output,
                    0,
                    eventCount,
                    segmentIds.getLong(segmentNumber),
                    firstOffset,
                    timeMicros,
                    sequence,
                    sessionNumber);
            keyIndex = keyIndexes.getInt(segmentNumber);
            for (int count = 0; count < eventCount; count++) {
                keyIndex = expandRecord(payload, keyIndex, output);
            }
            keyIndexes.set(segmentNumber, keyIndex);
            EventBlock.setEndIndex(output, blockIndex, output.writerIndex());
        }
        output.writeBytes(payload);
    }

    /** Returns the index of the record's key in {@code output}. */
    private static int expandRecord(ByteBuf payload, int previousKeyIndex, ByteBuf output) {
        int keyIndex = EventRecord.getKeyIndex(output.writerIndex());
        output.writeByte(payload.readByte());
        int prefixLength = (int) Varints.readUnsigned(payload);
        int suffixLength = (int) Varints.readUnsigned(payload);
        int restLength = (int) Varints.readUnsigned(payload);
        output.writeShort(prefixLength + suffixLength).writeInt(prefixLength + suffixLength + restLength);
        output.writeBytes(output, previousKeyIndex, prefixLength).writeBytes(payload, suffixLength + restLength);
        return keyIndex;
    }
}
