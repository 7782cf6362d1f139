package io.tierstream.client.reader;

import io.netty.buffer.ByteBuf;
import io.tierstream.chunk.DecodedSlice;
import io.tierstream.chunk.SliceReader;
import io.tierstream.client.Event;
import io.tierstream.protocol.event.Header;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Slice;
import java.util.ArrayList;
import java.util.List;

/** Turns the stored bytes of one slice into the selected events with offsets in a half-open range. Runs on any thread. */
record SliceDecoder(EventFilter filter, long segmentId, Slice slice, long startOffset, long endOffset) {
    /**
     * The selected events.
     *
     * @param byteCount their estimated memory
     * @param meanEventBytes the same estimate for one event of the slice, selected or not
     */
    record Result(List<Event> events, long byteCount, long meanEventBytes) {
        static final Result EMPTY = new Result(List.of(), 0, 0);
    }

    /** Takes ownership of {@code bytes}. Throws {@code DATA_CORRUPT} if they are not the slice. */
    Result decodeAndRelease(ByteBuf bytes) {
        try {
            return selectEvents(SliceReader.decodeSlice(slice, bytes));
        } finally {
            bytes.release();
        }
    }

    private Result selectEvents(DecodedSlice decoded) {
        List<Event> events = new ArrayList<>();
        long selectedBytes = 0;
        long totalBytes = 0;
        for (int index = 0; index < decoded.getEventCount(); index++) {
            Bytes sharedKey = decoded.getKey(index);
            byte[] key = sharedKey == null ? null : sharedKey.getArray();
            long offset = decoded.getOffset(index);
            long appendTimeMicros = decoded.getAppendTimeMicros(index);
            long eventBytes = (long) EventBatch.EVENT_OVERHEAD_BYTES
                    + decoded.getValueLength(index)
                    + (key == null ? 0 : key.length);
            if (offset >= startOffset
                    && offset < endOffset
                    && filter.getTimes().contains(appendTimeMicros)
                    && filter.matchesKey(key)) {
                List<Header> headers = decoded.copyHeaders(index);
                events.add(new Event(
                        key == null ? null : key.clone(),
                        decoded.copyValue(index),
                        headers,
                        decoded.getEventTimeMicros(index),
                        appendTimeMicros,
                        segmentId,
                        offset));
                eventBytes += headers.isEmpty() ? 0 : estimateBytes(headers);
                selectedBytes += eventBytes;
            }
            totalBytes += eventBytes;
        }
        return new Result(events, selectedBytes, totalBytes / Math.max(decoded.getEventCount(), 1));
    }

    private static long estimateBytes(List<Header> headers) {
        long byteCount = 0;
        for (Header header : headers) {
            byte[] value = header.value();
            byteCount += EventBatch.EVENT_OVERHEAD_BYTES + header.name().length() + (value == null ? 0 : value.length);
        }
        return byteCount;
    }
}
