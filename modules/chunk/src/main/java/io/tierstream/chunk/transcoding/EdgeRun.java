package io.tierstream.chunk.transcoding;

import io.tierstream.protocol.template.Edge;
import java.util.Arrays;
import java.util.List;

/**
 * Edges that a value always takes one after another, of which all but the first are {@code DECIMAL}, and the last row of the page that took
 * them. Not thread-safe.
 */
final class EdgeRun {
    static final int NOT_TAKEN = -1;

    // The layout of comparisons. The distance is that to the earlier occurrence's symbols, after the step.
    static final int MATCH_LENGTH = 1;
    static final int LITERAL_LENGTH = 2;
    static final int SYMBOL_DISTANCE = 3;
    static final int INTS_PER_STEP = 4;

    final Edge.Kind firstKind;
    final boolean firstHasField;

    /** Each is followed by padding. */
    final byte[][] constants;

    final int[] constantLengths;

    /** For each edge: the length of its constant, and the results of comparing its number, which the loops over them share. */
    final int[] comparisons;

    /** For each edge and for the end, the total length of the earlier constants less one symbol for each. */
    final int[] growthsBefore;

    /** The runs that leave the last edge's target state. */
    EdgeRun[] successors = {};

    // Where the last occurrence starts: in the plain page, after its choice in the page's symbols, and in the input's
    // text.
    int pageIndex = NOT_TAKEN;
    int symbolIndex;
    int textIndex;

    EdgeRun(List<Edge> edges) {
        firstKind = edges.get(0).getKind();
        firstHasField = firstKind != Edge.Kind.NONE && firstKind != Edge.Kind.END;
        constants = edges.stream()
                .map(edge ->
                        Arrays.copyOf(edge.getConstant(), edge.getConstantLength() + PageSequences.SHORT_FIELD_BYTES))
                .toArray(byte[][]::new);
        constantLengths = edges.stream().mapToInt(Edge::getConstantLength).toArray();
        comparisons = new int[INTS_PER_STEP * edges.size()];
        growthsBefore = new int[edges.size() + 1];
        for (int step = 0; step < edges.size(); step++) {
            comparisons[INTS_PER_STEP * step] = constantLengths[step];
            growthsBefore[step + 1] = growthsBefore[step] + constantLengths[step] - 1;
        }
    }
}
