package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.Report;
import io.tierstream.bench.scenario.RushScenario;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "rush",
        description = "Grow the load of three key ranges tenfold.",
        footer = {"%nExample:", "  tierstream bench rush --rate 20000"})
final class BenchRushCommand extends ScenarioCommand {
    @Option(
            names = "--segment-target",
            paramLabel = "RATE",
            converter = Converters.BytesPerSecond.class,
            description = "The stream's segment target. Default: 1MB/s.")
    long segmentTargetBytesPerSecond = RushScenario.DEFAULT_SEGMENT_TARGET;

    @Option(
            names = "--cooldown",
            paramLabel = "DURATION",
            description = "The time at the base rate after it has subsided. Default: 45s.")
    Duration cooldown = Duration.ofSeconds(45);

    @Option(
            names = "--kill-nodes",
            description = "Kill and restart the controller's leader and then a store, and check reader groups.")
    boolean killNodes;

    @Override
    Report runScenario(BenchOptions options, BenchCluster.Launcher launcher) throws IOException, InterruptedException {
        return RushScenario.runScenario(
                options, new RushScenario.RushOptions(segmentTargetBytesPerSecond, cooldown, killNodes), launcher);
    }
}
