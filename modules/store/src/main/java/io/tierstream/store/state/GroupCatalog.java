package io.tierstream.store.state;

import io.tierstream.protocol.message.GroupMessage.GroupFilter;
import io.tierstream.protocol.message.GroupMessage.GroupKey;
import io.tierstream.protocol.message.GroupMessage.GroupSnapshot;
import io.tierstream.protocol.message.GroupMessage.MemberInfo;
import io.tierstream.protocol.message.GroupMessage.Progress;
import io.tierstream.protocol.message.GroupMessage.SegmentState;
import io.tierstream.protocol.message.GroupMessage.StartTime;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.store.state.GroupRecord.ExpiredSegmentsSkipped;
import io.tierstream.store.state.GroupRecord.GroupDeleted;
import io.tierstream.store.state.GroupRecord.GroupStarted;
import io.tierstream.store.state.GroupRecord.MemberJoined;
import io.tierstream.store.state.GroupRecord.MemberRemoved;
import io.tierstream.store.state.GroupRecord.ProgressSaved;
import io.tierstream.store.state.GroupRecord.SegmentsAssigned;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The reader groups of a container, as a part of its state. It changes only by applying records. */
public final class GroupCatalog {
    private final Map<Long, Map<String, GroupState>> groupsByStream = new TreeMap<>();
    /** Shared by all groups, so that a generation is not repeated after a group is deleted and created again. */
    private long generation;

    private GroupSize totalSize = GroupSize.ZERO;

    /** The catalog's part of a checkpoint. */
    public record Snapshot(long generation, List<GroupSnapshot> groups) {}

    public void applyRecord(GroupKey key, GroupRecord record) {
        GroupSize previousSize = getGroupSize(key);
        switch (record) {
            case GroupStarted(
                    boolean reset,
                    List<SegmentPosition> positions,
                    StartTime startTime,
                    GroupFilter filter,
                    GroupFilter startFilter) -> {
                GroupState previous = findGroup(key);
                addGroup(new GroupSnapshot(
                        key,
                        ++generation,
                        reset,
                        previous == null ? List.of() : List.copyOf(previous.getMembers()),
                        createSegments(positions, startTime),
                        filter,
                        startFilter,
                        null,
                        null));
            }
            case GroupDeleted _ ->
                groupsByStream.computeIfPresent(key.streamId(), (_, groups) -> {
                    groups.remove(key.name());
                    return groups.isEmpty() ? null : groups;
                });
            case MemberJoined(MemberInfo member, GroupFilter filter) ->
                getGroup(key).addMember(member, filter);
            case ExpiredSegmentsSkipped(List<SegmentInfo> startSegments) ->
                getGroup(key).skipExpiredSegments(startSegments);
            case GroupRecord.ExcludedEventsSkipped(long timeMicros, List<SegmentPosition> requiredPositions) ->
                getGroup(key).skipExcludedEvents(timeMicros, requiredPositions);
            case MemberRemoved(long memberId) -> getGroup(key).removeMember(memberId);
            case SegmentsAssigned(long memberId, List<Long> segmentIds) ->
                getGroup(key).assignSegments(memberId, segmentIds, ++generation);
            case ProgressSaved(List<Progress> segments) -> segments.forEach(getGroup(key)::saveProgress);
        }
        totalSize = totalSize.add(getGroupSize(key)).subtract(previousSize);
    }

    public Snapshot createSnapshot() {
        return new Snapshot(
                generation, streamGroups().map(GroupState::createSnapshot).toList());
    }

    /** Restores a checkpoint into an empty catalog. */
    public void restoreSnapshot(Snapshot snapshot) {
        generation = snapshot.generation();
        snapshot.groups().forEach(this::addGroup);
        totalSize = streamGroups().map(GroupState::getSize).reduce(GroupSize.ZERO, GroupSize::add);
    }

    public GroupSize getTotalSize() {
        return totalSize;
    }

    /** Returns zero for a group that does not exist. */
    public GroupSize getGroupSize(GroupKey key) {
        GroupState group = findGroup(key);
        return group == null ? GroupSize.ZERO : group.getSize();
    }

    public boolean hasGroups(long streamId) {
        return groupsByStream.containsKey(streamId);
    }

    public Stream<GroupKey> streamKeys() {
        return streamGroups().map(GroupState::getKey);
    }

    public long getGeneration() {
        return generation;
    }

    public Stream<GroupState> streamGroups() {
        return groupsByStream.values().stream().flatMap(groups -> groups.values().stream());
    }

    /** Returns the groups of a stream in name order. */
    public Collection<GroupState> getGroups(long streamId) {
        return groupsByStream.getOrDefault(streamId, Map.of()).values();
    }

    @Nullable
    public GroupState findGroup(GroupKey key) {
        return groupsByStream.getOrDefault(key.streamId(), Map.of()).get(key.name());
    }

    /** Returns a group, or throws {@code GROUP_NOT_FOUND}. */
    public GroupState getGroup(GroupKey key) {
        GroupState group = findGroup(key);
        if (group == null) {
            throw key.createNotFoundException();
        }
        return group;
    }

    private static List<SegmentState> createSegments(List<SegmentPosition> positions, @Nullable StartTime startTime) {
        Map<Long, Long> timesBySegmentId = new HashMap<>();
        if (startTime != null) {
            startTime.segmentIds().forEach(segmentId -> timesBySegmentId.put(segmentId, startTime.timeMicros()));
        }
        return positions.stream()
                .map(position -> SegmentState.ofUnassigned(position, timesBySegmentId.get(position.getSegmentId())))
                .toList();
    }

    private void addGroup(GroupSnapshot snapshot) {
        groupsByStream
                .computeIfAbsent(snapshot.group().streamId(), _ -> new TreeMap<>())
                .put(snapshot.group().name(), new GroupState(snapshot));
    }
}
