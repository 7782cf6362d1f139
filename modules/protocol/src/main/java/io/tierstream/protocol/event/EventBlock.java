package io.tierstream.protocol.event;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.Fields;
import java.nio.ByteBuffer;

/**
 * The encoding of consecutive stored events of one segment. Journal entries hold blocks, and tail reads forward them
 * unchanged. Accessors take the absolute index of the block.
 *
 * <pre>
 *  0 i32 length            of the whole block
 *  4 i32 eventCount
 *  8 i64 segmentId
 * 16 i64 firstOffset
 * 24 i64 appendTimeMicros  of every event in the block
 * 32 i64 lastSequence      used by the store only
 * 40 i32 sessionNumber     used by the store only
 * 44 eventCount x {@link EventRecord}
 * </pre>
 */
public final class EventBlock {
    public static final int HEADER_BYTES = 44;

    private EventBlock() {}

    /**
     * Writes the header. The caller then writes the records.
     *
     * @param recordBytes the total length of the event records
     */
    public static void writeHeader(
            ByteBuf output,
            int recordBytes,
            int eventCount,
            long segmentId,
            long firstOffset,
            long appendTimeMicros,
            long lastSequence,
            int sessionNumber) {
        output.writeInt(HEADER_BYTES + recordBytes)
                .writeInt(eventCount)
                .writeLong(segmentId)
                .writeLong(firstOffset);
        output.writeLong(appendTimeMicros).writeLong(lastSequence).writeInt(sessionNumber);
    }

    public static int getLength(ByteBuf buffer, int index) {
        return Fields.getInt(buffer, index);
    }

    /** Returns the length of the block's records with plain values. */
    public static int computeRecordBytes(ByteBuf buffer, int index) {
        int length = getLength(buffer, index);
        return length - HEADER_BYTES + PackedRecords.computeGrowth(buffer, getRecordsIndex(index), index + length);
    }

    /** Sets the length of the block, so that it ends at {@code endIndex}. */
    public static void setEndIndex(ByteBuf buffer, int index, int endIndex) {
        buffer.setInt(index, endIndex - index);
    }

    public static int getEventCount(ByteBuf buffer, int index) {
        return Fields.getInt(buffer, index + 4);
    }

    public static long getSegmentId(ByteBuf buffer, int index) {
        return Fields.getLong(buffer, index + 8);
    }

    public static long getFirstOffset(ByteBuf buffer, int index) {
        return Fields.getLong(buffer, index + 16);
    }

    public static long getAppendTimeMicros(ByteBuf buffer, int index) {
        return Fields.getLong(buffer, index + 24);
    }

    public static long getLastSequence(ByteBuf buffer, int index) {
        return Fields.getLong(buffer, index + 32);
    }

    public static int getSessionNumber(ByteBuf buffer, int index) {
        return Fields.getInt(buffer, index + 40);
    }

    /** Returns the index of the first event record. */
    public static int getRecordsIndex(int index) {
        return index + HEADER_BYTES;
    }

    // For scans of cold memory, in which the longer code of a ByteBuf accessor keeps cache misses from overlapping.

    public static int getLength(ByteBuffer buffer, int index) {
        return buffer.getInt(index);
    }

    public static int getEventCount(ByteBuffer buffer, int index) {
        return buffer.getInt(index + 4);
    }

    public static long getSegmentId(ByteBuffer buffer, int index) {
        return buffer.getLong(index + 8);
    }

    public static long getFirstOffset(ByteBuffer buffer, int index) {
        return buffer.getLong(index + 16);
    }

    public static long getAppendTimeMicros(ByteBuffer buffer, int index) {
        return buffer.getLong(index + 24);
    }

    public static long getLastSequence(ByteBuffer buffer, int index) {
        return buffer.getLong(index + 32);
    }

    public static int getSessionNumber(ByteBuffer buffer, int index) {
        return buffer.getInt(index + 40);
    }
}
