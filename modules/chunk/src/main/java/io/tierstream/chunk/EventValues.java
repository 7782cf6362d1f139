package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.tierstream.chunk.transcoding.TemplateTranscoder;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.template.Trace;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The values of a slice. Plain ones stay in the input's buffers until they are copied to a page. Packed ones are short and scattered
 * over a whole window, so they are first copied together, which saves a second miss of the cache and the TLB for each. It is reused
 * for the next slice. Not thread-safe.
 */
final class EventValues implements AutoCloseable {
    /** The space that {@link #copyValue} needs after a value. */
    static final int PADDING_BYTES = PackedValue.OUTPUT_PADDING_BYTES;

    /** It also pads the packed values for {@link TemplateTranscoder}. The hardware loads the rest of a longer one. */
    private static final int PREFETCHED_FRAME_BYTES = 4 * Prefetcher.CACHE_LINE_BYTES;

    private static final int NULL_LENGTH = -1;
    private static final int NOT_PACKED = -1;

    private final PackedValue.Decompressor decompressor = PackedValue.openDecompressor();

    private byte[] packedValues = {};

    // Indexed by event, in append order.
    private BlockBuffer[] buffers = {};
    private int[] byteIndexes = {};
    private int[] packedIndexes = {};
    private int[] plainLengths = {};
    private int[] templateFrameLengths = {};
    private Bytes[] dictionaries = {};

    /** The index of each row's event. */
    private int[] eventIndexes = {};

    private int rowCount;
    private int usedCount;
    private int packedBytes;

    /** Keeps the compiler from removing the loads of {@link #prefetchRows}. */
    @SuppressWarnings("unused")
    private int prefetchedSum;

    /** The caller fills {@code rowOrder} with event indexes before it reads rows. */
    void startSlice(SliceInput input, int[] rowOrder) {
        if (buffers.length < rowOrder.length) {
            buffers = new BlockBuffer[rowOrder.length];
            byteIndexes = new int[rowOrder.length];
            packedIndexes = new int[rowOrder.length];
            plainLengths = new int[rowOrder.length];
            templateFrameLengths = new int[rowOrder.length];
            dictionaries = new Bytes[rowOrder.length];
        }
        eventIndexes = rowOrder;
        rowCount = input.getEventCount();
        usedCount = Math.max(usedCount, rowCount);
        packedBytes = 0;
        if (packedValues.length < input.getPackedBlockBytes() + PREFETCHED_FRAME_BYTES) {
            packedValues = new byte[input.getPackedBlockBytes() / 4 * 5 + 2 * PREFETCHED_FRAME_BYTES];
        }
    }

    void setValue(int eventIndex, BlockBuffer buffer, EventRecord.Cursor record) {
        int valueIndex = record.getValueIndex();
        int storedLength = record.getEndIndex() - valueIndex;
        buffers[eventIndex] = buffer;
        byteIndexes[eventIndex] = valueIndex;
        if (record.isValuePacked()) {
            ByteBuf view = buffer.getFlatView();
            buffer.getView().get(valueIndex, packedValues, packedBytes, storedLength);
            packedIndexes[eventIndex] = packedBytes;
            packedBytes += storedLength;
            plainLengths[eventIndex] = PackedValue.getPlainLength(view, valueIndex);
            dictionaries[eventIndex] = buffer.getDictionary(PackedValue.getSlot(view, valueIndex));
            templateFrameLengths[eventIndex] =
                    PackedValue.isTemplateFrame(view, valueIndex) ? PackedValue.getFrameLength(view, valueIndex) : 0;
        } else {
            packedIndexes[eventIndex] = NOT_PACKED;
            plainLengths[eventIndex] = record.isValueNull() ? NULL_LENGTH : storedLength;
            templateFrameLengths[eventIndex] = 0;
        }
    }

    /** Drops the references to the input's buffers. */
    void forgetInput() {
        Arrays.fill(buffers, 0, usedCount, null);
        Arrays.fill(dictionaries, 0, usedCount, null);
        usedCount = 0;
    }

    int getBufferBytes() {
        return packedValues.length;
    }

    int getRowCount() {
        return rowCount;
    }

    boolean isNull(int rowIndex) {
        return plainLengths[eventIndexes[rowIndex]] < 0;
    }

    /** Returns the plain length, which is 0 for null. */
    int getLength(int rowIndex) {
        return Math.max(0, plainLengths[eventIndexes[rowIndex]]);
    }

    /** Returns the buffer of the row's record. */
    ByteBuffer getView(int rowIndex) {
        return buffers[eventIndexes[rowIndex]].getView();
    }

    /** Returns the index of the value in {@link #getView}, at which the record's headers end. */
    int getByteIndex(int rowIndex) {
        return byteIndexes[eventIndexes[rowIndex]];
    }

    /** Makes the values of {@code rows} null, or restores them if they were dropped before. */
    void toggleDropped(BitSet rows) {
        rows.stream()
                .map(rowIndex -> eventIndexes[rowIndex])
                .forEach(eventIndex -> plainLengths[eventIndex] = -2 - plainLengths[eventIndex]);
    }

    /** The row must be packed. */
    Bytes getDictionary(int rowIndex) {
        return dictionaries[eventIndexes[rowIndex]];
    }

    /** Returns whether a writer has found any value compressible. */
    boolean isAnyPacked() {
        return packedBytes > 0;
    }

    /**
     * Copies the plain value, and may overwrite {@link #PADDING_BYTES} after it. Rows are fastest in ascending order.
     *
     * @return its path through templates, valid until the next call, or null if it was not packed with any
     */
    @Nullable
    Trace copyValue(int rowIndex, byte[] output, int outputIndex) {
        int eventIndex = eventIndexes[rowIndex];
        if (packedIndexes[eventIndex] == NOT_PACKED) {
            prefetchRows(rowIndex);
            buffers[eventIndex].getView().get(byteIndexes[eventIndex], output, outputIndex, getLength(rowIndex));
            return null;
        }
        decompressor.decodeValue(
                dictionaries[eventIndex], packedValues, packedIndexes[eventIndex], output, outputIndex);
        return decompressor.getTrace().getStepCount() == 0 ? null : decompressor.getTrace();
    }

    /** Loads the rows into the CPU cache, with overlapping misses. Returns whether each is empty or claims to be a frame of templates. */
    boolean loadTemplateFrames(int startIndex, int endIndex) {
        int sum = 0;
        for (int rowIndex = startIndex; rowIndex < endIndex; rowIndex++) {
            int eventIndex = eventIndexes[rowIndex];
            if (templateFrameLengths[eventIndex] > 0) {
                for (int offset = 0; offset < PREFETCHED_FRAME_BYTES; offset += Prefetcher.CACHE_LINE_BYTES) {
                    sum += packedValues[packedIndexes[eventIndex] + offset];
                }
            } else if (plainLengths[eventIndex] > 0) {
                return false;
            }
        }
        prefetchedSum += sum;
        return true;
    }

    /** Returns the result of {@link TemplateTranscoder#addRow} for a row that {@link #loadTemplateFrames} has accepted, and that is not empty. */
    boolean transcodeValue(int rowIndex, TemplateTranscoder transcoder) {
        int eventIndex = eventIndexes[rowIndex];
        return transcoder.addRow(
                dictionaries[eventIndex],
                packedValues,
                packedIndexes[eventIndex] + PackedValue.HEADER_BYTES,
                templateFrameLengths[eventIndex],
                plainLengths[eventIndex]);
    }

    /** Copies {@code length} bytes of a value that is not packed, after skipping {@code skippedLength}. */
    void copyPlainBytes(int rowIndex, int skippedLength, int length, ByteBuffer output, int outputIndex) {
        prefetchRows(rowIndex);
        int eventIndex = eventIndexes[rowIndex];
        output.put(outputIndex, buffers[eventIndex].getView(), byteIndexes[eventIndex] + skippedLength, length);
    }

    @Override
    public void close() {
        decompressor.close();
    }

    /**
     * At the first row of a group, loads the first and the last cache line of each plain value, in a loop so short that the misses overlap.
     * The hardware loads the lines between them as a value is copied.
     */
    private void prefetchRows(int startIndex) {
        if (startIndex % Prefetcher.GROUP_SIZE != 0) {
            return;
        }
        int sum = 0;
        for (int rowIndex = startIndex; rowIndex < Math.min(startIndex + Prefetcher.GROUP_SIZE, rowCount); rowIndex++) {
            int eventIndex = eventIndexes[rowIndex];
            int length = plainLengths[eventIndex];
            if (length > 0 && packedIndexes[eventIndex] == NOT_PACKED) {
                ByteBuffer view = buffers[eventIndex].getView();
                int index = byteIndexes[eventIndex];
                sum += view.get(index) + view.get(index + length - 1);
            }
        }
        prefetchedSum += sum;
    }
}
