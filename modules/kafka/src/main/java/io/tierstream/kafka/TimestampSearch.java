package io.tierstream.kafka;

import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.cluster.SegmentMap;
import io.tierstream.client.partition.PartitionClient.Link;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.EventFilter;
import io.tierstream.client.reader.SegmentReader;
import io.tierstream.client.reader.StreamCut;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Timer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads one partition from an append time until it finds a record with at least a timestamp, or reaches the end. */
final class TimestampSearch implements SegmentReader.Listener {
    private static final long BUFFER_BYTES = 1 << 20;

    private final Backend backend;
    private final StreamInfo stream;
    private final long minTimestamp;
    private final SegmentReader reader;
    private final CompletableFuture<Optional<Match>> result = new CompletableFuture<>();
    private long baseOffset;

    record Match(long offset, long timestamp) {}

    TimestampSearch(Backend backend, StreamInfo stream, long fromMicros, long minTimestamp) {
        this.backend = backend;
        this.stream = stream;
        this.minTimestamp = minTimestamp;
        ReaderOptions options = ReaderOptions.DEFAULT.withFromTime(Instant.EPOCH.plus(fromMicros, ChronoUnit.MICROS));
        this.reader = new SegmentReader(
                backend.getCluster(),
                backend.getLoop().openReadShare(),
                new EventFilter(options, Routing.PARTITIONED),
                BUFFER_BYTES,
                this);
    }

    /** Searches the chain from {@code first} to the tail of {@code last}, which is not older than {@code layout}. */
    CompletableFuture<Optional<Match>> findRecord(SegmentInfo first, Link last, Layout layout) {
        reader.limitTo(new StreamCut(
                SegmentMap.of(layout.segments()).overlaySegments(List.of(last.segment())),
                last.segment().range(),
                Map.of(last.segment().segmentId(), last.tail())));
        startSegment(first);
        Timer timer = backend.getCluster()
                .getLoop()
                .schedule(
                        Backend.REQUEST_TIMEOUT.toNanos(),
                        () -> onFailure(new TierstreamException(
                                ErrorCode.TIMEOUT,
                                "the search for timestamp=%d did not end within %s"
                                        .formatted(minTimestamp, Backend.REQUEST_TIMEOUT))));
        return result.whenComplete((_, _) -> {
            timer.cancel();
            reader.close();
        });
    }

    @Override
    public void onEvents(EventBatch batch) {
        batch.events().stream()
                .filter(event -> FetchedBatch.getTimestamp(event) >= minTimestamp)
                .findFirst()
                .ifPresent(event -> result.complete(
                        Optional.of(new Match(baseOffset + event.offset(), FetchedBatch.getTimestamp(event)))));
        batch.releaseAction().run();
    }

    @Override
    public void onSegmentEnd(SegmentInfo segment, List<SegmentInfo> successors) {
        if (successors.isEmpty()) {
            result.complete(Optional.empty());
        } else {
            startSegment(successors.getFirst());
        }
    }

    @Override
    public void onFailure(TierstreamException error) {
        result.completeExceptionally(error);
    }

    private void startSegment(SegmentInfo segment) {
        Futures.handleOutcome(
                backend.getCluster().getLoop(),
                backend.getPartitions().findLink(stream, segment, -1),
                link -> {
                    baseOffset = link.getBaseOffset();
                    reader.startSegment(segment, 0);
                },
                this::onFailure);
    }
}
