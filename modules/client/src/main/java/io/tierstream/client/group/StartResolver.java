package io.tierstream.client.group;

import io.tierstream.client.GroupStart;
import io.tierstream.client.cluster.StreamStarts;
import io.tierstream.client.cluster.TimeBounds;
import io.tierstream.client.reader.CutVerifier;
import io.tierstream.client.reader.StreamCut;
import io.tierstream.protocol.model.SegmentPosition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Turns a {@link GroupStart} into positions. */
final class StartResolver {
    private StartResolver() {}

    static CompletableFuture<List<SegmentPosition>> resolveStart(
            StreamGroups stream, Executor workers, GroupStart start) {
        if (start instanceof GroupStart.Cut cut) {
            return resolveCut(stream, workers, cut);
        }
        long startMicros = stream.initialLayout().startTimeMicros();
        if (start == GroupStart.Boundary.START && startMicros == Long.MIN_VALUE) {
            return CompletableFuture.completedFuture(stream.initialLayout().segments().stream()
                    .map(segment -> new SegmentPosition(segment, 0))
                    .toList());
        }
        if (start == GroupStart.Boundary.TAIL) {
            return stream.resolveTail().thenApply(StreamCut::getPositions);
        }
        long fromMicros = start instanceof GroupStart.Time time
                ? Math.max(TimeBounds.of(time.time(), null).fromMicros(), startMicros)
                : startMicros;
        return StreamStarts.seekTime(stream.cluster(), stream.initialLayout(), fromMicros)
                .thenCompose(layout -> stream.resolveTail()
                        .thenCompose(tail -> new TimeSeeker(
                                        stream, workers, GroupStart.Cut.ofLayout(layout, fromMicros), tail)
                                .findPositions()));
    }

    /** The coordinator checks the structure of the positions, but does not know the segments of other containers. */
    private static CompletableFuture<List<SegmentPosition>> resolveCut(
            StreamGroups stream, Executor workers, GroupStart.Cut cut) {
        CompletableFuture<Void> verified = CutVerifier.verifyCut(stream.cluster(), stream.getStream(), cut);
        if (cut.fromMicros() == Long.MIN_VALUE) {
            return verified.thenApply(ignored -> cut.positions());
        }
        return verified.thenCompose(ignored -> stream.resolveTail())
                .thenCompose(tail -> new TimeSeeker(stream, workers, cut, tail).findPositions());
    }
}
