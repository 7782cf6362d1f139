package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
@Tag("long")
class BenchLongHistoryIT {
    @Test
    void everySeekInTwoYearsOfHistoryFindsItsFirstEvent(@TempDir Path directory) throws IOException {
        JsonNode report = new CommandRunner(directory, "")
                .runCommand("bench long-history --restarts 0 --seed 1 --json --dir " + directory)
                .parseJson();

        assertThat(report.get("slice_count").asLong()).isEqualTo(126_144_000_000L);
        assertThat(report.get("violation_count").asLong()).isZero();
    }
}
