package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * References to consecutive {@link EventBlock}s of one segment, which become one slice. It neither copies nor retains
 * them: the caller keeps the buffers alive and unmodified until {@link ChunkWriter#writeChunk} returns. Only absolute
 * reads are used, so other threads may read the same buffers. Not thread-safe.
 */
public final class SliceInput {
    /** The limit on {@link #getRecordBytes}, which keeps an encoded slice within one message. */
    public static final int MAX_RECORD_BYTES = 32 << 20;

    /** A reader holds an object for each event of a slice, so a slice of tiny events is full at this count. */
    public static final int FULL_EVENT_COUNT = 128 << 10;

    private final String streamName;
    private final long segmentId;
    private final List<ByteBuf> buffers = new ArrayList<>();
    private final IntArrayList blockIndexes = new IntArrayList();
    private final IntArrayList blockLengths = new IntArrayList();
    private final Prefetcher prefetcher = new Prefetcher();
    private long firstOffset;
    private int eventCount;
    private int recordBytes;

    public SliceInput(String streamName, long segmentId) {
        this.streamName = streamName;
        this.segmentId = segmentId;
    }

    /**
     * Adds the block at {@code blockIndex}, whose records have been validated. A block without events is ignored.
     *
     * @throws IllegalArgumentException when the block belongs to another segment, does not start at the end of the
     *     previous block, or makes the slice exceed {@link #MAX_RECORD_BYTES}; the input is then unchanged
     */
    public void addBlock(ByteBuf buffer, int blockIndex) {
        int blockEventCount = EventBlock.getEventCount(buffer, blockIndex);
        if (blockEventCount == 0) {
            return;
        }
        long blockSegmentId = EventBlock.getSegmentId(buffer, blockIndex);
        if (blockSegmentId != segmentId) {
            throw new IllegalArgumentException(
                    "block has segmentId=%d, expected %d".formatted(blockSegmentId, segmentId));
        }
        long blockOffset = EventBlock.getFirstOffset(buffer, blockIndex);
        if (eventCount > 0 && blockOffset != firstOffset + eventCount) {
            throw new IllegalArgumentException("block of segmentId=%d has firstOffset=%d, expected %d"
                    .formatted(segmentId, blockOffset, firstOffset + eventCount));
        }
        long newRecordBytes = (long) recordBytes + EventBlock.getLength(buffer, blockIndex) - EventBlock.HEADER_BYTES;
        if (newRecordBytes > MAX_RECORD_BYTES) {
            throw new IllegalArgumentException("recordBytes=%d of a slice of segmentId=%d exceeds the limit of %d"
                    .formatted(newRecordBytes, segmentId, MAX_RECORD_BYTES));
        }
        buffers.add(buffer);
        blockIndexes.add(blockIndex);
        blockLengths.add(EventBlock.getLength(buffer, blockIndex));
        firstOffset = blockOffset - eventCount;
        eventCount += blockEventCount;
        recordBytes = (int) newRecordBytes;
    }

    /**
     * Adds a copy of the events of a stored slice of this segment, in order to merge slices. It borrows {@code bytes} only
     * during the call.
     *
     * @throws TierstreamException with {@code DATA_CORRUPT} when {@code bytes} is not that slice
     * @throws IllegalArgumentException as {@link #addBlock} does; the input must then be discarded
     */
    public void addSlice(Slice slice, ByteBuf bytes) {
        DecodedSlice decoded = SliceReader.decodeSlice(slice, bytes);
        List<byte[]> records = new ArrayList<>();
        int blockRecordBytes = 0;
        ByteBuf blocks = Unpooled.buffer(slice.recordBytes() + EventBlock.HEADER_BYTES * decoded.countAppendTimes());
        for (int index = 0; index < decoded.getEventCount(); index++) {
            Bytes key = decoded.getKey(index);
            byte[] record = EventRecord.encode(
                    key == null ? null : key.getArray(),
                    decoded.getValue(index),
                    decoded.getEventTimeMicros(index),
                    decoded.copyHeaders(index));
            records.add(record);
            blockRecordBytes += record.length;
            long timeMicros = decoded.getAppendTimeMicros(index);
            if (index + 1 == decoded.getEventCount() || decoded.getAppendTimeMicros(index + 1) != timeMicros) {
                int blockIndex = blocks.writerIndex();
                long blockOffset = decoded.getOffset(index) + 1 - records.size();
                EventBlock.writeHeader(
                        blocks, blockRecordBytes, records.size(), segmentId, blockOffset, timeMicros, 0, 0);
                records.forEach(blocks::writeBytes);
                addBlock(blocks, blockIndex);
                records.clear();
                blockRecordBytes = 0;
            }
        }
    }

    /** Returns whether {@link #addSlice} would keep this input within {@link #MAX_RECORD_BYTES} and {@link #FULL_EVENT_COUNT}. */
    public boolean hasRoomFor(Slice slice) {
        return eventCount == 0
                || ((long) recordBytes + slice.recordBytes() <= MAX_RECORD_BYTES
                        && (long) eventCount + slice.eventCount() <= FULL_EVENT_COUNT);
    }

    /** Returns whether the next block belongs in another slice, when slices are cut at {@code sliceBytes}. */
    public boolean isFull(int sliceBytes) {
        return recordBytes >= sliceBytes || eventCount >= FULL_EVENT_COUNT;
    }

    public String getStreamName() {
        return streamName;
    }

    public long getSegmentId() {
        return segmentId;
    }

    public int getEventCount() {
        return eventCount;
    }

    /** Returns the total length of the event records, without block headers. */
    public int getRecordBytes() {
        return recordBytes;
    }

    long getFirstOffset() {
        return firstOffset;
    }

    int getBlockCount() {
        return buffers.size();
    }

    /** Loads the group of blocks that starts at {@code firstNumber} into the CPU cache. */
    void prefetchBlocks(int firstNumber) {
        int endNumber = Math.min(firstNumber + Prefetcher.GROUP_SIZE, getBlockCount());
        for (int number = firstNumber; number < endNumber; number++) {
            prefetcher.loadRange(getBuffer(number), getBlockIndex(number), blockLengths.getInt(number));
        }
    }

    ByteBuf getBuffer(int blockNumber) {
        return buffers.get(blockNumber);
    }

    int getBlockIndex(int blockNumber) {
        return blockIndexes.getInt(blockNumber);
    }

    long getAppendTimeMicros(int blockNumber) {
        return EventBlock.getAppendTimeMicros(getBuffer(blockNumber), getBlockIndex(blockNumber));
    }
}
