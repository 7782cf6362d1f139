package io.tierstream.protocol.netty;

import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;

/** Measures the part of a core that its thread uses. Confined to that thread. */
final class CpuMeter {
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private long startNanos = System.nanoTime();
    private long startCpuNanos;
    private int percent;

    /** Returns the use over the last complete interval. A call ends an interval that has its minimum length. */
    int getCpuPercent() {
        long nowNanos = System.nanoTime();
        if (nowNanos - startNanos >= MIN_INTERVAL_NANOS) {
            long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            percent = (int) (100 * (cpuNanos - startCpuNanos) / (nowNanos - startNanos));
            startNanos = nowNanos;
            startCpuNanos = cpuNanos;
        }
        return percent;
    }
}
