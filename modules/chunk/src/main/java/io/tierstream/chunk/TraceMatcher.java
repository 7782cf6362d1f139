package io.tierstream.chunk;

import io.tierstream.compression.Matches;
import io.tierstream.protocol.template.Templates;
import io.tierstream.protocol.template.Trace;
import io.tierstream.protocol.template.Words;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the matches of a page without a search, from the paths of its rows through their templates. A step's constant repeats
 * that of the last step with the same edge, and its field repeats as many leading bytes as are equal. Not thread-safe.
 */
final class TraceMatcher {
    /** The rest of a field is searched for more matches if it is longer than this, as that of a text or a composite id may be. */
    private static final int MIN_SEARCHED_BYTES = 12;

    private final Matches matches = new Matches();

    /** For each edge: the length of its constant, and then the page index of its last field, or 0. */
    private final Map<Templates, int[]> edgesByTemplates = new IdentityHashMap<>();

    private @Nullable Templates templates;
    private int[] edges = {};

    TraceMatcher startPage() {
        matches.clear();
        edgesByTemplates.clear();
        templates = null;
        return this;
    }

    Matches getMatches() {
        return matches;
    }

    /** Adds the row at {@code rowIndex} of {@code page}, which has 8 bytes of padding. */
    @SuppressWarnings("ReferenceEquality") // Equal templates in another object only lose a row's matches.
    void addRow(Trace trace, byte[] page, int rowIndex) {
        if (trace.getTemplates() != templates) {
            templates = trace.getTemplates();
            edges = edgesByTemplates.computeIfAbsent(templates, TraceMatcher::createEdges);
        }
        addSteps(trace, page, rowIndex);
    }

    /** Whether a field has changed is unpredictable, so arithmetic decides whether a match extends the previous one. */
    private void addSteps(Trace trace, byte[] page, int rowIndex) {
        int[] edges = this.edges;
        long[] output = matches.reserveMatches(
                trace.getStepCount() + trace.getEndOffset(trace.getStepCount() - 1) / Integer.BYTES);
        int count = matches.getCount();
        int matchIndex = Matches.getStartIndex(output[count]);
        int matchEndIndex = Matches.getEndIndex(output[count]);
        int matchOffset = Matches.getOffset(output[count]);
        int index = rowIndex;
        for (int step = 0; step < trace.getStepCount(); step++) {
            int edge = 2 * trace.getEdgeIndex(step);
            int endIndex = rowIndex + trace.getEndOffset(step);
            int fieldIndex = index + edges[edge];
            int earlierIndex = edges[edge + 1];
            edges[edge + 1] = fieldIndex;
            if (earlierIndex > 0) {
                int offset = fieldIndex - earlierIndex;
                int difference = (index ^ matchEndIndex) | (offset ^ matchOffset);
                int newMask = -difference >> 31;
                count -= newMask;
                matchIndex += (index - matchIndex) & newMask;
                matchEndIndex = findMismatch(page, fieldIndex, earlierIndex, endIndex);
                matchOffset = offset;
                output[count] = Matches.packMatch(matchIndex, matchEndIndex, offset);
                if (endIndex - matchEndIndex > MIN_SEARCHED_BYTES) {
                    count = addInnerMatches(page, matchEndIndex, endIndex, offset, output, count);
                    matchIndex = Matches.getStartIndex(output[count]);
                    matchEndIndex = Matches.getEndIndex(output[count]);
                }
            }
            index = endIndex;
        }
        matches.setCount(count);
    }

    /** Adds the runs of equal bytes between a field's first difference and its end. It may miss those of fewer than 7 bytes. */
    private static int addInnerMatches(
            byte[] page, int mismatchIndex, int endIndex, int offset, long[] output, int count) {
        int newCount = count;
        for (int index = mismatchIndex + 1; index + Integer.BYTES <= endIndex; index += Integer.BYTES) {
            if (countEqualBytes(page, index, index - offset) >= Integer.BYTES) {
                int startIndex = index;
                while (page[startIndex - 1] == page[startIndex - 1 - offset]) { // Ends at an earlier difference.
                    startIndex--;
                }
                index = findMismatch(page, index, index - offset, endIndex);
                output[++newCount] = Matches.packMatch(startIndex, index, offset);
            }
        }
        return newCount;
    }

    /** Returns the first index from {@code index} on whose byte differs from its counterpart, but at most {@code endIndex}. */
    private static int findMismatch(byte[] page, int index, int earlierIndex, int endIndex) {
        int length = countEqualBytes(page, index, earlierIndex);
        for (int compared = Long.BYTES; compared < endIndex - index && length == compared; compared += Long.BYTES) {
            length += countEqualBytes(page, index + compared, earlierIndex + compared);
        }
        int excess = index + length - endIndex;
        return endIndex + (excess & (excess >> 31));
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
