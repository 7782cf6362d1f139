package io.tierstream.cli;

import io.tierstream.bench.Report;
import io.tierstream.bench.TimelinePlot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The output options of the benchmarks. */
final class ReportOptions {
    @Option(names = "--plot", paramLabel = "FILE", description = "Write the timeline as an SVG image.")
    @Nullable
    Path plotFile;

    @Option(names = "--json", description = "Print one JSON object, with a timeline.")
    boolean json;

    /** Prints {@code report}, writes its plot, and returns the exit code. */
    int printReport(Report report) throws IOException {
        Map<String, @Nullable Object> fields = report.getFields();
        if (json) {
            Output.printJson(fields);
        } else {
            fields.remove("timeline");
            Output.printTable(fields.entrySet().stream()
                    .map(field -> Arrays.<@Nullable Object>asList(field.getKey(), field.getValue()))
                    .toList());
        }
        if (plotFile != null) {
            if (!(report.getFields().get("timeline") instanceof List<?> timeline)) {
                throw Converters.createUsageError("--plot needs a scenario with a timeline");
            }
            Files.writeString(plotFile, TimelinePlot.createSvg(timeline));
        }
        return report.getViolationCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
