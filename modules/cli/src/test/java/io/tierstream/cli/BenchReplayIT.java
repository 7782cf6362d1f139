package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchReplayIT {
    @TempDir
    Path temporaryDirectory;

    @Test
    void verifiesARegionFromObjectStorageBesideIngest() throws IOException {
        JsonNode report = new CommandRunner(temporaryDirectory, "")
                .runCommand("bench replay --rate 2000 --warmup 6s --duration 1s --keys 1000 --writers 4 --json")
                .parseJson();

        assertThat(report.get("violation_count").asLong()).isZero();
        assertThat(report.get("replay_bytes_per_pass").asLong()).isPositive();
        assertThat(report.get("fetched_per_stored_byte").asDouble()).isPositive();
    }
}
