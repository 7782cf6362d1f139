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
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int MAX_CHANGED_FIELD_BYTES = MatchScanner.MAX_GAP_BYTES;
    private static final int MIN_RESUMED_MATCH_BYTES = MatchScanner.MIN_MATCH_BYTES;
    private static final int MIN_NEW_MATCH_BYTES = 6;
    private static final long RESUMED_MATCH_MASK = (1L << (Byte.SIZE * MIN_RESUMED_MATCH_BYTES)) - 1;
    private static final long NEW_MATCH_MASK = (1L << (Byte.SIZE * MIN_NEW_MATCH_BYTES)) - 1;
    private static final int HASH_BITS = 14;
    private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

    /** The search step grows by one after this many literals, so that random data is crossed quickly. */
    private static final int LITERALS_PER_STEP = 128;

    /** A search for a new offset first enters up to this many of the latest matches in the hash table. */
    private static final int MAX_LATE_HASHED_MATCHES = 128;

    private static final int NO_MATCH = -1;

    private final byte[] block = new byte[Sequences.MAX_BLOCK_BYTES + MatchScanner.PADDING_BYTES];
    private final MatchScanner scanner = new MatchScanner(block);
    private final Sequences sequences;
    private final int[] indexesByHash = new int[1 << HASH_BITS];

    /** The offset of the latest match, or 0 before the first. */
    private int matchOffset;

    RowMatchFinder(Sequences sequences) {
        this.sequences = sequences;
    }

    /** Adds the sequences of the block of {@code length} bytes at {@code inputIndex}. The last one has only literals. */
    void findSequences(byte[] input, int inputIndex, int length) {
        System.arraycopy(input, inputIndex, block, 0, length);
        sequences.reserveSequences(length / MIN_RESUMED_MATCH_BYTES);
        Arrays.fill(indexesByHash, 0);
        matchOffset = 0;
        int searchEndIndex = length - Long.BYTES - MAX_CHANGED_FIELD_BYTES;
        int literalIndex = 0;
        int hashedCount = sequences.getCount();
        while (literalIndex < searchEndIndex) {
            int matchIndex = findShiftedMatch(literalIndex);
            if (matchIndex == NO_MATCH) {
                hashMatches(hashedCount);
                hashedCount = sequences.getCount();
                matchIndex = findNewMatch(literalIndex, searchEndIndex);
                if (matchIndex == NO_MATCH) {
                    break;
                }
            }
            int boundaryCount = scanner.scanMatches(matchIndex, matchOffset, length);
            literalIndex = sequences.addMatches(literalIndex, matchOffset, scanner.getBoundaries(), boundaryCount);
        }
        sequences.addLastLiterals(length - literalIndex);
    }

    private void hashMatches(int firstNumber) {
        int count = sequences.getCount();
        for (int number = Math.max(firstNumber, count - MAX_LATE_HASHED_MATCHES); number < count; number++) {
            int matchIndex = sequences.getMatchIndex(number);
            indexesByHash[computeHash(readWord(matchIndex))] = matchIndex;
        }
    }

    /** Looks past a changed field that has become a byte longer or shorter. */
    private int findShiftedMatch(int literalIndex) {
        int offset = matchOffset;
        if (offset <= 1) {
            return NO_MATCH;
        }
        int endIndex = literalIndex + MAX_CHANGED_FIELD_BYTES;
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

    private long readWord(int index) {
        return (long) LONGS.get(block, index);
    }

    private static int computeHash(long word) {
        return (int) (((word & NEW_MATCH_MASK) * HASH_MULTIPLIER) >>> (Long.SIZE - HASH_BITS));
    }
}
