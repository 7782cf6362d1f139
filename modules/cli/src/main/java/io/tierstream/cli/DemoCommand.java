package io.tierstream.cli;

import io.tierstream.cli.demo.Demo;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code tierstream demo}. */
@Command(
        name = "demo",
        description = {
            "Show a split, tiering, a node failure and a verified replay on a temporary cluster.",
            "The cluster uses free ports, and is deleted afterwards."
        },
        footer = {"%nExample:", "  tierstream demo"})
final class DemoCommand implements Callable<Integer> {
    private static final int MIN_RATE = 1000;
    private static final int MAX_DEFAULT_RATE = 10_000;
    private static final int MAX_RATE = 50_000;

    @Option(
            names = "--rate",
            paramLabel = "EVENTS_PER_S",
            description = "Default: " + MIN_RATE + " for each core, up to " + MAX_DEFAULT_RATE + ".")
    int eventsPerSecond = Math.min(MIN_RATE * Runtime.getRuntime().availableProcessors(), MAX_DEFAULT_RATE);

    @Option(names = "--seed", paramLabel = "N", description = "Selects the telemetry and the region. Default: random.")
    long seed = ThreadLocalRandom.current().nextInt(1_000_000);

    @Override
    public Integer call() throws IOException {
        if (eventsPerSecond < MIN_RATE || eventsPerSecond > MAX_RATE) {
            throw Converters.createUsageError(
                    "--rate=%d is outside the range [%d, %d]".formatted(eventsPerSecond, MIN_RATE, MAX_RATE));
        }
        Demo.runDemo(seed, eventsPerSecond);
        return ExitCode.OK;
    }
}
