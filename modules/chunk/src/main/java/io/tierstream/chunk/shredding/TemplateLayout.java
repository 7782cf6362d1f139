package io.tierstream.chunk.shredding;

import io.tierstream.protocol.template.Edge;
import io.tierstream.protocol.template.Templates;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Numbers the fields of templates. Edges of one kind into one state have the same JSON path, and share a field. Immutable. */
final class TemplateLayout {
    static final int NO_FIELD = -1;

    private final List<Edge.Kind> fieldKinds = new ArrayList<>();
    private final int[] fieldsByEdge;

    /** The index of each state's first edge, followed by the edge count. */
    private final int[] firstEdges;

    TemplateLayout(Templates templates) {
        int edgeCount = templates.getEdgeCount();
        fieldsByEdge = new int[edgeCount];
        firstEdges = new int[templates.getEdge(edgeCount - 1).getSourceState() + 2];
        Map<Map.Entry<Integer, Edge.Kind>, Integer> fieldsByTarget = new HashMap<>();
        for (int index = 0; index < edgeCount; index++) {
            Edge edge = templates.getEdge(index);
            firstEdges[edge.getSourceState() + 1] = index + 1;
            fieldsByEdge[index] = edge.getKind() == Edge.Kind.NONE || edge.getKind() == Edge.Kind.END
                    ? NO_FIELD
                    : fieldsByTarget.computeIfAbsent(Map.entry(edge.getTargetState(), edge.getKind()), target -> {
                        fieldKinds.add(target.getValue());
                        return fieldKinds.size() - 1;
                    });
        }
    }

    List<Edge.Kind> getFieldKinds() {
        return fieldKinds;
    }

    int getFieldIndex(int edgeIndex) {
        return fieldsByEdge[edgeIndex];
    }

    int getStateCount() {
        return firstEdges.length - 1;
    }

    int getFirstEdgeIndex(int state) {
        return firstEdges[state];
    }

    int getEdgeCount(int state) {
        return firstEdges[state + 1] - firstEdges[state];
    }
}
