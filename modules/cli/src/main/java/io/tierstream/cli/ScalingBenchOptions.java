package io.tierstream.cli;

import io.tierstream.bench.scenario.EpochsScenario;
import io.tierstream.bench.scenario.RushScenario;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of {@code bench rush} and {@code bench epochs}. */
final class ScalingBenchOptions {
    @Option(
            names = "--segment-target",
            paramLabel = "RATE",
            converter = Converters.BytesPerSecond.class,
            description = "For rush: the stream's segment target. Default: 1MB/s.")
    long segmentTargetBytesPerSecond = RushScenario.DEFAULT_SEGMENT_TARGET;

    @Option(
            names = "--cooldown",
            paramLabel = "DURATION",
            description = "For rush: the time at the base rate after it has subsided. Default: 45s.")
    Duration cooldown = Duration.ofSeconds(45);

    @Option(
            names = "--kill-nodes",
            description =
                    "For rush: kill and restart the controller's leader and then a store, and check reader groups.")
    boolean killNodes;

    @Option(names = "--epochs", paramLabel = "N", description = "For epochs: how many to run. Default: 100000.")
    int epochCount = EpochsScenario.DEFAULT_EPOCH_COUNT;

    RushScenario.RushOptions getRushOptions() {
        return new RushScenario.RushOptions(segmentTargetBytesPerSecond, cooldown, killNodes);
    }
}
