package io.tierstream.controller.scaling;

import io.tierstream.controller.state.StreamCatalog;
import io.tierstream.controller.state.StreamState;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.runtime.EventLoop;
import io.tierstream.protocol.runtime.ProblemRegistry;
import java.util.LinkedHashMap;
import java.util.Map;

/** Raises a problem while all automatic splits of some stream fail. Confined to its event loop. */
final class SplitRefusalMonitor {
    /** Refusals count after this many poll intervals, and are forgotten after as many without one. */
    private static final int POLL_INTERVAL_COUNT = 24;

    private final EventLoop loop;
    private final StreamCatalog catalog;
    private final long periodNanos;
    private final ProblemRegistry.Reporter reporter;
    private final Map<Long, Refusals> refusalsByStream = new LinkedHashMap<>();

    private record Refusals(long firstNanos, long lastNanos, String lastCause) {}

    SplitRefusalMonitor(EventLoop loop, StreamCatalog catalog, long pollIntervalNanos) {
        this.loop = loop;
        this.catalog = catalog;
        this.periodNanos = POLL_INTERVAL_COUNT * pollIntervalNanos;
        this.reporter = loop.getProblemRegistry().createReporter(ProblemCode.SPLITS_REFUSED);
    }

    void recordRefusal(long streamId, String cause) {
        Refusals earlier = refusalsByStream.get(streamId);
        long nowNanos = loop.getNanos();
        refusalsByStream.put(streamId, new Refusals(earlier == null ? nowNanos : earlier.firstNanos, nowNanos, cause));
    }

    void recordSplit(long streamId) {
        refusalsByStream.remove(streamId);
    }

    /** Called once per poll interval. */
    void updateProblem() {
        refusalsByStream.values().removeIf(refusals -> loop.getNanos() - refusals.lastNanos > periodNanos);
        for (Map.Entry<Long, Refusals> entry : refusalsByStream.entrySet()) {
            Refusals refusals = entry.getValue();
            StreamState stream = catalog.findStream(entry.getKey());
            if (stream != null && refusals.lastNanos - refusals.firstNanos >= periodNanos) {
                reporter.raiseProblem("the overloaded segments of stream='%s' do not split: %s"
                        .formatted(stream.getInfo().name(), refusals.lastCause));
                return;
            }
        }
        reporter.clearProblem();
    }

    void close() {
        reporter.clearProblem();
    }
}
