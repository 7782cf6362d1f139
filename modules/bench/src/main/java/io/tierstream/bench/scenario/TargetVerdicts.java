package io.tierstream.bench.scenario;

import io.tierstream.bench.Report;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares figures with their upper limits. A miss depends on the machine, so it is not a violation. */
final class TargetVerdicts {
    private final Report report;
    private final List<Map<String, Object>> rows = new ArrayList<>();
    private boolean allHeld = true;

    TargetVerdicts(Report report) {
        this.report = report;
    }

    /** Sets the field {@code name}, and judges it unless {@code limit} is null. */
    void putFigure(String name, double value, @Nullable Integer limit) {
        report.putDecimal(name, value);
        if (limit != null) {
            boolean held = value <= limit;
            Map<String, Object> row = new LinkedHashMap<>();
            row.put("target", name);
            row.put("measured", Report.roundDecimal(value));
            row.put("limit", limit);
            row.put("verdict", held ? "held" : "MISSED");
            rows.add(row);
            allHeld &= held;
        }
    }

    void putVerdicts() {
        report.put("all_targets_held", allHeld);
        report.put("targets", rows);
    }
}
