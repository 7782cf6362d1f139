package io.tierstream.chunk.transcoding;

import io.tierstream.protocol.template.Edge;
import io.tierstream.protocol.template.Templates;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** {@link Templates} whose edges are joined into {@link EdgeRun}s, with each edge in at most one. Not thread-safe. */
final class RunGraph {
    private final List<EdgeRun> runs = new ArrayList<>();
    private final EdgeRun[] firstRuns;
    private final int edgeCount;
    private long pageNumber;

    RunGraph(Templates templates) {
        edgeCount = templates.getEdgeCount();
        List<Edge> edges =
                IntStream.range(0, edgeCount).mapToObj(templates::getEdge).toList();
        Map<Integer, List<Edge>> edgesBySource = edges.stream().collect(Collectors.groupingBy(Edge::getSourceState));
        int[] entryCounts = new int[edgesBySource.size()];
        entryCounts[0]++;
        edges.stream()
                .filter(edge -> edge.getKind() != Edge.Kind.END)
                .forEach(edge -> entryCounts[edge.getTargetState()]++);
        // A state within a run has one way in, and one way out, which is a number.
        Edge[] continuations = new Edge[entryCounts.length];
        edgesBySource.forEach((state, exits) -> {
            if (entryCounts[state] == 1
                    && state > 0
                    && exits.size() == 1
                    && exits.get(0).getKind() == Edge.Kind.DECIMAL) {
                continuations[state] = exits.get(0);
            }
        });
        EdgeRun[][] runsByState = new EdgeRun[entryCounts.length][];
        Arrays.setAll(
                runsByState,
                state ->
                        new EdgeRun[edgesBySource.getOrDefault(state, List.of()).size()]);
        edgesBySource.forEach((state, exits) -> {
            for (int selector = 0; continuations[state] == null && selector < exits.size(); selector++) {
                List<Edge> path = followContinuations(exits.get(selector), continuations);
                var run = new EdgeRun(path);
                run.successors = runsByState[path.get(path.size() - 1).getTargetState()];
                runsByState[state][selector] = run;
                runs.add(run);
            }
        });
        firstRuns = runsByState[0];
    }

    int getEdgeCount() {
        return edgeCount;
    }

    /** Returns the runs with which a value starts, after forgetting the rows of any other page. */
    EdgeRun[] getFirstRuns(long currentPageNumber) {
        if (pageNumber != currentPageNumber) {
            pageNumber = currentPageNumber;
            runs.forEach(run -> run.pageIndex = EdgeRun.NOT_TAKEN);
        }
        return firstRuns;
    }

    /** It cannot enter a cycle, since the state at which it did would have two ways in. */
    private static List<Edge> followContinuations(Edge first, Edge[] continuations) {
        List<Edge> path = new ArrayList<>();
        for (Edge edge = first; edge != null; ) {
            path.add(edge);
            edge = edge.getKind() == Edge.Kind.END ? null : continuations[edge.getTargetState()];
        }
        return path;
    }
}
