package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.chaos.SoakScenario;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "soak",
        description = "Run with short retention, compaction, scaling and node kills; report growth and orphans.",
        footer = {"%nExample:", "  tierstream bench soak --duration 1h --json"})
final class BenchSoakCommand extends ScenarioCommand {
    @Option(names = "--retention", paramLabel = "DURATION", description = "Default: 2m.")
    Duration retention = Duration.ofMinutes(2);

    @Option(
            names = "--kill-interval",
            paramLabel = "DURATION",
            description = "The mean time between a recovery and the next sample and kill. Default: 30s.")
    Duration killInterval = Duration.ofSeconds(30);

    @Option(
            names = "--exclude-node",
            paramLabel = "ID",
            description = "Never kill this node, so that a slow leak shows in its memory. Repeatable.")
    Set<Integer> excludedNodeIds = new TreeSet<>();

    BenchSoakCommand() {
        rate = SoakScenario.DEFAULT_RATE;
        writerCount = 16;
    }

    @Override
    Report runScenario(BenchOptions options, BenchCluster.Launcher launcher) throws IOException, InterruptedException {
        return SoakScenario.runScenario(options, retention, killInterval, excludedNodeIds, launcher);
    }
}
