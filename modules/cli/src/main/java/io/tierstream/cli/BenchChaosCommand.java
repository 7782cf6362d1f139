package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.chaos.ChaosScenario;
import io.tierstream.bench.payload.PayloadFormat;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
        name = "chaos",
        description = "Inject random faults, and check every guarantee.",
        footer = {"%nExample:", "  tierstream bench chaos --duration 30m --nodes 5"})
final class BenchChaosCommand extends ScenarioCommand {
    BenchChaosCommand() {
        rate = ChaosScenario.DEFAULT_RATE;
        payloadFormat = PayloadFormat.TELEMETRY;
    }

    @Override
    Report runScenario(BenchOptions options, BenchCluster.Launcher launcher) throws IOException, InterruptedException {
        return ChaosScenario.runScenario(options, launcher);
    }
}
