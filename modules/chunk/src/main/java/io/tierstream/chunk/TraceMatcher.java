package io.tierstream.chunk;

import static io.tierstream.compression.RowCompressor.BLOCK_BYTES;

import io.tierstream.compression.Sequences;
import io.tierstream.protocol.template.Templates;
import io.tierstream.protocol.template.Trace;
import io.tierstream.protocol.template.Words;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the zstd sequences of a page without a search, from the paths of its rows through their templates. A step's constant repeats
 * that of the block's last step with the same edge, and its field repeats as many leading bytes as are equal. Not thread-safe.
 */
final class TraceMatcher {
    /** The rest of a field is searched for more matches if it is longer than this, as that of a text or a composite id may be. */
    private static final int MIN_SEARCHED_BYTES = 12;

    /** Reused for every page. */
    private final List<Sequences> blocks = new ArrayList<>();

    /** For each edge: the length of its constant, and then the page index of its last field in the block, or 0. */
    private final IdentityHashMap<Templates, int[]> edgesByTemplates = new IdentityHashMap<>();

    private @Nullable Templates templates;
    private int[] edges = {};
    private Sequences sequences = new Sequences(0);
    private int blockCount;

    /** The end of the block's last match, or the start of the block. */
    private int literalIndex;

    TraceMatcher startPage() {
        blockCount = 0;
        startBlock();
        return this;
    }

    /** Returns the sequences of each block of the page, which are valid until the next page. */
    List<Sequences> finishPage(int pageLength) {
        finishBlocksBefore(pageLength);
        sequences.addLastLiterals(pageLength - literalIndex);
        return blocks.subList(0, blockCount);
    }

    /** Adds the row at {@code rowIndex} of {@code page}, which has 8 bytes of padding. A step that spans two blocks is literal. */
    void addRow(Trace trace, byte[] page, int rowIndex) {
        int stepCount = trace.getStepCount();
        int step = 0;
        if (rowIndex + trace.getEndOffset(stepCount - 1) > blockCount * BLOCK_BYTES) {
            while (rowIndex + trace.getEndOffset(step) <= blockCount * BLOCK_BYTES) {
                step++;
            }
            addSteps(trace, 0, step, page, rowIndex);
            finishBlocksBefore(rowIndex + trace.getEndOffset(step++));
        }
        addSteps(trace, step, stepCount, page, rowIndex);
    }

    private void finishBlocksBefore(int endIndex) {
        while (endIndex > blockCount * BLOCK_BYTES) {
            sequences.addLastLiterals(blockCount * BLOCK_BYTES - literalIndex);
            startBlock();
        }
    }

    private void startBlock() {
        if (blockCount == blocks.size()) {
            blocks.add(new Sequences(0));
        }
        literalIndex = blockCount * BLOCK_BYTES;
        sequences = blocks.get(blockCount++);
        sequences.clear();
        edgesByTemplates.clear();
        templates = null;
    }

    @SuppressWarnings("ReferenceEquality") // Equal templates in another object only lose a row's matches.
    private void addSteps(Trace trace, int startStep, int endStep, byte[] page, int rowIndex) {
        if (trace.getTemplates() != templates) {
            templates = trace.getTemplates();
            edges = edgesByTemplates.computeIfAbsent(templates, TraceMatcher::createEdges);
        }
        sequences.reserveSequences(trace.getEndOffset(trace.getStepCount() - 1) / Sequences.MIN_MATCH_BYTES);
        for (int step = startStep; step < endStep; ) {
            addStep(trace, step, page, rowIndex);
            step = addShortFields(trace, step + 1, endStep, page, rowIndex);
        }
    }

    /**
     * Does what {@link #addStep} does until a step needs more than one comparison, and returns that step. Whether a field has changed
     * is unpredictable, so arithmetic decides whether a match extends the previous one.
     */
    private int addShortFields(Trace trace, int startStep, int endStep, byte[] page, int rowIndex) {
        int[] edges = this.edges;
        long[] fields = sequences.getFields();
        int lastIndex = 2 * sequences.getCount() - 2;
        if (lastIndex < 0) {
            return startStep;
        }
        int matchOffset = sequences.getLastOffset();
        int matchLength = sequences.getLastMatchLength();
        int matchEndIndex = literalIndex;
        int index = rowIndex + trace.getEndOffset(startStep - 1);
        int step = startStep;
        for (; step < endStep; step++) {
            int edge = 2 * trace.getEdgeIndex(step);
            int endIndex = rowIndex + trace.getEndOffset(step);
            int earlierIndex = edges[edge + 1];
            int fieldIndex = index + edges[edge];
            int equalEndIndex = Math.min(fieldIndex + countEqualBytes(page, fieldIndex, earlierIndex), endIndex);
            if (earlierIndex == 0
                    || endIndex - fieldIndex > Long.BYTES
                    || equalEndIndex - index < Sequences.MIN_MATCH_BYTES) {
                break;
            }
            edges[edge + 1] = fieldIndex;
            int offset = fieldIndex - earlierIndex;
            int literalLength = index - matchEndIndex;
            int newMask = -(literalLength | (offset ^ matchOffset)) >> 31;
            fields[lastIndex + 2] = Sequences.packIntegers(offset, literalLength);
            lastIndex += newMask & 2;
            matchLength = (matchLength & ~newMask) + equalEndIndex - index;
            fields[lastIndex + 1] = Sequences.packIntegers(matchLength, 0);
            matchOffset = offset;
            matchEndIndex = equalEndIndex;
            index = endIndex;
        }
        sequences.setCount(lastIndex / 2 + 1);
        literalIndex = matchEndIndex;
        return step;
    }

    private void addStep(Trace trace, int step, byte[] page, int rowIndex) {
        int edge = 2 * trace.getEdgeIndex(step);
        int startIndex = step == 0 ? rowIndex : rowIndex + trace.getEndOffset(step - 1);
        int endIndex = rowIndex + trace.getEndOffset(step);
        int fieldIndex = startIndex + edges[edge];
        int offset = fieldIndex - edges[edge + 1];
        edges[edge + 1] = fieldIndex;
        if (offset < fieldIndex) {
            int mismatchIndex = findMismatch(page, fieldIndex, offset, endIndex);
            addMatch(page, startIndex, mismatchIndex, offset);
            if (endIndex - mismatchIndex > MIN_SEARCHED_BYTES) {
                addInnerMatches(page, mismatchIndex, endIndex, offset);
            }
        }
    }

    /** Adds the runs of equal bytes between a field's first difference and its end. It may miss those of fewer than 7 bytes. */
    private void addInnerMatches(byte[] page, int mismatchIndex, int endIndex, int offset) {
        for (int index = mismatchIndex + 1; index + Integer.BYTES <= endIndex; index += Integer.BYTES) {
            if (countEqualBytes(page, index, index - offset) >= Integer.BYTES) {
                int startIndex = index;
                index = findMismatch(page, index, offset, endIndex);
                addMatch(page, startIndex, index, offset);
            }
        }
    }

    /** Extends the match backwards first, as over the last constant of a row, which is often too short for a match of its own. */
    private void addMatch(byte[] page, int knownIndex, int endIndex, int offset) {
        int minIndex = Math.max(literalIndex, (blockCount - 1) * BLOCK_BYTES + offset);
        int startIndex = knownIndex;
        while (startIndex > minIndex && page[startIndex - 1] == page[startIndex - 1 - offset]) {
            startIndex--;
        }
        if (sequences.tryAddMatch(startIndex - literalIndex, offset, endIndex - startIndex)) {
            literalIndex = endIndex;
        }
    }

    /** Returns the first index from {@code startIndex} on whose byte differs from its counterpart, but at most {@code endIndex}. */
    private static int findMismatch(byte[] page, int startIndex, int offset, int endIndex) {
        int index = startIndex;
        int count;
        do {
            count = countEqualBytes(page, index, index - offset);
            index += count;
        } while (count == Long.BYTES && index < endIndex);
        return Math.min(index, endIndex);
    }

    private static int countEqualBytes(byte[] page, int index, int earlierIndex) {
        return Words.countZeroBytes(Words.getWord(page, index) ^ Words.getWord(page, earlierIndex));
    }

    private static int[] createEdges(Templates templates) {
        int[] edges = new int[2 * templates.getEdgeCount()];
        for (int index = 0; index < templates.getEdgeCount(); index++) {
            edges[2 * index] = templates.getEdge(index).getConstantLength();
        }
        return edges;
    }
}
