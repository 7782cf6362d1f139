package io.tierstream.store.throttle;

/**
 * The uncommitted bytes that a surging stream may have in one container. The window grows while it holds writers back and
 * commits are nearly as fast as without them, and shrinks once they are slower. So a surge takes the spare throughput of the
 * loop, the network and the disks, and leaves their queues short. Not thread-safe.
 */
final class CongestionWindow {
    private static final double TOLERATED_DELAY_NANOS = 3e6;
    private static final double TOLERATED_LATENCY_FACTOR = 1.5;

    /** A busier loop has long iterations well before the mean latency shows it. */
    private static final int MAX_CPU_PERCENT = 80;

    private static final double GROWTH_FACTOR = 1.25;
    private static final double SHRINK_FACTOR = 0.7;

    /** The base latency is a mean with this time constant. A minimum would be far below the usual latency of a noisy network. */
    private static final double BASE_MEAN_NANOS = 0.5e9;

    /** For this long after a pause, a longer latency may be the surge's own, and raises the base only slowly. */
    private static final long SURGE_EFFECT_NANOS = 1_000_000_000;

    private static final double BASE_SLOW_RISE_NANOS = 30e9;

    /** All containers' windows shrink within this time, so a latency that lasts as long at the floor is not theirs. */
    private static final long FLOOR_PERIOD_NANOS = 1_000_000_000;

    private final double minBytes;
    private final double initialBytes;
    private final double maxBytes;

    /** Whatever else makes commits slow, a stream may append to a node at this rate. */
    private final double guaranteedBytesPerSecond;

    private double nodeFraction = 1;
    private double windowBytes;
    private double baseLatencyNanos = Double.NaN;
    private long nanosSinceLimiting = SURGE_EFFECT_NANOS;
    private boolean atFloor;
    private long floorPeriodNanos;
    private double floorMinLatencyNanos = Double.POSITIVE_INFINITY;

    CongestionWindow(long maxUncommittedBytes) {
        minBytes = maxUncommittedBytes / 256.0;
        initialBytes = maxUncommittedBytes / 32.0;
        maxBytes = maxUncommittedBytes;
        guaranteedBytesPerSecond = 2.0 * maxUncommittedBytes;
        windowBytes = initialBytes;
    }

    long getBytes() {
        return (long) windowBytes;
    }

    /** Returns the latency of commits without a surge, or NaN if none has been measured. */
    double getBaseLatencyNanos() {
        return baseLatencyNanos;
    }

    /** Adopts the measurement of another container. One that was idle would measure its first commits during the surge. */
    void setBaseLatencyNanos(double latencyNanos) {
        baseLatencyNanos = latencyNanos;
    }

    /** Notes that some container of the node holds a surge back, which may be why commits are slower. */
    void recordSurge() {
        nanosSinceLimiting = 0;
    }

    /** Sets the container's part of the rate that its node guarantees. */
    void setNodeFraction(double fraction) {
        nodeFraction = fraction;
    }

    /** Returns whether a loop that uses {@code cpuPercent} of a core makes a limiting window shrink. */
    static boolean isLoopFull(int cpuPercent) {
        return cpuPercent > MAX_CPU_PERCENT;
    }

    /** Notes a request of a paused writer. One that exceeds the window causes a latency that no window can lower. */
    void recordRequest(long byteCount) {
        if (byteCount > windowBytes) {
            restartFloorPeriod();
        }
    }

    /**
     * Adapts to an interval with the mean commit latency {@code latencyNanos}, in which the loop used {@code cpuPercent} of a
     * core. {@code limiting} tells whether a writer was paused.
     */
    void recordInterval(double latencyNanos, int cpuPercent, long intervalNanos, boolean limiting) {
        adaptBaseLatency(latencyNanos, intervalNanos, limiting);
        double maxLatencyNanos = baseLatencyNanos * TOLERATED_LATENCY_FACTOR + TOLERATED_DELAY_NANOS;
        if (!limiting) {
            windowBytes += (initialBytes - windowBytes) * (1 - SHRINK_FACTOR);
        } else if (isLoopFull(cpuPercent) || latencyNanos > maxLatencyNanos) {
            windowBytes *= SHRINK_FACTOR;
        } else {
            // At saturation the latency is proportional to the window, so a greater factor would exceed the limit.
            windowBytes *= Math.min(GROWTH_FACTOR, maxLatencyNanos / latencyNanos);
            restartFloorPeriod();
        }
        double floorBytes = Math.max(minBytes, guaranteedBytesPerSecond * nodeFraction * latencyNanos / 1e9);
        atFloor = windowBytes <= floorBytes;
        windowBytes = Math.min(maxBytes, Math.max(floorBytes, windowBytes));
    }

    private void adaptBaseLatency(double latencyNanos, long intervalNanos, boolean limiting) {
        nanosSinceLimiting = limiting ? 0 : nanosSinceLimiting + intervalNanos;
        if (Double.isNaN(baseLatencyNanos)) {
            baseLatencyNanos = latencyNanos;
        } else if (latencyNanos < baseLatencyNanos || nanosSinceLimiting >= SURGE_EFFECT_NANOS) {
            moveBaseLatency(latencyNanos, intervalNanos / BASE_MEAN_NANOS);
        } else if (!limiting || atFloor) { // Otherwise the window itself may cause the latency.
            moveBaseLatency(latencyNanos, intervalNanos / BASE_SLOW_RISE_NANOS);
        }
        if (!limiting) {
            restartFloorPeriod();
        } else if (atFloor) {
            floorPeriodNanos += intervalNanos;
            floorMinLatencyNanos = Math.min(floorMinLatencyNanos, latencyNanos);
            if (floorPeriodNanos >= FLOOR_PERIOD_NANOS) {
                baseLatencyNanos = floorMinLatencyNanos;
            }
        }
    }

    private void restartFloorPeriod() {
        floorPeriodNanos = 0;
        floorMinLatencyNanos = Double.POSITIVE_INFINITY;
    }

    private void moveBaseLatency(double latencyNanos, double weight) {
        baseLatencyNanos += (latencyNanos - baseLatencyNanos) * Math.min(1, weight);
    }
}
