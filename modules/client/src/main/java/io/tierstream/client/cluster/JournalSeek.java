package io.tierstream.client.cluster;

import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.message.SegmentMessage.GetJournalSegments;
import io.tierstream.protocol.message.SegmentMessage.GetSegmentTails;
import io.tierstream.protocol.message.SegmentMessage.JournalSegment;
import io.tierstream.protocol.message.SegmentMessage.JournalSegments;
import io.tierstream.protocol.message.SegmentMessage.SegmentTails;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentFrontier;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Seeks a time after which all events are untiered. It starts from the segments that have those events, so it needs
 * neither the marks nor the index in the bucket. Confined to its cluster client's loop.
 */
final class JournalSeek {
    private final ClusterClient cluster;
    private final CompletableFuture<Optional<List<SegmentInfo>>> result = new CompletableFuture<>();

    /** With every segment, this has all descendants up to the latest layout. */
    private final Set<SegmentInfo> segments = new LinkedHashSet<>();

    private JournalSeek(ClusterClient cluster) {
        this.cluster = cluster;
    }

    /**
     * Returns segments, in key order, from which every event at or after {@code fromMicros} is reached. They can overlap, as
     * those of a cut do. The result is empty if such an event is tiered, or if a request fails.
     */
    static CompletableFuture<Optional<List<SegmentInfo>>> findSegments(
            ClusterClient cluster, StreamInfo stream, long fromMicros) {
        var seek = new JournalSeek(cluster);
        // The layout comes first: any of its ancestors that can still take an event is then reported as active.
        Futures.handleOutcome(
                cluster.getLoop(),
                cluster.fetchCurrentLayout(stream.name(), false)
                        .thenCompose(latest ->
                                seek.collectSegments(StreamStarts.checkSameStream(stream, latest), fromMicros)),
                ignored -> seek.result.complete(
                        Optional.of(new SegmentFrontier(KeyRange.ALL, List.copyOf(seek.segments)).getSegments())),
                error -> seek.result.complete(Optional.empty()));
        return seek.result;
    }

    private CompletableFuture<Void> collectSegments(Layout latest, long fromMicros) {
        segments.addAll(latest.segments());
        var request = new GetJournalSegments(latest.stream().streamId(), fromMicros);
        List<CompletableFuture<Void>> calls = new ArrayList<>();
        for (int containerId : latest.containerIds()) {
            calls.add(cluster.callContainer(containerId, request, JournalSegments.class)
                    .thenCompose(answer -> {
                        if (answer.lastTieredMicros() >= fromMicros) {
                            result.complete(Optional.empty());
                        }
                        return addSegments(answer.segments().stream()
                                .map(JournalSegment::segment)
                                .toList());
                    }));
        }
        return Futures.collectResults(calls).thenRun(() -> {});
    }

    private CompletableFuture<Void> addSegments(List<SegmentInfo> found) {
        List<CompletableFuture<Void>> calls = new ArrayList<>();
        for (SegmentInfo segment : found) {
            if (!result.isDone() && segments.add(segment)) {
                calls.add(cluster.callContainer(
                                segment.containerId(),
                                new GetSegmentTails(List.of(segment.segmentId())),
                                SegmentTails.class)
                        .thenCompose(answer -> addSegments(answer.tails().get(0).successors().stream()
                                .filter(successor -> successor.range().overlaps(segment.range()))
                                .toList())));
            }
        }
        return Futures.collectResults(calls).thenRun(() -> {});
    }
}
