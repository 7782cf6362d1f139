package io.tierstream.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongPredicate;
import org.HdrHistogram.Histogram;

/** Latencies in microseconds, to within 1%, grouped by the second in which each event was due. Thread-safe. */
public final class LatencyRecorder {
    private static final int SIGNIFICANT_DIGITS = 2;

    private final List<List<Histogram>> allThreads = new CopyOnWriteArrayList<>();

    /** Each thread has its own histograms, whose lock is contended only by a query. */
    @SuppressWarnings("ThreadLocalUsage")
    private final ThreadLocal<List<Histogram>> ownHistograms = ThreadLocal.withInitial(() -> {
        List<Histogram> histograms = new ArrayList<>();
        allThreads.add(histograms);
        return histograms;
    });

    public void recordLatency(long dueMicros, long nowMicros) {
        int second = (int) (dueMicros / 1_000_000);
        List<Histogram> histograms = ownHistograms.get();
        synchronized (histograms) {
            while (histograms.size() <= second) {
                histograms.add(new Histogram(SIGNIFICANT_DIGITS));
            }
            histograms.get(second).recordValue(Math.max(0, nowMicros - dueMicros));
        }
    }

    /** Returns the latencies of the events that were due in [{@code fromSecond}, {@code toSecond}). */
    public Latencies getLatencies(long fromSecond, long toSecond) {
        return getLatencies(second -> second >= fromSecond && second < toSecond);
    }

    /** Returns the latencies of the events that were due in the selected seconds. */
    public Latencies getLatencies(LongPredicate isSelected) {
        var total = new Histogram(SIGNIFICANT_DIGITS);
        for (List<Histogram> histograms : allThreads) {
            synchronized (histograms) {
                for (int second = 0; second < histograms.size(); second++) {
                    if (isSelected.test(second)) {
                        total.add(histograms.get(second));
                    }
                }
            }
        }
        return new Latencies(
                total.getTotalCount(),
                total.getValueAtPercentile(50) / 1000.0,
                total.getValueAtPercentile(99) / 1000.0,
                total.getValueAtPercentile(99.9) / 1000.0,
                total.getMaxValue() / 1000.0);
    }

    /** A summary of the latencies of {@code eventCount} events. */
    public record Latencies(long eventCount, double p50Millis, double p99Millis, double p999Millis, double maxMillis) {}
}
