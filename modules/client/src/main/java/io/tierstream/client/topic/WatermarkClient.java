package io.tierstream.client.topic;

import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.cluster.Futures;
import io.tierstream.protocol.message.SegmentMessage.GetTailsAfterTime;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.message.SegmentMessage.SegmentTails;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Makes containers log a lower bound on their append times. Each request costs its container a small log record, so those of one loop
 * are combined and spaced out. Confined to its cluster client's loop.
 */
final class WatermarkClient {
    private static final long MIN_REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private final ClusterClient cluster;
    private final Map<Destination, List<Item>> waitingItems = new LinkedHashMap<>();
    private long lastRequestNanos;

    private record Destination(long streamId, int containerId) {}

    private record Item(long segmentId, long timeMicros, CompletableFuture<SegmentTail> result) {}

    WatermarkClient(ClusterClient cluster) {
        this.cluster = cluster;
        this.lastRequestNanos = cluster.getLoop().getNanos() - MIN_REQUEST_INTERVAL_NANOS;
    }

    /** Returns a tail of {@code segment}, which has been activated, after which no event will precede {@code timeMicros}. */
    CompletableFuture<SegmentTail> raiseWatermark(long streamId, SegmentInfo segment, long timeMicros) {
        EventLoop loop = cluster.getLoop();
        if (waitingItems.isEmpty()) {
            loop.schedule(
                    Math.max(lastRequestNanos + MIN_REQUEST_INTERVAL_NANOS - loop.getNanos(), 0),
                    this::sendWaitingItems);
        }
        var item = new Item(segment.segmentId(), timeMicros, new CompletableFuture<>());
        waitingItems
                .computeIfAbsent(new Destination(streamId, segment.containerId()), unused -> new ArrayList<>())
                .add(item);
        return item.result;
    }

    /** Like {@link #raiseWatermark}, for a segment that may be pending. It has a request of its own, which delays no other segment. */
    CompletableFuture<SegmentTail> raiseFirstWatermark(SegmentInfo segment, long timeMicros) {
        var item = new Item(segment.segmentId(), timeMicros, new CompletableFuture<>());
        sendItems(segment.containerId(), List.of(item));
        return item.result;
    }

    private void sendWaitingItems() {
        lastRequestNanos = cluster.getLoop().getNanos();
        waitingItems.forEach((destination, items) -> sendItems(destination.containerId, items));
        waitingItems.clear();
    }

    private void sendItems(int containerId, List<Item> items) {
        var request = new GetTailsAfterTime(
                items.stream().map(Item::segmentId).toList(),
                items.stream().mapToLong(Item::timeMicros).max().orElseThrow());
        Futures.handleOutcome(
                cluster.getLoop(),
                cluster.callContainer(containerId, request, SegmentTails.class),
                answer -> IntStream.range(0, items.size())
                        .forEach(index ->
                                items.get(index).result.complete(answer.tails().get(index))),
                error -> items.forEach(item -> item.result.completeExceptionally(error)));
    }
}
