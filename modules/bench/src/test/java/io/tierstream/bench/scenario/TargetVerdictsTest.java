package io.tierstream.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.bench.Report;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TargetVerdictsTest {
    @ParameterizedTest
    @CsvSource({"500, true, held", "500.5, false, MISSED"})
    void judgesOnlyFiguresWithLimit(double stallMillis, boolean expectedAllHeld, String expectedVerdict) {
        var report = new Report();
        var verdicts = new TargetVerdicts(report);

        verdicts.putFigure("kill_stall_ms", stallMillis, 500);
        verdicts.putFigure("drain_stall_ms", 9000, null);
        verdicts.putVerdicts();

        Map<String, Object> expectedRow =
                Map.of("target", "kill_stall_ms", "measured", stallMillis, "limit", 500, "verdict", expectedVerdict);
        assertThat(report.getFields())
                .containsEntry("drain_stall_ms", 9000.0)
                .containsEntry("all_targets_held", expectedAllHeld)
                .containsEntry("targets", List.of(expectedRow));
    }
}
