package io.tierstream.client.group;

import io.tierstream.client.Event;
import io.tierstream.client.GroupStart;
import io.tierstream.client.ReaderOptions;
import io.tierstream.client.cluster.ClusterClient;
import io.tierstream.client.reader.EventBatch;
import io.tierstream.client.reader.EventFilter;
import io.tierstream.client.reader.SegmentReader;
import io.tierstream.client.reader.StreamCut;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentFrontier;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Timer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Finds the positions of a time: it follows the lineage like a reader from that time, but stops each segment at its first
 * event. Append times never decrease along a lineage, so every event after those positions is at or after the time.
 */
final class TimeSeeker implements SegmentReader.Listener {
    private static final long BUFFER_BYTES = 64 << 20;

    private final ClusterClient cluster;
    private final StreamCut tail;
    private final SegmentFrontier frontier;
    private final SegmentReader reader;
    private final Map<Long, Long> offsets;
    private final CompletableFuture<List<SegmentPosition>> result = new CompletableFuture<>();
    private @Nullable Timer stallTimer;

    TimeSeeker(StreamGroups stream, Executor workers, GroupStart.Cut start, StreamCut tail) {
        this.cluster = stream.cluster();
        this.tail = tail;
        this.frontier = new SegmentFrontier(KeyRange.ALL, start.getSegments());
        this.offsets = start.getOffsets();
        var filter = new EventFilter(
                ReaderOptions.DEFAULT.withFromCut(start),
                stream.getStream().config().routing());
        this.reader = new SegmentReader(stream.cluster(), workers, filter, BUFFER_BYTES, this);
    }

    CompletableFuture<List<SegmentPosition>> findPositions() {
        reader.limitTo(tail);
        frontier.getSegments().stream()
                .filter(frontier::isReadable)
                .forEach(segment -> reader.startSegment(segment, offsets.getOrDefault(segment.segmentId(), 0L)));
        restartStallTimer();
        return result.whenComplete((positions, error) -> {
            reader.close();
            Objects.requireNonNull(stallTimer).cancel();
        });
    }

    @Override
    public void onEvents(EventBatch batch) {
        for (Event event : batch.events()) {
            if (reader.stopSegment(event.segmentId())) {
                offsets.put(event.segmentId(), event.offset());
            }
        }
        batch.releaseAction().run();
        completeIfDone();
    }

    @Override
    public void onSegmentEnd(SegmentInfo segment, List<SegmentInfo> successors) {
        if (successors.isEmpty()) {
            offsets.put(
                    segment.segmentId(),
                    Objects.requireNonNull(tail.findTail(segment)).endOffset());
        } else {
            frontier.finishSegment(segment, successors).stream()
                    .filter(frontier::isReadable)
                    .forEach(successor -> reader.startSegment(successor, 0));
        }
        completeIfDone();
    }

    @Override
    public void onFailure(TierstreamException error) {
        result.completeExceptionally(error);
    }

    /** A reader waits through outages, but an operation must end. */
    private void restartStallTimer() {
        if (stallTimer != null) {
            stallTimer.cancel();
        }
        long timeoutNanos = cluster.getRequestTimeoutNanos();
        stallTimer = cluster.getLoop()
                .schedule(
                        timeoutNanos,
                        () -> onFailure(new TierstreamException(
                                ErrorCode.TIMEOUT,
                                "the search for a time received no event within %d ms"
                                        .formatted(timeoutNanos / 1_000_000))));
    }

    private void completeIfDone() {
        if (reader.isReading()) {
            restartStallTimer();
        } else {
            result.complete(frontier.getSegments().stream()
                    .map(segment -> new SegmentPosition(segment, offsets.getOrDefault(segment.segmentId(), 0L)))
                    .toList());
        }
    }
}
