package io.tierstream.journal.log;

import io.tierstream.protocol.model.JournalLoad;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The latest loads of the cluster's journals, which the logs of one node share. Thread-safe. */
public final class JournalLoadTable {
    /** The reports end with the controller's quorum, or when a node of an earlier release leads. */
    private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Report(Map<Integer, JournalLoad> loadsByNodeId, long receivedNanos) {}

    private volatile Report report = new Report(Map.of(), 0);

    public void setLoads(List<JournalLoad> loads, long nowNanos) {
        report = new Report(
                loads.stream().collect(Collectors.toMap(JournalLoad::nodeId, Function.identity(), (first, _) -> first)),
                nowNanos);
    }

    /** Returns the loads by node id, in no defined order, or none if they are outdated. */
    Map<Integer, JournalLoad> getLoads(long nowNanos) {
        Report latest = report;
        return nowNanos - latest.receivedNanos > MAX_AGE_NANOS ? Map.of() : latest.loadsByNodeId;
    }
}
