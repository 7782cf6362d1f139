package io.tierstream.store.throttle;

import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The recent rate at which each stream appended to a node's containers without being held back. A stream whose writers send
 * whatever is accepted is always held back somewhere, so its steady rate stays near zero. A pause only keeps a rate from rising: if it
 * lowered the rate, the lower limit would cause more pauses. Thread-safe.
 */
public final class SteadyRates {
    private static final double TIME_CONSTANT_NANOS = 4e9;

    /** Longer than the interval at which containers report, so that one container's pause discounts the reports of all. */
    private static final long PAUSE_EFFECT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The least recently reported stream is first. */
    private final SequencedMap<Long, Rate> ratesByStream = new LinkedHashMap<>();

    private long latestStreamId = -1;
    private long latestAppendNanos;
    private long sharedEndNanos;
    private @Nullable Long latestPauseNanos;
    private volatile double baseLatencyNanos = Double.NaN;

    private record Rate(double bytesPerSecond, long reportNanos, long pauseEndNanos) {
        double decayTo(long nowNanos) {
            return bytesPerSecond * StrictMath.exp(-Math.max(0, nowNanos - reportNanos) / TIME_CONSTANT_NANOS);
        }
    }

    /** Counts what a stream appended to one container since that container's previous report. */
    synchronized void recordBytes(long streamId, long byteCount, boolean paused, long nowNanos) {
        Rate previous = Objects.requireNonNullElse(ratesByStream.remove(streamId), new Rate(0, nowNanos, nowNanos));
        long pauseEndNanos = paused ? nowNanos + PAUSE_EFFECT_NANOS : previous.pauseEndNanos;
        latestPauseNanos = paused ? Long.valueOf(nowNanos) : latestPauseNanos;
        double bytesPerSecond = previous.decayTo(nowNanos) + byteCount * 1e9 / TIME_CONSTANT_NANOS;
        if (nowNanos - pauseEndNanos < 0) {
            bytesPerSecond = Math.min(bytesPerSecond, previous.bytesPerSecond);
        }
        ratesByStream.put(streamId, new Rate(bytesPerSecond, nowNanos, pauseEndNanos));
        while (nowNanos - ratesByStream.firstEntry().getValue().reportNanos > IDLE_TIMEOUT_NANOS) {
            ratesByStream.pollFirstEntry();
        }
    }

    /** Returns whether any container has just held a stream back. */
    synchronized boolean hasRecentPause(long nowNanos) {
        return latestPauseNanos != null && nowNanos - latestPauseNanos < PAUSE_EFFECT_NANOS;
    }

    /** Returns the latest {@linkplain CongestionWindow#getBaseLatencyNanos base latency} of any container, or NaN. */
    double getBaseLatencyNanos() {
        return baseLatencyNanos;
    }

    void setBaseLatencyNanos(double latencyNanos) {
        baseLatencyNanos = latencyNanos;
    }

    /** Notes that a stream has appended any amount. */
    synchronized void recordAppend(long streamId, long nowNanos) {
        if (latestStreamId != streamId) {
            sharedEndNanos = latestStreamId < 0 ? nowNanos : latestAppendNanos + IDLE_TIMEOUT_NANOS;
            latestStreamId = streamId;
        }
        latestAppendNanos = nowNanos;
    }

    /** Returns whether any other stream has appended recently. */
    synchronized boolean hasOtherStreams(long streamId, long nowNanos) {
        long endNanos = streamId == latestStreamId ? sharedEndNanos : latestAppendNanos + IDLE_TIMEOUT_NANOS;
        return latestStreamId >= 0 && nowNanos - endNanos < 0;
    }

    synchronized double getBytesPerSecond(long streamId, long nowNanos) {
        Rate rate = ratesByStream.get(streamId);
        return rate == null ? 0 : rate.decayTo(nowNanos);
    }
}
