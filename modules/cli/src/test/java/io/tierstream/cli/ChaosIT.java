package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class ChaosIT {
    @TempDir
    Path directory;

    @Test
    void injectsFaultsVerifiesEveryEventAndCleansUp() throws IOException {
        JsonNode report = new CommandRunner(directory, "")
                .runCommand(
                        "bench chaos --seed 3 --rate 500 --keys 500 --writers 4 --warmup 0s --duration 10s --dir . --json")
                .parseJson();

        assertThat(report.get("violations")).isEmpty();
        assertThat(report.get("fault_counts")).isNotEmpty();
        assertThat(report.get("acknowledged_event_count").asLong())
                .isPositive()
                .isEqualTo(report.get("verified_event_count").asLong())
                .isEqualTo(report.get("replayed_event_count").asLong());
        assertThat(directory).isEmptyDirectory();
    }
}
