package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.disturbance.DisturbanceKind;
import io.tierstream.bench.scenario.InterferenceScenario;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "interference",
        description =
                "Run a steady stream and a dispatch stream beside one disturbance after another, each for --duration (12s).",
        footer = {"%nExample:", "  tierstream bench interference --phases split_burst,large_events --scale 50"})
final class BenchInterferenceCommand extends ScenarioCommand {
    @Option(
            names = "--phases",
            split = ",",
            paramLabel = "NAME",
            description =
                    "Of cold_readers, filtered_groups, paced_groups, calm, split_burst, lagging_readers, large_events, short_lived, reconnects, backlogs and key_flood. Default: all.")
    List<DisturbanceKind> kinds = List.of(DisturbanceKind.values());

    @Option(
            names = "--scale",
            paramLabel = "PERCENT",
            description = "The size of the disturbances, which the seed varies too. Default: ${DEFAULT-VALUE}.")
    int scalePercent = 100;

    BenchInterferenceCommand() {
        duration = Duration.ofSeconds(12);
    }

    @Override
    Report runScenario(BenchOptions options, BenchCluster.Launcher launcher) throws IOException, InterruptedException {
        return InterferenceScenario.runScenario(
                options, kinds.stream().distinct().toList(), scalePercent, launcher);
    }
}
