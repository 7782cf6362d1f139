package io.tierstream.client.group;

import io.tierstream.client.GroupStart;
import io.tierstream.protocol.model.SegmentPosition;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Resolves where a member that does not follow ends: at a time, or at the present tail if that is earlier. */
final class EndResolver {
    private EndResolver() {}

    /** Returns a test of whether a position of the group is at or after the end. */
    static CompletableFuture<Predicate<SegmentPosition>> resolveEnd(
            StreamGroups stream, Executor workers, @Nullable Instant toTime) {
        if (toTime == null) {
            return stream.resolveTail().thenApply(tail -> tail::isReachedBy);
        }
        return StartResolver.resolveStart(stream, workers, new GroupStart.Time(toTime))
                .thenApply(ends -> position -> isAtOrAfter(position, ends));
    }

    /** Of two overlapping segments, the one with the greater id is the descendant. */
    private static boolean isAtOrAfter(SegmentPosition position, List<SegmentPosition> ends) {
        return ends.stream()
                .anyMatch(end -> end.getSegmentId() == position.getSegmentId()
                        ? position.offset() >= end.offset()
                        : end.getSegmentId() < position.getSegmentId()
                                && end.segment()
                                        .range()
                                        .overlaps(position.segment().range()));
    }
}
