package io.tierstream.cli;

import io.tierstream.protocolserver.log.TieringResult;
import io.tierstream.protocolserver.log.TieringResult.Outcome;
import io.tierstream.server.OfflineProcess;
import io.tierstream.server.config.NodeConfig;
import io.tierstream.text.EventPrinter;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tierstream tier-journals}. Standard output carries only events, so the report goes to standard error. */
@Command(
        name = "tier-journals",
        description = {
            "Move the untiered events of a stopped cluster from its data directories to its bucket, before a restore.",
            "It changes no directory and deletes nothing. Events that cannot enter the bucket are printed as JSON lines."
        },
        footer = {
            "%nThe exit status is 0 only if every container is complete. See docs/history.md.",
            "%nExample:",
            "  tierstream tier-journals --config node.properties /mnt/node-1 /mnt/node-2 /mnt/node-3 > events.jsonl"
        })
final class TierJournalsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", arity = "1..*", description = "The data.directory of each node that has survived.")
    List<Path> directories = new ArrayList<>();

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "The settings of one of the stores. Only object-store.* is required.")
    @Nullable
    Path configFile;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Give one setting.")
    List<String> overrides = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        NodeConfig config = OfflineProcess.loadConfig(configFile, System.getenv(), overrides);
        List<TieringResult> results;
        try (var _ = Progress.startReports("tiering the journals")) {
            results = OfflineProcess.tierJournals(config, directories, new BufferedOutputStream(System.out));
        }
        results.forEach(result -> System.err.println(formatResult(result)));
        long incompleteCount = results.stream()
                .filter(result -> result.outcome() != Outcome.COMPLETE)
                .count();
        System.err.printf(
                "Tiered events: %d. Printed events: %d. %s%n",
                results.stream().mapToLong(TieringResult::tieredEventCount).sum(),
                results.stream().mapToLong(TieringResult::exportedEventCount).sum(),
                incompleteCount == 0
                        ? "The bucket has every intact event of these journals."
                        : "Incomplete containers: %d. If other directories exist, run the command again with all of them."
                                .formatted(incompleteCount));
        return incompleteCount == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private static String formatResult(TieringResult result) {
        Long timeMicros = result.completeBeforeMicros();
        String summary = "container %d: %s; %d events tiered, %d printed"
                .formatted(
                        result.containerId(),
                        result.outcome().name().toLowerCase(Locale.ROOT),
                        result.tieredEventCount(),
                        result.exportedEventCount());
        return summary
                + (result.cause().isEmpty() ? "" : "; " + result.cause())
                + (result.outcome() == Outcome.GAP && timeMicros != null
                        ? "; no event is missing before " + EventPrinter.formatTime(timeMicros)
                        : "");
    }
}
