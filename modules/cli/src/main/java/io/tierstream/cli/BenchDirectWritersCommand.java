package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.scenario.DirectWritersScenario;
import io.tierstream.bench.scenario.RunSettings;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
        name = "direct-writers",
        description = "One connection for each of --keys, without client batching. Ignores --writers.",
        footer = {"%nExample:", "  tierstream bench direct-writers --rate 50000 --keys 10000"})
final class BenchDirectWritersCommand extends ThroughputCommand {
    BenchDirectWritersCommand() {
        writerCount = 1;
    }

    @Override
    Report runTrial(BenchOptions options, RunSettings settings, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        return DirectWritersScenario.runScenario(options, settings, resultFile, launcher);
    }
}
