package io.tierstream.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportTest {
    @ParameterizedTest
    @CsvSource({"500, held", "500.5, MISSED: kill_stall_ms"})
    void verdictNamesTheFiguresOverTheirLimits(double stallMillis, String expectedVerdict) {
        var report = new Report();

        report.putDecimal("kill_stall_ms", stallMillis, 500);
        report.putDecimal("drain_stall_ms", 9000, null);
        report.putVerdict();

        assertThat(report.getFields())
                .containsEntry("drain_stall_ms", 9000.0)
                .containsEntry("verdict", expectedVerdict);
        assertThat(report.getViolationCount()).isZero();
    }
}
