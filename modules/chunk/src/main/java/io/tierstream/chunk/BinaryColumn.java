package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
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

    /** Appends the bytes of an entry to a heap buffer. */
    void writeEntry(int entryIndex, ByteBuf output) {
        int length = getLength(entryIndex);
        if (length > 0) {
            buffers[entryIndex].get(
                    byteIndexes[entryIndex], output.ensureWritable(length).array(), output.writerIndex(), length);
            output.writerIndex(output.writerIndex() + length);
        }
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
