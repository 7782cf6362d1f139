package io.tierstream.compression;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Parses a block into LZ77 sequences, for data in which each row differs from the previous one in a few short fields.
 *
 * <p>After a mismatch it first looks for the point at which the previous match resumes, because zstd encodes a repeated
 * offset in about one bit. zstd's own fast parsers take any match that their hash table offers, which here saves two
 * digits and costs two new offsets. It knows no format, and emits only matches that it has compared. Not thread-safe.
 */
final class RowMatchFinder {
    /** The largest block of the zstd format. */
    static final int MAX_BLOCK_BYTES = 128 << 10;

    /** A sequence is a {@code ZSTD_Sequence}: offset, literal length, match length and an unused integer. */
    static final int SEQUENCE_INT_COUNT = 4;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int MAX_CHANGED_FIELD_BYTES = 16;
    private static final int MIN_RESUMED_MATCH_BYTES = 3;
    private static final int MIN_NEW_MATCH_BYTES = 6;
    private static final long RESUMED_MATCH_MASK = (1L << (Byte.SIZE * MIN_RESUMED_MATCH_BYTES)) - 1;
    private static final long NEW_MATCH_MASK = (1L << (Byte.SIZE * MIN_NEW_MATCH_BYTES)) - 1;
    private static final int HASH_BITS = 14;
    private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

    /** The search step grows by one after this many literals, so that random data is crossed quickly. */
    private static final int LITERALS_PER_STEP = 128;

    private static final int NO_MATCH = -1;

    private final byte[] block = new byte[MAX_BLOCK_BYTES + Long.BYTES];
    private final int[] sequences = new int[(MAX_BLOCK_BYTES / MIN_RESUMED_MATCH_BYTES + 1) * SEQUENCE_INT_COUNT];
    private final int[] indexesByHash = new int[1 << HASH_BITS];

    /** The offset of the latest match, or 0 before the first. */
    private int matchOffset;

    /** Returns the array into which the caller copies the block. */
    byte[] getBlock() {
        return block;
    }

    int[] getSequences() {
        return sequences;
    }

    /** Parses the first {@code length} bytes of the block. Returns the sequence count; the last one has only literals. */
    int findSequences(int length) {
        Arrays.fill(indexesByHash, 0);
        matchOffset = 0;
        int searchEndIndex = length - Long.BYTES - MAX_CHANGED_FIELD_BYTES;
        int literalIndex = 0;
        int sequenceCount = 0;
        while (literalIndex < searchEndIndex) {
            int matchIndex = findResumedMatch(literalIndex);
            if (matchIndex == NO_MATCH) {
                matchIndex = findNewMatch(literalIndex, searchEndIndex);
                if (matchIndex == NO_MATCH) {
                    break;
                }
            }
            indexesByHash[computeHash(readWord(matchIndex))] = matchIndex;
            int matchLength = measureMatch(matchIndex, length);
            setSequence(sequenceCount++, matchOffset, matchIndex - literalIndex, matchLength);
            literalIndex = matchIndex + matchLength;
        }
        setSequence(sequenceCount++, 0, length - literalIndex, 0);
        return sequenceCount;
    }

    /** Looks past a changed field: first one of the same length, and then one that is a byte longer or shorter. */
    private int findResumedMatch(int literalIndex) {
        int offset = matchOffset;
        if (offset <= 1) {
            return NO_MATCH;
        }
        int endIndex = literalIndex + MAX_CHANGED_FIELD_BYTES;
        for (int index = literalIndex + 1; index <= endIndex; index++) {
            if (((readWord(index) ^ readWord(index - offset)) & RESUMED_MATCH_MASK) == 0) {
                return index;
            }
        }
        for (int index = literalIndex; index <= endIndex; index++) {
            long word = readWord(index);
            for (int shifted = offset - 1; shifted <= offset + 1; shifted += 2) {
                if (((word ^ readWord(index - shifted)) & NEW_MATCH_MASK) == 0) {
                    matchOffset = shifted;
                    return index;
                }
            }
        }
        return NO_MATCH;
    }

    private int findNewMatch(int literalIndex, int searchEndIndex) {
        for (int index = literalIndex;
                index < searchEndIndex;
                index += 1 + (index - literalIndex) / LITERALS_PER_STEP) {
            long word = readWord(index);
            if (matchOffset > 0 && ((word ^ readWord(index - matchOffset)) & RESUMED_MATCH_MASK) == 0) {
                return extendBackward(index, literalIndex);
            }
            int hash = computeHash(word);
            int candidateIndex = indexesByHash[hash];
            indexesByHash[hash] = index;
            if (candidateIndex < index && ((word ^ readWord(candidateIndex)) & NEW_MATCH_MASK) == 0) {
                matchOffset = index - candidateIndex;
                return extendBackward(index, literalIndex);
            }
        }
        return NO_MATCH;
    }

    private int extendBackward(int matchIndex, int literalIndex) {
        int minIndex = Math.max(literalIndex, matchOffset);
        int index = matchIndex;
        while (index > minIndex && block[index - 1] == block[index - 1 - matchOffset]) {
            index--;
        }
        return index;
    }

    private int measureMatch(int matchIndex, int blockLength) {
        int offset = matchOffset;
        int index = matchIndex;
        while (index < blockLength) {
            long difference = readWord(index) ^ readWord(index - offset);
            if (difference != 0) {
                index += Long.numberOfTrailingZeros(difference) >>> 3;
                break;
            }
            index += Long.BYTES;
        }
        return Math.min(index, blockLength) - matchIndex;
    }

    private void setSequence(int sequenceIndex, int offset, int literalLength, int matchLength) {
        int index = sequenceIndex * SEQUENCE_INT_COUNT;
        sequences[index] = offset;
        sequences[index + 1] = literalLength;
        sequences[index + 2] = matchLength;
    }

    private long readWord(int index) {
        return (long) LONGS.get(block, index);
    }

    private static int computeHash(long word) {
        return (int) (((word & NEW_MATCH_MASK) * HASH_MULTIPLIER) >>> (Long.SIZE - HASH_BITS));
    }
}
