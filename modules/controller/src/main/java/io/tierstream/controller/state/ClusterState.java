package io.tierstream.controller.state;

import io.tierstream.controller.state.Command.Assignment;
import io.tierstream.controller.state.Command.ReplaceExtents;
import io.tierstream.controller.state.Command.UpdateCluster;
import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.message.ControllerMessage.Drain;
import io.tierstream.protocol.message.ControllerMessage.Extents;
import io.tierstream.protocol.model.Address;
import io.tierstream.protocol.model.AppendTimeBound;
import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.ClusterView.Ownership;
import io.tierstream.protocol.model.ClusterView.PendingRestore;
import io.tierstream.protocol.model.ContainerStatus;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.Extent;
import io.tierstream.protocol.model.Generations;
import io.tierstream.protocol.model.Limits;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.schema.Since;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The replicated members, container owners and extent registers. Version 0 has no cluster id. A command that throws has
 * changed nothing.
 */
public final class ClusterState {
    private static final Extents NO_EXTENTS = new Extents(0, 0, List.of());

    private final List<Extents> extentsByContainer;
    private final MetadataState.Observer observer;
    private final List<Address> initialVoters;
    private final SortedSet<Integer> drainingIds;
    private final SortedSet<Integer> suspendedVoterIds;
    private @Nullable PendingRestore pendingRestore;
    private AppendTimeBound appendTimeBound;

    /** 0 in a cluster from before format version 4 that has never been finalized. */
    private int featureLevel;

    private ClusterView view;

    /** An immutable copy. */
    record Snapshot(
            String clusterId,
            long version,
            List<Member> members,
            List<Ownership> containers,
            List<Extents> extents,
            List<Integer> voterIds,
            List<Integer> drainingIds,
            @Since(3) @Nullable PendingRestore pendingRestore,
            @Since(4) List<Integer> suspendedVoterIds,
            @Since(4) @Nullable AppendTimeBound viewBound,
            @Since(4) int featureLevel) {
        static final Snapshot EMPTY =
                new Snapshot("", 0, List.of(), List.of(), List.of(), List.of(), List.of(), null, List.of(), null, 0);
    }

    /** The view lists {@code initialVoters}, which come from the settings, until the voters have been recorded. */
    ClusterState(Snapshot snapshot, List<Address> initialVoters, MetadataState.Observer observer) {
        this.initialVoters = initialVoters;
        this.drainingIds = new TreeSet<>(snapshot.drainingIds);
        this.suspendedVoterIds = new TreeSet<>(snapshot.suspendedVoterIds);
        this.pendingRestore = snapshot.pendingRestore;
        this.appendTimeBound = Objects.requireNonNullElse(snapshot.viewBound, AppendTimeBound.NONE);
        this.featureLevel = snapshot.featureLevel;
        this.view = createView(
                snapshot.clusterId, snapshot.version, snapshot.members, snapshot.containers, snapshot.voterIds);
        this.extentsByContainer = new ArrayList<>(snapshot.extents);
        this.observer = observer;
    }

    public ClusterView getView() {
        return view;
    }

    /** Returns whether {@code ownerEpoch} has been granted, as of this state. */
    public boolean isGranted(int containerId, long ownerEpoch) {
        return containerId >= 0
                && containerId < extentsByContainer.size()
                && ownerEpoch <= view.containers().get(containerId).epoch();
    }

    /** Returns the extents of a container, or throws {@code FENCED} when a later epoch has been granted. */
    public Extents getExtents(int containerId, long ownerEpoch) {
        if (!isGranted(containerId, ownerEpoch)) {
            throw Validation.createError(
                    "ownerEpoch=%d of containerId=%d has not been granted".formatted(ownerEpoch, containerId));
        }
        long currentEpoch = view.containers().get(containerId).epoch();
        if (ownerEpoch < currentEpoch) {
            throw new TierstreamException(
                    ErrorCode.FENCED,
                    "ownerEpoch=%d of containerId=%d is superseded by epoch=%d"
                            .formatted(ownerEpoch, containerId, currentEpoch));
        }
        return extentsByContainer.get(containerId);
    }

    /**
     * A restarted node may have an empty or old disk, so it counts only once the owner lists its new incarnation. Replicas
     * beyond the limit of their zone do not count.
     */
    public int countUnderReplicatedExtents() {
        Map<Extent.Replica, String> zonesByLiveReplica = view.members().stream()
                .filter(Member::isRunning)
                .filter(member -> member.node().roles().contains(Role.JOURNAL))
                .map(Member::node)
                .collect(Collectors.toMap(
                        node -> new Extent.Replica(node.nodeId(), node.getJournalIncarnation()), NodeInfo::zone));
        Map<Integer, Integer> zoneLimitsByFactor = new TreeMap<>();
        int extentCount = 0;
        for (Extents extents : extentsByContainer) {
            for (Extent extent : extents.extents()) {
                int zoneLimit =
                        zoneLimitsByFactor.computeIfAbsent(extent.replicationFactor(), view::computeZoneReplicaLimit);
                Map<String, Long> countsByZone = extent.replicas().stream()
                        .filter(zonesByLiveReplica::containsKey)
                        .collect(Collectors.groupingBy(zonesByLiveReplica::get, Collectors.counting()));
                long liveCount = countsByZone.values().stream()
                        .mapToLong(count -> Math.min(count, zoneLimit))
                        .sum();
                extentCount += liveCount < extent.replicationFactor() ? 1 : 0;
            }
        }
        return extentCount;
    }

    /**
     * Returns the replicas that satisfy {@code isSelected} if they are a majority of an unsealed extent of the container,
     * and otherwise an empty list. No owner can recover the container without one of them.
     */
    public List<Integer> findReplicaMajority(int containerId, Predicate<Member> isSelected) {
        for (Extent extent : extentsByContainer.get(containerId).extents()) {
            List<Integer> nodeIds = extent.getNodeIds().stream()
                    .filter(nodeId -> {
                        Member member = view.findMember(nodeId);
                        return member != null && isSelected.test(member);
                    })
                    .toList();
            if (!extent.isSealed() && nodeIds.size() > extent.replicationFactor() / 2) {
                return nodeIds;
            }
        }
        return List.of();
    }

    /** Returns which quorum would be lost if a node stopped beside {@code stoppingIds}, or an empty string. */
    public String describeStopCondition(int nodeId, Set<Integer> stoppingIds, Set<Integer> unavailableVoterIds) {
        return new StopRules(view, extentsByContainer, stoppingIds).describeCondition(nodeId, unavailableVoterIds);
    }

    /** Returns whether an operator has requested the drain of a node. */
    public boolean isDraining(int nodeId) {
        return drainingIds.contains(nodeId);
    }

    /** Returns the voters that leave or have left because they are lost, and that are added again when they return. */
    public List<Integer> getSuspendedVoterIds() {
        return List.copyOf(suspendedVoterIds);
    }

    /** Returns the progress of each requested drain, given the reports of the containers' current owners. */
    public List<Drain> describeDrains(List<ContainerStatus> statuses) {
        return drainingIds.stream()
                .map(nodeId -> createDrainRules().describeDrain(nodeId, statuses))
                .toList();
    }

    /** {@code unused} is whether no stream has ever existed. Only such a cluster awaits a restore. */
    void updateCluster(UpdateCluster command, boolean unused) {
        if (command.baseVersion() != view.version()) {
            throw Validation.createConflict(
                    "baseVersion=%d is not the view's version=%d".formatted(command.baseVersion(), view.version()));
        }
        Map<Integer, Member> members = new TreeMap<>();
        view.members().forEach(member -> members.put(member.node().nodeId(), member));
        command.members().forEach(member -> members.put(member.node().nodeId(), member));
        List<Ownership> containers = new ArrayList<>(view.containers());
        for (Assignment assignment : command.assignments()) {
            int containerId = assignment.containerId();
            int nodeId = assignment.nodeId();
            Limits.checkRange("containerId", containerId, 0, containers.size());
            Member owner = members.get(nodeId);
            if (owner == null) {
                throw Validation.createError("nodeId=%d is not a member".formatted(nodeId));
            }
            if (containerId == containers.size()) {
                // After a salvage of format version 3, it skips the same epochs as the first.
                long skippedEpoch = containers.isEmpty()
                        ? 0
                        : containers.getFirst().epoch() / Generations.LOST_ID_COUNT * Generations.LOST_ID_COUNT;
                containers.add(new Ownership(
                        containerId,
                        Math.max(skippedEpoch, Generations.getFirstId(getGeneration())),
                        ClusterView.NO_NODE,
                        0));
            }
            long epoch = containers.get(containerId).epoch() + 1;
            containers.set(
                    containerId,
                    new Ownership(containerId, epoch, nodeId, owner.node().incarnation()));
        }

        while (extentsByContainer.size() < containers.size()) {
            extentsByContainer.add(NO_EXTENTS);
        }
        if (unused) {
            boolean awaited = members.values().stream()
                    .anyMatch(member ->
                            member.state() != NodeState.LOST && member.node().restoreSourceSet());
            pendingRestore = awaited ? new PendingRestore(List.of()) : null;
        }
        if (view.version() == 0) {
            featureLevel = members.values().stream()
                    .mapToInt(member -> member.node().getRelease().maxFeatureLevel())
                    .min()
                    .orElse(0);
        }
        String clusterId = view.version() == 0 ? command.clusterId() : view.clusterId();
        replaceView(clusterId, List.copyOf(members.values()), List.copyOf(containers), view.voterIds());
    }

    /** Raises the feature level to the highest that any member supports. A node that is down counts with its last release. */
    void finalizeUpgrade() {
        List<NodeInfo> nodes = view.members().stream()
                .filter(member -> member.state() != NodeState.LOST)
                .map(Member::node)
                .toList();
        int targetLevel = nodes.stream()
                .mapToInt(node -> node.getRelease().maxFeatureLevel())
                .max()
                .orElse(0);
        List<String> outdatedNodes = nodes.stream()
                .filter(node -> node.getRelease().maxFeatureLevel() < targetLevel)
                .map(node -> "nodeId=%d has version=%s"
                        .formatted(node.nodeId(), node.getRelease().version()))
                .toList();
        if (!outdatedNodes.isEmpty()) {
            throw Validation.createError("featureLevel=%d needs every node to be upgraded or declared lost, but %s"
                    .formatted(targetLevel, String.join(", ", outdatedNodes)));
        }
        if (targetLevel > featureLevel) {
            featureLevel = targetLevel;
            replaceView(view.clusterId(), view.members(), view.containers(), view.voterIds());
        }
    }

    /** The version changes too, so that an update that was planned without knowing of the drain is refused. */
    void setDraining(int nodeId, boolean draining) {
        Member member = getMember(nodeId);
        if (draining == isDraining(nodeId)) {
            return;
        }
        if (draining) {
            createDrainRules().checkDrain(member);
            drainingIds.add(nodeId);
        } else {
            drainingIds.remove(nodeId);
        }
        replaceView(view.clusterId(), view.members(), view.containers(), view.voterIds());
    }

    long getGeneration() {
        return view.containers().isEmpty()
                ? 0
                : Generations.getGeneration(view.containers().getFirst().epoch());
    }

    /** {@code manifestContainerIds} is null in a command that precedes format version 3, which nothing finishes. */
    void beginRestore(long generation, int containerCount, @Nullable List<Integer> manifestContainerIds) {
        pendingRestore = manifestContainerIds == null ? null : new PendingRestore(manifestContainerIds);
        enterGeneration(generation, containerCount);
    }

    void finishRestore(long generation) {
        if (generation > 0 && generation == getGeneration()) {
            clearPendingRestore();
        }
    }

    void clearPendingRestore() {
        if (pendingRestore != null) {
            pendingRestore = null;
            replaceView(view.clusterId(), view.members(), view.containers(), view.voterIds());
        }
    }

    /** Grants every container at least the first epoch of {@code generation}, and adds containers up to {@code containerCount}. */
    void enterGeneration(long generation, int containerCount) {
        List<Ownership> containers = new ArrayList<>();
        for (int containerId = 0;
                containerId < Math.max(containerCount, view.containers().size());
                containerId++) {
            Ownership owner =
                    view.containers().get(containerId % view.containers().size());
            containers.add(new Ownership(
                    containerId,
                    Math.max(owner.epoch(), Generations.getFirstId(generation)),
                    owner.nodeId(),
                    owner.incarnation()));
        }
        extentsByContainer.addAll(Collections.nCopies(containers.size() - extentsByContainer.size(), NO_EXTENTS));
        replaceView(view.clusterId(), view.members(), List.copyOf(containers), view.voterIds());
    }

    /** Only for {@link SalvageReplay}. Grants epochs above those of a lost log. */
    void skipLostEpochs() {
        if (view.version() > 0) {
            List<Ownership> containers = view.containers().stream()
                    .map(owner -> new Ownership(
                            owner.containerId(),
                            owner.epoch() + Generations.LOST_ID_COUNT,
                            owner.nodeId(),
                            owner.incarnation()))
                    .toList();
            publishView(createView(
                    view.clusterId(),
                    view.version() + Generations.LOST_ID_COUNT,
                    view.members(),
                    containers,
                    view.voterIds()));
        }
    }

    void removeMember(int nodeId) {
        Member member = view.findMember(nodeId);
        if (member != null) {
            createDrainRules().checkRemoval(member);
            drainingIds.remove(nodeId);
            suspendedVoterIds.remove(nodeId);
            List<Member> members = view.members().stream()
                    .filter(other -> !other.equals(member))
                    .toList();
            replaceView(view.clusterId(), members, view.containers(), view.voterIds());
        }
    }

    void recordVoters(List<Integer> voterIds) {
        voterIds.forEach(this::getMember);
        replaceView(view.clusterId(), view.members(), view.containers(), voterIds);
    }

    void setVoterSuspended(int nodeId, boolean suspended) {
        if (suspended) {
            suspendedVoterIds.add(getMember(nodeId).node().nodeId());
        } else {
            suspendedVoterIds.remove(nodeId);
        }
    }

    void markNodeLost(int nodeId, boolean unused) {
        Member member = getMember(nodeId);
        if (member.state() == NodeState.DOWN) {
            List<Member> lost = List.of(new Member(member.node(), NodeState.LOST));
            updateCluster(new UpdateCluster(view.clusterId(), view.version(), lost, List.of()), unused);
        } else if (member.state() != NodeState.LOST) {
            throw Validation.createError("nodeId=%d has state=%s; only a node that is DOWN can be declared lost"
                    .formatted(nodeId, member.state()));
        }
    }

    void replaceExtents(ReplaceExtents command) {
        if (command.extents().version()
                > getExtents(command.containerId(), command.ownerEpoch()).version()) {
            extentsByContainer.set(command.containerId(), command.extents());
        }
    }

    /** Sets the bound of later views. */
    void setAppendTimeBound(AppendTimeBound bound) {
        appendTimeBound = bound;
    }

    Snapshot captureSnapshot() {
        return new Snapshot(
                view.clusterId(),
                view.version(),
                view.members(),
                view.containers(),
                List.copyOf(extentsByContainer),
                view.voterIds(),
                List.copyOf(drainingIds),
                pendingRestore,
                getSuspendedVoterIds(),
                view.appendTimeBound(),
                featureLevel);
    }

    private Member getMember(int nodeId) {
        Member member = view.findMember(nodeId);
        if (member == null) {
            throw Validation.createError("nodeId=%d is not a member of the cluster".formatted(nodeId));
        }
        return member;
    }

    private DrainRules createDrainRules() {
        return new DrainRules(view, extentsByContainer, drainingIds);
    }

    private void replaceView(
            String clusterId, List<Member> members, List<Ownership> containers, List<Integer> voterIds) {
        publishView(createView(clusterId, view.version() + 1, members, containers, voterIds));
    }

    private void publishView(ClusterView next) {
        MetadataInvariants.checkViewChange(view, next);
        view = next;
        observer.onViewChanged();
    }

    private ClusterView createView(
            String clusterId, long version, List<Member> members, List<Ownership> containers, List<Integer> voterIds) {
        List<Address> voters = members.stream()
                .filter(member -> voterIds.contains(member.node().nodeId()))
                .map(member -> member.node().address())
                .toList();
        return new ClusterView(
                clusterId,
                version,
                voterIds.isEmpty() ? initialVoters : voters,
                members,
                containers,
                voterIds,
                pendingRestore,
                appendTimeBound,
                Math.max(featureLevel, RecordCodec.MIN_VERSION));
    }
}
