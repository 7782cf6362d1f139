package io.tierstream.protocol.netty;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Spaces the polls of a loop whose sockets are busy, as interrupt moderation does for a network card. Waking a thread costs
 * more than handling a small request, and the sender pays for part of it. A loop that sleeps on a timer is not woken by input,
 * and then handles many sockets at once. A quiet loop, or one that always has work, is never delayed. Confined to its loop.
 */
final class PollModerator {
    private static final long SHORT_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
    private static final long LONG_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** From this use of its core, a loop needs the saved CPU more than the lower latency. See journal/batching.md. */
    private static final int LONG_INTERVAL_CPU_PERCENT = 50;

    private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Above the rate that one caller reaches by waiting for each response. */
    private static final long MIN_EVENTS_PER_WINDOW = 120;

    private final CpuMeter cpuMeter = new CpuMeter();
    private long windowStartNanos = System.nanoTime();
    private long windowEventCount;
    private long lastPollNanos;
    private long intervalNanos;

    void awaitNextPoll() {
        if (intervalNanos > 0) {
            LockSupport.parkNanos(lastPollNanos + intervalNanos - System.nanoTime());
        }
    }

    void recordPoll(int eventCount) {
        long nowNanos = System.nanoTime();
        windowEventCount += eventCount;
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= RATE_WINDOW_NANOS) {
            boolean busy = windowEventCount * RATE_WINDOW_NANOS >= MIN_EVENTS_PER_WINDOW * elapsedNanos;
            intervalNanos = busy ? chooseIntervalNanos() : 0;
            windowStartNanos = nowNanos;
            windowEventCount = 0;
        }
        lastPollNanos = nowNanos;
    }

    private long chooseIntervalNanos() {
        return cpuMeter.getCpuPercent() < LONG_INTERVAL_CPU_PERCENT ? SHORT_INTERVAL_NANOS : LONG_INTERVAL_NANOS;
    }
}
