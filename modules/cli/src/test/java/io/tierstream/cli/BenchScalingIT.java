package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class BenchScalingIT {
    @TempDir
    Path workingDirectory;

    @Test
    void rushSplitsSegmentsAndLosesNothingWhileNodesAreKilled() throws IOException {
        JsonNode report = runScenario("rush --rate 300 --segment-target 50kB/s --warmup 2s --duration 12s --cooldown 0s"
                + " --kill-nodes --plot rush.svg");

        assertThat(report.get("split_count").asInt()).isPositive();
        assertThat(report.get("kill_seconds")).hasSize(2);
        assertThat(report.get("tail_group_event_count")).isEqualTo(report.get("verified_event_count"));
        assertThat(report.get("replay_group_event_count")).isEqualTo(report.get("verified_event_count"));
        assertThat(workingDirectory.resolve("rush.svg")).content().contains("Active segments", "<polyline");
    }

    @Test
    void scaleOutAddsANodeUnderLoad() throws IOException {
        JsonNode report = runScenario("scale-out --rate 500 --warmup 2s --duration 8s");

        assertThat(report.get("initial_load_shares")).hasSize(3);
        assertThat(report.get("final_load_shares")).hasSize(4);
    }

    @Test
    void epochsVerifiesTheWholeLineage() throws IOException {
        JsonNode report = runScenario("epochs --epochs 1000");

        assertThat(report.get("epoch_count").asInt()).isEqualTo(1000);
        assertThat(report.at("/old_stream_p50_ms/split").asDouble()).isPositive();
    }

    private JsonNode runScenario(String arguments) throws IOException {
        JsonNode report = new CommandRunner(workingDirectory, "")
                .runCommand(
                        "bench " + arguments + " --seed 1 --keys 1000 --writers 4 --set journal.capacity=128MiB --json")
                .parseJson();
        assertThat(report.get("violation_count").asInt()).isZero();
        assertThat(report.get("verified_event_count").asInt()).isPositive();
        return report;
    }
}
