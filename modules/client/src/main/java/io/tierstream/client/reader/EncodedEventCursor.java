package io.tierstream.client.reader;

import io.tierstream.client.Event;
import io.tierstream.client.EventCursor;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.EventRecord;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link EventCursor} that reads {@link EncodedEvents} in place. */
public final class EncodedEventCursor implements EventCursor {
    private static final ByteBuffer EMPTY_BUFFER = ByteBuffer.allocate(0);

    private final Iterator<EventBatch> remainingBatches;
    private final EventRecord.Cursor record = new EventRecord.Cursor();

    /** Null before the first event and after the last. The next three buffers share its array. */
    private @Nullable EncodedEvents events;

    private ByteBuffer records = EMPTY_BUFFER;
    private ByteBuffer keyView = EMPTY_BUFFER;
    private ByteBuffer valueView = EMPTY_BUFFER;
    private ByteBuffer decodedValue = EMPTY_BUFFER;
    private int eventIndex;

    /** Each batch must be {@linkplain EventBatch#isEncoded encoded}. */
    public EncodedEventCursor(List<EventBatch> batches) {
        remainingBatches = batches.iterator();
    }

    @Override
    public boolean advance() {
        if (events == null || ++eventIndex == events.size()) {
            if (!remainingBatches.hasNext()) {
                events = null;
                return false;
            }
            events = (EncodedEvents) remainingBatches.next().events();
            eventIndex = 0;
            records = ByteBuffer.wrap(events.getArray());
            keyView = records.duplicate();
            valueView = records.duplicate();
        }
        record.readRecord(records, events.getRecordIndex(eventIndex));
        return true;
    }

    @Override
    public @Nullable ByteBuffer getKey() {
        int keyIndex = EventRecord.getKeyIndex(requireEvents().getRecordIndex(eventIndex));
        return record.isKeyNull()
                ? null
                : keyView.limit(keyIndex + record.getKeyLength()).position(keyIndex);
    }

    @Override
    public @Nullable ByteBuffer getValue() {
        EncodedEvents source = requireEvents();
        if (record.isValuePacked()) {
            return decodeValue(source);
        }
        return record.isValueNull()
                ? null
                : valueView.limit(record.getEndIndex()).position(record.getValueIndex());
    }

    @Override
    public long getEventTimeMicros() {
        requireEvents();
        return record.getEventTimeMicros();
    }

    @Override
    public long getAppendTimeMicros() {
        return requireEvents().getAppendTimeMicros(eventIndex);
    }

    @Override
    public Event toEvent() {
        return requireEvents().get(eventIndex);
    }

    private EncodedEvents requireEvents() {
        if (events == null) {
            throw new IllegalStateException("the cursor is at no event, since advance() has not returned true");
        }
        return events;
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
}
