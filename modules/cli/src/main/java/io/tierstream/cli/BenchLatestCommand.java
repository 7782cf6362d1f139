package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.scenario.LatestScenario;
import io.tierstream.bench.scenario.RunSettings;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
        name = "latest",
        description = "Steady ingest beside lookups of the latest event of a key, through Java and HTTP.",
        footer = {"%nExample:", "  tierstream bench latest --payload telemetry --rate 600000"})
final class BenchLatestCommand extends ThroughputCommand {
    @Override
    Report runTrial(BenchOptions options, RunSettings settings, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        return LatestScenario.runScenario(options, settings, launcher);
    }
}
