package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.scenario.EpochsScenario;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "epochs",
        description = "Split and merge one stream many times.",
        footer = {"%nExample:", "  tierstream bench epochs --rate 10000"})
final class BenchEpochsCommand extends ScenarioCommand {
    @Option(names = "--epochs", paramLabel = "N", description = "How many to run. Default: 100000.")
    int epochCount = EpochsScenario.DEFAULT_EPOCH_COUNT;

    @Override
    Report runScenario(BenchOptions options, BenchCluster.Launcher launcher) throws IOException, InterruptedException {
        return EpochsScenario.runScenario(options, epochCount, launcher);
    }
}
