package io.tierstream.protocol.netty;

import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Spaces the polls of a loop whose sockets are busy, as interrupt moderation does for a network card. Waking a thread costs
 * more than handling a small request, and the sender pays for part of it. A loop that sleeps on a timer is not woken by input,
 * and then handles many sockets at once. A quiet loop, or one that always has work, is never delayed. Confined to its loop.
 */
final class PollModerator {
    private static final long SHORT_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
    private static final long LONG_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** From this use of its core, a loop without an allowed delay needs the saved CPU more than the lower latency. See journal/batching.md. */
    private static final int LONG_INTERVAL_CPU_PERCENT = 50;

    private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Above the rate that one caller reaches by waiting for each response. */
    private static final long MIN_EVENTS_PER_WINDOW = 120;

    /** Below this rate, an allowed delay would save too few wake-ups. */
    private static final long MIN_EVENTS_PER_WINDOW_FOR_ALLOWED_DELAY = 20;

    private static final long NO_ALLOWED_DELAY = Long.MAX_VALUE;

    private final IntSupplier cpuPercent;
    private long windowStartNanos;
    private long windowEventCount;
    private long windowAllowedDelayNanos = NO_ALLOWED_DELAY;
    private long lastPollNanos;
    private long intervalNanos;

    PollModerator(long nowNanos, IntSupplier cpuPercent) {
        this.cpuPercent = cpuPercent;
        this.windowStartNanos = nowNanos;
        this.lastPollNanos = nowNanos;
    }

    /** Returns the earliest time for the next poll. */
    long getNextPollNanos() {
        return lastPollNanos + intervalNanos;
    }

    /** See {@link io.tierstream.protocol.runtime.EventLoop#allowPollDelay}. */
    void allowPollDelay(long delayNanos) {
        windowAllowedDelayNanos = Math.min(windowAllowedDelayNanos, delayNanos);
    }

    void recordPoll(int eventCount, long nowNanos) {
        windowEventCount += eventCount;
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= RATE_WINDOW_NANOS) {
            intervalNanos = chooseIntervalNanos(windowEventCount * RATE_WINDOW_NANOS / elapsedNanos);
            windowStartNanos = nowNanos;
            windowEventCount = 0;
            windowAllowedDelayNanos = NO_ALLOWED_DELAY;
        }
        lastPollNanos = nowNanos;
    }

    private long chooseIntervalNanos(long eventsPerWindow) {
        long allowedNanos =
                windowAllowedDelayNanos == NO_ALLOWED_DELAY || eventsPerWindow < MIN_EVENTS_PER_WINDOW_FOR_ALLOWED_DELAY
                        ? 0
                        : windowAllowedDelayNanos;
        if (eventsPerWindow < MIN_EVENTS_PER_WINDOW) {
            return allowedNanos;
        }
        if (allowedNanos > 0) {
            return Math.max(allowedNanos, SHORT_INTERVAL_NANOS);
        }
        return cpuPercent.getAsInt() < LONG_INTERVAL_CPU_PERCENT ? SHORT_INTERVAL_NANOS : LONG_INTERVAL_NANOS;
    }
}
