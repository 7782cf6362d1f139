package io.tierstream.store.state;

import io.tierstream.protocol.message.GroupMessage.GroupFilter;
import io.tierstream.protocol.message.GroupMessage.GroupKey;
import io.tierstream.protocol.message.GroupMessage.GroupSnapshot;
import io.tierstream.protocol.message.GroupMessage.MemberInfo;
import io.tierstream.protocol.message.GroupMessage.PendingSkip;
import io.tierstream.protocol.message.GroupMessage.Progress;
import io.tierstream.protocol.message.GroupMessage.SegmentState;
import io.tierstream.protocol.message.GroupMessage.StartTime;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.SegmentFrontier;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The members, positions and assignments of one group since its creation or last reset. Changed only by
 * {@link GroupCatalog}.
 *
 * <p>A segment goes from waiting to unassigned when its predecessors are finished, alternates between unassigned and
 * assigned, and is forgotten when it is finished.
 */
public final class GroupState {
    private static final long GROUP_ENCODED_BYTES = 32;
    private static final long GROUP_HEAP_BYTES = 512;
    private static final long POSITION_ENCODED_BYTES = 24;

    /** A decoded segment with its position, and its entries in three trees. */
    private static final long POSITION_HEAP_BYTES = 360;

    private final GroupKey key;
    private final long startGeneration;
    private final boolean reset;
    private final Map<Long, MemberInfo> members = new LinkedHashMap<>();
    private final Map<Long, SegmentState> segments = new TreeMap<>();
    private final Set<Long> unassignedSegmentIds = new TreeSet<>();
    private SegmentFrontier frontier;
    private @Nullable GroupFilter filter;
    private final @Nullable GroupFilter startFilter;
    private @Nullable Long skipBeforeMicros;
    private long boundaryBytes;

    /** By segment id, the positions of the {@link PendingSkip} that the group has not reached. Empty if there is none. */
    private final Map<Long, SegmentPosition> requiredPositions = new TreeMap<>();

    private long pendingSkipMicros = Long.MIN_VALUE;
    private long requiredBoundaryBytes;

    GroupState(GroupSnapshot snapshot) {
        key = snapshot.group();
        startGeneration = snapshot.startGeneration();
        reset = snapshot.reset();
        filter = snapshot.filter();
        skipBeforeMicros = snapshot.skipBeforeMicros();
        startFilter = snapshot.startFilter();
        frontier = createFrontier(snapshot.segments());
        snapshot.members().forEach(member -> members.put(member.memberId(), member));
        snapshot.segments().forEach(this::putSegment);
        PendingSkip pending = snapshot.pendingSkip();
        if (pending != null) {
            skipExcludedEvents(pending.timeMicros(), pending.requiredPositions());
        }
    }

    public GroupKey getKey() {
        return key;
    }

    public long getStartGeneration() {
        return startGeneration;
    }

    public boolean isResetAfter(long generation) {
        return reset && startGeneration > generation;
    }

    /** Returns the filter of the members, or null if the next member sets it. */
    public @Nullable GroupFilter getFilter() {
        return filter;
    }

    /** Returns the filter of the cut to which the group was reset, or null if that has passed no event unread. */
    public @Nullable GroupFilter getStartFilter() {
        return startFilter;
    }

    /** Returns a time before which no unprocessed event passes the filter, or null. */
    public @Nullable Long getSkipBeforeMicros() {
        return skipBeforeMicros;
    }

    public @Nullable PendingSkip findPendingSkip() {
        return requiredPositions.isEmpty()
                ? null
                : new PendingSkip(pendingSkipMicros, List.copyOf(requiredPositions.values()));
    }

    public Collection<MemberInfo> getMembers() {
        return members.values();
    }

    /** Returns the known unfinished segments in id order. */
    public Collection<SegmentState> getSegments() {
        return segments.values();
    }

    public List<SegmentState> getAssignedSegments(long memberId) {
        return segments.values().stream()
                .filter(segment -> segment.isAssignedTo(memberId))
                .toList();
    }

    @Nullable
    public SegmentState findSegment(long segmentId) {
        return segments.get(segmentId);
    }

    public SegmentState getSegment(long segmentId) {
        return Objects.requireNonNull(segments.get(segmentId));
    }

    /** Returns the readable segments that have no member. The caller must not modify the set. */
    public Set<Long> getUnassignedSegmentIds() {
        return unassignedSegmentIds;
    }

    /** Returns the start time with the segments whose positions have not advanced to it, or null if there are none. */
    @Nullable
    public StartTime findStartTime() {
        List<SegmentState> seeking = segments.values().stream()
                .filter(segment -> segment.fromMicros() != null)
                .toList();
        return seeking.isEmpty()
                ? null
                : new StartTime(
                        Objects.requireNonNull(seeking.getFirst().fromMicros()),
                        seeking.stream()
                                .map(segment -> segment.position().getSegmentId())
                                .toList());
    }

    /** Returns the known unfinished segments that are ancestors of {@code startSegments}, which cover all keys. */
    public List<SegmentInfo> findExpiredSegments(List<SegmentInfo> startSegments) {
        var start = new SegmentFrontier(KeyRange.ALL, startSegments);
        return segments.values().stream()
                .map(state -> state.position().segment())
                .filter(start::hasFinished)
                .toList();
    }

    /** Returns the size of a group that starts at {@code positions}. */
    public static GroupSize estimateSize(GroupKey key, List<SegmentPosition> positions) {
        return computeSize(
                key,
                positions.size(),
                positions.stream()
                        .mapToLong(position -> countBoundaryBytes(position.segment()))
                        .sum());
    }

    /** Returns about the heap that saving {@code reports} adds, which is negative for a merge. */
    public long estimateHeapGrowth(List<Progress> reports) {
        long growthBytes = 0;
        Set<Long> addedIds = new TreeSet<>();
        for (Progress progress : reports) {
            for (SegmentInfo successor : progress.successors()) {
                if (!segments.containsKey(successor.segmentId()) && addedIds.add(successor.segmentId())) {
                    growthBytes += POSITION_HEAP_BYTES + countBoundaryBytes(successor);
                }
            }
            if (!progress.successors().isEmpty()) {
                growthBytes -= POSITION_HEAP_BYTES
                        + countBoundaryBytes(
                                getSegment(progress.segmentId()).position().segment());
            }
        }
        return growthBytes;
    }

    /** Returns about the heap that {@link #skipExpiredSegments} adds, which can be negative. */
    public long estimateSkipHeapGrowth(List<SegmentInfo> startSegments) {
        var start = new SegmentFrontier(KeyRange.ALL, startSegments);
        return estimateHeapGrowth(findExpiredSegments(startSegments).stream()
                .map(expired ->
                        new Progress(expired.segmentId(), 0, 0, true, List.copyOf(start.findSegments(expired.range()))))
                .toList());
    }

    public GroupSize getSize() {
        return computeSize(key, segments.size() + requiredPositions.size(), boundaryBytes + requiredBoundaryBytes);
    }

    public GroupSnapshot createSnapshot() {
        return new GroupSnapshot(
                key,
                startGeneration,
                reset,
                List.copyOf(members.values()),
                List.copyOf(segments.values()),
                filter,
                startFilter,
                skipBeforeMicros,
                findPendingSkip());
    }

    void addMember(MemberInfo member, @Nullable GroupFilter memberFilter) {
        members.put(member.memberId(), member);
        filter = memberFilter;
    }

    /** All expired segments go in one step: one that stayed could wait for a predecessor that another has skipped. */
    void skipExpiredSegments(List<SegmentInfo> startSegments) {
        var start = new SegmentFrontier(KeyRange.ALL, startSegments);
        for (SegmentInfo expired : findExpiredSegments(startSegments)) {
            segments.remove(expired.segmentId());
            for (SegmentInfo successor : start.findSegments(expired.range())) {
                segments.putIfAbsent(
                        successor.segmentId(), SegmentState.ofUnassigned(new SegmentPosition(successor, 0), null));
            }
        }
        frontier = createFrontier(segments.values());
        unassignedSegmentIds.clear();
        boundaryBytes = segments.values().stream()
                .mapToLong(state -> countBoundaryBytes(state.position().segment()))
                .sum();
        List.copyOf(segments.values()).forEach(this::putSegment);
        List.copyOf(requiredPositions.keySet()).forEach(this::removeReachedPosition);
    }

    /** Takes effect at once if {@code positions} is null, and otherwise when the group has reached them and all earlier ones. */
    void skipExcludedEvents(long timeMicros, @Nullable List<SegmentPosition> positions) {
        if (positions != null) {
            positions.stream().filter(position -> !hasReached(position)).forEach(this::addRequiredPosition);
        }
        if (positions == null || requiredPositions.isEmpty()) {
            raiseSkipBeforeMicros(timeMicros);
        } else {
            pendingSkipMicros = Math.max(pendingSkipMicros, timeMicros);
        }
    }

    private void addRequiredPosition(SegmentPosition position) {
        SegmentPosition previous = requiredPositions.get(position.getSegmentId());
        if (previous == null) {
            requiredBoundaryBytes += countBoundaryBytes(position.segment());
        }
        if (previous == null || previous.offset() < position.offset()) {
            requiredPositions.put(position.getSegmentId(), position);
        }
    }

    private void removeReachedPosition(long segmentId) {
        SegmentPosition position = requiredPositions.get(segmentId);
        if (position != null && hasReached(position)) {
            requiredPositions.remove(segmentId);
            requiredBoundaryBytes -= countBoundaryBytes(position.segment());
            if (requiredPositions.isEmpty()) {
                raiseSkipBeforeMicros(pendingSkipMicros);
            }
        }
    }

    private boolean hasReached(SegmentPosition position) {
        SegmentState state = segments.get(position.getSegmentId());
        return state == null
                ? frontier.hasFinished(position.segment())
                : state.position().offset() >= position.offset();
    }

    private void raiseSkipBeforeMicros(long timeMicros) {
        skipBeforeMicros = Math.max(Objects.requireNonNullElse(skipBeforeMicros, Long.MIN_VALUE), timeMicros);
    }

    void removeMember(long memberId) {
        members.remove(memberId);
        getAssignedSegments(memberId).forEach(segment -> putSegment(segment.withAssignment(null, 0)));
    }

    void assignSegments(long memberId, List<Long> segmentIds, long generation) {
        for (long segmentId : segmentIds) {
            unassignedSegmentIds.remove(segmentId);
            putSegment(getSegment(segmentId).withAssignment(memberId, generation));
        }
    }

    void saveProgress(Progress progress) {
        savePosition(progress);
        removeReachedPosition(progress.segmentId());
    }

    private void savePosition(Progress progress) {
        SegmentState previous = getSegment(progress.segmentId()).raiseMaxEventTime(progress.maxEventTimeMicros());
        SegmentInfo segment = previous.position().segment();
        if (progress.successors().isEmpty()) {
            var saved = new SegmentState(
                    new SegmentPosition(segment, progress.offset()),
                    previous.memberId(),
                    previous.generation(),
                    progress.offset() > previous.position().offset() ? null : previous.fromMicros(),
                    progress.reachedMicros() == null ? previous.reachedMicros() : progress.reachedMicros(),
                    previous.maxEventTimeMicros());
            putSegment(progress.released() ? saved.withAssignment(null, 0) : saved);
            return;
        }
        segments.remove(progress.segmentId());
        boundaryBytes -= countBoundaryBytes(segment);
        for (SegmentInfo successor : frontier.finishSegment(segment, progress.successors())) {
            putSegment(createSuccessorState(successor, previous));
        }
    }

    /** Keeps what {@code successor} has inherited from other predecessors. */
    private SegmentState createSuccessorState(SegmentInfo successor, SegmentState predecessor) {
        SegmentState known = segments.get(successor.segmentId());
        return SegmentState.ofUnassigned(new SegmentPosition(successor, 0), null)
                .raiseMaxEventTime(known == null ? null : known.maxEventTimeMicros())
                .raiseMaxEventTime(predecessor.maxEventTimeMicros());
    }

    private static GroupSize computeSize(GroupKey key, int positionCount, long boundaryBytes) {
        long variableBytes = key.name().length() + boundaryBytes;
        return new GroupSize(
                GROUP_ENCODED_BYTES + positionCount * POSITION_ENCODED_BYTES + variableBytes,
                GROUP_HEAP_BYTES + positionCount * POSITION_HEAP_BYTES + variableBytes);
    }

    private static int countBoundaryBytes(SegmentInfo segment) {
        Bytes end = segment.range().end();
        return segment.range().start().getLength() + (end == null ? 0 : end.getLength());
    }

    private static SegmentFrontier createFrontier(Collection<SegmentState> states) {
        return new SegmentFrontier(
                KeyRange.ALL,
                states.stream().map(state -> state.position().segment()).toList());
    }

    private void putSegment(SegmentState segment) {
        if (segments.put(segment.position().getSegmentId(), segment) == null) {
            boundaryBytes += countBoundaryBytes(segment.position().segment());
        }
        if (segment.memberId() == null && frontier.isReadable(segment.position().segment())) {
            unassignedSegmentIds.add(segment.position().getSegmentId());
        }
    }
}
