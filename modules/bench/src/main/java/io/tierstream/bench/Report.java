package io.tierstream.bench;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The results of a run, as ordered JSON fields. */
public final class Report {
    private final List<String> missedTargets = new ArrayList<>();
    private static final int MAX_LISTED_VIOLATIONS = 20;

    private final Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    private final List<String> violations = new ArrayList<>();
    private long violationCount;

    /** Sets a field to a string, an integer, a boolean, a list, a map, or null for a figure that was not measured. */
    public void put(String name, @Nullable Object value) {
        fields.put(name, value);
    }

    /** Sets a field to {@code value}, rounded to three decimal places. */
    public void putDecimal(String name, double value) {
        fields.put(name, Double.isFinite(value) ? roundDecimal(value) : null);
    }

    /** Like {@link #putDecimal(String, double)}, and adds a miss if the value exceeds {@code limit}. */
    public void putDecimal(String name, double value, @Nullable Integer limit) {
        putDecimal(name, value);
        if (limit != null && value > limit) {
            addMiss(name);
        }
    }

    /** Notes a missed speed target. That depends on the machine, so it is not a violation. */
    public void addMiss(String target) {
        missedTargets.add(target);
    }

    /** Sets {@code verdict}, which names the targets that were missed so far. */
    public void putVerdict() {
        fields.put("verdict", missedTargets.isEmpty() ? "held" : "MISSED: " + String.join(", ", missedTargets));
    }

    /** Counts {@code count} violations of a promise, of which {@code examples} describes some. */
    public synchronized void addViolations(long count, List<String> examples) {
        violationCount += count;
        examples.stream().limit(MAX_LISTED_VIOLATIONS - violations.size()).forEach(violations::add);
    }

    public synchronized long getViolationCount() {
        return violationCount;
    }

    /** Describes the first violations. */
    public synchronized List<String> getViolations() {
        return List.copyOf(violations);
    }

    public synchronized Map<String, @Nullable Object> getFields() {
        Map<String, @Nullable Object> result = new LinkedHashMap<>(fields);
        result.put("violation_count", violationCount);
        result.put("violations", List.copyOf(violations));
        return result;
    }

    public static double roundDecimal(double value) {
        return Math.round(value * 1000) / 1000.0;
    }
}
