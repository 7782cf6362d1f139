package io.tierstream.cli;

import io.tierstream.bench.scenario.ShardCombiner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "combine",
        description = "Combine the histograms and the checks of a run's shards.",
        footer = {"%nExample:", "  tierstream bench combine shard-1.json shard-2.json"})
final class BenchCombineCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", arity = "1..*", description = "The --result file of every shard.")
    List<Path> files = new ArrayList<>();

    @Mixin
    ReportOptions output = new ReportOptions();

    @Override
    public Integer call() throws IOException {
        return output.printReport(ShardCombiner.combineFiles(files));
    }
}
