package io.tierstream.store.group;

import io.tierstream.protocol.message.GroupMessage.AttachMember;
import io.tierstream.protocol.message.GroupMessage.CreateGroup;
import io.tierstream.protocol.message.GroupMessage.DeleteGroup;
import io.tierstream.protocol.message.GroupMessage.DescribeGroup;
import io.tierstream.protocol.message.GroupMessage.GroupFilter;
import io.tierstream.protocol.message.GroupMessage.GroupKey;
import io.tierstream.protocol.message.GroupMessage.GroupRequest;
import io.tierstream.protocol.message.GroupMessage.GroupSummary;
import io.tierstream.protocol.message.GroupMessage.Groups;
import io.tierstream.protocol.message.GroupMessage.LeaveGroup;
import io.tierstream.protocol.message.GroupMessage.ListGroups;
import io.tierstream.protocol.message.GroupMessage.MemberHeartbeat;
import io.tierstream.protocol.message.GroupMessage.MemberMessage;
import io.tierstream.protocol.message.GroupMessage.PendingSkip;
import io.tierstream.protocol.message.GroupMessage.ReportProgress;
import io.tierstream.protocol.message.GroupMessage.ResetGroup;
import io.tierstream.protocol.message.GroupMessage.SegmentState;
import io.tierstream.protocol.message.GroupMessage.SkipExcludedEvents;
import io.tierstream.protocol.message.GroupMessage.SkipRemovedSegments;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.SegmentFrontier;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.SegmentPosition;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.runtime.Connection;
import io.tierstream.protocol.runtime.Timer;
import io.tierstream.protocolserver.security.SharedNames;
import io.tierstream.store.log.ContainerContext;
import io.tierstream.store.state.GroupCatalog;
import io.tierstream.store.state.GroupRecord.ExcludedEventsSkipped;
import io.tierstream.store.state.GroupRecord.GroupDeleted;
import io.tierstream.store.state.GroupRecord.GroupStarted;
import io.tierstream.store.state.GroupSize;
import io.tierstream.store.state.GroupState;
import io.tierstream.store.state.RetentionState;
import io.tierstream.store.throttle.TimeSlicedQueue;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves the reader groups of a recovered container. A group without members has no coordinator and needs no timer, and
 * nothing here runs for an append. Confined to the container's event loop.
 */
public final class GroupService {
    private final ContainerContext context;
    private final GroupLog log;
    private final GroupCatalog catalog;
    private final Map<GroupKey, GroupCoordinator> coordinators = new LinkedHashMap<>();
    private final Map<Connection, Attachment> attachments = new HashMap<>();
    private final GroupMemory memory;
    private final TimeSlicedQueue bulkTasks;
    private @Nullable Timer tickTimer;
    private long countedHeapBytes;

    private record Attachment(GroupCoordinator coordinator, long memberId) {}

    public GroupService(ContainerContext context, GroupMemory memory, TimeSlicedQueue bulkTasks) {
        this.bulkTasks = bulkTasks;
        this.memory = memory;
        this.context = context;
        this.log = new GroupLog(context);
        this.catalog = log.getCatalog();
        updateMemoryUsage();
        catalog.streamGroups()
                .filter(group -> !group.getMembers().isEmpty())
                .forEach(group -> getCoordinator(group.getKey()));
    }

    /** Returns the result of {@code request}, which the caller sends after an ownership check. */
    public Message executeRequest(GroupRequest request) {
        try {
            switch (request) {
                case ListGroups(long streamId) -> {
                    return listGroups(streamId);
                }
                case DescribeGroup(GroupKey key) -> {
                    return catalog.getGroup(key).createSnapshot();
                }
                case CreateGroup create -> createGroup(create);
                case ResetGroup reset -> resetGroup(reset);
                case DeleteGroup delete -> deleteGroup(delete);
                case LeaveGroup leave -> leaveGroup(leave);
                case SkipRemovedSegments skip -> getCoordinator(skip.group()).skipRemovedSegments(skip);
                case SkipExcludedEvents skip -> skipExcludedEvents(skip);
            }
            return new Success();
        } catch (TierstreamException exception) {
            if (exception.isRetryable()) {
                throw exception;
            }
            return Failure.of(exception); // It may depend on the state, like any other result.
        }
    }

    /** Handles a message. An invalid one throws a {@code TierstreamException}, and the caller closes the connection. */
    public void handleMessage(Connection connection, MemberMessage message) {
        Attachment attachment = attachments.get(connection);
        if (attachment == null) {
            // Any other message follows an attachment whose refusal has not been sent yet.
            if (message instanceof AttachMember request) {
                attachMember(connection, request);
            }
            return;
        }
        switch (message) {
            case AttachMember _ -> throw GroupValidation.createError("a connection can attach only one member");
            case MemberHeartbeat _ -> attachment.coordinator.recordHeartbeat(attachment.memberId, connection);
            case ReportProgress report -> attachment.coordinator.saveProgress(attachment.memberId, connection, report);
        }
    }

    /** Deletes the groups of a stream that is being deleted. */
    public void deleteGroups(long streamId) {
        for (GroupState group : List.copyOf(catalog.getGroups(streamId))) {
            removeGroup(group.getKey(), createDeletedException(streamId));
        }
    }

    /** Moves the groups that precede {@code generation} back to {@code ends} wherever they had read events that are lost. */
    public void rewindGroups(long streamId, long generation, List<SegmentPosition> ends) {
        for (GroupState group : List.copyOf(catalog.getGroups(streamId))) {
            if (group.getSegments().stream()
                    .anyMatch(segment ->
                            Generations.getGeneration(segment.position().getSegmentId()) >= generation)) {
                continue;
            }
            // The restore may have given a lost segment another range or container, so that of ends applies.
            Map<Long, SegmentPosition> positionsById = Stream.concat(
                            ends.stream(), group.getSegments().stream().map(SegmentState::position))
                    .collect(Collectors.toMap(
                            SegmentPosition::getSegmentId,
                            position -> position,
                            (end, position) ->
                                    new SegmentPosition(end.segment(), Math.min(end.offset(), position.offset())),
                            LinkedHashMap::new));
            List<SegmentInfo> segments = positionsById.values().stream()
                    .map(SegmentPosition::segment)
                    .toList();
            List<SegmentPosition> positions = new SegmentFrontier(KeyRange.ALL, segments)
                    .getSegments().stream()
                            .map(segment -> Objects.requireNonNull(positionsById.get(segment.segmentId())))
                            .toList();
            log.appendRecord(
                    group.getKey(),
                    new GroupStarted(
                            true, positions, group.findStartTime(), group.getFilter(), group.getStartFilter()));
            Long skipBeforeMicros = group.getSkipBeforeMicros();
            if (skipBeforeMicros != null) { // The rewind has passed only lost events.
                log.appendRecord(group.getKey(), new ExcludedEventsSkipped(skipBeforeMicros, null));
            }
        }
    }

    public boolean hasGroup(GroupKey group) {
        return catalog.findGroup(group) != null;
    }

    /** Forgets a closed connection. Its member expires unless it soon attaches again. */
    public void removeConnection(Connection connection) {
        Attachment attachment = attachments.remove(connection);
        if (attachment != null) {
            attachment.coordinator.detachMember(attachment.memberId, connection);
        }
    }

    /** Adds the changes of the groups' size to the total of the node. */
    public void updateMemoryUsage() {
        setCountedHeapBytes(catalog.getTotalSize().heapBytes());
    }

    public void close() {
        setCountedHeapBytes(0);
        if (tickTimer != null) {
            tickTimer.cancel();
        }
    }

    private void attachMember(Connection connection, AttachMember request) {
        try {
            if (context.state().findLiveStream(request.group().streamId()) == null) {
                throw createDeletedException(request.group().streamId());
            }
            GroupCoordinator coordinator = getCoordinator(request.group());
            coordinator.attachMember(connection, request.member(), request.join(), request.filter());
            attachments.put(
                    connection, new Attachment(coordinator, request.member().memberId()));
        } catch (TierstreamException exception) {
            log.checkSpace();
            log.sendAfterOwnershipCheck(connection, Failure.of(exception));
        }
    }

    private Groups listGroups(long streamId) {
        return new Groups(
                catalog.getGeneration(),
                catalog.getGroups(streamId).stream()
                        .map(group -> new GroupSummary(
                                group.getKey().name(), group.getMembers().size()))
                        .toList());
    }

    private void createGroup(CreateGroup request) {
        if (catalog.findGroup(request.group()) == null) {
            startGroup(
                    request.group(),
                    new GroupStarted(false, request.positions(), request.startTime(), request.filter(), null));
        }
    }

    private void resetGroup(ResetGroup request) {
        GroupState group = catalog.findGroup(request.group());
        if (group == null || !group.isResetAfter(request.knownGeneration())) {
            GroupFilter filter = group == null || group.getMembers().isEmpty() ? null : group.getFilter();
            GroupFilter startFilter = request.startFilter();
            if (startFilter != null) {
                GroupValidation.checkFilterLength(startFilter);
                if (filter != null) {
                    startFilter.checkContinuation(filter);
                }
            }
            startGroup(
                    request.group(),
                    new GroupStarted(true, request.positions(), request.startTime(), filter, startFilter));
            GroupCoordinator coordinator = coordinators.get(request.group());
            if (coordinator != null) {
                coordinator.onReset();
            }
        }
    }

    private void startGroup(GroupKey key, GroupStarted record) {
        GroupValidation.checkGroupName(key.name());
        String sharedName = SharedNames.findSharedGroupName(key.name());
        if (sharedName != null
                && catalog.findGroup(key) == null
                && catalog.findGroup(new GroupKey(key.streamId(), sharedName)) != null) {
            throw SharedNames.createRefusal("group", sharedName);
        }
        GroupValidation.checkPositions(record.positions());
        if (record.filter() != null) {
            GroupValidation.checkFilterLength(record.filter());
        }
        if (record.startTime() != null) {
            Limits.checkRange(
                    "the segment count of the start time",
                    record.startTime().segmentIds().size(),
                    1,
                    record.positions().size());
        }
        if (context.state().findLiveStream(key.streamId()) == null) {
            if (context.state().findStream(key.streamId()) != null) {
                throw createDeletedException(key.streamId());
            }
            // The stream's first segment is in this container, and its id is at most that of any position.
            long segmentId = record.positions().getFirst().getSegmentId();
            if (context.state().getRetention().isRemoved(segmentId)) {
                throw RetentionState.createRemovedException(segmentId);
            }
            throw new TierstreamException(
                    ErrorCode.SEGMENT_NOT_READY, "streamId=%d is not in this container yet".formatted(key.streamId()));
        }
        if (catalog.findGroup(key) == null) {
            Limits.checkRange(
                    "the stream's group count",
                    catalog.getGroups(key.streamId()).size() + 1L,
                    1,
                    Limits.MAX_GROUPS_PER_STREAM);
        }
        checkGrowth(key, GroupState.estimateSize(key, record.positions()).subtract(catalog.getGroupSize(key)));
        log.checkSpace();
        log.appendRecord(key, record);
        updateMemoryUsage();
    }

    private void checkHeapGrowth(GroupKey key, long growthBytes, LongUnaryOperator limitFunction) {
        if (growthBytes <= 0) {
            return;
        }
        updateMemoryUsage();
        long streamBytes = catalog.getGroups(key.streamId()).stream()
                .mapToLong(group -> group.getSize().heapBytes())
                .sum();
        long limitBytes = limitFunction.applyAsLong(memory.getUsedBytes() - streamBytes);
        if (streamBytes + growthBytes > limitBytes) {
            throw createGrowthError(
                    streamBytes + growthBytes <= limitFunction.applyAsLong(countedHeapBytes - streamBytes),
                    "group='%s' would raise the stream's groups to heapBytes=%d, over the limit of %d; delete groups, or raise the heap size"
                            .formatted(key.name(), streamBytes + growthBytes, limitBytes));
        }
    }

    private void checkGrowth(GroupKey key, GroupSize growth) {
        checkHeapGrowth(key, growth.heapBytes(), memory::computeStreamLimitBytes);
        Failure refusal = context.budget()
                .findGrowthRefusal(
                        context.state().getGroupAndTableBytes(), growth.checkpointBytes(), ErrorCode.INVALID_ARGUMENT);
        if (refusal != null) {
            throw new TierstreamException(refusal.code(), "group='%s' %s".formatted(key.name(), refusal.message()));
        }
    }

    /** A refusal is {@code retryable} if the growth fits without a tiering backlog and the containers that a failover may have added. */
    private static TierstreamException createGrowthError(boolean retryable, String message) {
        return new TierstreamException(retryable ? ErrorCode.THROTTLED : ErrorCode.INVALID_ARGUMENT, message);
    }

    private void setCountedHeapBytes(long heapBytes) {
        if (heapBytes != countedHeapBytes) {
            memory.addBytes(heapBytes - countedHeapBytes);
            countedHeapBytes = heapBytes;
        }
    }

    private void deleteGroup(DeleteGroup request) {
        GroupState group = catalog.findGroup(request.group());
        if (group != null && group.getStartGeneration() <= request.knownGeneration()) {
            removeGroup(request.group(), request.group().createNotFoundException());
        }
    }

    private void removeGroup(GroupKey key, TierstreamException cause) {
        log.appendRecord(key, new GroupDeleted());
        GroupCoordinator coordinator = coordinators.remove(key);
        if (coordinator != null) {
            coordinator.onDeleted(cause);
        }
    }

    private static TierstreamException createDeletedException(long streamId) {
        return new TierstreamException(
                ErrorCode.STREAM_NOT_FOUND, "the stream with streamId=%d has been deleted".formatted(streamId));
    }

    private void skipExcludedEvents(SkipExcludedEvents request) {
        GroupState group = catalog.getGroup(request.group());
        PendingSkip pending = group.findPendingSkip();
        List<SegmentPosition> positions = request.requiredPositions();
        if (pending != null
                && positions != null
                && Stream.concat(pending.requiredPositions().stream(), positions.stream())
                                .mapToLong(SegmentPosition::getSegmentId)
                                .distinct()
                                .count()
                        > PendingSkip.MAX_POSITION_COUNT) {
            return;
        }
        if (group.getStartGeneration() == request.startGeneration()
                && request.timeMicros() > Objects.requireNonNullElse(group.getSkipBeforeMicros(), Long.MIN_VALUE)) {
            log.appendRecord(request.group(), new ExcludedEventsSkipped(request.timeMicros(), positions));
        }
    }

    private void leaveGroup(LeaveGroup request) {
        GroupCoordinator coordinator = coordinators.get(request.group());
        if (coordinator != null) {
            log.checkSpace();
            coordinator.removeMember(request.memberId());
        }
    }

    private GroupCoordinator getCoordinator(GroupKey key) {
        GroupCoordinator coordinator = coordinators.computeIfAbsent(
                key,
                _ -> new GroupCoordinator(
                        log, key, growthBytes -> checkHeapGrowth(key, growthBytes, memory::computeProgressLimitBytes)));
        scheduleTick();
        return coordinator;
    }

    /** The ticks wait in the same queue as the members' heartbeats, so a long queue expires no session. */
    private void startTick() {
        for (GroupKey key : List.copyOf(coordinators.keySet())) {
            bulkTasks.runInTurn(() -> runTick(key));
        }
        bulkTasks.runInTurn(() -> {
            tickTimer = null;
            scheduleTick();
        });
    }

    private void runTick(GroupKey key) {
        GroupCoordinator coordinator = coordinators.get(key);
        if (coordinator != null) {
            coordinator.handleTick();
            if (!coordinator.hasMembers()) {
                coordinators.remove(key);
            }
        }
    }

    private void scheduleTick() {
        if (tickTimer == null && !coordinators.isEmpty()) {
            tickTimer = context.loop()
                    .schedule(TimeUnit.MILLISECONDS.toNanos(GroupCoordinator.TICK_MILLIS), this::startTick);
        }
    }
}
