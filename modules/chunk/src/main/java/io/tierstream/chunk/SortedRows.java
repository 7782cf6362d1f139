package io.tierstream.chunk;

import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.EventTimeRanges;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The events of a {@link SliceInput} in (key, offset) order, as columns. One pass in append order reads every record
 * header; a counting sort by the rank of each distinct key then gives the row order. Small incompressible values stay
 * in append order. It borrows the input's buffers.
 */
final class SortedRows {
    private static final int NULL_LENGTH = -1;

    /** Key order costs about 5 bytes an event in offsets and times, which is under 3% of larger values. */
    private static final int MAX_APPEND_ORDER_VALUE_BYTES = 192;

    /** The prefix of a record that holds its header, a key of a usual length and its event time. */
    private static final int PREFETCHED_RECORD_BYTES = 48;

    private final SliceInput input;
    private final KeyDictionary keys = new KeyDictionary();

    // Indexed by event, in append order.
    private final ByteBuffer[] buffers;
    private final int[] keyIds;
    private final int[] valueIndexes;
    private final int[] valueLengths;
    private final int[] headersLengths;
    private final long[] appendTimes;
    private final long[] eventTimes;

    /** The index of each row's event. */
    private final int[] eventIndexes;

    private final boolean keyOrder;

    SortedRows(SliceInput input, PageCompressor compressor) {
        this.input = input;
        int eventCount = input.getEventCount();
        buffers = new ByteBuffer[eventCount];
        keyIds = new int[eventCount];
        valueIndexes = new int[eventCount];
        valueLengths = new int[eventCount];
        headersLengths = new int[eventCount];
        appendTimes = new long[eventCount];
        eventTimes = new long[eventCount];
        eventIndexes = new int[eventCount];
        scanBlocks();
        sortEvents();
        keyOrder = !isAppendOrderSmaller(compressor);
        if (!keyOrder) {
            Arrays.setAll(eventIndexes, rowIndex -> rowIndex);
        }
    }

    /** Returns false if the rows are in offset order, in which case no key is null. */
    boolean isInKeyOrder() {
        return keyOrder;
    }

    KeyDictionary getKeys() {
        return keys;
    }

    /** Returns the key of a row, which is empty when it is null. */
    Bytes copyKey(int rowIndex) {
        return Bytes.wrap(keys.copyKey(keyIds[eventIndexes[rowIndex]]));
    }

    int[] collectKeyIds() {
        int[] column = new int[eventIndexes.length];
        for (int rowIndex = 0; rowIndex < column.length; rowIndex++) {
            column[rowIndex] = keyIds[eventIndexes[rowIndex]];
        }
        return column;
    }

    long[] collectOffsets() {
        long[] column = new long[eventIndexes.length];
        for (int rowIndex = 0; rowIndex < column.length; rowIndex++) {
            column[rowIndex] = input.getFirstOffset() + eventIndexes[rowIndex];
        }
        return column;
    }

    long[] collectAppendTimes() {
        return permuteToRowOrder(appendTimes);
    }

    long[] collectEventTimes() {
        return permuteToRowOrder(eventTimes);
    }

    EventTimeRanges coverEventTimes() {
        return EventTimeRanges.coverTimes(eventTimes, EventRecord.NO_EVENT_TIME);
    }

    HeaderColumns collectHeaders() {
        HeaderColumns headers = HeaderColumns.create(eventIndexes.length);
        for (int eventIndex : eventIndexes) {
            int length = headersLengths[eventIndex];
            headers.addRow(buffers[eventIndex], valueIndexes[eventIndex] - length, length);
        }
        return headers;
    }

    BinaryColumn collectValues() {
        var column = new BinaryColumn(BuiltInColumns.VALUE, eventIndexes.length);
        for (int eventIndex : eventIndexes) {
            if (valueLengths[eventIndex] == NULL_LENGTH) {
                column.addNull(0, 0);
            } else {
                column.addValue(0, buffers[eventIndex], valueIndexes[eventIndex], valueLengths[eventIndex]);
            }
        }
        return column;
    }

    private long[] permuteToRowOrder(long[] values) {
        long[] column = new long[eventIndexes.length];
        for (int rowIndex = 0; rowIndex < column.length; rowIndex++) {
            column[rowIndex] = values[eventIndexes[rowIndex]];
        }
        return column;
    }

    private void scanBlocks() {
        var prefetcher = new Prefetcher(EventRecord.Cursor::getLength, PREFETCHED_RECORD_BYTES);
        var cursor = new EventRecord.Cursor();
        int eventIndex = 0;
        int prefetchedCount = 0;
        for (int blockNumber = 0; blockNumber < input.getBlockCount(); blockNumber++) {
            if (blockNumber == prefetchedCount) {
                prefetchedCount = prefetchBlocks(prefetcher, blockNumber);
            }
            ByteBuffer buffer = input.getBuffer(blockNumber);
            int endIndex = input.getEndIndex(blockNumber);
            for (int index = input.getRecordsIndex(blockNumber); index < endIndex; index = cursor.getEndIndex()) {
                appendTimes[eventIndex] = input.getAppendTimeMicros(blockNumber);
                scanRecord(eventIndex++, cursor, buffer, index);
            }
        }
    }

    /** Loads the record headers of a group of blocks, and returns the number of the block that follows it. */
    private int prefetchBlocks(Prefetcher prefetcher, int firstNumber) {
        int number = firstNumber;
        for (; number < input.getBlockCount() && !prefetcher.isGroupFull(); number++) {
            prefetcher.addRange(input.getBuffer(number), input.getRecordsIndex(number), input.getEndIndex(number));
        }
        prefetcher.loadGroup();
        return number;
    }

    private void scanRecord(int eventIndex, EventRecord.Cursor cursor, ByteBuffer buffer, int recordIndex) {
        cursor.readRecord(buffer, recordIndex);
        buffers[eventIndex] = buffer;
        keyIds[eventIndex] = cursor.isKeyNull()
                ? KeyDictionary.NULL_KEY_ID
                : keys.internKey(buffer, EventRecord.getKeyIndex(recordIndex), cursor.getKeyLength());
        valueIndexes[eventIndex] = cursor.getValueIndex();
        valueLengths[eventIndex] = cursor.isValueNull() ? NULL_LENGTH : cursor.getEndIndex() - cursor.getValueIndex();
        headersLengths[eventIndex] = cursor.getHeadersLength();
        eventTimes[eventIndex] = cursor.getEventTimeMicros();
    }

    /** Samples the values in key order, in which those of one key are adjacent. */
    private boolean isAppendOrderSmaller(PageCompressor compressor) {
        int eventCount = keyIds.length;
        int valueBytes = 0;
        for (int eventIndex = 0; eventIndex < eventCount; eventIndex++) {
            if (keyIds[eventIndex] == KeyDictionary.NULL_KEY_ID) {
                return false;
            }
            valueBytes += Math.max(0, valueLengths[eventIndex]);
        }
        return keys.getKeyCount() > 1
                && ColumnWriter.hasEnoughRepeats(keys.getKeyCount(), eventCount)
                && valueBytes / eventCount <= MAX_APPEND_ORDER_VALUE_BYTES
                && compressor.isIncompressible(new PagePayload(collectValues(), 0, eventCount, valueBytes));
    }

    private void sortEvents() {
        int[] sortedKeyIds = keys.sortKeyIds();
        int[] eventCounts = new int[sortedKeyIds.length];
        for (int keyId : keyIds) {
            eventCounts[keyId]++;
        }
        int[] nextRowIndexes = new int[sortedKeyIds.length];
        int rowIndex = 0;
        for (int keyId : sortedKeyIds) {
            nextRowIndexes[keyId] = rowIndex;
            rowIndex += eventCounts[keyId];
        }
        for (int eventIndex = 0; eventIndex < keyIds.length; eventIndex++) {
            eventIndexes[nextRowIndexes[keyIds[eventIndex]]++] = eventIndex;
        }
    }
}
