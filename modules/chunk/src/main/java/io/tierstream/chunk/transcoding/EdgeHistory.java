package io.tierstream.chunk.transcoding;

import static io.tierstream.compression.Sequences.MIN_MATCH_BYTES;

import io.tierstream.protocol.template.Edge;
import io.tierstream.protocol.template.Templates;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** An {@link Edge}, and the last step that took it in the page that a {@link TemplateTranscoder} is converting. Not thread-safe. */
final class EdgeHistory {
    /** A step with more symbols for its choice and its length is not predicted. */
    private static final int MAX_HEADER_COUNT = 4;

    /** Bounds the cells of an edge. */
    private static final int MAX_PREDICTED_DIGITS = 64;

    final Edge.Kind kind;
    final int constantLength;

    /** Followed by a word of padding. */
    final byte[] constant;

    final Cell firstCell = new Cell();
    private final List<Cell> laterCells = new ArrayList<>();
    private EdgeHistory[] successors = {};

    boolean taken;
    int fieldLength;

    /** The index of a {@code TEXT} field in the input. */
    private int textIndex;

    /** Those of the field's characters that the first cell has. */
    private int firstDigitCount;

    private Cell lastCell = firstCell;

    /** The edges of one set of templates, and the cell that precedes each of their values. */
    static final class Graph {
        private final EdgeHistory[] edges;
        private final Cell startCell = new Cell();
        private long pageNumber;

        Graph(Templates templates) {
            edges = new EdgeHistory[templates.getEdgeCount()];
            Arrays.setAll(edges, index -> new EdgeHistory(templates.getEdge(index)));
            // Edges are numbered in the order of their source states, each of which has one.
            int[] firstIndexes = IntStream.rangeClosed(0, edges.length)
                    .filter(index -> index % edges.length == 0
                            || templates.getEdge(index).getSourceState()
                                    != templates.getEdge(index - 1).getSourceState())
                    .toArray();
            for (int index = 0; index < edges.length; index++) {
                int state = templates.getEdge(index).getTargetState();
                edges[index].successors = Arrays.copyOfRange(edges, firstIndexes[state], firstIndexes[state + 1]);
            }
            startCell.successors = Arrays.copyOf(edges, firstIndexes[1]);
            startCell.disablePrediction();
        }

        /** Forgets the steps of any other page first. */
        Cell getStartCell(long currentPageNumber) {
            if (pageNumber != currentPageNumber) {
                pageNumber = currentPageNumber;
                startCell.next = startCell;
                for (EdgeHistory edge : edges) {
                    edge.taken = false;
                    edge.firstCell.disablePrediction();
                    edge.lastCell.next = startCell;
                }
            }
            return startCell;
        }
    }

    private EdgeHistory(Edge edge) {
        kind = edge.getKind();
        constantLength = edge.getConstantLength();
        constant = Arrays.copyOf(edge.getConstant(), constantLength + Long.BYTES);
    }

    boolean hasField() {
        return kind != Edge.Kind.NONE && kind != Edge.Kind.END;
    }

    /** Returns the start of the last step in the plain page. */
    int getPageIndex() {
        return firstCell.pageEndIndex - firstCell.plainLength;
    }

    /** Returns the start of the last field, in the input if it is text, and otherwise in the page's symbols. */
    int getFieldIndex() {
        return kind == Edge.Kind.TEXT ? textIndex : firstCell.symbolEndIndex - firstDigitCount;
    }

    /**
     * Cuts a step into cells, and returns the last. Those of a long number end where it does, so that usually only one of them changes.
     *
     * @param symbolIndex the start of the step, which has {@code headerCount} symbols before any digits
     */
    Cell recordStep(int pageIndex, byte[] symbols, int symbolIndex, int headerCount, int fieldIndex, int length) {
        taken = true;
        fieldLength = length;
        textIndex = fieldIndex;
        // If these digits changed, the constant would be too short for a match.
        int fixedDigitCount = Math.max(0, MIN_MATCH_BYTES - constantLength);
        boolean predicted = kind != Edge.Kind.TEXT
                && kind != Edge.Kind.END
                && headerCount <= MAX_HEADER_COUNT
                && length >= fixedDigitCount
                && length <= MAX_PREDICTED_DIGITS;
        int freeCount = Long.BYTES - headerCount;
        firstDigitCount = !predicted || length <= freeCount
                ? length
                : Math.min(Math.max(length - Long.BYTES, fixedDigitCount), freeCount);
        Cell following = lastCell.next;
        Cell cell = firstCell;
        cell.plainLength = constantLength + firstDigitCount;
        cell.pageEndIndex = pageIndex + cell.plainLength;
        cell.flags = kind == Edge.Kind.HEX ? Cell.HEX_FLAG : 0;
        if (predicted) {
            cell.recordSymbols(
                    symbols,
                    symbolIndex + headerCount + firstDigitCount,
                    headerCount + firstDigitCount,
                    headerCount + fixedDigitCount);
        } else {
            cell.symbolEndIndex = fieldIndex + length;
            cell.disablePrediction();
        }
        for (int number = 0, remainingCount = length - firstDigitCount; remainingCount > 0; number++) {
            if (number == laterCells.size()) {
                laterCells.add(new Cell());
            }
            Cell later = laterCells.get(number);
            later.plainLength = Math.max(MIN_MATCH_BYTES, (remainingCount - 1) % Long.BYTES + 1);
            later.pageEndIndex = cell.pageEndIndex + later.plainLength;
            later.flags = cell.flags;
            later.recordSymbols(symbols, cell.symbolEndIndex + later.plainLength, later.plainLength, 0);
            remainingCount -= later.plainLength;
            cell.next = later;
            cell = later;
        }
        cell.next = following;
        cell.successors = successors;
        lastCell = cell;
        return cell;
    }
}
