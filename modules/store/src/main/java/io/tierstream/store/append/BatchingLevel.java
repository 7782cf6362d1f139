package io.tierstream.store.append;

import io.tierstream.protocol.runtime.BatchPolicy;
import io.tierstream.protocol.runtime.Ramp;
import io.tierstream.protocol.runtime.RateMeter;

/**
 * Turns a container's event rate into the percentage of their longest delays that its batching mechanisms use. A lightly
 * loaded container can afford a socket call for each event, and a busy one cannot. The event rate does not depend on the
 * delays, so it cannot make the level oscillate. See journal/batching.md.
 */
final class BatchingLevel {
    /** Starts where the requests of single events would take half of the loop. */
    private static final Ramp BUSY_RAMP = new Ramp(12_000, 30_000);

    /** The part of the level that {@link #BUSY_RAMP} gives. */
    private static final int BUSY_PERCENT = 60;

    /** Near saturation, fewer requests save as much queueing time as the longer delay adds. */
    private static final Ramp SATURATION_RAMP = new Ramp(100_000, 400_000);

    /**
     * Rises with the mean transit time of a commit, in microseconds. Packets queue on such a network, so a busy container
     * gains more from sending fewer than the longer delays cost. See journal/fleet.md.
     */
    private static final Ramp SLOW_NETWORK_RAMP = new Ramp(3_500, 5_500);

    private static final int MEAN_COMMIT_COUNT = 128;

    /** Keeps one stall from raising the mean for long. */
    private static final long MAX_TRANSIT_MICROS = 20_000;

    private final RateMeter eventRate;
    private int percent;
    private int slowNetworkPercent;
    private long meanTransitMicros;
    private int windowNumber = 1;
    private int connectionCount;
    private BatchPolicy.Intervals intervals = BatchPolicy.Intervals.NONE;

    BatchingLevel(long nowNanos) {
        this.eventRate = new RateMeter(nowNanos);
    }

    /** Returns the intervals as of the latest event. */
    BatchPolicy.Intervals getIntervals() {
        return intervals;
    }

    /** Returns the level, from 0 to 100, as of the latest event. */
    int getPercent() {
        return percent;
    }

    /** Returns how far, from 0 to 100, the container is both busy and on a slow network. */
    int getSlowNetworkPercent() {
        return slowNetworkPercent;
    }

    /** Counts a commit that took {@code transitMicros} besides its sync. */
    void recordCommit(long transitMicros) {
        meanTransitMicros += (Math.min(transitMicros, MAX_TRANSIT_MICROS) - meanTransitMicros) / MEAN_COMMIT_COUNT;
    }

    /** Counts a connection once in each window. It passes the result of its previous call, and 0 at first. */
    int recordRequest(int previousWindowNumber) {
        connectionCount += previousWindowNumber == windowNumber ? 0 : 1;
        return windowNumber;
    }

    void recordEvents(int eventCount, long nowNanos) {
        if (eventRate.recordCount(eventCount, nowNanos)) {
            long eventsPerSecond = eventRate.getCountPerSecond();
            intervals = BatchPolicy.computeIntervals(eventsPerSecond, connectionCount, meanTransitMicros);
            connectionCount = 0;
            windowNumber++;
            slowNetworkPercent = (int)
                    BUSY_RAMP.computeShare(SLOW_NETWORK_RAMP.computeShare(100, meanTransitMicros), eventsPerSecond);
            long upperPercent = Math.max(SATURATION_RAMP.computeShare(100, eventsPerSecond), slowNetworkPercent);
            percent = (int)
                    (BUSY_RAMP.computeShare(BUSY_PERCENT, eventsPerSecond) + (100 - BUSY_PERCENT) * upperPercent / 100);
        }
    }
}
