package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.scenario.IngestScenario;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "ingest", description = "Steady keyed ingest with one tail consumer.")
final class BenchIngestCommand extends ScenarioCommand {

    @Override
    Report runScenario(BenchOptions options, BenchCluster.Launcher launcher) throws IOException, InterruptedException {
        return IngestScenario.runScenario(options, launcher);
    }
}
