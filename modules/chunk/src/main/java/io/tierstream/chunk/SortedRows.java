package io.tierstream.chunk;

import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.EventTimeRanges;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The events of a {@link SliceInput} in (key, offset) order, as columns. One pass in append order reads every record
 * header; a counting sort by the rank of each distinct key then gives the row order. Small incompressible values stay
 * in append order. It borrows the input's buffers, and reuses its arrays for the next slice. Not thread-safe.
 */
final class SortedRows {
    /** Key order costs about 5 bytes an event in offsets and times, which is under 3% of larger values. */
    private static final int MAX_APPEND_ORDER_VALUE_BYTES = 192;

    /** The prefix of a record that holds its header, a key of a usual length and its event time. */
    private static final int PREFETCHED_RECORD_BYTES = 48;

    /** A packed value is copied as its record is scanned. */
    private static final int PREFETCHED_PACKED_RECORD_BYTES = 240;

    private final EventValues values;
    private final PageCompressor compressor;
    private final EventRecord.Cursor cursor = new EventRecord.Cursor();
    private KeyDictionary keys = new KeyDictionary();
    private int eventCount;
    private long firstOffset;
    private boolean keyOrder;

    // Indexed by event, in append order.
    private int[] keyIds = {};
    private long[] appendTimes = {};
    private long[] eventTimes = {};
    private int[] headersLengths = {};

    private boolean anyHeaders;
    private boolean anyEventTime;

    /** The index of each row's event. */
    private int[] eventIndexes = {};

    // The results of the methods that collect a column, which are valid until the next call and may be longer than it.
    private int[] intColumn = {};
    private long[] longColumn = {};

    /** Loading a slice fills {@code values}. */
    SortedRows(EventValues values, PageCompressor compressor) {
        this.values = values;
        this.compressor = compressor;
    }

    void loadSlice(SliceInput input) {
        eventCount = input.getEventCount();
        firstOffset = input.getFirstOffset();
        if (eventIndexes.length < eventCount) {
            int capacity = Math.max(eventCount, 2 * eventIndexes.length);
            keyIds = new int[capacity];
            appendTimes = new long[capacity];
            eventTimes = new long[capacity];
            headersLengths = new int[capacity];
            eventIndexes = new int[capacity];
            intColumn = new int[capacity];
            longColumn = new long[capacity];
        }
        keys = new KeyDictionary();
        values.startSlice(input, eventIndexes);
        anyEventTime = false;
        anyHeaders = false;
        scanBlocks(input);
        sortEvents();
        keyOrder = !isAppendOrderSmaller();
        if (!keyOrder) {
            for (int rowIndex = 0; rowIndex < eventCount; rowIndex++) {
                eventIndexes[rowIndex] = rowIndex;
            }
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
        for (int rowIndex = 0; rowIndex < eventCount; rowIndex++) {
            intColumn[rowIndex] = keyIds[eventIndexes[rowIndex]];
        }
        return intColumn;
    }

    long[] collectOffsets() {
        for (int rowIndex = 0; rowIndex < eventCount; rowIndex++) {
            longColumn[rowIndex] = firstOffset + eventIndexes[rowIndex];
        }
        return longColumn;
    }

    long[] collectAppendTimes() {
        return permuteToRowOrder(appendTimes);
    }

    long[] collectEventTimes() {
        return permuteToRowOrder(eventTimes);
    }

    EventTimeRanges coverEventTimes() {
        return EventTimeRanges.coverTimes(
                Arrays.copyOf(eventTimes, anyEventTime ? eventCount : 0), EventRecord.NO_EVENT_TIME);
    }

    /** Returns null if no event has a header. */
    @Nullable
    HeaderColumns collectHeaders() {
        if (!anyHeaders) {
            return null;
        }
        HeaderColumns headers = HeaderColumns.create(eventCount);
        for (int rowIndex = 0; rowIndex < eventCount; rowIndex++) {
            int length = headersLengths[eventIndexes[rowIndex]];
            headers.addRow(values.getView(rowIndex), values.getByteIndex(rowIndex) - length, length);
        }
        return headers;
    }

    private long[] permuteToRowOrder(long[] column) {
        for (int rowIndex = 0; rowIndex < eventCount; rowIndex++) {
            longColumn[rowIndex] = column[eventIndexes[rowIndex]];
        }
        return longColumn;
    }

    private void scanBlocks(SliceInput input) {
        int eventIndex = 0;
        int prefetchedCount = 0;
        var prefetcher = new Prefetcher(
                EventRecord.Cursor::getLength,
                input.getPackedBlockBytes() > 0 ? PREFETCHED_PACKED_RECORD_BYTES : PREFETCHED_RECORD_BYTES);
        for (int blockNumber = 0; blockNumber < input.getBlockCount(); blockNumber++) {
            if (blockNumber == prefetchedCount) {
                prefetchedCount = prefetchBlocks(prefetcher, input, blockNumber);
            }
            BlockBuffer buffer = input.getBuffer(blockNumber);
            int endIndex = input.getEndIndex(blockNumber);
            for (int index = input.getRecordsIndex(blockNumber); index < endIndex; index = cursor.getEndIndex()) {
                appendTimes[eventIndex] = input.getAppendTimeMicros(blockNumber);
                scanRecord(eventIndex++, blockNumber, buffer, index);
            }
        }
    }

    /** Loads the record headers of a group of blocks, and returns the number of the block that follows it. */
    @SuppressWarnings("ReferenceEquality")
    private static int prefetchBlocks(Prefetcher prefetcher, SliceInput input, int firstNumber) {
        int number = firstNumber;
        for (; number < input.getBlockCount() && !prefetcher.isGroupFull(); number++) {
            BlockBuffer buffer = input.getBuffer(number);
            if (number == 0 || buffer != input.getBuffer(number - 1)) {
                buffer.checkAccessible();
            }
            prefetcher.addRange(buffer.getView(), input.getRecordsIndex(number), input.getEndIndex(number));
        }
        prefetcher.loadGroup();
        return number;
    }

    private void scanRecord(int eventIndex, int blockNumber, BlockBuffer buffer, int recordIndex) {
        cursor.readRecord(buffer.getView(), recordIndex);
        keyIds[eventIndex] = cursor.isKeyNull()
                ? KeyDictionary.NULL_KEY_ID
                : keys.internKey(buffer.getView(), EventRecord.getKeyIndex(recordIndex), cursor.getKeyLength());
        values.setValue(eventIndex, blockNumber, cursor);
        headersLengths[eventIndex] = cursor.getHeadersLength();
        eventTimes[eventIndex] = cursor.getEventTimeMicros();
        anyHeaders |= cursor.getHeadersLength() > 0;
        anyEventTime |= cursor.getEventTimeMicros() != EventRecord.NO_EVENT_TIME;
    }

    /** Samples the values in key order, in which those of one key are adjacent and null keys are first. */
    private boolean isAppendOrderSmaller() {
        int valueBytes = 0;
        for (int rowIndex = 0; rowIndex < eventCount; rowIndex++) {
            valueBytes += values.getLength(rowIndex);
        }
        return keyIds[eventIndexes[0]] != KeyDictionary.NULL_KEY_ID
                && keys.getKeyCount() > 1
                && ColumnWriter.hasEnoughRepeats(keys.getKeyCount(), eventCount)
                && valueBytes / eventCount <= MAX_APPEND_ORDER_VALUE_BYTES
                && compressor.isIncompressible(new PagePayload(values, 0, eventCount, valueBytes));
    }

    private void sortEvents() {
        int[] sortedKeyIds = keys.sortKeyIds();
        int[] eventCounts = new int[sortedKeyIds.length];
        for (int eventIndex = 0; eventIndex < eventCount; eventIndex++) {
            eventCounts[keyIds[eventIndex]]++;
        }
        int[] nextRowIndexes = new int[sortedKeyIds.length];
        int rowIndex = 0;
        for (int keyId : sortedKeyIds) {
            nextRowIndexes[keyId] = rowIndex;
            rowIndex += eventCounts[keyId];
        }
        for (int eventIndex = 0; eventIndex < eventCount; eventIndex++) {
            eventIndexes[nextRowIndexes[keyIds[eventIndex]]++] = eventIndex;
        }
    }
}
