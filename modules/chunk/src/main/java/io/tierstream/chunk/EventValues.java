package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.tierstream.chunk.transcoding.TemplateTranscoder;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.template.Trace;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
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
    private static final SliceInput NO_INPUT = new SliceInput("", 0);

    // The fields of an event. The frame length is 0 unless the value claims to be a frame of templates.
    private static final int PLAIN_LENGTH = 0;
    private static final int PACKED_INDEX = 1;
    private static final int TEMPLATE_FRAME_LENGTH = 2;
    private static final int DICTIONARY_NUMBER = 3;
    private static final int FIELD_COUNT = 4;

    private final PackedValue.Decompressor decompressor = PackedValue.openDecompressor();

    private byte[] packedValues = {};

    /** Those of the packed values, with an element for each change of the dictionary. */
    private final List<Bytes> dictionaries = new ArrayList<>();

    private SliceInput input = NO_INPUT;

    // Indexed by event, in append order. They hold no references, whose stores would cost a memory barrier each.
    private int[] blockNumbers = {};
    private int[] byteIndexes = {};

    /** The fields that a row needs are together, since rows are read in another order. */
    private int[] fields = {};

    /** The index of each row's event. */
    private int[] eventIndexes = {};

    private int rowCount;
    private int packedBytes;

    /** Keeps the compiler from removing the loads of {@link #prefetchRows}. */
    @SuppressWarnings("unused")
    private int prefetchedSum;

    /** The caller fills {@code rowOrder} with event indexes before it reads rows. */
    void startSlice(SliceInput newInput, int[] rowOrder) {
        if (blockNumbers.length < rowOrder.length) {
            blockNumbers = new int[rowOrder.length];
            byteIndexes = new int[rowOrder.length];
            fields = new int[FIELD_COUNT * rowOrder.length];
        }
        input = newInput;
        dictionaries.clear();
        eventIndexes = rowOrder;
        rowCount = input.getEventCount();
        packedBytes = 0;
        if (packedValues.length < input.getPackedBlockBytes() + PREFETCHED_FRAME_BYTES) {
            packedValues = new byte[input.getPackedBlockBytes() / 4 * 5 + 2 * PREFETCHED_FRAME_BYTES];
        }
    }

    @SuppressWarnings("ReferenceEquality") // An equal dictionary in another object only lengthens the list.
    void setValue(int eventIndex, int blockNumber, EventRecord.Cursor record) {
        int valueIndex = record.getValueIndex();
        int storedLength = record.getEndIndex() - valueIndex;
        int fieldIndex = FIELD_COUNT * eventIndex;
        blockNumbers[eventIndex] = blockNumber;
        byteIndexes[eventIndex] = valueIndex;
        if (!record.isValuePacked()) {
            fields[fieldIndex + PLAIN_LENGTH] = record.isValueNull() ? NULL_LENGTH : storedLength;
            fields[fieldIndex + PACKED_INDEX] = NOT_PACKED;
            fields[fieldIndex + TEMPLATE_FRAME_LENGTH] = 0;
            return;
        }
        BlockBuffer buffer = input.getBuffer(blockNumber);
        ByteBuf view = buffer.getFlatView();
        Bytes dictionary = buffer.getDictionary(PackedValue.getSlot(view, valueIndex));
        if (dictionaries.isEmpty() || dictionaries.get(dictionaries.size() - 1) != dictionary) {
            dictionaries.add(dictionary);
        }
        fields[fieldIndex + PLAIN_LENGTH] = PackedValue.getPlainLength(view, valueIndex);
        fields[fieldIndex + PACKED_INDEX] = packedBytes;
        fields[fieldIndex + TEMPLATE_FRAME_LENGTH] =
                PackedValue.isTemplateFrame(view, valueIndex) ? PackedValue.getFrameLength(view, valueIndex) : 0;
        fields[fieldIndex + DICTIONARY_NUMBER] = dictionaries.size() - 1;
        buffer.getView().get(valueIndex, packedValues, packedBytes, storedLength);
        packedBytes += storedLength;
    }

    /** Drops the references to the input's buffers. */
    void forgetInput() {
        input = NO_INPUT;
        dictionaries.clear();
    }

    int getBufferBytes() {
        return packedValues.length;
    }

    int getRowCount() {
        return rowCount;
    }

    boolean isNull(int rowIndex) {
        return getField(rowIndex, PLAIN_LENGTH) < 0;
    }

    /** Returns the plain length, which is 0 for null. */
    int getLength(int rowIndex) {
        return Math.max(0, getField(rowIndex, PLAIN_LENGTH));
    }

    /** Returns the buffer of the row's record. */
    ByteBuffer getView(int rowIndex) {
        return input.getBuffer(blockNumbers[eventIndexes[rowIndex]]).getView();
    }

    /** Returns the index of the value in {@link #getView}, at which the record's headers end. */
    int getByteIndex(int rowIndex) {
        return byteIndexes[eventIndexes[rowIndex]];
    }

    /** Makes the values of {@code rows} null, or restores them if they were dropped before. */
    void toggleDropped(BitSet rows) {
        rows.stream()
                .map(rowIndex -> FIELD_COUNT * eventIndexes[rowIndex] + PLAIN_LENGTH)
                .forEach(fieldIndex -> fields[fieldIndex] = -2 - fields[fieldIndex]);
    }

    /** The row must be packed. */
    Bytes getDictionary(int rowIndex) {
        return dictionaries.get(getField(rowIndex, DICTIONARY_NUMBER));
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
        if (getField(rowIndex, PACKED_INDEX) == NOT_PACKED) {
            prefetchRows(rowIndex);
            getView(rowIndex).get(getByteIndex(rowIndex), output, outputIndex, getLength(rowIndex));
            return null;
        }
        decompressor.decodeValue(
                getDictionary(rowIndex), packedValues, getField(rowIndex, PACKED_INDEX), output, outputIndex);
        return decompressor.getTrace().getStepCount() == 0 ? null : decompressor.getTrace();
    }

    /** Loads the rows into the CPU cache, with overlapping misses. Returns whether each is empty or claims to be a frame of templates. */
    boolean loadTemplateFrames(int startIndex, int endIndex) {
        int sum = 0;
        for (int rowIndex = startIndex; rowIndex < endIndex; rowIndex++) {
            if (getField(rowIndex, TEMPLATE_FRAME_LENGTH) > 0) {
                for (int offset = 0; offset < PREFETCHED_FRAME_BYTES; offset += Prefetcher.CACHE_LINE_BYTES) {
                    sum += packedValues[getField(rowIndex, PACKED_INDEX) + offset];
                }
            } else if (getField(rowIndex, PLAIN_LENGTH) > 0) {
                return false;
            }
        }
        prefetchedSum += sum;
        return true;
    }

    /** Returns the result of {@link TemplateTranscoder#addRow} for a row that {@link #loadTemplateFrames} has accepted, and that is not empty. */
    boolean transcodeValue(int rowIndex, TemplateTranscoder transcoder) {
        return transcoder.addRow(
                getDictionary(rowIndex),
                packedValues,
                getField(rowIndex, PACKED_INDEX) + PackedValue.HEADER_BYTES,
                getField(rowIndex, TEMPLATE_FRAME_LENGTH),
                getField(rowIndex, PLAIN_LENGTH));
    }

    /** Copies {@code length} bytes of a value that is not packed, after skipping {@code skippedLength}. */
    void copyPlainBytes(int rowIndex, int skippedLength, int length, ByteBuffer output, int outputIndex) {
        prefetchRows(rowIndex);
        output.put(outputIndex, getView(rowIndex), getByteIndex(rowIndex) + skippedLength, length);
    }

    @Override
    public void close() {
        decompressor.close();
    }

    private int getField(int rowIndex, int field) {
        return fields[FIELD_COUNT * eventIndexes[rowIndex] + field];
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
            int length = getField(rowIndex, PLAIN_LENGTH);
            if (length > 0 && getField(rowIndex, PACKED_INDEX) == NOT_PACKED) {
                ByteBuffer view = getView(rowIndex);
                int index = getByteIndex(rowIndex);
                sum += view.get(index) + view.get(index + length - 1);
            }
        }
        prefetchedSum += sum;
    }
}
