package io.tierstream.simulation;

import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The program behind {@code bin/simulate}. */
@Command(
        name = "bin/simulate",
        showDefaultValues = true,
        description = "Runs whole clusters on virtual time under seeded faults, and checks what their clients saw.")
public final class SimulateCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--seeds", paramLabel = "N", description = "The number of consecutive seeds.")
    private long seedCount = 1000;

    @Option(names = "--first-seed", paramLabel = "S", description = "The first seed.")
    private long firstSeed;

    @Option(names = "--threads", paramLabel = "N", description = "The number of seeds that run at once.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--trace", description = "Prints every message, fault and log line, one seed after another.")
    private boolean trace;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Prints this help.")
    @SuppressWarnings("unused") // Read by picocli.
    private boolean help;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
    }

    @Override
    public Integer call() {
        if (seedCount < 1 || threadCount < 1) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--seeds=%d and --threads=%d must be at least 1".formatted(seedCount, threadCount));
        }
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", trace ? "debug" : "off");
        System.setProperty("org.slf4j.simpleLogger.log.io.netty", "off");
        System.setProperty("org.slf4j.simpleLogger.logFile", "System.out");
        SeedSummary summary = trace
                ? traceSeeds()
                : SeedSummary.runSeeds(
                        firstSeed, seedCount, threadCount, failure -> System.out.println(failure.describeFailure()));
        System.out.print(summary.formatCoverage());
        System.out.println(summary.formatOutcome());
        return summary.getPassedCount() == seedCount ? 0 : 1;
    }

    private SeedSummary traceSeeds() {
        var summary = new SeedSummary();
        for (long index = 0; index < seedCount; index++) {
            SeedResult result = Simulation.runSeed(firstSeed + index, System.out);
            summary.addResult(result);
            if (result.failure() != null) {
                result.failure().printStackTrace(System.out);
            }
        }
        return summary;
    }
}
