package io.tierstream.cli.demo;

import io.tierstream.cli.output.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Prints the steps of the demo with their times, and at the end the append latencies of each phase. */
final class Transcript {
    private final long startNanos = System.nanoTime();
    private final List<Phase> phases = new ArrayList<>();

    private record Phase(String name, int firstEventIndex) {}

    void printStep(String label, String text) {
        System.out.printf(Locale.ROOT, "%5.1f s  %-9s %s%n", (System.nanoTime() - startNanos) / 1e9, label, text);
    }

    /** Ends the current phase before the event at {@code firstEventIndex}. */
    void beginPhase(String name, int firstEventIndex) {
        phases.add(new Phase(name, firstEventIndex));
    }

    /** Prints a row for each phase that has events. {@code latenciesNanos} is indexed by event. */
    void printLatencies(long[] latenciesNanos) {
        System.out.printf(
                "%nAppend latency in ms, from the time an event was due until two of three copies were synced:%n");
        List<List<Object>> rows = new ArrayList<>();
        rows.add(List.of("PHASE", "EVENTS", "P50", "P99", "MAX"));
        for (int index = 0; index < phases.size(); index++) {
            int startIndex = phases.get(index).firstEventIndex;
            int nextIndex = index + 1 < phases.size() ? phases.get(index + 1).firstEventIndex : Integer.MAX_VALUE;
            int endIndex = Math.min(nextIndex, latenciesNanos.length);
            if (startIndex < endIndex) {
                long[] sorted = Arrays.stream(latenciesNanos, startIndex, endIndex)
                        .sorted()
                        .toArray();
                rows.add(List.of(
                        phases.get(index).name,
                        sorted.length,
                        formatQuantile(sorted, 0.5),
                        formatQuantile(sorted, 0.99),
                        formatQuantile(sorted, 1)));
            }
        }
        Output.printTable(rows);
        System.out.println();
    }

    private static String formatQuantile(long[] sortedNanos, double quantile) {
        return String.format(
                Locale.ROOT, "%.1f", sortedNanos[(int) Math.ceil(quantile * sortedNanos.length) - 1] / 1e6);
    }
}
