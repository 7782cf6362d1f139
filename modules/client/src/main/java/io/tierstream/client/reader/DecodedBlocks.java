package io.tierstream.client.reader;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierstream.client.Event;
import io.tierstream.protocol.codec.CompressedPayload;
import io.tierstream.protocol.codec.FlatBuffer;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.Header;
import io.tierstream.protocol.event.PackedRecords;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The events of pushed {@link EventBlock}s that match a filter, copied to the heap so that no network buffer outlives its
 * message. Decoding needs no cursor, so it may run on any thread.
 */
final class DecodedBlocks {
    private final List<Block> blocks = new ArrayList<>();
    private final List<Event> events = new ArrayList<>();
    private final Map<Integer, Bytes> dictionariesBySlot;
    private int payloadBytes;
    private long byteCount;
    private @Nullable TierstreamException failure;

    /** A block, whose matching events have the indexes [{@code firstEventIndex}, {@code endEventIndex}). */
    record Block(
            long segmentId,
            long firstOffset,
            long endOffset,
            long appendTimeMicros,
            int firstEventIndex,
            int endEventIndex) {}

    /** Decodes the blocks up to the first malformed one, and releases {@code payload}. */
    DecodedBlocks(ByteBuf payload, boolean compressed, Map<Integer, Bytes> dictionariesBySlot, EventFilter filter) {
        this.dictionariesBySlot = dictionariesBySlot;
        ByteBuf buffer = Unpooled.EMPTY_BUFFER;
        try (PackedValue.Decompressor decompressor = PackedValue.openDecompressor()) {
            buffer = compressed ? CompressedPayload.decompressBytes(payload) : payload.retain();
            payloadBytes = buffer.readableBytes();
            ByteBuf view = FlatBuffer.borrowView(buffer);
            int index = view.readerIndex();
            while (index < view.writerIndex()) {
                index += decodeBlock(view, index, filter, decompressor);
            }
        } catch (TierstreamException exception) {
            failure = exception;
        } catch (IndexOutOfBoundsException | IllegalArgumentException exception) {
            failure = new TierstreamException(ErrorCode.DATA_CORRUPT, "an event block is malformed", exception);
        } finally {
            buffer.release();
            payload.release();
        }
    }

    /** Returns the matching events of all blocks. */
    List<Event> getEvents() {
        return events;
    }

    List<Block> getBlocks() {
        return blocks;
    }

    /** Returns the uncompressed length of the blocks. */
    int getPayloadBytes() {
        return payloadBytes;
    }

    /** Returns the estimated memory of the events. */
    long getByteCount() {
        return byteCount;
    }

    /** Returns why the block after {@link #getBlocks} could not be decoded, or null. */
    @Nullable
    TierstreamException getFailure() {
        return failure;
    }

    /**
     * Adds the events of {@code block} from the cursor's position on to {@code output}, and advances the cursor.
     *
     * @throws TierstreamException if the block leaves a gap, or has expired
     */
    void selectEvents(Block block, SegmentCursor cursor, List<Event> output) {
        long startOffset = cursor.getOffset();
        cursor.skipEarlierEvents(block.firstOffset, block.appendTimeMicros);
        cursor.advance(block.firstOffset, block.endOffset, block.appendTimeMicros);
        long endOffset = cursor.getEndOffset();
        boolean whole = startOffset <= block.firstOffset && block.endOffset <= endOffset;
        for (int index = block.firstEventIndex; index < block.endEventIndex; index++) {
            Event event = events.get(index);
            if (whole || (event.offset() >= startOffset && event.offset() < endOffset)) {
                cursor.checkRetained(block.appendTimeMicros);
                output.add(event);
            }
        }
    }

    /** Returns the length of the block. */
    private int decodeBlock(ByteBuf buffer, int blockIndex, EventFilter filter, PackedValue.Decompressor decompressor) {
        int remainingBytes = buffer.writerIndex() - blockIndex;
        int length = remainingBytes < EventBlock.HEADER_BYTES ? 0 : EventBlock.getLength(buffer, blockIndex);
        if (length < EventBlock.HEADER_BYTES || length > remainingBytes) {
            throw new TierstreamException(
                    ErrorCode.DATA_CORRUPT,
                    "event block length=%d is outside the range [%d, %d]"
                            .formatted(length, EventBlock.HEADER_BYTES, remainingBytes));
        }
        long segmentId = EventBlock.getSegmentId(buffer, blockIndex);
        long firstOffset = EventBlock.getFirstOffset(buffer, blockIndex);
        long endOffset = firstOffset + EventBlock.getEventCount(buffer, blockIndex);
        long appendTimeMicros = EventBlock.getAppendTimeMicros(buffer, blockIndex);
        int firstEventIndex = events.size();
        int index = EventBlock.getRecordsIndex(blockIndex);
        if (filter.getTimes().contains(appendTimeMicros)) {
            for (long offset = firstOffset; offset < endOffset; offset++) {
                index += decodeRecord(buffer, index, filter, decompressor, appendTimeMicros, segmentId, offset);
            }
        } else {
            payloadBytes += PackedRecords.computeGrowth(buffer, index, blockIndex + length);
        }
        blocks.add(new Block(segmentId, firstOffset, endOffset, appendTimeMicros, firstEventIndex, events.size()));
        return length;
    }

    private Bytes getDictionary(int slot) {
        Bytes dictionary = dictionariesBySlot.get(slot);
        if (dictionary == null) {
            throw new TierstreamException(ErrorCode.DATA_CORRUPT, "a packed value names the undefined slot=" + slot);
        }
        return dictionary;
    }

    /** Returns the length of the record. */
    private int decodeRecord(
            ByteBuf buffer,
            int index,
            EventFilter filter,
            PackedValue.Decompressor decompressor,
            long appendTimeMicros,
            long segmentId,
            long offset) {
        int recordLength = EventRecord.getLength(buffer, index);
        int valueIndex = EventRecord.getValueIndex(buffer, index);
        int valueLength = index + recordLength - valueIndex;
        boolean packed = EventRecord.isValuePacked(buffer, index);
        int growth = packed ? PackedValue.getPlainLength(buffer, valueIndex) - valueLength : 0;
        payloadBytes += growth;
        byte[] key = EventRecord.isKeyNull(buffer, index)
                ? null
                : ByteBufUtil.getBytes(buffer, EventRecord.getKeyIndex(index), EventRecord.getKeyLength(buffer, index));
        long eventTimeMicros = EventRecord.getEventTimeMicros(buffer, index);
        if (filter.matchesKey(key) && filter.matchesEventTime(eventTimeMicros)) {
            int headersLength = EventRecord.getHeadersLength(buffer, index);
            byte[] value = null;
            if (packed) {
                value = decompressor.copyValue(
                        getDictionary(PackedValue.getSlot(buffer, valueIndex)), buffer, valueIndex);
            } else if (!EventRecord.isValueNull(buffer, index)) {
                value = ByteBufUtil.getBytes(buffer, valueIndex, valueLength);
            }
            List<Header> headers = HeaderLists.decodeHeaders(buffer, valueIndex - headersLength, headersLength);
            events.add(new Event(key, value, headers, eventTimeMicros, appendTimeMicros, segmentId, offset));
            byteCount += recordLength
                    + growth
                    - headersLength
                    + HeaderLists.estimateBytes(headers)
                    + EventBatch.EVENT_OVERHEAD_BYTES;
        }
        return recordLength;
    }
}
