package io.tierstream.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The combined outcome of a range of seeds. It does not depend on the number of threads that ran them. */
final class SeedSummary {
    private record Counter(long total, long seedCount) {}

    private final Map<String, Counter> counters = new TreeMap<>();
    private final List<SeedResult> failures = new ArrayList<>();
    private long seedCount;
    private long traceHash;

    /** Runs the seeds in parallel, and passes each failure to {@code failureListener} as soon as it happens. */
    static SeedSummary runSeeds(long firstSeed, long seedCount, int threadCount, Consumer<SeedResult> failureListener) {
        var summary = new SeedSummary();
        var nextIndex = new AtomicLong();
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            for (int thread = 0; thread < threadCount; thread++) {
                executor.execute(() -> {
                    for (long index = nextIndex.getAndIncrement();
                            index < seedCount;
                            index = nextIndex.getAndIncrement()) {
                        SeedResult result = Simulation.runSeed(firstSeed + index, null);
                        summary.addResult(result);
                        if (result.failure() != null) {
                            failureListener.accept(result);
                        }
                    }
                });
            }
        }
        return summary;
    }

    synchronized void addResult(SeedResult result) {
        seedCount++;
        traceHash += result.traceHash();
        if (result.failure() != null) {
            failures.add(result);
        }
        result.counters()
                .forEach((name, total) -> counters.merge(
                        name, new Counter(total, 1), (sum, _) -> new Counter(sum.total + total, sum.seedCount + 1)));
    }

    synchronized long getPassedCount() {
        return seedCount - failures.size();
    }

    /** Returns the failures in seed order. */
    synchronized List<SeedResult> getFailures() {
        return failures.stream()
                .sorted(Comparator.comparingLong(SeedResult::seed))
                .toList();
    }

    /** Returns the number of seeds in which a coverage counter was not zero. */
    synchronized long getCoveringSeedCount(String counterName) {
        return counters.getOrDefault(counterName, new Counter(0, 0)).seedCount;
    }

    synchronized String formatCoverage() {
        var text = new StringBuilder("%-40s %14s %10s%n".formatted("counter", "total", "seeds"));
        counters.forEach(
                (name, counter) -> text.append("%-40s %14d %10d%n".formatted(name, counter.total, counter.seedCount)));
        return text.toString();
    }

    synchronized String formatOutcome() {
        return "passed=%d failed=%d traceHash=%016x".formatted(getPassedCount(), failures.size(), traceHash);
    }
}
