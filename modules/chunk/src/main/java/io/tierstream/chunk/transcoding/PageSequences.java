package io.tierstream.chunk.transcoding;

import static io.tierstream.chunk.transcoding.EdgeRun.INTS_PER_STEP;
import static io.tierstream.chunk.transcoding.EdgeRun.LITERAL_LENGTH;
import static io.tierstream.chunk.transcoding.EdgeRun.MATCH_LENGTH;
import static io.tierstream.chunk.transcoding.EdgeRun.SYMBOL_DISTANCE;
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
 * The sequences of a page, in the layout of {@link Sequences}, and its literals. Blocks end between rows, and a match may refer to an earlier
 * block. Not thread-safe.
 */
public final class PageSequences {
    /** A field of up to this length is compared and copied without a loop. A longer one, such as a composite id, may have several matches. */
    static final int SHORT_FIELD_BYTES = 2 * Long.BYTES;

    // The transcoder's innermost loop writes literals itself.
    byte[] literals = {};
    int literalCount;

    private long[] sequences = {};

    /** The index in {@link #sequences} of the last sequence, or -2. */
    private int lastIndex;

    /** The number of literals that follow the last sequence. */
    private int literalLength;

    /** That of the last sequence, or 0 if no match can extend it. */
    private int matchOffset;

    private int matchLength;

    // The literals that end at retractableEndCount repeat the bytes at retractableOffset, which is 0 if there are none.
    private int retractableOffset;
    private int retractableLength;
    private int retractableEndCount;

    private int blockStartIndex;
    private int pageLength;
    private int rowCount;

    PageSequences() {}

    void startPage(int length) {
        pageLength = length;
        literals = ByteArrays.grow(literals, length + SHORT_FIELD_BYTES, 0);
        lastIndex = -2;
        literalCount = 0;
        literalLength = 0;
        matchOffset = 0;
        retractableOffset = 0;
        blockStartIndex = 0;
        rowCount = 0;
    }

    /**
     * Makes space for a row at {@code pageIndex}, and for {@code excessBytes} of literals beyond its end, with a sequence for each word of
     * them. The first row is a block of its own, since its constants would lengthen the codes of the other rows' digits.
     */
    void startRow(int pageIndex, int length, int excessBytes) {
        int sequenceCount = lastIndex / 2 + (length + excessBytes) / MIN_MATCH_BYTES;
        if (sequences.length < 2 * sequenceCount || literals.length < literalCount + length + excessBytes) {
            sequences = LongArrays.grow(sequences, 2 * sequenceCount);
            literals = ByteArrays.grow(literals, literalCount + length + excessBytes);
        }
        if (rowCount++ == 1 || pageIndex + length - blockStartIndex > MAX_BLOCK_BYTES) {
            finishBlock(pageIndex);
        }
    }

    void finishBlock(int pageIndex) {
        lastIndex += 2;
        sequences[lastIndex] = packIntegers(0, literalLength);
        sequences[lastIndex + 1] = 0;
        literalLength = 0;
        matchOffset = 0;
        blockStartIndex = pageIndex;
    }

    /** Adds a constant that repeats at {@code offset}. If that is too short for a match, the next one may still cover it. */
    void addConstant(int offset, byte[] constant, int length) {
        if (!tryAddMatch(offset, length)) {
            addWord(Words.getWord(constant, 0), length);
            retractableOffset = offset;
            retractableLength = length;
            retractableEndCount = literalCount;
        }
    }

    /**
     * Adds the constant of a step, which repeats at {@code offset}, and its field of {@code length} characters at {@code index} of {@code source}.
     *
     * @param earlierIndex that of the field which follows the earlier constant, and of which {@code comparableLength} characters exist
     */
    void addStep(
            int offset,
            EdgeRun run,
            int step,
            Edge.Kind kind,
            byte[] source,
            int index,
            int length,
            int earlierIndex,
            int comparableLength) {
        int firstCount = countEqualBytes(source, index, earlierIndex);
        int secondCount = countEqualBytes(source, index + Long.BYTES, earlierIndex + Long.BYTES);
        int equalLength = Math.min(firstCount + (secondCount & -(firstCount >>> 3)), comparableLength);
        boolean longField = length > SHORT_FIELD_BYTES;
        if (longField && equalLength == SHORT_FIELD_BYTES) {
            equalLength = findMismatch(source, index, earlierIndex, equalLength, comparableLength);
        }
        if (!tryAddMatch(offset, run.constantLengths[step] + equalLength)) {
            addWord(Words.getWord(run.constants[step], 0), run.constantLengths[step]);
            equalLength = 0;
        } else if (longField) {
            equalLength = addInnerMatches(offset, kind, source, index, earlierIndex, equalLength, comparableLength);
        }
        addLiterals(kind, source, index + equalLength, length - equalLength);
    }

    /** Adds a field from {@code startOffset} to the end of its last run of equal characters, and returns that. It may miss runs below 7. */
    private int addInnerMatches(
            int offset, Edge.Kind kind, byte[] source, int index, int earlierIndex, int startOffset, int endOffset) {
        int literalOffset = startOffset;
        for (int probe = startOffset + 1; probe + Integer.BYTES <= endOffset; probe += Integer.BYTES) {
            if (countEqualBytes(source, index + probe, earlierIndex + probe) >= Integer.BYTES) {
                int matchStart = probe;
                while (source[index + matchStart - 1] == source[earlierIndex + matchStart - 1]) {
                    matchStart--;
                }
                addLiterals(kind, source, index + literalOffset, matchStart - literalOffset);
                literalOffset = findMismatch(source, index, earlierIndex, probe, endOffset);
                tryAddMatch(offset, literalOffset - matchStart);
                probe = literalOffset + 1 - Integer.BYTES;
            }
        }
        return literalOffset;
    }

    /** Returns the first offset from {@code startOffset} on at which two fields differ, but at most {@code endOffset}. */
    private static int findMismatch(byte[] source, int index, int earlierIndex, int startOffset, int endOffset) {
        int offset = startOffset;
        int count;
        do {
            count = countEqualBytes(source, index + offset, earlierIndex + offset);
            offset += count;
        } while (count == Long.BYTES && offset < endOffset);
        return Math.min(offset, endOffset);
    }

    private static int countEqualBytes(byte[] source, int index, int earlierIndex) {
        return Words.countZeroBytes(Words.getWord(source, index) ^ Words.getWord(source, earlierIndex));
    }

    /** Extends the last match if this one continues it. Otherwise it adds a sequence, or returns false if that would be too short. */
    private boolean tryAddMatch(int offset, int length) {
        int addedLength = length;
        if (offset == retractableOffset
                && literalCount == retractableEndCount
                && literalLength > 0
                && length >= MIN_MATCH_BYTES) {
            retractableOffset = 0;
            addedLength += retractableLength;
            literalCount -= retractableLength;
            literalLength -= retractableLength;
        }
        int newMask = -(literalLength | (offset ^ matchOffset)) >> 31;
        int totalLength = (matchLength & ~newMask) + addedLength;
        if (totalLength < MIN_MATCH_BYTES) {
            return false;
        }
        sequences[lastIndex + 2] = packIntegers(offset, literalLength);
        lastIndex += newMask & 2;
        sequences[lastIndex + 1] = packIntegers(totalLength, 0);
        matchOffset = offset;
        matchLength = totalLength;
        literalLength = 0;
        return true;
    }

    /**
     * Adds the sequences of at least one step of {@link EdgeRun#comparisons}, whose literals have been written. Whether a number has changed
     * is unpredictable, so arithmetic decides whether it ends a sequence.
     *
     * @param offsetBase the offset of a later step less the preceding step's symbol distance
     */
    void addComparisons(int[] comparisons, int startStep, int endStep, int firstOffset, int offsetBase) {
        long[] sequences = this.sequences;
        int newMask = -(literalLength | (firstOffset ^ matchOffset)) >> 31;
        sequences[lastIndex + 2] = packIntegers(firstOffset, literalLength);
        int index = lastIndex + (newMask & 2);
        int length = matchLength & ~newMask;
        int endIndex = INTS_PER_STEP * endStep;
        for (int stepIndex = INTS_PER_STEP * startStep; stepIndex < endIndex; stepIndex += INTS_PER_STEP) {
            int changedLength = comparisons[stepIndex + LITERAL_LENGTH];
            sequences[index + 2] = packIntegers(comparisons[stepIndex + SYMBOL_DISTANCE] + offsetBase, changedLength);
            length += comparisons[stepIndex + MATCH_LENGTH];
            sequences[index + 1] = packIntegers(length, 0);
            int changedMask = -changedLength >> 31;
            index += changedMask & 2;
            length &= ~changedMask;
        }
        literalLength = comparisons[endIndex - INTS_PER_STEP + LITERAL_LENGTH];
        matchOffset = comparisons[endIndex - INTS_PER_STEP + SYMBOL_DISTANCE] + offsetBase;
        matchLength = length;
        lastIndex = index - (-literalLength >> 31 & 2);
    }

    /** Adds the characters of a field of {@code kind}, which {@link #SHORT_FIELD_BYTES} of padding follow. */
    void addLiterals(Edge.Kind kind, byte[] source, int index, int length) {
        Words.setWord(literals, literalCount, formatWord(kind, source, index));
        Words.setWord(literals, literalCount + Long.BYTES, formatWord(kind, source, index + Long.BYTES));
        for (int offset = SHORT_FIELD_BYTES; offset < length; offset += Long.BYTES) {
            Words.setWord(literals, literalCount + offset, formatWord(kind, source, index + offset));
        }
        literalCount += length;
        literalLength += length;
    }

    private void addWord(long word, int length) {
        Words.setWord(literals, literalCount, word);
        literalCount += length;
        literalLength += length;
    }

    private static long formatWord(Edge.Kind kind, byte[] source, int index) {
        long word = Words.getWord(source, index);
        if (kind == Edge.Kind.TEXT) {
            return word;
        }
        return kind == Edge.Kind.HEX ? Words.formatHex(word) : word + Words.DECIMAL_BASE;
    }

    /** Returns what {@link SequenceCompressor#compressLiterals} does. */
    public int compressTo(SequenceCompressor compressor, byte[] output) {
        return compressor.compressLiterals(sequences, lastIndex / 2 + 1, literals, literalCount, pageLength, output);
    }
}
