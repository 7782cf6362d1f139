package io.tierstream.checker;

import io.tierstream.checker.check.CheckCoverage;
import io.tierstream.checker.check.Violation;
import io.tierstream.checker.history.History;
import io.tierstream.checker.history.Promise;
import io.tierstream.checker.history.ReadHistory;
import io.tierstream.checker.history.StreamHistory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints what a run covered, and the result for each promise. */
final class Report {
    private static final int MAX_PRINTED_VIOLATION_COUNT = 10;

    private Report() {}

    static void printReport(History history, List<Violation> violations) {
        Map<String, Long> completeReadCounts = new TreeMap<>();
        Map<String, Long> deliveryCounts = new TreeMap<>();
        long confirmedCount = 0;
        for (StreamHistory stream : history.getStreams()) {
            confirmedCount += stream.getConfirmedCount();
            for (ReadHistory read : stream.getReads()) {
                completeReadCounts.merge(read.getClientName(), read.findEnd() == null ? 0L : 1L, Long::sum);
                deliveryCounts.merge(read.getClientName(), read.getDeliveryCount(), Long::sum);
            }
        }
        System.out.println("faults: " + history.getFaults().size() + " " + countValues(history.getFaults().stream()));
        System.out.println("stored events: " + confirmedCount);
        System.out.println("segments: " + countSegments(history));
        System.out.println("complete reads: " + completeReadCounts);
        System.out.println("delivered events: " + deliveryCounts);
        System.out.println("client errors: "
                + countValues(
                        history.getFailures().stream().map(failure -> failure.clientName() + ":" + failure.code())));
        for (Promise promise : Promise.values()) {
            List<Violation> matches = violations.stream()
                    .filter(violation -> violation.promise() == promise)
                    .toList();
            String result = CheckCoverage.isChecked(history, promise) ? "ok" : "NOT CHECKED";
            System.out.printf(
                    "%-20s %s%n", promise.getName(), matches.isEmpty() ? result : "VIOLATED: " + matches.size());
            matches.stream()
                    .limit(MAX_PRINTED_VIOLATION_COUNT)
                    .forEach(violation -> System.out.println("    " + violation.description()));
        }
        CheckCoverage.listSkippedChecks(history).forEach(check -> System.out.println("not checked: " + check));
        System.out.println("violations: " + violations.size());
    }

    private static long countSegments(History history) {
        return history.getStreams().stream()
                .flatMap(stream -> stream.getReads().stream())
                .flatMap(read -> read.getSegmentIds().stream())
                .distinct()
                .count();
    }

    private static Map<String, Long> countValues(Stream<String> values) {
        return values.collect(Collectors.groupingBy(value -> value, TreeMap::new, Collectors.counting()));
    }
}
