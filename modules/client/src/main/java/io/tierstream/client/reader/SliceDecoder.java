package io.tierstream.client.reader;

import io.tierstream.chunk.DecodedSlice;
import io.tierstream.client.Event;
import io.tierstream.client.cluster.TimeBounds;
import io.tierstream.protocol.event.Header;
import io.tierstream.protocol.model.Bytes;
import java.util.ArrayList;
import java.util.List;

/** Selects the events of a decoded slice by a filter, and by its cursor's append times and offsets. Runs on any thread. */
record SliceDecoder(EventFilter filter, TimeBounds times, long segmentId, long startOffset, long endOffset) {
    /** A part ends at this size. It bounds a poll, and the distance between two positions that a consumer can save. */
    private static final int PART_BYTES = 256 << 10;

    /** Consecutive selected events, at least one, and their estimated memory. */
    record Part(List<Event> events, long byteCount) {}

    record Result(List<Part> parts) {
        static final Result EMPTY = new Result(List.of());

        long computeByteCount() {
            return parts.stream().mapToLong(Part::byteCount).sum();
        }
    }

    Result selectEvents(DecodedSlice decoded) {
        List<Part> parts = new ArrayList<>();
        List<Event> events = new ArrayList<>();
        long selectedBytes = 0;
        for (int index = 0; index < decoded.getEventCount(); index++) {
            Bytes sharedKey = decoded.getKey(index);
            byte[] key = sharedKey == null ? null : sharedKey.getArray();
            byte[] value = decoded.getValue(index);
            long offset = decoded.getOffset(index);
            long appendTimeMicros = decoded.getAppendTimeMicros(index);
            long eventBytes = (long) EventBatch.EVENT_OVERHEAD_BYTES
                    + (value == null ? 0 : value.length)
                    + (key == null ? 0 : key.length);
            if (offset >= startOffset
                    && offset < endOffset
                    && times.contains(appendTimeMicros)
                    && filter.matchesEventTime(decoded.getEventTimeMicros(index))
                    && filter.matchesKey(key)) {
                List<Header> headers = HeaderLists.compactHeaders(decoded.copyHeaders(index));
                events.add(new Event(
                        key == null ? null : key.clone(),
                        value,
                        headers,
                        decoded.getEventTimeMicros(index),
                        appendTimeMicros,
                        segmentId,
                        offset));
                eventBytes += HeaderLists.estimateBytes(headers);
                selectedBytes += eventBytes;
                if (selectedBytes >= PART_BYTES) {
                    parts.add(new Part(events, selectedBytes));
                    events = new ArrayList<>();
                    selectedBytes = 0;
                }
            }
        }
        if (!events.isEmpty()) {
            parts.add(new Part(events, selectedBytes));
        }
        return new Result(parts);
    }
}
