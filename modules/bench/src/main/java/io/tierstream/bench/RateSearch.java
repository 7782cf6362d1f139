package io.tierstream.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a scenario at several rates, each time on a new cluster and with a new seed, and finds the highest that passes. */
public final class RateSearch {
    private static final double MAX_P99_MILLIS = 20;
    private static final double PRECISION = 0.06;
    private static final int MAX_TRIAL_COUNT = 12;
    private static final long MIN_RATE = 1000;
    private static final List<String> TRIAL_FIELDS = List.of(
            "offered_events_per_s",
            "throughput_events_per_s",
            "append_p50_ms",
            "append_p99_ms",
            "append_p999_ms",
            "append_max_ms",
            "worst_window_p99_ms",
            "tail_p99_ms",
            "generator_lag_p99_ms",
            "events_per_s_per_server_core",
            "backlog_flat",
            "overloaded",
            "seed");

    private final BenchOptions options;
    private final Trial trial;
    private final Report report = new Report();
    private final List<Map<String, @Nullable Object>> rows = new ArrayList<>();
    private long highestPassedRate;

    /** One run of a scenario. */
    public interface Trial {
        Report runTrial(BenchOptions options) throws IOException, InterruptedException;
    }

    public RateSearch(BenchOptions options, Trial trial) {
        this.options = options;
        this.trial = trial;
    }

    /** Doubles or halves the rate of the options until the verdict changes, and then bisects. Stops at a violation. */
    public Report searchRates() throws IOException, InterruptedException {
        long lowestFailedRate = Long.MAX_VALUE;
        long rate = options.rate();
        do {
            if (!runTrial(rate)) {
                lowestFailedRate = rate;
            }
            rate = lowestFailedRate == Long.MAX_VALUE ? 2 * rate : (highestPassedRate + lowestFailedRate) / 2;
        } while (rows.size() < MAX_TRIAL_COUNT
                && rate >= MIN_RATE
                && lowestFailedRate > highestPassedRate * (1 + PRECISION)
                && report.getViolationCount() == 0);
        return finishReport();
    }

    public Report sweepRates(List<Long> rates) throws IOException, InterruptedException {
        rates.forEach(rate -> BenchOptions.checkRange("rate", rate, 1, BenchOptions.MAX_RATE));
        for (long rate : rates) {
            runTrial(rate);
        }
        return finishReport();
    }

    private boolean runTrial(long rate) throws IOException, InterruptedException {
        Report result =
                trial.runTrial(options.withLoad(rate, options.duration()).withSeed(options.seed() + rows.size()));
        Map<String, @Nullable Object> row = result.getFields();
        boolean passed = result.getViolationCount() == 0
                && row.get("worst_window_p99_ms") instanceof Number p99
                && p99.doubleValue() <= MAX_P99_MILLIS
                && Objects.equals(row.get("backlog_flat"), true)
                && Objects.equals(row.get("overloaded"), false);
        Stream.of("scenario", "target", "journal_storage")
                .filter(row::containsKey)
                .forEach(name -> report.put(name, row.get(name)));
        row.keySet().retainAll(TRIAL_FIELDS);
        row.put("passed", passed);
        rows.add(row);
        System.err.println("Trial: " + row);
        report.addViolations(result.getViolationCount(), result.getViolations());
        highestPassedRate = Math.max(highestPassedRate, passed ? rate : 0);
        return passed;
    }

    private Report finishReport() {
        report.put("highest_passed_events_per_s", highestPassedRate == 0 ? null : highestPassedRate);
        report.put("trials", rows);
        return report;
    }
}
