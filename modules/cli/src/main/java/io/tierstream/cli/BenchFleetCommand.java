package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.scenario.FleetScenario;
import io.tierstream.bench.scenario.RunSettings;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "fleet",
        description = "Ingest with two tail consumers, a dispatch stream and a cold replay.",
        footer = {"%nExample:", "  tierstream bench fleet --rate 200000 --put-latency 300ms --kill-node"})
final class BenchFleetCommand extends ThroughputCommand {
    @Option(names = "--put-latency", paramLabel = "DURATION", description = "Delay every object write. Default: 0s.")
    Duration putLatency = Duration.ZERO;

    @Option(names = "--kill-node", description = "Kill the busiest node a third into the measured time. It stays down.")
    boolean killNode;

    @Option(
            names = "--replay-age",
            paramLabel = "DURATION",
            description = "The replay reads events older than this. Default: 10s.")
    Duration replayAge = Duration.ofSeconds(10);

    BenchFleetCommand() {
        skew = 0.4;
    }

    @Override
    Report runTrial(BenchOptions options, RunSettings settings, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        var fleet = new FleetScenario.FleetOptions(putLatency, killNode, replayAge, resultFile);
        return new FleetScenario(options, settings, fleet).runScenario(launcher);
    }
}
