package io.tierstream.http;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.StreamStarts;
import io.tierstream.client.cluster.TimeBounds;
import io.tierstream.client.reader.LineageWalk;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.text.EventPrinter;
import io.tierstream.text.JsonReports;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The segments of a stream from a time to its tail, with their successors, load and tier. */
final class LineageReport {
    static final int MAX_SEGMENT_COUNT = 5000;

    private LineageReport() {}

    static CompletableFuture<Map<String, Object>> fetchLineage(
            ClusterClient cluster, String streamName, @Nullable Instant fromTime, Supplier<Instant> clusterClock) {
        return StreamStarts.resolve(
                        cluster, streamName, TimeBounds.of(fromTime, null).fromMicros())
                .thenCompose(layout -> LineageWalk.collectTails(cluster, layout.segments(), MAX_SEGMENT_COUNT))
                .thenApply(walk -> Map.of(
                        "time",
                                EventPrinter.formatTime(
                                        TimeBounds.of(clusterClock.get(), null).fromMicros()),
                        "complete", walk.isComplete(),
                        "segments",
                                walk.getTails().stream()
                                        .map(tail -> describeSegment(walk.getSegment(tail), tail))
                                        .toList()));
    }

    private static Map<String, @Nullable Object> describeSegment(SegmentInfo segment, SegmentTail tail) {
        Map<String, @Nullable Object> fields = JsonReports.describeSegment(segment);
        fields.put("event_count", tail.endOffset());
        fields.put("appended_bytes", tail.usage().appendedBytes());
        fields.put(
                "first_append_time",
                formatTimeIf(tail.endOffset() > 0, tail.usage().firstAppendTimeMicros()));
        fields.put("last_append_time", formatTimeIf(tail.endOffset() > 0, tail.lastAppendTimeMicros()));
        fields.put(
                "seal_time",
                formatTimeIf(!tail.successors().isEmpty(), tail.usage().sealTimeMicros()));
        fields.put("tiered_event_count", tail.usage().tieredEventCount());
        fields.put(
                "last_tiered_time",
                formatTimeIf(tail.usage().tieredEventCount() > 0, tail.usage().lastTieredTimeMicros()));
        fields.put(
                "successor_ids",
                tail.successors().stream()
                        .filter(successor -> successor.range().overlaps(segment.range()))
                        .map(SegmentInfo::segmentId)
                        .toList());
        return fields;
    }

    private static @Nullable String formatTimeIf(boolean present, long timeMicros) {
        return present && timeMicros != 0 ? EventPrinter.formatTime(timeMicros) : null;
    }
}
