package io.tierstream.client.topic;

import io.tierstream.client.Event;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.SegmentMap;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.EventFilter;
import io.tierstream.client.reader.SegmentReader;
import io.tierstream.client.reader.StreamCut;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.SegmentFrontier;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.TierstreamException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Finds the earliest append time, before a limit, of a partition's events whose event time is at or after that limit. It reads only the
 * slices whose event times can match. Confined to its cluster client's loop.
 */
final class EventTimeSeek implements SegmentReader.Listener {
    private static final long BUFFER_BYTES = 8 << 20;

    private final SegmentReader reader;
    private final SegmentFrontier frontier;
    private final CompletableFuture<Long> result;
    private long earliestMicros;

    private EventTimeSeek(RangePartition partition, Layout start, long limitMicros, CompletableFuture<Long> result) {
        Instant limit = Instant.EPOCH.plus(limitMicros, ChronoUnit.MICROS);
        ReaderOptions options = ReaderOptions.DEFAULT
                .withFromTime(Instant.EPOCH.plus(Math.max(start.startTimeMicros(), 0), ChronoUnit.MICROS))
                .withToTime(limit)
                .withEventTimes(limit, null);
        TopicClient client = partition.getClient();
        this.reader = new SegmentReader(
                client.getCluster(),
                client.createWorkers(),
                new EventFilter(options, Routing.PARTITIONED),
                BUFFER_BYTES,
                this);
        this.frontier = new SegmentFrontier(partition.getRange(), start.segments());
        this.earliestMicros = limitMicros;
        this.result = result;
    }

    /** Completes {@code result} with that time, or with {@code limitMicros}. It stops when another caller completes {@code result}. */
    static void findAppendTime(
            RangePartition partition, Layout start, TimeRank end, long limitMicros, CompletableFuture<Long> result) {
        if (limitMicros <= Math.max(start.startTimeMicros(), 0)) {
            result.complete(limitMicros);
            return;
        }
        var seek = new EventTimeSeek(partition, start, limitMicros, result);
        seek.reader.limitTo(new StreamCut(
                SegmentMap.ofOverlapping(end.members().stream()
                        .map(member -> member.link().segment())
                        .toList()),
                partition.getRange(),
                end.members().stream()
                        .map(member -> member.link().tail())
                        .collect(Collectors.toMap(SegmentTail::segmentId, tail -> tail))));
        seek.startSegments(seek.frontier.getSegments());
        result.whenComplete((timeMicros, error) -> seek.reader.close());
    }

    /** An event of another partition only makes the result earlier than necessary. */
    @Override
    public void onEvents(EventBatch batch) {
        for (Event event : batch.events()) {
            if (reader.stopSegment(event.segmentId())) {
                earliestMicros = Math.min(earliestMicros, event.appendTimeMicros());
            }
        }
        batch.releaseAction().run();
        startSegments(List.of());
    }

    @Override
    public void onSegmentEnd(SegmentInfo segment, List<SegmentInfo> successors) {
        startSegments(successors.isEmpty() ? List.of() : frontier.finishSegment(segment, successors));
    }

    @Override
    public void onFailure(TierstreamException error) {
        result.completeExceptionally(error);
    }

    private void startSegments(List<SegmentInfo> candidates) {
        candidates.stream().filter(frontier::isReadable).forEach(segment -> reader.startSegment(segment, 0));
        if (!reader.isReading()) {
            result.complete(earliestMicros);
        }
    }
}
