package io.tierstream.client.reader;

import io.tierstream.client.Event;
import io.tierstream.client.EventCursor;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.EventRecord;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link EventCursor} over consecutive lists of events. It reads {@link EncodedEvents} in place. */
public final class ListCursor implements EventCursor {
    private static final ByteBuffer EMPTY_BUFFER = ByteBuffer.allocate(0);

    private final Iterator<List<Event>> remainingLists;
    private final EventRecord.Cursor record = new EventRecord.Cursor();
    private List<Event> events = List.of();
    private int eventIndex;

    /** {@link #events}, if they are encoded. The next three buffers then share their array. */
    private @Nullable EncodedEvents encoded;

    private ByteBuffer records = EMPTY_BUFFER;
    private ByteBuffer keyView = EMPTY_BUFFER;
    private ByteBuffer valueView = EMPTY_BUFFER;
    private ByteBuffer decodedValue = EMPTY_BUFFER;

    public ListCursor(List<List<Event>> lists) {
        remainingLists = lists.iterator();
    }

    @Override
    public boolean advance() {
        eventIndex++;
        while (eventIndex >= events.size()) {
            if (!remainingLists.hasNext()) {
                startList(List.of());
                return false;
            }
            startList(remainingLists.next());
        }
        if (encoded != null) {
            record.readRecord(records, encoded.getRecordIndex(eventIndex));
        }
        return true;
    }

    @Override
    public @Nullable ByteBuffer getKey() {
        if (encoded == null) {
            return wrapArray(toEvent().key());
        }
        int keyIndex = EventRecord.getKeyIndex(encoded.getRecordIndex(eventIndex));
        return record.isKeyNull()
                ? null
                : keyView.limit(keyIndex + record.getKeyLength()).position(keyIndex);
    }

    @Override
    public @Nullable ByteBuffer getValue() {
        if (encoded == null) {
            return wrapArray(toEvent().value());
        } else if (record.isValuePacked()) {
            return decodeValue(encoded);
        }
        return record.isValueNull()
                ? null
                : valueView.limit(record.getEndIndex()).position(record.getValueIndex());
    }

    @Override
    public long getEventTimeMicros() {
        return encoded == null ? toEvent().eventTimeMicros() : record.getEventTimeMicros();
    }

    @Override
    public long getAppendTimeMicros() {
        return encoded == null ? toEvent().appendTimeMicros() : encoded.getAppendTimeMicros(eventIndex);
    }

    @Override
    public Event toEvent() {
        if (events.isEmpty()) {
            throw new IllegalStateException("the cursor is at no event, since advance() has not returned true");
        }
        return events.get(eventIndex);
    }

    private void startList(List<Event> list) {
        events = list;
        eventIndex = 0;
        encoded = list instanceof EncodedEvents encodedList ? encodedList : null;
        if (encoded != null) {
            records = ByteBuffer.wrap(encoded.getArray());
            keyView = records.duplicate();
            valueView = records.duplicate();
        }
    }

    private ByteBuffer decodeValue(EncodedEvents source) {
        byte[] input = records.array();
        int index = record.getValueIndex();
        int capacity = PackedValue.getPlainLength(input, index) + PackedValue.OUTPUT_PADDING_BYTES;
        if (decodedValue.capacity() < capacity) {
            decodedValue = ByteBuffer.allocate(2 * capacity);
        }
        try (PackedValue.Decompressor decompressor = PackedValue.openDecompressor()) {
            int length = decompressor.decodeValue(
                    source.getDictionary(PackedValue.getSlot(input, index)), input, index, decodedValue.array(), 0);
            return decodedValue.limit(length).position(0);
        }
    }

    private static @Nullable ByteBuffer wrapArray(byte @Nullable [] array) {
        return array == null ? null : ByteBuffer.wrap(array);
    }
}
