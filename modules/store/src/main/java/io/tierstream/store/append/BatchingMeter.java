package io.tierstream.store.append;

import io.tierstream.protocol.runtime.BatchPolicy;
import io.tierstream.protocolserver.runtime.RateMeter;

/** Measures the inputs of the {@link BatchPolicy} in one container, and holds its result. Confined to the container's loop. */
final class BatchingMeter {
    private static final int MEAN_COMMIT_COUNT = 128;

    /** Keeps one stall from raising the mean for long. */
    private static final long MAX_STAGE_MICROS = 20_000;

    private final RateMeter eventRate;
    private long meanTransitMicros;
    private long meanSyncMicros;
    private int windowNumber = 1;
    private int connectionCount;
    private BatchPolicy.Intervals intervals = BatchPolicy.Intervals.NONE;

    BatchingMeter(long nowNanos) {
        this.eventRate = new RateMeter(nowNanos);
    }

    /** Returns the intervals as of the latest event. */
    BatchPolicy.Intervals getIntervals() {
        return intervals;
    }

    /** Counts a commit that took {@code transitMicros} besides its sync. */
    void recordCommit(long transitMicros, long syncMicros) {
        meanTransitMicros = updateMean(meanTransitMicros, transitMicros);
        meanSyncMicros = updateMean(meanSyncMicros, syncMicros);
    }

    private static long updateMean(long meanMicros, long micros) {
        return meanMicros + (Math.min(micros, MAX_STAGE_MICROS) - meanMicros) / MEAN_COMMIT_COUNT;
    }

    /** Counts a connection once in each window of the rate. It passes the result of its previous call, and 0 at first. */
    int recordRequest(int previousWindowNumber) {
        connectionCount += previousWindowNumber == windowNumber ? 0 : 1;
        return windowNumber;
    }

    void recordEvents(int eventCount, long nowNanos) {
        if (eventRate.recordCount(eventCount, nowNanos)) {
            intervals = BatchPolicy.computeIntervals(
                    eventRate.getCountPerSecond(), connectionCount, meanTransitMicros, meanSyncMicros);
            connectionCount = 0;
            windowNumber++;
        }
    }
}
