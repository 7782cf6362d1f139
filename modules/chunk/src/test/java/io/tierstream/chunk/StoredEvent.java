package io.tierstream.chunk;

import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.Header;
import io.tierstream.protocol.model.Bytes;
import java.util.ArrayList;
import java.util.List;

/** An event with value equality. {@code key}, {@code value} and header values may be null. */
record StoredEvent(
        long offset, long appendTimeMicros, Bytes key, Bytes value, long eventTimeMicros, List<StoredHeader> headers) {
    record StoredHeader(String name, Bytes value) {}

    static List<StoredEvent> copyEvents(DecodedSlice slice) {
        List<StoredEvent> events = new ArrayList<>();
        for (int index = 0; index < slice.getEventCount(); index++) {
            events.add(new StoredEvent(
                    slice.getOffset(index),
                    slice.getAppendTimeMicros(index),
                    slice.getKey(index),
                    wrapNullable(slice.getValue(index)),
                    slice.getEventTimeMicros(index),
                    slice.copyHeaders(index).stream()
                            .map(header -> new StoredHeader(header.name(), wrapNullable(header.value())))
                            .toList()));
        }
        return events;
    }

    static Bytes wrapNullable(byte[] array) {
        return array == null ? null : Bytes.wrap(array);
    }

    byte[] encodeRecord() {
        return EventRecord.encode(
                unwrapNullable(key),
                unwrapNullable(value),
                eventTimeMicros,
                headers.stream()
                        .map(header -> new Header(header.name(), unwrapNullable(header.value())))
                        .toList());
    }

    private static byte[] unwrapNullable(Bytes bytes) {
        return bytes == null ? null : bytes.getArray();
    }
}
