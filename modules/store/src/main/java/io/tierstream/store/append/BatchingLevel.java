package io.tierstream.store.append;

import java.util.concurrent.TimeUnit;

/**
 * Turns a container's event rate into the percentage of their longest delays that its batching mechanisms use. A lightly
 * loaded container can afford a socket call for each event, and a busy one cannot. The event rate does not depend on the
 * delays, so it cannot make the level oscillate. See journal/batching.md.
 */
final class BatchingLevel {
    /** Starts where the requests of single events would take half of the loop. */
    private static final Ramp BUSY_RAMP = new Ramp(12_000, 30_000, 60);

    /** Near saturation, fewer requests save as much queueing time as the longer delay adds. */
    private static final Ramp SATURATION_RAMP = new Ramp(70_000, 200_000, 40);

    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /**
     * Rises with the mean transit time of a commit, in microseconds. Packets queue on such a network, so a busy container
     * gains more from sending fewer than the longer delays cost. See journal/fleet.md.
     */
    private static final Ramp SLOW_NETWORK_RAMP = new Ramp(3_500, 5_500, 100);

    private static final int MEAN_COMMIT_COUNT = 128;

    /** Keeps one stall from raising the mean for long. */
    private static final long MAX_TRANSIT_MICROS = 20_000;

    private long windowStartNanos;
    private long windowEventCount;
    private int percent;
    private int slowNetworkPercent;
    private long meanTransitMicros;

    /** Rises linearly from 0 to {@code maxPercent} between two values. */
    private record Ramp(long startValue, long endValue, int maxPercent) {
        int computePercent(long value) {
            return Math.clamp(maxPercent * (value - startValue) / (endValue - startValue), 0, maxPercent);
        }
    }

    BatchingLevel(long nowNanos) {
        this.windowStartNanos = nowNanos;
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

    void recordEvents(int eventCount, long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            long eventsPerSecond = windowEventCount * TimeUnit.SECONDS.toNanos(1) / elapsedNanos;
            int busyPercent = BUSY_RAMP.computePercent(eventsPerSecond);
            slowNetworkPercent =
                    SLOW_NETWORK_RAMP.computePercent(meanTransitMicros) * busyPercent / BUSY_RAMP.maxPercent;
            percent = busyPercent
                    + Math.max(
                            SATURATION_RAMP.computePercent(eventsPerSecond),
                            SATURATION_RAMP.maxPercent * slowNetworkPercent / 100);
            windowStartNanos = nowNanos;
            windowEventCount = 0;
        }
        windowEventCount += eventCount;
    }
}
