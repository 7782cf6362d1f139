package io.tierstream.kafka.group;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tierstream.client.kafka.GroupSnapshot;
import io.tierstream.client.kafka.GroupSnapshot.MemberSettings;
import io.tierstream.client.kafka.GroupSnapshot.MemberSnapshot;
import io.tierstream.client.kafka.GroupSnapshot.Protocol;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.runtime.EventLoop;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The membership of one group under Kafka's classic protocol, in which the leader among the members computes the
 * assignment. A generation is stored before any member learns its assignment. Confined to its event loop.
 *
 * <pre>
 * EMPTY, STABLE, COMPLETING_REBALANCE --a member joins, changes or leaves--> PREPARING_REBALANCE
 * PREPARING_REBALANCE --all have joined, or the timeout--> COMPLETING_REBALANCE, or EMPTY without members
 * COMPLETING_REBALANCE --the leader's assignment is stored--> STABLE
 * </pre>
 */
final class ConsumerGroup {
    private static final int MAX_MEMBER_COUNT = 10_000;
    private static final int MIN_SESSION_TIMEOUT_MILLIS = 1000;
    private static final int MAX_SESSION_TIMEOUT_MILLIS = 1_800_000;

    /** Lets members that start together join the first generation. */
    private static final long INITIAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private final String clusterId;
    private final Function<GroupSnapshot, CompletableFuture<Void>> store;
    private final Map<String, Member> members = new LinkedHashMap<>();

    /** The ids that were given out and have not joined yet, with their deadlines. */
    private final Map<String, Long> offeredIds = new HashMap<>();

    private GroupState state;
    private int generation;
    private String protocolType;
    private String protocolName;
    private String leaderId;
    private long phaseStartNanos;
    private long minPhaseNanos;

    private static final class Member {
        final String id;
        MemberSettings settings;
        Bytes assignment = Bytes.EMPTY;
        long contactNanos;

        @Nullable
        CompletableFuture<JoinGroupResponseData> join;

        @Nullable
        CompletableFuture<SyncGroupResponseData> sync;

        Member(String id, MemberSettings settings, long nowNanos) {
            this.id = id;
            this.settings = settings;
            this.contactNanos = nowNanos;
        }

        void failRequests(Errors error) {
            if (join != null) {
                join.completeExceptionally(error.exception());
                join = null;
            }
            failSync(error);
        }

        void failSync(Errors error) {
            if (sync != null) {
                sync.completeExceptionally(error.exception());
                sync = null;
            }
        }
    }

    ConsumerGroup(
            EventLoop loop,
            String clusterId,
            GroupSnapshot snapshot,
            Function<GroupSnapshot, CompletableFuture<Void>> store) {
        this.loop = loop;
        this.clusterId = clusterId;
        this.store = store;
        this.generation = snapshot.generation();
        this.protocolType = snapshot.protocolType();
        this.protocolName = snapshot.protocolName();
        this.leaderId = snapshot.leaderId();
        for (MemberSnapshot stored : snapshot.members()) {
            addMember(stored.memberId(), stored.settings()).assignment = stored.assignment();
        }
        this.state = members.isEmpty() ? GroupState.EMPTY : GroupState.STABLE;
    }

    GroupState getState() {
        return state;
    }

    boolean isUnused() {
        return state == GroupState.EMPTY && offeredIds.isEmpty();
    }

    long estimateBytes() {
        return (long) GroupSnapshot.MEMBER_OVERHEAD_BYTES * offeredIds.size()
                + members.values().stream()
                        .mapToLong(member -> member.settings.estimateBytes() + member.assignment.getLength())
                        .sum();
    }

    /** Estimates the heap that a join adds, which is none for a member that only joins again. */
    long estimateGrowth(String memberId, MemberSettings settings) {
        Member member = members.get(memberId);
        return Math.max(0, settings.estimateBytes() - (member == null ? 0 : member.settings.estimateBytes()));
    }

    CompletableFuture<JoinGroupResponseData> join(
            JoinGroupRequestData request, MemberSettings settings, JoinProtocol protocol) {
        checkSettings(request, settings);
        String memberId = request.memberId();
        Member member;
        if (memberId.isEmpty()) {
            if (members.size() + offeredIds.size() >= MAX_MEMBER_COUNT) {
                throw Errors.GROUP_MAX_SIZE_REACHED.exception();
            }
            memberId = "%.100s-%016x-%s"
                    .formatted(settings.clientId(), loop.getRandom().nextLong(), clusterId);
            Member replaced = findInstance(settings.instanceId());
            if (replaced == null && settings.instanceId() == null && protocol.offersId()) {
                offeredIds.put(
                        memberId, loop.getNanos() + TimeUnit.MILLISECONDS.toNanos(settings.sessionTimeoutMillis()));
                return completedFuture(new JoinGroupResponseData()
                        .setErrorCode(Errors.MEMBER_ID_REQUIRED.code())
                        .setMemberId(memberId));
            }
            member = addMember(memberId, settings);
            if (replaced != null) {
                members.remove(replaced.id);
                replaced.failRequests(Errors.FENCED_INSTANCE_ID);
                // Without skipAssignment, only a rebalance tells a member that it leads.
                boolean needsRebalance =
                        replaced.id.equals(leaderId) && protocol.watchesOnlyAsLeader() && !protocol.skipsAssignment();
                if (state == GroupState.STABLE && !needsRebalance && keepsSubscription(replaced, member)) {
                    return continueInstance(replaced, member, protocol);
                }
            }
        } else if (offeredIds.remove(memberId) != null) {
            member = addMember(memberId, settings);
        } else {
            member = touchMember(memberId, settings.instanceId());
            boolean unchanged = member.settings.protocols().equals(settings.protocols());
            member.settings = settings;
            if (unchanged
                    && (state == GroupState.COMPLETING_REBALANCE
                            || (state == GroupState.STABLE && !memberId.equals(leaderId)))) {
                return completedFuture(createJoinResponse(member));
            }
        }
        protocolType = request.protocolType();
        member.failRequests(Errors.REBALANCE_IN_PROGRESS);
        var response = new CompletableFuture<JoinGroupResponseData>();
        member.join = response;
        startRebalance();
        return response;
    }

    CompletableFuture<SyncGroupResponseData> sync(SyncGroupRequestData request) {
        Member member = checkMember(request.memberId(), request.groupInstanceId(), request.generationId());
        if (state == GroupState.PREPARING_REBALANCE) {
            throw Errors.REBALANCE_IN_PROGRESS.exception();
        }
        member.failSync(Errors.REBALANCE_IN_PROGRESS);
        var response = new CompletableFuture<SyncGroupResponseData>();
        member.sync = response;
        if (state == GroupState.STABLE) {
            sendAssignment(member);
        } else if (member.id.equals(leaderId)) {
            members.values().forEach(other -> other.assignment = Bytes.EMPTY);
            for (SyncGroupRequestAssignment assignment : request.assignments()) {
                Member assignee = members.get(assignment.memberId());
                if (assignee != null) {
                    assignee.assignment = Bytes.wrap(assignment.assignment());
                }
            }
            store.apply(createSnapshot()).thenRun(() -> {
                if (state == GroupState.COMPLETING_REBALANCE && generation == request.generationId()) {
                    state = GroupState.STABLE;
                    members.values().forEach(this::sendAssignment);
                }
            });
        }
        return response;
    }

    /** Returns whether {@code request} is from a leader that has not computed the assignment which it receives. */
    boolean isFromRestartedLeader(SyncGroupRequestData request) {
        return state == GroupState.STABLE && request.memberId().equals(leaderId);
    }

    /** Starts a rebalance, unless one has started since {@code outdatedGeneration}. */
    void replaceAssignment(int outdatedGeneration) {
        if (state == GroupState.STABLE && generation == outdatedGeneration) {
            startRebalance();
        }
    }

    Errors recordHeartbeat(HeartbeatRequestData request) {
        checkMember(request.memberId(), request.groupInstanceId(), request.generationId());
        return state == GroupState.PREPARING_REBALANCE ? Errors.REBALANCE_IN_PROGRESS : Errors.NONE;
    }

    /** An administrator names a static member by its instance id alone. */
    Errors leave(String memberId, @Nullable String instanceId) {
        Member member = instanceId == null ? members.get(memberId) : findInstance(instanceId);
        if (member == null) {
            return offeredIds.remove(memberId) == null ? Errors.UNKNOWN_MEMBER_ID : Errors.NONE;
        }
        if (!memberId.isEmpty() && !member.id.equals(memberId)) {
            return Errors.FENCED_INSTANCE_ID;
        }
        removeMembers(member::equals);
        return Errors.NONE;
    }

    /** Throws unless the sender is a member of this generation, or manages the offsets of a group without members. */
    void checkCommit(OffsetCommitRequestData request) {
        if (request.generationIdOrMemberEpoch() >= 0 || state != GroupState.EMPTY) {
            checkMember(request.memberId(), request.groupInstanceId(), request.generationIdOrMemberEpoch());
            if (state == GroupState.COMPLETING_REBALANCE) {
                throw Errors.REBALANCE_IN_PROGRESS.exception();
            }
        }
    }

    /** After a restore, a running member's position can be beyond the restored end. This makes it fetch the committed one. */
    void removeMembersOfOtherClusters() {
        removeMembers(member -> !member.id.endsWith(clusterId));
    }

    /** Applies the timeouts. */
    void handleTick() {
        long nowNanos = loop.getNanos();
        offeredIds.values().removeIf(deadlineNanos -> nowNanos - deadlineNanos > 0);
        long timeoutMillis = members.values().stream()
                .mapToLong(member -> member.settings.rebalanceTimeoutMillis())
                .max()
                .orElse(0);
        boolean phaseExpired =
                state != GroupState.STABLE && nowNanos - phaseStartNanos > TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
        removeMembers(member -> member.join == null
                && member.sync == null
                && (phaseExpired
                        || nowNanos - member.contactNanos
                                > TimeUnit.MILLISECONDS.toNanos(member.settings.sessionTimeoutMillis())));
        completeJoinIfReady();
    }

    void failWaitingMembers(Errors error) {
        members.values().forEach(member -> member.failRequests(error));
    }

    GroupSnapshot createSnapshot() {
        return new GroupSnapshot(
                generation,
                protocolType,
                protocolName,
                leaderId,
                members.values().stream()
                        .map(member -> new MemberSnapshot(member.id, member.settings, member.assignment))
                        .toList());
    }

    private void checkSettings(JoinGroupRequestData request, MemberSettings settings) {
        if (settings.sessionTimeoutMillis() < MIN_SESSION_TIMEOUT_MILLIS
                || settings.sessionTimeoutMillis() > MAX_SESSION_TIMEOUT_MILLIS) {
            throw Errors.INVALID_SESSION_TIMEOUT.exception();
        }
        Member replaced = findInstance(settings.instanceId());
        if (request.protocolType().isEmpty()
                || (!members.isEmpty() && !request.protocolType().equals(protocolType))
                || listCommonProtocols(settings, replaced == null ? request.memberId() : replaced.id)
                        .isEmpty()) {
            throw Errors.INCONSISTENT_GROUP_PROTOCOL.exception();
        }
    }

    /** Returns the protocols of {@code settings} that all members except {@code excludedId} support. */
    private List<String> listCommonProtocols(MemberSettings settings, String excludedId) {
        return settings.protocols().stream()
                .map(Protocol::name)
                .filter(name -> members.values().stream()
                        .allMatch(member -> member.id.equals(excludedId)
                                || member.settings.findProtocol(name).isPresent()))
                .toList();
    }

    /** Each member votes for its first protocol that all support. The leader's order decides a tie. */
    private String electProtocol(Member leader) {
        List<String> candidates = listCommonProtocols(leader.settings, leader.id);
        List<String> votes = members.values().stream()
                .flatMap(member -> member.settings.protocols().stream()
                        .map(Protocol::name)
                        .filter(candidates::contains)
                        .limit(1))
                .toList();
        return Collections.max(candidates, Comparator.comparingInt(name -> Collections.frequency(votes, name)));
    }

    /** Returns whether the group would elect the same protocol with {@code member}, and assign the same topics to it. */
    private boolean keepsSubscription(Member replaced, Member member) {
        return electProtocol(members.getOrDefault(leaderId, member)).equals(protocolName)
                && ConsumerMetadata.hasSameTopics(
                        protocolType,
                        replaced.settings.getMetadata(protocolName),
                        member.settings.getMetadata(protocolName));
    }

    /** A restarted static member keeps its assignment. It must compute no new one, so it learns that it leads only with {@code skipAssignment}. */
    private CompletableFuture<JoinGroupResponseData> continueInstance(
            Member replaced, Member member, JoinProtocol protocol) {
        member.assignment = replaced.assignment;
        boolean leads = leaderId.equals(replaced.id);
        if (leads) {
            leaderId = member.id;
        }
        JoinGroupResponseData response = createJoinResponse(member);
        if (leads && protocol.skipsAssignment()) {
            response.setSkipAssignment(true);
        } else if (leads) {
            response.setLeader(replaced.id).setMembers(List.of());
        }
        return store.apply(createSnapshot()).thenApply(_ -> response);
    }

    private Member addMember(String memberId, MemberSettings settings) {
        var member = new Member(memberId, settings, loop.getNanos());
        members.put(memberId, member);
        return member;
    }

    private @Nullable Member findInstance(@Nullable String instanceId) {
        return instanceId == null
                ? null
                : members.values().stream()
                        .filter(member -> instanceId.equals(member.settings.instanceId()))
                        .findFirst()
                        .orElse(null);
    }

    private Member touchMember(String memberId, @Nullable String instanceId) {
        Member member = members.get(memberId);
        if (member == null) {
            throw (findInstance(instanceId) == null ? Errors.UNKNOWN_MEMBER_ID : Errors.FENCED_INSTANCE_ID).exception();
        }
        member.contactNanos = loop.getNanos();
        return member;
    }

    private Member checkMember(String memberId, @Nullable String instanceId, int memberGeneration) {
        Member member = touchMember(memberId, instanceId);
        if (memberGeneration != generation) {
            throw Errors.ILLEGAL_GENERATION.exception();
        }
        return member;
    }

    private void removeMembers(Predicate<Member> condition) {
        List<Member> removed = members.values().stream().filter(condition).toList();
        for (Member member : removed) {
            members.remove(member.id);
            member.failRequests(Errors.UNKNOWN_MEMBER_ID);
        }
        if (!removed.isEmpty()) {
            startRebalance();
        }
    }

    private void startRebalance() {
        if (state != GroupState.PREPARING_REBALANCE) {
            minPhaseNanos = state == GroupState.EMPTY ? INITIAL_DELAY_NANOS : 0;
            state = GroupState.PREPARING_REBALANCE;
            phaseStartNanos = loop.getNanos();
            for (Member member : members.values()) {
                member.contactNanos = member.sync == null ? member.contactNanos : phaseStartNanos;
                member.failSync(Errors.REBALANCE_IN_PROGRESS);
            }
        }
        completeJoinIfReady();
    }

    private void completeJoinIfReady() {
        if (state != GroupState.PREPARING_REBALANCE
                || loop.getNanos() - phaseStartNanos < minPhaseNanos
                || members.values().stream().anyMatch(member -> member.join == null)) {
            return;
        }
        generation++;
        if (members.isEmpty()) {
            state = GroupState.EMPTY;
            protocolName = "";
            var _ = store.apply(createSnapshot());
            return;
        }
        state = GroupState.COMPLETING_REBALANCE;
        phaseStartNanos = loop.getNanos();
        Member leader =
                members.getOrDefault(leaderId, members.values().iterator().next());
        leaderId = leader.id;
        protocolName = electProtocol(leader);
        for (Member member : members.values()) {
            member.contactNanos = phaseStartNanos;
            requireNonNull(member.join).complete(createJoinResponse(member));
            member.join = null;
        }
    }

    private JoinGroupResponseData createJoinResponse(Member member) {
        var response = new JoinGroupResponseData()
                .setGenerationId(generation)
                .setProtocolType(protocolType)
                .setProtocolName(protocolName)
                .setLeader(leaderId)
                .setMemberId(member.id);
        if (member.id.equals(leaderId)) {
            members.values()
                    .forEach(other -> response.members()
                            .add(new JoinGroupResponseMember()
                                    .setMemberId(other.id)
                                    .setGroupInstanceId(other.settings.instanceId())
                                    .setMetadata(other.settings.getMetadata(protocolName))));
        }
        return response;
    }

    private void sendAssignment(Member member) {
        if (member.sync != null) {
            member.contactNanos = loop.getNanos();
            member.sync.complete(new SyncGroupResponseData().setAssignment(member.assignment.getArray()));
            member.sync = null;
        }
    }
}
