package io.tierstream.cli;

import io.tierstream.cli.bench.LongHistoryScenario;
import io.tierstream.cli.cluster.ClusterSpec;
import io.tierstream.cli.cluster.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "long-history",
        description = "Seek in a generated index of years at peak rate.",
        footer = {"%nExample:", "  tierstream bench long-history --json"})
final class BenchLongHistoryCommand implements Callable<Integer> {
    private static final Duration MIN_HISTORY = Duration.ofSeconds(1);
    private static final Duration MAX_HISTORY = Duration.ofDays(20 * 365);

    @Option(names = "--history", paramLabel = "DURATION", description = "The length of the history. Default: 730d.")
    Duration history = Duration.ofDays(730);

    @Option(names = "--restarts", paramLabel = "N", description = "The timed restarts with each stream. Default: 3.")
    int restartCount = 3;

    @Option(names = "--seed", paramLabel = "N", description = "Default: a fresh one.")
    long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Where the cluster keeps its data. Default: .tierstream-bench.")
    Path directory = Path.of(".tierstream-bench");

    @Mixin
    ReportOptions output = new ReportOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (history.compareTo(MIN_HISTORY) < 0 || history.compareTo(MAX_HISTORY) > 0) {
            throw Converters.createUsageError("--history=%dms is outside the range [%ds, %dd]"
                    .formatted(history.toMillis(), MIN_HISTORY.toSeconds(), MAX_HISTORY.toDays()));
        }
        if (restartCount < 0) {
            throw Converters.createUsageError("--restarts=%d must not be negative".formatted(restartCount));
        }
        try (var cluster =
                TemporaryCluster.start(directory, null, ClusterSpec.DEFAULT_NODE_COUNT, LongHistoryScenario.SETTINGS)) {
            return output.printReport(
                    new LongHistoryScenario(cluster.getCluster(), restartCount).runScenario(history, seed));
        }
    }
}
