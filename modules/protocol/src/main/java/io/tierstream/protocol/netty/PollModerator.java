package io.tierstream.protocol.netty;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Spaces the polls of a loop whose sockets are busy, as interrupt moderation does for a network card. Waking a thread costs
 * more than handling a small request, and the sender pays for part of it. A loop that sleeps on a timer is not woken by input,
 * and then handles many sockets at once. A quiet loop, or one that always has work, is never delayed. Confined to its loop.
 */
final class PollModerator {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Above the rate that one caller reaches by waiting for each response. */
    private static final long MIN_EVENTS_PER_WINDOW = 120;

    private long windowStartNanos = System.nanoTime();
    private long windowEventCount;
    private long lastPollNanos;
    private boolean busy;

    void awaitNextPoll() {
        if (busy) {
            LockSupport.parkNanos(lastPollNanos + POLL_INTERVAL_NANOS - System.nanoTime());
        }
    }

    void recordPoll(int eventCount) {
        long nowNanos = System.nanoTime();
        windowEventCount += eventCount;
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= RATE_WINDOW_NANOS) {
            busy = windowEventCount * RATE_WINDOW_NANOS >= MIN_EVENTS_PER_WINDOW * elapsedNanos;
            windowStartNanos = nowNanos;
            windowEventCount = 0;
        }
        lastPollNanos = nowNanos;
    }
}
