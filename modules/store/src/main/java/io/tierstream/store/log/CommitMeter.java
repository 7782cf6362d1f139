package io.tierstream.store.log;

import io.tierstream.protocol.message.MetricsMessage.CommitTotals;
import io.tierstream.protocol.message.MetricsMessage.ContainerMetrics;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** Counts committed events and times their commits. It works once for each block and entry, never for each event. */
public final class CommitMeter {
    private final Deque<OpenEntry> entries = new ArrayDeque<>();
    private final long[] bucketCounts = new long[ContainerMetrics.COMMIT_BOUNDS_MICROS.size() + 1];
    private long eventCount;
    private long eventBytes;
    private long totalMicros;

    private static final class OpenEntry {
        final long index;
        final long startNanos;
        long eventCount;
        long eventBytes;

        OpenEntry(long index, long startNanos) {
            this.index = index;
            this.startNanos = startNanos;
        }
    }

    public CommitTotals getTotals() {
        return new CommitTotals(
                eventCount,
                eventBytes,
                totalMicros,
                Arrays.stream(bucketCounts).boxed().toList());
    }

    void recordBlock(long entryIndex, int blockEventCount, int blockEventBytes, long nowNanos) {
        OpenEntry entry = entries.peekLast();
        if (entry == null || entry.index != entryIndex) {
            entry = new OpenEntry(entryIndex, nowNanos);
            entries.addLast(entry);
        }
        entry.eventCount += blockEventCount;
        entry.eventBytes += blockEventBytes;
    }

    void recordCommit(long endIndex, long nowNanos) {
        while (!entries.isEmpty() && entries.getFirst().index < endIndex) {
            OpenEntry entry = entries.removeFirst();
            long micros = TimeUnit.NANOSECONDS.toMicros(nowNanos - entry.startNanos);
            int bucketIndex = 0;
            while (bucketIndex < bucketCounts.length - 1
                    && micros > ContainerMetrics.COMMIT_BOUNDS_MICROS.get(bucketIndex)) {
                bucketIndex++;
            }
            bucketCounts[bucketIndex]++;
            totalMicros += micros;
            eventCount += entry.eventCount;
            eventBytes += entry.eventBytes;
        }
    }
}
