package io.tierstream.protocol.runtime;

import io.tierstream.protocol.message.MetricsMessage.ContainerMetrics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * The counters and histograms of one node. A metric has at most {@link #MAX_SERIES_COUNT} series, and one more for each racing
 * thread; further label values are counted under {@link #OVERFLOW_LABEL}. Thread-safe.
 */
public final class MetricRegistry {
    public static final int MAX_SERIES_COUNT = 500;

    /** Not a valid stream name. */
    public static final String OVERFLOW_LABEL = "(other)";

    /** A metric at its limit drops the series that have not changed for this long. */
    static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final Map<NodeMetric, Map<String, Series>> seriesByMetric = new EnumMap<>(NodeMetric.class);

    /**
     * One series at the time of a scrape.
     *
     * @param total a counter's value, or a histogram's sum in microseconds
     * @param bucketCounts for the bounds {@link ContainerMetrics#COMMIT_BOUNDS_MICROS}; empty for a counter
     */
    public record Sample(List<String> labelValues, long total, List<Long> bucketCounts) {}

    private static final class Series {
        final List<String> labelValues;
        final LongAdder total = new LongAdder();
        final AtomicLongArray bucketCounts;
        long scrapedTotal = -1;
        long changeNanos;

        Series(NodeMetric metric, List<String> labelValues) {
            this.labelValues = labelValues;
            this.bucketCounts =
                    new AtomicLongArray(metric.isHistogram() ? ContainerMetrics.COMMIT_BOUNDS_MICROS.size() + 1 : 0);
        }
    }

    public MetricRegistry() {
        for (NodeMetric metric : NodeMetric.values()) {
            seriesByMetric.put(metric, new ConcurrentHashMap<>());
        }
    }

    /** {@code labels} has the metric's label values, separated by commas. An existing series allocates nothing. */
    public void addCount(NodeMetric metric, String labels, long count) {
        getSeries(metric, labels).total.add(count);
    }

    /** See {@link #addCount} for {@code labels}. */
    public void recordDuration(NodeMetric metric, String labels, long durationNanos) {
        int micros = (int) Math.min(TimeUnit.NANOSECONDS.toMicros(durationNanos), Integer.MAX_VALUE);
        int index = Collections.binarySearch(ContainerMetrics.COMMIT_BOUNDS_MICROS, micros);
        Series series = getSeries(metric, labels);
        series.bucketCounts.incrementAndGet(index < 0 ? -index - 1 : index);
        series.total.add(micros);
    }

    /** Returns the series of {@code metric}. If that is at its limit, the idle ones are then dropped. */
    public synchronized List<Sample> collectSamples(NodeMetric metric, long nowNanos) {
        Map<String, Series> seriesByLabels = getSeriesByLabels(metric);
        List<Sample> samples = new ArrayList<>();
        for (Series series : seriesByLabels.values()) {
            long total = series.total.sum();
            if (total != series.scrapedTotal) {
                series.scrapedTotal = total;
                series.changeNanos = nowNanos;
            }
            List<Long> bucketCounts = IntStream.range(0, series.bucketCounts.length())
                    .mapToObj(series.bucketCounts::get)
                    .toList();
            samples.add(new Sample(series.labelValues, total, bucketCounts));
        }
        if (seriesByLabels.size() >= MAX_SERIES_COUNT) {
            seriesByLabels
                    .values()
                    .removeIf(series -> series.total.sum() == series.scrapedTotal
                            && nowNanos - series.changeNanos >= IDLE_TIMEOUT_NANOS);
        }
        return samples;
    }

    private Map<String, Series> getSeriesByLabels(NodeMetric metric) {
        return Objects.requireNonNull(seriesByMetric.get(metric));
    }

    private Series getSeries(NodeMetric metric, String labels) {
        Map<String, Series> seriesByLabels = getSeriesByLabels(metric);
        Series series = seriesByLabels.get(labels);
        if (series != null) {
            return series;
        }
        return seriesByLabels.size() < MAX_SERIES_COUNT
                ? seriesByLabels.computeIfAbsent(labels, ignored -> new Series(metric, List.of(labels.split(",", -1))))
                : seriesByLabels.computeIfAbsent(
                        OVERFLOW_LABEL,
                        ignored -> new Series(
                                metric,
                                Collections.nCopies(metric.getLabelNames().size(), OVERFLOW_LABEL)));
    }
}
