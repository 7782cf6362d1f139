package io.tierstream.chunk;

import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.Header;
import io.tierstream.protocol.model.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The events of one slice. Accessors take an index in {@code [0, getEventCount())}, in offset order. It borrows the
 * buffer that it was decoded from, and owns nothing that needs a release; what the accessors return outlives that buffer.
 * Immutable.
 */
public final class DecodedSlice {
    private final long firstOffset;

    /** The index of each event's row. */
    private final int[] rowIndexes;

    // Indexed by row.
    private final @Nullable Bytes[] keys;
    private final long[] appendTimes;
    private final long[] eventTimes;
    private final int[] headerStartIndexes;
    private final BinaryColumn values;

    private final HeaderColumns headers;

    DecodedSlice(
            long firstOffset,
            int[] rowIndexes,
            @Nullable Bytes[] keys,
            long[] appendTimes,
            long[] eventTimes,
            HeaderColumns headers,
            BinaryColumn values) {
        this.firstOffset = firstOffset;
        this.rowIndexes = rowIndexes;
        this.keys = keys;
        this.appendTimes = appendTimes;
        this.eventTimes = eventTimes;
        this.headers = headers;
        this.values = values;
        headerStartIndexes = headers.computeRowStartIndexes(rowIndexes.length);
    }

    public int getEventCount() {
        return rowIndexes.length;
    }

    public long getOffset(int eventIndex) {
        return firstOffset + eventIndex;
    }

    public long getAppendTimeMicros(int eventIndex) {
        return appendTimes[rowIndexes[eventIndex]];
    }

    /** Returns the event time, or {@link EventRecord#NO_EVENT_TIME}. */
    public long getEventTimeMicros(int eventIndex) {
        return eventTimes[rowIndexes[eventIndex]];
    }

    /** Returns the key without a copy. Events with equal keys may share the object. */
    public @Nullable Bytes getKey(int eventIndex) {
        return keys[rowIndexes[eventIndex]];
    }

    /** Returns the length of the value, which is 0 when it is null. */
    public int getValueLength(int eventIndex) {
        return values.getLength(rowIndexes[eventIndex]);
    }

    public byte @Nullable [] copyValue(int eventIndex) {
        return values.copyEntry(rowIndexes[eventIndex]);
    }

    public List<Header> copyHeaders(int eventIndex) {
        int rowIndex = rowIndexes[eventIndex];
        return headers.copyRow(headerStartIndexes[rowIndex], headerStartIndexes[rowIndex + 1]);
    }
}
