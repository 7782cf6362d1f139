package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.Varints;
import java.util.Arrays;

/**
 * The repetition or definition levels of one page, in Parquet's hybrid of run-length encoding and bit packing. A page has
 * one run: run-length encoded if all levels are equal, and otherwise bit-packed. {@code maxLevel} is at most 3, so no
 * level spans two bytes; when it is 0, nothing is stored.
 */
final class LevelEncoding {
    private static final int GROUP_SIZE = 8;

    private LevelEncoding() {}

    /** Appends the levels in {@code [startIndex, endIndex)} and returns the number of bytes written. */
    static int writeLevels(byte[] levels, int startIndex, int endIndex, int maxLevel, ByteBuf output) {
        if (maxLevel == 0) {
            return 0;
        }
        int outputIndex = output.writerIndex();
        if (Arrays.equals(levels, startIndex, endIndex - 1, levels, startIndex + 1, endIndex)) {
            writeRun(levels[startIndex], endIndex - startIndex, output);
        } else {
            int bitWidth = getBitWidth(maxLevel);
            int groupCount = getGroupCount(endIndex - startIndex);
            byte[] packed = new byte[groupCount * bitWidth];
            for (int index = startIndex; index < endIndex; index++) {
                int bitIndex = (index - startIndex) * bitWidth;
                packed[bitIndex / Byte.SIZE] |= (byte) (levels[index] << (bitIndex % Byte.SIZE));
            }
            Varints.writeUnsigned((long) groupCount << 1 | 1, output);
            output.writeBytes(packed);
        }
        return output.writerIndex() - outputIndex;
    }

    /** Appends {@code count} repetitions of a value whose bit width is in [1, 8]. */
    static void writeRun(int value, int count, ByteBuf output) {
        Varints.writeUnsigned((long) count << 1, output);
        output.writeByte(value);
    }

    /** Reads what {@link #writeLevels} wrote for {@code count} levels. */
    static byte[] readLevels(ByteBuf input, int count, int maxLevel) {
        byte[] levels = new byte[count];
        if (maxLevel == 0) {
            return levels;
        }
        long header = Varints.readUnsigned(input);
        if ((header & 1) == 0) {
            SliceChecks.checkEqual("level count", header >>> 1, count);
            Arrays.fill(levels, input.readByte());
            return levels;
        }
        SliceChecks.checkEqual("level group count", header >>> 1, getGroupCount(count));
        int bitWidth = getBitWidth(maxLevel);
        byte[] packed = new byte[getGroupCount(count) * bitWidth];
        input.readBytes(packed);
        for (int index = 0; index < count; index++) {
            int bitIndex = index * bitWidth;
            levels[index] = (byte) ((packed[bitIndex / Byte.SIZE] >> (bitIndex % Byte.SIZE)) & ((1 << bitWidth) - 1));
        }
        return levels;
    }

    /** Returns how many levels in {@code [startIndex, endIndex)} equal {@code level}. */
    static int countLevel(byte[] levels, int startIndex, int endIndex, int level) {
        int count = 0;
        for (int index = startIndex; index < endIndex; index++) {
            count += levels[index] == level ? 1 : 0;
        }
        return count;
    }

    private static int getBitWidth(int maxLevel) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(maxLevel);
    }

    private static int getGroupCount(int levelCount) {
        return (levelCount + GROUP_SIZE - 1) / GROUP_SIZE;
    }
}
