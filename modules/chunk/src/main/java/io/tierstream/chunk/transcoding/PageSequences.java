package io.tierstream.chunk.transcoding;

import static io.tierstream.compression.Sequences.MAX_BLOCK_BYTES;
import static io.tierstream.compression.Sequences.MIN_MATCH_BYTES;
import static io.tierstream.compression.Sequences.packIntegers;

import io.tierstream.compression.SequenceCompressor;
import io.tierstream.compression.Sequences;
import io.tierstream.protocol.template.Edge;
import io.tierstream.protocol.template.Words;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * The sequences of a page, in the layout of {@link Sequences}, and its literals. Every byte that is not added as a literal repeats the one at the
 * current offset. Indexes are those of the plain page, and ascend. Blocks end between rows, and a match may refer to an earlier block. Not
 * thread-safe.
 */
public final class PageSequences {
    /** That of the open match. */
    int offset;

    /** The start of the open match. */
    private int matchIndex;

    /** The bytes of the open match, if it is too short so far. */
    private long shortMatchWord;

    /** The number of literals between the last sequence and the open match. */
    private int literalLength;

    private long[] sequences = {};
    private int sequenceIndex;
    private byte[] literals = {};
    private int literalCount;
    private int blockStartIndex;
    private int pageLength;
    private int rowCount;

    PageSequences() {}

    void startPage(int length) {
        pageLength = length;
        literals = ByteArrays.grow(literals, length + Long.BYTES, 0);
        offset = 0;
        matchIndex = 0;
        literalLength = 0;
        sequenceIndex = 0;
        literalCount = 0;
        blockStartIndex = 0;
        rowCount = 0;
    }

    /** The first row is a block of its own, since its constants would lengthen the codes of the other rows' digits. */
    void startRow(int pageIndex, int length) {
        // The open match and the ends of two blocks may add a sequence each.
        int capacity = sequenceIndex + 2 * (length / MIN_MATCH_BYTES + 4);
        if (sequences.length < capacity) {
            sequences = LongArrays.grow(sequences, capacity);
        }
        if (rowCount++ == 1 || pageIndex + length - blockStartIndex > MAX_BLOCK_BYTES) {
            finishBlock(pageIndex);
        }
    }

    void finishBlock(int pageIndex) {
        closeMatch(pageIndex);
        addSequence(0, 0);
        blockStartIndex = pageIndex;
    }

    /** At least the bytes of a match repeat at {@code newOffset} from {@code pageIndex} on. */
    void setOffset(int pageIndex, int newOffset) {
        if (newOffset != offset) {
            closeMatch(pageIndex);
            offset = newOffset;
        }
    }

    /** Like {@link #setOffset} for a padded constant that is too short for a match, unless the next one continues it, as the next row may. */
    void addShortMatch(int pageIndex, int newOffset, byte[] constant) {
        if (newOffset != offset || pageIndex - matchIndex < MIN_MATCH_BYTES) {
            closeMatch(pageIndex);
            offset = newOffset;
            shortMatchWord = Words.getWord(constant, 0);
        }
    }

    /** Adds the characters of a field of {@code kind}, which a word of padding follows. */
    void addLiterals(int pageIndex, Edge.Kind kind, byte[] source, int index, int length) {
        closeMatch(pageIndex);
        for (int copiedLength = 0; copiedLength < length; copiedLength += Long.BYTES) {
            long word = Words.getWord(source, index + copiedLength);
            Words.setWord(
                    literals,
                    literalCount + copiedLength,
                    kind == Edge.Kind.TEXT ? word : formatDigits(word, kind == Edge.Kind.HEX));
        }
        literalCount += length;
        literalLength += length;
        matchIndex = pageIndex + length;
    }

    /**
     * Adds the digits of changed {@link Cell}s, from the first that differs. Each has two elements of {@code changes}: its word, and its
     * end in the page above a byte of its flags and the number of the word's equal bits.
     */
    void addChanges(long[] changes, int endIndex) {
        long[] sequences = this.sequences;
        byte[] literals = this.literals;
        int nextIndex = sequenceIndex;
        int count = literalCount;
        int pendingLength = literalLength;
        int startIndex = matchIndex;
        for (int index = 1; index < endIndex; index += 2) {
            int change = (int) changes[index];
            int length = Long.BYTES - ((change >>> 3) & 7);
            int matchLength = (change >>> Byte.SIZE) - length - startIndex;
            startIndex = change >>> Byte.SIZE;
            if (matchLength >= MIN_MATCH_BYTES) {
                sequences[nextIndex + 1] = packIntegers(matchLength, 0);
                sequences[nextIndex] = packIntegers(offset, pendingLength);
                nextIndex += 2;
                pendingLength = 0;
            } else {
                length += matchLength; // Those bytes are digits of this cell.
            }
            long digits = changes[index - 1] >>> -(Byte.SIZE * length);
            Words.setWord(literals, count, formatDigits(digits, (change & Cell.HEX_FLAG) != 0));
            count += length;
            pendingLength += length;
        }
        sequenceIndex = nextIndex;
        literalCount = count;
        literalLength = pendingLength;
        matchIndex = startIndex;
    }

    /** Returns what {@link SequenceCompressor#compressLiterals} does. */
    public int compressTo(SequenceCompressor compressor, byte[] output) {
        return compressor.compressLiterals(sequences, sequenceIndex / 2, literals, literalCount, pageLength, output);
    }

    private void closeMatch(int pageIndex) {
        int length = pageIndex - matchIndex;
        if (length >= MIN_MATCH_BYTES) {
            addSequence(offset, length);
        } else {
            Words.setWord(literals, literalCount, shortMatchWord);
            literalCount += length;
            literalLength += length;
        }
        matchIndex = pageIndex;
    }

    private void addSequence(int matchOffset, int matchLength) {
        sequences[sequenceIndex++] = packIntegers(matchOffset, literalLength);
        sequences[sequenceIndex++] = packIntegers(matchLength, 0);
        literalLength = 0;
    }

    private static long formatDigits(long digits, boolean hex) {
        return hex ? Words.formatHex(digits) : digits + Words.DECIMAL_BASE;
    }
}
