package io.tierstream.kafka.fetch;

import io.tierstream.client.Event;
import io.tierstream.client.cluster.Failures;
import io.tierstream.client.partition.PartitionClient;
import io.tierstream.client.partition.PartitionClient.Link;
import io.tierstream.client.topic.EventLeases;
import io.tierstream.client.topic.PartitionListener;
import io.tierstream.client.topic.SegmentFeed;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads a {@link ChainLog}, one segment after another. Confined to its event loop. */
final class ChainReader implements PartitionLog.Reader, SegmentFeed.Sink {
    private final PartitionClient partitions;
    private final StreamInfo stream;
    private final SegmentFeed feed;
    private final PartitionListener listener;
    private SegmentInfo segment;

    /** The partition offset of that segment's offset 0. */
    private long baseOffset;

    private long nextOffset;
    private boolean closed;

    ChainReader(
            PartitionClient partitions,
            StreamInfo stream,
            Link first,
            long offset,
            SegmentFeed feed,
            PartitionListener listener) {
        this.partitions = partitions;
        this.stream = stream;
        this.feed = feed;
        this.listener = listener;
        this.segment = first.segment();
        this.nextOffset = offset;
        startSegment(first.getBaseOffset());
    }

    @Override
    public CompletableFuture<Long> fetchEndOffset() {
        return partitions.findLink(stream, segment, Long.MAX_VALUE).thenApply(Link::getEndOffset);
    }

    @Override
    public void close() {
        closed = true;
        feed.stopSegment(this, segment.segmentId());
    }

    @Override
    public void onEvents(List<Event> events, EventLeases.Lease lease) {
        long firstOffset = events.getFirst().offset();
        if (closed || baseOffset + firstOffset != nextOffset) {
            lease.release();
            onFailure(
                    new TierstreamException(
                            ErrorCode.DATA_CORRUPT,
                            "segmentId=%d continued at offset=%d, expected %d"
                                    .formatted(segment.segmentId(), firstOffset, nextOffset - baseOffset)),
                    true);
            return;
        }
        listener.getLeases().addLease(lease);
        for (Event event : events) {
            listener.onEvent(nextOffset++, event);
        }
        listener.onProgress(nextOffset);
    }

    @Override
    public void onSegmentEnd(SegmentInfo ended, List<SegmentInfo> successors) {
        if (successors.isEmpty()) {
            onFailure(stream.createDeletedException(), true);
            return;
        }
        segment = successors.getFirst();
        if (Generations.getGeneration(segment.segmentId()) == Generations.getGeneration(ended.segmentId())) {
            startSegment(nextOffset);
            return;
        }
        // A restore skips offsets, so only the segment's owner knows where it starts.
        var _ = partitions.findLink(stream, segment, -1).whenComplete((link, error) -> {
            if (error != null) {
                onFailure(Failures.unwrapError(error), true);
            } else if (!closed) {
                startSegment(link.getBaseOffset());
            }
        });
    }

    @Override
    public void onFailure(TierstreamException error, boolean attributed) {
        if (!closed) {
            close();
            listener.onFailure(error, attributed);
        }
    }

    private void startSegment(long segmentBaseOffset) {
        baseOffset = segmentBaseOffset;
        feed.startSegment(this, segment, Math.max(nextOffset - baseOffset, 0));
        if (baseOffset > nextOffset) {
            nextOffset = baseOffset;
            listener.onProgress(nextOffset);
        }
    }
}
