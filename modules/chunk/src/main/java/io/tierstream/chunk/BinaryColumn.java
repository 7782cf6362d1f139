package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a byte-array column: the Parquet levels of each, and a borrowed reference to its bytes unless it is
 * null. An entry with repetition level 0 starts a row. Not thread-safe while entries are added.
 */
final class BinaryColumn {
    private final Column column;
    private final Prefetcher prefetcher = new Prefetcher();
    private byte[] repetitionLevels;
    private byte[] definitionLevels;

    // Allocated with the first value, because the header columns usually have none.
    private ByteBuf[] buffers = {};
    private int[] byteIndexes = {};
    private int[] lengths = {};

    private int entryCount;

    BinaryColumn(Column column, int rowCount) {
        this.column = column;
        repetitionLevels = new byte[rowCount];
        definitionLevels = new byte[rowCount];
    }

    void addNull(int repetitionLevel, int definitionLevel) {
        addLevels(repetitionLevel, definitionLevel);
    }

    void addValue(int repetitionLevel, ByteBuf buffer, int byteIndex, int length) {
        int entryIndex = entryCount;
        addLevels(repetitionLevel, column.getMaxDefinitionLevel());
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
        return definitionLevels[entryIndex] != column.getMaxDefinitionLevel();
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
        buffers[entryIndex].getBytes(byteIndexes[entryIndex], bytes);
        return bytes;
    }

    /** Loads the group of entries that starts at {@code firstIndex} into the CPU cache. */
    void prefetchEntries(int firstIndex) {
        int endIndex = Math.min(firstIndex + Prefetcher.GROUP_SIZE, lengths.length);
        for (int entryIndex = firstIndex; entryIndex < endIndex; entryIndex++) {
            if (lengths[entryIndex] > 0) {
                prefetcher.loadRange(buffers[entryIndex], byteIndexes[entryIndex], lengths[entryIndex]);
            }
        }
    }

    /** Appends {@code length} bytes of an entry, after skipping {@code skippedLength}. {@code output} must have room. */
    void writeBytes(int entryIndex, int skippedLength, int length, ByteBuf output) {
        int outputIndex = output.writerIndex();
        buffers[entryIndex].getBytes(byteIndexes[entryIndex] + skippedLength, output, outputIndex, length);
        output.writerIndex(outputIndex + length);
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
