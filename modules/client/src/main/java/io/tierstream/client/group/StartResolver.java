package io.tierstream.client.group;

import io.tierstream.client.GroupStart;
import io.tierstream.client.cluster.TimeBounds;
import io.tierstream.client.reader.CutVerifier;
import io.tierstream.client.reader.StreamCut;
import io.tierstream.protocol.model.SegmentPosition;
import java.time.Instant;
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
        if (start == GroupStart.Boundary.START) {
            return CompletableFuture.completedFuture(stream.initialLayout().segments().stream()
                    .map(segment -> new SegmentPosition(segment, 0))
                    .toList());
        }
        return StreamCut.resolveTail(stream.cluster(), stream.getStream().name())
                .thenCompose(tail -> start instanceof GroupStart.Time time
                        ? new TimeSeeker(stream, workers, createTimeCut(stream, time.time()), tail).findPositions()
                        : CompletableFuture.completedFuture(tail.getPositions()));
    }

    /** The coordinator checks the structure of the positions, but does not know the segments of other containers. */
    private static CompletableFuture<List<SegmentPosition>> resolveCut(
            StreamGroups stream, Executor workers, GroupStart.Cut cut) {
        CompletableFuture<Void> verified = CutVerifier.verifyCut(stream.cluster(), stream.getStream(), cut);
        if (cut.fromMicros() == Long.MIN_VALUE) {
            return verified.thenApply(ignored -> cut.positions());
        }
        return verified.thenCompose(ignored -> StreamCut.resolveTail(
                        stream.cluster(), stream.getStream().name()))
                .thenCompose(tail -> new TimeSeeker(stream, workers, cut, tail).findPositions());
    }

    private static GroupStart.Cut createTimeCut(StreamGroups stream, Instant time) {
        return GroupStart.Cut.ofLayout(
                stream.initialLayout(), TimeBounds.of(time, null).fromMicros());
    }
}
