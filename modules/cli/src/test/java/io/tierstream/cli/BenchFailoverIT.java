package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchFailoverIT {
    @TempDir
    Path temporaryDirectory;

    @Test
    @Tag("cpu-intensive")
    void verifiesEveryEventThroughAllFaultsOfAScaledDownRun() throws IOException {
        CommandRunner.Result result = new CommandRunner(temporaryDirectory, "")
                .runCommand("bench failover --rate 1000 --warmup 2s --duration 1s --keys 1000 --writers 4 --json");

        JsonNode report = result.parseJson();
        assertThat(result.errors()).contains("the run is scaled down");
        assertThat(report.get("scaled_down").asBoolean()).isTrue();
        assertThat(report.get("violation_count").asLong()).isZero();
        assertThat(report.get("verified_event_count").asLong())
                .isPositive()
                .isEqualTo(report.get("replayed_event_count").asLong());
        assertThat(report.get("history_complete_pass_count").asLong()).isPositive();
        assertThat(report.get("phases").findValuesAsText("phase"))
                .containsSubsequence("graceful_stop", "return", "kill", "return", "pause", "return", "leader_kill");
        assertThat(report.get("verdict").asText()).matches("held|MISSED: [a-z0-9_, ]+");
    }
}
