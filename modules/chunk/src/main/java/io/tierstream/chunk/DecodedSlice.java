package io.tierstream.chunk;

import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.Header;
import io.tierstream.protocol.model.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The events of one slice, or of some of its pages. Accessors take an index in {@code [0, getEventCount())}, in offset order. It does not refer to the
 * buffer that it was decoded from.
 */
public final class DecodedSlice {
    /** The index of each event's row. */
    private final int[] rowIndexes;

    // Indexed by row.
    private final long[] offsets;
    private final @Nullable Bytes[] keys;
    private final long[] appendTimes;
    private final long[] eventTimes;
    private final int[] headerStartIndexes;

    /** Starts at the row {@code firstValueRowIndex}. */
    private final byte[] @Nullable [] values;

    private final int firstValueRowIndex;
    private final HeaderColumns headers;

    DecodedSlice(
            int[] rowIndexes,
            long[] offsets,
            @Nullable Bytes[] keys,
            long[] appendTimes,
            long[] eventTimes,
            HeaderColumns headers,
            byte[] @Nullable [] values,
            int firstValueRowIndex) {
        this.offsets = offsets;
        this.firstValueRowIndex = firstValueRowIndex;
        this.rowIndexes = rowIndexes;
        this.keys = keys;
        this.appendTimes = appendTimes;
        this.eventTimes = eventTimes;
        this.headers = headers;
        this.values = values;
        headerStartIndexes = headers.computeRowStartIndexes(offsets.length);
    }

    public int getEventCount() {
        return rowIndexes.length;
    }

    public long getOffset(int eventIndex) {
        return offsets[rowIndexes[eventIndex]];
    }

    public long getAppendTimeMicros(int eventIndex) {
        return appendTimes[rowIndexes[eventIndex]];
    }

    /** Returns the number of distinct append times. */
    int countAppendTimes() {
        int count = 1;
        for (int eventIndex = 1; eventIndex < getEventCount(); eventIndex++) {
            count += getAppendTimeMicros(eventIndex) == getAppendTimeMicros(eventIndex - 1) ? 0 : 1;
        }
        return count;
    }

    /** Returns the event time, or {@link EventRecord#NO_EVENT_TIME}. */
    public long getEventTimeMicros(int eventIndex) {
        return eventTimes[rowIndexes[eventIndex]];
    }

    /** Returns the key without a copy. Events with equal keys may share the object. */
    public @Nullable Bytes getKey(int eventIndex) {
        return keys[rowIndexes[eventIndex]];
    }

    /** Returns the value without a copy. No other event shares the array. */
    public byte @Nullable [] getValue(int eventIndex) {
        return values[rowIndexes[eventIndex] - firstValueRowIndex];
    }

    public List<Header> copyHeaders(int eventIndex) {
        int rowIndex = rowIndexes[eventIndex];
        return headers.copyRow(headerStartIndexes[rowIndex], headerStartIndexes[rowIndex + 1]);
    }
}
