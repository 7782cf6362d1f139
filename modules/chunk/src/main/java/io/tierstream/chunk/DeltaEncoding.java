package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.codec.Varints;

/**
 * Parquet's DELTA_BINARY_PACKED encoding, with blocks of 128 values in 4 miniblocks. Differences wrap around, as the
 * specification requires. The bytes are also a valid INT32 encoding for values in [0, 2^30).
 */
final class DeltaEncoding {
    private static final int BLOCK_SIZE = 128;
    private static final int MINIBLOCK_COUNT = 4;
    private static final int MINIBLOCK_SIZE = BLOCK_SIZE / MINIBLOCK_COUNT;

    private DeltaEncoding() {}

    /** Appends the first {@code count} values, of which there is at least one. */
    static void writeValues(long[] values, int count, ByteBuf output) {
        Varints.writeUnsigned(BLOCK_SIZE, output);
        Varints.writeUnsigned(MINIBLOCK_COUNT, output);
        Varints.writeUnsigned(count, output);
        Varints.writeSigned(values[0], output);
        for (int blockIndex = 1; blockIndex < count; blockIndex += BLOCK_SIZE) {
            int blockEndIndex = Math.min(blockIndex + BLOCK_SIZE, count);
            long minDelta = Long.MAX_VALUE;
            for (int index = blockIndex; index < blockEndIndex; index++) {
                minDelta = Math.min(minDelta, values[index] - values[index - 1]);
            }
            Varints.writeSigned(minDelta, output);
            int bitWidthIndex = output.writerIndex();
            output.writeZero(MINIBLOCK_COUNT);
            for (int index = blockIndex; index < blockEndIndex; index += MINIBLOCK_SIZE) {
                int endIndex = Math.min(index + MINIBLOCK_SIZE, blockEndIndex);
                int bitWidth = writeMiniblock(values, index, endIndex, minDelta, output);
                output.setByte(bitWidthIndex++, bitWidth);
            }
        }
    }

    /** Reads what {@link #writeValues} wrote for {@code count} values. */
    static long[] readValues(ByteBuf input, int count) {
        SliceChecks.checkEqual("delta block size", Varints.readUnsigned(input), BLOCK_SIZE);
        SliceChecks.checkEqual("delta miniblock count", Varints.readUnsigned(input), MINIBLOCK_COUNT);
        SliceChecks.checkEqual("delta value count", Varints.readUnsigned(input), count);
        long[] values = new long[count];
        values[0] = Varints.readSigned(input);
        for (int blockIndex = 1; blockIndex < count; blockIndex += BLOCK_SIZE) {
            int blockEndIndex = Math.min(blockIndex + BLOCK_SIZE, count);
            long minDelta = Varints.readSigned(input);
            int bitWidths = input.readIntLE();
            for (int index = blockIndex; index < blockEndIndex; index += MINIBLOCK_SIZE) {
                int endIndex = Math.min(index + MINIBLOCK_SIZE, blockEndIndex);
                readMiniblock(input, bitWidths & 0xff, minDelta, values, index, endIndex);
                bitWidths >>>= Byte.SIZE;
            }
        }
        return values;
    }

    /** Packs the differences from the least significant bit, pads them to a whole miniblock and returns their width. */
    private static int writeMiniblock(long[] values, int startIndex, int endIndex, long minDelta, ByteBuf output) {
        long usedBits = 0;
        for (int index = startIndex; index < endIndex; index++) {
            usedBits |= values[index] - values[index - 1] - minDelta;
        }
        int bitWidth = Long.SIZE - Long.numberOfLeadingZeros(usedBits);
        if (bitWidth == 0) {
            return 0;
        }
        long word = 0;
        int wordBitCount = 0;
        for (int index = startIndex; index < startIndex + MINIBLOCK_SIZE; index++) {
            long delta = index < endIndex ? values[index] - values[index - 1] - minDelta : 0;
            word |= delta << wordBitCount;
            wordBitCount += bitWidth;
            if (wordBitCount >= Long.SIZE) {
                output.writeLongLE(word);
                wordBitCount -= Long.SIZE;
                word = wordBitCount == 0 ? 0 : delta >>> (bitWidth - wordBitCount);
            }
        }
        if (wordBitCount > 0) {
            // 32 values of an odd width end in the middle of a word.
            output.writeIntLE((int) word);
        }
        return bitWidth;
    }

    private static void readMiniblock(
            ByteBuf input, int bitWidth, long minDelta, long[] values, int startIndex, int endIndex) {
        SliceChecks.checkRange("delta bit width", bitWidth, 0, Long.SIZE);
        int endByteIndex = input.readerIndex() + bitWidth * MINIBLOCK_SIZE / Byte.SIZE;
        long mask = bitWidth == Long.SIZE ? -1 : (1L << bitWidth) - 1;
        long word = 0;
        int wordBitCount = 0;
        for (int index = startIndex; index < endIndex; index++) {
            long delta = word;
            if (wordBitCount >= bitWidth) {
                word >>>= bitWidth;
                wordBitCount -= bitWidth;
            } else {
                long nextWord = endByteIndex - input.readerIndex() >= Long.BYTES
                        ? input.readLongLE()
                        : input.readUnsignedIntLE();
                int consumedBitCount = bitWidth - wordBitCount;
                delta |= nextWord << wordBitCount;
                word = consumedBitCount == Long.SIZE ? 0 : nextWord >>> consumedBitCount;
                wordBitCount = Long.SIZE - consumedBitCount;
            }
            values[index] = values[index - 1] + minDelta + (delta & mask);
        }
        input.readerIndex(endByteIndex);
    }
}
