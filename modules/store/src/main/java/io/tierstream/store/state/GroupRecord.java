package io.tierstream.store.state;

import io.tierstream.protocol.message.GroupMessage.GroupFilter;
import io.tierstream.protocol.message.GroupMessage.MemberInfo;
import io.tierstream.protocol.message.GroupMessage.Progress;
import io.tierstream.protocol.message.GroupMessage.SkipExcludedEvents;
import io.tierstream.protocol.message.GroupMessage.StartTime;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.schema.Since;
import io.tierstream.protocol.schema.TypeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change to one reader group. Live operation and recovery apply the same records. */
public sealed interface GroupRecord {
    /** Creates the group or replaces its positions, in a new generation. Members stay, and assignments end. */
    @TypeId(1)
    record GroupStarted(
            boolean reset,
            List<SegmentPosition> positions,
            @Since(2) @Nullable StartTime startTime,
            @Since(3) @Nullable GroupFilter filter,
            @Since(4) @Nullable GroupFilter startFilter)
            implements GroupRecord {}

    @TypeId(2)
    record GroupDeleted() implements GroupRecord {}

    /** Adds a member, and sets the group's filter. */
    @TypeId(3)
    record MemberJoined(
            MemberInfo member, @Since(3) @Nullable GroupFilter filter) implements GroupRecord {}

    /** Removes a member and ends its assignments. */
    @TypeId(4)
    record MemberRemoved(long memberId) implements GroupRecord {}

    /** Assigns readable, unassigned segments in a new generation. */
    @TypeId(5)
    record SegmentsAssigned(long memberId, List<Long> segmentIds) implements GroupRecord {}

    /** Applies progress in current assignments. */
    @TypeId(6)
    record ProgressSaved(List<Progress> segments) implements GroupRecord {}

    /** Replaces the segments that precede {@code startSegments} by those of them that they overlap. */
    @TypeId(7)
    record ExpiredSegmentsSkipped(List<SegmentInfo> startSegments) implements GroupRecord {}

    /** Records that no unprocessed event before {@code timeMicros} passes the group's filter; see {@link SkipExcludedEvents}. */
    @TypeId(906)
    record ExcludedEventsSkipped(
            long timeMicros, @Since(5) @Nullable List<SegmentPosition> requiredPositions) implements GroupRecord {}
}
