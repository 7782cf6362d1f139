package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierstream.bench.disturbance.DisturbanceKind;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchTieringIT {
    @TempDir
    Path temporaryDirectory;

    @Test
    @Tag("cpu-intensive")
    void losesNothingAndServesReadsThroughAFailoverWithAFullJournal() throws IOException {
        JsonNode report =
                runBench("slow-object-store --kill-node --rate 2000 --event-size 8192 --dispatch-rate 50 --warmup 1s"
                        + " --duration 2s --keys 1000 --writers 4 --set journal.capacity=128MiB");

        assertThat(report.get("phases").findValuesAsText("phase"))
                .containsSubsequence("latency", "cap", "outage_until_full", "failover", "recovery");
        assertThat(report.get("outage_read_event_count").asLong()).isPositive();
        assertThat(report.get("replayed_event_count")).isEqualTo(report.get("verified_event_count"));
    }

    @Test
    void verifiesEachOfManyStreams() throws IOException {
        JsonNode report = runBench("many-streams --keys 300 --rate 1000 --creation-rate 10 --warmup 1s --duration 2s");

        assertThat(report.get("create_to_acknowledgement_p99_ms").asDouble()).isPositive();
        assertThat(report.get("object_writes_per_gb").asDouble()).isPositive();
    }

    @Test
    void writerStateFollowsTheSessionsThatCanStillRetry() throws IOException {
        JsonNode report =
                runBench("writer-churn --sessions 8000 --session-rate 200 --named-writers 50 --delivery-timeout 10s"
                        + " --samples 1 --rate 200 --keys 100 --writers 2 --warmup 0s");

        assertThat(report.get("verified_session_event_count").asLong()).isEqualTo(8000 + 8000 / 20);
        JsonNode sample = report.get("samples").get(0);
        assertThat(sample.get("writer_entry_count").asLong())
                .isBetween(1L, sample.get("session_count").asLong() * 3 / 4);
        assertThat(sample.get("failover_ms").asDouble()).isPositive();
    }

    @Test
    void everyDisturbanceRunsAndGetsAVerdict() throws IOException {
        JsonNode report =
                runBench("interference --scale 1 --duration 1s --rate 500 --keys 100 --writers 2 --warmup 0s");

        assertThat(report.get("disturbances"))
                .hasSize(DisturbanceKind.values().length)
                .allSatisfy(phase -> {
                    assertThat(phase.get("verdict").asText()).isIn("held", "MISSED");
                    assertThat(phase.get("steady_max_ms").asDouble()).isPositive();
                });
        assertThat(report.get("stages").findValuesAsText("stage"))
                .containsExactly("client_queue", "container", "replica", "sync", "result");
    }

    private JsonNode runBench(String arguments) throws IOException {
        JsonNode report = new CommandRunner(temporaryDirectory, "")
                .runCommand("bench " + arguments + " --json")
                .parseJson();
        assertThat(report.get("violation_count").asLong()).isZero();
        assertThat(report.get("verified_event_count").asLong()).isPositive();
        return report;
    }
}
