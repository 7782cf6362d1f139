package io.tierstream.store.container;

import io.tierstream.protocol.model.Priority;
import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.protocolserver.log.ContainerLog;
import io.tierstream.store.log.ContainerContext;
import java.util.concurrent.TimeUnit;

/** Raises a problem while a lack of journal space or of heap delays or refuses a container's appends. Confined to its loop. */
final class ThrottleMonitor {
    /** Longer than the pacing that follows one brief shortage. */
    private static final long MIN_THROTTLED_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final ContainerContext context;
    private final int containerId;
    private final ProblemRegistry.Reporter reporter;
    private long lastUnthrottledNanos;

    ThrottleMonitor(ContainerContext context, int containerId) {
        this.context = context;
        this.containerId = containerId;
        this.reporter = context.loop().getProblemRegistry().createReporter(ProblemCode.APPENDS_THROTTLED);
        this.lastUnthrottledNanos = context.loop().getNanos();
    }

    /**
     * Called periodically. A full journal counts even without {@code pacing}, since its writers may have given up.
     *
     * @param backlogExcess why the heap or the reservation of the untiered windows refuses appends, or an empty string
     */
    void updateProblem(boolean pacing, String backlogExcess) {
        long nowNanos = context.loop().getNanos();
        if (!pacing && !context.budget().isPaced(Priority.NORMAL)) {
            lastUnthrottledNanos = nowNanos;
            reporter.clearProblem();
        } else if (nowNanos - lastUnthrottledNanos >= MIN_THROTTLED_NANOS) {
            if (!backlogExcess.isEmpty()) {
                reporter.raiseProblem(backlogExcess);
                return;
            }
            ContainerLog.Space space = context.log().getSpace();
            reporter.raiseProblem(("appends are delayed or refused until tiering frees the journal: containerId=%d has"
                            + " untieredBytes=%d, and its fullest replica freeBytes=%d of capacityBytes=%d")
                    .formatted(
                            containerId,
                            context.state().getUntieredBytes(),
                            Math.max(0, space.freeBytes() - space.reservedBytes()),
                            space.capacityBytes()));
        }
    }

    void close() {
        reporter.clearProblem();
    }
}
