package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.event.EventBlock;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.model.TierstreamException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * References to consecutive {@link EventBlock}s of one segment, which become one slice. It neither copies nor retains
 * them: the caller keeps the buffers alive and unmodified until {@link ChunkWriter#writeChunk} returns. Only absolute
 * reads are used, so other threads may read the same buffers. Not thread-safe.
 */
public final class SliceInput {
    /** The limit on {@link #getRecordBytes}, which readers rely on. {@link ChunkLimits} can be lower. */
    public static final int MAX_RECORD_BYTES = 32 << 20;

    /** A reader holds an object for each event of a slice, so a slice of tiny events is full at this count. */
    public static final int FULL_EVENT_COUNT = 128 << 10;

    private static final int LONGS_PER_BLOCK = 2;

    private final String streamName;
    private final long segmentId;
    private BlockBuffer[] buffers;

    /** For each block: the start and end index of its records in the halves of one element, and its append time in the next. */
    private long[] blockFields;

    private int blockCount;
    private long firstOffset;
    private int eventCount;
    private int recordBytes;
    private int packedBlockBytes;
    private @Nullable Long previousAppendTimeMicros;

    public SliceInput(String streamName, long segmentId) {
        this(streamName, segmentId, 1);
    }

    /** {@code expectedBlockCount} is at least 1, and only sizes arrays. */
    public SliceInput(String streamName, long segmentId, int expectedBlockCount) {
        buffers = new BlockBuffer[expectedBlockCount];
        blockFields = new long[LONGS_PER_BLOCK * expectedBlockCount];
        this.streamName = streamName;
        this.segmentId = segmentId;
    }

    /**
     * Adds the block at {@code blockIndex}, whose records have been validated and are plain. A block without events is ignored.
     *
     * @throws IllegalArgumentException when the block belongs to another segment, does not start at the end of the
     *     previous block, or makes the slice exceed {@link #MAX_RECORD_BYTES}; the input is then unchanged
     */
    public void addBlock(ByteBuf buffer, int blockIndex) {
        addBlock(new BlockBuffer(buffer, BlockBuffer.NO_DICTIONARIES), blockIndex);
    }

    void addBlock(BlockBuffer blocks, int blockIndex) {
        ByteBuffer buffer = blocks.getView();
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
        int blockLength = EventBlock.getLength(buffer, blockIndex);
        long newRecordBytes = (long) recordBytes
                + blocks.computeRecordBytes(EventBlock.getRecordsIndex(blockIndex), blockIndex + blockLength);
        if (newRecordBytes > MAX_RECORD_BYTES) {
            throw new IllegalArgumentException("recordBytes=%d of a slice of segmentId=%d exceeds the limit of %d"
                    .formatted(newRecordBytes, segmentId, MAX_RECORD_BYTES));
        }
        firstOffset = blockOffset - eventCount;
        addRecords(
                blocks,
                EventBlock.getRecordsIndex(blockIndex),
                blockIndex + blockLength,
                EventBlock.getAppendTimeMicros(buffer, blockIndex));
        eventCount += blockEventCount;
        recordBytes = (int) newRecordBytes;
    }

    private void addRecords(BlockBuffer blocks, int startIndex, int endIndex, long appendTimeMicros) {
        if (blockCount == buffers.length) {
            buffers = Arrays.copyOf(buffers, 2 * blockCount);
            blockFields = Arrays.copyOf(blockFields, LONGS_PER_BLOCK * buffers.length);
        }
        blockFields[LONGS_PER_BLOCK * blockCount] = (long) startIndex << Integer.SIZE | endIndex;
        blockFields[LONGS_PER_BLOCK * blockCount + 1] = appendTimeMicros;
        buffers[blockCount++] = blocks;
        packedBlockBytes += blocks.mayHavePackedValues() ? endIndex - startIndex : 0;
    }

    /** Returns two inputs with half of the events each, of which there are at least two. It may divide a block. */
    List<SliceInput> splitInHalves() {
        var first = new SliceInput(streamName, segmentId, blockCount);
        var second = new SliceInput(streamName, segmentId, blockCount);
        for (int blockNumber = 0; blockNumber < blockCount; blockNumber++) {
            BlockBuffer blocks = buffers[blockNumber];
            int startIndex = getRecordsIndex(blockNumber);
            int endIndex = getEndIndex(blockNumber);
            int splitIndex = startIndex;
            for (; splitIndex < endIndex && first.eventCount < eventCount / 2; first.eventCount++) {
                splitIndex += EventRecord.Cursor.getLength(blocks.getView(), splitIndex);
            }
            if (startIndex < splitIndex) {
                first.addRecords(blocks, startIndex, splitIndex, getAppendTimeMicros(blockNumber));
                first.recordBytes += blocks.computeRecordBytes(startIndex, splitIndex);
            }
            if (splitIndex < endIndex) {
                second.addRecords(blocks, splitIndex, endIndex, getAppendTimeMicros(blockNumber));
            }
        }
        first.firstOffset = firstOffset;
        second.firstOffset = firstOffset + first.eventCount;
        second.eventCount = eventCount - first.eventCount;
        second.recordBytes = recordBytes - first.recordBytes;
        if (previousAppendTimeMicros != null) {
            first.previousAppendTimeMicros = previousAppendTimeMicros;
            second.previousAppendTimeMicros = first.getAppendTimeMicros(first.blockCount - 1);
        }
        return List.of(first, second);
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
        if (eventCount == 0) {
            previousAppendTimeMicros = slice.previousAppendTimeMicros();
        }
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
    public boolean hasSpaceFor(Slice slice) {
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

    /** Returns the total length of the event records, with plain values and without block headers. */
    public int getRecordBytes() {
        return recordBytes;
    }

    /** Returns an upper bound on the total length of the packed values. */
    int getPackedBlockBytes() {
        return packedBlockBytes;
    }

    long getFirstOffset() {
        return firstOffset;
    }

    /** Returns that of the stored slice with which this input begins, or null. */
    @Nullable
    Long getPreviousAppendTimeMicros() {
        return previousAppendTimeMicros;
    }

    int getBlockCount() {
        return blockCount;
    }

    BlockBuffer getBuffer(int blockNumber) {
        return buffers[blockNumber];
    }

    int getRecordsIndex(int blockNumber) {
        return (int) (blockFields[LONGS_PER_BLOCK * blockNumber] >>> Integer.SIZE);
    }

    int getEndIndex(int blockNumber) {
        return (int) blockFields[LONGS_PER_BLOCK * blockNumber];
    }

    long getAppendTimeMicros(int blockNumber) {
        return blockFields[LONGS_PER_BLOCK * blockNumber + 1];
    }
}
