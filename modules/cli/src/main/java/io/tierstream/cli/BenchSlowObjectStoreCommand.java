package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.scenario.SlowObjectStoreScenario;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "slow-object-store",
        description = "Slow, cap, stop and restore the object store. --duration applies to the first two phases each.",
        footer = {"%nExample:", "  tierstream bench slow-object-store --rate 50000"})
final class BenchSlowObjectStoreCommand extends ScenarioCommand {
    @Option(
            names = "--dispatch-rate",
            paramLabel = "EVENTS_PER_S",
            description = "The load on the high-priority stream. Default: ${DEFAULT-VALUE}.")
    long dispatchRate = 1000;

    @Option(names = "--kill-node", description = "Kill and restart a node while the journal is full.")
    boolean killNode;

    @Override
    Report runScenario(BenchOptions options, BenchCluster.Launcher launcher) throws IOException, InterruptedException {
        return SlowObjectStoreScenario.runScenario(options, dispatchRate, killNode, launcher);
    }
}
