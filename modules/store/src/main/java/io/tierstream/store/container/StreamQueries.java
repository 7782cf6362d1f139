package io.tierstream.store.container;

import io.tierstream.protocol.message.RetentionMessage.StoredInterval;
import io.tierstream.protocol.message.SegmentMessage.JournalSegment;
import io.tierstream.protocol.message.SegmentMessage.JournalSegments;
import io.tierstream.protocol.message.SegmentMessage.SegmentList;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.message.SegmentMessage.SegmentTails;
import io.tierstream.protocol.message.SegmentMessage.StreamTotals;
import io.tierstream.store.state.ContainerState;
import io.tierstream.store.state.RetentionState;
import io.tierstream.store.state.Segment;
import io.tierstream.store.state.StoredStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Read-only questions about a container's state. */
final class StreamQueries {
    private final ContainerState state;

    StreamQueries(ContainerState state) {
        this.state = state;
    }

    /** Fails with a retryable error while any of the segments is not active yet. */
    SegmentTails getTails(List<Long> segmentIds) {
        List<SegmentTail> tails = new ArrayList<>();
        for (long segmentId : segmentIds) {
            Segment segment = state.findSegment(segmentId);
            if (state.isRemoved(segmentId, segment)) {
                throw RetentionState.createRemovedException(segmentId);
            }
            if (segment == null || segment.getStatus() == Segment.Status.PENDING) {
                throw SegmentLifecycle.createNotReadyException(segmentId);
            }
            tails.add(segment.getTail());
        }
        return new SegmentTails(tails);
    }

    /** The caller's right was checked for {@code streamId}, so a segment of another stream counts as unknown. */
    SegmentList getSuccessors(long streamId, long segmentId) {
        Segment segment = state.findSegment(segmentId);
        if (segment != null && segment.getStream().streamId() == streamId && !state.isRemoved(segmentId, segment)) {
            return new SegmentList(segment.getSuccessors());
        }
        return new SegmentList(state.getRetention().getStart(streamId).segments().stream()
                .filter(start -> start.segmentId() > segmentId)
                .toList());
    }

    StreamTotals getTotals(long streamId) {
        StoredStream stream = state.findStream(streamId);
        return stream == null
                ? new StreamTotals(0, 0, 0, 0)
                : state.getRetention().subtractDiscardedEvents(streamId, stream.getTotals());
    }

    SegmentList getUntieredSealedSegments(long streamId) {
        return new SegmentList(Stream.ofNullable(state.findStream(streamId))
                .flatMap(stream -> stream.getUnfinishedSegments().stream())
                .filter(segment -> segment.getStatus() == Segment.Status.SEALED
                        && !segment.getRuns().isEmpty())
                .map(Segment::getInfo)
                .toList());
    }

    JournalSegments getJournalSegments(long streamId, long fromMicros) {
        List<JournalSegment> segments = Stream.ofNullable(state.findLiveStream(streamId))
                .flatMap(stream -> stream.getUnfinishedSegments().stream())
                .filter(segment -> segment.getStatus() == Segment.Status.ACTIVE
                        || (!segment.getRuns().isEmpty() && segment.getLastAppendTimeMicros() >= fromMicros))
                .map(segment -> new JournalSegment(
                        segment.getInfo(), segment.getTieredPrefix().endOffset()))
                .toList();
        long lastTieredMicros = state.getRetention().getIntervals(streamId).stream()
                .mapToLong(StoredInterval::lastMicros)
                .max()
                .orElse(Long.MIN_VALUE);
        return new JournalSegments(segments, lastTieredMicros);
    }

    /** Returns the index that follows the last window with an event of the stream, or 0. */
    long getUntieredEndIndex(long streamId) {
        return Stream.ofNullable(state.findStream(streamId))
                .flatMap(stream -> stream.getUnfinishedSegments().stream())
                .map(Segment::getRuns)
                .filter(runs -> !runs.isEmpty())
                .mapToLong(runs -> runs.getLast().getWindow().getEndIndex())
                .max()
                .orElse(0);
    }
}
