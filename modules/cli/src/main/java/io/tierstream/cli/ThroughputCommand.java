package io.tierstream.cli;

import io.tierstream.bench.BenchCluster;
import io.tierstream.bench.BenchOptions;
import io.tierstream.bench.RateSearch;
import io.tierstream.bench.Report;
import io.tierstream.bench.load.Shard;
import io.tierstream.bench.scenario.RunSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A steady scenario, which can run at several rates or on several machines. */
abstract class ThroughputCommand extends ScenarioCommand {
    /** An overloaded run stops sending this long after its end, so that it takes a bounded time. */
    private static final Duration SEND_TIMEOUT = Duration.ofSeconds(10);

    @Spec
    CommandSpec spec;

    @Option(
            names = "--search",
            description =
                    "Find the highest rate with p99 <= 20 ms in every 10 s window and a flat backlog, starting at --rate.")
    boolean search;

    @Option(
            names = "--sweep",
            paramLabel = "EVENTS_PER_S",
            split = ",",
            description = "Run at each of these rates. --plot then draws latency against throughput.")
    List<Long> sweepRates = new ArrayList<>();

    @Option(
            names = "--retention",
            paramLabel = "DURATION",
            description =
                    "Delete older events, which the tail consumer has verified. Default: none, or a few seconds if the run appends over 32 GB.")
    @Nullable
    Duration retention;

    @Option(
            names = "--shard",
            paramLabel = "I/N",
            description = "Run part I, from 0, of N. --rate and --writers are those of all parts together.")
    @Nullable
    String shard;

    @Option(
            names = "--start-at",
            paramLabel = "EPOCH_SECONDS",
            description = "The common start of the shards, and their default seed.")
    @Nullable
    Long startEpochSecond;

    @Option(names = "--result", paramLabel = "FILE", description = "Write a shard's result, for `bench combine`.")
    @Nullable
    Path resultFile;

    abstract Report runTrial(BenchOptions options, RunSettings settings, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException;

    @Override
    final Report runScenario(BenchOptions options, BenchCluster.Launcher launcher)
            throws IOException, InterruptedException {
        if ((search ? 1 : 0) + (sweepRates.isEmpty() ? 0 : 1) + (shard == null ? 0 : 1) > 1) {
            throw Converters.createUsageError("--search, --sweep and --shard exclude each other");
        }
        Shard ownShard = parseShard();
        Instant startTime = startEpochSecond == null ? null : Instant.ofEpochSecond(startEpochSecond);
        var settings =
                new RunSettings(ownShard, startTime, retention, RunSettings.DEFAULT.maxBatchDelay(), SEND_TIMEOUT);
        if (startTime != null && !spec.commandLine().getParseResult().hasMatchedOption("--seed")) {
            return runTrial(options.withSeed(startTime.getEpochSecond()), settings, launcher);
        }
        var rates = new RateSearch(options, trialOptions -> runTrial(trialOptions, settings, launcher));
        if (search) {
            return rates.searchRates();
        }
        return sweepRates.isEmpty() ? runTrial(options, settings, launcher) : rates.sweepRates(sweepRates);
    }

    private Shard parseShard() throws IOException {
        if (shard == null && startEpochSecond == null && resultFile == null) {
            return Shard.WHOLE;
        } else if (shard == null || startEpochSecond == null || resultFile == null || endpoints == null) {
            throw Converters.createUsageError("a shard needs all of --shard, --start-at, --result and --endpoints");
        } else if (!shard.matches("\\d{1,9}/\\d{1,9}")) {
            throw Converters.createUsageError("--shard='%s' must have the form I/N, such as 0/4".formatted(shard));
        }
        long nowSecond = Instant.now().getEpochSecond();
        BenchOptions.checkRange(
                "--start-at",
                startEpochSecond,
                nowSecond,
                nowSecond + Duration.ofDays(1).toSeconds());
        String[] numbers = shard.split("/");
        var parsed = new Shard(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
        Files.writeString(
                resultFile, ""); // Fails before the run if the file cannot be written, and drops an old result.
        return parsed;
    }
}
