package io.tierstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("long")
class BenchThroughputIT {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(3, Map.of("tiering.window-age", "500ms"));

    /** Covers the start of two JVMs on a loaded machine. */
    private static final int START_DELAY_SECONDS = 20;

    @Test
    void shardsOfAFleetRunCombineAndAMissingEventIsAViolation() throws IOException {
        CommandRunner commands = CLUSTER.getCommands();
        String run =
                "bench fleet --rate 1000 --keys 1000 --writers 4 --warmup 1s --duration 7s --replay-age 1s --endpoints %s --start-at %d"
                        .formatted(commands.endpoints(), Instant.now().getEpochSecond() + START_DELAY_SECONDS);
        Process second = commands.startProcess(run + " --shard 1/2 --result 1.json");
        commands.runCommand(run + " --shard 0/2 --result 0.json");
        CommandRunner.waitForResult(second).assertStatus(0);

        JsonNode report =
                commands.runCommand("bench combine 1.json 0.json --json").parseJson();

        assertThat(report.get("verified_event_count").asInt()).isBetween(7250, 8250);
        assertThat(report.get("replayed_event_count")).isEqualTo(report.get("verified_event_count"));
        assertThat(report.at("/windows/0/event_count").asInt()).isBetween(6500, 7500);
        assertThat(report.at("/dispatch/verified_event_count").asInt()).isPositive();
        assertThat(commands.runFailingCommand(1, "bench combine 0.json")).contains("shardIndexes=[1]");
        assertThat(commands.runFailingCommand(1, "bench combine 0.json 0.json")).contains("repeats shardIndex=0");

        Path file = CLUSTER.getWorkingDirectory().resolve("0.json");
        JsonNode result = CommandRunner.parseJson(Files.readString(file));
        var acknowledgedCounts = (ArrayNode) result.get("acknowledgedCounts");
        acknowledgedCounts.set(0, acknowledgedCounts.get(0).asInt() + 1);
        Files.writeString(file, result.toString());
        assertThat(commands.runWithInput("bench combine 0.json 1.json", "")
                        .assertStatus(1)
                        .output())
                .contains("keyIndex=0 has receivedCount=");
    }

    @Test
    void sweepOfDirectWritersDrawsLatencyAgainstThroughput() throws IOException {
        CommandRunner commands = CLUSTER.getCommands();

        JsonNode report = commands.runCommand(
                        "bench direct-writers --keys 50 --sweep 200,400 --warmup 0s --duration 2s --plot sweep.svg --json --endpoints "
                                + commands.endpoints())
                .parseJson();

        assertThat(report.get("trials").findValuesAsText("offered_events_per_s"))
                .containsExactly("200", "400");
        assertThat(CLUSTER.getWorkingDirectory().resolve("sweep.svg")).content().contains("Append p99", "<circle");
    }
}
