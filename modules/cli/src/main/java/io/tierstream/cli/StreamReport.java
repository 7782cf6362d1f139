package io.tierstream.cli;

import io.tierstream.cli.output.Output;
import io.tierstream.client.StreamDescription;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.text.JsonReports;
import io.tierstream.text.JsonText;
import io.tierstream.text.Units;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Prints the results of {@code stream list} and {@code stream describe}. */
final class StreamReport {
    private StreamReport() {}

    static void printListText(List<StreamInfo> streams) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("NAME", "ROUTING", "SEGMENT TARGET", "RETENTION", "PRIORITY"));
        for (StreamInfo stream : streams) {
            StreamConfig config = stream.config();
            rows.add(List.of(
                    stream.name(),
                    JsonText.formatConstant(config.routing()),
                    Units.formatBytes(config.segmentTargetBytesPerSecond()) + "/s",
                    formatRetention(config),
                    JsonText.formatConstant(config.priority())));
        }
        Output.printTable(rows);
    }

    static void printListJson(List<StreamInfo> streams) throws IOException {
        Output.printJson(Map.of(
                "streams", streams.stream().map(JsonReports::describeSettings).toList()));
    }

    static void printDescriptionText(StreamDescription description) {
        printListText(List.of(description.stream()));
        if (description.startTime() != null) {
            System.out.printf("Events before %s have expired.%n", description.startTime());
        }
        System.out.println();
        Output.printTable(List.of(
                List.of("EPOCH", "EVENTS", "APPENDED", "UNTIERED", "STORED"),
                List.of(
                        description.epoch(),
                        description.eventCount(),
                        Output.formatSize(description.appendedBytes()),
                        Output.formatSize(description.untieredBytes()),
                        Output.formatSize(description.storedBytes()))));
        System.out.println();
        List<List<Object>> rows = new ArrayList<>();
        rows.add(List.of("SEGMENT", "CONTAINER", "FROM", "BEFORE"));
        for (SegmentInfo segment : description.activeSegments()) {
            KeyRange range = segment.range();
            rows.add(List.of(
                    segment.segmentId(),
                    segment.containerId(),
                    range.start().getLength() == 0 ? "(start)" : range.start(),
                    Objects.requireNonNullElse(range.end(), "(end)")));
        }
        Output.printTable(rows);
    }

    private static String formatRetention(StreamConfig config) {
        List<String> limits = new ArrayList<>();
        if (config.retentionMillis() > 0) {
            limits.add(Units.formatDuration(Duration.ofMillis(config.retentionMillis())));
        }
        if (config.retentionBytes() > 0) {
            limits.add(Units.formatBytes(config.retentionBytes()));
        }
        return limits.isEmpty() ? "unlimited" : String.join(" or ", limits);
    }
}
