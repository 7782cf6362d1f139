package io.tierstream.journal.log;

import io.tierstream.protocol.model.ClusterView;
import io.tierstream.protocol.model.ClusterView.Member;
import io.tierstream.protocol.model.ClusterView.NodeState;
import io.tierstream.protocol.model.JournalLoad;
import io.tierstream.protocol.model.NodeInfo;
import io.tierstream.protocol.model.NodeInfo.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the nodes that hold an extent. They are in distinct zones, and a slot stays vacant rather than share a zone. Only
 * a cluster with fewer zones than slots spreads several replicas evenly over each.
 */
final class Placement {
    /** Enough to replace failed successors; beyond them, the order is random. */
    private static final int MAX_SUCCESSOR_COUNT = 8;

    private record RingPosition(double fraction, String zone, int nodeId) {}

    private Placement() {}

    /** Like the other overload, without nodes to avoid. */
    static List<Integer> chooseNodes(
            ClusterView view,
            int replicationFactor,
            List<Integer> preferredNodeIds,
            long seed,
            IntPredicate isEligible) {
        return chooseNodes(view, replicationFactor, preferredNodeIds, List.of(), seed, isEligible);
    }

    /**
     * Returns at most {@code replicationFactor} journal nodes that are up. Draining nodes are added only as far as a
     * majority needs them.
     *
     * @param preferredNodeIds the nodes to take first, in order
     * @param avoidedNodeIds the nodes to take last, even if they are preferred
     * @param seed orders the other nodes; one seed gives one order, whichever nodes are eligible
     */
    static List<Integer> chooseNodes(
            ClusterView view,
            int replicationFactor,
            List<Integer> preferredNodeIds,
            List<Integer> avoidedNodeIds,
            long seed,
            IntPredicate isEligible) {
        List<Member> members = listJournalMembers(view).stream()
                .sorted(Comparator.comparing((Member member) ->
                                avoidedNodeIds.contains(member.node().nodeId()))
                        .thenComparing(createComparator(preferredNodeIds, seed)))
                .toList();
        int maxCountPerZone = view.computeZoneReplicaLimit(replicationFactor);
        List<Member> chosen = new ArrayList<>();
        for (NodeState state : List.of(NodeState.UP, NodeState.DRAINING)) {
            int maxCount = state == NodeState.UP ? replicationFactor : LogContext.computeMajority(replicationFactor);
            for (Member member : members) {
                if (chosen.size() < maxCount
                        && member.state() == state
                        && isEligible.test(member.node().nodeId())
                        && countInZone(chosen, member.node().zone()) < maxCountPerZone) {
                    chosen.add(member);
                }
            }
        }
        return chosen.stream().map(member -> member.node().nodeId()).toList();
    }

    /**
     * Returns the journal nodes in the order of {@link #chooseNodes}, except that those which are short of space are last, in
     * descending order of the bytes that they still accept.
     */
    static List<Integer> rankBySpace(
            ClusterView view, List<Integer> preferredNodeIds, long seed, Map<Integer, JournalLoad> loads) {
        return listJournalMembers(view).stream()
                .sorted(Comparator.comparingLong((Member member) ->
                                computeSpaceRank(loads.get(member.node().nodeId())))
                        .thenComparing(createComparator(preferredNodeIds, seed)))
                .map(member -> member.node().nodeId())
                .toList();
    }

    /** Returns whether {@code candidate} may join the replicas on {@code nodeIds}. */
    static boolean canAddReplica(ClusterView view, int replicationFactor, List<Integer> nodeIds, Member candidate) {
        List<Member> members = view.members().stream()
                .filter(member -> nodeIds.contains(member.node().nodeId()))
                .toList();
        return candidate.state() == NodeState.UP
                && candidate.node().roles().contains(Role.JOURNAL)
                && !members.contains(candidate)
                && countInZone(members, candidate.node().zone()) < view.computeZoneReplicaLimit(replicationFactor);
    }

    /**
     * Returns the journal nodes that follow {@code localNodeId} on a ring on which the zones alternate. If every owner takes
     * its first usable successors, all nodes hold equally many replicas. The result is empty if the local node has no journal,
     * or if some journal node owns no logs, since a ring would then leave nodes unused.
     */
    static List<Integer> listSuccessors(ClusterView view, int localNodeId) {
        List<NodeInfo> nodes =
                listJournalMembers(view).stream().map(Member::node).toList();
        Map<String, List<NodeInfo>> nodesByZone = nodes.stream().collect(Collectors.groupingBy(NodeInfo::zone));
        List<RingPosition> positions = new ArrayList<>();
        nodesByZone.forEach((zone, zoneNodes) -> {
            for (int index = 0; index < zoneNodes.size(); index++) {
                positions.add(new RingPosition(
                        (index + 0.5) / zoneNodes.size(),
                        zone,
                        zoneNodes.get(index).nodeId()));
            }
        });
        List<Integer> ring = positions.stream()
                .sorted(Comparator.comparingDouble(RingPosition::fraction).thenComparing(RingPosition::zone))
                .map(RingPosition::nodeId)
                .toList();
        int localIndex = ring.indexOf(localNodeId);
        if (localIndex < 0 || !nodes.stream().allMatch(node -> node.roles().contains(Role.STORE))) {
            return List.of();
        }
        return IntStream.range(1, Math.min(ring.size(), MAX_SUCCESSOR_COUNT + 1))
                .mapToObj(distance -> ring.get((localIndex + distance) % ring.size()))
                .toList();
    }

    /** Returns the mean number of logs that write to one of the journal nodes that are up, rounded up. */
    static int countLogsPerNode(ClusterView view, int replicationFactor) {
        long nodeCount = view.members().stream()
                .filter(member ->
                        member.state() == NodeState.UP && member.node().roles().contains(Role.JOURNAL))
                .count();
        long slotCount = (long) view.containers().size() * replicationFactor;
        return (int) Math.max(1, Math.ceilDiv(slotCount, Math.max(nodeCount, replicationFactor)));
    }

    /** Returns the seed that spreads the extents of all containers over the nodes. */
    static long createSeed(int containerId, long extentId) {
        return new SplittableRandom(extentId).nextLong() + containerId;
    }

    private static List<Member> listJournalMembers(ClusterView view) {
        return view.members().stream()
                .filter(member -> member.state() != NodeState.LOST
                        && member.node().roles().contains(Role.JOURNAL))
                .toList();
    }

    private static Comparator<Member> createComparator(List<Integer> preferredNodeIds, long seed) {
        return Comparator.comparingInt((Member member) -> computeRank(preferredNodeIds, member))
                .thenComparingLong(member ->
                        new SplittableRandom(seed * 65_599 + member.node().nodeId()).nextLong());
    }

    private static long computeSpaceRank(@Nullable JournalLoad load) {
        return load != null && ReplicaBalancer.isShort(load)
                ? -ReplicaBalancer.computeUsableBytes(load)
                : Long.MIN_VALUE;
    }

    private static int computeRank(List<Integer> preferredNodeIds, Member member) {
        int index = preferredNodeIds.indexOf(member.node().nodeId());
        return index < 0 ? Integer.MAX_VALUE : index;
    }

    private static long countInZone(List<Member> members, String zone) {
        return members.stream()
                .filter(member -> member.node().zone().equals(zone))
                .count();
    }
}
