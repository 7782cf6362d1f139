package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.scenario.IngestScenario;
import io.tierstream.bench.scenario.RunSettings;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "ingest", description = "Steady keyed ingest with one tail consumer.")
final class BenchIngestCommand extends ThroughputCommand {
    @Override
    Report runTrial(BenchOptions options, RunSettings settings, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        return IngestScenario.runScenario(options, settings, resultFile, launcher);
    }
}
