package io.tierstream.store.append;

import java.util.concurrent.TimeUnit;

/**
 * Turns a container's event rate into the percentage of their longest delays that its batching mechanisms use. A lightly
 * loaded container can afford a socket call for each event, and a busy one cannot. The event rate does not depend on the
 * delays, so the level does not oscillate. See journal/batching.md.
 */
final class BatchingLevel {
    private static final long MAX_UNDELAYED_EVENTS_PER_SECOND = 12_000;
    private static final long FULLY_DELAYED_EVENTS_PER_SECOND = 30_000;
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private long windowStartNanos;
    private long windowEventCount;
    private int percent;

    BatchingLevel(long nowNanos) {
        this.windowStartNanos = nowNanos;
    }

    /** Returns the level, from 0 to 100, as of the latest event. */
    int getPercent() {
        return percent;
    }

    void recordEvents(int eventCount, long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            long eventsPerSecond = windowEventCount * TimeUnit.SECONDS.toNanos(1) / elapsedNanos;
            percent = Math.clamp(
                    100
                            * (eventsPerSecond - MAX_UNDELAYED_EVENTS_PER_SECOND)
                            / (FULLY_DELAYED_EVENTS_PER_SECOND - MAX_UNDELAYED_EVENTS_PER_SECOND),
                    0,
                    100);
            windowStartNanos = nowNanos;
            windowEventCount = 0;
        }
        windowEventCount += eventCount;
    }
}
