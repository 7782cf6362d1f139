package io.tierstream.cli;

import io.tierstream.bench.LatencyPlot;
import io.tierstream.bench.Report;
import io.tierstream.bench.TimelinePlot;
import io.tierstream.cli.output.Output;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The output options of the benchmarks. */
final class ReportOptions {
    @Option(names = "--plot", paramLabel = "FILE", description = "Write the timeline, or the trials, as an SVG image.")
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
            printTables(report.getFields());
        }
        if (plotFile != null) {
            if (fields.get("trials") instanceof List<?> trials) {
                Files.writeString(plotFile, LatencyPlot.createSvg(trials));
            } else if (fields.get("timeline") instanceof List<?> timeline) {
                Files.writeString(plotFile, TimelinePlot.createSvg(timeline));
            } else {
                throw Converters.createUsageError("--plot needs a scenario with a timeline");
            }
        }
        return report.getViolationCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private static void printTables(Map<String, @Nullable Object> fields) {
        fields.remove("timeline");
        Object outliers = fields.remove("server_outliers");
        Object disturbances = fields.remove("disturbances");
        for (String name : List.of("windows", "stages", "trials", "phases")) {
            printRows(fields.remove(name));
        }
        Output.printTable(fields.entrySet().stream()
                .map(field -> Arrays.<@Nullable Object>asList(field.getKey(), field.getValue()))
                .toList());
        if (outliers instanceof List<?> lines && !lines.isEmpty()) {
            System.out.println();
            lines.forEach(System.out::println);
        }
        if (disturbances != null) {
            System.out.println();
            printRows(disturbances);
        }
    }

    private static void printRows(@Nullable Object field) {
        if (field instanceof List<?> rows && !rows.isEmpty() && rows.getFirst() instanceof Map<?, ?> firstRow) {
            List<@Nullable Object> columns = new ArrayList<>(firstRow.keySet());
            List<List<@Nullable Object>> table = new ArrayList<>();
            table.add(columns);
            rows.forEach(row -> table.add(columns.stream()
                    .<@Nullable Object>map(((Map<?, ?>) row)::get)
                    .toList()));
            Output.printTable(table);
            System.out.println();
        }
    }
}
