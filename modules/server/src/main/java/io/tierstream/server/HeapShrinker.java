package io.tierstream.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;

/**
 * Returns the committed heap beyond a limit to the operating system. G1 grows the heap towards {@code -Xmx} whenever its pauses
 * take too much time, however little is live, and shrinks it only in a marking cycle. A lower {@code -Xmx} would instead stop a
 * node whose live data exceeds the limit. Not thread-safe.
 */
final class HeapShrinker {
    private static final String MAX_FREE_OPTION = "MaxHeapFreeRatio";

    // If a cycle leaves the heap above the limit, its data is live, or is garbage that only mixed collections free.
    // Another cycle would cancel those, so it waits until the heap has grown by a quarter, or for a doubling delay.
    private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final int GROWTH_DIVISOR = 4;

    private long retryDelayNanos = MIN_RETRY_DELAY_NANOS;
    private long retryNanos;
    private long retryBytes;

    /** Blocks for one concurrent marking cycle if the heap exceeds {@code limitBytes}. */
    void shrinkHeap(long limitBytes) {
        Runtime runtime = Runtime.getRuntime();
        long committedBytes = runtime.totalMemory();
        if (committedBytes <= limitBytes) {
            retryDelayNanos = MIN_RETRY_DELAY_NANOS;
            retryBytes = 0;
        } else if (committedBytes > retryBytes || System.nanoTime() - retryNanos >= 0) {
            runMarkingCycle(100 - Math.ceilDiv(100 * (committedBytes - runtime.freeMemory()), limitBytes));
            long remainingBytes = runtime.totalMemory();
            retryBytes = remainingBytes <= limitBytes ? 0 : remainingBytes + remainingBytes / GROWTH_DIVISOR;
            retryNanos = System.nanoTime() + retryDelayNanos;
            retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY_NANOS);
        }
    }

    /** Does nothing without the options of {@code bin/node.jvm-options}, since a full collection would pause every append. */
    private static void runMarkingCycle(long maxFreePercent) {
        var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        if (!Boolean.parseBoolean(options.getVMOption("UseG1GC").getValue())
                || !Boolean.parseBoolean(
                        options.getVMOption("ExplicitGCInvokesConcurrent").getValue())) {
            return;
        }
        String previousValue = options.getVMOption(MAX_FREE_OPTION).getValue();
        long minFreePercent =
                Long.parseLong(options.getVMOption("MinHeapFreeRatio").getValue());
        options.setVMOption(MAX_FREE_OPTION, Long.toString(Math.max(minFreePercent, maxFreePercent)));
        System.gc();
        options.setVMOption(MAX_FREE_OPTION, previousValue);
    }
}
