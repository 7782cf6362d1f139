package io.tierstream.protocol.event;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.CompressedPayload;
import io.tierstream.protocol.codec.Fields;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.TierstreamException;

/**
 * The encoding of one writer's consecutive events for one segment. An append request is a sequence of batches. Accessors
 * take the absolute index of the batch.
 *
 * <pre>
 *  0 i64 segmentId
 *  8 i32 writerHandle   from an earlier OpenWriter on the same connection
 * 12 i32 attempt        increases with each resend, for each session and segment
 * 16 i32 counter        the number of earlier batches in this attempt
 * 20 i32 ageSeconds     the time since the oldest of the events was first sent
 * 24 i32 eventCount     at least 1
 * 28 i32 bodyLength     the bytes after the header
 * 32 i32 stamp          of an anonymous session, the least stamp of the events; see AppendMessage.ContainerTimestamp
 * 36 eventCount x i64   sequences, not negative and strictly increasing
 *    eventCount x {@link EventRecord}
 * </pre>
 */
public final class AppendBatch {
    public static final int HEADER_BYTES = 36;

    private AppendBatch() {}

    /**
     * Writes the header, with the stamp 0. The caller then writes the sequences and the records.
     *
     * @param recordBytes the total length of the event records
     */
    public static void writeHeader(
            ByteBuf output,
            long segmentId,
            int writerHandle,
            int attempt,
            int counter,
            int ageSeconds,
            int eventCount,
            int recordBytes) {
        output.writeLong(segmentId).writeInt(writerHandle).writeInt(attempt).writeInt(counter);
        output.writeInt(ageSeconds).writeInt(eventCount).writeInt(eventCount * Long.BYTES + recordBytes);
        output.writeInt(0);
    }

    public static int getStamp(ByteBuf buffer, int index) {
        return Fields.getInt(buffer, index + 32);
    }

    public static void setStamp(ByteBuf buffer, int index, int stamp) {
        buffer.setInt(index + 32, stamp);
    }

    public static long getSegmentId(ByteBuf buffer, int index) {
        return Fields.getLong(buffer, index);
    }

    public static int getWriterHandle(ByteBuf buffer, int index) {
        return Fields.getInt(buffer, index + 8);
    }

    public static int getAttempt(ByteBuf buffer, int index) {
        return Fields.getInt(buffer, index + 12);
    }

    public static int getCounter(ByteBuf buffer, int index) {
        return Fields.getInt(buffer, index + 16);
    }

    public static int getAgeSeconds(ByteBuf buffer, int index) {
        return Fields.getInt(buffer, index + 20);
    }

    public static int getEventCount(ByteBuf buffer, int index) {
        return Fields.getInt(buffer, index + 24);
    }

    /** Returns the index that follows the batch. */
    public static int getEndIndex(ByteBuf buffer, int index) {
        return index + HEADER_BYTES + Fields.getInt(buffer, index + 28);
    }

    /** Sets the length of the batch, so that it ends at {@code endIndex}. */
    public static void setEndIndex(ByteBuf buffer, int index, int endIndex) {
        buffer.setInt(index + 28, endIndex - index - HEADER_BYTES);
    }

    public static long getSequence(ByteBuf buffer, int index, int eventIndex) {
        return Fields.getLong(buffer, getSequenceIndex(index, eventIndex));
    }

    public static int getSequenceIndex(int index, int eventIndex) {
        return index + HEADER_BYTES + eventIndex * Long.BYTES;
    }

    /** Returns the index of the first event record. */
    public static int getRecordsIndex(ByteBuf buffer, int index) {
        return index + HEADER_BYTES + getEventCount(buffer, index) * Long.BYTES;
    }

    /**
     * Checks an untrusted request payload: every batch, sequence and event record.
     *
     * @return the bytes by which unpacking its values would lengthen the payload
     * @throws TierstreamException when any of them is malformed or exceeds a limit
     */
    public static int validateAll(ByteBuf batches) {
        int growth = 0;
        int limitIndex = batches.writerIndex();
        if (batches.readableBytes() > Limits.MAX_APPEND_REQUEST_BYTES) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "append request length=%d exceeds the limit of %d bytes"
                            .formatted(batches.readableBytes(), Limits.MAX_APPEND_REQUEST_BYTES));
        }
        for (int index = batches.readerIndex(); index < limitIndex; index = getEndIndex(batches, index)) {
            checkField(limitIndex - index >= HEADER_BYTES, "header length", limitIndex - index);
            int bodyLength = Fields.getInt(batches, index + 28);
            checkField(bodyLength >= 0 && bodyLength <= limitIndex - index - HEADER_BYTES, "bodyLength", bodyLength);
            int eventCount = getEventCount(batches, index);
            checkField(eventCount > 0 && eventCount <= bodyLength / Long.BYTES, "eventCount", eventCount);
            int endIndex = getEndIndex(batches, index);
            int recordIndex = getRecordsIndex(batches, index);
            long previousSequence = -1;
            for (int eventIndex = 0; eventIndex < eventCount; eventIndex++) {
                long sequence = getSequence(batches, index, eventIndex);
                checkField(sequence > previousSequence, "sequence", sequence);
                previousSequence = sequence;
                int length = EventRecord.validatePackable(batches, recordIndex, endIndex);
                growth += EventRecord.validatePackedValue(batches, recordIndex, length);
                recordIndex += length;
            }
            checkField(recordIndex == endIndex, "bodyLength", bodyLength);
        }
        checkField(growth <= CompressedPayload.MAX_ORIGINAL_BYTES, "unpacked length", growth);
        return growth;
    }

    private static void checkField(boolean valid, String field, long value) {
        if (!valid) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT, "append batch has an invalid %s=%d".formatted(field, value));
        }
    }
}
