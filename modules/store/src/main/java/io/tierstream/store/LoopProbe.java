package io.tierstream.store;

import io.tierstream.protocol.model.WorkReport.Delays;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Measures how late a loop's timers run, which shows a process that is stopped or gets no core even while it has no load. */
final class LoopProbe {
    private static final long MEAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The golden section of the interval, whose multiples spread most evenly. */
    private static final long OFFSET_STEP_NANOS = 61_803_399;

    /** The weight of each sample in the moving average. */
    private static final double SAMPLE_WEIGHT = 0.15;

    private final EventLoop loop;
    private long offsetNanos;
    private volatile double delayMicros;
    private volatile boolean closed;

    LoopProbe(EventLoop loop) {
        this.loop = loop;
        loop.execute(this::scheduleSample);
    }

    /** May be called from any thread. */
    long getDelayMicros() {
        return (long) delayMicros;
    }

    /** May be called from any thread. */
    void close() {
        closed = true;
    }

    /** The interval varies, so that the samples cannot lock onto a periodic stall. */
    private void scheduleSample() {
        offsetNanos = (offsetNanos + OFFSET_STEP_NANOS) % MEAN_INTERVAL_NANOS;
        long intervalNanos = MEAN_INTERVAL_NANOS / 2 + offsetNanos;
        long dueNanos = loop.getNanos() + intervalNanos;
        loop.schedule(intervalNanos, () -> {
            long sampleMicros =
                    Math.clamp(TimeUnit.NANOSECONDS.toMicros(loop.getNanos() - dueNanos), 0, Delays.MAX_LOOP_MICROS);
            delayMicros = (1 - SAMPLE_WEIGHT) * delayMicros + SAMPLE_WEIGHT * sampleMicros;
            if (!closed) {
                scheduleSample();
            }
        });
    }
}
