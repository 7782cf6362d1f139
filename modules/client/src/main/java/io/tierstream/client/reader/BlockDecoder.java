package io.tierstream.client.reader;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierstream.client.Event;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import java.util.ArrayList;
import java.util.List;

/** Copies the selected events of pushed {@link EventBlock}s to the heap, so that no network buffer outlives its message. */
final class BlockDecoder {
    private final EventFilter filter;
    private final List<Event> events = new ArrayList<>();
    private long byteCount;

    BlockDecoder(EventFilter filter) {
        this.filter = filter;
    }

    List<Event> getEvents() {
        return events;
    }

    /** Returns the estimated memory of {@link #getEvents}. */
    long getByteCount() {
        return byteCount;
    }

    /**
     * Adds the events of the block at {@code blockIndex} from the cursor's position on, and advances the cursor.
     *
     * @throws TierstreamException if the block leaves a gap
     */
    void decodeBlock(ByteBuf buffer, int blockIndex, SegmentCursor cursor) {
        long startOffset = cursor.getOffset();
        long firstOffset = EventBlock.getFirstOffset(buffer, blockIndex);
        long nextOffset = firstOffset + EventBlock.getEventCount(buffer, blockIndex);
        long appendTimeMicros = EventBlock.getAppendTimeMicros(buffer, blockIndex);
        cursor.advance(firstOffset, nextOffset, appendTimeMicros);
        if (!filter.getTimes().contains(appendTimeMicros)) {
            return;
        }
        long endOffset = Math.min(nextOffset, cursor.getEndOffset());
        int index = EventBlock.getRecordsIndex(blockIndex);
        for (long offset = firstOffset; offset < endOffset; offset++) {
            int recordLength = EventRecord.getLength(buffer, index);
            byte[] key = EventRecord.isKeyNull(buffer, index)
                    ? null
                    : ByteBufUtil.getBytes(
                            buffer, EventRecord.getKeyIndex(index), EventRecord.getKeyLength(buffer, index));
            if (offset >= startOffset && filter.matchesKey(key)) {
                int headersIndex = EventRecord.getHeadersIndex(buffer, index);
                int headersLength = EventRecord.getHeadersLength(buffer, index);
                int valueIndex = headersIndex + headersLength;
                events.add(new Event(
                        key,
                        EventRecord.isValueNull(buffer, index)
                                ? null
                                : ByteBufUtil.getBytes(buffer, valueIndex, index + recordLength - valueIndex),
                        EventRecord.decodeHeaders(buffer, headersIndex, headersLength),
                        EventRecord.getEventTimeMicros(buffer, index),
                        appendTimeMicros,
                        cursor.getSegmentId(),
                        offset));
                byteCount += recordLength + EventBatch.EVENT_OVERHEAD_BYTES;
            }
            index += recordLength;
        }
    }
}
