package io.tierstream.protocol.model;

import io.tierstream.protocol.codec.RecordCodec;
import io.tierstream.protocol.schema.TypeId;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Committed membership and container ownership. A view may be stale; no safety rule depends on its being current.
 *
 * @param version increases with each change; a holder replaces its view only with a greater version
 * @param voters the addresses of the controller voters
 * @param containers indexed by container id
 * @param voterIds the node ids of {@code voters}; empty in the first views, in which those come from the settings
 * @param pendingRestore null unless the cluster awaits a restore, or has not finished one
 * @param appendTimeBound the latest one when this version was committed
 * @param featureLevel the latest format version whose features may be used. It never decreases.
 */
public record ClusterView(
        String clusterId,
        long version,
        List<Address> voters,
        List<Member> members,
        List<Ownership> containers,
        List<Integer> voterIds,
        @Nullable PendingRestore pendingRestore,
        AppendTimeBound appendTimeBound,
        int featureLevel) {
    public static final int NO_NODE = -1;

    public ClusterView(
            String clusterId,
            long version,
            List<Address> voters,
            List<Member> members,
            List<Ownership> containers,
            List<Integer> voterIds) {
        this(
                clusterId,
                version,
                voters,
                members,
                containers,
                voterIds,
                null,
                AppendTimeBound.NONE,
                RecordCodec.MIN_VERSION);
    }

    /** Creates a view of a cluster that has not recorded its voters yet. */
    public ClusterView(
            String clusterId, long version, List<Address> voters, List<Member> members, List<Ownership> containers) {
        this(clusterId, version, voters, members, containers, List.of());
    }

    public enum NodeState {
        @TypeId(0)
        UP,
        /** Up, but handing over its containers and extents; it receives no new ones. */
        @TypeId(1)
        DRAINING,
        /** Suspected to have failed. It may return with its data. */
        @TypeId(2)
        DOWN,
        /** An operator has declared that its data will never return. */
        @TypeId(3)
        LOST
    }

    /** A node in its latest registered incarnation. */
    public record Member(NodeInfo node, NodeState state) {
        public boolean isRunning() {
            return state == NodeState.UP || state == NodeState.DRAINING;
        }
    }

    /**
     * The owner of a container. Each {@code epoch} is granted to exactly one node incarnation.
     *
     * @param nodeId the owner, or {@link #NO_NODE}
     */
    public record Ownership(int containerId, long epoch, int nodeId, long incarnation) {}

    /**
     * Until a restore has finished, the absence of a stream or a committed offset proves nothing, and no stream is created.
     *
     * @param manifestContainerIds the containers that must start from a manifest; empty until the bucket is claimed
     */
    public record PendingRestore(List<Integer> manifestContainerIds) {
        public static TierstreamException createRefusal() {
            return new TierstreamException(
                    ErrorCode.UNAVAILABLE,
                    "the cluster was started with restore.cluster-id, and `tierstream restore` has not finished");
        }
    }

    public @Nullable Member findMember(int nodeId) {
        for (Member member : members) {
            if (member.node().nodeId() == nodeId) {
                return member;
            }
        }
        return null;
    }

    /** Returns the address of a container's owner, or null when this view has none. */
    public @Nullable Address findOwnerAddress(int containerId) {
        Member owner = containerId >= 0 && containerId < containers.size()
                ? findMember(containers.get(containerId).nodeId())
                : null;
        return owner == null ? null : owner.node().address();
    }

    /** Describes the wait for journal nodes. It gives a remedy only if none can answer, since one answer may end the wait. */
    public String describeAwaitedReplicas(Collection<Integer> nodeIds) {
        String awaited = "an answer from journal nodes " + nodeIds;
        List<NodeInfo> runningNodes = members.stream()
                .filter(member ->
                        member.isRunning() && nodeIds.contains(member.node().nodeId()))
                .map(Member::node)
                .toList();
        if (!runningNodes.stream().allMatch(NodeInfo::journalFailed)) {
            return awaited;
        }
        if (runningNodes.size() == nodeIds.size() && !runningNodes.isEmpty()) {
            return awaited
                    + ", whose journals have failed; repair their disks or, for a node whose disk is lost, stop it and run: tierstream cluster declare-lost "
                    + runningNodes.get(0).nodeId();
        }
        return awaited + "; start them or, for one that will never return, run: tierstream cluster declare-lost "
                + nodeIds.stream()
                        .filter(nodeId -> runningNodes.stream().noneMatch(node -> node.nodeId() == nodeId))
                        .findFirst()
                        .orElseThrow();
    }

    /**
     * Returns how many replicas of one extent may share a zone: 1, unless the journal has fewer zones than replicas. A zone
     * counts also while its nodes or their disks have failed.
     */
    public int computeZoneReplicaLimit(int replicationFactor) {
        int zoneCount = (int) members.stream()
                .filter(member -> member.state() != NodeState.LOST
                        && (member.node().roles().contains(NodeInfo.Role.JOURNAL)
                                || member.node().journalFailed()))
                .map(member -> member.node().zone())
                .distinct()
                .count();
        return (replicationFactor - 1) / Math.max(1, zoneCount) + 1;
    }
}
