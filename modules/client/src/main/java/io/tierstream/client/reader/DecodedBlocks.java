package io.tierstream.client.reader;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.client.Event;
import io.tierstream.protocol.codec.CompressedPayload;
import io.tierstream.protocol.codec.FlatBuffer;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.event.PackedRecords;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The events of pushed {@link EventBlock}s that match a filter, on the heap, so that no network buffer outlives its message. Decoding
 * needs no cursor, so it may run on any thread.
 */
final class DecodedBlocks {
    private final List<Block> blocks = new ArrayList<>();

    /** The same events as {@link #encoded}, or null if they stay encoded. */
    private final @Nullable List<Event> decoded;

    private EncodedEvents encoded = new EncodedEvents(Unpooled.EMPTY_BUFFER, new Bytes[0]);
    private int selectedCount;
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

    /**
     * Decodes the blocks up to the first malformed one, and releases {@code payload}.
     *
     * @param deferred whether to locate the events only, and leave them as {@link EncodedEvents}
     */
    DecodedBlocks(
            ByteBuf payload,
            boolean compressed,
            @Nullable Bytes[] dictionariesBySlot,
            EventFilter filter,
            boolean deferred) {
        decoded = deferred ? null : new ArrayList<>();
        ByteBuf buffer = Unpooled.EMPTY_BUFFER;
        try {
            buffer = compressed ? CompressedPayload.decompressBytes(payload) : payload.retain();
            payloadBytes = buffer.readableBytes();
            ByteBuf view = FlatBuffer.borrowView(buffer.readerIndex() == 0 ? buffer : buffer.slice());
            encoded = new EncodedEvents(view, dictionariesBySlot);
            for (int index = 0; index < view.writerIndex(); ) {
                index += decodeBlock(view, index, filter);
            }
        } catch (TierstreamException exception) {
            failure = exception;
        } catch (IndexOutOfBoundsException | IllegalArgumentException exception) {
            failure = new TierstreamException(ErrorCode.DATA_CORRUPT, "an event block is malformed", exception);
        } finally {
            if (deferred && !encoded.isEmpty()) {
                encoded.copyRecords();
                byteCount = Math.max(byteCount, encoded.getArray().length);
            }
            buffer.release();
            payload.release();
        }
    }

    /** Returns the matching events of all blocks. */
    List<Event> getEvents() {
        return decoded == null ? encoded : decoded;
    }

    /** Drops the events that {@link #selectEvents} has not selected, and returns the others. */
    List<Event> finishSelection() {
        encoded.truncateEvents(selectedCount);
        if (decoded != null) {
            decoded.subList(selectedCount, decoded.size()).clear();
        }
        return getEvents();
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
     * Selects the events of {@code block} from the cursor's position on, and advances the cursor. Blocks must be in order.
     *
     * @throws TierstreamException if the block leaves a gap, or has expired
     */
    void selectEvents(Block block, SegmentCursor cursor) {
        long startOffset = cursor.getOffset();
        cursor.skipEarlierEvents(block.firstOffset, block.appendTimeMicros);
        cursor.advance(block.firstOffset, block.endOffset, block.appendTimeMicros);
        long endOffset = cursor.getEndOffset();
        for (int index = block.firstEventIndex; index < block.endEventIndex; index++) {
            long offset = encoded.getOffset(index);
            if (offset >= startOffset && offset < endOffset) {
                cursor.checkRetained(block.appendTimeMicros);
                if (index > selectedCount) {
                    encoded.moveEvent(index, selectedCount);
                    if (decoded != null) {
                        decoded.set(selectedCount, decoded.get(index));
                    }
                }
                selectedCount++;
            }
        }
    }

    /** Returns the length of the block. */
    private int decodeBlock(ByteBuf buffer, int blockIndex, EventFilter filter) {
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
        int firstEventIndex = encoded.size();
        int index = EventBlock.getRecordsIndex(blockIndex);
        if (filter.getTimes().contains(appendTimeMicros)) {
            for (long offset = firstOffset; offset < endOffset; offset++) {
                index += decodeRecord(buffer, index, filter, appendTimeMicros, segmentId, offset);
            }
        } else {
            payloadBytes += PackedRecords.computeGrowth(buffer, index, blockIndex + length);
        }
        blocks.add(new Block(segmentId, firstOffset, endOffset, appendTimeMicros, firstEventIndex, encoded.size()));
        return length;
    }

    /** Returns the length of the record. */
    private int decodeRecord(
            ByteBuf buffer, int index, EventFilter filter, long appendTimeMicros, long segmentId, long offset) {
        int recordLength = EventRecord.getLength(buffer, index);
        int valueIndex = EventRecord.getValueIndex(buffer, index);
        int valueLength = index + recordLength - valueIndex;
        Objects.checkFromIndexSize(valueIndex, valueLength, buffer.writerIndex());
        int growth = 0;
        if (EventRecord.isValuePacked(buffer, index)) {
            growth = PackedValue.getPlainLength(buffer, valueIndex) - valueLength;
            encoded.getDictionary(PackedValue.getSlot(buffer, valueIndex));
        }
        payloadBytes += growth;
        if (filter.matchesRecord(buffer, index)) {
            encoded.addEvent(segmentId, offset, appendTimeMicros, index);
            byteCount += recordLength + growth + EventBatch.EVENT_OVERHEAD_BYTES;
            if (decoded != null) {
                Event event = encoded.get(decoded.size());
                decoded.add(event);
                byteCount += HeaderLists.estimateBytes(event.headers()) - EventRecord.getHeadersLength(buffer, index);
            }
        }
        return recordLength;
    }
}
