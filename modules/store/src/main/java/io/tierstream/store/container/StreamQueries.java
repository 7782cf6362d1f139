package io.tierstream.store.container;

import io.tierstream.protocol.message.SegmentMessage.ChunkUrls;
import io.tierstream.protocol.message.SegmentMessage.ListChunks;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.message.SegmentMessage.SegmentTails;
import io.tierstream.protocol.message.SegmentMessage.StreamTotals;
import io.tierstream.protocol.model.Slice;
import io.tierstream.protocol.runtime.ObjectStore;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.StoredStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Read-only questions about a container's state. */
final class StreamQueries {
    private final ContainerState state;
    private final ObjectStore objectStore;

    StreamQueries(ContainerState state, ObjectStore objectStore) {
        this.state = state;
        this.objectStore = objectStore;
    }

    /** Fails with a retryable error while any of the segments is not active yet. */
    SegmentTails getTails(List<Long> segmentIds) {
        List<SegmentTail> tails = new ArrayList<>();
        for (long segmentId : segmentIds) {
            Segment segment = state.findSegment(segmentId);
            if (segment == null || segment.getStatus() == Segment.Status.PENDING) {
                throw SegmentLifecycle.createNotReadyException(segmentId);
            }
            tails.add(new SegmentTail(
                    segmentId,
                    segment.getEndOffset(),
                    segment.getLastAppendTimeMicros(),
                    segment.getSuccessors(),
                    segment.getBaseOffset()));
        }
        return new SegmentTails(tails);
    }

    StreamTotals getTotals(long streamId) {
        StoredStream stream = state.findStream(streamId);
        return stream == null ? new StreamTotals(0, 0, 0, 0) : stream.getTotals();
    }

    /** Returns the index that follows the last window with an event of the stream, or 0. */
    long getUntieredEndIndex(long streamId) {
        return Stream.ofNullable(state.findStream(streamId))
                .flatMap(stream -> stream.getUnfinishedSegments().stream())
                .flatMap(segment -> segment.getRuns().stream())
                .mapToLong(run -> run.getWindow().getEndIndex())
                .max()
                .orElse(0);
    }

    ChunkUrls listChunks(ListChunks request) {
        return new ChunkUrls(Stream.ofNullable(state.findStream(request.streamId()))
                .flatMap(StoredStream::streamAllSegments)
                .filter(segment -> segment.getRange().overlaps(request.range()))
                .flatMap(segment ->
                        segment.getSliceIndex().findSlices(0, request.fromMicros(), Integer.MAX_VALUE).stream())
                .filter(slice -> slice.firstAppendTimeMicros() < request.toMicros())
                .map(Slice::objectKey)
                .distinct()
                .map(objectStore::getUrl)
                .toList());
    }
}
