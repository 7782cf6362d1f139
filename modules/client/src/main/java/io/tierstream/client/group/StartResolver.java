package io.tierstream.client.group;

import io.tierstream.client.GroupStart;
import io.tierstream.client.reader.StreamCut;
import io.tierstream.protocol.message.SegmentMessage.SegmentTail;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.TierstreamException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Turns a {@link GroupStart} into positions. */
final class StartResolver {
    private StartResolver() {}

    static CompletableFuture<List<SegmentPosition>> resolveStart(
            StreamGroups stream, Executor workers, GroupStart start) {
        if (start instanceof GroupStart.Cut cut) {
            return verifyCut(stream, cut);
        }
        if (start == GroupStart.Boundary.START) {
            return CompletableFuture.completedFuture(stream.initialLayout().segments().stream()
                    .map(segment -> new SegmentPosition(segment, 0))
                    .toList());
        }
        return StreamCut.resolveTail(stream.cluster(), stream.getStream().name())
                .thenCompose(tail -> start instanceof GroupStart.Time time
                        ? new TimeSeeker(stream, workers, time.time(), tail).findPositions()
                        : CompletableFuture.completedFuture(getPositions(tail)));
    }

    private static List<SegmentPosition> getPositions(StreamCut tail) {
        return tail.getMembers().stream()
                .map(segment -> new SegmentPosition(
                        segment, Objects.requireNonNull(tail.findTail(segment)).endOffset()))
                .toList();
    }

    /** The coordinator checks the structure of the positions, but does not know the segments of other containers. */
    private static CompletableFuture<List<SegmentPosition>> verifyCut(StreamGroups stream, GroupStart.Cut cut) {
        StreamInfo info = stream.getStream();
        if (cut.streamId() != info.streamId()) {
            throw new TierstreamException(
                    ErrorCode.INVALID_ARGUMENT,
                    "the cut belongs to streamId=%d, but stream='%s' has streamId=%d"
                            .formatted(cut.streamId(), info.name(), info.streamId()));
        }
        Map<Long, Long> offsets = new HashMap<>();
        cut.positions().forEach(position -> offsets.put(position.getSegmentId(), position.offset()));
        List<SegmentInfo> segments =
                cut.positions().stream().map(SegmentPosition::segment).toList();
        return StreamCut.fetchTails(stream.cluster(), segments).thenApply(tails -> {
            for (SegmentTail tail : tails) {
                long offset = offsets.getOrDefault(tail.segmentId(), 0L);
                if (offset > tail.endOffset()) {
                    throw new TierstreamException(
                            ErrorCode.INVALID_ARGUMENT,
                            "the cut has offset=%d in segmentId=%d, beyond its endOffset=%d"
                                    .formatted(offset, tail.segmentId(), tail.endOffset()));
                }
            }
            return cut.positions();
        });
    }
}
