package io.tierstream.kafka.fetch;

import static java.util.Objects.requireNonNull;

import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.Futures;
import io.tierstream.client.cluster.SegmentMap;
import io.tierstream.client.partition.PartitionClient.Link;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.EventFilter;
import io.tierstream.client.reader.SegmentReader;
import io.tierstream.client.reader.StreamCut;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.kafka.fetch.PartitionLog.Match;
import io.tierstream.kafka.fetch.SearchPositions.Position;
import io.tierstream.protocol.message.ControllerMessage.Layout;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Routing;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Timer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads one partition from an append time until it finds a record with at least a timestamp, or reaches the end. After a
 * timeout, the next search for that timestamp continues from its position.
 */
final class TimestampSearch implements SegmentReader.Listener {
    private static final long BUFFER_BYTES = 1 << 20;

    /** A search that has timed out is long, so it reads ahead. */
    private static final long RESUMED_BUFFER_BYTES = 32 << 20;

    private final TokenContext context;
    private final StreamInfo stream;
    private final SearchPositions.Key key;
    private final long minTimestamp;
    private final SegmentReader reader;
    private final CompletableFuture<Optional<Match>> result = new CompletableFuture<>();
    private @Nullable Position position;
    private long baseOffset;

    /** {@code options} select the records that can match. */
    TimestampSearch(TokenContext context, StreamInfo stream, int partition, ReaderOptions options, long minTimestamp) {
        this.context = context;
        this.stream = stream;
        this.key = new SearchPositions.Key(stream.streamId(), partition, minTimestamp);
        this.minTimestamp = minTimestamp;
        this.position = SearchPositions.of(context).removePosition(key);
        this.reader = new SegmentReader(
                context.getCluster(),
                context.getLoop().openReadShare(),
                new EventFilter(options, Routing.PARTITIONED),
                position == null ? BUFFER_BYTES : RESUMED_BUFFER_BYTES,
                this);
    }

    /** Searches the chain from {@code first} to the tail of {@code last}, which is not older than {@code layout}. */
    CompletableFuture<Optional<Match>> findRecord(SegmentInfo first, Link last, Layout layout, long timeoutNanos) {
        reader.limitTo(new StreamCut(
                SegmentMap.of(layout.segments()).overlaySegments(List.of(last.segment())),
                last.segment().range(),
                Map.of(last.segment().segmentId(), last.tail())));
        // The saved segment can have expired, or follow an end that this request read earlier.
        boolean resumable = position != null
                && position.segment().segmentId() >= first.segmentId()
                && position.segment().segmentId() <= last.segment().segmentId();
        startSegment(resumable ? requireNonNull(position) : new Position(first, 0));
        Timer timer = context.getCluster().getLoop().schedule(timeoutNanos, () -> {
            if (!new Position(first, 0).equals(position)) {
                SearchPositions.of(context).savePosition(key, requireNonNull(position));
            }
            onFailure(new TierstreamException(
                    ErrorCode.TIMEOUT,
                    "the search for timestamp=%d did not end within %s"
                            .formatted(minTimestamp, TokenContext.REQUEST_TIMEOUT)));
        });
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
        position = new Position(
                requireNonNull(position).segment(), batch.events().getLast().offset() + 1);
        batch.releaseAction().run();
    }

    @Override
    public void onSegmentEnd(SegmentInfo segment, List<SegmentInfo> successors) {
        if (successors.isEmpty()) {
            result.complete(Optional.empty());
        } else {
            startSegment(new Position(successors.getFirst(), 0));
        }
    }

    @Override
    public void onFailure(TierstreamException error) {
        result.completeExceptionally(error);
    }

    private void startSegment(Position start) {
        position = start;
        Futures.handleOutcome(
                context.getCluster().getLoop(),
                context.getPartitions().findLink(stream, start.segment(), -1),
                link -> {
                    baseOffset = link.getBaseOffset();
                    reader.startSegment(start.segment(), start.offset());
                },
                this::onFailure);
    }
}
