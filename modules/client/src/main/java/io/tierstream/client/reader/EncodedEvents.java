package io.tierstream.client.reader;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.client.Event;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * Events that are still the records of a push, with packed values. Each {@link #get} decodes one, and an {@link EncodedEventCursor} reads them
 * in place. Only its {@link DecodedBlocks} changes it, before anyone else has it.
 */
final class EncodedEvents extends AbstractList<Event> implements RandomAccess {
    // The elements of an event's row.
    private static final int SEGMENT_ID = 0;
    private static final int OFFSET = 1;
    private static final int APPEND_TIME = 2;
    private static final int RECORD_INDEX = 3;
    private static final int ROW_LENGTH = 4;

    /** Sizes the first array of rows. */
    private static final int TYPICAL_RECORD_BYTES = 224;

    private final @Nullable Bytes[] dictionariesBySlot;
    private ByteBuf records;
    private long[] rows;
    private int eventCount;

    /** Borrows {@code records}, until {@link #copyRecords} or for as long as it is used. */
    EncodedEvents(ByteBuf records, @Nullable Bytes[] dictionariesBySlot) {
        this.records = records;
        this.dictionariesBySlot = dictionariesBySlot;
        this.rows = new long[ROW_LENGTH * (1 + records.readableBytes() / TYPICAL_RECORD_BYTES)];
    }

    void addEvent(long segmentId, long offset, long appendTimeMicros, int recordIndex) {
        int row = ROW_LENGTH * eventCount++;
        if (row == rows.length) {
            rows = Arrays.copyOf(rows, 2 * row);
        }
        rows[row + SEGMENT_ID] = segmentId;
        rows[row + OFFSET] = offset;
        rows[row + APPEND_TIME] = appendTimeMicros;
        rows[row + RECORD_INDEX] = recordIndex;
    }

    /** Replaces the event at {@code targetIndex} by the one at {@code sourceIndex}. */
    void moveEvent(int sourceIndex, int targetIndex) {
        System.arraycopy(rows, ROW_LENGTH * sourceIndex, rows, ROW_LENGTH * targetIndex, ROW_LENGTH);
    }

    void truncateEvents(int count) {
        eventCount = count;
    }

    /** Copies the records to the heap, so that no network buffer outlives its message. Their indexes stay the same. */
    void copyRecords() {
        byte[] array = new byte[records.writerIndex() + PackedValue.OUTPUT_PADDING_BYTES];
        records.getBytes(0, array, 0, records.writerIndex());
        records = Unpooled.wrappedBuffer(array);
    }

    /** Follows {@link #copyRecords}. */
    byte[] getArray() {
        return records.array();
    }

    Bytes getDictionary(int slot) {
        Bytes dictionary = slot < dictionariesBySlot.length ? dictionariesBySlot[slot] : null;
        if (dictionary == null) {
            throw new TierstreamException(ErrorCode.DATA_CORRUPT, "a packed value names the undefined slot=" + slot);
        }
        return dictionary;
    }

    long getSegmentId(int eventIndex) {
        return rows[ROW_LENGTH * eventIndex + SEGMENT_ID];
    }

    long getOffset(int eventIndex) {
        return rows[ROW_LENGTH * eventIndex + OFFSET];
    }

    long getAppendTimeMicros(int eventIndex) {
        return rows[ROW_LENGTH * eventIndex + APPEND_TIME];
    }

    int getRecordIndex(int eventIndex) {
        return (int) rows[ROW_LENGTH * eventIndex + RECORD_INDEX];
    }

    @Override
    public int size() {
        return eventCount;
    }

    @Override
    public Event get(int eventIndex) {
        int index = getRecordIndex(Objects.checkIndex(eventIndex, eventCount));
        int valueIndex = EventRecord.getValueIndex(records, index);
        int headersLength = EventRecord.getHeadersLength(records, index);
        byte[] key = EventRecord.isKeyNull(records, index)
                ? null
                : ByteBufUtil.getBytes(
                        records, EventRecord.getKeyIndex(index), EventRecord.getKeyLength(records, index));
        return new Event(
                key,
                copyValue(index, valueIndex),
                HeaderLists.decodeHeaders(records, valueIndex - headersLength, headersLength),
                EventRecord.getEventTimeMicros(records, index),
                getAppendTimeMicros(eventIndex),
                getSegmentId(eventIndex),
                getOffset(eventIndex));
    }

    private byte @Nullable [] copyValue(int index, int valueIndex) {
        if (EventRecord.isValuePacked(records, index)) {
            try (PackedValue.Decompressor decompressor = PackedValue.openDecompressor()) {
                return decompressor.copyValue(
                        getDictionary(PackedValue.getSlot(records, valueIndex)), records, valueIndex);
            }
        }
        return EventRecord.isValueNull(records, index)
                ? null
                : ByteBufUtil.getBytes(records, valueIndex, index + EventRecord.getLength(records, index) - valueIndex);
    }
}
