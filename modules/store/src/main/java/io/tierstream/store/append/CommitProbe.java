package io.tierstream.store.append;

import io.tierstream.store.log.ContainerContext;
import java.util.concurrent.TimeUnit;

/**
 * Measures how long an append that arrives at a random time waits for the loop and for its commit. A probe is a timer and then a
 * wait for the entries appended so far, so it also sees a loop that is stopped or gets no CPU, with or without load. Confined to the
 * container's loop.
 */
public final class CommitProbe {
    private static final long LOADED_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long IDLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final ContainerContext context;
    private long dueNanos;
    private long previousEndIndex;
    private long windowNanos;
    private double windowDelaySum;
    private double windowCpuSum;
    private long delayNanos;
    private int cpuPercent;

    public CommitProbe(ContainerContext context) {
        this.context = context;
        scheduleProbe(IDLE_INTERVAL_NANOS);
    }

    /** Returns the mean delay of the last window, or that of the pending probe's time if it is longer. */
    public long sampleLatencyNanos() {
        return Math.max(delayNanos, (context.loop().getNanos() - dueNanos) / 2);
    }

    /** Returns the part of a core that the loop used in the last window. */
    public int getCpuPercent() {
        return cpuPercent;
    }

    private void scheduleProbe(long intervalNanos) {
        dueNanos = context.loop().getNanos() + intervalNanos;
        context.loop().schedule(intervalNanos, () -> context.writer().runAfterCommit(() -> finishProbe(intervalNanos)));
    }

    /** An append that arrived while the probe was pending is assumed to have waited for half of that time. */
    private void finishProbe(long intervalNanos) {
        long probeNanos = Math.max(0, context.loop().getNanos() - dueNanos);
        windowNanos += intervalNanos + probeNanos;
        windowDelaySum += probeNanos * (intervalNanos + probeNanos / 2.0);
        windowCpuSum += (double) context.loop().getCpuPercent() * (intervalNanos + probeNanos);
        if (windowNanos >= WINDOW_NANOS) {
            delayNanos = (long) (windowDelaySum / windowNanos);
            cpuPercent = (int) (windowCpuSum / windowNanos);
            windowNanos = 0;
            windowDelaySum = 0;
            windowCpuSum = 0;
        }
        long endIndex = context.writer().getEndIndex();
        scheduleProbe(endIndex == previousEndIndex ? IDLE_INTERVAL_NANOS : LOADED_INTERVAL_NANOS);
        previousEndIndex = endIndex;
    }
}
