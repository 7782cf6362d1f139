package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.scenario.ManyStreamsScenario;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "many-streams",
        description = "Write each key to a stream of its own, and create more meanwhile. --writers does not apply.",
        footer = {"%nExample:", "  tierstream bench many-streams --keys 10000 --rate 20000"})
final class BenchManyStreamsCommand extends ScenarioCommand {
    @Option(
            names = "--creation-rate",
            paramLabel = "STREAMS_PER_S",
            description = "The streams created during the load. Default: ${DEFAULT-VALUE}.")
    int creationsPerSecond = 50;

    @Option(
            names = "--retention",
            paramLabel = "DURATION",
            description = "Give every stream this retention, and time its expiry instead of reading it.")
    Duration retention = Duration.ZERO;

    BenchManyStreamsCommand() {
        keyCount = 100_000;
        skew = 1.2;
    }

    @Override
    Report runScenario(BenchOptions options, BenchCluster.Launcher launcher) throws IOException, InterruptedException {
        return ManyStreamsScenario.runScenario(options, creationsPerSecond, retention, launcher);
    }
}
