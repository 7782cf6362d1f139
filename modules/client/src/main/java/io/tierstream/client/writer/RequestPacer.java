package io.tierstream.client.writer;

import io.tierstream.protocol.runtime.BatchPolicy;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Sends the small requests of one {@link ChannelPool} in rounds, so that under load requests grow instead of multiplying.
 * {@link BatchPolicy} chooses the interval. The first events after a silent
 * interval are not delayed. Nor is a caller that waits for each acknowledgement, since there is nothing to batch its events
 * with. Confined to its event loop.
 */
final class RequestPacer {
    private static final int MEAN_ROUND_COUNT = 8;
    private static final int MEAN_REQUEST_COUNT = 256;

    /** Keeps one stall from raising the mean for long. */
    private static final long MAX_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    private static final int POLLS_PER_ROUND = 12;
    private static final long MAX_POLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final EventLoop loop;
    private final long maxDelayNanos;
    private final Queue<Runnable> drainTasks = new ArrayDeque<>(1);
    private final Queue<Runnable> sendTasks = new ArrayDeque<>(1);
    private final Runnable roundTask = this::runRound;
    private boolean roundScheduled;
    private long lastRoundNanos;
    private int eventCountSinceRound;
    private boolean answeredSinceRound;
    private int maxIntervalMicrosSinceRound;
    private double meanContainerCount = 1;
    private long meanRoundTripNanos;
    private long intervalNanos;

    RequestPacer(EventLoop loop, long maxDelayNanos) {
        this.loop = loop;
        this.maxDelayNanos = maxDelayNanos;
        this.lastRoundNanos = loop.getNanos();
    }

    /** Returns whether the next round has to wait for the end of an interval. */
    boolean isPacing() {
        return intervalNanos > 0 && !(answeredSinceRound && eventCountSinceRound <= 1);
    }

    /** Runs {@code task} at the start of the next round, which then sends the events that the task appends. */
    void scheduleDrain(Runnable task) {
        drainTasks.add(task);
        scheduleRound();
    }

    /** Runs {@code task} in the running round, or else in the next one. */
    void scheduleSend(Runnable task) {
        sendTasks.add(task);
        scheduleRound();
    }

    void recordRequest(int eventCount) {
        eventCountSinceRound += eventCount;
    }

    void recordResult(int requestIntervalMicros) {
        answeredSinceRound = true;
        maxIntervalMicrosSinceRound = Math.max(maxIntervalMicrosSinceRound, requestIntervalMicros);
    }

    void recordRoundTrip(long roundTripNanos) {
        meanRoundTripNanos +=
                (Math.min(roundTripNanos, MAX_ROUND_TRIP_NANOS) - meanRoundTripNanos) / MEAN_REQUEST_COUNT;
    }

    private void scheduleRound() {
        if (roundScheduled) {
            return;
        }
        roundScheduled = true;
        long nowNanos = loop.getNanos();
        long delayNanos = isPacing() ? Math.max(lastRoundNanos + intervalNanos - nowNanos, 0) : 0;
        lastRoundNanos = nowNanos + delayNanos;
        if (delayNanos > 0) {
            loop.schedule(delayNanos, roundTask);
        } else {
            loop.execute(roundTask);
        }
    }

    private void runRound() {
        if (answeredSinceRound) {
            intervalNanos = BatchPolicy.computeRoundNanos(
                    TimeUnit.MICROSECONDS.toNanos(maxIntervalMicrosSinceRound),
                    meanContainerCount,
                    meanRoundTripNanos,
                    maxDelayNanos);
        }
        loop.allowPollDelay(isPacing() ? Math.min(intervalNanos / POLLS_PER_ROUND, MAX_POLL_DELAY_NANOS) : 0);
        answeredSinceRound = false;
        maxIntervalMicrosSinceRound = 0;
        eventCountSinceRound = 0;
        runQueuedTasks(drainTasks);
        meanContainerCount += (sendTasks.size() - meanContainerCount) / MEAN_ROUND_COUNT;
        runQueuedTasks(sendTasks);
        roundScheduled = false;
        if (!drainTasks.isEmpty() || !sendTasks.isEmpty()) {
            scheduleRound();
        }
    }

    private static void runQueuedTasks(Queue<Runnable> tasks) {
        for (int remainingCount = tasks.size(); remainingCount > 0; remainingCount--) {
            tasks.remove().run();
        }
    }
}
