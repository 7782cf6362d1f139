package io.tierstream.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.bench.payload.PayloadFormat;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RateSearchTest {
    private static final BenchOptions OPTIONS =
            new BenchOptions(100_000, Duration.ofSeconds(10), Duration.ZERO, 1, PayloadFormat.RANDOM, 100, 10, 0, 1);

    @Test
    void findsTheLimitOfTheLatencyFromBelowAndFromAbove() throws Exception {
        for (long limit : new long[] {17_000, 730_000}) {
            Report report = new RateSearch(OPTIONS, trial -> createResult(trial.rate() <= limit ? 20 : 20.1, true))
                    .searchRates();

            assertThat((Long) report.getFields().get("highest_passed_events_per_s"))
                    .isBetween(limit * 94 / 100, limit);
        }
    }

    @Test
    void growingBacklogFailsATrial() throws Exception {
        Report report = new RateSearch(OPTIONS, trial -> createResult(1, trial.rate() < 300))
                .sweepRates(List.of(100L, 200L, 300L));

        assertThat(report.getFields()).containsEntry("highest_passed_events_per_s", 200L);
        assertThat(LatencyPlot.createSvg((List<?>) report.getFields().get("trials")))
                .contains("<polyline")
                .doesNotContain("NaN");
    }

    @Test
    void violationEndsTheSearch() throws Exception {
        Report result = createResult(1, true);
        result.addViolations(1, List.of("LOST"));

        Report report = new RateSearch(OPTIONS, _ -> result).searchRates();

        assertThat(report.getViolations()).containsExactly("LOST");
        assertThat(report.getFields()).containsEntry("highest_passed_events_per_s", null);
    }

    private static Report createResult(double p99Millis, boolean backlogFlat) {
        var report = new Report();
        report.putDecimal("worst_window_p99_ms", p99Millis);
        report.put("backlog_flat", backlogFlat);
        report.put("overloaded", false);
        return report;
    }
}
