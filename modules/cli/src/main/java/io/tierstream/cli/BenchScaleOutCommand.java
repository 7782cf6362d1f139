package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.scenario.ScaleOutScenario;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
        name = "scale-out",
        description = "Add a node under steady ingest.",
        footer = {"%nExample:", "  tierstream bench scale-out --rate 50000"})
final class BenchScaleOutCommand extends ScenarioCommand {

    @Override
    Report runScenario(BenchOptions options, BenchCluster.Launcher launcher) throws IOException, InterruptedException {
        return ScaleOutScenario.runScenario(options, launcher);
    }
}
