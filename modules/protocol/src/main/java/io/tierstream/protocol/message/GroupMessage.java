package io.tierstream.protocol.message;

import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.model.AncestorEnds;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.EventTimeRanges;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.schema.Since;
import io.tierstream.protocol.schema.TypeId;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reader group protocol. The groups of a stream are coordinated by the container of its first segment, the first one
 * of its initial layout. Everything that the container sends is committed.
 *
 * <p>A <i>generation</i> is a number that the container increases for every assignment, creation and reset.
 */
public sealed interface GroupMessage extends Message {
    /** Sent in a {@link Request}. It may be delayed or repeated, and is answered after a journal commit. */
    sealed interface GroupRequest extends GroupMessage {}

    /** Sent outside a request, on a connection that belongs to one member. A {@link Failure} ends the attachment. */
    sealed interface MemberMessage extends GroupMessage {}

    /** The identity of a group. */
    record GroupKey(long streamId, String name) {
        public TierstreamException createNotFoundException() {
            return new TierstreamException(ErrorCode.GROUP_NOT_FOUND, "group='%s' does not exist".formatted(name));
        }
    }

    /**
     * The identity of a member.
     *
     * @param memberId random; a member whose session has expired continues with a new one
     * @param name a label for operators, which need not be unique. A join hastens the expiry of silent members of the same name.
     */
    record MemberInfo(long memberId, String name, long sessionTimeoutMillis) {}

    /**
     * The events that a group's members select. The others count as processed, so all members must have the same filter.
     *
     * @param eventTimes null if the members do not select by event time
     * @param eventFromAgeMillis if not null, the lower bound of {@code eventTimes} is this long before the start of the group's
     *     first member. A later member with the same value adopts that bound.
     */
    record GroupFilter(
            Bytes keyPrefix,
            boolean exactKey,
            EventTimeRanges.@Nullable Range eventTimes,
            @Nullable Long eventFromAgeMillis) {
        public static final GroupFilter ALL = new GroupFilter(Bytes.EMPTY, false, null, null);

        /** Throws {@code INVALID_ARGUMENT} if {@code next} selects an event that a position with this filter may have passed. */
        public void checkContinuation(GroupFilter next) {
            if (!enclosesKeys(next) || !enclosesEventTimes(next)) {
                throw new TierstreamException(
                        ErrorCode.INVALID_ARGUMENT,
                        ("the cut has passed the events outside %s, so selecting %s would skip events;"
                                        + " use the same or a narrower filter, or start at a time")
                                .formatted(formatSelection(), next.formatSelection()));
            }
        }

        private boolean enclosesKeys(GroupFilter other) {
            return exactKey
                    ? other.exactKey && keyPrefix.equals(other.keyPrefix)
                    : KeyRange.ofPrefix(keyPrefix).encloses(KeyRange.ofPrefix(other.keyPrefix));
        }

        private boolean enclosesEventTimes(GroupFilter other) {
            return eventTimes == null
                    || (other.eventTimes != null
                            && eventTimes.minMicros() <= other.eventTimes.minMicros()
                            && eventTimes.maxMicros() >= other.eventTimes.maxMicros());
        }

        public String formatSelection() {
            String keys = exactKey || !keyPrefix.equals(Bytes.EMPTY)
                    ? "%s='%s'".formatted(exactKey ? "key" : "keyPrefix", keyPrefix)
                    : "all keys";
            if (eventTimes == null) {
                return keys;
            }
            boolean hasStart = eventTimes.minMicros() > EventRecord.NO_EVENT_TIME + 1;
            return keys + " with event times" + (hasStart ? " from " + convertTime(eventTimes.minMicros()) : "")
                    + (eventFromAgeMillis == null ? "" : " (a duration of %d ms)".formatted(eventFromAgeMillis))
                    + (eventTimes.maxMicros() < Long.MAX_VALUE
                            ? " before " + convertTime(eventTimes.maxMicros() + 1)
                            : "");
        }

        private static Instant convertTime(long timeMicros) {
            return Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS);
        }
    }

    /**
     * Creates a group unless it exists. The result is {@code Success}.
     *
     * @param filter the only one for which {@code positions} are valid, or null if the first member sets it
     */
    @TypeId(160)
    record CreateGroup(
            GroupKey group,
            List<SegmentPosition> positions,
            @Nullable StartTime startTime,
            @Nullable GroupFilter filter)
            implements GroupRequest {
        public CreateGroup(GroupKey group, List<SegmentPosition> positions, @Nullable StartTime startTime) {
            this(group, positions, startTime, null);
        }

        public CreateGroup(GroupKey group, List<SegmentPosition> positions) {
            this(group, positions, null);
        }

        public CreateGroup withFilter(GroupFilter newFilter) {
            return new CreateGroup(group, positions, startTime, newFilter);
        }
    }

    /**
     * The segments in which a group starts at the first event from {@code timeMicros} on, instead of at its position. Each has
     * such an event, and the member that reads the segment finds its offset.
     */
    record StartTime(long timeMicros, List<Long> segmentIds) {}

    /**
     * Replaces the positions and ends all assignments, or creates the group. The result is {@code Success}.
     *
     * @param knownGeneration from {@link Groups}. A repeat has no effect, since it follows a reset in a later generation.
     * @param startFilter as in {@link GroupSnapshot}
     */
    @TypeId(161)
    record ResetGroup(
            GroupKey group,
            long knownGeneration,
            List<SegmentPosition> positions,
            @Nullable StartTime startTime,
            @Nullable GroupFilter startFilter)
            implements GroupRequest {}

    /** Deletes a group unless it was created or reset after {@code knownGeneration}. The result is {@code Success}. */
    @TypeId(162)
    record DeleteGroup(GroupKey group, long knownGeneration) implements GroupRequest {}

    /** Removes a member, whose segments continue at their saved positions. The result is {@code Success}. */
    @TypeId(163)
    record LeaveGroup(GroupKey group, long memberId) implements GroupRequest {}

    /**
     * Tells the coordinator that no unprocessed event before {@code timeMicros} passes the group's filter. It has no effect if
     * the group's {@code startGeneration} has changed. The result is {@code Success}.
     *
     * @param requiredPositions if not null, that holds only once the group has reached these and those of its {@link PendingSkip}
     */
    @TypeId(905)
    record SkipExcludedEvents(
            GroupKey group,
            long startGeneration,
            long timeMicros,
            @Since(5) @Nullable List<SegmentPosition> requiredPositions)
            implements GroupRequest {}

    /**
     * A {@link SkipExcludedEvents} that waits for commits, since a member may hold selected events when they expire.
     *
     * @param requiredPositions for each segment that has unprocessed, selected events before {@code timeMicros}, their end
     */
    record PendingSkip(long timeMicros, List<SegmentPosition> requiredPositions) {
        public static final int MAX_POSITION_COUNT = 10_000;
    }

    /**
     * Moves a group past the segments that a truncation before format 4 has removed, which precede {@code rootSegments}. It has
     * no effect if a position in {@code selectedRange} has not reached {@code ends}, or if that range is not all keys and the
     * group has other keys than {@code filter}. The result is {@code Success}.
     *
     * @param selectedRange holds the routing bytes of every key of {@code filter}
     */
    @TypeId(723)
    record SkipRemovedSegments(
            GroupKey group,
            GroupFilter filter,
            List<SegmentInfo> rootSegments,
            KeyRange selectedRange,
            AncestorEnds ends)
            implements GroupRequest {}

    /** The result is {@link Groups}. */
    @TypeId(164)
    record ListGroups(long streamId) implements GroupRequest {}

    /** The groups of a stream in name order, as of {@code generation}. */
    @TypeId(165)
    record Groups(long generation, List<GroupSummary> groups) implements GroupMessage {}

    record GroupSummary(String name, int memberCount) {}

    /** The result is {@link GroupSnapshot}. */
    @TypeId(166)
    record DescribeGroup(GroupKey group) implements GroupRequest {}

    /**
     * The saved state of a group.
     *
     * @param startGeneration the generation of its creation or last reset
     * @param reset whether {@code startGeneration} is that of a reset
     * @param segments the known unfinished segments in id order, including those that wait for a predecessor
     * @param filter null until a member joins, also after a reset without members
     */
    @TypeId(167)
    record GroupSnapshot(
            GroupKey group,
            long startGeneration,
            boolean reset,
            List<MemberInfo> members,
            List<SegmentState> segments,
            @Since(3) @Nullable GroupFilter filter,
            // That of the cut to which the group was reset, which bounds the filter of the first member.
            @Since(4) @Nullable GroupFilter startFilter,
            // The greatest time of a SkipExcludedEvents since startGeneration.
            @Since(4) @Nullable Long skipBeforeMicros,
            @Since(value = 5, ignorable = true) @Nullable PendingSkip pendingSkip)
            implements GroupMessage {
        /** Returns a filter that selects every event that any present or later member selects, or null if there is none. */
        public @Nullable GroupFilter findWidestFilter() {
            return filter != null ? filter : startFilter;
        }

        /** Returns a time before which the group needs no event, or {@link Long#MIN_VALUE}. */
        public long findFromMicros() {
            return Stream.concat(segments.stream().map(SegmentState::fromMicros), Stream.ofNullable(skipBeforeMicros))
                    .filter(Objects::nonNull)
                    .mapToLong(Long::longValue)
                    .max()
                    .orElse(Long.MIN_VALUE);
        }
    }

    /**
     * A saved position, and the member to which the segment was assigned in {@code generation}, if there is one.
     *
     * @param fromMicros the group's {@link StartTime}, until the position has advanced to it
     * @param reachedMicros the latest of {@link Progress#reachedMicros}
     * @param maxEventTimeMicros the greatest {@link Progress#maxEventTimeMicros} of the segment and its finished ancestors
     */
    record SegmentState(
            SegmentPosition position,
            @Nullable Long memberId,
            long generation,
            @Since(2) @Nullable Long fromMicros,
            @Since(2) @Nullable Long reachedMicros,
            @Since(3) @Nullable Long maxEventTimeMicros) {
        public static SegmentState ofUnassigned(SegmentPosition position, @Nullable Long fromMicros) {
            return new SegmentState(position, null, 0, fromMicros, null, null);
        }

        public SegmentState withAssignment(@Nullable Long newMemberId, long newGeneration) {
            return new SegmentState(
                    position, newMemberId, newGeneration, fromMicros, reachedMicros, maxEventTimeMicros);
        }

        /** Returns this state with a {@code maxEventTimeMicros} of at least {@code timeMicros}, unless that is null. */
        public SegmentState raiseMaxEventTime(@Nullable Long timeMicros) {
            return timeMicros == null || (maxEventTimeMicros != null && maxEventTimeMicros >= timeMicros)
                    ? this
                    : new SegmentState(position, memberId, generation, fromMicros, reachedMicros, timeMicros);
        }

        public boolean isAssignedTo(long otherMemberId) {
            return memberId != null && memberId == otherMemberId;
        }
    }

    /**
     * Binds the connection to a member, replacing its earlier connection. The answer is a complete {@link Assignment}.
     *
     * @param join whether to add the member if it is unknown; otherwise that is a {@code MEMBER_EXPIRED} failure
     * @param filter a join is refused if the group has another one
     */
    @TypeId(170)
    record AttachMember(GroupKey group, MemberInfo member, boolean join, GroupFilter filter) implements MemberMessage {}

    /**
     * Saves the changed positions of the attached member, and extends its session. Progress in an assignment that has ended
     * is ignored. Each report is answered with a {@link ProgressResult}.
     *
     * @param backlogged whether events arrive faster than the member processes them
     */
    @TypeId(171)
    record ReportProgress(List<Progress> segments, boolean backlogged) implements MemberMessage {}

    /**
     * The offset below which the application has processed a segment that was assigned in {@code generation}.
     *
     * @param released whether the member gives up the segment
     * @param successors empty unless the segment is released because it is sealed at {@code offset}
     * @param reachedMicros the member's end time, once no selected event before it remains in the segment or its descendants
     * @param maxEventTimeMicros the greatest event time that the assignment has delivered before {@code offset}; null if there
     *     is none, or the group does not select by event time
     */
    record Progress(
            long segmentId,
            long generation,
            long offset,
            boolean released,
            List<SegmentInfo> successors,
            @Since(2) @Nullable Long reachedMicros,
            @Since(3) @Nullable Long maxEventTimeMicros) {
        public Progress(long segmentId, long generation, long offset, boolean released, List<SegmentInfo> successors) {
            this(segmentId, generation, offset, released, successors, null, null);
        }
    }

    /** Extends the session of a member that is waiting for an answer. It has no answer. */
    @TypeId(172)
    record MemberHeartbeat() implements MemberMessage {}

    /** Answers a report. While the journal is too full, nothing is saved, and the member reports the positions again. */
    @TypeId(173)
    record ProgressResult(boolean saved) implements GroupMessage {}

    /**
     * Changes what a member reads.
     *
     * @param complete whether {@code grants} are all the member's segments, instead of only additional ones
     * @param revokedSegmentIds segments that the member releases as soon as the application has processed what it polled
     */
    @TypeId(174)
    record Assignment(boolean complete, List<Grant> grants, List<Long> revokedSegmentIds) implements GroupMessage {}

    /**
     * The member skips the segment's events before {@code fromMicros}; see {@link StartTime}.
     *
     * @param maxEventTimeMicros see {@link SegmentState}. The events up to this time are late, and are not paced.
     * @param skipBeforeMicros see {@link SkipExcludedEvents}. Unlike with {@code fromMicros}, the segment may have no later event.
     */
    record Grant(
            SegmentPosition position,
            long generation,
            @Nullable Long fromMicros,
            @Nullable Long maxEventTimeMicros,
            @Nullable Long skipBeforeMicros) {
        public Grant(SegmentPosition position, long generation, @Nullable Long fromMicros) {
            this(position, generation, fromMicros, null, null);
        }
    }
}
