package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.Varints;

/** The data pages of Parquet's RLE_DICTIONARY encoding: a bit width, and the indexes as one bit-packed run. */
final class DictionaryEncoding {
    private static final int GROUP_SIZE = 8;

    private DictionaryEncoding() {}

    /** Appends the first {@code count} indexes, each of which is less than {@code dictionarySize}. */
    static void writeIndexes(long[] indexes, int count, int dictionarySize, ByteBuf output) {
        int bitWidth = Math.max(1, Integer.SIZE - Integer.numberOfLeadingZeros(dictionarySize - 1));
        Varints.writeUnsigned(createRunHeader(count), output.writeByte(bitWidth));
        packBits(indexes, count, bitWidth, output);
    }

    /** Appends the first {@code count} values from the least significant bit, and pads them to a multiple of 8. */
    static void packBits(long[] values, int count, int bitWidth, ByteBuf output) {
        long bits = 0;
        int bitCount = 0;
        for (int index = 0; index < getGroupCount(count) * GROUP_SIZE; index++) {
            bits |= (index < count ? values[index] : 0) << bitCount;
            for (bitCount += bitWidth; bitCount >= Byte.SIZE; bitCount -= Byte.SIZE) {
                output.writeByte((int) bits);
                bits >>>= Byte.SIZE;
            }
        }
    }

    /** Reads what {@link #writeIndexes} wrote for {@code count} indexes. */
    static int[] readIndexes(ByteBuf input, int count, int dictionarySize) {
        int bitWidth = SliceChecks.checkRange("index bit width", input.readUnsignedByte(), 1, Integer.SIZE);
        SliceChecks.checkEqual("index run header", Varints.readUnsigned(input), createRunHeader(count));
        ByteBuf packed = input.readSlice(getGroupCount(count) * bitWidth);
        int[] indexes = new int[count];
        long bits = 0;
        int bitCount = 0;
        for (int index = 0; index < count; index++) {
            for (; bitCount < bitWidth; bitCount += Byte.SIZE) {
                bits |= (long) packed.readUnsignedByte() << bitCount;
            }
            indexes[index] =
                    SliceChecks.checkRange("dictionary index", bits & ((1L << bitWidth) - 1), 0, dictionarySize - 1);
            bits >>>= bitWidth;
            bitCount -= bitWidth;
        }
        return indexes;
    }

    private static long createRunHeader(int count) {
        return (long) getGroupCount(count) << 1 | 1;
    }

    private static int getGroupCount(int count) {
        return (count + GROUP_SIZE - 1) / GROUP_SIZE;
    }
}
