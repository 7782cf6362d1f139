package io.tierstream.bench.scenario;

import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.load.LatencyRecorder;
import io.tierstream.bench.load.LatencyRecorder.Latencies;
import io.tierstream.bench.load.LoadGenerator;
import io.tierstream.bench.scenario.StreamMonitor.Sample;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;

/** Derives the reported figures of a finished run. They cover the events that were due after the warm-up. */
final class RunFigures {
    private static final int WINDOW_SECONDS = 10;

    private final BenchOptions options;
    private final LoadGenerator generator;
    private final LatencyRecorder tailLatencies;
    private final NavigableMap<Long, Sample> samples;
    private final long startSecond;
    private final long endSecond;

    RunFigures(
            BenchOptions options,
            LoadGenerator generator,
            LatencyRecorder tailLatencies,
            NavigableMap<Long, Sample> samples) {
        this.options = options;
        this.generator = generator;
        this.tailLatencies = tailLatencies;
        this.samples = samples;
        this.startSecond = options.warmup().toSeconds();
        this.endSecond = startSecond + options.duration().toSeconds();
    }

    /** Adds the figures of a run whose last event completed at {@code completionSeconds}. */
    void addFigures(Report report, double completionSeconds) {
        report.put("seed", options.seed());
        report.put("offered_events_per_s", options.rate());
        report.put("duration_s", options.duration().toSeconds());
        report.put("warmup_s", startSecond);
        LatencyRecorder appendLatencies = generator.getAppendLatencies();
        Latencies append = appendLatencies.getLatencies(startSecond, endSecond);
        double rate = append.eventCount() / (Math.max(completionSeconds, (double) endSecond) - startSecond);
        report.put("acknowledged_events_per_s", Math.round(rate));
        report.putDecimal("append_p50_ms", append.p50Millis());
        report.putDecimal("append_p99_ms", append.p99Millis());
        report.putDecimal("append_p999_ms", append.p999Millis());
        report.putDecimal("append_max_ms", append.maxMillis());
        report.putDecimal("worst_window_p99_ms", findWorstWindowP99Millis());
        report.putDecimal("max_key_stall_ms", append.maxMillis()); // A key stalls only while one of its events waits.
        report.putDecimal(
                "warmup_p99_ms", appendLatencies.getLatencies(0, startSecond).p99Millis());
        Latencies tail = tailLatencies.getLatencies(startSecond, endSecond);
        report.putDecimal("tail_p50_ms", tail.p50Millis());
        report.putDecimal("tail_p99_ms", tail.p99Millis());
        Latencies lag = generator.getSendLags().getLatencies(startSecond, endSecond);
        report.putDecimal("generator_lag_p99_ms", lag.p99Millis());
        report.putDecimal("generator_lag_max_ms", lag.maxMillis());
        report.put("refused_append_count", generator.getRefusalCount());
        NavigableMap<Long, Sample> measured = samples.subMap(startSecond, true, endSecond, true);
        double serverCores = computeCores(measured, Sample::serverCpuSeconds);
        report.putDecimal("server_cpu_cores", serverCores);
        report.put("events_per_s_per_server_core", serverCores > 0 ? Math.round(rate / serverCores) : null);
        report.putDecimal("generator_cpu_cores", computeCores(measured, Sample::generatorCpuSeconds));
        report.put(
                "split_count",
                samples.values().stream().mapToInt(Sample::splitCount).max().orElse(0));
        report.put(
                "max_untiered_bytes",
                measured.values().stream()
                        .mapToLong(Sample::untieredBytes)
                        .max()
                        .orElse(0));
        report.put("generator_processor_count", Runtime.getRuntime().availableProcessors());
        report.put("tls", false);
    }

    /** Returns one row for each second, warm-up included. */
    List<Map<String, Object>> createTimeline() {
        List<Map<String, Object>> rows = new ArrayList<>();
        for (long second = 0; second < endSecond; second++) {
            Latencies latencies = generator.getAppendLatencies().getLatencies(second, second + 1);
            Map<String, Object> row = new LinkedHashMap<>();
            row.put("second", second);
            row.put("event_count", latencies.eventCount());
            row.put("p99_ms", latencies.p99Millis());
            row.put("max_ms", latencies.maxMillis());
            Sample sample = samples.get(second);
            if (sample != null) {
                row.put("segment_count", sample.segmentCount());
                row.put("untiered_bytes", sample.untieredBytes());
            }
            rows.add(row);
        }
        return rows;
    }

    /** Considers a window that starts at each second, not only consecutive ones. */
    private double findWorstWindowP99Millis() {
        return LongStream.rangeClosed(startSecond, Math.max(startSecond, endSecond - WINDOW_SECONDS))
                .mapToDouble(second -> generator
                        .getAppendLatencies()
                        .getLatencies(second, second + WINDOW_SECONDS)
                        .p99Millis())
                .max()
                .orElseThrow();
    }

    private static double computeCores(NavigableMap<Long, Sample> measured, ToDoubleFunction<Sample> cpuSeconds) {
        if (measured.size() < 2) {
            return Double.NaN;
        }
        Sample first = measured.firstEntry().getValue();
        Sample last = measured.lastEntry().getValue();
        return (cpuSeconds.applyAsDouble(last) - cpuSeconds.applyAsDouble(first))
                / (last.atSeconds() - first.atSeconds());
    }
}
