package io.tierstream.kafka.group;

import static io.tierstream.kafka.group.GroupIdCheck.refuseQualifiedName;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.client.cluster.Futures;
import io.tierstream.client.kafka.GroupSnapshot;
import io.tierstream.client.kafka.GroupSnapshot.MemberSettings;
import io.tierstream.client.kafka.GroupSnapshot.MemberSnapshot;
import io.tierstream.client.kafka.GroupSnapshot.Protocol;
import io.tierstream.kafka.context.AuthorizedOperations;
import io.tierstream.kafka.context.ClientKind;
import io.tierstream.kafka.context.HeapReservation;
import io.tierstream.kafka.context.KafkaErrors;
import io.tierstream.kafka.context.KafkaLoop;
import io.tierstream.kafka.context.TokenContext;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.rpc.ChangeGuard;
import io.tierstream.protocolserver.security.EdgeSession;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResultCollection;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData.MemberResponse;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;

/** Runs the group requests of all connections on one event loop, and translates them for the coordinators. */
public final class GroupRequests {
    private static final short FIRST_LEAVE_VERSION_WITH_MEMBERS = 3;

    private final KafkaLoop loop;
    private final Map<String, GroupCoordinator> coordinatorsByPrincipal = new HashMap<>();

    public GroupRequests(KafkaLoop loop) {
        this.loop = loop;
    }

    /** May be called from any thread. */
    public CompletableFuture<ApiMessage> submitRequest(
            EdgeSession session,
            RequestHeader header,
            String clientHost,
            AbstractRequest request,
            ClientKind clientKind,
            ChangeGuard guard) {
        // A loaded group is served from memory, so no container would check this.
        if (!session.getTokenInfo().allowsAnyStream(Right.READ)) {
            return completedFuture(
                    request.data() instanceof ListGroupsRequestData
                            ? new ListGroupsResponseData()
                            : createErrorResponse(request, Errors.GROUP_AUTHORIZATION_FAILED.exception()));
        }
        return completedFuture(session)
                .thenComposeAsync(
                        _ -> {
                            TokenContext context = loop.getTokenContext(session);
                            GroupCoordinator coordinator = coordinatorsByPrincipal.computeIfAbsent(
                                    session.getTokenInfo().principal(), _ -> new GroupCoordinator(context));
                            coordinator.setTokenContext(context);
                            return executeRequest(context, coordinator, header, clientHost, request, clientKind, guard)
                                    .<ApiMessage>thenApply(response -> response);
                        },
                        loop.getEventLoop())
                .exceptionally(error -> createErrorResponse(
                        request, KafkaErrors.convertGroupError(error).exception()));
    }

    /** Returns the members of this node's groups that subscribe to one of {@code topics}. Confined to the loop. */
    public int countMembers(Set<String> topics) {
        return coordinatorsByPrincipal.values().stream()
                .mapToInt(coordinator -> coordinator.countMembers(topics))
                .sum();
    }

    /** kafka-python decodes the operations that it has requested before it checks the error, and fails on "omitted". */
    private static ApiMessage createErrorResponse(AbstractRequest request, Throwable error) {
        ApiMessage response = request.getErrorResponse(error).data();
        if (request.data() instanceof DescribeGroupsRequestData describe
                && describe.includeAuthorizedOperations()
                && response instanceof DescribeGroupsResponseData described) {
            described.groups().forEach(group -> group.setAuthorizedOperations(0));
        }
        return response;
    }

    private static CompletableFuture<? extends ApiMessage> executeRequest(
            TokenContext context,
            GroupCoordinator coordinator,
            RequestHeader header,
            String clientHost,
            AbstractRequest request,
            ClientKind clientKind,
            ChangeGuard guard) {
        return switch (request.data()) {
            case JoinGroupRequestData data ->
                coordinator.useGroup(data.groupId(), group -> {
                    guard.checkLookup(); // A late join of a static member would fence its successor.
                    return group.joinMember(
                            data,
                            getSettings(data, header, clientHost),
                            JoinProtocol.of(header.apiVersion(), clientKind));
                });
            case SyncGroupRequestData data -> coordinator.useGroup(data.groupId(), group -> group.syncMember(data));
            case HeartbeatRequestData data ->
                coordinator.useGroup(
                        data.groupId(),
                        group -> completedFuture(new HeartbeatResponseData()
                                .setErrorCode(
                                        group.membership.recordHeartbeat(data).code())));
            case LeaveGroupRequestData data ->
                coordinator.useGroup(
                        data.groupId(),
                        group -> completedFuture(leaveGroup(group.membership, data, header.apiVersion())));
            case OffsetCommitRequestData data ->
                (data.generationIdOrMemberEpoch() < 0
                                ? refuseQualifiedName(context, data.groupId())
                                : completedFuture(data))
                        .thenCompose(_ -> new CommittedOffsets(context, coordinator).commitOffsets(data, guard));
            case OffsetDeleteRequestData data ->
                refuseQualifiedName(context, data.groupId())
                        .thenCompose(_ -> new CommittedOffsets(context, coordinator).deleteOffsets(data, guard));
            case OffsetFetchRequestData data ->
                refuseQualifiedName(context, data.groupId())
                        .thenCompose(_ -> new CommittedOffsets(context, coordinator).fetchOffsets(data, clientKind));
            case ListGroupsRequestData data ->
                coordinator
                        .listGroups()
                        .thenApply(groups -> new ListGroupsResponseData()
                                .setGroups(groups.stream()
                                        .filter(group -> matchesFilter(group.groupState(), data.statesFilter())
                                                && matchesFilter(group.groupType(), data.typesFilter()))
                                        .toList()));
            case DescribeGroupsRequestData data ->
                HeapReservation.buildResponse(
                                context.getLoop(),
                                reservation -> Futures.collectResults(data.groups().stream()
                                        .distinct()
                                        .map(groupId -> describeGroup(context, coordinator, groupId, reservation))
                                        .toList()))
                        .thenApply(groups -> {
                            if (data.includeAuthorizedOperations()) {
                                groups.forEach(
                                        group -> group.setAuthorizedOperations(AuthorizedOperations.GROUP_OPERATIONS));
                            }
                            return new DescribeGroupsResponseData().setGroups(groups);
                        });
            case DeleteGroupsRequestData data ->
                Futures.collectResults(data.groupsNames().stream()
                                .distinct()
                                .map(groupId -> deleteGroup(context, coordinator, groupId, guard))
                                .toList())
                        .thenApply(results ->
                                new DeleteGroupsResponseData().setResults(new DeletableGroupResultCollection(results)));
            default ->
                throw new IllegalStateException("api=%s is advertised, but has no handler".formatted(header.apiKey()));
        };
    }

    private static MemberSettings getSettings(JoinGroupRequestData request, RequestHeader header, String clientHost) {
        return new MemberSettings(
                request.groupInstanceId(),
                Objects.requireNonNullElse(header.clientId(), ""),
                clientHost,
                request.sessionTimeoutMs(),
                request.rebalanceTimeoutMs() > 0 ? request.rebalanceTimeoutMs() : request.sessionTimeoutMs(),
                request.protocols().stream()
                        .map(protocol -> new Protocol(protocol.name(), Bytes.wrap(protocol.metadata())))
                        .toList());
    }

    private static LeaveGroupResponseData leaveGroup(
            ConsumerGroup group, LeaveGroupRequestData request, short version) {
        var response = new LeaveGroupResponseData();
        if (version < FIRST_LEAVE_VERSION_WITH_MEMBERS) {
            return response.setErrorCode(group.leave(request.memberId(), null).code());
        }
        request.members()
                .forEach(member -> response.members()
                        .add(new MemberResponse()
                                .setMemberId(member.memberId())
                                .setGroupInstanceId(member.groupInstanceId())
                                .setErrorCode(group.leave(member.memberId(), member.groupInstanceId())
                                        .code())));
        return response;
    }

    private static boolean matchesFilter(String value, List<String> filter) {
        return filter.isEmpty() || filter.stream().anyMatch(value::equalsIgnoreCase);
    }

    private static CompletableFuture<DescribeGroupsResponseData.DescribedGroup> describeGroup(
            TokenContext context, GroupCoordinator coordinator, String groupId, HeapReservation reservation) {
        var result = new DescribeGroupsResponseData.DescribedGroup().setGroupId(groupId);
        return refuseQualifiedName(context, groupId)
                .thenCompose(_ -> coordinator.useGroup(groupId, group -> {
                    GroupSnapshot snapshot = group.membership.createSnapshot();
                    snapshot.members().forEach(_ -> reservation.addEntry(0)); // The strings are those of the group.
                    GroupState state = group.exists() ? group.membership.getState() : GroupState.DEAD;
                    for (MemberSnapshot member : snapshot.members()) {
                        MemberSettings settings = member.settings();
                        result.members()
                                .add(new DescribedGroupMember()
                                        .setMemberId(member.memberId())
                                        .setGroupInstanceId(settings.instanceId())
                                        .setClientId(settings.clientId())
                                        .setClientHost(settings.clientHost())
                                        .setMemberMetadata(settings.getMetadata(snapshot.protocolName()))
                                        .setMemberAssignment(
                                                (state == GroupState.STABLE ? member.assignment() : Bytes.EMPTY)
                                                        .getArray()));
                    }
                    return completedFuture(result.setGroupState(state.toString())
                            .setProtocolType(snapshot.protocolType())
                            .setProtocolData(snapshot.protocolName()));
                }))
                .exceptionally(error -> result.setErrorCode(
                        KafkaErrors.convertGroupError(error).error().code()));
    }

    private static CompletableFuture<DeletableGroupResult> deleteGroup(
            TokenContext context, GroupCoordinator coordinator, String groupId, ChangeGuard guard) {
        return refuseQualifiedName(context, groupId)
                .thenCompose(_ -> coordinator.useGroup(groupId, group -> {
                    guard.checkLookup();
                    if (!group.exists()) {
                        throw Errors.GROUP_ID_NOT_FOUND.exception();
                    } else if (group.membership.getState() != GroupState.EMPTY) {
                        throw Errors.NON_EMPTY_GROUP.exception();
                    }
                    return group.deleteGroup(context);
                }))
                .handle((_, error) -> new DeletableGroupResult()
                        .setGroupId(groupId)
                        .setErrorCode((error == null
                                        ? Errors.NONE
                                        : KafkaErrors.convertGroupError(error).error())
                                .code()));
    }
}
