package io.tierstream.cli;

import io.tierstream.client.StreamDescription;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.server.config.Units;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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
                    Output.formatConstant(config.routing()),
                    Units.formatBytes(config.segmentTargetBytesPerSecond()) + "/s",
                    formatRetention(config),
                    Output.formatConstant(config.priority())));
        }
        Output.printTable(rows);
    }

    static void printListJson(List<StreamInfo> streams) throws IOException {
        Output.printJson(Map.of(
                "streams", streams.stream().map(StreamReport::describeSettings).toList()));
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
        rows.add(List.of("SEGMENT", "CONTAINER", "RANGE"));
        for (SegmentInfo segment : description.activeSegments()) {
            rows.add(List.of(segment.segmentId(), segment.containerId(), segment.range()));
        }
        Output.printTable(rows);
    }

    static void printDescriptionJson(StreamDescription description) throws IOException {
        Map<String, Object> fields = describeSettings(description.stream());
        fields.put("epoch", description.epoch());
        if (description.startTime() != null) {
            fields.put("start_time", description.startTime().toString());
        }
        fields.put("active_segment_count", description.activeSegments().size());
        fields.put("event_count", description.eventCount());
        fields.put("appended_bytes", description.appendedBytes());
        fields.put("untiered_bytes", description.untieredBytes());
        fields.put("stored_bytes", description.storedBytes());
        fields.put(
                "active_segments",
                description.activeSegments().stream()
                        .map(StreamReport::describeSegment)
                        .toList());
        Output.printJson(fields);
    }

    private static Map<String, Object> describeSettings(StreamInfo stream) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("name", stream.name());
        fields.put("routing", Output.formatConstant(stream.config().routing()));
        fields.put("partition_count", stream.config().partitionCount());
        fields.put("segment_target_bytes_per_s", stream.config().segmentTargetBytesPerSecond());
        fields.put("retention_ms", stream.config().retentionMillis());
        fields.put("retention_bytes", stream.config().retentionBytes());
        fields.put("quota_bytes_per_s", stream.config().quotaBytesPerSecond());
        fields.put("priority", Output.formatConstant(stream.config().priority()));
        return fields;
    }

    static Map<String, @Nullable Object> describeSegment(SegmentInfo segment) {
        Bytes end = segment.range().end();
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        fields.put("id", segment.segmentId());
        fields.put("container_id", segment.containerId());
        fields.put("start", segment.range().start().toString());
        fields.put("end", end == null ? null : end.toString());
        return fields;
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
