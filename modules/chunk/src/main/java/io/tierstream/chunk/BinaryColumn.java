package io.tierstream.chunk;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a byte-array column: the Parquet levels of each, and a borrowed reference to its bytes unless it is
 * null. An entry with repetition level 0 starts a row. Not thread-safe while entries are added.
 */
final class BinaryColumn {
    private final Column column;
    private byte[] repetitionLevels;
    private byte[] definitionLevels;

    // Allocated with the first value, because the header columns usually have none.
    private ByteBuffer[] buffers = {};
    private int[] byteIndexes = {};
    private int[] lengths = {};

    private int entryCount;

    /** Keeps the compiler from removing the loads of {@link #prefetchEntries}. */
    @SuppressWarnings("unused")
    private int prefetchedSum;

    BinaryColumn(Column column, int rowCount) {
        this.column = column;
        repetitionLevels = new byte[rowCount];
        definitionLevels = new byte[rowCount];
    }

    void addNull(int repetitionLevel, int definitionLevel) {
        addLevels(repetitionLevel, definitionLevel);
    }

    void addValue(int repetitionLevel, ByteBuffer buffer, int byteIndex, int length) {
        int entryIndex = entryCount;
        addLevels(repetitionLevel, column.maxDefinitionLevel());
        if (entryIndex >= buffers.length) {
            buffers = Arrays.copyOf(buffers, definitionLevels.length);
            byteIndexes = Arrays.copyOf(byteIndexes, definitionLevels.length);
            lengths = Arrays.copyOf(lengths, definitionLevels.length);
        }
        buffers[entryIndex] = buffer;
        byteIndexes[entryIndex] = byteIndex;
        lengths[entryIndex] = length;
    }

    Column getColumn() {
        return column;
    }

    int getEntryCount() {
        return entryCount;
    }

    /** Returns the backing array, which may be longer than the entry count. */
    byte[] getRepetitionLevels() {
        return repetitionLevels;
    }

    /** Returns the backing array, which may be longer than the entry count. */
    byte[] getDefinitionLevels() {
        return definitionLevels;
    }

    boolean isNull(int entryIndex) {
        return definitionLevels[entryIndex] != column.maxDefinitionLevel();
    }

    /** Returns the length of an entry, which is 0 when it is null. */
    int getLength(int entryIndex) {
        return entryIndex < lengths.length ? lengths[entryIndex] : 0;
    }

    byte @Nullable [] copyEntry(int entryIndex) {
        if (isNull(entryIndex)) {
            return null;
        }
        byte[] bytes = new byte[lengths[entryIndex]];
        buffers[entryIndex].get(byteIndexes[entryIndex], bytes);
        return bytes;
    }

    /**
     * Loads the first and last cache line of each entry in {@code [startIndex, endIndex)}, in a loop so short that the misses
     * overlap. The hardware loads the lines between them as the entry is copied.
     */
    void prefetchEntries(int startIndex, int endIndex) {
        int sum = 0;
        for (int entryIndex = startIndex; entryIndex < Math.min(endIndex, lengths.length); entryIndex++) {
            if (lengths[entryIndex] > 0) {
                ByteBuffer buffer = buffers[entryIndex];
                sum += buffer.get(byteIndexes[entryIndex])
                        + buffer.get(byteIndexes[entryIndex] + lengths[entryIndex] - 1);
            }
        }
        prefetchedSum += sum;
    }

    /** Copies {@code length} bytes of an entry to {@code outputIndex}, after skipping {@code skippedLength}. */
    void copyBytes(int entryIndex, int skippedLength, int length, ByteBuffer output, int outputIndex) {
        output.put(outputIndex, buffers[entryIndex], byteIndexes[entryIndex] + skippedLength, length);
    }

    private void addLevels(int repetitionLevel, int definitionLevel) {
        if (entryCount == definitionLevels.length) {
            repetitionLevels = Arrays.copyOf(repetitionLevels, entryCount * 2);
            definitionLevels = Arrays.copyOf(definitionLevels, entryCount * 2);
        }
        repetitionLevels[entryCount] = (byte) repetitionLevel;
        definitionLevels[entryCount++] = (byte) definitionLevel;
    }
}
