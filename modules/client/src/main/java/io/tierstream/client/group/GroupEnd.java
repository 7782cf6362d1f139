package io.tierstream.client.group;

import io.tierstream.client.reader.StreamCut;
import io.tierstream.protocol.message.GroupMessage.GroupSnapshot;
import io.tierstream.protocol.message.GroupMessage.SegmentState;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentFrontier;
import io.tierstream.protocol.model.SegmentPosition;
import java.util.concurrent.TimeUnit;

/**
 * Where a member that does not follow ends: at the tail as of its join, or at a time if that is earlier. The member that reads
 * a segment reports when it has reached the time, so no other needs the offsets of that time.
 *
 * @param toMicros {@link Long#MAX_VALUE} without an end time
 */
record GroupEnd(StreamCut tail, long toMicros) {
    /** Limits the segment states that all members together request from their coordinator to 20,000 a second. */
    private static final long CHECK_NANOS_PER_SEGMENT = TimeUnit.MICROSECONDS.toNanos(50);

    private static final long MAX_CHECK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Returns how long a member waits before it requests the next snapshot. The coordinator's thread also serves appends. */
    static long computeCheckDelayNanos(GroupSnapshot group) {
        return Math.min(
                CHECK_NANOS_PER_SEGMENT
                        * group.members().size()
                        * group.segments().size(),
                MAX_CHECK_DELAY_NANOS);
    }

    /** A segment that waits for a predecessor at the end is beyond the end. */
    boolean isReachedBy(GroupSnapshot group) {
        if (group.segments().stream().anyMatch(state -> state.memberId() != null && !isReachedBy(state))) {
            return false; // An assigned segment is readable, which saves building the frontier.
        }
        var frontier = new SegmentFrontier(
                KeyRange.ALL,
                group.segments().stream()
                        .map(state -> state.position().segment())
                        .toList());
        return group.segments().stream()
                .filter(state -> frontier.isReadable(state.position().segment()))
                .allMatch(this::isReachedBy);
    }

    /** Returns whether a member's own segment is before the end, so that it needs no snapshot. */
    boolean isAheadOf(AssignedSegment segment) {
        return segment.isReading()
                && !segment.isEnding()
                && !tail.isReachedBy(new SegmentPosition(segment.info, segment.polledOffset));
    }

    private boolean isReachedBy(SegmentState state) {
        Long reachedMicros = state.reachedMicros();
        return (reachedMicros != null && reachedMicros >= toMicros) || tail.isReachedBy(state.position());
    }
}
