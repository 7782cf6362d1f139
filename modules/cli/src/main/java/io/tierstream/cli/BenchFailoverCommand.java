package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.scenario.FailoverScenario;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "failover", description = "Kill and pause nodes under ingest and history scans.")
final class BenchFailoverCommand extends ScenarioCommand {

    @Override
    Report runScenario(BenchOptions options, BenchCluster.Launcher launcher) throws IOException, InterruptedException {
        return FailoverScenario.runScenario(options, launcher);
    }
}
