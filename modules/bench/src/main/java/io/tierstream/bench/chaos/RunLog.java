package io.tierstream.bench.chaos;

import io.tierstream.bench.Report;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Prints what happens in a run, with the wall time so that it can be matched with node logs, and counts it. Thread-safe. */
public final class RunLog {
    private static final int MAX_PRINTED_VIOLATIONS = 50;
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("HH:mm:ss.SSS").withZone(ZoneId.systemDefault());

    private final Report report;
    private final Map<String, Map<String, Long>> countsByField = new TreeMap<>();

    public RunLog(Report report) {
        this.report = report;
    }

    public void printLine(String text) {
        System.err.println(formatLine(text));
    }

    public void addViolation(String description) {
        if (report.getViolationCount() < MAX_PRINTED_VIOLATIONS) {
            printLine("VIOLATION " + description);
        }
        report.addViolations(1, List.of(formatLine(description)));
    }

    /** Adds to the counter {@code name} in the report's object {@code field}. */
    synchronized void addCount(String field, Object name, long count) {
        countsByField
                .computeIfAbsent(field, _ -> new TreeMap<>())
                .merge(name.toString().toLowerCase(Locale.ROOT), count, Long::sum);
    }

    /** Counts a retryable error. Any other is a violation. */
    void recordError(String source, RuntimeException error) {
        if (error instanceof TierstreamException failure && failure.isRetryable()) {
            addCount("retryable_error_counts", failure.getCode(), 1);
        } else {
            addViolation("%s got an error that is not retryable: %s".formatted(source, error));
        }
    }

    synchronized void reportCounts() {
        countsByField.forEach((field, counts) -> report.put(field, new TreeMap<>(counts)));
    }

    private static String formatLine(String text) {
        return TIME_FORMAT.format(Instant.now()) + " " + text;
    }
}
