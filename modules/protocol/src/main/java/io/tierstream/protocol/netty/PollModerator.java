package io.tierstream.protocol.netty;
import io.tierstream.protocol.runtime.Knobs;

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

    private final int kind;
    PollModerator(String name) { kind = name.startsWith("container") ? 0 : name.startsWith("journal") ? 1 : name.startsWith("socket") ? 2 : 3; }
    void awaitNextPoll() {
        long POLL_INTERVAL_NANOS = 1000L * (kind == 0 ? Knobs.pc : kind == 1 ? Knobs.pj : kind == 2 ? Knobs.pi : Knobs.pk);
        if (busy) {
            LockSupport.parkNanos(lastPollNanos + POLL_INTERVAL_NANOS - System.nanoTime());
        }
    }

    boolean isBusy() { return busy && (kind != 1 || Knobs.spin > 1); }
    void recordPoll(int eventCount) {
        long nowNanos = System.nanoTime();
        windowEventCount += eventCount;
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= RATE_WINDOW_NANOS) {
            busy = windowEventCount * RATE_WINDOW_NANOS >= Knobs.thr * elapsedNanos;
            windowStartNanos = nowNanos;
            windowEventCount = 0;
        }
        lastPollNanos = nowNanos;
    }
}
