package io.tierstream.controller;

import io.tierstream.protocol.model.ProblemCode;
import io.tierstream.protocol.runtime.ProblemRegistry;
import io.tierstream.protocolserver.runtime.ConsensusLog;
import java.util.concurrent.TimeUnit;

/**
 * Raises a problem while this voter's disk does not sync its log. A leader in that state commits nothing but still sends
 * Raft's heartbeats, so the other voters replace it when they hear of the problem. Confined to its event loop.
 */
final class LogDiskMonitor {
    private static final long MAX_SYNC_MILLIS = 1500;

    private final ProblemRegistry.Reporter reporter;
    private long unsyncedIndex = ConsensusLog.NO_ENTRY;
    private long startNanos;

    LogDiskMonitor(ProblemRegistry problems) {
        this.reporter = problems.createReporter(ProblemCode.CONTROLLER_DISK_STALLED);
    }

    /** Takes the latest {@link ConsensusLog#getUnsyncedIndex}, and a clock that excludes pauses of the process. */
    void recordUnsyncedIndex(long index, long nowNanos) {
        if (index != unsyncedIndex) {
            unsyncedIndex = index;
            startNanos = nowNanos;
            reporter.clearProblem();
        } else if (index != ConsensusLog.NO_ENTRY
                && nowNanos - startNanos > TimeUnit.MILLISECONDS.toNanos(MAX_SYNC_MILLIS)) {
            reporter.raiseProblem("the disk of data.directory has not synced the controller's log for over %d ms"
                    .formatted(MAX_SYNC_MILLIS));
        }
    }
}
