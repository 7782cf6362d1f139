package io.tierstream.store.throttle;

import java.util.concurrent.TimeUnit;

/**
 * The rate limit on one priority's appends to one container. Not thread-safe.
 *
 * <p>Pacing starts when journal space is short. The rate falls to the one that would use the remaining space in
 * {@link #HORIZON_SECONDS}, so it settles at the rate at which tiering frees space, and decays to zero during an outage. Pacing
 * continues until the writers have caught up, at no more than a multiple of their earlier rate: their backlog would otherwise
 * saturate the cluster.
 */
final class AppendPacer {
    /** Writers are delayed by at most this long; beyond it, batches are refused. */
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Long enough to smooth the steps in which whole windows free space. */
    private static final int HORIZON_SECONDS = 4;

    /** A burst of this duration at the paced rate causes no delay. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Writers that have not been delayed for this long have caught up. */
    private static final long CAUGHT_UP_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Short, so that the earlier rate includes a surge that itself fills the journal. */
    private static final long RATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The earlier rate is a decaying peak, so that a stall just before pacing does not lower it. */
    private static final double RATE_DECAY_PER_INTERVAL = 0.9;

    private static final int CATCH_UP_FACTOR = 2;
    private static final double MIN_CATCH_UP_BYTES_PER_SECOND = 4e6;

    /** The catch-up limit grows, since the load itself may have grown. */
    private static final double CATCH_UP_GROWTH_PER_SECOND = 0.03;

    /** The ramp grows at this rate while there is space, and shrinks at it while space is short. */
    private static final double RAMP_GROWTH_PER_SECOND = 0.5;

    private boolean pacing;
    private long nowNanos;
    private long intervalStartNanos;
    private long intervalBytes;
    private double peakBytesPerSecond;
    private double catchUpBytesPerSecond = Double.POSITIVE_INFINITY;
    private double catchUpGrowth = 1;
    private double rampBytesPerSecond;
    private double bytesPerSecond;
    private long lastLimitedNanos;

    /** The admissible bytes when space was last not short. */
    private long ampleBytes = Long.MAX_VALUE;

    /** The time at which the rate has covered every accepted batch. */
    private long coveredNanos;

    AppendPacer(long startNanos) {
        nowNanos = startNanos;
        intervalStartNanos = startNanos;
    }

    /** Sets the time and the journal space for the following calls. */
    void updateRate(long newNanos, boolean spaceShort, long admissibleBytes) {
        long elapsedNanos = Math.min(newNanos - nowNanos, MAX_DELAY_NANOS);
        nowNanos = newNanos;
        if (spaceShort) {
            lastLimitedNanos = nowNanos;
            catchUpGrowth = 1;
        } else if (pacing) {
            catchUpGrowth *= 1 + CATCH_UP_GROWTH_PER_SECOND * (double) elapsedNanos / 1e9;
        }
        if (!pacing || nowNanos - coveredNanos > BURST_NANOS) {
            coveredNanos = nowNanos - BURST_NANOS;
        }
        pacing = spaceShort || isPacing(nowNanos);
        if (pacing || nowNanos - intervalStartNanos >= RATE_INTERVAL_NANOS) {
            if (!pacing) {
                double measuredRate = (double) intervalBytes * 1e9 / (double) (nowNanos - intervalStartNanos);
                peakBytesPerSecond = Math.max(measuredRate, peakBytesPerSecond * RATE_DECAY_PER_INTERVAL);
                catchUpBytesPerSecond = Math.max(MIN_CATCH_UP_BYTES_PER_SECOND, CATCH_UP_FACTOR * peakBytesPerSecond);
            }
            intervalStartNanos = nowNanos;
            intervalBytes = 0;
        }
        double spaceRate = (double) Math.max(admissibleBytes, 1) / HORIZON_SECONDS;
        // With enough space, a busy container may need more than its equal share of it. A brief shortage keeps that
        // rate.
        double rampFactor = Math.exp((spaceShort ? -1 : 1) * RAMP_GROWTH_PER_SECOND * (double) elapsedNanos / 1e9);
        rampBytesPerSecond = pacing
                ? Math.min(catchUpBytesPerSecond * catchUpGrowth, Math.max(spaceRate, rampBytesPerSecond * rampFactor))
                : peakBytesPerSecond;
        ampleBytes = spaceShort ? ampleBytes : admissibleBytes;
        bytesPerSecond = spaceShort
                ? Math.min(Math.max(spaceRate, scaleRampRate(admissibleBytes)), rampBytesPerSecond)
                : rampBytesPerSecond;
    }

    /**
     * Lowers the rate continuously as a shortage deepens. A busy container's rate far exceeds that of its equal share of the space, and
     * a step to the latter would delay its writers for much longer than a brief shortage lasts.
     */
    private double scaleRampRate(long admissibleBytes) {
        double remainingFraction = Math.clamp((double) admissibleBytes / Math.max(ampleBytes, 1), 0, 1);
        return rampBytesPerSecond * remainingFraction * remainingFraction;
    }

    boolean isPacing(long atNanos) {
        return pacing && atNanos - lastLimitedNanos < CAUGHT_UP_NANOS;
    }

    boolean isOverLimit() {
        return pacing && coveredNanos - nowNanos > MAX_DELAY_NANOS;
    }

    /** Counts an accepted batch, and returns its writer's delay or {@link AppendThrottle#NOT_PACED}. */
    long chargeBatch(int batchBytes) {
        intervalBytes += batchBytes;
        if (!pacing) {
            return AppendThrottle.NOT_PACED;
        }
        coveredNanos += (long) (Math.min(batchBytes / bytesPerSecond, HORIZON_SECONDS) * 1e9);
        long delayNanos = Math.clamp(coveredNanos - nowNanos, 0, MAX_DELAY_NANOS);
        if (delayNanos > 0) {
            lastLimitedNanos = nowNanos;
        }
        return delayNanos;
    }
}
